package io.towline.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.network.Authorizer;
import io.towline.network.Exchange;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.raft.Handovers;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftNode;
import io.towline.raft.RaftStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ActiveControllerChannelTest {
  private static final List<Socket> RESERVATIONS = new ArrayList<>();
  private static final int TIMEOUT_MS = 50_000;
  private static final LogPosition LOG_START = new LogPosition(0, 0);
  private static final RaftStatus STATUS =
      new RaftStatus(
          "observer",
          1,
          1,
          1,
          -1,
          0,
          0,
          LOG_START,
          LOG_START,
          (short) 0,
          Map.of(),
          true,
          null,
          Handovers.NONE);
  private static final BrokerHeartbeatRequest HEARTBEAT =
      new BrokerHeartbeatRequestBuilder().build();
  private static final BrokerHeartbeatResponse ACCEPTED =
      new BrokerHeartbeatResponseBuilder().build();
  private static final BrokerHeartbeatResponse NOT_CONTROLLER =
      new BrokerHeartbeatResponseBuilder().setErrorCode(ErrorCode.NOT_CONTROLLER.code()).build();

  private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
  private volatile Optional<InetSocketAddress> leader = Optional.empty();
  private final RaftNode raft =
      (RaftNode)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {RaftNode.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "getLeaderAddress" -> leader;
                    case "getStatus" -> STATUS;
                    default -> leaderListeners.add((Runnable) arguments[0]);
                  });
  private final MockController first = new MockController();
  private final MockController second = new MockController();
  private final ControllerChannel channel =
      new ActiveControllerChannel(
          new NetworkQuorumLink(first.network, raft, first.network.eventLoops().next()),
          "test",
          TIMEOUT_MS);

  @AfterEach
  void stopControllers() {
    first.network.close();
    second.network.close();
  }

  @Test
  void waitsForALeaderAndResendsAfterNotControllerAndDisconnection() throws Exception {
    var response = sendHeartbeat(TIMEOUT_MS);
    electLeader(first);
    first.requests.take().sendResponse(NOT_CONTROLLER);
    first.requests.take().closeConnection();
    first.requests.take().sendResponse(ACCEPTED);
    assertThat(response.join().errorCode()).isZero();
  }

  @Test
  void leavesASilentLeaderAsSoonAsAnotherIsElected() throws Exception { // KAFKA-14392, KAFKA-19294
    electLeader(first);
    var response = sendHeartbeat(TIMEOUT_MS);
    first.requests.take();
    electLeader(second);
    second.requests.take().sendResponse(ACCEPTED);
    assertThat(response.join().errorCode()).isZero();
  }

  @Test
  void neverSendsARequestThatTimedOutOrWasCancelled() throws Exception {
    assertThatThrownBy(sendHeartbeat(10)::join)
        .hasMessageContaining("no active controller is known");
    sendHeartbeat(TIMEOUT_MS).cancel(false);
    electLeader(first);
    var _ =
        channel.send(
            new BrokerHeartbeatRequestBuilder().setBrokerId(7).build(), _ -> false, TIMEOUT_MS);
    assertThat(first.requests.take().request().brokerId()).isEqualTo(7);
  }

  @Test
  void outwaitsAControllerThatIsSlowerThanTheFirstAttemptTimeout() {
    electLeader(first);
    var link = new NetworkQuorumLink(first.network, raft, first.network.eventLoops().next());
    link.repeat(
        () -> {
          var exchange = first.requests.poll();
          if (exchange != null) {
            link.schedule(() -> exchange.sendResponse(ACCEPTED), 300);
          }
        },
        1);

    var response =
        new ActiveControllerChannel(link, "test", 200).send(HEARTBEAT, _ -> false, 20_000);
    assertThat(response.join().errorCode()).isZero();
  }

  private CompletableFuture<BrokerHeartbeatResponse> sendHeartbeat(int timeoutMs) {
    return channel.send(
        HEARTBEAT, response -> response.errorCode() == ErrorCode.NOT_CONTROLLER.code(), timeoutMs);
  }

  private void electLeader(MockController controller) {
    leader = Optional.of(InetSocketAddress.createUnresolved("127.0.0.1", controller.port));
    leaderListeners.forEach(Runnable::run);
  }

  private static final class MockController {
    final BlockingQueue<Exchange<BrokerHeartbeatRequest, BrokerHeartbeatResponse>> requests =
        new LinkedBlockingQueue<>();
    final int port;
    final Network network;

    MockController() {
      // The port stays bound without listening, so that no other socket takes it first.
      var reservation = new Socket();
      RESERVATIONS.add(reservation);
      try {
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        port = reservation.getLocalPort();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      network =
          new NettyNetwork(
              new Config(
                  "test",
                  Map.of(
                      "process.roles",
                      "controller",
                      "controller.listener.names",
                      "C",
                      "listeners",
                      "C://127.0.0.1:" + port,
                      "towline.network.threads",
                      "1")));
      Server server = network.createServer(Role.CONTROLLER, Authorizer.DISABLED);
      var heartbeatRange =
          new ApiVersionsResponse.ApiVersion(ApiKey.BROKER_HEARTBEAT.id(), (short) 0, (short) 1);
      server.register(
          ApiVersionsRequest.class,
          exchange ->
              exchange.sendResponse(
                  new ApiVersionsResponseBuilder().setApiKeys(List.of(heartbeatRange)).build()));
      server.register(BrokerHeartbeatRequest.class, requests::add);
      server.start();
    }
  }
}
