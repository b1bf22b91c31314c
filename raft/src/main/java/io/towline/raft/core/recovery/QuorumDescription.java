package io.towline.raft.core.recovery;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a leader's DescribeQuorum response that a replica reads. */
public record QuorumDescription(DescribeQuorumResponse.Partition partition) {
  /**
   * Sends DescribeQuorum to {@code nodeId}. That API has no cluster id, so a probe precedes it on
   * the same connection.
   *
   * @param onResult receives null unless that node has answered as the leader of this cluster
   */
  public static void requestDescription(
      ReplicaContext context,
      RequestTracker requests,
      int nodeId,
      RaftEndpoint endpoint,
      Consumer<@Nullable QuorumDescription> onResult) {
    var probeResponses = new ArrayList<FetchResponse>(1);
    context
        .createTracker(requests.getLane())
        .send(
            nodeId,
            endpoint,
            context.requests().buildProbe(),
            FetchResponse.class,
            probeResponses::add,
            _ -> {});
    requests.send(
        nodeId,
        endpoint,
        QuorumRequests.DESCRIBE_QUORUM,
        DescribeQuorumResponse.class,
        response -> {
          boolean isSameCluster =
              probeResponses.stream().anyMatch(probe -> probe.errorCode() == ErrorCode.NONE.code());
          onResult.accept(isSameCluster ? read(response) : null);
        },
        _ -> onResult.accept(null));
  }

  /** Returns null unless a leader sent {@code response}. */
  private static @Nullable QuorumDescription read(DescribeQuorumResponse response) {
    DescribeQuorumResponse.Partition partition =
        MetadataPartition.findOnly(response.topics(), DescribeQuorumResponse.Topic::partitions);
    return partition == null || partition.errorCode() != ErrorCode.NONE.code()
        ? null
        : new QuorumDescription(partition);
  }

  int epoch() {
    return partition.leaderEpoch();
  }

  int leaderId() {
    return partition.leaderId();
  }

  public boolean hasVoter(int nodeId) {
    return partition.currentVoters().stream().anyMatch(state -> state.replicaId() == nodeId);
  }

  /** Returns the offset that the voter {@code key} has acknowledged, or -1. */
  long findEndOffset(ReplicaKey key) {
    return partition.currentVoters().stream()
        .filter(state -> new ReplicaKey(state.replicaId(), state.replicaDirectoryId()).matches(key))
        .mapToLong(DescribeQuorumResponse.ReplicaState::logEndOffset)
        .max()
        .orElse(-1);
  }

  /** Returns the leader's log end, or -1. A leader that has removed itself is an observer. */
  long findLeaderEndOffset() {
    return Stream.concat(partition.currentVoters().stream(), partition.observers().stream())
        .filter(state -> state.replicaId() == leaderId())
        .mapToLong(DescribeQuorumResponse.ReplicaState::logEndOffset)
        .max()
        .orElse(-1);
  }
}
