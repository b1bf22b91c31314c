package io.towline.node;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One connection to whichever controller is active. Thread-safe. */
public interface ControllerChannel extends AutoCloseable {
  /**
   * Sends {@code request}, and sends it again after a disconnection, a change of leader or a
   * response that matches {@code isNotController}, so the controller may see it more than once and
   * it must be idempotent. The future completes on an event loop, and fails with a {@code
   * ConnectionException} after {@code timeoutMs} or if the controller lacks the API.
   */
  default <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs) {
    return send(request, isNotController, timeoutMs, () -> {});
  }

  /** Like the other {@code send}, and runs {@code retryListener} after each failed attempt. */
  <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs, Runnable retryListener);

  @Override
  void close();
}
