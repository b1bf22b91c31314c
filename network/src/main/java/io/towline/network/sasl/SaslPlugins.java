package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.PluginRuntime;
import io.towline.config.Setting;
import io.towline.network.Listeners;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a side of a mechanism needs an operator's class, and then loads it. */
public final class SaslPlugins {
  private static final String PACKAGE = "org.apache.kafka.common.security.";

  /** The values that name stock's default. */
  private static final Set<String> DEFAULT_CLASSES =
      Set.of(
          PACKAGE + "plain.internals.PlainServerCallbackHandler",
          PACKAGE + "scram.internals.ScramServerCallbackHandler",
          PACKAGE + "authenticator.SaslClientCallbackHandler",
          PACKAGE + "authenticator.DefaultLogin",
          PACKAGE + "authenticator.DefaultKafkaPrincipalBuilder");

  /**
   * Runs a mechanism with Kafka's callback interfaces. Each method may throw {@link
   * ConfigException}.
   */
  public interface Adapter {
    SaslMechanism.Authenticator createAuthenticator(
        Config config, String listenerName, SaslMechanism mechanism);

    /** {@code listenerName} is null if {@code config} has the properties of a client. */
    SaslMechanism.Login createLogin(
        Config config, @Nullable String listenerName, SaslMechanism mechanism);
  }

  private SaslPlugins() {}

  /** Returns the view in which keys for one listener and mechanism override all others. */
  public static Config getMechanismConfig(
      Config config, String listenerName, SaslMechanism mechanism) {
    Config listenerConfig = Listeners.getListenerConfig(config, listenerName);
    return listenerConfig.withPrefix(
        listenerConfig.prefixes().getFirst() + mechanism.saslName().toLowerCase(Locale.ROOT) + ".");
  }

  public static boolean hasPrincipalBuilder(Config listenerConfig) {
    return !removeDefault(listenerConfig.get(SaslSettings.PRINCIPAL_BUILDER_CLASS)).isEmpty();
  }

  /**
   * Returns the class that {@code setting} names, or an empty string for the default. As on stock,
   * a node's value counts only with the prefixes of its listener and mechanism.
   */
  public static String getClassName(Config config, Setting<String> setting) {
    String prefix = config.prefixes().isEmpty() ? "" : config.prefixes().getFirst();
    return removeDefault(config.values().getOrDefault(prefix + setting.name(), "").strip());
  }

  static SaslMechanism.Authenticator createAuthenticator(
      Config nodeConfig,
      String listenerName,
      SaslMechanism mechanism,
      CredentialStore credentials) {
    Config config = getMechanismConfig(nodeConfig, listenerName, mechanism);
    boolean isBuiltIn =
        mechanism.implementsHandler(
                config,
                getClassName(config, SaslSettings.SERVER_HANDLER_CLASS),
                /* isServer= */ true)
            // The server of SCRAM uses no login.
            && (mechanism instanceof ScramMechanism || hasDefaultLogin(config, mechanism));
    return isBuiltIn
        ? mechanism.createAuthenticator(nodeConfig, listenerName, credentials)
        : PluginRuntime.loadAdapter(Adapter.class)
            .createAuthenticator(nodeConfig, listenerName, mechanism);
  }

  static SaslMechanism.Login createLogin(
      Config fileConfig, @Nullable String listenerName, SaslMechanism mechanism) {
    Config config =
        listenerName == null ? fileConfig : getMechanismConfig(fileConfig, listenerName, mechanism);
    boolean isBuiltIn =
        mechanism.implementsHandler(
                config,
                getClassName(config, SaslSettings.LOGIN_HANDLER_CLASS),
                /* isServer= */ false)
            && removeDefault(config.get(SaslSettings.CLIENT_HANDLER_CLASS)).isEmpty()
            && hasDefaultLogin(config, mechanism);
    return isBuiltIn
        ? mechanism.createLogin(config, JaasOptions.loadLoginOptions(config, mechanism))
        : PluginRuntime.loadAdapter(Adapter.class).createLogin(fileConfig, listenerName, mechanism);
  }

  private static boolean hasDefaultLogin(Config config, SaslMechanism mechanism) {
    return getClassName(config, SaslSettings.LOGIN_CLASS).isEmpty()
        && !JaasOptions.hasOtherModule(config, mechanism);
  }

  private static String removeDefault(String className) {
    return DEFAULT_CLASSES.contains(className) ? "" : className;
  }
}
