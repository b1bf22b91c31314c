package io.towline.network.transport.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.towline.network.transport.channel.FrameReader;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.protocol.ApiKey;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The received frames of one connection, and the decision when each may be handled. All state
 * belongs to the connection's event loop.
 *
 * <p>Reading stops while a received frame cannot be handled yet, so a connection holds at most one
 * read's worth of waiting frames, plus its unanswered requests.
 *
 * <p>The client's close ends the connection, but only after its Produce requests with {@code
 * acks=0} are handled, since it counts those as sent. It may have retried any other request
 * elsewhere.
 */
final class RequestQueue {
  /** After handling pipelined requests for this long, a connection lets the others run. */
  private static final long MAX_TURN_NANOS = MILLISECONDS.toNanos(1);

  private static final int MAX_READ_AHEAD_FRAMES = 1_000;

  private final ServerConnection connection;
  private final Channel channel;
  private final ResponseQueue responses;
  private final ConnectionMemory memory;
  private final RequestDispatcher dispatcher;
  private final LoopAssignment loops;
  private final FrameReader input;
  private final ArrayDeque<ByteBuffer> waitingFrames = new ArrayDeque<>(2);
  private boolean isReading;
  private boolean isDispatching;
  private boolean isPipelining;
  private volatile boolean isInputClosed;
  private long receivedFrameCount;
  private int turnRequestCount;
  private long turnStartNanos;

  /** The number of throttles and pending closes that suspend request handling. */
  private int pauseCount;

  private @Nullable Runnable nextRequestListener;
  private @Nullable Runnable backlogListener;

  RequestQueue(
      ServerConnection connection,
      Channel channel,
      ResponseQueue responses,
      ConnectionMemory memory,
      RequestDispatcher dispatcher) {
    this.connection = connection;
    this.channel = channel;
    this.responses = responses;
    this.memory = memory;
    this.dispatcher = dispatcher;
    loops = connection.getLoops();
    input = new FrameReader(new RequestFrameBuffer(channel.alloc(), memory));
  }

  boolean isReading() {
    return isReading;
  }

  boolean isDispatching() {
    return isDispatching;
  }

  boolean isPipelining() {
    return isPipelining;
  }

  /** Thread-safe. */
  boolean isInputClosed() {
    return isInputClosed;
  }

  boolean isReceivingLargeFrame() {
    // A handler that has paused the connection relies on the order of this event loop's timers.
    return input.getIncompleteFrameSize() > CodecMeter.MAX_INLINE_REQUEST_BYTES && pauseCount == 0;
  }

  long getRequestIndex() {
    return receivedFrameCount - waitingFrames.size() - 1;
  }

  int getWaitingCount() {
    return waitingFrames.size();
  }

  void setNextRequestListener(Runnable listener) {
    nextRequestListener = listener;
  }

  void readAhead(Runnable overflowListener) {
    backlogListener = overflowListener;
  }

  void allowPipelining() {
    isPipelining = true;
  }

  void pause() {
    pauseCount++;
  }

  void resume() {
    pauseCount--;
    dispatchWaiting();
  }

  void readFrames(ByteBuf bytes) {
    isReading = true;
    while (bytes.isReadable() && channel.isOpen()) {
      ByteBuffer frame = input.readFrame(bytes, connection.getIdentity().getMaxFrameBytes());
      if (frame != null && (!isInputClosed || OneWayRequests.isOneWayFrame(frame))) {
        waitingFrames.add(frame);
        receivedFrameCount++;
        dispatchWaiting();
      }
    }
  }

  void completeRead() {
    isReading = false;
    turnRequestCount = 0;
  }

  /** From now on, handles only the requests that have no response. */
  void closeInput() {
    isInputClosed = true;
    dropWaitingFrames(frame -> !OneWayRequests.isOneWayFrame(frame));
  }

  void clear() {
    input.reset();
    dropWaitingFrames(_ -> true);
  }

  /** Handles the requests that have waited for a response. */
  void scheduleDispatch() {
    if ((!waitingFrames.isEmpty() || isInputClosed) && !isDispatching) {
      // The caller may be inside another handler's state machine, so it must not be re-entered.
      connection.execute(this::dispatchWaiting);
    }
  }

  boolean hasOneWayRequests() {
    return connection.isAuthenticated()
        && (responses.hasOneWayRequests()
            || waitingFrames.stream().anyMatch(OneWayRequests::isOneWayFrame));
  }

  private void dropWaitingFrames(Predicate<ByteBuffer> isDropped) {
    waitingFrames.stream()
        .filter(isDropped)
        .forEach(frame -> memory.release(RequestFrameBuffer.getHeldBytes(frame.limit())));
    waitingFrames.removeIf(isDropped);
  }

  void dispatchWaiting() {
    isDispatching = true;
    try {
      notifyOfNextRequest();
      while (!waitingFrames.isEmpty() && canDispatch(waitingFrames.getFirst()) && continueTurn()) {
        backlogListener = null;
        nextRequestListener = null;
        ByteBuffer frame = waitingFrames.removeFirst();
        if (!dispatcher.tryDispatch(frame)) {
          waitingFrames.addFirst(frame);
          loops.runBulkTask(() -> {});
        }
        notifyOfNextRequest();
      }
    } catch (RuntimeException e) {
      connection.fail(e);
    } finally {
      isDispatching = false;
      turnRequestCount = isReading ? turnRequestCount : 0;
    }

    if (backlogListener != null && waitingFrames.size() >= MAX_READ_AHEAD_FRAMES) {
      backlogListener.run();
      backlogListener = null;
    }
    boolean isReadingAhead = backlogListener != null && responses.hasUnansweredRequests();
    // Netty closes a channel that resumes reading after the end of its input.
    boolean shouldRead = (waitingFrames.isEmpty() || isReadingAhead) && !isInputClosed;
    if (isInputClosed && !hasOneWayRequests()) {
      connection.close();
    } else if (channel.config().isAutoRead() != shouldRead) {
      channel.config().setAutoRead(shouldRead);
    }
  }

  private void notifyOfNextRequest() {
    if (nextRequestListener != null
        && !waitingFrames.isEmpty()
        && responses.hasUnansweredRequests()) {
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
    if (!responses.hasUnansweredRequests()) {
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
        ? responses.canPipeline(apiId, connection.getListener().options().maxPipelinedRequests())
        : apiId == ApiKey.LEAVE_GROUP.id() && responses.canPipelineLeave();
  }

  /** Returns false, and resumes after the next poll, if this connection's time slice has ended. */
  private boolean continueTurn() {
    // Most turns have one request, which then costs no clock read.
    if (++turnRequestCount == 2) {
      turnStartNanos = System.nanoTime();
    } else if (turnRequestCount > 2 && System.nanoTime() - turnStartNanos > MAX_TURN_NANOS) {
      connection.throttle(0);
      return false;
    }
    return true;
  }
}
