package io.towline.raft.core.wire;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.NodeEndpoint;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epoch and leader that a message reports, with any addresses of that leader. Each {@code read}
 * method takes the listener to which the request was sent, and returns null for a top-level error.
 */
public record LeaderHint(int epoch, int leaderId, List<RaftEndpoint> endpoints) {
  public static LeaderHint createLeaderless(int epoch) {
    return new LeaderHint(epoch, ElectionState.NO_LEADER, List.of());
  }

  public static @Nullable LeaderHint read(VoteResponse response, String listenerName) {
    var answer = MetadataPartition.findOnly(response.topics(), VoteResponse.Topic::partitions);
    return answer == null
        ? null
        : create(answer.leaderEpoch(), answer.leaderId(), response.nodeEndpoints(), listenerName);
  }

  public static @Nullable LeaderHint read(BeginQuorumEpochResponse response, String listenerName) {
    var answer =
        MetadataPartition.findOnly(response.topics(), BeginQuorumEpochResponse.Topic::partitions);
    return answer == null
        ? null
        : create(answer.leaderEpoch(), answer.leaderId(), response.nodeEndpoints(), listenerName);
  }

  public static @Nullable LeaderHint read(EndQuorumEpochResponse response, String listenerName) {
    var answer =
        MetadataPartition.findOnly(response.topics(), EndQuorumEpochResponse.Topic::partitions);
    return answer == null
        ? null
        : create(answer.leaderEpoch(), answer.leaderId(), response.nodeEndpoints(), listenerName);
  }

  public static @Nullable LeaderHint read(FetchSnapshotResponse response, String listenerName) {
    var answer =
        MetadataPartition.findOnly(response.topics(), FetchSnapshotResponse.Topic::partitions);
    if (answer == null) {
      return null;
    }
    FetchSnapshotResponse.CurrentLeader leader = answer.currentLeader();
    return create(leader.leaderEpoch(), leader.leaderId(), response.nodeEndpoints(), listenerName);
  }

  public static @Nullable LeaderHint read(FetchResponse response, String listenerName) {
    var answer = MetadataPartition.findOnly(response.responses(), FetchResponse.Topic::partitions);
    if (answer == null) {
      return null;
    }
    var nodes = new ArrayList<NodeEndpoint>(1);
    for (FetchResponse.NodeEndpoint node : response.nodeEndpoints()) {
      nodes.add(new NodeEndpoint(node.nodeId(), node.host(), node.port()));
    }
    FetchResponse.CurrentLeader leader = answer.currentLeader();
    return create(leader.leaderEpoch(), leader.leaderId(), nodes, listenerName);
  }

  /** Returns the leader's address on {@code listenerName}, if known, for a response. */
  public static List<NodeEndpoint> listLeaderEndpoint(QuorumView view, String listenerName) {
    RaftEndpoint endpoint = RaftEndpoint.find(view.leaderEndpoints(), listenerName);
    return endpoint == null
        ? List.of()
        : List.of(new NodeEndpoint(view.leaderId(), endpoint.host(), endpoint.port()));
  }

  private static LeaderHint create(
      int epoch, int leaderId, List<NodeEndpoint> nodes, String listenerName) {
    for (NodeEndpoint node : nodes) {
      if (node.nodeId() == leaderId) {
        return new LeaderHint(
            epoch, leaderId, List.of(new RaftEndpoint(listenerName, node.host(), node.port())));
      }
    }
    return new LeaderHint(epoch, leaderId, List.of());
  }
}
