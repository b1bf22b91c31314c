/** The commands that move partitions through the balancer. */
@NullMarked
package io.towline.server.balance;

import org.jspecify.annotations.NullMarked;
