package io.towline.controller.election;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;

/**
 * The replicas that left a partition's ISR and ELR while it could not commit, usually because their
 * broker could not verify its disk. Each has every committed record unless its disk lost some.
 *
 * @param eligibleIds those of {@code brokerIds} that need no log comparison. A ClearElrRecord
 *     removes them from the ELR, and a minimum ISR of 1 leaves room for only one.
 */
public record UnlistedReplicas(int[] brokerIds, int[] eligibleIds) {
  public static final UnlistedReplicas NONE = new UnlistedReplicas(BrokerIds.NONE, BrokerIds.NONE);

  /** Returns the ELR of {@code partition}, followed by the eligible replicas that it lacks. */
  public int[] getEligibleReplicas(Partition partition) {
    return partition.hasLeader() || eligibleIds.length == 0
        ? partition.elr()
        : ReplicaLists.union(partition.elr(), eligibleIds);
  }

  /** Returns the replicas that have every committed record, unless their disk lost some. */
  public int[] getCompleteReplicas(Partition partition, boolean isElrValid) {
    int[] completeIds = ReplicaLists.union(brokerIds, partition.isr());
    return isElrValid
        ? ReplicaLists.union(
            completeIds, ReplicaLists.union(partition.elr(), partition.getDistinctLastKnownElr()))
        : completeIds;
  }

  /**
   * Returns the last ISR member if it has {@code acks=1} records that the eligible replicas lack,
   * or -1. Requires the ELR feature. The mark is the recovery state RECOVERING, which ends once the
   * ISR has its minimum size.
   *
   * <p>The other replicas stay in the ELR, and wait for that broker while it is eligible. Without
   * them, a stock controller would elect it even with an empty disk.
   */
  public int findBacklogBroker(Partition partition) {
    if (partition.leaderRecoveryState() != Partition.RECOVERING) {
      return Partition.NO_LEADER;
    }
    if (partition.isr().length > 0) {
      return partition.leader();
    }
    // A ClearElrRecord also removes the last leader, which then is the first eligible replica.
    int[] electableIds =
        partition.elr().length > 0 ? partition.elr() : getEligibleReplicas(partition);
    for (int brokerId : ReplicaLists.union(partition.lastKnownElr(), electableIds)) {
      if (BrokerIds.contains(electableIds, brokerId)) {
        return brokerId;
      }
    }
    return Partition.NO_LEADER;
  }
}
