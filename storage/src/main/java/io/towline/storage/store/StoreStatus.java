package io.towline.storage.store;

import io.towline.config.metrics.DurationCounts;
import io.towline.storage.compaction.CompactionRound;
import io.towline.storage.space.SpaceStatus;
import java.nio.file.Path;

/**
 * A snapshot of one {@link LogStore} for metrics.
 *
 * @param syncDurations of the syncs that acknowledgements wait for, since start-up
 */
public record StoreStatus(
    Path directory,
    DurationCounts syncDurations,
    CompactionRound lastCompaction,
    long compactionCount,
    SpaceStatus space) {}
