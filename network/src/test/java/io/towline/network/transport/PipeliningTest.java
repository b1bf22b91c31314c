package io.towline.network.transport;

import static io.towline.network.transport.TestNode.TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.towline.config.NodeSettings.Role;
import io.towline.network.Client;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.Exchange;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiKey;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PipeliningTest {
  private static final int REQUEST_COUNT = 20;

  @Test
  void handlesABatchAtOnceAndAnswersInRequestOrder() throws Exception {
    var exchanges =
        new LinkedBlockingQueue<Exchange<BrokerHeartbeatRequest, BrokerHeartbeatResponse>>();
    try (var node = new TestNode(Map.of())) {
      node.server.register(
          BrokerHeartbeatRequest.class,
          exchange -> {
            exchange.connection().allowPipelining();
            exchanges.add(exchange);
          });
      node.start();
      EventLoop loop = node.network.eventLoops().next();
      RequestSender sender =
          createClient(node).createSender(TestNode.HOST, node.port, loop, _ -> {});
      // The first request moves the connection to another event loop.
      CompletableFuture<BrokerHeartbeatResponse> first = sendHeartbeat(sender, 0);
      answerWithBrokerId(exchanges.take());
      first.join();

      var responses = new ArrayList<CompletableFuture<BrokerHeartbeatResponse>>();
      Runnable sends =
          () -> {
            for (int brokerId = 0; brokerId < REQUEST_COUNT; brokerId++) {
              responses.add(sendHeartbeat(sender, brokerId));
            }
          };
      loop.submit(() -> sender.sendBatch(sends)).sync();
      var received = new ArrayList<Exchange<BrokerHeartbeatRequest, BrokerHeartbeatResponse>>();
      while (received.size() < REQUEST_COUNT) {
        received.add(exchanges.take());
      }

      answerWithBrokerId(received.removeFirst());
      assertThat(responses.getFirst().join().throttleTimeMs()).isZero();
      received.reversed().forEach(PipeliningTest::answerWithBrokerId);
      for (int brokerId = 0; brokerId < REQUEST_COUNT; brokerId++) {
        assertThat(responses.get(brokerId).join().throttleTimeMs()).isEqualTo(brokerId);
      }
    }
  }

  @Test
  void interruptsAPollWhoseSuccessorHasArrivedBeforeItsTurn() throws Exception {
    try (var node = new TestNode(Map.of())) {
      node.server.register(
          BrokerHeartbeatRequest.class,
          exchange -> {
            if (exchange.request().brokerId() == 1) {
              exchange.connection().setNextRequestListener(() -> answerWithBrokerId(exchange));
            } else {
              exchange.connection().throttle(50);
              answerWithBrokerId(exchange);
            }
          });
      node.start();
      EventLoop loop = node.network.eventLoops().next();
      RequestSender sender =
          createClient(node).createSender(TestNode.HOST, node.port, loop, _ -> {});
      sendHeartbeat(sender, 0).join();

      var responses = new ArrayList<CompletableFuture<BrokerHeartbeatResponse>>();
      Runnable sends =
          () -> List.of(0, 1, 2).forEach(id -> responses.add(sendHeartbeat(sender, id)));
      loop.submit(() -> sender.sendBatch(sends)).sync();

      assertThat(responses.getLast().join().throttleTimeMs()).isEqualTo(2);
    }
  }

  @Test
  void sendsAnUnadvertisedApiOnlyOnRequest() {
    try (var node = new TestNode(Map.of()).start()) {
      Client client = createClient(node);
      List<Reason> reasons = new ArrayList<>();
      for (Client variant :
          List.of(client, client.withUnadvertisedApis(Set.of(ApiKey.BROKER_HEARTBEAT)))) {
        RequestSender sender = variant.createSender(TestNode.HOST, node.port);
        reasons.add(TestNode.getFailure(sendHeartbeat(sender, 0)).getReason());
      }

      // The server closes the connection once the request arrives.
      assertThat(reasons).containsExactly(Reason.UNSUPPORTED_VERSION, Reason.RESET);
    }
  }

  private static Client createClient(TestNode node) {
    return node.network.createClient(Role.CONTROLLER, "test");
  }

  private static CompletableFuture<BrokerHeartbeatResponse> sendHeartbeat(
      RequestSender sender, int brokerId) {
    return sender.send(
        new BrokerHeartbeatRequestBuilder().setBrokerId(brokerId).build(), TIMEOUT_MS);
  }

  private static void answerWithBrokerId(
      Exchange<BrokerHeartbeatRequest, BrokerHeartbeatResponse> exchange) {
    exchange.sendResponse(
        new BrokerHeartbeatResponseBuilder()
            .setThrottleTimeMs(exchange.request().brokerId())
            .build());
  }
}
