package io.towline.controller.comparison;

import static java.util.Objects.requireNonNull;

import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.network.Client;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Opens one connection for each request, since comparisons are rare and their requests large. */
public final class NetworkBrokerChannel implements BrokerChannel {
  private static final int TIMEOUT_MS = 10_000;
  private static final String CLIENT_ID = "log-comparison";

  private final Map<Short, Client> clientsByProtocolId = new HashMap<>();
  private final String interBrokerListenerName;
  private final Executor controllerThread;
  private final String clusterId;

  public NetworkBrokerChannel(Network network, String clusterId, Executor controllerThread) {
    this.clusterId = clusterId;
    this.controllerThread = controllerThread;
    interBrokerListenerName = network.listeners().getOutboundName(NodeSettings.Role.BROKER);
    for (SecurityProtocol protocol : SecurityProtocol.values()) {
      Client client = network.findBrokerClient(protocol, CLIENT_ID);
      if (client != null) {
        clientsByProtocolId.put(protocol.id(), client);
      }
    }
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Broker broker, int listenerIndex, Request<R> request) {
    return sendOnce(broker, listenerIndex, request)
        .whenCompleteAsync((_, _) -> {}, controllerThread);
  }

  private <R extends Response> CompletableFuture<R> sendOnce(
      Broker broker, int listenerIndex, Request<R> request) {
    List<RegisteredEndpoint> endpoints =
        broker.endpoints().stream()
            .filter(endpoint -> clientsByProtocolId.containsKey(endpoint.securityProtocol()))
            .sorted(
                Comparator.comparing(endpoint -> !endpoint.name().equals(interBrokerListenerName)))
            .toList();
    if (endpoints.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IOException(
              "this controller has credentials for none of the listeners "
                  + broker.endpoints().stream().map(RegisteredEndpoint::name).toList()));
    }
    RegisteredEndpoint endpoint = endpoints.get(Math.floorMod(listenerIndex, endpoints.size()));
    RequestSender sender =
        requireNonNull(clientsByProtocolId.get(endpoint.securityProtocol()))
            .createSender(endpoint.host(), endpoint.port());
    return new BrokerIdentityCheck(sender, clusterId, broker.id(), TIMEOUT_MS)
        .verifyPeer()
        .thenCompose(isVerified ->
            isVerified
                ? sender.send(request, TIMEOUT_MS)
                : CompletableFuture.failedFuture(
                    new IOException(
                        "the process at %s:%d has not identified itself as broker %d, for which stock below 4.4 requires DESCRIBE_CONFIGS on the cluster"
                            .formatted(endpoint.host(), endpoint.port(), broker.id()))))
        .whenComplete((_, _) -> sender.close());
  }
}
