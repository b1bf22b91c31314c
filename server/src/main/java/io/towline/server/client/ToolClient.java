package io.towline.server.client;

import io.towline.broker.admin.DiskProbe;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.network.Client;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.network.SecurityProtocol;
import io.towline.network.transport.ClientNetwork;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends requests to any address, keeping one connection to each. */
public final class ToolClient implements AutoCloseable {
  private static final int REQUEST_TIMEOUT_MS = 5000;

  private final Client client;
  private final Function<SecurityProtocol, @Nullable Client> brokerClients;
  private final Runnable networkCloser;
  private final Map<InetSocketAddress, RequestSender> senders = new ConcurrentHashMap<>();

  private ToolClient(
      Client client,
      Function<SecurityProtocol, @Nullable Client> brokerClients,
      Runnable networkCloser) {
    this.client = client;
    this.brokerClients = brokerClients;
    this.networkCloser = networkCloser;
  }

  /** Connects with the security settings of a Kafka client's properties. */
  public static ToolClient openWithClientConfig(Config config) {
    var network = new ClientNetwork(config);
    Client client = network.createClient(ClientIds.TOOL);
    Client probeClient = network.createClient(ClientIds.DISK_PROBE);
    return new ToolClient(client, _ -> probeClient, network::close);
  }

  /** Connects without TLS or SASL. */
  public static ToolClient openPlaintext() {
    return openWithClientConfig(new Config("defaults", Map.of()));
  }

  /** Connects to controllers with the identity of the node that {@code config} describes. */
  public static ToolClient openWithNodeConfig(Config config) {
    Network network = new NettyNetwork(config);
    return new ToolClient(
        network.createClient(NodeSettings.Role.CONTROLLER, ClientIds.TOOL),
        protocol -> network.findBrokerClient(protocol, ClientIds.DISK_PROBE),
        network::close);
  }

  public <R extends Response> CompletableFuture<R> sendAsync(
      InetSocketAddress address, Request<R> request) {
    return senders
        .computeIfAbsent(
            address, _ -> client.createSender(address.getHostString(), address.getPort()))
        .send(request, REQUEST_TIMEOUT_MS);
  }

  public <R extends Response> R send(InetSocketAddress address, Request<R> request)
      throws IOException {
    return waitForResponse(address, sendAsync(address, request));
  }

  /**
   * Returns whether a broker's listener answers a {@link DiskProbe} with this client's credentials.
   */
  public boolean isBrokerResponding(RegisteredEndpoint endpoint, SecurityProtocol protocol) {
    Client brokerClient = brokerClients.apply(protocol);
    if (brokerClient == null) {
      return false;
    }
    RequestSender sender = brokerClient.createSender(endpoint.host(), endpoint.port());
    return sender
        .send(ApiVersionsRequest.DEFAULT, REQUEST_TIMEOUT_MS)
        .whenComplete((_, _) -> sender.close())
        .handle((_, failure) -> failure == null)
        .join();
  }

  /** Returns the result of {@link #sendAsync}, or throws with the address in the message. */
  public static <R> R waitForResponse(InetSocketAddress address, CompletableFuture<R> response)
      throws IOException {
    try {
      return response.join();
    } catch (CompletionException e) {
      throw new RequestException(
          "%s: %s"
              .formatted(
                  formatAddress(address), Objects.requireNonNull(e.getCause()).getMessage()));
    }
  }

  public static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  @Override
  public void close() {
    networkCloser.run();
  }
}
