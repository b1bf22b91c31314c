package io.towline.network.transport;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.Set;

/**
 * Refuses settings that name plug-ins for TLS or security providers, since ignoring one would
 * weaken a listener.
 */
public final class SecurityPlugins {
  private static final String SECURITY_PACKAGE = "org.apache.kafka.common.security.";

  /** For each key, the values that select behavior which Towline has built in. */
  private static final Map<String, Set<String>> BUILT_IN_VALUES =
      Map.of(
          "ssl.engine.factory.class", Set.of(SECURITY_PACKAGE + "ssl.DefaultSslEngineFactory"),
          "security.providers", Set.of(),
          "ssl.provider", Set.of("SunJSSE"));

  private SecurityPlugins() {}

  public static void checkBuiltInOnly(Config config) {
    config
        .values()
        .forEach((key, value) ->
            BUILT_IN_VALUES.forEach((name, builtIn) -> {
              boolean matches =
                  key.equals(name)
                      || (key.startsWith("listener.name.") && key.endsWith("." + name));
              if (matches && !value.isBlank() && !builtIn.contains(value.strip())) {
                throw new ConfigException(
                    "%s: %s=%s: Towline cannot load plug-ins for TLS or security providers. Remove the key, or keep stock Kafka on this node."
                        .formatted(config.source(), key, value));
              }
            }));
  }
}
