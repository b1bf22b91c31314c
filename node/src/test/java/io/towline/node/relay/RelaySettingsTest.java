package io.towline.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.network.Listeners;
import io.towline.protocol.extension.RelayLevel;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RelaySettingsTest {
  @ParameterizedTest
  @CsvSource({
    "PLAINTEXT, PLAINTEXT, none, auto, LARGE_CLUSTER",
    "PLAINTEXT, PLAINTEXT, none, tree, ALWAYS",
    "PLAINTEXT, PLAINTEXT, none, followers, NONE",
    "SSL, PLAINTEXT, required, tree, NONE",
    "SSL, SSL, requested, tree, NONE",
    "SSL, SSL, required, tree, ALWAYS",
    "SASL_SSL, SASL_PLAINTEXT, none, tree, NONE",
    "SASL_SSL, SASL_SSL, none, tree, ALWAYS",
    "SASL_PLAINTEXT, PLAINTEXT, none, tree, NONE",
    "SASL_PLAINTEXT, SASL_PLAINTEXT, none, tree, ALWAYS"
  })
  void relaysOnlyOnAListenerAsSecureAsTheControllers(
      String controllerProtocol,
      String brokerProtocol,
      String clientAuth,
      String mode,
      RelayLevel expected) {
    var config =
        new Config(
            "test",
            Map.of(
                "process.roles",
                "broker",
                "listeners",
                "INTERNAL://localhost:9092",
                "inter.broker.listener.name",
                "INTERNAL",
                "controller.listener.names",
                "CONTROLLER",
                "listener.security.protocol.map",
                "CONTROLLER:%s,INTERNAL:%s".formatted(controllerProtocol, brokerProtocol),
                "listener.name.internal.ssl.client.auth",
                clientAuth,
                "towline.metadata.delivery",
                mode));

    assertThat(RelaySettings.getRelayLevel(config, new Listeners(config))).isEqualTo(expected);
  }
}
