package io.towline.broker.admin;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.util.AttributeKey;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Envelopes;
import io.towline.network.Exchange;
import io.towline.network.VersionRange;
import io.towline.node.ControllerChannel;
import io.towline.protocol.Api;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends clients' admin requests to the active controller, each inside an Envelope. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome completes an exchange.
final class Forwarder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Forwarder.class);
  private static final int TIMEOUT_MS = 60_000;

  private static final Set<ApiKey> READ_ONLY_APIS =
      EnumSet.of(ApiKey.DESCRIBE_QUORUM, ApiKey.LIST_PARTITION_REASSIGNMENTS);

  /**
   * After these, no request of the client depends on this broker's having opened or closed its
   * replicas.
   */
  private static final Set<ApiKey> REPLICA_INDEPENDENT_APIS =
      EnumSet.of(ApiKey.DELETE_TOPICS, ApiKey.ALTER_PARTITION_REASSIGNMENTS);

  /** The connection's forwarded request. It has at most one at a time. */
  private static final AttributeKey<CompletableFuture<?>> PENDING_ENVELOPE =
      AttributeKey.valueOf(Forwarder.class, "pendingEnvelope");

  private final ControllerChannel channel;
  private final MetadataApplier applier;
  private final ReadBarrier barrier;

  /** Null until a controller has answered. */
  private volatile @Nullable Map<ApiKey, VersionRange> controllerVersions;

  Forwarder(ControllerChannel channel, MetadataApplier applier) {
    this.channel = channel;
    this.applier = applier;
    barrier = new ReadBarrier(channel);
  }

  /** Learns the active controller's API versions, which differ between releases. */
  void refreshControllerVersions() {
    channel
        .send(
            ApiVersionsRequest.DEFAULT,
            response -> response.errorCode() != ErrorCode.NONE.code(),
            TIMEOUT_MS)
        .thenAccept(response -> controllerVersions = VersionRange.readRanges(response));
  }

  /** Returns the part of {@code local} that the active controller can serve, if any. */
  Optional<VersionRange> limitVersions(ApiKey api, VersionRange local) {
    Map<ApiKey, VersionRange> remote = controllerVersions;
    if (remote == null || !Envelopes.isForwardable(api)) {
      return Optional.of(local);
    }
    return Optional.ofNullable(remote.get(api))
        .map(local::intersect)
        .filter(range -> !range.isEmpty());
  }

  /** Forwards the client's own bytes, and answers with the controller's. */
  void forward(Exchange<?, ?> exchange) {
    forwardFrame(
        exchange,
        exchange.frame(),
        body -> exchange.sendEncodedResponse(Unpooled.wrappedBuffer(body)));
  }

  /** Forwards {@code request} in place of the client's, and answers with the amended response. */
  <Q extends Request<R>, R extends Response> void forwardInstead(
      Exchange<Q, R> exchange, Q request, UnaryOperator<R> amendment) {
    Api<Request<R>, R> api = Api.forRequest(request);
    forwardFrame(
        exchange,
        encodeRequest(request, exchange.version(), exchange),
        body ->
            exchange.sendResponse(
                amendment.apply(api.responseCodec().decode(body, exchange.version()))));
  }

  /** Sends a request of the broker's making under the identity of the client of {@code origin}. */
  <R extends Response> CompletableFuture<R> sendAsClient(
      Request<R> request, Exchange<?, ?> origin) {
    Api<Request<R>, R> api = Api.forRequest(request);
    var local = new VersionRange(api.minVersion(), api.maxVersion());
    short version = (short) limitVersions(api.key(), local).orElse(local).max();
    return sendEnvelope(encodeRequest(request, version, origin), origin.caller())
        .thenApply(
            envelope -> api.responseCodec().decode(readBody(envelope, api, version), version));
  }

  <R extends Response> CompletableFuture<R> sendAsBroker(
      Request<R> request, Predicate<R> isNotController) {
    return channel.send(request, isNotController, TIMEOUT_MS);
  }

  @Override
  public void close() {
    channel.close();
  }

  private void forwardFrame(
      Exchange<?, ?> exchange, ByteBuffer frame, Consumer<ByteBuffer> responder) {
    CompletableFuture<EnvelopeResponse> envelope = sendEnvelope(frame, exchange.caller());
    cancelOnDisconnect(exchange.connection(), envelope);
    envelope
        .thenApply(response -> readBody(response, Api.forKey(exchange.api()), exchange.version()))
        .thenCompose(body -> waitUntilVisible(exchange.api()).thenApply(_ -> body))
        .thenAccept(responder)
        .exceptionally(failure -> {
          // The outcome is unknown, which a closed connection tells every client, for every API.
          if (!envelope.isCancelled()) {
            LOG.warn(
                "Closing the connection of {}: cannot forward {}: {}",
                exchange.clientAddress().getHostAddress(),
                exchange.api(),
                requireNonNull(failure.getCause()).getMessage());
          }
          exchange.closeConnection();
          return null;
        });
  }

  private CompletableFuture<Void> waitUntilVisible(ApiKey api) {
    if (READ_ONLY_APIS.contains(api)) {
      return CompletableFuture.completedFuture(null);
    }
    return barrier.waitForCommitted(
        REPLICA_INDEPENDENT_APIS.contains(api)
            ? applier.getReceivedImage()
            : applier.getAppliedImage());
  }

  /** A change that its client has given up on must not be sent again, long after later ones. */
  private static void cancelOnDisconnect(Connection connection, CompletableFuture<?> envelope) {
    var pending = connection.attributes().attr(PENDING_ENVELOPE);
    if (pending.getAndSet(envelope) == null) {
      connection.addCloseListener(() -> pending.get().cancel(false));
    }
  }

  private CompletableFuture<EnvelopeResponse> sendEnvelope(ByteBuffer frame, Caller caller) {
    return sendAsBroker(
        Envelopes.wrap(frame, caller),
        response -> response.errorCode() == ErrorCode.NOT_CONTROLLER.code());
  }

  private static <R extends Response> ByteBuffer encodeRequest(
      Request<R> request, short version, Exchange<?, ?> origin) {
    var writer = new WireWriter();
    Api.forRequest(request)
        .writeRequest(writer, version, origin.correlationId(), origin.clientId(), request);
    return writer.toBuffer();
  }

  private static ByteBuffer readBody(EnvelopeResponse envelope, Api<?, ?> api, short version) {
    if (envelope.errorCode() != ErrorCode.NONE.code() || envelope.responseData() == null) {
      ErrorCode error = ErrorCode.forCode(envelope.errorCode());
      throw new ApiException(error, "the controller refused the Envelope with " + error);
    }
    var reader = new WireReader(ByteBuffer.wrap(envelope.responseData()));
    api.readResponseHeader(reader, version);
    return reader.readSlice(reader.remaining());
  }
}
