package io.towline.broker.manager;

import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.Partition;
import org.jspecify.annotations.Nullable;

/**
 * One replica on this broker. As on stock, the counts are zero unless the broker leads the
 * partition.
 */
public record PartitionStatus(
    String topic, int index, long sizeBytes, int replicaCount, int isrSize, int minIsrSize) {
  /** {@code state} is null for a replica that the metadata no longer has. */
  static PartitionStatus describeReplica(PartitionReplica replica, @Nullable Partition state) {
    long sizeBytes = replica.getLog().getSizeBytes();
    return state == null || !replica.isLeader()
        ? new PartitionStatus(replica.getTopic(), replica.getId().index(), sizeBytes, 0, 0, 0)
        : new PartitionStatus(
            replica.getTopic(),
            replica.getId().index(),
            sizeBytes,
            state.replicas().length,
            state.isr().length,
            state.getLeaderMinIsr(replica.getPolicy().minInSyncReplicas()));
  }
}
