package io.towline.simulator.quorum;

import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.List;

/** The requests that an operator's tools send to a quorum. */
public final class AdminRequests {
  private AdminRequests() {}

  public static AddRaftVoterRequest buildAddition(QuorumNode node) {
    return new AddRaftVoterRequest(
        null,
        0,
        node.getId(),
        node.getKey().directoryId(),
        EndpointCodec.toListeners(List.of(node.getEndpoint())),
        true);
  }

  public static RemoveRaftVoterRequest buildRemoval(ReplicaKey key) {
    return new RemoveRaftVoterRequest(null, key.nodeId(), key.directoryId());
  }

  public static EndQuorumEpochRequest buildTransfer(int epoch, int successorId) {
    var partition =
        new EndQuorumEpochRequest.Partition(
            MetadataPartition.INDEX,
            ReservedValues.TRANSFER_LEADER_ID,
            epoch,
            new int[] {successorId},
            List.of());
    return new EndQuorumEpochRequest(
        null,
        List.of(new EndQuorumEpochRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        List.of());
  }
}
