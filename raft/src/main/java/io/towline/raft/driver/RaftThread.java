package io.towline.raft.driver;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.MetadataPriority;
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
 * The event loop that runs the consensus core, its timers and the voters' connections. It never
 * calls the disk.
 *
 * <p>Inputs that arrive together share one {@link QuorumReplica#poll}, which runs after the loop
 * has read its sockets. That is the only batching on the commit path: there is no linger timer.
 *
 * <p>The mutable fields are confined to the loop.
 */
final class RaftThread implements FanOut.VoterPath {
  private static final long MAX_LISTENER_QUEUED_BYTES = 16 << 20;
  private static final long PAUSED_DELIVERY_POLL_MS = 5;

  private final EventLoop eventLoop;
  private final DiskThread diskThread;
  private final Runnable pollListener;
  private final Runnable pollTask = this::poll;
  private final CompletableFuture<Void> shutdownFuture = new CompletableFuture<>();
  private final List<Consumer<QuorumReplica>> earlyInputs = new ArrayList<>();
  private @Nullable QuorumReplica replica;
  private @Nullable ScheduledFuture<?> timer;
  private LongSupplier queuedBytes = () -> 0;
  private long timerDeadlineMs = Long.MAX_VALUE;
  private boolean isPollQueued;

  /** The replica is not reentrant, so an input that one of its effects submits is queued. */
  private boolean isCallingReplica;

  /**
   * Creates a thread that holds its inputs, one for each connection at most, until {@link #start}.
   */
  RaftThread(EventLoop eventLoop, DiskThread diskThread, Runnable pollListener) {
    this.eventLoop = eventLoop;
    this.diskThread = diskThread;
    this.pollListener = pollListener;
  }

  @Override
  public void adoptConnection(Connection connection) {
    connection.moveTo(eventLoop);
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  /** Creates the replica on this thread, and returns after its first poll. */
  void start(RaftListener listener, Supplier<QuorumReplica> factory) {
    diskThread.start();
    CompletableFuture.runAsync(() -> attachReplica(listener, factory), eventLoop).join();
  }

  @Override
  public void submitRequest(Exchange<?, ?> exchange) {
    submit(current -> current.handleRequest(new ExchangeRequest<>(exchange)));
  }

  void resign(int epoch) {
    submit(current -> current.resign(epoch));
  }

  /** Passes an input to the replica. Thread-safe; inputs from one other thread keep their order. */
  void submit(Consumer<QuorumReplica> input) {
    if (eventLoop.inEventLoop() && !isCallingReplica) {
      applyInput(input);
    } else if (!shutdownFuture.isDone()) {
      eventLoop.execute(() -> applyInput(input));
    }
  }

  /** Returns once the view shows every input that the replica has received. */
  void waitUntilPolled() {
    CompletableFuture.runAsync(() -> callReplica(this::pollReplica), eventLoop).join();
  }

  /** Hands over any leadership, and returns once the loop no longer uses the replica. */
  void stop() {
    eventLoop.execute(this::beginShutdown);
    shutdownFuture.join();
  }

  private void attachReplica(RaftListener listener, Supplier<QuorumReplica> factory) {
    MetadataPriority.applyToCurrentThread();
    queuedBytes = listener::getQueuedBytes;
    replica = factory.get();
    earlyInputs.forEach(this::callReplica);
    earlyInputs.clear();
    poll();
  }

  private void beginShutdown() {
    if (replica == null) {
      shutdownFuture.complete(null);
    }
    applyInput(QuorumReplica::beginShutdown);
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
    deadlineMs = Math.min(deadlineMs, diskThread.submitDueTasks(MonotonicClock.getMs()));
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
    timerDeadlineMs = Long.MAX_VALUE;
    queuePoll();
  }

  private void callReplica(Consumer<QuorumReplica> call) {
    if (replica == null) {
      return;
    }
    isCallingReplica = true;
    try {
      replica.setTime(MonotonicClock.getMs(), System.currentTimeMillis());
      call.accept(replica);
    } catch (RuntimeException | Error e) {
      // An event loop would log the exception and continue with partial state.
      Futures.reportUncaught(e);
      detachReplica();
    } finally {
      isCallingReplica = false;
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
