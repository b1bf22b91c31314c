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
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeMap;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Futures;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.protocol.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection: passes its channel's events and its handlers' calls to the parts that
 * read, dispatch and answer requests. All state belongs to the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures close the channel, which is observed.
final class ServerConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

  /** A handler may drop the request of a closed connection without answering it. */
  private static final int ABANDONED_REQUEST_TIMEOUT_MS = 30_000;

  private final EpollSocketChannel channel;
  private final ListenerContext listener;

  /** Completes when {@link #isOpen} becomes false. */
  private final ChannelPromise closure;

  private final RequestQueue requests;
  private final FlushScheduler flushes;
  private final ResponseQueue responses;
  private final ConnectionMemory memory;
  private final ConnectionSlots.Slot slot;
  private final LoopAssignment loops;
  private final ConnectionIdentity identity;
  private final ConnectionTimeouts timeouts;
  private final long openTimeMs = NANOSECONDS.toMillis(System.nanoTime());
  private volatile boolean hasReceivedFin;

  ServerConnection(EpollSocketChannel channel, ListenerContext listener) {
    this.channel = channel;
    this.listener = listener;
    closure = channel.newPromise();
    channel.config().setAllowHalfClosure(true);
    Traffic traffic = listener.traffic();
    memory =
        new ConnectionMemory(
            traffic.clientMemory(),
            traffic.largeBatchMemory(),
            reason -> execute(() -> fail(reason)));
    slot =
        traffic
            .slots()
            .addConnection(channel.remoteAddress().getAddress(), () -> execute(this::evict));
    responses = new ResponseQueue(channel, listener.security().tls() != null, memory);
    loops = new LoopAssignment(this, channel, traffic);
    identity = new ConnectionIdentity(this, channel.remoteAddress().getAddress(), listener);
    timeouts = new ConnectionTimeouts(this, listener.options());
    requests =
        new RequestQueue(
            this, channel, responses, memory, new RequestDispatcher(this, responses, memory, slot));
    flushes =
        new FlushScheduler(
            this, requests, responses, new SendProgress(channel, memory, this::schedule));
  }

  ListenerContext getListener() {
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
    identity.start();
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
      // After a reset, exceptionCaught has ended the connection.
      if (event instanceof ChannelInputShutdownEvent && isOpen()) {
        hasReceivedFin = true;
      }
      handleEndOfInput();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    slot.recordActivity();
    try {
      requests.readFrames(bytes);
    } finally {
      bytes.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // Unlike channelRead, this also follows the bytes of a TLS handshake.
    timeouts.recordActivity();
    requests.completeRead();
    flushes.flush();
    if (requests.isReceivingLargeFrame() && !loops.isMoving()) {
      loops.runBulkTask(() -> {});
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // This may be called from within a flush, which would ignore a nested one.
      execute(requests::dispatchWaiting);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A client that closes with unread bytes, such as a TLS session ticket, resets the connection.
    if (cause instanceof IOException && requests.hasOneWayRequests()) {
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
    return !requests.isInputClosed() && channel.isOpen();
  }

  @Override
  public CompletableFuture<Boolean> confirmOpen() {
    var result = new CompletableFuture<Boolean>();
    // An event loop polls its sockets before it runs a timer that one of its tasks has scheduled.
    execute(() -> schedule(() -> result.complete(isOpen()), 0));
    return result;
  }

  @Override
  public boolean hasReceivedFin() {
    return hasReceivedFin;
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
    requests.setNextRequestListener(requestListener);
  }

  @Override
  public void readAhead(Runnable overflowListener) {
    requests.readAhead(overflowListener);
  }

  @Override
  public void allowPipelining() {
    requests.allowPipelining();
  }

  @Override
  public long getRequestIndex() {
    return requests.getRequestIndex();
  }

  @Override
  public int getWaitingRequestCount() {
    return requests.getWaitingCount();
  }

  @Override
  public void throttle(int durationMs) {
    if (!eventLoop().inEventLoop()) {
      execute(() -> throttle(durationMs));
      return;
    }
    requests.pause();
    ScheduledFuture<?> timer = schedule(requests::resume, durationMs);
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

  @Override
  public <T> void pauseUntil(
      CompletableFuture<T> result, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    if (!eventLoop().inEventLoop()) {
      execute(() -> pauseUntil(result, handler));
      return;
    }
    requests.pause();
    Futures.handleResult(
        result,
        (value, failure) ->
            execute(() -> {
              try {
                handler.accept(value, failure);
                requests.resume();
              } catch (RuntimeException e) {
                fail(e);
              }
            }));
  }

  /** Handles no further request; after {@code delayMs}, runs {@code lastReply} and closes. */
  void closeAfter(long delayMs, Runnable lastReply) {
    requests.pause();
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
      flushes.requestFlush();
    }
  }

  /** Runs {@code task} once all responses so far are written, or the connection has closed. */
  void runWhenWritten(Runnable task) {
    responses.addWriteListener(task);
    flushes.requestFlush();
  }

  void continueAfterMove() {
    writeCompleted();
    requests.dispatchWaiting();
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
      flushes.requestFlush();
    }
    requests.scheduleDispatch();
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
    if (!requests.hasOneWayRequests()) {
      close();
    } else if (!requests.isInputClosed()) {
      requests.closeInput();
      responses.discardOutput();
      closure.trySuccess();
      execute(requests::dispatchWaiting);
    }
  }

  private void evict() {
    ConnectionFailures.reportEviction(channel, listener);
    close();
  }

  void fail(Throwable cause) {
    if (cause instanceof MemoryLimitException && !channel.isOpen()) {
      return;
    }
    ConnectionFailures.reportFailure(channel, listener, cause);
    if (ConnectionFailures.isRefusal(cause)) {
      // The responses to earlier requests are still delivered, as far as the socket takes them.
      flushes.flush();
    }
    close();
  }

  private void release() {
    timeouts.cancel();
    slot.remove();
    requests.clear();
    List<ConnectionMemory.Reservation> abandoned = responses.close();
    memory.close();
    if (memory.isCharged() && !abandoned.isEmpty() && !eventLoop().isShuttingDown()) {
      schedule(() -> abandoned.forEach(held -> held.close(0)), ABANDONED_REQUEST_TIMEOUT_MS);
    }
    closure.trySuccess();
  }
}
