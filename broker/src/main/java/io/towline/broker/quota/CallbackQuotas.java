package io.towline.broker.quota;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.AttributeKey;
import io.towline.config.plugin.PluginExecutor;
import io.towline.metadata.ClientQuota;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.node.plugin.QuotaCallback;
import io.towline.protocol.ApiKey;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The quotas that a plug-in has given one connection. They are fetched again in the background, so
 * only a client's first Produce, Fetch or ShareFetch waits for the plug-in. All state belongs to
 * the connection's event loop.
 */
final class CallbackQuotas {
  private static final Logger LOG = LoggerFactory.getLogger(CallbackQuotas.class);
  private static final AttributeKey<CallbackQuotas> KEY =
      AttributeKey.valueOf(CallbackQuotas.class, "quotas");
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(1);
  private static final Set<ApiKey> BYTE_RATE_APIS =
      EnumSet.of(ApiKey.PRODUCE, ApiKey.FETCH, ApiKey.SHARE_FETCH);
  private static final List<String> QUOTA_KEYS =
      Stream.of(
              QuotaTracker.Kind.PRODUCED_BYTES,
              QuotaTracker.Kind.FETCHED_BYTES,
              QuotaTracker.Kind.REQUEST_TIME)
          .map(kind -> kind.key)
          .toList();

  private final String clientId;
  private @Nullable Map<String, ClientQuota> quotas;
  private @Nullable CompletableFuture<Map<String, ClientQuota>> lookup;
  private long lookupNanos;

  private CallbackQuotas(String clientId) {
    this.clientId = clientId;
  }

  /**
   * Passes the client's quotas to {@code handler}, or closes the connection if the plug-in has
   * never given any.
   */
  static void runWithQuotas(
      QuotaCallback callback, Exchange<?, ?> exchange, Consumer<Map<String, ClientQuota>> handler) {
    String clientId = Objects.toString(exchange.clientId(), "");
    var attribute = exchange.connection().attributes().attr(KEY);
    if (attribute.get() == null || !attribute.get().clientId.equals(clientId)) {
      attribute.set(new CallbackQuotas(clientId));
    }
    CallbackQuotas state = attribute.get();
    CompletableFuture<Map<String, ClientQuota>> latest = state.refresh(callback, exchange.caller());
    if (state.quotas != null || !BYTE_RATE_APIS.contains(exchange.api())) {
      // Other nodes send requests of the remaining APIs too, which no plug-in may delay.
      handler.accept(requireNonNullElse(state.quotas, Map.of()));
      return;
    }
    exchange
        .connection()
        .pauseUntil(
            latest,
            (found, failure) -> {
              if (found != null) {
                handler.accept(found);
              } else {
                LOG.warn(
                    "Closing the connection of {}: its quota lookup failed: {}",
                    exchange.principal(),
                    PluginExecutor.describeFailure(requireNonNull(failure)));
                exchange.closeConnection();
              }
            });
  }

  private CompletableFuture<Map<String, ClientQuota>> refresh(
      QuotaCallback callback, Caller caller) {
    if (lookup != null && lookup.state() == Future.State.SUCCESS) {
      quotas = lookup.resultNow();
    }
    if (lookup == null || (lookup.isDone() && System.nanoTime() - lookupNanos > MAX_AGE_NANOS)) {
      lookupNanos = System.nanoTime();
      lookup = callback.findQuotas(caller, clientId, QUOTA_KEYS);
    }
    return lookup;
  }
}
