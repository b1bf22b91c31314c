package io.towline.plugins.authentication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.sasl.OAuthMechanism;
import io.towline.network.sasl.SaslMechanism;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

// journal/bugs/network/N-144-unsigned-tokens-by-default.md
class SaslAdapterTest {
  private static final String PREFIX = "listener.name.client.oauthbearer.";
  private static final String HANDLER_KEY = "sasl.server.callback.handler.class";
  private static final String PACKAGE = "org.apache.kafka.common.security.oauthbearer.";
  private static final String UNSECURED_CLASS =
      PACKAGE + "internals.unsecured.OAuthBearerUnsecuredValidatorCallbackHandler";
  private static final String UNSECURED_OPTION = "unsecuredLoginStringClaim_sub=node";

  @ParameterizedTest
  @CsvSource({
    "'', node.id, 1",
    "'', " + HANDLER_KEY + ", " + PACKAGE + "OAuthBearerValidatorCallbackHandler",
    UNSECURED_OPTION + ", sasl.oauthbearer.jwks.endpoint.url, file:/keys.json"
  })
  void refusesToAcceptUnsignedTokensByDefault(String options, String key, String value) {
    assertThatThrownBy(() -> createAuthenticator(options, key, value))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(PREFIX + HANDLER_KEY, UNSECURED_CLASS);
  }

  @ParameterizedTest
  @CsvSource({
    UNSECURED_OPTION + ", node.id, 1",
    "'', " + PREFIX + HANDLER_KEY + ", " + UNSECURED_CLASS
  })
  void acceptsUnsignedTokensOnRequest(String options, String key, String value) {
    byte[] message =
        "n,,\u0001auth=Bearer %s.%s.\u0001\u0001"
            .formatted(
                encodeJson("{\"alg\":\"none\"}"),
                encodeJson("{\"sub\":\"alice\",\"exp\":9999999999}"))
            .getBytes(UTF_8);
    SaslMechanism.Authenticator authenticator = createAuthenticator(options, key, value);
    try {
      assertThat(authenticator.startExchange().evaluate(message).join().principal())
          .hasToString("User:alice");
    } finally {
      authenticator.close();
    }
  }

  private static SaslMechanism.Authenticator createAuthenticator(
      String options, String key, String value) {
    var properties = new HashMap<>(Map.of(key, value, "towline.plugin.timeout.ms", "600000"));
    properties.put(
        PREFIX + "sasl.jaas.config",
        "%sOAuthBearerLoginModule required %s;".formatted(PACKAGE, options));
    return new SaslAdapter()
        .createAuthenticator(new Config("test", properties), "CLIENT", new OAuthMechanism());
  }

  private static String encodeJson(String json) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
  }
}
