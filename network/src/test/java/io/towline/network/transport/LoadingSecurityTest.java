package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Envelopes;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.SaslMechanism;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.client.DescribeClusterRequestBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequestBuilder;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node whose ACLs and credentials are still loading gives no result on them. */
@Timeout(60)
final class LoadingSecurityTest {
  private record LoadingAuthorizer(Principal superUser) implements Authorizer {
    @Override
    public boolean canDecide(Principal principal) {
      return principal.equals(superUser);
    }

    @Override
    public boolean isAllowed(
        Principal principal,
        InetAddress address,
        AclOperation operation,
        ResourceType type,
        String name) {
      return canDecide(principal);
    }
  }

  private static final Principal ALICE = Principal.ofUser("alice", false);

  @Test
  void closesTheConnectionInsteadOfCallingAHandler() throws Exception {
    try (var node =
            new TestNode(Map.of(), CredentialStore.EMPTY, new LoadingAuthorizer(ALICE)).start();
        var client = new RawClient(node.port)) {
      assertThat(client.send(ApiVersionsRequest.DEFAULT, 0).errorCode()).isZero();

      client.write(RawClient.encode(new DescribeClusterRequestBuilder().build(), 0, 0));

      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void asksABrokerToRetryAForwardedRequest() {
    try (var node =
        new TestNode(Map.of(), CredentialStore.EMPTY, new LoadingAuthorizer(Principal.ANONYMOUS))) {
      node.server.register(
          CreateTopicsRequest.class,
          exchange -> exchange.sendResponse(new CreateTopicsResponse(0, List.of())));
      node.server.serveEnvelopes();
      byte[] frame = RawClient.encode(new CreateTopicsRequestBuilder().build(), 7, 0);
      EnvelopeRequest envelope =
          Envelopes.wrap(
              ByteBuffer.wrap(frame).position(Integer.BYTES),
              new Caller(ALICE, InetAddress.getLoopbackAddress(), Authorizer.DISABLED));

      assertThat(node.start().createSender().send(envelope, TestNode.TIMEOUT_MS).join().errorCode())
          .isEqualTo(ErrorCode.NOT_CONTROLLER.code());
    }
  }

  @Test
  void closesTheConnectionInsteadOfFailingAScramLogin() throws Exception {
    var credentials =
        new CredentialStore() {
          @Override
          public boolean isLoaded() {
            return false;
          }

          @Override
          public Optional<ScramKeys> findScramKeys(String userName, SaslMechanism mechanism) {
            return Optional.empty();
          }

          @Override
          public Optional<Token> findToken(String tokenId) {
            return Optional.empty();
          }
        };
    Map<String, String> settings =
        Map.of(
            "listener.security.protocol.map",
            "CONTROLLER:SASL_PLAINTEXT",
            "sasl.enabled.mechanisms",
            "PLAIN,SCRAM-SHA-256",
            "sasl.mechanism.controller.protocol",
            "PLAIN",
            "listener.name.controller.plain.sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=node password=secret user_node=secret;");
    try (var node = new TestNode(settings, credentials, Authorizer.DISABLED).start();
        var client = new RawClient(node.port)) {
      client.write(RawClient.encode(new SaslHandshakeRequest("SCRAM-SHA-256"), 1, 0));

      assertThat(client.isClosedByServer()).isTrue();
      assertThat(TestNode.getPrincipal(node.createSender())).isEqualTo("User:node");
    }
  }
}
