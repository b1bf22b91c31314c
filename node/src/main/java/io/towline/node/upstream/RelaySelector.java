package io.towline.node.upstream;

import io.towline.config.NodeSettings.Role;
import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataImage;
import io.towline.node.PeerCapabilities;
import io.towline.node.relay.DeliveryMode;
import io.towline.node.relay.RelayTopology;
import io.towline.protocol.extension.PeerVersion;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Chooses the relays of one broker from the latest image. For one thread. */
final class RelaySelector {
  private static final int MAX_RELAY_COUNT = 2;

  /** A broker's inter-broker listener, or a voter's controller listener. */
  record Relay(Role role, InetSocketAddress address) {}

  private final int brokerId;
  private final DeliveryMode mode;
  private final String listenerName;
  private final Supplier<MetadataImage> images;
  private final Supplier<Map<Integer, InetSocketAddress>> voters;
  private RelayTopology topology = RelayTopology.EMPTY;

  RelaySelector(
      int brokerId,
      DeliveryMode mode,
      String listenerName,
      Supplier<MetadataImage> images,
      Supplier<Map<Integer, InetSocketAddress>> voters) {
    this.brokerId = brokerId;
    this.mode = mode;
    this.listenerName = listenerName;
    this.images = images;
    this.voters = voters;
  }

  /** Returns the relays toward {@code leaderId} in the order of preference, or none. */
  List<Relay> listRelays(int leaderId) {
    Cluster cluster = images.get().cluster();
    if (!mode.usesRelays(cluster) || !supportsRelays(cluster, leaderId)) {
      return List.of();
    }
    topology = topology.update(cluster);
    var relays = new ArrayList<Relay>();
    for (Broker broker : topology.listRelays(brokerId)) {
      var endpoint = broker.getEndpoint(listenerName);
      if (endpoint != null) {
        relays.add(
            new Relay(
                Role.BROKER, InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port())));
      }
    }
    return relays.isEmpty() ? listFollowers(cluster, leaderId) : relays;
  }

  private List<Relay> listFollowers(Cluster cluster, int leaderId) {
    return voters.get().entrySet().stream()
        .filter(voter -> voter.getKey() != leaderId && supportsRelays(cluster, voter.getKey()))
        .sorted(
            Comparator.comparingLong(voter -> RelayTopology.computeScore(brokerId, voter.getKey())))
        .limit(MAX_RELAY_COUNT)
        .map(voter -> new Relay(Role.CONTROLLER, voter.getValue()))
        .toList();
  }

  private static boolean supportsRelays(Cluster cluster, int controllerId) {
    return PeerCapabilities.getControllerVersion(cluster, controllerId)
        .isAtLeast(PeerVersion.RELEASE_0_4);
  }
}
