package io.towline.network;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Sends requests to one destination over one connection, in call order, connecting and negotiating
 * versions as needed. Thread-safe.
 */
public interface RequestSender extends AutoCloseable {
  /** Opens every connection. It has stock's values, so that its frame has exactly stock's bytes. */
  ApiVersionsRequest VERSIONS_REQUEST =
      new ApiVersionsRequest("apache-kafka-java", "4.4.0", null, -1);

  /**
   * Sends {@code request} in the highest common version. The future completes on the sender's event
   * loop, and fails only with a {@link ConnectionException}. A timeout closes the connection.
   */
  default <R extends Response> CompletableFuture<R> send(Request<R> request, int timeoutMs) {
    return send(request, VersionRange.ALL, timeoutMs);
  }

  /** Sends {@code request} in the highest common version within {@code versions}. */
  <R extends Response> CompletableFuture<R> send(
      Request<R> request, VersionRange versions, int timeoutMs);

  @Override
  void close();
}
