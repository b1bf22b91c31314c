package io.towline.network.transport;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Map;
import java.util.Set;

/** Refuses settings that name security plug-ins, since ignoring one would weaken a listener. */
public final class SecurityPlugins {
  private static final String SECURITY_PACKAGE = "org.apache.kafka.common.security.";

  /** For each key, the values that select behavior which Towline has built in. */
  private static final Map<String, Set<String>> BUILT_IN_VALUES =
      Map.of(
          "principal.builder.class",
              Set.of(SECURITY_PACKAGE + "authenticator.DefaultKafkaPrincipalBuilder"),
          "ssl.engine.factory.class", Set.of(SECURITY_PACKAGE + "ssl.DefaultSslEngineFactory"),
          "sasl.server.callback.handler.class",
              Set.of(
                  SECURITY_PACKAGE + "plain.internals.PlainServerCallbackHandler",
                  SECURITY_PACKAGE + "scram.internals.ScramServerCallbackHandler"),
          "sasl.client.callback.handler.class",
              Set.of(SECURITY_PACKAGE + "authenticator.SaslClientCallbackHandler"),
          "sasl.login.class", Set.of(SECURITY_PACKAGE + "authenticator.DefaultLogin"),
          "sasl.login.callback.handler.class", Set.of(),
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
                    "%s: %s=%s: Towline cannot load security plug-ins. Remove the key, or keep stock Kafka on this node."
                        .formatted(config.source(), key, value));
              }
            }));
  }
}
