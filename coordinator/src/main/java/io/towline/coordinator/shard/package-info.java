/**
 * What the groups of one partition share: time, timers, metadata and the records that they write.
 */
@NullMarked
package io.towline.coordinator.shard;

import org.jspecify.annotations.NullMarked;
