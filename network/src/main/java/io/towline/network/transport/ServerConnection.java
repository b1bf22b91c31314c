package io.towline.network.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeMap;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Futures;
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
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection: hands requests to their handlers and writes the responses in request
 * order. All state belongs to the channel's event loop.
 *
 * <p>Reading stops while a received frame cannot be handled yet, so a connection holds at most one
 * read's worth of waiting frames, plus its unanswered requests.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures close the channel, which is observed.
final class ServerConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final int MAX_PIPELINED_BYTES = 16 << 20;

  private final EpollSocketChannel channel;
  private final Listener listener;
  private final FrameReader input;
  private final FrameWriter output;
  private final MemoryBudget.Account memory;
  private final ConnectionIdentity identity;
  private final ConnectionTimeouts timeouts;
  private final ArrayDeque<ByteBuffer> waitingFrames = new ArrayDeque<>(2);
  private final ArrayDeque<DirectExchange<?, ?>> unanswered = new ArrayDeque<>(2);
  private final Runnable flushTask = this::flush;
  private long unansweredBytes;
  private boolean isReading;
  private boolean isDispatching;
  private boolean needsFlush;
  private boolean isFlushScheduled;

  /** The number of throttles, moves and pending closes that suspend request handling. */
  private int pauseCount;

  private @Nullable EventLoop nextEventLoop;

  ServerConnection(EpollSocketChannel channel, Listener listener) {
    this.channel = channel;
    this.listener = listener;
    input = new FrameReader(listener.options().requestBudget());
    memory = listener.options().requestBudget().openAccount();
    output = new FrameWriter(channel, listener.security().tls() != null);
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
    return !unanswered.isEmpty();
  }

  EventLoop eventLoop() {
    return channel.eventLoop();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    addCloseListener(this::release);
    timeouts.start();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion) {
      identity.completeTlsHandshake(
          completion, context.pipeline().get(SslHandler.class).engine().getSession());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    isReading = true;
    timeouts.recordActivity();
    try {
      while (bytes.isReadable() && isOpen()) {
        ByteBuffer frame = input.readFrame(bytes, identity.getMaxFrameBytes());
        if (frame != null) {
          memory.add(frame.limit());
          waitingFrames.add(frame);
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
    flush();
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
    fail(cause);
  }

  @Override
  public AttributeMap attributes() {
    return channel;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void addCloseListener(Runnable closeListener) {
    channel.closeFuture().addListener(_ -> closeListener.run());
  }

  @Override
  public void moveTo(EventLoop eventLoop) {
    nextEventLoop = eventLoop.equals(eventLoop()) ? null : eventLoop;
  }

  @Override
  public void throttle(int durationMs) {
    if (!eventLoop().inEventLoop()) {
      execute(() -> throttle(durationMs));
      return;
    }
    pauseCount++;
    schedule(this::resume, durationMs);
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
    WireWriter writer = FrameWriter.beginFrame();
    content.accept(writer);
    output.endFrame(writer);
    requestFlush();
  }

  /** Writes the responses whose turn has come, and handles the requests that waited for them. */
  void writeCompleted() {
    try {
      while (!unanswered.isEmpty() && unanswered.getFirst().isComplete()) {
        DirectExchange<?, ?> exchange = unanswered.getFirst();
        exchange.writeTo(output);
        if (!isOpen()) {
          return;
        }
        unanswered.removeFirst();
        unansweredBytes -= exchange.frame().limit();
        memory.subtract(exchange.frame().limit());
        needsFlush = true;
      }
    } catch (RuntimeException e) {
      fail(e);
      return;
    }
    timeouts.recordActivity();
    if (nextEventLoop != null && unanswered.isEmpty()) {
      startMove(nextEventLoop);
    }
    if (needsFlush) {
      requestFlush();
    }
    if (!waitingFrames.isEmpty() && !isDispatching) {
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

  private void dispatchWaiting() {
    isDispatching = true;
    try {
      while (!waitingFrames.isEmpty() && canDispatch(waitingFrames.getFirst())) {
        ByteBuffer frame = waitingFrames.removeFirst();
        if (!dispatch(frame)) {
          memory.subtract(frame.limit());
        }
      }
    } catch (RuntimeException e) {
      fail(e);
    } finally {
      isDispatching = false;
    }
    if (channel.config().isAutoRead() != waitingFrames.isEmpty()) {
      channel.config().setAutoRead(waitingFrames.isEmpty());
    }
  }

  private boolean canDispatch(ByteBuffer frame) {
    if (pauseCount > 0 || !channel.isWritable()) {
      return false;
    }
    // Any other request may depend on the effect of the one before it.
    return unanswered.isEmpty()
        || (frame.limit() >= Short.BYTES
            && frame.getShort(0) == ApiKey.PRODUCE.id()
            && unanswered.getLast().api() == ApiKey.PRODUCE
            && unanswered.size() < listener.options().maxPipelinedRequests()
            && unansweredBytes < MAX_PIPELINED_BYTES
            && !listener.options().requestBudget().isHalfUsed());
  }

  /** Returns whether {@code frame} went to a handler, which holds it until the response. */
  private boolean dispatch(ByteBuffer frame) {
    if (identity.consumeUnframedToken(frame)) {
      return false;
    }
    WireReader reader = ReceivedRequest.createReader(frame);
    RequestHeader header = RequestHeader.read(reader);
    Route<?, ?> route = listener.routes().apply(header.apiKey());
    if (route == null) {
      throw new MalformedInputException(
          "apiKey=%d is not served on this listener".formatted(header.apiKey()));
    }
    return identity.admitRequest(route.api().key()) && dispatch(route, header, reader, frame);
  }

  private <Q extends Request<R>, R extends Response> boolean dispatch(
      Route<Q, R> route, RequestHeader header, WireReader reader, ByteBuffer frame) {
    Api<Q, R> api = route.api();
    if (api.key() == ApiKey.API_VERSIONS
        && !api.requestCodec().supportsVersion(header.apiVersion())) {
      writeFrame(
          writer -> VersionNegotiation.writeUnsupportedVersion(writer, header.correlationId()));
      return false;
    }
    Q request = api.requestCodec().read(reader, header.apiVersion());
    var exchange = new DirectExchange<>(this, api, header, request, frame);
    unanswered.add(exchange);
    unansweredBytes += frame.limit();
    route.requestCount().increment();
    route.handler().accept(exchange);
    return true;
  }

  private void requestFlush() {
    needsFlush = true;
    if (isReading || isFlushScheduled) {
      return;
    }
    if (unanswered.isEmpty() && !isDispatching) {
      flush();
    } else {
      // More responses may complete in the current task, and can share one system call.
      isFlushScheduled = true;
      execute(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (needsFlush) {
      needsFlush = false;
      channel.flush();
    }
  }

  private void startMove(EventLoop target) {
    nextEventLoop = null;
    pauseCount++;
    // Interest in writability does not survive the move, so the output drains first.
    output.addWriteListener(() -> execute(() -> completeMove(target)));
  }

  private void completeMove(EventLoop target) {
    if (isOpen()) {
      channel
          .deregister()
          .addListener(_ -> target.register(channel).addListener(_ -> execute(this::resume)));
    }
  }

  private void resume() {
    pauseCount--;
    dispatchWaiting();
  }

  private void fail(Throwable cause) {
    if (cause instanceof MalformedInputException) {
      listener.counters().malformedRequests.increment();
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
    memory.close();
    waitingFrames.clear();
    while (!unanswered.isEmpty()) {
      DirectExchange<?, ?> exchange = unanswered.removeFirst();
      if (exchange.isComplete()) {
        exchange.discard();
      }
    }
  }
}
