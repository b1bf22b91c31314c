package io.towline.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ListenersTest {
  private static final Config COMBINED =
      new Config(
          "node.properties",
          Map.of(
              "process.roles", "broker,controller",
              "controller.listener.names", "controller",
              "listeners", "plaintext://:9092, CONTROLLER://[::1]:9093",
              "advertised.listeners", "PLAINTEXT://broker.example:19092"));

  @Test
  void separatesTheListenersOfBothRoles() {
    var listeners = new Listeners(COMBINED);
    assertThat(listeners.getBound(Role.BROKER))
        .containsExactly(new Endpoint("PLAINTEXT", "", 9092, SecurityProtocol.PLAINTEXT));
    assertThat(listeners.getAdvertised(Role.BROKER))
        .containsExactly(
            new Endpoint("PLAINTEXT", "broker.example", 19092, SecurityProtocol.PLAINTEXT));
    assertThat(listeners.getAdvertised(Role.CONTROLLER))
        .containsExactly(new Endpoint("CONTROLLER", "::1", 9093, SecurityProtocol.PLAINTEXT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0.0.0.0", "[::]"})
  void advertisesTheVoterAddressForAWildcardControllerListener(String host) {
    Config config =
        COMBINED.withOverrides(
            Map.of(
                "node.id", "2",
                "controller.quorum.voters", "1@first.example:1,2@second.example:19093",
                "controller.listener.names", "CONTROLLER,OTHER",
                "listeners",
                    "PLAINTEXT://:9092,OTHER://[::1]:9094,CONTROLLER://" + host + ":9093"));
    assertThat(new Listeners(config).getAdvertised(Role.CONTROLLER))
        .containsExactly(
            new Endpoint("CONTROLLER", "second.example", 19093, SecurityProtocol.PLAINTEXT),
            new Endpoint("OTHER", "::1", 9094, SecurityProtocol.PLAINTEXT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "listeners | PLAINTEXT://:99999 | expected NAME://host:port",
        "listeners | PLAINTEXT://:1,PLAINTEXT://:2 | listed twice",
        "listeners | PLAINTEXT://:1,OTHER://:2 | OTHER is not in listener.security.protocol.map",
        "listeners | PLAINTEXT://:1 | expected a controller listener",
        "listeners | SSL://:1,CONTROLLER://:2 | no protocol for controller listener CONTROLLER",
        "process.roles | broker | expected no controller listener",
        "listener.security.protocol.map | CONTROLLER:TLS | expected a protocol",
        "advertised.listeners | PLAINTEXT://0.0.0.0:1 | not a wildcard",
        "advertised.listeners | SSL://host:1 | SSL is not in listeners",
        "inter.broker.listener.name | CONTROLLER | not among the advertised listeners"
      })
  void namesTheCauseOfAnInconsistency(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> new Listeners(COMBINED.withOverrides(Map.of(key, value))))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("node.properties: ")
        .hasMessageContaining(expectedMessage);
  }
}
