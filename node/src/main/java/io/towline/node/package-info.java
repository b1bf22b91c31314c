/** Run-time services that controllers and brokers share. */
@NullMarked
package io.towline.node;

import org.jspecify.annotations.NullMarked;
