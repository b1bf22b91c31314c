package io.towline.broker.partition.leader;

import io.towline.protocol.message.cluster.AlterPartitionRequest;
import java.util.List;

/**
 * A change of the in-sync replicas, based on the state that the two epochs identify.
 *
 * @param isUrgent false only for the expansion of an ISR that already has the minimum size
 * @param marksBacklog whether the leader asks for the mark that the replicas outside the ISR lack
 *     {@code acks=1} records.
 */
public record IsrProposal(
    int leaderEpoch,
    int partitionEpoch,
    List<AlterPartitionRequest.BrokerState> members,
    boolean isUrgent,
    boolean marksBacklog) {
  public IsrProposal(
      int leaderEpoch,
      int partitionEpoch,
      List<AlterPartitionRequest.BrokerState> members,
      boolean isUrgent) {
    this(leaderEpoch, partitionEpoch, members, isUrgent, /* marksBacklog= */ false);
  }

  boolean contains(int brokerId) {
    for (var member : members) {
      if (member.brokerId() == brokerId) {
        return true;
      }
    }
    return false;
  }
}
