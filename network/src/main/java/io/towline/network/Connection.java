package io.towline.network;

import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import io.netty.util.AttributeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An accepted connection. The same object is seen by all of its requests. */
public interface Connection {
  /** State that handlers keep for as long as the connection lives. Thread-safe. */
  AttributeMap attributes();

  boolean isOpen();

  /**
   * Returns {@link #isOpen} after a poll of the socket that starts after this call, so that an
   * unread FIN counts. Thread-safe.
   */
  default CompletableFuture<Boolean> confirmOpen() {
    return CompletableFuture.completedFuture(isOpen());
  }

  /**
   * Returns whether a FIN from the peer has ended the connection. A firewall can forge a reset or a
   * refusal, but no FIN.
   */
  default boolean hasReceivedFin() {
    return false;
  }

  /** Returns whether the peer has completed the authentication that its listener requires. */
  default boolean isAuthenticated() {
    return false;
  }

  /** Returns when the connection was accepted, in milliseconds of {@link System#nanoTime}. */
  long getOpenTimeMs();

  /**
   * Returns the attribute {@code key}, which {@code factory} creates at the first call. Call it
   * from a handler.
   */
  default <T> T getOrCreateAttribute(AttributeKey<T> key, Supplier<T> factory) {
    var attribute = attributes().attr(key);
    if (attribute.get() == null) {
      attribute.set(factory.get());
    }
    return attribute.get();
  }

  /** Runs {@code listener} on the connection's event loop once it has closed, for any reason. */
  void addCloseListener(Runnable listener);

  /**
   * Moves the connection to {@code eventLoop} as soon as it has no unanswered request. Does nothing
   * if it is already there. Call it from a handler.
   */
  void moveTo(EventLoop eventLoop);

  /**
   * Runs {@code listener} once, on the event loop, if another request arrives before the current
   * one is answered. Call it from a handler.
   */
  void setNextRequestListener(Runnable listener);

  /**
   * Keeps reading behind the current request, so that the client's FIN can arrive. If too many
   * requests wait for that, it stops and runs {@code listener}. Call it from a handler.
   */
  default void readAhead(Runnable listener) {}

  /**
   * Declares that the peer's requests of the current API are independent of each other. They are
   * then handled while earlier ones are unanswered, and their responses share writes. Call it from
   * a handler.
   */
  default void allowPipelining() {}

  /** Returns the position of the current request on the connection. Call it from a handler. */
  default long getRequestIndex() {
    return 0;
  }

  /** Returns the number of requests received behind the current one. Call it from a handler. */
  default int getWaitingRequestCount() {
    return 0;
  }

  /**
   * Handles no further request until {@code result} is complete and {@code handler} has run on the
   * event loop. If {@code handler} throws, the connection is closed. Thread-safe.
   */
  default <T> void pauseUntil(
      CompletableFuture<T> result, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    Futures.handleResult(result, handler);
  }

  /** Stops reading requests for {@code durationMs}, to enforce a quota. Thread-safe. */
  void throttle(int durationMs);

  /**
   * Returns an upper bound on the bytes that have left the socket and that the peer's TCP has not
   * acknowledged, or 0 once closed. It costs a system call. Thread-safe.
   */
  long getUnacknowledgedBytes();

  /** Returns TCP's smoothed round-trip time, or 0 once closed. It costs a system call. */
  long getRoundTripMicros();

  void close();
}
