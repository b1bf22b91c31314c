package io.towline.network;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.concurrent.CompletableFuture;

/** Sends requests to one destination, connecting and negotiating versions as needed. */
public interface RequestSender extends AutoCloseable {
  /**
   * Sends {@code request} in the highest common version. The future completes on an event loop; it
   * fails on timeout or disconnection.
   */
  <R extends Response> CompletableFuture<R> send(Request<R> request, int timeoutMs);

  @Override
  void close();
}
