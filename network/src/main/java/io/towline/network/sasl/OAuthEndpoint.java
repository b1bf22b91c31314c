package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.network.tls.TlsContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP or file URL of an identity provider. It uses {@link HttpURLConnection}, because the JDK's
 * newer client refuses a host name with an underscore. Thread-safe.
 */
final class OAuthEndpoint {
  private static final int MAX_BODY_BYTES = 4 << 20;
  private static final int MAX_REDIRECT_COUNT = 5;
  private static final int TEMPORARY_REDIRECT = 307;
  private static final int PERMANENT_REDIRECT = 308;

  /** The Authorization header and the URL-encoded body of a POST request. */
  record Form(String authorization, String body) {
    /** Omits the credentials. */
    @Override
    public String toString() {
      return body;
    }
  }

  private final URI uri;
  private final URL url;
  private final int connectTimeoutMs;
  private final int readTimeoutMs;
  private final @Nullable SSLSocketFactory socketFactory;
  private final Map<Thread, CompletableFuture<String>> pendingReads = new ConcurrentHashMap<>();

  /** The {@code ssl.} keys among {@code jaasOptions} configure HTTPS, as on stock. */
  OAuthEndpoint(Config config, Setting<String> setting, Map<String, String> jaasOptions) {
    uri = config.get(setting.map(URI::create));
    if (!String.valueOf(uri.getScheme()).matches("(?i)https|http|file")) {
      throw config.createError(setting, "expected an https, http or file URL");
    }
    try {
      url = uri.toURL();
    } catch (MalformedURLException e) {
      throw config.createError(setting, String.valueOf(e.getMessage()));
    }
    // An empty host would mean the local one.
    if (!isFile() && url.getHost().isEmpty()) {
      throw config.createError(setting, "expected a host name");
    }
    connectTimeoutMs = config.get(OAuthSettings.CONNECT_TIMEOUT_MS);
    readTimeoutMs = config.get(OAuthSettings.READ_TIMEOUT_MS);
    socketFactory =
        url.getProtocol().equals("https")
                && jaasOptions.keySet().stream().anyMatch(key -> key.startsWith("ssl."))
            ? TlsContext.createJdkContext(
                    new Config(
                        config.source() + ": " + SaslSettings.JAAS_CONFIG.name(), jaasOptions))
                .getSocketFactory()
            : null;
  }

  boolean isFile() {
    return url.getProtocol().equals("file");
  }

  /**
   * Returns the content of the file, or the body of the response to {@code form}. A null form gives
   * a GET request.
   */
  CompletableFuture<String> readText(@Nullable Form form) {
    var text = new CompletableFuture<String>();
    Thread reader =
        Thread.startVirtualThread(() -> {
          try {
            text.complete(isFile() ? readFile() : sendRequest(url, form, 0));
          } catch (IOException | RuntimeException e) {
            text.completeExceptionally(e);
          }
        });
    pendingReads.put(reader, text);
    // Each byte restarts the socket's read timeout. The interrupt closes the socket.
    return text.orTimeout((long) connectTimeoutMs + readTimeoutMs, MILLISECONDS)
        .whenComplete((_, _) -> {
          pendingReads.remove(reader);
          if (!reader.equals(Thread.currentThread())) {
            reader.interrupt();
          }
        });
  }

  void close() {
    pendingReads.values().forEach(text -> text.cancel(false));
  }

  @Override
  public String toString() {
    return uri.toString();
  }

  private String readFile() throws IOException {
    return Files.readString(Path.of(uri.isOpaque() ? uri.getSchemeSpecificPart() : uri.getPath()));
  }

  private String sendRequest(URL target, @Nullable Form form, int redirectCount)
      throws IOException {
    var connection = (HttpURLConnection) target.openConnection();
    try {
      if (socketFactory != null && connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(socketFactory);
      }
      // The connection itself follows neither status 308 nor a change of the protocol.
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(connectTimeoutMs);
      connection.setReadTimeout(readTimeoutMs);
      connection.setRequestProperty("Accept", "application/json");
      if (form != null) {
        connection.setRequestProperty("Authorization", form.authorization());
        connection.setRequestProperty("Content-Type", "application/x-www-form-urlencoded");
        connection.setDoOutput(true);
        try (OutputStream output = connection.getOutputStream()) {
          output.write(form.body().getBytes(UTF_8));
        }
      }
      int status = connection.getResponseCode();
      String location = connection.getHeaderField("Location");
      if (status / 100 == 3 && location != null) {
        return followRedirect(target, location, keepsMethod(status) ? form : null, redirectCount);
      }
      if (status / 100 != 2) {
        throw new IOException("%s answered with status %d".formatted(uri, status));
      }
      try (InputStream input = connection.getInputStream()) {
        byte[] body = input.readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
          throw new IOException(
              "the response of %s exceeds %d bytes".formatted(uri, MAX_BODY_BYTES));
        }
        return new String(body, UTF_8);
      }
    } finally {
      connection.disconnect();
    }
  }

  static boolean isRedirectSafe(URL source, URL target, boolean hasCredentials) {
    return (target.getProtocol().equals("https")
            || target.getProtocol().equals(source.getProtocol()))
        && (!hasCredentials || target.getHost().equalsIgnoreCase(source.getHost()));
  }

  private static boolean keepsMethod(int status) {
    return status == TEMPORARY_REDIRECT || status == PERMANENT_REDIRECT;
  }

  private String followRedirect(URL source, String location, @Nullable Form form, int redirectCount)
      throws IOException {
    URL target = URI.create(source.toString()).resolve(location).toURL();
    if (redirectCount == MAX_REDIRECT_COUNT || !isRedirectSafe(source, target, form != null)) {
      throw new IOException(
          "%s redirects to %s: expected at most %d redirects, which keep TLS and, with credentials, the host"
              .formatted(uri, target, MAX_REDIRECT_COUNT));
    }
    return sendRequest(target, form, redirectCount + 1);
  }
}
