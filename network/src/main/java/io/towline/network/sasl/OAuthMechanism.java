package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.Setting;
import java.util.Map;
import java.util.stream.Stream;

/** OAUTHBEARER, with the behavior of stock's validator and login callback handlers. */
public final class OAuthMechanism implements SaslMechanism {
  public static final String NAME = "OAUTHBEARER";

  private static final String PACKAGE = "org.apache.kafka.common.security.oauthbearer.";

  @Override
  public String saslName() {
    return NAME;
  }

  @Override
  public String loginModule() {
    return PACKAGE + "OAuthBearerLoginModule";
  }

  @Override
  public boolean implementsHandler(Config config, String handlerClass, boolean isServer) {
    if (isServer) {
      return isStockClass(handlerClass, "OAuthBearerValidatorCallbackHandler")
          && selectsOnly(
              config, "jwt.validator.class", "DefaultJwtValidator", "BrokerJwtValidator");
    }
    return isStockClass(handlerClass, "OAuthBearerLoginCallbackHandler")
        && selectsOnly(
            config,
            "jwt.retriever.class",
            "DefaultJwtRetriever",
            "ClientCredentialsJwtRetriever",
            "FileJwtRetriever")
        && config.values().keySet().stream()
            .noneMatch(key -> key.contains("sasl.oauthbearer.assertion."));
  }

  @Override
  public Authenticator createAuthenticator(
      Config nodeConfig, String listenerName, CredentialStore credentials) {
    Config config = SaslPlugins.getMechanismConfig(nodeConfig, listenerName, this);
    return new OAuthAuthenticator(config, JaasOptions.loadOptions(config, this));
  }

  @Override
  public Login createLogin(Config config, Map<String, String> jaasOptions) {
    return new OAuthLogin(config, jaasOptions);
  }

  /** Kafka 3 also has its handlers in the subpackage {@code secured}. */
  private static boolean isStockClass(String className, String simpleName) {
    return className.equals(PACKAGE + simpleName)
        || className.equals(PACKAGE + "secured." + simpleName);
  }

  private static boolean selectsOnly(Config config, String key, String... simpleNames) {
    return config
        .find(Setting.defineString("sasl.oauthbearer." + key, null, ""))
        .map(className -> Stream.of(simpleNames).anyMatch(name -> isStockClass(className, name)))
        .orElse(true);
  }
}
