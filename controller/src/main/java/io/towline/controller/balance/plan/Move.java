package io.towline.controller.balance.plan;

import io.towline.controller.election.ReplicaLists;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.balance.MoveReason;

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

  /**
   * Returns whether a reassignment of {@code partition} to {@code target} needs only the added
   * replicas to catch up. One that removes an in-sync replica also waits for every retained one.
   */
  public static boolean canComplete(Partition partition, int[] target) {
    boolean retainsLaggingReplica = false;
    for (int brokerId : partition.replicas()) {
      retainsLaggingReplica |= BrokerIds.contains(target, brokerId) && !partition.isInIsr(brokerId);
    }
    return !retainsLaggingReplica
        || (BrokerIds.containsAll(target, partition.isr())
            && target.length >= partition.replicas().length);
  }
}
