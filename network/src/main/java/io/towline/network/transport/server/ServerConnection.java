package io.towline.network.transport.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeMap;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.config.NodeSettings.Role;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Envelopes;
import io.towline.network.Futures;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.channel.FrameReader;
import io.towline.network.transport.channel.VersionNegotiation;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection: hands requests to their handlers and writes the responses in request
 * order. All state belongs to the channel's event loop.
 *
 * <p>Reading stops while a received frame cannot be handled yet, so a connection holds at most one
 * read's worth of waiting frames, plus its unanswered requests.
 *
 * <p>The client's close ends the connection, but only after its Produce requests with {@code
 * acks=0} are handled, since it counts those as sent. It may have retried any other request
 * elsewhere.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures close the channel, which is observed.
final class ServerConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

  /** After handling pipelined requests for this long, a connection lets the others run. */
  private static final long MAX_TURN_NANOS = MILLISECONDS.toNanos(1);

  /** A handler may drop the request of a closed connection without answering it. */
  private static final int ABANDONED_REQUEST_TIMEOUT_MS = 30_000;

  /** A broker copies a forwarded frame into the Envelope, the encoder and the socket's buffer. */
  private static final int FORWARDING_COPY_COUNT = 4;

  private static final int MAX_READ_AHEAD_FRAMES = 1_000;

  /** After {@link #allowPipelining}, a response waits this long at most for the later ones. */
  private static final int MAX_COALESCING_DELAY_MS = 2;

  private final EpollSocketChannel channel;
  private final Listener listener;

  /** Completes when {@link #isOpen} becomes false. */
  private final ChannelPromise closure;

  private final FrameReader input;
  private final ResponseQueue responses;
  private final ConnectionMemory memory;
  private final ConnectionSlots.Slot slot;
  private final LoopAssignment loops;
  private final ConnectionIdentity identity;
  private final ConnectionTimeouts timeouts;
  private final ArrayDeque<ByteBuffer> waitingFrames = new ArrayDeque<>(2);
  private final Runnable flushTask = this::flush;
  private final long openTimeMs = NANOSECONDS.toMillis(System.nanoTime());
  private boolean isReading;
  private boolean isDispatching;
  private boolean isFlushScheduled;
  private boolean isPipelining;
  private volatile boolean isInputClosed;
  private long receivedFrameCount;
  private int turnRequestCount;
  private long turnStartNanos;

  /** The number of throttles and pending closes that suspend request handling. */
  private int pauseCount;

  private @Nullable Runnable nextRequestListener;
  private @Nullable Runnable backlogListener;

  ServerConnection(EpollSocketChannel channel, Listener listener) {
    this.channel = channel;
    this.listener = listener;
    closure = channel.newPromise();
    channel.config().setAllowHalfClosure(true);
    Traffic traffic = listener.traffic();
    memory = new ConnectionMemory(traffic.clientMemory(), reason -> execute(() -> fail(reason)));
    slot =
        traffic
            .slots()
            .addConnection(channel.remoteAddress().getAddress(), () -> execute(this::evict));
    input = new FrameReader(new RequestFrameBuffer(channel.alloc(), memory));
    responses = new ResponseQueue(channel, listener.security().tls() != null, memory);
    loops = new LoopAssignment(this, channel, traffic);
    identity = new ConnectionIdentity(this, channel.remoteAddress().getAddress(), listener);
    timeouts = new ConnectionTimeouts(this, listener.options());
  }

  Listener getListener() {
    return listener;
  }

  ConnectionIdentity getIdentity() {
    return identity;
  }

  Caller getCaller() {
    return identity.getCaller();
  }

  boolean hasUnansweredRequests() {
    return responses.hasUnansweredRequests();
  }

  LoopAssignment getLoops() {
    return loops;
  }

  EventLoop eventLoop() {
    return channel.eventLoop();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel.closeFuture().addListener(_ -> release());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeouts.start();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion) {
      identity.completeTlsHandshake(
          completion, context.pipeline().get(SslHandler.class).engine().getSession());
      if (completion.isSuccess()) {
        loops.leaveHandshakeLoop();
      }
    } else if (event instanceof ChannelInputShutdownEvent
        || event instanceof SslCloseCompletionEvent) {
      handleEndOfInput();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    isReading = true;
    slot.recordActivity();
    try {
      while (bytes.isReadable() && channel.isOpen()) {
        ByteBuffer frame = input.readFrame(bytes, identity.getMaxFrameBytes());
        if (frame != null && (!isInputClosed || OneWayRequests.isOneWayFrame(frame))) {
          waitingFrames.add(frame);
          receivedFrameCount++;
          dispatchWaiting();
        }
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    isReading = false;
    // Unlike channelRead, this also follows the bytes of a TLS handshake.
    timeouts.recordActivity();
    turnRequestCount = 0;
    flush();
    // A handler that has paused the connection relies on the order of this event loop's timers.
    if (input.getIncompleteFrameSize() > CodecMeter.MAX_INLINE_REQUEST_BYTES
        && pauseCount == 0
        && !loops.isMoving()) {
      loops.runBulkTask(() -> {});
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // This may be called from within a flush, which would ignore a nested one.
      execute(this::dispatchWaiting);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A client that closes with unread bytes, such as a TLS session ticket, resets the connection.
    if (cause instanceof IOException && hasOneWayRequests()) {
      handleEndOfInput();
    } else {
      fail(cause);
    }
  }

  @Override
  public AttributeMap attributes() {
    return channel;
  }

  @Override
  public long getOpenTimeMs() {
    return openTimeMs;
  }

  @Override
  public boolean isOpen() {
    return !isInputClosed && channel.isOpen();
  }

  @Override
  public boolean isAuthenticated() {
    return identity.isAuthenticated();
  }

  /** Unlike {@link #isOpen}, it is true while the last requests of a closed client are handled. */
  boolean isChannelOpen() {
    return channel.isOpen();
  }

  @Override
  public void addCloseListener(Runnable closeListener) {
    closure.addListener(_ -> closeListener.run());
  }

  @Override
  public void moveTo(EventLoop eventLoop) {
    loops.requestMove(eventLoop);
  }

  @Override
  public void setNextRequestListener(Runnable requestListener) {
    nextRequestListener = requestListener;
  }

  @Override
  public void readAhead(Runnable overflowListener) {
    backlogListener = overflowListener;
  }

  @Override
  public void allowPipelining() {
    isPipelining = true;
  }

  @Override
  public long getRequestIndex() {
    return receivedFrameCount - waitingFrames.size() - 1;
  }

  @Override
  public int getWaitingRequestCount() {
    return waitingFrames.size();
  }

  @Override
  public void throttle(int durationMs) {
    if (!eventLoop().inEventLoop()) {
      execute(() -> throttle(durationMs));
      return;
    }
    pauseCount++;
    ScheduledFuture<?> timer = schedule(this::resume, durationMs);
    if (durationMs > 0) {
      // A throttle can last for hours, and its timer must not keep a closed connection in memory.
      ChannelFutureListener cancellation = _ -> timer.cancel(false);
      channel.closeFuture().addListener(cancellation);
      timer.addListener(_ -> channel.closeFuture().removeListener(cancellation));
    }
  }

  @Override
  public long getUnacknowledgedBytes() {
    return TcpState.readUnacknowledgedBytes(channel);
  }

  @Override
  public long getRoundTripMicros() {
    return TcpState.readRoundTripMicros(channel);
  }

  @Override
  public void close() {
    channel.close();
  }

  /**
   * Handles no further frame until {@code result} is complete and {@code handler} has run on the
   * event loop.
   */
  <T> void pauseUntil(
      CompletableFuture<T> result, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    pauseCount++;
    Futures.handleResult(
        result,
        (value, failure) ->
            execute(() -> {
              try {
                handler.accept(value, failure);
                resume();
              } catch (RuntimeException e) {
                fail(e);
              }
            }));
  }

  /** Handles no further request; after {@code delayMs}, runs {@code lastReply} and closes. */
  void closeAfter(long delayMs, Runnable lastReply) {
    pauseCount++;
    schedule(
        () -> {
          lastReply.run();
          channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        },
        delayMs);
  }

  /** Writes a frame that answers no exchange. It is valid only while none is unanswered. */
  void writeFrame(Consumer<WireWriter> content) {
    if (channel.isOpen()) {
      responses.writeFrame(content);
      requestFlush();
    }
  }

  /** Runs {@code task} once all responses so far are written, or the connection has closed. */
  void runWhenWritten(Runnable task) {
    responses.addWriteListener(task);
    requestFlush();
  }

  void continueAfterMove() {
    writeCompleted();
    dispatchWaiting();
  }

  /** Writes the responses whose turn has come, and handles the requests that waited for them. */
  void writeCompleted() {
    if (loops.isMoving() || !channel.isOpen()) {
      return;
    }
    try {
      responses.writeCompleted();
    } catch (CodecMeter.BulkWorkException _) {
      loops.runBulkTask(() -> {});
    } catch (RuntimeException e) {
      fail(e);
      return;
    }
    timeouts.recordActivity();
    if (!hasUnansweredRequests()) {
      loops.startPendingMove();
    }
    if (responses.needsFlush()) {
      requestFlush();
    }
    if ((!waitingFrames.isEmpty() || isInputClosed) && !isDispatching) {
      // The caller may be inside another handler's state machine, so it must not be re-entered.
      execute(this::dispatchWaiting);
    }
  }

  /** Runs {@code task} later on the event loop, following the connection if it moves. */
  void execute(Runnable task) {
    try {
      eventLoop().execute(() -> runOnEventLoop(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a task for {}: the event loop has stopped", channel, e);
    }
  }

  ScheduledFuture<?> schedule(Runnable task, long delayMs) {
    return eventLoop().schedule(() -> runOnEventLoop(task), delayMs, MILLISECONDS);
  }

  private void runOnEventLoop(Runnable task) {
    if (eventLoop().inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  private void handleEndOfInput() {
    if (!hasOneWayRequests()) {
      close();
    } else if (!isInputClosed) {
      isInputClosed = true;
      dropWaitingFrames(frame -> !OneWayRequests.isOneWayFrame(frame));
      responses.discardOutput();
      closure.trySuccess();
      execute(this::dispatchWaiting);
    }
  }

  private boolean hasOneWayRequests() {
    return identity.isAuthenticated()
        && (responses.hasOneWayRequests()
            || waitingFrames.stream().anyMatch(OneWayRequests::isOneWayFrame));
  }

  private void dropWaitingFrames(Predicate<ByteBuffer> isDropped) {
    waitingFrames.stream()
        .filter(isDropped)
        .forEach(frame -> memory.release(RequestFrameBuffer.getHeldBytes(frame.limit())));
    waitingFrames.removeIf(isDropped);
  }

  private void dispatchWaiting() {
    isDispatching = true;
    try {
      notifyOfNextRequest();
      while (!waitingFrames.isEmpty() && canDispatch(waitingFrames.getFirst()) && continueTurn()) {
        backlogListener = null;
        nextRequestListener = null;
        dispatchFrame(waitingFrames.removeFirst());
        notifyOfNextRequest();
      }
    } catch (RuntimeException e) {
      fail(e);
    } finally {
      isDispatching = false;
      turnRequestCount = isReading ? turnRequestCount : 0;
    }

    if (backlogListener != null && waitingFrames.size() >= MAX_READ_AHEAD_FRAMES) {
      backlogListener.run();
      backlogListener = null;
    }
    boolean isReadingAhead = backlogListener != null && hasUnansweredRequests();
    // Netty closes a channel that resumes reading after the end of its input.
    boolean shouldRead = (waitingFrames.isEmpty() || isReadingAhead) && !isInputClosed;
    if (isInputClosed && !hasOneWayRequests()) {
      close();
    } else if (channel.config().isAutoRead() != shouldRead) {
      channel.config().setAutoRead(shouldRead);
    }
  }

  private void notifyOfNextRequest() {
    if (nextRequestListener != null && !waitingFrames.isEmpty() && hasUnansweredRequests()) {
      // If the listener answers here, its response shares a packet with the next one.
      Runnable requestListener = nextRequestListener;
      nextRequestListener = null;
      requestListener.run();
    }
  }

  private boolean canDispatch(ByteBuffer frame) {
    if (pauseCount > 0 || loops.isMoving() || !channel.isWritable()) {
      return false;
    }
    if (!hasUnansweredRequests()) {
      return true;
    }
    if (frame.limit() < Short.BYTES || loops.hasPendingMove()) {
      return false;
    }
    // Any other request may depend on the effect of the one before it.
    short apiId = frame.getShort(0);
    if (isPipelining) {
      return responses.canPipeline(apiId, MAX_READ_AHEAD_FRAMES);
    }
    return apiId == ApiKey.PRODUCE.id()
        ? responses.canPipeline(apiId, listener.options().maxPipelinedRequests())
        : apiId == ApiKey.LEAVE_GROUP.id() && responses.canPipelineLeave();
  }

  /** Returns false, and resumes after the next poll, if this connection's time slice has ended. */
  private boolean continueTurn() {
    // Most turns have one request, which then costs no clock read.
    if (++turnRequestCount == 2) {
      turnStartNanos = System.nanoTime();
    } else if (turnRequestCount > 2 && System.nanoTime() - turnStartNanos > MAX_TURN_NANOS) {
      throttle(0);
      return false;
    }
    return true;
  }

  private void dispatchFrame(ByteBuffer frame) {
    long frameBytes = RequestFrameBuffer.getHeldBytes(frame.limit());
    ConnectionMemory.Reservation reservation =
        memory.openReservation(frameBytes, /* canSendFiles= */ listener.security().tls() == null);
    try {
      if (!dispatch(frame, reservation)) {
        reservation.close(0);
      }
    } catch (CodecMeter.BulkWorkException _) {
      reservation.close(frameBytes);
      waitingFrames.addFirst(frame);
      loops.runBulkTask(() -> {});
    } catch (RuntimeException e) {
      reservation.close(0);
      throw e;
    }
  }

  /** Returns whether {@code frame} went to a handler, which holds {@code reservation} from then. */
  private boolean dispatch(ByteBuffer frame, ConnectionMemory.Reservation reservation) {
    if (identity.consumeUnframedToken(frame)) {
      return false;
    }
    var reader = new WireReader(frame);
    RequestHeader header = RequestHeader.read(reader);
    Route<?, ?> route = listener.routes().apply(header.apiKey());
    if (route == null) {
      throw new MalformedInputException(
          "apiKey=%d is not served on this listener".formatted(header.apiKey()));
    }
    return identity.admitRequest(route.api().key())
        && dispatch(route, header, reader, frame, reservation);
  }

  private <Q extends Request<R>, R extends Response> boolean dispatch(
      Route<Q, R> route,
      RequestHeader header,
      WireReader reader,
      ByteBuffer frame,
      ConnectionMemory.Reservation reservation) {
    Api<Q, R> api = route.api();
    if (api.key() == ApiKey.API_VERSIONS
        && !api.requestCodec().supportsVersion(header.apiVersion())) {
      writeFrame(
          writer -> VersionNegotiation.writeUnsupportedVersion(writer, header.correlationId()));
      return false;
    }
    loops.recordRequest();
    boolean isClusterApi = ClusterRequests.isClusterApi(api.key());
    setClusterTraffic(isClusterApi && loops.isClusterTraffic());
    // Sarama sends this version of Kafka 3.9 unasked, and by default ignores a failed commit.
    boolean isLegacyCommit = api.key() == ApiKey.OFFSET_COMMIT && header.apiVersion() == 1;
    Q request =
        ReceivedRequest.readRequest(
            isLegacyCommit ? api.requestCodec()::readForwarded : api.requestCodec()::read,
            header,
            reader,
            new CodecMeter(reservation, loops, CodecMeter.MAX_INLINE_REQUEST_BYTES));
    setClusterTraffic(isClusterApi && ClusterRequests.isFromNode(request, listener, getCaller()));
    if (listener.role() == Role.BROKER && Envelopes.isForwardable(api.key())) {
      reservation.reserve((long) FORWARDING_COPY_COUNT * frame.limit());
    }
    var exchange = new DirectExchange<>(this, route, header, request, frame, reservation);
    responses.addRequest(exchange);
    exchange.dispatch(route.handler());
    return true;
  }

  private void setClusterTraffic(boolean isClusterTraffic) {
    if (isClusterTraffic != loops.isClusterTraffic()) {
      Traffic traffic = listener.traffic();
      memory.moveTo(isClusterTraffic ? traffic.clusterMemory() : traffic.clientMemory());
      loops.setClusterTraffic(isClusterTraffic);
      slot.setClusterTraffic(isClusterTraffic);
    }
  }

  private void requestFlush() {
    if (isReading || (isFlushScheduled && !isPipelining)) {
      return;
    }
    if (!hasUnansweredRequests() && !isDispatching) {
      flush();
    } else if (!isFlushScheduled) {
      // More responses may complete in the current task, and can share one system call.
      isFlushScheduled = true;
      if (isPipelining) {
        schedule(flushTask, MAX_COALESCING_DELAY_MS);
      } else {
        execute(flushTask);
      }
    }
  }

  private void flush() {
    isFlushScheduled = false;
    responses.flush();
  }

  private void resume() {
    pauseCount--;
    dispatchWaiting();
  }

  private void evict() {
    listener.counters().evictedConnections.increment();
    LOG.info(
        "Closing the connection from {} on {}: the node has as many connections as its file descriptors and its heap allow",
        channel.remoteAddress(),
        listener.endpoint().listenerName());
    close();
  }

  void fail(Throwable cause) {
    if (cause instanceof MemoryLimitException && !channel.isOpen()) {
      return;
    }
    if (cause instanceof MalformedInputException || cause instanceof MemoryLimitException) {
      NetworkCounters counters = listener.counters();
      (cause instanceof MemoryLimitException
              ? counters.evictedConnections
              : counters.malformedRequests)
          .increment();
      LOG.info(
          "Closing the connection from {} on {}: {}",
          channel.remoteAddress(),
          listener.endpoint().listenerName(),
          cause.getMessage());
      // The responses to earlier requests are still delivered, as far as the socket takes them.
      flush();
    } else if (cause instanceof IOException
        || cause instanceof DecoderException
        || cause instanceof UncheckedIOException) {
      LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    } else if (cause instanceof Error) {
      Futures.reportUncaught(cause);
    } else {
      LOG.error("Closing the connection from {}: a handler failed", channel.remoteAddress(), cause);
    }
    close();
  }

  private void release() {
    timeouts.cancel();
    input.reset();
    slot.remove();
    dropWaitingFrames(_ -> true);
    List<ConnectionMemory.Reservation> abandoned = responses.close();
    memory.close();
    if (memory.isCharged() && !abandoned.isEmpty() && !eventLoop().isShuttingDown()) {
      schedule(() -> abandoned.forEach(held -> held.close(0)), ABANDONED_REQUEST_TIMEOUT_MS);
    }
    closure.trySuccess();
  }
}
