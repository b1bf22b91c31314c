/** KIP-848 groups, in which the coordinator assigns and each member converges by itself. */
@NullMarked
package io.towline.coordinator.consumer;

import org.jspecify.annotations.NullMarked;
