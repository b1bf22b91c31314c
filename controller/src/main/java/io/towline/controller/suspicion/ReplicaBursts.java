package io.towline.controller.suspicion;

import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionCondition;

/**
 * Notices when many partitions are created, deleted or moved. That saturates the processors of the
 * weaker brokers for a few seconds, and moving their leaderships would only add work.
 */
final class ReplicaBursts {
  private static final int MIN_PARTITION_COUNT = 50;

  /** Covers a broker's backlog after the burst, and the 6 s for which leaders remember slowness. */
  private static final long RECOVERY_MS = 12_000;

  private int partitionCount = -1;
  private int reassigningCount;
  private long recoveredMs = Long.MIN_VALUE;

  /** Compares {@code image} with that of the previous call. */
  void recordImage(MetadataView image, long nowMs) {
    int nextReassigningCount = image.countPartitions(PartitionCondition.REASSIGNING);
    int changedCount =
        Math.abs(image.partitionCount() - partitionCount)
            + Math.abs(nextReassigningCount - reassigningCount);
    if (partitionCount >= 0 && changedCount >= MIN_PARTITION_COUNT) {
      recoveredMs = nowMs + RECOVERY_MS;
    }
    partitionCount = image.partitionCount();
    reassigningCount = nextReassigningCount;
  }

  boolean hasRecentBurst(long nowMs) {
    return nowMs < recoveredMs;
  }
}
