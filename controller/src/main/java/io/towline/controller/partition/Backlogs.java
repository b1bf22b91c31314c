package io.towline.controller.partition;
import io.towline.controller.election.ReplicaLists;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;

/**
 * Reads the mark of a partition whose last ISR member has {@code acks=1} records that the eligible
 * replicas lack: the recovery state RECOVERING, which the leader's next AlterPartition resets.
 *
 * <p>The other replicas stay in the ELR, and wait for that broker while it is eligible. Without
 * them, a stock controller would elect it even with an empty disk.
 */
final class Backlogs {
  private Backlogs() {}

  /** Returns the broker that the mark refers to, or -1. Requires the ELR feature. */
  static int findBroker(PartitionKey key, Partition partition, UnverifiedReplicas unverified) {
    if (partition.leaderRecoveryState() != Partition.RECOVERING) {
      return Partition.NO_LEADER;
    }
    if (partition.isr().length > 0) {
      return partition.leader();
    }
    // A ClearElrRecord also removes the last leader, which then is the first eligible replica.
    int[] eligibleIds =
        partition.elr().length > 0
            ? partition.elr()
            : unverified.getEligibleReplicas(key, partition);
    for (int brokerId : ReplicaLists.union(partition.lastKnownElr(), eligibleIds)) {
      if (BrokerIds.contains(eligibleIds, brokerId)) {
        return brokerId;
      }
    }
    return Partition.NO_LEADER;
  }
}
