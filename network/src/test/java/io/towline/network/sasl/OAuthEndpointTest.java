package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ProviderException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OAuthEndpointTest {
  private static final Map<String, String> CREDENTIALS =
      Map.of("clientId", "a", "clientSecret", "b");
  private static final OAuthEndpoint.Form FORM = new OAuthEndpoint.Form("Basic YTpi", "scope=a");

  private final HttpServer provider =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  OAuthEndpointTest() throws IOException {
    provider.createContext(
        "/unavailable",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(503, -1);
          }
        });
    provider.createContext("/closed", exchange -> exchange.close());
    provider.createContext("/pending", _ -> {});
    provider.createContext(
        "/slow",
        exchange -> {
          try (exchange) {
            new CompletableFuture<Boolean>().completeOnTimeout(true, 6, TimeUnit.SECONDS).join();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("keys".getBytes(UTF_8));
          }
        });
    // The query of /redirect/STATUS is the location. Without one, it redirects to itself.
    provider.createContext(
        "/redirect/",
        exchange -> {
          try (exchange) {
            URI uri = exchange.getRequestURI();
            exchange
                .getResponseHeaders()
                .set("Location", uri.getQuery() == null ? uri.getPath() : uri.getQuery());
            exchange.sendResponseHeaders(
                Integer.parseInt(uri.getPath().substring("/redirect/".length())), -1);
          }
        });
    provider.createContext(
        "/method",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(exchange.getRequestMethod().getBytes(UTF_8));
          }
        });
    provider.start();
  }

  @AfterEach
  void stopProvider() {
    provider.stop(0);
  }

  // journal/bugs/network/N-690-provider-outage-exit-status.md
  @ParameterizedTest
  @ValueSource(strings = {"/unavailable", "/closed", "/pending"})
  void reportsAnOutageAsAProviderFailure(String path) {
    Config config = createConfig(getUrl(path), 100);

    assertThatThrownBy(() -> new SigningKeys(config, Map.of()))
        .isInstanceOf(ProviderException.class);
    assertThatThrownBy(() -> new OAuthLogin(config, CREDENTIALS))
        .isInstanceOf(ProviderException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ftp://127.0.0.1/keys", "http:keys", "http://127.0.0.1:port/"})
  void reportsAMalformedUrlAsAConfigError(String url) {
    assertThatThrownBy(() -> new SigningKeys(createConfig(url, 100), Map.of()))
        .isExactlyInstanceOf(ConfigException.class);
  }

  // journal/bugs/network/N-691-slow-key-endpoint.md
  @Test
  void waitsForAProviderWithinTheLoginTimeouts() {
    assertThat(createEndpoint(getUrl("/slow")).readText(null).join()).isEqualTo("keys");
  }

  // journal/bugs/network/N-1150-regressions-of-provider-fixes.md
  @ParameterizedTest
  @CsvSource({"301, GET", "302, GET", "303, GET", "307, POST", "308, POST"})
  void followsARedirect(int status, String expectedMethod) {
    OAuthEndpoint endpoint = createEndpoint(getUrl("/redirect/%d?/method".formatted(status)));

    assertThat(endpoint.readText(null).join()).isEqualTo("GET");
    assertThat(endpoint.readText(FORM).join()).isEqualTo(expectedMethod);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?file:/keys", "?http://localhost:PORT/method"})
  void refusesALoopAnotherProtocolAndAnotherHostForCredentials(String query) {
    String port = Integer.toString(provider.getAddress().getPort());
    OAuthEndpoint endpoint = createEndpoint(getUrl("/redirect/308" + query.replace("PORT", port)));

    assertThatThrownBy(endpoint.readText(FORM)::join).hasMessageContaining("redirects to");
  }

  @ParameterizedTest
  @CsvSource({"https, https, true", "http, https, true", "https, http, false"})
  void permitsOnlyRedirectsThatKeepTls(String source, String target, boolean isExpected)
      throws IOException {
    assertThat(
            OAuthEndpoint.isRedirectSafe(
                URI.create(source + "://localhost/a").toURL(),
                URI.create(target + "://localhost/b").toURL(),
                /* hasCredentials= */ true))
        .isEqualTo(isExpected);
  }

  @Test
  void endsAPendingReadWhenItCloses() {
    OAuthEndpoint endpoint = createEndpoint(getUrl("/pending"));
    CompletableFuture<String> text = endpoint.readText(null);

    endpoint.close();

    assertThatThrownBy(text::join).hasCauseInstanceOf(CancellationException.class);
  }

  // journal/bugs/network/N-696-provider-differences.md
  @Test
  void acceptsAHostNameWithAnUnderscore() {
    String url = getUrl("/unavailable").replace("127.0.0.1", "key_server.localhost");

    // Not every resolver knows that name, so the request ends with either I/O error.
    assertThatThrownBy(createEndpoint(url).readText(null)::join)
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("key_server.localhost");
  }

  private String getUrl(String path) {
    return "http://127.0.0.1:%d%s".formatted(provider.getAddress().getPort(), path);
  }

  private static OAuthEndpoint createEndpoint(String url) {
    return new OAuthEndpoint(createConfig(url, 600_000), OAuthSettings.JWKS_URL, Map.of());
  }

  private static Config createConfig(String url, int readTimeoutMs) {
    return new Config(
        "test",
        Map.of(
            OAuthSettings.JWKS_URL.name(), url,
            OAuthSettings.TOKEN_URL.name(), url,
            OAuthSettings.READ_TIMEOUT_MS.name(), String.valueOf(readTimeoutMs)));
  }
}
