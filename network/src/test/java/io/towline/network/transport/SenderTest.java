package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.NodeSettings.Role;
import io.towline.network.ConnectionException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.network.transport.client.Dialer;
import io.towline.network.transport.client.NettyClient;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceRequestBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SenderTest {
  private static final ProduceRequest PRODUCE = new ProduceRequestBuilder().build();

  @Test
  void reportsRefusalAndConnectsOnceTheServerIsUp() {
    try (var node = new TestNode(Map.of())) {
      RequestSender sender = node.createSender();
      assertThat(TestNode.getFailure(sender).getReason()).isEqualTo(Reason.REFUSED);
      assertThat(
              TestNode.getFailure(node.network.probe(TestNode.HOST, node.port, TestNode.TIMEOUT_MS))
                  .getReason())
          .isEqualTo(Reason.REFUSED);
      node.start().network.probe(TestNode.HOST, node.port, TestNode.TIMEOUT_MS).join();
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
    }
  }

  @Test
  void reportsAResetWithNoRequestInFlight() throws Exception {
    try (var node = new TestNode(Map.of()).start()) {
      var failures = new LinkedBlockingQueue<ConnectionException>();
      TestNode.getPrincipal(
          node.network
              .createClient(Role.CONTROLLER, "test")
              .createSender(
                  "localhost", node.port, node.network.eventLoops().next(), failures::add));
      node.server.close();
      assertThat(failures.take().getReason()).isEqualTo(Reason.RESET);
    }
  }

  @Test
  void failsEveryRequestOfAConnectionOnATimeoutAndReconnects() {
    try (var node = new TestNode(Map.of())) {
      node.collectExchanges(ProduceRequest.class);
      RequestSender sender = node.start().createSender();
      var longWait = sender.send(PRODUCE, Integer.MAX_VALUE);
      assertThat(TestNode.getFailure(sender.send(PRODUCE, 50)).getReason())
          .isEqualTo(Reason.TIMED_OUT);
      assertThat(TestNode.getFailure(longWait).getReason()).isEqualTo(Reason.TIMED_OUT);
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
    }
  }

  @Test
  void selectsTheHighestAcceptableVersionOrFailsLocally() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      RequestSender sender = node.start().createSender();
      assertThat(
              TestNode.getFailure(
                      sender.send(PRODUCE, VersionRange.atLeast(99), TestNode.TIMEOUT_MS))
                  .getReason())
          .isEqualTo(Reason.UNSUPPORTED_VERSION);
      assertThat(
              TestNode.getFailure(
                      sender.send(new MetadataRequestBuilder().build(), TestNode.TIMEOUT_MS))
                  .getReason())
          .isEqualTo(Reason.UNSUPPORTED_VERSION);
      var response = sender.send(PRODUCE, new VersionRange(0, 8), TestNode.TIMEOUT_MS);
      assertThat(produces.take().version()).isEqualTo((short) 8);
      sender.close();
      assertThat(TestNode.getFailure(response).getReason()).isEqualTo(Reason.CLOSED);
    }
  }

  @Test
  void repeatsApiVersionsInTheVersionThatAnOlderServerNames() throws Exception {
    try (var node = new TestNode(Map.of());
        var oldServer = new ServerSocket(node.port, 1, InetAddress.getLoopbackAddress())) {
      var _ = node.createSender().send(PRODUCE, TestNode.TIMEOUT_MS);
      try (Socket socket = oldServer.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        assertThat(ByteBuffer.wrap(input.readNBytes(input.readInt())).getShort(2))
            .isEqualTo((short) 5);
        socket
            .getOutputStream()
            .write(
                HexFormat.of()
                    .parseHex("00000010" + "00000000" + "0023" + "00000001" + "001200000004"));
        assertThat(ByteBuffer.wrap(input.readNBytes(input.readInt())).getShort(2))
            .isEqualTo((short) 4);
      }
    }
  }

  @Test
  void restartsTheTimeoutWhileTheResponseArrives() throws Exception {
    try (var node = new TestNode(Map.of());
        var server = new ServerSocket(node.port, 1, InetAddress.getLoopbackAddress())) {
      RequestSender sender = node.createSender();
      var first =
          sender.send(ApiVersionsRequest.DEFAULT, new VersionRange(0, 0), TestNode.TIMEOUT_MS);
      try (Socket socket = server.accept()) {
        socket.setTcpNoDelay(true);
        var input = new DataInputStream(socket.getInputStream());
        OutputStream output = socket.getOutputStream();
        for (int count = 0; count < 2; count++) {
          output.write(answerApiVersions(input));
        }
        first.join();

        var slow = sender.send(ApiVersionsRequest.DEFAULT, new VersionRange(0, 0), 2000);
        // The 20 bytes take 3 s.
        for (byte value : answerApiVersions(input)) {
          output.write(value);
          Thread.sleep(150);
        }
        assertThat(slow.join().errorCode()).isZero();
      }
    }
  }

  /** Reads an ApiVersions request, and returns the frame of its response. */
  private static byte[] answerApiVersions(DataInputStream input) throws IOException {
    var request = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    String body =
        request.getShort(2) == 0
            ? "0000" + "00000001" + "001200000004"
            : "0000" + "02" + "00120000000400" + "00000000" + "00";
    return HexFormat.of()
        .parseHex("%08x%08x%s".formatted(4 + body.length() / 2, request.getInt(4), body));
  }

  @Test
  void continuesASetupThatOutlastsTheTimeoutOfItsFirstRequest() {
    try (var node = new TestNode(Map.of()).start()) {
      var failures = new LinkedBlockingQueue<ConnectionException>();
      var addresses = new CompletableFuture<InetAddress[]>();
      RequestSender sender = createSender(node, _ -> addresses.join(), failures::add);
      ConnectionException timeout = TestNode.getFailure(sender.send(PRODUCE, 50));

      addresses.complete(new InetAddress[] {InetAddress.ofLiteral(TestNode.HOST)});

      assertThat(timeout.getReason()).isEqualTo(Reason.TIMED_OUT);
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
      assertThat(failures).isEmpty();
    }
  }

  @Test
  void dropsARequestThatIsCancelledDuringConnectionSetup() {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      var addresses = new CompletableFuture<InetAddress[]>();
      RequestSender sender = createSender(node.start(), _ -> addresses.join(), _ -> {});
      var response =
          sender.sendUnlessCancelled(PRODUCE, VersionRange.ALL, 10_000, addresses::isDone);
      // The timeout of a later request proves that the first one is waiting for the setup.
      TestNode.getFailure(sender.send(PRODUCE, 1));

      addresses.complete(new InetAddress[] {InetAddress.ofLiteral(TestNode.HOST)});

      assertThat(TestNode.getFailure(response).isUnsent()).isTrue();
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
      assertThat(produces).isEmpty();
    }
  }

  @Test
  void triesTheNextAddressAfterOneThatAcceptsAndDoesNotServe() throws Exception {
    InetAddress[] addresses = {
      InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral(TestNode.HOST)
    };
    try (var node = new TestNode(Map.of()).start();
        var brokenServer = new ServerSocket(node.port, 1, addresses[0])) {
      RequestSender sender = createSender(node, _ -> addresses, _ -> {});
      var response = sender.send(PRODUCE, TestNode.TIMEOUT_MS);
      brokenServer.accept().close();
      TestNode.getFailure(response);

      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
    }
  }

  @Test
  void reconnectsToTheSameAddressAfterARequestTimesOut() throws Exception {
    InetAddress[] addresses = {
      InetAddress.ofLiteral(TestNode.HOST), InetAddress.ofLiteral("127.0.0.2")
    };
    try (var node = new TestNode(Map.of());
        var _ = new ServerSocket(node.port, 1, addresses[1])) {
      node.collectExchanges(ProduceRequest.class);
      RequestSender sender = createSender(node.start(), _ -> addresses, _ -> {});
      TestNode.getPrincipal(sender);

      assertThat(TestNode.getFailure(sender.send(PRODUCE, 50)).getReason())
          .isEqualTo(Reason.TIMED_OUT);
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
    }
  }

  @Test
  void triesEveryAddressInOneAttempt() {
    InetAddress[] addresses = {
      InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral(TestNode.HOST)
    };
    try (var node = new TestNode(Map.of())) {
      assertThat(TestNode.getFailure(createSender(node, _ -> addresses, _ -> {})).getReason())
          .isEqualTo(Reason.REFUSED);

      RequestSender sender = createSender(node.start(), _ -> addresses, _ -> {});
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
    }
  }

  @Test
  void reportsNoRefusalWhileAnAddressDropsConnections() throws Exception {
    InetAddress[] addresses = {
      InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral(TestNode.HOST)
    };
    // Two connections fill a backlog of 1, and the kernel then drops every SYN.
    try (var node = new TestNode(Map.of());
        var _ = new ServerSocket(node.port, 1, addresses[0]);
        var _ = new Socket(addresses[0], node.port);
        var _ = new Socket(addresses[0], node.port)) {
      var client = (NettyClient) node.network.createClient(Role.CONTROLLER, "test");
      var dialer = new Dialer(client.dialer().blockingExecutor(), _ -> addresses);

      for (int index = 0; index < addresses.length; index++) {
        var attempt = dialer.connect(client.eventLoops().next(), "peer", index, node.port, 200);
        assertThat(TestNode.getFailure(attempt).getReason()).isEqualTo(Reason.TIMED_OUT);
      }
    }
  }

  private static RequestSender createSender(
      TestNode node, Dialer.Resolver resolver, Consumer<ConnectionException> disconnectListener) {
    var base = (NettyClient) node.network.createClient(Role.CONTROLLER, "test");
    return new NettyClient(
            base.clientId(),
            base.nextCorrelationId(),
            base.eventLoops(),
            new Dialer(base.dialer().blockingExecutor(), resolver),
            base.options(),
            base.responsePools(),
            null,
            null,
            Set.of())
        .createSender("node.test", node.port, base.eventLoops().next(), disconnectListener);
  }
}
