package io.towline.controller.balance.plan;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;

/**
 * A new assignment for one partition. The first of {@code target} is to lead it.
 *
 * @param source the replicas from which the plan started
 * @param sizeBytes the size of one replica
 */
public record Move(
    Uuid topicId, int index, int[] source, int[] target, long sizeBytes, Reason reason) {

  /** Why a partition moves, in order of priority. */
  public enum Reason {
    REBUILD,
    REPLICATION_FACTOR,
    DRAIN,
    DISK,
    RACK,
    BALANCE
  }

  public int countAddedReplicas() {
    int count = 0;
    for (int brokerId : target) {
      count += BrokerIds.contains(source, brokerId) ? 0 : 1;
    }
    return count;
  }

  public long getCopiedBytes() {
    return sizeBytes * countAddedReplicas();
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
