package io.towline.network.sasl;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ProviderException;
import io.towline.config.plugin.PluginExecutor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jose4j.jwk.JsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.lang.JoseException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys of a JWKS endpoint. They stay in use while the endpoint is unavailable. Thread-safe. */
final class SigningKeys {
  private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

  /** Any client can present an unknown key id, so the endpoint needs a rate limit. */
  private static final int MIN_INTERVAL_MS = 1000;

  private static final int RETRY_INTERVAL_MS = 10_000;

  private final OAuthEndpoint endpoint;
  private final long refreshIntervalMs;
  private volatile List<JsonWebKey> keys = List.of();
  private volatile boolean isClosed;

  /** The load that has not started yet, if any. */
  @GuardedBy("this")
  private @Nullable CompletableFuture<Boolean> nextLoad;

  /** Completes when another load may start. */
  @GuardedBy("this")
  private CompletableFuture<?> rateLimit = CompletableFuture.completedFuture(true);

  /** Loads the keys, or throws {@link ConfigException}. */
  SigningKeys(Config config, Map<String, String> jaasOptions) {
    endpoint = new OAuthEndpoint(config, OAuthSettings.JWKS_URL, jaasOptions);
    refreshIntervalMs = config.get(OAuthSettings.JWKS_REFRESH_MS);
    try {
      loadKeys()
          .exceptionallyComposeAsync(
              _ -> loadKeys(), CompletableFuture.delayedExecutor(MIN_INTERVAL_MS, MILLISECONDS))
          .join();
    } catch (CompletionException e) {
      endpoint.close();
      throw new ProviderException(
          config,
          OAuthSettings.JWKS_URL,
          "cannot load the keys: " + PluginExecutor.describeFailure(e));
    }
    scheduleRefresh(refreshIntervalMs);
  }

  List<JsonWebKey> getKeys() {
    return keys;
  }

  /** Returns whether a load that starts after this call succeeds. Concurrent calls share one. */
  synchronized CompletableFuture<Boolean> refreshKeys() {
    if (nextLoad == null) {
      // The asynchronous stage cannot enter startLoad before this assignment.
      nextLoad = rateLimit.thenComposeAsync(_ -> startLoad(), Thread::startVirtualThread);
    }
    return nextLoad;
  }

  void close() {
    isClosed = true;
    endpoint.close();
  }

  private synchronized CompletableFuture<Boolean> startLoad() {
    nextLoad = null;
    CompletableFuture<Boolean> load =
        loadKeys()
            .handle((_, failure) -> {
              if (failure != null && !isClosed) {
                LOG.warn(
                    "Keeping the previous keys of {}: {}",
                    endpoint,
                    PluginExecutor.describeFailure(failure));
              }
              return failure == null;
            });
    rateLimit =
        load.thenRunAsync(
            () -> {}, CompletableFuture.delayedExecutor(MIN_INTERVAL_MS, MILLISECONDS));
    return load;
  }

  private CompletableFuture<Void> loadKeys() {
    return endpoint
        .readText(null)
        .thenAccept(json -> {
          try {
            keys = List.copyOf(new JsonWebKeySet(json).getJsonWebKeys());
          } catch (JoseException e) {
            throw new SaslFailure("the content is not a key set: " + e.getClass().getSimpleName());
          }
        });
  }

  private void scheduleRefresh(long delayMs) {
    CompletableFuture.delayedExecutor(delayMs, MILLISECONDS)
        .execute(() -> {
          if (!isClosed) {
            var _ =
                refreshKeys()
                    .thenAccept(isLoaded ->
                        scheduleRefresh(
                            isLoaded
                                ? refreshIntervalMs
                                : Math.min(refreshIntervalMs, RETRY_INTERVAL_MS)));
          }
        });
  }
}
