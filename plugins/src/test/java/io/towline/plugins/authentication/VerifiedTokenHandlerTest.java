package io.towline.plugins.authentication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.network.sasl.OAuthMechanism;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslServerConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.security.sasl.SaslServer;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerToken;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslServer;
import org.jose4j.jwk.EcJwkGenerator;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.keys.EllipticCurves;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

// journal/bugs/network/N-692-key-rotation-with-principal-builder.md
class VerifiedTokenHandlerTest {
  private static final String PREFIX = "listener.name.client.oauthbearer.";

  @Test
  void givesAPrincipalBuilderTheTokenOfARotatedKey(@TempDir Path directory) throws Exception {
    Path keyFile = Files.writeString(directory.resolve("keys.json"), new JsonWebKeySet().toJson());
    SaslMechanism mechanism = new OAuthMechanism();
    var config =
        new Config(
            "test",
            Map.of(
                "principal.builder.class",
                "example.Builder",
                "towline.plugin.timeout.ms",
                "600000",
                "sasl.enabled.mechanisms",
                "OAUTHBEARER",
                "sasl.oauthbearer.expected.issuer",
                "provider",
                "sasl.oauthbearer.jwks.endpoint.url",
                keyFile.toUri().toString(),
                PREFIX + "sasl.jaas.config",
                mechanism.loginModule() + " required;",
                PREFIX + "sasl.server.callback.handler.class",
                OAuthBearerValidatorCallbackHandler.class.getName()));
    var listener = new SaslServerConfig(config, "CLIENT", null);
    var key = EcJwkGenerator.generateJwk(EllipticCurves.P256);
    Files.writeString(keyFile, new JsonWebKeySet(key).toJson());
    var signature = new JsonWebSignature();
    signature.setPayload(
        "{\"sub\":\"alice\",\"iss\":\"provider\",\"iat\":5,\"exp\":9999999999,\"scope\":[\"a\",\" b\"]}");
    signature.setAlgorithmHeaderValue("ES256");
    signature.setKey(key.getPrivateKey());
    String value = signature.getCompactSerialization();
    String message = "n,,\u0001auth=Bearer %s\u0001tenant=blue\u0001\u0001".formatted(value);

    SaslServer server =
        VerifiedTokenHandler.createCompletedServer(
            listener
                .startExchange(listener.findMechanism("OAUTHBEARER").orElseThrow())
                .evaluate(message.getBytes(UTF_8))
                .join()
                .token());
    listener.close();

    assertThat(server).isInstanceOf(OAuthBearerSaslServer.class);
    assertThat(server.getAuthorizationID()).isEqualTo("alice");
    assertThat(server.getNegotiatedProperty("tenant")).isEqualTo("blue");
    var token = (OAuthBearerToken) server.getNegotiatedProperty("OAUTHBEARER.token");
    assertThat(token.scope()).containsExactlyInAnyOrder("a", "b");
    assertThat(List.<Object>of(token.value(), token.startTimeMs(), token.lifetimeMs()))
        .containsExactly(value, 5000L, 9_999_999_999_000L);
  }
}
