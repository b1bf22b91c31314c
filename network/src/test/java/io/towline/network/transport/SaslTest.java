package io.towline.network.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.Authorizer;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.RequestSender;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.SaslFailure;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslServerExchange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeClusterRequestBuilder;
import io.towline.protocol.message.common.SaslAuthenticateRequest;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class SaslTest {
  private static final String PLAIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required ";
  private static final String SCRAM_MODULE =
      "org.apache.kafka.common.security.scram.ScramLoginModule required ";
  private static final String PLAIN_JAAS_KEY = "listener.name.controller.plain.sasl.jaas.config";
  private static final DescribeClusterRequest DESCRIBE =
      new DescribeClusterRequestBuilder().build();
  private static final byte[] TOKEN_HMAC = {1, 2, 3};

  /** The user of RFC 7677's example, whose password is "pencil", and two tokens of alice. */
  private static final CredentialStore CREDENTIALS =
      new CredentialStore() {
        @Override
        public Optional<ScramKeys> findScramKeys(String userName, SaslMechanism mechanism) {
          Base64.Decoder base64 = Base64.getDecoder();
          return Optional.of(
                  new ScramKeys(
                      base64.decode("W22ZaJ0SNY7soEsUEjb6gQ=="),
                      base64.decode("WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY="),
                      base64.decode("wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU="),
                      4096))
              .filter(_ -> userName.equals("user"));
        }

        @Override
        public Optional<Token> findToken(String tokenId) {
          return Optional.of(
              new Token(
                  "alice",
                  TOKEN_HMAC,
                  tokenId.equals("expired") ? 1 : System.currentTimeMillis() + 100_000));
        }
      };

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PLAIN | username=alice password='a b;c' | User:alice",
        "PLAIN | username=alice password='a b;c' /* password=old */ | User:alice",
        "PLAIN | username=alice password=wrong |",
        "PLAIN | username=nobody password=node-secret |",
        "SCRAM-SHA-256 | username=user password=pencil | User:user",
        "SCRAM-SHA-256 | username=user password=pen |",
        "SCRAM-SHA-256 | username=nobody password=pencil |",
        "SCRAM-SHA-256 | username=live password=AQID tokenauth=true | User:alice",
        "SCRAM-SHA-256 | username=expired password=AQID tokenauth=true |",
        "SCRAM-SHA-256 | username=live password=AQID |",
        "SCRAM-SHA-512 | username=user password=pencil |"
      })
  void admitsExactlyTheValidLogins(String mechanism, String options, String expectedPrincipal) {
    var config =
        new Config(
            "client",
            Map.of(
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                mechanism,
                "sasl.jaas.config",
                (mechanism.equals("PLAIN") ? PLAIN_MODULE : SCRAM_MODULE) + options + ";"));
    try (var node = startNode(Map.of());
        var client = new ClientNetwork(config)) {
      RequestSender sender = client.createClient("test").createSender(TestNode.HOST, node.port);
      if (expectedPrincipal == null) {
        assertThat(TestNode.getFailure(sender).getReason()).isEqualTo(Reason.AUTHENTICATION_FAILED);
        assertThat(node.network.getStatus().failedAuthenticationCount()).isEqualTo(1);
      } else {
        assertThat(TestNode.getPrincipal(sender)).isEqualTo(expectedPrincipal);
      }
    }
  }

  @Test
  void handlesNoRequestBeforeAuthentication() throws Exception {
    try (var node = startNode(Map.of());
        var direct = new RawClient(node.port);
        var afterFailure = new RawClient(node.port);
        var oversized = new RawClient(node.port)) {
      direct.write(RawClient.encode(DESCRIBE, 0, 0));
      assertThat(direct.isClosedByServer()).isTrue();

      afterFailure.send(new SaslHandshakeRequest("PLAIN"), 1);
      afterFailure.write(
          RawClient.encode(createToken("alice", "wrong"), 2, 0),
          RawClient.encode(createToken("alice", "a b;c"), 2, 1),
          RawClient.encode(DESCRIBE, 0, 2));
      afterFailure.readFrame();
      assertThat(afterFailure.isClosedByServer()).isTrue();

      oversized.write(ByteBuffer.allocate(Integer.BYTES).putInt(1 << 20).array());
      assertThat(oversized.isClosedByServer()).isTrue();
      assertThat(node.network.getStatus().countRequestsByApi())
          .containsEntry(ApiKey.DESCRIBE_CLUSTER, 0L);
    }
  }

  @Test
  void closesAConnectionThatNeverAuthenticates() throws Exception {
    try (var node = startNode(Map.of("socket.connection.setup.timeout.ms", "50"));
        var client = new RawClient(node.port)) {
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void admitsAClientThatPausesLongerThanTheOutboundSetupTimeout() throws Exception {
    try (var node = startNode(Map.of());
        var client = new RawClient(node.port)) {
      client.send(new SaslHandshakeRequest("PLAIN"), 1);
      Thread.sleep(11_000);

      assertThat(client.send(createToken("alice", "a b;c"), 2).errorCode()).isZero();
    }
  }

  @Test
  void acceptsUnframedTokensAfterHandshakeVersionZero() throws Exception {
    try (var node = startNode(Map.of());
        var client = new RawClient(node.port)) {
      client.send(new SaslHandshakeRequest("PLAIN"), 0);
      byte[] token = createToken("alice", "a b;c").authBytes();
      client.write(ByteBuffer.allocate(Integer.BYTES).putInt(token.length).array(), token);
      assertThat(client.readFrame().remaining()).isZero();
      assertThat(client.send(DESCRIBE, 0).clusterId()).isEqualTo("User:alice");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "1, false"})
  void handlesAPipelinedRequestOnlyAfterAnAsynchronousLogin(int handshakeVersion, boolean isValid)
      throws Exception {
    try (var node =
            startNode(Map.of("sasl.enabled.mechanisms", "PLAIN," + DeferredMechanism.NAME));
        var client = new RawClient(node.port)) {
      client.send(new SaslHandshakeRequest(DeferredMechanism.NAME), handshakeVersion);
      client.write(
          handshakeVersion == 0
              ? ByteBuffer.allocate(20).putInt(16).array()
              : RawClient.encode(createToken("bob", "token"), 2, 0),
          RawClient.encode(DESCRIBE, 0, 1));
      var evaluation = DeferredMechanism.EVALUATIONS.take();
      assertThat(TestNode.getPrincipal(node.createSender())).isEqualTo("User:node");

      if (isValid) {
        evaluation.complete(
            new SaslServerExchange.Step(
                new byte[0], Principal.ofUser("bob", false), Long.MAX_VALUE));
        client.readFrame();
        assertThat(UTF_8.decode(client.readFrame()).toString()).contains("User:bob");
      } else {
        evaluation.completeExceptionally(new SaslFailure("the token has expired"));
        if (handshakeVersion > 0) {
          client.readFrame();
        }
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(node.network.getStatus().failedAuthenticationCount()).isEqualTo(1);
      }
    }
  }

  @Test
  void endsAnExpiredSessionButLetsANodeRenewItsOwn() throws Exception {
    try (var node =
            startNode(Map.of("listener.name.controller.plain.connections.max.reauth.ms", "1000"));
        var client = new RawClient(node.port)) {
      RequestSender sender = node.createSender();
      TestNode.getPrincipal(sender);
      client.send(new SaslHandshakeRequest("PLAIN"), 1);
      assertThat(client.send(createToken("alice", "a b;c"), 2).sessionLifetimeMs()).isEqualTo(1000);
      Thread.sleep(1100);
      client.write(RawClient.encode(DESCRIBE, 0, 0));
      assertThat(client.isClosedByServer()).isTrue();
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:node");
      assertThat(node.network.getStatus().acceptedConnectionCount()).isEqualTo(2);
    }
  }

  @Test
  void refusesToReauthenticateAsAnotherUser() throws Exception {
    try (var node = startNode(Map.of());
        var client = new RawClient(node.port)) {
      client.send(new SaslHandshakeRequest("PLAIN"), 1);
      client.send(createToken("alice", "a b;c"), 2);
      client.send(new SaslHandshakeRequest("PLAIN"), 1);
      assertThat(client.send(createToken("node", "node-secret"), 2).errorCode())
          .isEqualTo(ErrorCode.SASL_AUTHENTICATION_FAILED.code());
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sasl.enabled.mechanisms | PLAIN,NTLM | NTLM is not supported",
        "sasl.mechanism.controller.protocol | GSSAPI | gssapi.sasl.jaas.config is required",
        "sasl.mechanism.controller.protocol | SCRAM-SHA-256 | scram-sha-256.sasl.jaas.config is required",
        "listener.name.controller.plain.sasl.server.callback.handler.class | example.Handler | plug-ins",
        PLAIN_JAAS_KEY + " | example.Module required password=node-secret; | plug-ins",
        PLAIN_JAAS_KEY + " | " + PLAIN_MODULE + "password=node-secret | final ';'",
        PLAIN_JAAS_KEY + " | " + PLAIN_MODULE + "user_node=node-secret; | username and password"
      })
  void refusesToStartWithAnUnusableSetting(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> startNode(Map.of(key, value)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("node-secret");
  }

  private static SaslAuthenticateRequest createToken(String userName, String password) {
    return new SaslAuthenticateRequest(("\0" + userName + "\0" + password).getBytes(UTF_8));
  }

  private static TestNode startNode(Map<String, String> overrides) {
    var config =
        new HashMap<>(
            Map.of(
                "listener.security.protocol.map",
                "CONTROLLER:SASL_PLAINTEXT",
                "sasl.enabled.mechanisms",
                "PLAIN,SCRAM-SHA-256",
                "sasl.mechanism.controller.protocol",
                "PLAIN",
                "connection.failed.authentication.delay.ms",
                "1",
                PLAIN_JAAS_KEY,
                PLAIN_MODULE
                    + "username=\"node\" password=\"node-secret\" user_node=\"node-secret\" user_alice=\"a b;c\";"));
    config.putAll(overrides);
    return new TestNode(config, CREDENTIALS, Authorizer.DISABLED).start();
  }
}
