package io.towline.broker.coordinator;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.network.RequestSender;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps one sender to each other broker, for its current registration. Not thread-safe. */
final class PeerSenders {
  private record Peer(long brokerEpoch, RequestSender sender) {}

  private final LocalBroker broker;
  private final Peers peers;
  private final Map<Integer, Peer> peersByBrokerId = new HashMap<>();

  PeerSenders(LocalBroker broker, Peers peers) {
    this.broker = broker;
    this.peers = peers;
  }

  @Nullable RequestSender findSender(int brokerId) {
    Broker registration = broker.getImage().getBroker(brokerId);
    if (registration == null) {
      return null;
    }
    Peer previous = peersByBrokerId.get(brokerId);
    if (previous != null && previous.brokerEpoch == registration.epoch()) {
      return previous.sender;
    }
    if (previous != null) {
      previous.sender.close();
      peersByBrokerId.remove(brokerId);
    }
    RequestSender sender = peers.connect(registration);
    if (sender != null) {
      peersByBrokerId.put(brokerId, new Peer(registration.epoch(), sender));
    }
    return sender;
  }
}
