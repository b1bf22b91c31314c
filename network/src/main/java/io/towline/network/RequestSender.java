package io.towline.network;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Sends requests to one destination over one connection, in call order, connecting and negotiating
 * versions as needed. Thread-safe.
 */
public interface RequestSender extends AutoCloseable {
  /**
   * Sends {@code request} in the highest common version. The future completes on the sender's event
   * loop, and fails only with a {@link ConnectionException}. The timeout restarts whenever a part
   * of the response arrives. Its expiry closes the connection, unless that is still being set up.
   */
  default <R extends Response> CompletableFuture<R> send(Request<R> request, int timeoutMs) {
    return send(request, VersionRange.ALL, timeoutMs);
  }

  /** Sends {@code request} in the highest common version within {@code versions}. */
  <R extends Response> CompletableFuture<R> send(
      Request<R> request, VersionRange versions, int timeoutMs);

  /**
   * Like {@code send}, but a request that waits for connection setup or authentication fails unsent
   * if {@code isCancelled} is true at its end. A sender that holds requests must override this.
   */
  default <R extends Response> CompletableFuture<R> sendUnlessCancelled(
      Request<R> request, VersionRange versions, int timeoutMs, BooleanSupplier isCancelled) {
    return send(request, versions, timeoutMs);
  }

  /** Runs {@code sends}, whose requests share one write. For the sender's event loop only. */
  default void sendBatch(Runnable sends) {
    sends.run();
  }

  /**
   * Returns whether bytes of an incomplete response have arrived within {@code maxAgeMs}. For the
   * sender's event loop only.
   */
  default boolean isReceivingResponse(int maxAgeMs) {
    return false;
  }

  /**
   * Returns the peer's ApiVersions response on the latest connection that has received one. No
   * request is written before that. For the sender's event loop only.
   */
  default Optional<ApiVersionsResponse> findHandshake() {
    return Optional.empty();
  }

  @Override
  void close();
}
