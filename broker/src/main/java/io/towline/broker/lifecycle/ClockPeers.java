package io.towline.broker.lifecycle;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.RequestSender;
import io.towline.node.QuorumLink;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The nodes whose wall clocks a broker can read.
 *
 * @param localHosts the host names that this broker advertises
 * @param voters the address of each voter, by node id
 * @param brokerConnector returns null for a broker without an inter-broker listener
 */
public record ClockPeers(
    int brokerId,
    List<String> localHosts,
    Supplier<MetadataImage> images,
    Supplier<Map<Integer, InetSocketAddress>> voters,
    QuorumLink link,
    Function<Broker, @Nullable RequestSender> brokerConnector) {

  /** Where a node runs, in ascending order of its clock's independence from the local one. */
  enum Location {
    SAME_PROCESS,
    SAME_HOST,
    OTHER_HOST
  }

  record Peer(int nodeId, Location location) {}

  /** Returns the most independent Towline nodes other than the active controller. */
  List<Peer> listPeers() {
    MetadataImage image = images.get();
    Map<Integer, InetSocketAddress> addresses = voters.get();
    var locations = new TreeMap<Integer, Location>();
    for (Broker broker : image.getBrokers()) {
      if (IncarnationIds.isFromTowline(broker.incarnationId())) {
        locations.put(broker.id(), locateNode(broker.id(), image, addresses));
      }
    }
    for (int voterId : addresses.keySet()) {
      RegisterControllerRecord registration = image.cluster().controllers().get(voterId);
      if (registration != null && IncarnationIds.isFromTowline(registration.incarnationId())) {
        locations.put(voterId, locateNode(voterId, image, addresses));
      }
    }
    locations.remove(brokerId);
    link.findLeader().ifPresent(leader -> locations.remove(leader.nodeId()));
    Location best =
        locations.containsValue(Location.OTHER_HOST) ? Location.OTHER_HOST : Location.SAME_HOST;
    return locations.entrySet().stream()
        .filter(entry -> entry.getValue() == best)
        .map(entry -> new Peer(entry.getKey(), best))
        .toList();
  }

  /**
   * Returns whether the active controller shares a process or a host with this broker, and {@code
   * peer} does not.
   */
  boolean isMoreIndependentThanController(Peer peer) {
    int leaderId = link.findLeader().map(QuorumLink.Leader::nodeId).orElse(brokerId);
    return peer.location().compareTo(locateNode(leaderId, images.get(), voters.get())) > 0;
  }

  /** Returns null if {@code peer} has no address. */
  @Nullable RequestSender connect(Peer peer) {
    InetSocketAddress address = voters.get().get(peer.nodeId());
    if (address != null) {
      return link.connect(address, "broker-%d-clock".formatted(brokerId));
    }
    Broker broker = images.get().getBroker(peer.nodeId());
    return broker == null ? null : brokerConnector.apply(broker);
  }

  private Location locateNode(
      int nodeId, MetadataImage image, Map<Integer, InetSocketAddress> addresses) {
    if (nodeId == brokerId) {
      return Location.SAME_PROCESS;
    }
    InetSocketAddress localAddress = addresses.get(brokerId);
    Predicate<String> isLocal =
        host ->
            localHosts.contains(host)
                || (localAddress != null && localAddress.getHostString().equals(host));
    InetSocketAddress address = addresses.get(nodeId);
    Broker broker = image.getBroker(nodeId);
    // One common name proves nothing, since brokers can share a load balancer.
    boolean isSameHost =
        address != null
            ? isLocal.test(address.getHostString())
            : broker != null
                && broker.endpoints().stream().map(RegisteredEndpoint::host).allMatch(isLocal);
    return isSameHost ? Location.SAME_HOST : Location.OTHER_HOST;
  }
}
