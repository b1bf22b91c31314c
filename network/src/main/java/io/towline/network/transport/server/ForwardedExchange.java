package io.towline.network.transport.server;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.config.plugin.PluginExecutor;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Endpoint;
import io.towline.network.Envelopes;
import io.towline.network.Exchange;
import io.towline.network.MemoryLimitException;
import io.towline.network.PrincipalBuilder;
import io.towline.network.RequestMemory;
import io.towline.protocol.ApiException;
import io.towline.protocol.EmptyArrays;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The request inside an Envelope. Its response goes back inside the Envelope's. */
final class ForwardedExchange<Q extends Request<R>, R extends Response>
    extends ReceivedRequest<Q, R> {
  private static final Logger LOG = LoggerFactory.getLogger(ForwardedExchange.class);

  /** A larger request is decoded on a bulk event loop. */
  private static final int MAX_INLINE_REQUEST_BYTES = 64 << 10;

  private final Exchange<EnvelopeRequest, EnvelopeResponse> envelope;
  private long commitOffset = -1;

  private ForwardedExchange(
      Exchange<EnvelopeRequest, EnvelopeResponse> envelope,
      Route<Q, R> route,
      RequestHeader header,
      Q request,
      Caller caller) {
    super(route, header, request, caller);
    this.envelope = envelope;
  }

  /** Passes the request inside {@code envelope} to its handler, or answers with the error. */
  static void handleEnvelope(
      Exchange<EnvelopeRequest, EnvelopeResponse> envelope, ListenerContext listener) {
    if (!envelope.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)) {
      sendError(envelope, ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    } else if (envelope.request().requestData().length > MAX_INLINE_REQUEST_BYTES) {
      envelope.continueOnBulkLoop(() -> readCaller(envelope, listener));
    } else {
      readCaller(envelope, listener);
    }
  }

  private static void readCaller(
      Exchange<EnvelopeRequest, EnvelopeResponse> envelope, ListenerContext listener) {
    PrincipalBuilder builder = listener.security().principalBuilder();
    if (builder == null) {
      dispatchContent(envelope, listener, null);
      return;
    }
    envelope
        .connection()
        .pauseUntil(
            builder.deserializePrincipal(
                requireNonNullElse(envelope.request().requestPrincipal(), EmptyArrays.BYTES)),
            (principal, failure) -> {
              if (failure == null) {
                dispatchContent(envelope, listener, principal);
              } else {
                LOG.warn(
                    "Cannot deserialize the principal of an Envelope: {}",
                    PluginExecutor.describeFailure(failure));
                sendError(envelope, ErrorCode.PRINCIPAL_DESERIALIZATION_FAILURE);
              }
            });
  }

  private static void dispatchContent(
      Exchange<EnvelopeRequest, EnvelopeResponse> envelope,
      ListenerContext listener,
      PrincipalBuilder.@Nullable BuiltPrincipal principal) {
    Runnable dispatch;
    try {
      Caller caller = Envelopes.readCaller(envelope.request(), listener.authorizer(), principal);
      if (!caller.authorizer().canDecide(caller.principal())) {
        throw new ApiException(ErrorCode.NOT_CONTROLLER, "the ACLs are not loaded yet");
      }
      var reader = new WireReader(ByteBuffer.wrap(envelope.request().requestData()));
      RequestHeader header = RequestHeader.read(reader);
      Route<?, ?> route = listener.routes().apply(header.apiKey());
      if (route == null || !Envelopes.isForwardable(route.api().key())) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST, "apiKey=%d cannot be forwarded".formatted(header.apiKey()));
      }
      dispatch = decode(envelope, route, header, reader, caller);
    } catch (ApiException | MalformedInputException | MemoryLimitException e) {
      LOG.info(
          "Refused an Envelope from {}: {}",
          envelope.clientAddress().getHostAddress(),
          e.getMessage());
      sendError(
          envelope,
          switch (e) {
            case ApiException refusal -> refusal.error();
            case MemoryLimitException _ -> ErrorCode.REQUEST_TIMED_OUT;
            default -> ErrorCode.UNSUPPORTED_VERSION;
          });
      return;
    }
    dispatch.run();
  }

  private static <Q extends Request<R>, R extends Response> Runnable decode(
      Exchange<EnvelopeRequest, EnvelopeResponse> envelope,
      Route<Q, R> route,
      RequestHeader header,
      WireReader reader,
      Caller caller) {
    Q request =
        readRequest(route.api().requestCodec()::readForwarded, header, reader, envelope.memory());
    return () ->
        route.handler().accept(new ForwardedExchange<>(envelope, route, header, request, caller));
  }

  private static void sendError(
      Exchange<EnvelopeRequest, EnvelopeResponse> envelope, ErrorCode error) {
    envelope.sendResponse(new EnvelopeResponse(null, error.code()));
  }

  @Override
  public @Nullable String peerClientId() {
    return envelope.clientId();
  }

  @Override
  public ByteBuffer frame() {
    return ByteBuffer.wrap(envelope.request().requestData());
  }

  @Override
  public RequestMemory memory() {
    return envelope.memory();
  }

  @Override
  public void continueOnBulkLoop(Runnable task) {
    envelope.continueOnBulkLoop(task);
  }

  @Override
  public Endpoint listener() {
    return envelope.listener();
  }

  @Override
  public Connection connection() {
    return envelope.connection();
  }

  @Override
  public boolean isForwarded() {
    return true;
  }

  @Override
  public EventLoop eventLoop() {
    return envelope.eventLoop();
  }

  @Override
  public void setWriteListener(Runnable listener) {
    envelope.setWriteListener(listener);
  }

  @Override
  public void setCommitOffset(long endOffset) {
    commitOffset = endOffset;
  }

  @Override
  public void sendResponse(R response) {
    var writer = new WireWriter();
    writer.setMeter(memory());
    try {
      writeResponse(writer, response);
      memory().reserve(writer.sizeBytes());
    } catch (IllegalArgumentException | MemoryLimitException e) {
      // A message may quote more of the request than a string can hold. The caller is a state
      // machine, whose exception would halt the process.
      LOG.warn("Cannot encode the response to a forwarded {}: {}", api(), e.getMessage());
      sendError(envelope, ErrorCode.UNKNOWN_SERVER_ERROR);
      return;
    }
    // Encoding the Envelope needs less than the arrays of the writer, so it is not refused.
    memory().release(2L * writer.sizeBytes());
    sendContent(writer);
  }

  @Override
  public void sendNotController(R response) {
    sendError(envelope, ErrorCode.NOT_CONTROLLER);
  }

  @Override
  public void sendFinalRefusal(R response) {
    envelope.sendResponse(EnvelopeSignals.createFinalRefusal());
  }

  @Override
  public void sendConflictRefusal() {
    envelope.sendResponse(EnvelopeSignals.createConflictRefusal());
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    var writer = new WireWriter();
    writeResponse(writer, null);
    writer.writeRaw(body.nioBuffer());
    body.release();
    sendContent(writer);
  }

  @Override
  public void sendNoResponse() {
    throw new IllegalStateException("Forwarded " + api() + " needs a response");
  }

  @Override
  public void closeConnection() {
    envelope.closeConnection();
  }

  private void sendContent(WireWriter writer) {
    recordCompletion();
    byte[] content = new byte[writer.sizeBytes()];
    writer.toBuffer().get(content);
    if (commitOffset >= 0) {
      EnvelopeSignals.writeCommitOffset(content, commitOffset);
    }
    envelope.sendResponse(new EnvelopeResponse(content, ErrorCode.NONE.code()));
  }
}
