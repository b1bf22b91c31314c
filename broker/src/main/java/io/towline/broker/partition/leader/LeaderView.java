package io.towline.broker.partition.leader;

import io.towline.storage.log.PartitionLog;

/**
 * A leader's offsets at one instant.
 *
 * @param isHighWatermarkCurrent false while a new leader's high watermark may still be below one
 *     that its predecessor showed to clients
 * @param isStableOffsetReplicated false while {@code lastStableOffset} is a start offset inside an
 *     open transaction, and a successor may still start earlier
 */
public record LeaderView(
    PartitionLog log,
    int leaderEpoch,
    long highWatermark,
    long lastStableOffset,
    boolean isHighWatermarkCurrent,
    boolean isStableOffsetReplicated) {}
