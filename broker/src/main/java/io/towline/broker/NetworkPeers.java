package io.towline.broker;

import io.netty.channel.EventLoopGroup;
import io.towline.broker.replication.Peers;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.network.Client;
import io.towline.network.EventLoopScheduler;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Connects to other brokers from event loops that serve no client. */
final class NetworkPeers implements Peers {
  private final Network network;
  private final EventLoopGroup eventLoops;
  private final Client client;
  private final Map<Integer, EventLoopScheduler> schedulers = new ConcurrentHashMap<>();

  private NetworkPeers(Network network, EventLoopGroup eventLoops, Client client) {
    this.network = network;
    this.eventLoops = eventLoops;
    this.client = client;
  }

  static NetworkPeers createForSessions(Network network, int brokerId) {
    return new NetworkPeers(network, network.clusterEventLoops(), createClient(network, brokerId));
  }

  static NetworkPeers createForCatchUp(Network network, int brokerId) {
    return new NetworkPeers(
        network,
        network.createEventLoops("catch-up", 1),
        createClient(network, brokerId).withBoundedResponses());
  }

  private static Client createClient(Network network, int brokerId) {
    return network.createClient(NodeSettings.Role.BROKER, ClientIds.formatBroker(brokerId));
  }

  @Override
  public EventLoopScheduler getScheduler(int brokerId) {
    return schedulers.computeIfAbsent(brokerId, _ -> new EventLoopScheduler(eventLoops.next()));
  }

  @Override
  public @Nullable RequestSender connect(Broker broker) {
    RegisteredEndpoint endpoint =
        broker.getEndpoint(network.listeners().getOutboundName(NodeSettings.Role.BROKER));
    return endpoint == null
        ? null
        : client.createSender(
            endpoint.host(), endpoint.port(), getScheduler(broker.id()).eventLoop(), _ -> {});
  }
}
