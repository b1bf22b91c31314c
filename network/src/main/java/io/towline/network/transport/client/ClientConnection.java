package io.towline.network.transport.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.towline.network.ConnectionException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.network.tls.TlsContext;
import io.towline.network.transport.channel.FrameReader;
import io.towline.network.transport.channel.FrameWriter;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One outbound connection, from its first request until it fails. It connects, negotiates versions
 * and authenticates, and holds requests back until then. All state belongs to its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in fail().
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private static final int MAX_HANDSHAKE_FRAME_BYTES = 1 << 20;
  private static final int MAX_FRAME_BYTES = 1 << 30;

  private final NettyClient client;
  private final String host;
  private final int port;
  private final EventLoop eventLoop;
  private final Consumer<ApiVersionsResponse> handshakeListener;
  private final Consumer<ConnectionException> failureListener;
  private final ClientLogin login;

  /** A response is bounded by what its request asks for. */
  private final FrameReader input = new FrameReader(new ResponseFrameBuffer());

  private final ArrayDeque<Call<?>> heldCalls = new ArrayDeque<>(2);
  private final ArrayDeque<Call<?>> sentCalls = new ArrayDeque<>(2);
  private @Nullable Channel channel;
  private @Nullable FrameWriter output;
  private @Nullable LargeResponseGate gate;
  private @Nullable KeepAliveProbes probes;
  private Map<ApiKey, VersionRange> peerVersions = Map.of(ApiKey.API_VERSIONS, VersionRange.ALL);
  private boolean isReady;
  private boolean hasBeenReady;
  private boolean hasFailed;
  private boolean hasReceivedFin;
  private boolean isBatching;
  private boolean isFrameIncomplete;
  private long lastReadNanos;

  ClientConnection(
      NettyClient client,
      String host,
      int port,
      EventLoop eventLoop,
      Consumer<ApiVersionsResponse> handshakeListener,
      Consumer<ConnectionException> failureListener) {
    this.client = client;
    this.host = host;
    this.port = port;
    this.eventLoop = eventLoop;
    this.handshakeListener = handshakeListener;
    this.failureListener = failureListener;
    login = new ClientLogin(this, client.sasl(), this::releaseHeldCalls);
  }

  void open(int firstAddressIndex) {
    client
        .dialer()
        .connect(eventLoop, host, firstAddressIndex, port, client.options().setupTimeoutMs())
        .whenComplete((socket, failure) -> {
          if (failure instanceof ConnectionException e) {
            fail(e);
          } else if (hasFailed) {
            socket.close();
          } else {
            start(socket);
          }
        });
  }

  void submit(Call<?> call) {
    if (isReady && login.isReauthenticationDue()) {
      isReady = false;
      login.authenticate();
    }
    if (isReady) {
      write(call);
    } else {
      heldCalls.add(call);
    }
  }

  /** Runs {@code writes}, and flushes their frames together. */
  void writeBatch(Runnable writes) {
    isBatching = true;
    try {
      writes.run();
    } finally {
      isBatching = false;
    }
    if (channel != null) {
      channel.flush();
    }
  }

  boolean isReceivingResponse(long maxAgeNanos) {
    return isFrameIncomplete && System.nanoTime() - lastReadNanos < maxAgeNanos;
  }

  boolean hasBeenReady() {
    return hasBeenReady;
  }

  int getOutstandingCount() {
    return heldCalls.size() + sentCalls.size();
  }

  @Nullable Call<?> findEarliestDeadline() {
    return Stream.concat(sentCalls.stream(), heldCalls.stream())
        .min((first, second) -> Long.signum(first.deadlineNanos() - second.deadlineNanos()))
        .orElse(null);
  }

  /** Fails {@code call} at its deadline. A setup in progress continues until its own timeout. */
  void expireCall(Call<?> call, ConnectionException timeout) {
    if (!hasBeenReady && heldCalls.remove(call)) {
      call.fail(timeout.toUnsent());
    } else {
      fail(timeout);
    }
  }

  /** Closes the connection and fails its requests. Only the first failure counts. */
  void fail(ConnectionException failure) {
    if (hasFailed) {
      return;
    }
    hasFailed = true;
    if (failure.getReason() == Reason.AUTHENTICATION_FAILED
        || failure.getReason() == Reason.MALFORMED_RESPONSE) {
      LOG.warn("{}", failure.getMessage());
    }
    if (channel != null) {
      if ((failure.getReason() == Reason.TIMED_OUT || !sentCalls.isEmpty()) && channel.isOpen()) {
        // Discards unsent bytes. The kernel would otherwise deliver a request after its retry.
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
      }
      channel.close();
      requireNonNull(gate).releaseFrame();
    }
    failureListener.accept(failure);
    while (!sentCalls.isEmpty()) {
      sentCalls.removeFirst().fail(failure);
    }
    while (!heldCalls.isEmpty()) {
      heldCalls.removeFirst().fail(failure.toUnsent());
    }
  }

  void fail(Reason reason, String problem) {
    fail(new ConnectionException(reason, formatProblem(problem)));
  }

  private String formatProblem(String problem) {
    return "Connection to %s:%d: %s".formatted(host, port, problem);
  }

  String getHost() {
    return host;
  }

  /** Passes the result of a step of the login to {@code handler}, on the event loop. */
  <T> void continueLogin(CompletableFuture<T> step, Consumer<T> handler) {
    if (!step.isDone()) {
      Futures.handleResult(
          step, (_, _) -> Futures.tryExecute(eventLoop, () -> continueLogin(step, handler)));
    } else if (step.isCompletedExceptionally()) {
      fail(Reason.AUTHENTICATION_FAILED, "the login failed: " + step.exceptionNow().getMessage());
    } else if (!hasFailed) {
      handler.accept(step.resultNow());
    }
  }

  <R extends Response> void sendHandshake(
      Request<R> request, VersionRange versions, Consumer<R> handler) {
    var call = new Call<>(request, versions, client.options().setupTimeoutMs(), () -> false);
    call.getFuture()
        .thenAccept(handler)
        .exceptionally(failure -> {
          fail(
              Reason.AUTHENTICATION_FAILED,
              "%s failed: %s"
                  .formatted(call.api(), requireNonNull(failure.getCause()).getMessage()));
          return null;
        });
    write(call);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    lastReadNanos = System.nanoTime();
    try {
      while (bytes.isReadable() && !hasFailed) {
        ByteBuffer frame =
            input.readFrame(
                bytes, peerVersions.size() > 1 ? MAX_FRAME_BYTES : MAX_HANDSHAKE_FRAME_BYTES);
        isFrameIncomplete = frame == null;
        if (frame != null && sentCalls.isEmpty()) {
          throw new MalformedInputException("a response to no request");
        } else if (frame != null) {
          complete(sentCalls.getFirst(), frame);
          requireNonNull(gate).releaseFrame();
        } else {
          restartTimeout(lastReadNanos);
          requireNonNull(gate).admitFrame(input.getIncompleteFrameSize());
        }
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    String message = formatProblem("closed by the peer");
    fail(
        hasReceivedFin
            ? ConnectionException.createForFin(message)
            : new ConnectionException(Reason.RESET, message));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && !completion.isSuccess()) {
      exceptionCaught(context, completion.cause());
    } else if (event instanceof ChannelInputShutdownEvent) {
      // After a reset, exceptionCaught has already failed the connection.
      hasReceivedFin = true;
      // Bypasses the TLS handler, which would wait for the write of its close_notify.
      var _ = context.pipeline().firstContext().close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    switch (cause) {
      case MalformedInputException e ->
          fail(Reason.MALFORMED_RESPONSE, "malformed response: " + e.getMessage());
      case SslHandshakeTimeoutException e -> fail(Reason.TIMED_OUT, "TLS " + e.getMessage());
      case SSLHandshakeException e ->
          fail(Reason.AUTHENTICATION_FAILED, "the TLS handshake failed: " + e.getMessage());
      case Error e -> Futures.reportUncaught(e);
      default -> fail(Reason.RESET, cause.toString());
    }
  }

  /** A retry would transfer the same bytes over the same slow link, or wait for the same memory. */
  private void restartTimeout(long nowNanos) {
    if (isReady && !sentCalls.isEmpty()) {
      sentCalls.getFirst().restartTimeout(nowNanos);
    }
  }

  private <R extends Response> void complete(Call<R> call, ByteBuffer frame) {
    R response = call.decode(frame);
    sentCalls.removeFirst();
    requireNonNull(probes).endWait(lastReadNanos);
    if (!sentCalls.isEmpty()) {
      probes.startWait();
    }
    call.getFuture().complete(response);
  }

  private void start(EpollSocketChannel socket) {
    // Otherwise a FIN and a failed write would close the channel alike.
    socket.config().setAllowHalfClosure(true);
    TlsContext tls = client.tls();
    channel = socket;
    probes = new KeepAliveProbes(socket);
    output = new FrameWriter(socket, tls != null);
    gate =
        new LargeResponseGate(
            client.responsePools(), socket, () -> restartTimeout(System.nanoTime()));
    client
        .options()
        .configure(
            socket,
            tls == null
                ? null
                : tls.createClientHandler(
                    socket.alloc(), host, port, client.dialer().blockingExecutor()));
    socket.pipeline().addLast(this);
    socket.config().setAutoRead(true);
    negotiateVersions(VersionRange.ALL);
  }

  private void negotiateVersions(VersionRange versions) {
    sendHandshake(
        ApiVersionsRequest.DEFAULT,
        versions,
        response -> {
          Map<ApiKey, VersionRange> ranges = VersionRange.readRanges(response);
          if (response.errorCode() == ErrorCode.NONE.code()) {
            peerVersions = ranges;
            handshakeListener.accept(response);
            login.authenticate();
          } else if (response.errorCode() == ErrorCode.UNSUPPORTED_VERSION.code()
              && versions.equals(VersionRange.ALL)) {
            negotiateVersions(ranges.getOrDefault(ApiKey.API_VERSIONS, new VersionRange(0, 0)));
          } else {
            fail(
                Reason.MALFORMED_RESPONSE,
                "ApiVersions returned " + ErrorCode.forCode(response.errorCode()));
          }
        });
  }

  private void releaseHeldCalls() {
    // A call that a completion submits meanwhile queues behind these, which keeps the order.
    while (!heldCalls.isEmpty()) {
      Call<?> call = heldCalls.removeFirst();
      if (call.isCancelled()) {
        String message = "%s to %s:%d was cancelled".formatted(call.api(), host, port);
        call.fail(new ConnectionException(Reason.CLOSED, message).toUnsent());
      } else {
        write(call);
      }
    }
    isReady = true;
    hasBeenReady = true;
  }

  private void write(Call<?> call) {
    VersionRange offered =
        client.unadvertisedApis().contains(call.api())
            ? VersionRange.ALL
            : peerVersions.get(call.api());
    VersionRange common = offered == null ? null : offered.intersect(call.acceptedVersions());
    if (common == null || common.isEmpty()) {
      call.fail(
          new ConnectionException(
              Reason.UNSUPPORTED_VERSION,
              "%s:%d has no version of %s in %s"
                  .formatted(host, port, call.api(), call.acceptedVersions())));
      return;
    }
    int correlationId = client.nextCorrelationId().getAndIncrement() & Integer.MAX_VALUE;
    sentCalls.add(call);
    try {
      requireNonNull(output)
          .writeFrame(
              writer -> call.write(writer, (short) common.max(), correlationId, client.clientId()),
              null,
              MemoryMeter.UNLIMITED);
    } catch (IllegalArgumentException e) {
      sentCalls.removeLast();
      call.fail(
          new ConnectionException(
              Reason.UNSUPPORTED_VERSION,
              "Cannot encode %s in version=%d: %s"
                  .formatted(call.api(), common.max(), e.getMessage())));
      return;
    }

    requireNonNull(probes).startWait();
    if (!isBatching) {
      requireNonNull(channel).flush();
    }
  }
}
