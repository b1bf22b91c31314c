package io.towline.simulator.quorum;

import io.towline.protocol.Uuid;
import io.towline.raft.FetchSources;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A relay tree for a quorum without images. The first two observers are the relays. Every node is
 * taken for Towline, as after a rollback that the registrations do not show yet.
 */
final class FixedRelayTree {
  private static final int RELAY_COUNT = 2;

  private FixedRelayTree() {}

  static FetchSources chooseSources(QuorumCluster cluster, QuorumNode observer) {
    int firstId = cluster.getSpec().getControllerCount() + 1;
    int index = observer.getId() - firstId;
    boolean isRelay = index < RELAY_COUNT;
    List<Integer> relayIds =
        isRelay ? List.of() : List.of(firstId + index % 2, firstId + (index + 1) % 2);
    return new FetchSources(
        relayIds.stream()
            .map(id -> new FetchSources.Relay(id, cluster.getNode(id).getEndpoint()))
            .toList(),
        cluster.getNodes().stream()
            .filter(QuorumNode::isController)
            .map(QuorumNode::getId)
            .collect(Collectors.toSet()),
        index,
        Uuid.ZERO,
        isRelay);
  }
}
