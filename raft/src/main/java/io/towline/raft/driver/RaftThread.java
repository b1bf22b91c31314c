package io.towline.raft.driver;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftListener;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.fanout.FanOut;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The event loop that owns the consensus core and the voters' connections.
 *
 * <p>Inputs that arrive together share one {@link QuorumReplica#poll}, which runs after the loop
 * has read its sockets. That is the only batching on the commit path: there is no linger timer.
 */
final class RaftThread implements FanOut.VoterPath {
  private static final long MAX_LISTENER_QUEUED_BYTES = 16 << 20;
  private static final long PAUSED_DELIVERY_POLL_MS = 5;

  private final EventLoop eventLoop;
  private final Runnable pollListener;
  private final Runnable pollTask = this::poll;
  private final CompletableFuture<Void> shutdownFuture = new CompletableFuture<>();
  private final List<Consumer<QuorumReplica>> earlyInputs = new ArrayList<>();
  private @Nullable QuorumReplica replica;
  private @Nullable ScheduledFuture<?> timer;
  private LongSupplier queuedBytes = () -> 0;
  private long timerDeadlineMs = Long.MAX_VALUE;
  private boolean isInsideReplica;
  private boolean isPollQueued;

  /**
   * Creates a thread that holds its inputs, one for each connection at most, until {@link #start}.
   */
  RaftThread(EventLoop eventLoop, Runnable pollListener) {
    this.eventLoop = eventLoop;
    this.pollListener = pollListener;
  }

  @Override
  public EventLoop eventLoop() {
    return eventLoop;
  }

  /** Creates the replica on this thread, and returns after its first poll. */
  void start(RaftListener listener, Supplier<QuorumReplica> factory) {
    CompletableFuture.runAsync(
            () -> {
              queuedBytes = listener::getQueuedBytes;
              replica = factory.get();
              earlyInputs.forEach(this::callReplica);
              earlyInputs.clear();
              poll();
            },
            eventLoop)
        .join();
  }

  @Override
  public void submitRequest(Exchange<?, ?> exchange) {
    submit(current -> current.handleRequest(new ExchangeRequest<>(exchange)));
  }

  /** Passes an input to the replica. Thread-safe; inputs from one other thread keep their order. */
  void submit(Consumer<QuorumReplica> input) {
    if (eventLoop.inEventLoop() && !isInsideReplica) {
      applyInput(input);
    } else if (!shutdownFuture.isDone()) {
      eventLoop.execute(() -> applyInput(input));
    }
  }

  /** Hands over any leadership, and returns once the replica takes no more inputs. */
  void stop() {
    eventLoop.execute(() -> {
      if (replica == null) {
        shutdownFuture.complete(null);
      }
      applyInput(QuorumReplica::beginShutdown);
    });
    shutdownFuture.join();
  }

  private void applyInput(Consumer<QuorumReplica> input) {
    if (replica == null && !shutdownFuture.isDone()) {
      earlyInputs.add(input);
    }
    callReplica(input);
    queuePoll();
  }

  private void queuePoll() {
    if (!isPollQueued && replica != null) {
      isPollQueued = true;
      eventLoop.execute(pollTask);
    }
  }

  private void poll() {
    isPollQueued = false;
    callReplica(this::pollReplica);
  }

  private void pollReplica(QuorumReplica current) {
    boolean isListenerBehind = queuedBytes.getAsLong() > MAX_LISTENER_QUEUED_BYTES;
    current.setDeliveryPaused(isListenerBehind);
    long deadlineMs = current.poll();
    if (isListenerBehind) {
      deadlineMs = Math.min(deadlineMs, MonotonicClock.getMs() + PAUSED_DELIVERY_POLL_MS);
    }
    pollListener.run();
    if (current.isShutdownComplete()) {
      detachReplica();
    } else if (deadlineMs < timerDeadlineMs) {
      // A later deadline keeps the timer: one early poll costs less than rescheduling per input.
      cancelTimer();
      timerDeadlineMs = deadlineMs;
      long delayMs = deadlineMs - Math.min(deadlineMs, MonotonicClock.getMs());
      timer = eventLoop.schedule(this::handleTimer, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private void handleTimer() {
    timer = null;
    timerDeadlineMs = Long.MAX_VALUE;
    queuePoll();
  }

  private void callReplica(Consumer<QuorumReplica> call) {
    if (replica == null) {
      return;
    }
    isInsideReplica = true;
    try {
      replica.setTime(MonotonicClock.getMs(), System.currentTimeMillis());
      call.accept(replica);
    } catch (RuntimeException | Error e) {
      // An event loop would log the exception and continue with partial state.
      Futures.reportUncaught(e);
      detachReplica();
    } finally {
      isInsideReplica = false;
    }
  }

  private void detachReplica() {
    replica = null;
    cancelTimer();
    shutdownFuture.complete(null);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
