package io.towline.network.transport.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionLimitsTest {
  private static final String LISTENER = "CONTROLLER";
  private static final InetAddress CONTROLLER_ADDRESS = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress CLIENT_ADDRESS = InetAddress.ofLiteral("127.0.0.3");
  private static final Config FILE =
      new Config("node.properties", Map.of("max.connections.per.ip", "1"));

  private final ConnectionLimits limits = new ConnectionLimits(FILE, List.of(), LISTENER);

  @Test
  void keepsItsLimitsIfTheStoredOnesAdmitNoAddress() {
    assertThatThrownBy(() ->
            limits.reconfigure(FILE.withOverrides(Map.of("max.connections.per.ip", "0")), Set.of()))
        .isInstanceOf(ConfigException.class);

    assertThat(limits.acquire(LISTENER, CLIENT_ADDRESS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"max.connections", "max.connections.per.ip"})
  void appliesOnlyTheLimitsOfTheFileToAProtectedHost(String key) {
    limits.reconfigure(
        FILE.withOverrides(Map.of(key, "0", "max.connections.per.ip.overrides", "127.0.0.9:5")),
        Set.of(CONTROLLER_ADDRESS.getHostAddress()));

    assertThat(limits.acquire(LISTENER, CLIENT_ADDRESS)).contains(key);
    assertThat(limits.acquire(LISTENER, CONTROLLER_ADDRESS)).isEmpty();
    assertThat(limits.acquire(LISTENER, CONTROLLER_ADDRESS)).contains("max.connections.per.ip");
  }
}
