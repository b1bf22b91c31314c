package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.config.resource.ResourceBudget;
import io.towline.network.Authorizer;
import io.towline.network.ConnectionException;
import io.towline.network.Exchange;
import io.towline.network.RequestSender;
import io.towline.network.Server;
import io.towline.network.sasl.CredentialStore;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeClusterRequestBuilder;
import io.towline.protocol.message.client.DescribeClusterResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** A controller-role network on a free loopback port, with a minimal ApiVersions handler. */
final class TestNode implements AutoCloseable {
  private static final Set<Socket> PORT_RESERVATIONS = ConcurrentHashMap.newKeySet();
  static final String HOST = "127.0.0.1";
  static final int TIMEOUT_MS = 20_000;

  final int port = findFreePort();
  final NettyNetwork network;
  final Server server;

  TestNode(Map<String, String> overrides) {
    this(overrides, CredentialStore.EMPTY, Authorizer.DISABLED);
  }

  TestNode(Map<String, String> overrides, CredentialStore credentials, Authorizer authorizer) {
    this(overrides, credentials, authorizer, ResourceBudget.createForProcess());
  }

  TestNode(
      Map<String, String> overrides,
      CredentialStore credentials,
      Authorizer authorizer,
      ResourceBudget resources) {
    network =
        new NettyNetwork(
            createConfig(overrides), credentials, NettyNetwork::startEventLoops, resources);
    server = network.createServer(Role.CONTROLLER, authorizer);
    server.register(
        ApiVersionsRequest.class,
        exchange ->
            exchange.sendResponse(
                new ApiVersionsResponseBuilder()
                    .setApiKeys(
                        server.getApiVersions().entrySet().stream()
                            .map(api ->
                                new ApiVersionsResponse.ApiVersion(
                                    api.getKey().id(),
                                    (short) api.getValue().min(),
                                    (short) api.getValue().max()))
                            .toList())
                    .build()));
    // The cluster id of this response tells a test who the server thinks it is.
    server.register(
        DescribeClusterRequest.class,
        exchange ->
            exchange.sendResponse(
                new DescribeClusterResponseBuilder()
                    .setClusterId(exchange.principal().toString())
                    .build()));
  }

  /** The port stays bound without listening, so that no outgoing connection takes it. */
  static int findFreePort() {
    try {
      var socket = new Socket();
      PORT_RESERVATIONS.add(socket);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String getPrincipal(RequestSender sender) {
    return sender.send(new DescribeClusterRequestBuilder().build(), TIMEOUT_MS).join().clusterId();
  }

  static ConnectionException getFailure(CompletableFuture<?> response) {
    Throwable thrown = catchThrowable(response::join);
    assertThat(thrown).hasCauseInstanceOf(ConnectionException.class);
    return (ConnectionException) thrown.getCause();
  }

  static ConnectionException getFailure(RequestSender sender) {
    return getFailure(sender.send(new DescribeClusterRequestBuilder().build(), TIMEOUT_MS));
  }

  Config createConfig(Map<String, String> overrides) {
    return new Config(
            "test.properties",
            Map.of(
                "process.roles",
                "controller",
                "listeners",
                "CONTROLLER://" + HOST + ":" + port,
                "controller.listener.names",
                "CONTROLLER",
                "towline.network.threads",
                "2"))
        .withOverrides(overrides);
  }

  TestNode start() {
    server.start();
    return this;
  }

  /** Collects the requests of one API without answering them. */
  <Q extends Request<R>, R extends Response> BlockingQueue<Exchange<Q, R>> collectExchanges(
      Class<Q> type) {
    var exchanges = new LinkedBlockingQueue<Exchange<Q, R>>();
    server.register(type, exchanges::add);
    return exchanges;
  }

  RequestSender createSender() {
    return network.createClient(Role.CONTROLLER, "test").createSender(HOST, port);
  }

  @Override
  public void close() {
    network.close();
  }
}
