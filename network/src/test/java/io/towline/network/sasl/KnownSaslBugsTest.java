package io.towline.network.sasl;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownSaslBugsTest {
  private final HttpServer provider =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  KnownSaslBugsTest() throws IOException {
    provider.createContext(
        "/unavailable",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(503, -1);
          }
        });
    provider.createContext("/pending", _ -> {});
    provider.start();
  }

  @AfterEach
  void stopProvider() {
    provider.stop(0);
  }

  // journal/bugs/network/N-690-provider-outage-exit-status.md
  @Test
  void reportsNoConfigErrorForAProviderOutage() {
    Config config = createConfig("127.0.0.1", "/unavailable");

    Throwable failure = catchThrowable(() -> new SigningKeys(config, Map.of()).close());

    // A node exits with status 2 for a ConfigException.
    assertThatThrownBy(() -> assertThat(failure instanceof ConfigException).isFalse())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/network/N-691-slow-key-endpoint.md
  @Test
  void waitsForAProviderWithinTheLoginTimeouts() {
    Config config =
        createConfig("127.0.0.1", "/pending")
            .withOverrides(
                Map.of(
                    "sasl.login.connect.timeout.ms", "600000",
                    "sasl.login.read.timeout.ms", "600000"));
    var endpoint = new OAuthEndpoint(config, OAuthSettings.JWKS_URL, Map.of());
    CompletableFuture<String> text = endpoint.readText(UnaryOperator.identity());

    assertThatThrownBy(() -> text.get(120, SECONDS)).hasStackTraceContaining("TimeoutException");
    boolean hasTimedOut = text.isDone();
    endpoint.close();

    assertThatThrownBy(() -> assertThat(hasTimedOut).isFalse()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/network/N-692-key-rotation-with-principal-builder.md
  @Test
  void selectsTheValidatorThatFollowsAKeyRotationBesideAPrincipalBuilder() {
    String handlerClass =
        "org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler";
    var mechanism = new OAuthMechanism();
    Config config = createConfig("127.0.0.1", "/");
    assertThat(mechanism.implementsHandler(config, handlerClass, /* isServer= */ true)).isTrue();

    boolean isSelected =
        mechanism.implementsHandler(
            config.withOverrides(
                Map.of(SaslSettings.PRINCIPAL_BUILDER_CLASS.name(), "example.Builder")),
            handlerClass,
            /* isServer= */ true);

    assertThatThrownBy(() -> assertThat(isSelected).isTrue()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/network/N-695-jaas-escapes.md
  @ParameterizedTest
  @CsvSource({"t, 9", "b, 8", "f, 12", "52, 42"})
  void decodesAJaasEscapeAsJavaClientsDo(String escape, int codePoint) {
    assertThat(parsePassword("x\\\\y")).isEqualTo("x\\y");

    String password = parsePassword("x\\" + escape + "y");

    assertThatThrownBy(() -> assertThat(password).isEqualTo("x%cy".formatted(codePoint)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: \"x%sy\"", escape);
  }

  // journal/bugs/network/N-696-provider-differences.md
  @Test
  void acceptsAHostNameWithAnUnderscore() {
    var endpoint =
        new OAuthEndpoint(
            createConfig("key_server.localhost", "/unavailable"), OAuthSettings.JWKS_URL, Map.of());

    Throwable failure =
        catchThrowable(() -> endpoint.readText(UnaryOperator.identity()).cancel(false));
    endpoint.close();

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("unsupported URI");
  }

  private Config createConfig(String host, String path) {
    String url = "http://%s:%d%s".formatted(host, provider.getAddress().getPort(), path);
    return new Config("test", Map.of(OAuthSettings.JWKS_URL.name(), url));
  }

  private static String parsePassword(String quotedText) {
    var mechanism = new PlainMechanism();
    String entry = "%s required password=\"%s\";".formatted(mechanism.loginModule(), quotedText);
    return JaasOptions.parse(entry, mechanism).get("password");
  }
}
