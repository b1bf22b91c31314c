/** The commands and reports that tools exchange with the balancer, in config requests. */
@NullMarked
package io.towline.protocol.extension.balance;

import org.jspecify.annotations.NullMarked;
