package io.towline.network.sasl;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.network.tls.TlsContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An HTTP or file URL of an identity provider. Thread-safe. */
final class OAuthEndpoint {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_BODY_BYTES = 4 << 20;

  private final URI uri;
  private final @Nullable HttpClient client;

  /** The {@code ssl.} keys among {@code jaasOptions} configure HTTPS, as on stock. */
  OAuthEndpoint(Config config, Setting<String> setting, Map<String, String> jaasOptions) {
    uri = config.get(setting.map(URI::create));
    String scheme = String.valueOf(uri.getScheme()).toLowerCase(Locale.ROOT);
    if (!Set.of("https", "http", "file").contains(scheme)) {
      throw config.createError(setting, "expected an https, http or file URL");
    }
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .connectTimeout(TIMEOUT);
    if (scheme.equals("https")
        && jaasOptions.keySet().stream().anyMatch(key -> key.startsWith("ssl."))) {
      builder.sslContext(
          TlsContext.createJdkContext(
              new Config(config.source() + ": " + SaslSettings.JAAS_CONFIG.name(), jaasOptions)));
    }
    client = scheme.equals("file") ? null : builder.build();
  }

  boolean isFile() {
    return client == null;
  }

  /**
   * Returns the content of the file, or the body of the response to the request that {@code editor}
   * completes.
   */
  CompletableFuture<String> readText(UnaryOperator<HttpRequest.Builder> editor) {
    CompletableFuture<String> text =
        client == null
            ? CompletableFuture.supplyAsync(this::readFile, Thread::startVirtualThread)
            : client
                .sendAsync(
                    editor
                        .apply(
                            HttpRequest.newBuilder(uri)
                                .timeout(TIMEOUT)
                                .header("Accept", "application/json"))
                        .build(),
                    BodyHandlers.limiting(BodyHandlers.ofString(), MAX_BODY_BYTES))
                .thenApply(response -> {
                  if (response.statusCode() / 100 != 2) {
                    throw new SaslFailure(
                        "%s answered with status %d".formatted(uri, response.statusCode()));
                  }
                  return response.body();
                });
    // The request's own timeout ends with the response's headers.
    return text.orTimeout(TIMEOUT.toMillis(), MILLISECONDS);
  }

  void close() {
    if (client != null) {
      client.shutdownNow();
    }
  }

  @Override
  public String toString() {
    return uri.toString();
  }

  private String readFile() {
    try {
      return Files.readString(
          Path.of(uri.isOpaque() ? uri.getSchemeSpecificPart() : uri.getPath()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
