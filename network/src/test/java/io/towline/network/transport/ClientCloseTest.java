package io.towline.network.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.Connection;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiKey;
import io.towline.protocol.message.client.DescribeClusterRequestBuilder;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceRequestBuilder;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ClientCloseTest {
  private static final int REQUEST_COUNT = 200;
  private static final ProduceRequest ONE_WAY =
      new ProduceRequestBuilder().setAcks((short) 0).build();
  private static final ProduceRequest ACKNOWLEDGED =
      new ProduceRequestBuilder().setAcks((short) 1).build();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlesOnlyTheProducesWithoutAcknowledgmentOfAClosedClient(boolean isReset)
      throws Exception {
    try (var node = new TestNode(Map.of())) {
      checkRequestsAfterClose(node, SocketFactory.getDefault(), isReset);
    }
  }

  @Test
  void closesWithoutWaitingForAnAcknowledgedProduce() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      var closed = new CountDownLatch(1);
      try (var client = new RawClient(node.start().port)) {
        client.write(
            RawClient.encode(new ProduceRequestBuilder().setAcks((short) 1).build(), 9, 0));
        produces.take().connection().addCloseListener(closed::countDown);
      }

      assertThat(closed.await(TestNode.TIMEOUT_MS, MILLISECONDS)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distinguishesAFinFromAReset(boolean isReset) throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      var client = new RawClient(node.start().port);
      client.write(RawClient.encode(ACKNOWLEDGED, 9, 0));
      CompletableFuture<Boolean> hasReceivedFin = observeClose(produces.take().connection());

      if (isReset) {
        client.reset();
      } else {
        client.close();
      }

      assertThat(hasReceivedFin.get()).isEqualTo(!isReset);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void senderDistinguishesAFinFromAReset(boolean isReset) throws Exception {
    try (var node = new TestNode(Map.of());
        var server = new ServerSocket(node.port, 1, InetAddress.getLoopbackAddress())) {
      var response = node.createSender().send(ACKNOWLEDGED, TestNode.TIMEOUT_MS);
      try (Socket socket = server.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        input.skipNBytes(input.readInt());
        socket.setSoLinger(isReset, 0);
      }

      assertThat(TestNode.getFailure(response).hasReceivedFin()).isEqualTo(!isReset);
    }
  }

  @Test
  void senderResetsAConnectionWithARequestInFlight() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      RequestSender sender = node.start().createSender();
      var _ = sender.send(ACKNOWLEDGED, TestNode.TIMEOUT_MS);
      CompletableFuture<Boolean> hasReceivedFin = observeClose(produces.take().connection());

      sender.close();

      assertThat(hasReceivedFin.get()).isFalse();
    }
  }

  /** Returns whether a FIN has ended {@code connection}, once it is closed. */
  private static CompletableFuture<Boolean> observeClose(Connection connection) {
    var hasReceivedFin = new CompletableFuture<Boolean>();
    connection.addCloseListener(() -> hasReceivedFin.complete(connection.hasReceivedFin()));
    return hasReceivedFin;
  }

  /** Starts {@code node}, and closes a client while most of its requests wait for the first. */
  static void checkRequestsAfterClose(TestNode node, SocketFactory sockets, boolean isReset)
      throws Exception {
    var produces = node.collectExchanges(ProduceRequest.class);
    var client = new RawClient(node.start().port, sockets);
    client.write(RawClient.encode(ONE_WAY, 9, 0));
    var first = produces.take();
    var closed = new CountDownLatch(1);
    first.connection().addCloseListener(closed::countDown);
    var frames = new ArrayList<byte[]>();
    for (int id = 1; id <= REQUEST_COUNT; id++) {
      frames.add(RawClient.encode(ONE_WAY, id % 2 == 0 ? 7 : 9, id));
    }
    frames.add(
        REQUEST_COUNT - 1, RawClient.encode(new DescribeClusterRequestBuilder().build(), 0, -1));
    frames.add(
        REQUEST_COUNT - 1,
        RawClient.encode(new ProduceRequestBuilder().setAcks((short) -1).build(), 9, -1));
    client.write(frames.toArray(byte[][]::new));
    if (isReset) {
      client.reset();
    } else {
      client.close();
    }
    while (first.connection().isOpen()) {
      Thread.sleep(1);
    }

    first.closeConnection();

    for (int id = 1; id <= REQUEST_COUNT; id++) {
      var exchange = produces.poll(TestNode.TIMEOUT_MS, MILLISECONDS);
      assertThat(exchange).as("request %d", id).isNotNull();
      assertThat(exchange.correlationId()).isEqualTo(id);
      var handled = new CountDownLatch(1);
      exchange.continueOnBulkLoop(() -> {
        handled.countDown();
        exchange.sendNoResponse();
      });
      assertThat(handled.await(TestNode.TIMEOUT_MS, MILLISECONDS)).as("request %d", id).isTrue();
    }
    assertThat(closed.await(TestNode.TIMEOUT_MS, MILLISECONDS)).isTrue();
    assertThat(produces).isEmpty();
    assertThat(node.network.getStatus().countRequestsByApi())
        .containsEntry(ApiKey.DESCRIBE_CLUSTER, 0L);
  }
}
