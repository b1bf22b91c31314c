/**
 * The runtime that the group and transaction coordinators share: routing, loading, timers, memory
 * and the log.
 */
@NullMarked
package io.towline.coordinator.shard;

import org.jspecify.annotations.NullMarked;
