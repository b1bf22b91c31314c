package io.towline.controller.balance.plan;

import io.towline.controller.election.ReplicaLists;
import io.towline.controller.partition.Reassignments;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Arrays;

/**
 * A new assignment for one partition. The first of {@code target} is to lead it.
 *
 * @param source the replicas from which the plan started
 * @param sizeBytes the size of one replica, or negative if it is unknown
 */
public record Move(
    Uuid topicId, int index, int[] source, int[] target, long sizeBytes, MoveReason reason) {

  public int[] listAddedReplicas() {
    return ReplicaLists.filter(target, brokerId -> !BrokerIds.contains(source, brokerId));
  }

  public boolean changesOnlyLeader() {
    return target.length == source.length && BrokerIds.containsAll(source, target);
  }

  public long getCopiedBytes() {
    return Math.max(0, sizeBytes) * listAddedReplicas().length;
  }

  /** Returns the replicas of {@code partition} that no reassignment is adding. */
  public static int[] listEstablishedReplicas(Partition partition) {
    return ReplicaLists.subtract(partition.replicas(), partition.addingReplicas());
  }

  /** Returns whether the reassignment of {@code partition} is a copy that the balancer started. */
  public static boolean isOwned(MetadataView image, Uuid topicId, int index, Partition partition) {
    return Arrays.equals(
        BalanceStore.findMoveTarget(image, topicId, index), Reassignments.getTarget(partition));
  }

  /**
   * Returns whether a reassignment of {@code partition} to {@code target} needs only the added
   * replicas to catch up. One that removes an in-sync replica also waits for every retained one.
   */
  public static boolean canComplete(Partition partition, int[] target) {
    boolean retainsLaggingReplica = false;
    for (int brokerId : listEstablishedReplicas(partition)) {
      retainsLaggingReplica |= BrokerIds.contains(target, brokerId) && !partition.isInIsr(brokerId);
    }
    return !retainsLaggingReplica
        || (BrokerIds.containsAll(target, partition.isr())
            && target.length >= partition.replicas().length);
  }
}
