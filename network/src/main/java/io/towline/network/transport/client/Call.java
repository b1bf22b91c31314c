package io.towline.network.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.network.ConnectionException;
import io.towline.network.VersionRange;
import io.towline.network.transport.channel.VersionNegotiation;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** An outbound request and its future. Deadlines are in {@link System#nanoTime} terms. */
final class Call<R extends Response> {
  private final Api<Request<R>, R> api;
  private final Request<R> request;
  private final VersionRange acceptedVersions;
  private final long timeoutNanos;
  private final BooleanSupplier isCancelled;
  private final CompletableFuture<R> future = new CompletableFuture<>();
  private long deadlineNanos;
  private short version;
  private int correlationId;

  Call(Request<R> request, VersionRange versions, long timeoutMs, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.request = request;
    api = Api.forRequest(request);
    acceptedVersions = versions.intersect(new VersionRange(api.minVersion(), api.maxVersion()));
    timeoutNanos = MILLISECONDS.toNanos(timeoutMs);
    deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  void restartTimeout(long nowNanos) {
    deadlineNanos = nowNanos + timeoutNanos;
  }

  boolean isCancelled() {
    return isCancelled.getAsBoolean();
  }

  ApiKey api() {
    return api.key();
  }

  VersionRange acceptedVersions() {
    return acceptedVersions;
  }

  long deadlineNanos() {
    return deadlineNanos;
  }

  CompletableFuture<R> getFuture() {
    return future;
  }

  void write(WireWriter writer, short version, int correlationId, String clientId) {
    this.version = version;
    this.correlationId = correlationId;
    // Stock sends its SASL requests without a client id.
    boolean isSasl = api.key() == ApiKey.SASL_HANDSHAKE || api.key() == ApiKey.SASL_AUTHENTICATE;
    api.writeRequest(writer, version, correlationId, isSasl ? null : clientId, request);
  }

  /** Decodes the response, or throws {@link MalformedInputException}. */
  R decode(ByteBuffer frame) {
    short responseVersion =
        api() == ApiKey.API_VERSIONS
            ? VersionNegotiation.getResponseVersion(frame, version)
            : version;
    var reader = new WireReader(frame);
    int receivedId = api.readResponseHeader(reader, responseVersion).correlationId();
    if (receivedId != correlationId) {
      throw new MalformedInputException(
          "correlationId=%d, expected %d".formatted(receivedId, correlationId));
    }
    return api.responseCodec().read(reader, responseVersion);
  }

  void fail(ConnectionException failure) {
    future.completeExceptionally(failure);
  }
}
