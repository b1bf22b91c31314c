package io.towline.raft.core.wire;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.NodeEndpoint;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.QuorumView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The epoch and leader that a message reports, with any addresses of that leader. */
public record LeaderHint(int epoch, int leaderId, List<Endpoint> endpoints) {
  public static LeaderHint createLeaderless(int epoch) {
    return new LeaderHint(epoch, ElectionState.NO_LEADER, List.of());
  }

  /** Reads a response to a request that was sent to the listener {@code listenerName}. */
  public static LeaderHint read(
      int epoch, int leaderId, List<NodeEndpoint> nodes, String listenerName) {
    for (NodeEndpoint node : nodes) {
      if (node.nodeId() == leaderId) {
        return new LeaderHint(
            epoch, leaderId, List.of(new Endpoint(listenerName, node.host(), node.port())));
      }
    }
    return new LeaderHint(epoch, leaderId, List.of());
  }

  /** Returns the hint of a Fetch response, or null if the response has a top-level error. */
  public static @Nullable LeaderHint read(FetchResponse response, String listenerName) {
    FetchResponse.Partition partition =
        MetadataPartition.findOnly(response.responses(), FetchResponse.Topic::partitions);
    if (partition == null) {
      return null;
    }
    var nodes = new ArrayList<NodeEndpoint>(1);
    for (FetchResponse.NodeEndpoint node : response.nodeEndpoints()) {
      nodes.add(new NodeEndpoint(node.nodeId(), node.host(), node.port()));
    }
    FetchResponse.CurrentLeader leader = partition.currentLeader();
    return read(leader.leaderEpoch(), leader.leaderId(), nodes, listenerName);
  }

  /** Returns the leader's address on {@code listenerName}, if known, for a response. */
  public static List<NodeEndpoint> listLeaderEndpoint(QuorumView view, String listenerName) {
    Endpoint endpoint = Endpoint.find(view.leaderEndpoints(), listenerName);
    return endpoint == null
        ? List.of()
        : List.of(new NodeEndpoint(view.leaderId(), endpoint.host(), endpoint.port()));
  }
}
