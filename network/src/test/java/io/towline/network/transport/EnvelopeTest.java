package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Envelopes;
import io.towline.network.RequestSender;
import io.towline.network.sasl.CredentialStore;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.message.client.DescribeClusterRequestBuilder;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeRequestBuilder;
import io.towline.protocol.message.common.EnvelopeResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetCommitResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequestBuilder;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.CreateTopicsResponseBuilder;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class EnvelopeTest {
  private static final Caller CLIENT =
      new Caller(
          new Principal("User", "alice", true),
          InetAddress.ofLiteral("192.0.2.7"),
          Authorizer.DISABLED);
  private static final byte[] CREATE_TOPICS =
      RawClient.encode(new CreateTopicsRequestBuilder().build(), 7, 42);

  @Test
  void answersWithAnErrorIfTheInnerResponseCannotBeEncoded() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var requests = node.collectExchanges(CreateTopicsRequest.class);
      node.server.serveEnvelopes();
      var response =
          node.start().createSender().send(wrapFrame(CREATE_TOPICS), TestNode.TIMEOUT_MS);
      CreateTopicsResponse.Topic oversized =
          new CreateTopicsResponseBuilder.Topic()
              .setErrorMessage("x".repeat(Short.MAX_VALUE + 1))
              .build();
      requests.take().sendResponse(new CreateTopicsResponse(0, List.of(oversized)));
      assertThat(response.join().errorCode()).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR.code());
    }
  }

  @Test
  void handlesTheInnerRequestAsTheForwardedCaller() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var requests = node.collectExchanges(CreateTopicsRequest.class);
      node.server.serveEnvelopes();
      RequestSender sender = node.start().createSender();
      var response = sender.send(wrapFrame(CREATE_TOPICS), TestNode.TIMEOUT_MS);
      var inner = requests.take();
      assertThat(inner.caller()).isEqualTo(CLIENT);
      assertThat(inner.isForwarded()).isTrue();
      inner.sendResponse(new CreateTopicsResponse(5, List.of()));
      assertThat(HexFormat.of().formatHex(response.join().responseData()))
          .isEqualTo("0000002a00" + "000000050100");

      response = sender.send(wrapFrame(CREATE_TOPICS), TestNode.TIMEOUT_MS);
      requests.take().sendNotController(new CreateTopicsResponse(0, List.of()));
      assertThat(response.join().errorCode()).isEqualTo(ErrorCode.NOT_CONTROLLER.code());
      assertThat(response.join().responseData()).isNull();
      assertThat(EnvelopeSignals.isFinalRefusal(response.join())).isFalse();

      response = sender.send(wrapFrame(CREATE_TOPICS), TestNode.TIMEOUT_MS);
      requests.take().sendFinalRefusal(new CreateTopicsResponse(0, List.of()));
      assertThat(EnvelopeSignals.isFinalRefusal(response.join())).isTrue();
    }
  }

  @Test
  void servesAVersionThatOnlyAnOlderBrokerForwards() throws Exception {
    byte[] frame =
        HexFormat.of().parseHex("00000012" + "00130000" + "0000002affff" + "00000000" + "00002710");
    try (var node = new TestNode(Map.of())) {
      node.server.register(
          CreateTopicsRequest.class,
          exchange ->
              exchange.sendResponse(
                  new CreateTopicsResponse(
                      5,
                      List.of(
                          new CreateTopicsResponseBuilder.Topic()
                              .setName("a")
                              .setErrorCode((short) 36)
                              .setErrorMessage("exists")
                              .build()))));
      node.server.serveEnvelopes();

      EnvelopeResponse response =
          node.start().createSender().send(wrapFrame(frame), TestNode.TIMEOUT_MS).join();

      assertThat(response.errorCode()).isZero();
      assertThat(HexFormat.of().formatHex(response.responseData()))
          .isEqualTo("0000002a" + "00000001" + "000161" + "0024");
      try (var direct = new RawClient(node.port)) {
        direct.write(frame);
        assertThat(direct.isClosedByServer()).isTrue();
      }
    }
  }

  /** Sarama sends this version without negotiation, and ignores the failure by default. */
  @Test
  void servesVersion1OfOffsetCommitWithoutAnEnvelope() throws Exception {
    String group = "000167" + "00000005" + "00016d";
    String partition = "00000002" + "0000000000000007" + "ffffffffffffffff" + "0000";
    byte[] frame =
        HexFormat.of()
            .parseHex(
                "00000035"
                    + "00080001"
                    + "0000002affff"
                    + group
                    + "00000001"
                    + "000174"
                    + "00000001"
                    + partition);
    var requests = new CompletableFuture<OffsetCommitRequest>();
    try (var node = new TestNode(Map.of())) {
      node.server.register(
          OffsetCommitRequest.class,
          exchange -> {
            requests.complete(exchange.request());
            exchange.sendResponse(new OffsetCommitResponse(0, List.of()));
          });
      node.start();

      try (var direct = new RawClient(node.port)) {
        direct.write(frame);
        assertThat(direct.isClosedByServer()).isFalse();
      }

      assertThat(requests.join().topics().getFirst().partitions())
          .containsExactly(new OffsetCommitRequest.Partition(2, 7, -1, ""));
    }
  }

  @Test
  void refusesInvalidEnvelopes() {
    try (var node = new TestNode(Map.of())) {
      var requests = node.collectExchanges(CreateTopicsRequest.class);
      node.server.serveEnvelopes();
      RequestSender sender = node.start().createSender();
      EnvelopeRequest valid = wrapFrame(CREATE_TOPICS);
      assertThat(
              getError(
                  sender,
                  wrapFrame(RawClient.encode(new DescribeClusterRequestBuilder().build(), 0, 0))))
          .isEqualTo(ErrorCode.INVALID_REQUEST);
      assertThat(getError(sender, wrapFrame(Arrays.copyOf(CREATE_TOPICS, 20))))
          .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
      assertThat(
              getError(sender, new EnvelopeRequestBuilder(valid).setRequestPrincipal(null).build()))
          .isEqualTo(ErrorCode.PRINCIPAL_DESERIALIZATION_FAILURE);
      assertThat(
              getError(
                  sender,
                  new EnvelopeRequestBuilder(valid).setClientHostAddress(new byte[3]).build()))
          .isEqualTo(ErrorCode.INVALID_REQUEST);
      assertThat(requests).isEmpty();
    }
  }

  @Test
  void needsClusterActionForTheConnectionItself() {
    Authorizer onlyAlice = (principal, _, _, _, _) -> principal.name().equals("alice");
    try (var node = new TestNode(Map.of(), CredentialStore.EMPTY, onlyAlice)) {
      node.collectExchanges(CreateTopicsRequest.class);
      node.server.serveEnvelopes();
      assertThat(getError(node.start().createSender(), wrapFrame(CREATE_TOPICS)))
          .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    }
  }

  private static EnvelopeRequest wrapFrame(byte[] frame) {
    return Envelopes.wrap(ByteBuffer.wrap(frame).position(Integer.BYTES), CLIENT);
  }

  private static ErrorCode getError(RequestSender sender, EnvelopeRequest request) {
    return ErrorCode.forCode(sender.send(request, TestNode.TIMEOUT_MS).join().errorCode());
  }
}
