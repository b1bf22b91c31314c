package io.towline.raft.driver;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftListener;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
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
 * <p>A voter sends its own Fetch requests from a second loop, which reads the records, syncs them
 * and sends the next Fetch without waking another thread. A voter may not fetch while an append is
 * pending, so a stalled sync on that loop delays no vote, timer or acknowledgement. Both loops call
 * the core inside this object's monitor; the sync runs outside it. See journal/commit-latency.md.
 */
final class RaftThread implements FanOut.VoterPath {
  private static final long MAX_LISTENER_QUEUED_BYTES = 16 << 20;
  private static final long PAUSED_DELIVERY_POLL_MS = 5;

  private final EventLoop eventLoop;
  private final EventLoop fetchLoop;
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

  /**
   * Creates a thread that holds its inputs, one for each connection at most, until {@link #start}.
   *
   * @param fetchLoop equal to {@code eventLoop} on a node that cannot vote, and so never syncs
   */
  RaftThread(
      EventLoop eventLoop, EventLoop fetchLoop, DiskThread diskThread, Runnable pollListener) {
    this.eventLoop = eventLoop;
    this.fetchLoop = fetchLoop;
    this.diskThread = diskThread;
    this.pollListener = pollListener;
  }

  @Override
  public EventLoop eventLoop() {
    return eventLoop;
  }

  EventLoop getFetchLoop() {
    return fetchLoop;
  }

  /** Creates the replica on this thread, and returns after its first poll. */
  void start(RaftListener listener, Supplier<QuorumReplica> factory) {
    diskThread.start(result -> submit(current -> handleDiskResult(current, result)));
    CompletableFuture.runAsync(() -> attachReplica(listener, factory), eventLoop).join();
  }

  @Override
  public void submitRequest(Exchange<?, ?> exchange) {
    submit(current -> current.handleRequest(new ExchangeRequest<>(exchange)));
  }

  /** Passes an input to the replica. Thread-safe; inputs from one other thread keep their order. */
  void submit(Consumer<QuorumReplica> input) {
    if (eventLoop.inEventLoop() && !Thread.holdsLock(this)) {
      applyInput(input);
    } else if (!shutdownFuture.isDone()) {
      eventLoop.execute(() -> applyInput(input));
    }
  }

  /** Passes the outcome of an outbound request to the replica, on the loop that received it. */
  void submitOutcome(Consumer<QuorumReplica> input) {
    if (fetchLoop.inEventLoop() && !eventLoop.inEventLoop() && !Thread.holdsLock(this)) {
      callReplica(input);
      Futures.tryExecute(fetchLoop, this::pollAndSync);
    } else {
      submit(input);
    }
  }

  /** Returns once the view shows every input that the replica has received. */
  void waitUntilPolled() {
    CompletableFuture.runAsync(() -> callReplica(this::pollAndSubmit), eventLoop).join();
  }

  /** Hands over any leadership, and returns once neither loop uses the replica or the disk. */
  void stop() {
    eventLoop.execute(this::beginShutdown);
    shutdownFuture.join();
    CompletableFuture.runAsync(() -> {}, fetchLoop).join();
  }

  private synchronized void attachReplica(RaftListener listener, Supplier<QuorumReplica> factory) {
    queuedBytes = listener::getQueuedBytes;
    replica = factory.get();
    earlyInputs.forEach(this::callReplica);
    earlyInputs.clear();
    poll();
  }

  private synchronized void beginShutdown() {
    if (replica == null) {
      shutdownFuture.complete(null);
    }
    applyInput(QuorumReplica::beginShutdown);
  }

  private synchronized void applyInput(Consumer<QuorumReplica> input) {
    if (replica == null && !shutdownFuture.isDone()) {
      earlyInputs.add(input);
    }
    callReplica(input);
    queuePoll();
  }

  private void handleDiskResult(QuorumReplica current, DiskResult result) {
    diskThread.recordResult(result);
    current.handleDiskResult(result);
  }

  private void queuePoll() {
    if (!isPollQueued && replica != null) {
      isPollQueued = true;
      eventLoop.execute(pollTask);
    }
  }

  private void poll() {
    isPollQueued = false;
    callReplica(this::pollAndSubmit);
  }

  /** Polls on the fetch loop, and runs the resulting appends there if the disk thread is idle. */
  private void pollAndSync() {
    var appends = new ArrayList<DiskTask>(1);
    callReplica(current -> {
      pollReplica(current);
      appends.addAll(diskThread.takePendingAppends());
      diskThread.submitPendingTasks();
    });
    if (appends.isEmpty()) {
      return;
    }
    try {
      DiskResult result = diskThread.executeTasks(appends);
      synchronized (this) {
        diskThread.recordResult(result);
        callReplica(current -> current.handleDiskResult(result));
        callReplica(this::pollAndSubmit);
      }
    } catch (RuntimeException | Error e) {
      // Without a result, the core acknowledges nothing more and no further disk task runs.
      Futures.reportUncaught(e);
    }
  }

  private void pollAndSubmit(QuorumReplica current) {
    pollReplica(current);
    diskThread.submitPendingTasks();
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

  private synchronized void handleTimer() {
    // The fetch loop may have replaced this timer after it began to run.
    cancelTimer();
    timerDeadlineMs = Long.MAX_VALUE;
    queuePoll();
  }

  private synchronized void callReplica(Consumer<QuorumReplica> call) {
    if (replica == null) {
      return;
    }
    try {
      replica.setTime(MonotonicClock.getMs(), System.currentTimeMillis());
      call.accept(replica);
    } catch (RuntimeException | Error e) {
      // An event loop would log the exception and continue with partial state.
      Futures.reportUncaught(e);
      detachReplica();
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
