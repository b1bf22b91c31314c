package io.towline.network.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.network.Listeners;
import io.towline.network.SecurityProtocol;
import io.towline.network.sasl.OAuthMechanism;
import io.towline.network.sasl.SaslFailure;
import io.towline.network.sasl.SaslMechanism;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkSecurityTest {
  private static final String PREFIX = "listener.name.internal.oauthbearer.";

  // journal/bugs/network/N-690-provider-outage-exit-status.md
  @Test
  void obtainsAControllersInterBrokerLoginAfterAnOutage(@TempDir Path directory) throws Exception {
    Path tokenFile = directory.resolve("token");
    var config =
        new Config(
            "test",
            Map.of(
                "process.roles",
                "controller",
                "listeners",
                "CONTROLLER://127.0.0.1:9093",
                "controller.listener.names",
                "CONTROLLER",
                "inter.broker.listener.name",
                "INTERNAL",
                "listener.security.protocol.map",
                "CONTROLLER:PLAINTEXT,INTERNAL:SASL_PLAINTEXT",
                "sasl.mechanism.inter.broker.protocol",
                "OAUTHBEARER",
                "sasl.oauthbearer.token.endpoint.url",
                tokenFile.toUri().toString(),
                PREFIX + "sasl.jaas.config",
                new OAuthMechanism().loginModule() + " required;",
                PREFIX + "sasl.login.callback.handler.class",
                "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler"));
    var security = new NetworkSecurity(config, new Listeners(config), null);
    assertThat(security.findCredentialRole(SecurityProtocol.SASL_PLAINTEXT)).isEqualTo(Role.BROKER);
    SaslMechanism.Login login = security.findOutboundSasl(Role.BROKER).login();
    assertThatThrownBy(() -> login.startExchange("localhost"))
        .isInstanceOf(SaslFailure.class)
        .hasMessageContaining("cannot obtain a token");

    String token =
        "%s.%s.".formatted(encodeJson("{\"alg\":\"none\"}"), encodeJson("{\"exp\":9999999999}"));
    Files.writeString(tokenFile, token);

    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(120);
    while (catchThrowable(() -> login.startExchange("localhost")) != null) {
      assertThat(System.nanoTime() - deadlineNanos).as("the wait for the login").isNegative();
      Thread.sleep(50);
    }
    assertThat(login.startExchange("localhost").createFirstToken()).asString(UTF_8).contains(token);
    security.close();
  }

  private static String encodeJson(String json) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
  }
}
