package io.towline.storage.compaction;

/**
 * The result of checking every log of a store once, and compacting those that were due.
 *
 * @param startTimeMs wall clock time
 * @param uncleanableCount the logs that could not be compacted because of a damaged batch
 */
public record CompactionRound(long startTimeMs, double maxDirtyRatio, int uncleanableCount) {}
