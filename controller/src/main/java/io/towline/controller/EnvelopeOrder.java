package io.towline.controller;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.network.ApiRegistry;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stock broker's delayed Envelope from executing after its resent copy and later changes.
 * Such a broker has its id as the client id, and forwards on one connection at a time. It has
 * abandoned a connection once it forwards on a later one, and may have done so during another
 * controller's term. Thread-safe. See journal/decisions/controller/envelope-order.md.
 */
final class EnvelopeOrder {
  static final int MAX_SENDER_COUNT = 65_536;

  private static final Pattern STOCK_CLIENT_ID = Pattern.compile("\\d{1,10}");

  /** By client id, when the latest connection that has carried an Envelope was accepted. */
  @GuardedBy("this")
  private final Map<String, Long> openTimesMs = new HashMap<>();

  /** Every connection that was accepted earlier is superseded. */
  @GuardedBy("this")
  private long minOpenTimeMs = Long.MIN_VALUE;

  /** Call it before this node executes a request as the leader. */
  synchronized void handleLeaderChange(boolean isLeader, long nowMs) {
    openTimesMs.clear();
    minOpenTimeMs = isLeader ? nowMs : Long.MIN_VALUE;
  }

  /**
   * Returns a view of {@code registry} that closes a superseded connection instead of handling its
   * Envelope, and applies {@code changeOrder}. A broker whose client still waits resends the
   * request.
   */
  ApiRegistry wrapRegistry(ApiRegistry registry, ChangeOrder changeOrder) {
    return new ApiRegistry() {
      @Override
      public <Q extends Request<R>, R extends Response> void register(
          Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
        registry.register(
            requestType,
            exchange -> {
              if (!admitRequest(exchange)) {
                exchange.closeConnection();
              } else {
                handleInOrder(exchange, changeOrder, () -> handler.accept(exchange));
              }
            });
      }
    };
  }

  private static void handleInOrder(
      Exchange<?, ?> exchange, ChangeOrder changeOrder, Runnable handler) {
    if (changeOrder.admitRequest(exchange)) {
      handler.run();
    } else if (exchange.isForwarded()) {
      exchange.sendConflictRefusal();
    } else {
      Connection connection = exchange.connection();
      connection.pauseUntil(
          connection.confirmOpen(),
          (isOpen, _) -> {
            if (Boolean.TRUE.equals(isOpen)) {
              handleInOrder(exchange, changeOrder, handler);
            } else {
              exchange.closeConnection();
            }
          });
    }
  }

  /** Returns whether the request of {@code exchange} may execute now. */
  boolean admitRequest(Exchange<?, ?> exchange) {
    return !exchange.isForwarded()
        || admitEnvelope(exchange.peerClientId(), exchange.connection().getOpenTimeMs());
  }

  /** Records an authorized Envelope, and returns false if its connection is superseded. */
  synchronized boolean admitEnvelope(@Nullable String clientId, long openTimeMs) {
    if (clientId == null || !STOCK_CLIENT_ID.matcher(clientId).matches()) {
      return true;
    }
    if (openTimeMs < openTimesMs.getOrDefault(clientId, minOpenTimeMs)) {
      return false;
    }
    if (openTimesMs.size() >= MAX_SENDER_COUNT) {
      minOpenTimeMs = openTimesMs.values().stream().reduce(minOpenTimeMs, Math::max);
      openTimesMs.clear();
    }
    openTimesMs.put(clientId, openTimeMs);
    return true;
  }
}
