package io.towline.broker.forward;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.util.AttributeKey;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.lifecycle.WatchedImage;
import io.towline.broker.metadata.HighWatermarkQuery;
import io.towline.broker.metadata.MetadataConfirmer;
import io.towline.broker.metadata.MetadataReadIndex;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Envelopes;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.node.admin.ErrorResponses;
import io.towline.node.follower.MetadataListener;
import io.towline.protocol.Api;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends clients' admin requests to the active controller, each inside an Envelope. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome completes an exchange.
public final class Forwarder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Forwarder.class);
  private static final int QUERY_ATTEMPT_TIMEOUT_MS = 30_000;

  /** The connection's forwarded request. It has at most one at a time. */
  private static final AttributeKey<CompletableFuture<?>> PENDING_REQUEST =
      AttributeKey.valueOf(Forwarder.class, "pendingRequest");

  private final RecentCommits commits = new RecentCommits();
  private final ControllerChannel queries;
  private final ChangeChannel changes;

  private final HighWatermarkQuery highWatermarkQuery;
  private final MetadataReadIndex readIndex;
  private final MetadataConfirmer metadataConfirmer;
  private final QuorumLink link;
  private final MetadataApplier applier;
  private final int brokerId;

  /** Null until a controller has answered. */
  private volatile @Nullable Map<ApiKey, VersionRange> controllerVersions;

  public Forwarder(QuorumLink link, int brokerId, MetadataApplier applier) {

    queries =
        new ActiveControllerChannel(
            link, ClientIds.formatQuery(brokerId), QUERY_ATTEMPT_TIMEOUT_MS);
    changes = new ChangeChannel(link, brokerId, queries, commits);
    highWatermarkQuery = new HighWatermarkQuery(link, queries, brokerId);
    readIndex = new MetadataReadIndex(link, highWatermarkQuery::sendQuery);
    metadataConfirmer =
        new MetadataConfirmer(
            brokerId, applier.getAppliedImage(), link, queries, highWatermarkQuery, readIndex);
    this.link = link;
    this.applier = applier;
    this.brokerId = brokerId;
  }

  /** Returns the broker's read index, which shares this object's connection for queries. */
  public MetadataReadIndex getReadIndex() {
    return readIndex;
  }

  /** Returns the proof that the replicas have applied all committed metadata. */
  public MetadataConfirmer getMetadataConfirmer() {
    return metadataConfirmer;
  }

  /** Returns the listener that must receive the broker's committed log. */
  public MetadataListener getLogListener() {
    return commits;
  }

  /** Learns the active controller's API versions, which differ between releases. */
  public void refreshControllerVersions() {
    queries
        .send(
            ApiVersionsRequest.DEFAULT,
            response -> response.errorCode() != ErrorCode.NONE.code(),
            ChangeChannel.TIMEOUT_MS)
        .thenAccept(response -> controllerVersions = VersionRange.readRanges(response));
  }

  /** Returns the part of {@code local} that the active controller can serve, if any. */
  public Optional<VersionRange> limitVersions(ApiKey api, VersionRange local) {
    Map<ApiKey, VersionRange> remote = controllerVersions;
    if (remote == null || !Envelopes.isForwardable(api)) {
      return Optional.of(local);
    }
    return Optional.ofNullable(remote.get(api))
        .map(local::intersect)
        .filter(range -> !range.isEmpty());
  }

  /** Forwards the client's own bytes, and answers with the controller's. */
  public void forward(Exchange<?, ?> exchange) {
    forwardFrame(
        exchange,
        exchange.request(),
        exchange.frame(),
        body -> exchange.sendEncodedResponse(Unpooled.wrappedBuffer(body)));
  }

  /** Forwards {@code request} in place of the client's, and answers with the amended response. */
  public <Q extends Request<R>, R extends Response> void forwardInstead(
      Exchange<Q, R> exchange, Q request, UnaryOperator<R> amendment) {
    Api<Request<R>, R> api = Api.forRequest(request);
    forwardFrame(
        exchange,
        request,
        encodeRequest(request, exchange.version(), exchange),
        body ->
            exchange.sendResponse(
                amendment.apply(api.responseCodec().decode(body, exchange.version()))));
  }

  /**
   * Forwards {@code frame}, which is {@code request} in {@code version}, and returns the response
   * body once this broker has the change. Cancelling the future prevents any further send.
   */
  public <R extends Response> CompletableFuture<ByteBuffer> relayRequest(
      Request<R> request, short version, ByteBuffer frame, Caller caller) {
    return relayRequest(request, version, frame, caller, ClientCheck.NONE);
  }

  <R extends Response> CompletableFuture<ByteBuffer> relayRequest(
      Request<R> request, short version, ByteBuffer frame, Caller caller, ClientCheck clientCheck) {
    Api<Request<R>, R> api = Api.forRequest(request);
    EnvelopeRequest wrapped = Envelopes.wrap(frame, caller);
    CompletableFuture<EnvelopeResponse> envelope = sendEnvelope(wrapped, request, clientCheck);
    CompletableFuture<ByteBuffer> result =
        envelope
            .thenCompose(response -> {
              ByteBuffer body = readBody(response, api, version);
              OptionalLong endOffset =
                  EnvelopeSignals.readCommitOffset(
                      wrapped,
                      requireNonNull(response.responseData()),
                      commits.getImage().endOffset());
              return waitUntilVisible(request, endOffset).thenApply(_ -> body);
            })
            .exceptionallyCompose(failure -> {
              // Clients resend after NOT_CONTROLLER or a closed connection, and report this error.
              if (Futures.unwrapFailure(failure) instanceof ApiException e
                  && e.error() == ErrorCode.REQUEST_TIMED_OUT) {
                LOG.warn(
                    "{} of {}: {}", api.key(), caller.address().getHostAddress(), e.getMessage());
                R response = ErrorResponses.createResponse(request, e.error(), e.getMessage());
                return CompletableFuture.completedFuture(
                    api.responseCodec().encode(response, version));
              }
              return CompletableFuture.failedFuture(failure);
            });
    Futures.handleResult(result, (_, _) -> envelope.cancel(false));
    return result;
  }

  /**
   * Sends a request of the broker's making under the identity of the client of {@code origin}. That
   * client does not wait for the result, so it must be connected only after a conflicting change.
   */
  public <R extends Response> CompletableFuture<R> sendAsClient(
      Request<R> request, Exchange<?, ?> origin) {
    Api<Request<R>, R> api = Api.forRequest(request);
    var local = new VersionRange(api.minVersion(), api.maxVersion());
    short version = (short) limitVersions(api.key(), local).orElse(local).max();
    Connection connection = origin.connection();
    return sendEnvelope(
            Envelopes.wrap(encodeRequest(request, version, origin), origin.caller()),
            request,
            hasConflict ->
                hasConflict ? connection.confirmOpen() : CompletableFuture.completedFuture(true))
        .thenApply(
            envelope -> api.responseCodec().decode(readBody(envelope, api, version), version));
  }

  /** Sends an admin request under the broker's own identity. */
  public <R extends Response> CompletableFuture<R> sendAsBroker(
      Request<R> request, Predicate<R> isNotController) {
    return changes.send(
        new Change<>(request, request, RequestCost.BULK, isNotController, ClientCheck.NONE));
  }

  @Override
  public void close() {
    changes.close();
    queries.close();
    highWatermarkQuery.close();
  }

  private void forwardFrame(
      Exchange<?, ?> exchange,
      Request<?> request,
      ByteBuffer frame,
      Consumer<ByteBuffer> responder) {
    Connection connection = exchange.connection();
    CompletableFuture<ByteBuffer> body =
        relayRequest(
            request, exchange.version(), frame, exchange.caller(), _ -> connection.confirmOpen());
    cancelOnDisconnect(connection, body);
    body.thenAccept(responder)
        .exceptionally(failure -> {
          if (!body.isCancelled()) {
            LOG.warn(
                "Closing the connection of {}: cannot forward {}: {}",
                exchange.clientAddress().getHostAddress(),
                exchange.api(),
                Futures.unwrapFailure(failure).getMessage());
          }
          exchange.closeConnection();
          return null;
        });
  }

  /**
   * Waits until this broker has the change that ends at {@code endOffset}, or else the read index.
   * The client gets its response whatever the result, since the change itself has succeeded.
   */
  private CompletableFuture<Boolean> waitUntilVisible(Request<?> request, OptionalLong endOffset) {
    if (request instanceof DescribeQuorumRequest
        || request instanceof ListPartitionReassignmentsRequest) {
      return CompletableFuture.completedFuture(true);
    }
    return endOffset.isPresent()
        ? waitForChange(request, endOffset.getAsLong())
        : readIndex.queryOffset().thenCompose(offset -> waitForChange(request, offset));
  }

  private CompletableFuture<Boolean> waitForChange(Request<?> change, long endOffset) {
    long deadlineMs = link.getNowMs() + MetadataReadIndex.TIMEOUT_MS;
    WatchedImage received = applier.getReceivedImage();
    return readIndex
        .waitForOffset(received, endOffset, MetadataReadIndex.TIMEOUT_MS)
        .thenCompose(isReceived ->
            ReplicaDependence.affectsReplicas(change, received.getImage(), brokerId)
                ? readIndex.waitForOffset(
                    applier.getAppliedImage(), endOffset, deadlineMs - link.getNowMs())
                : CompletableFuture.completedFuture(isReceived));
  }

  /**
   * Cancels {@code request} when {@code connection} closes, so that no resend follows the client's
   * later changes.
   */
  private static void cancelOnDisconnect(Connection connection, CompletableFuture<?> request) {
    var pending = connection.attributes().attr(PENDING_REQUEST);
    if (pending.getAndSet(request) == null) {
      connection.addCloseListener(() -> pending.get().cancel(false));
    }
  }

  private CompletableFuture<EnvelopeResponse> sendEnvelope(
      EnvelopeRequest envelope, Request<?> request, ClientCheck clientCheck) {
    return changes.send(
        new Change<>(
            envelope,
            request,
            RequestCost.classifyRequest(request, envelope.requestData().length, commits.getImage()),
            ControllerResponse::isNotController,
            clientCheck));
  }

  private static <R extends Response> ByteBuffer encodeRequest(
      Request<R> request, short version, Exchange<?, ?> origin) {
    var writer = new WireWriter();
    Api.forRequest(request)
        .writeRequest(writer, version, origin.correlationId(), origin.clientId(), request);
    return writer.toBuffer();
  }

  private static ByteBuffer readBody(EnvelopeResponse envelope, Api<?, ?> api, short version) {
    ErrorCode error = ErrorCode.forCode(envelope.errorCode());
    // Every other error of an Envelope precedes the execution of its request.
    if (error == ErrorCode.UNKNOWN_SERVER_ERROR) {
      throw new ApiException(
          ErrorCode.REQUEST_TIMED_OUT,
          "The controller could not send its response, and the change may have been applied.");
    }
    if (error != ErrorCode.NONE || envelope.responseData() == null) {
      throw new ApiException(error, "the controller refused the Envelope with " + error);
    }
    var reader = new WireReader(ByteBuffer.wrap(envelope.responseData()));
    api.readResponseHeader(reader, version);
    return reader.readSlice(reader.remaining());
  }
}
