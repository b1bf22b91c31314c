package io.towline.coordinator.shard;

import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Detects a stored position in a partition that a recovery of the metadata has lost, also after a
 * partition with the same index has been added again. See
 * journal/decisions/coordinators/share-state-order.md.
 */
public final class LostPartitions {
  /** {@code towline quorum recover} raises every leader and partition epoch by at least this. */
  private static final int MIN_RECOVERY_EPOCH_INCREMENT = 1_000;

  private LostPartitions() {}

  /**
   * Returns whether a record that this shard's log has in {@code logEpoch} describes a lost
   * partition. One that is added after a recovery starts with a raised leader epoch and the
   * partition epoch 0, so their difference is at most its first leader epoch.
   */
  public static boolean isLost(
      ShardContext context, @Nullable Topic topic, int partitionIndex, int logEpoch) {
    long minRecoveredEpoch = (long) logEpoch + MIN_RECOVERY_EPOCH_INCREMENT;
    if (topic == null || logEpoch < 0 || context.getHost().getLeaderEpoch() < minRecoveredEpoch) {
      return false;
    }
    Partition partition = topic.getPartition(partitionIndex);
    return partition == null
        || partition.leaderEpoch() - partition.partitionEpoch() >= minRecoveredEpoch;
  }
}
