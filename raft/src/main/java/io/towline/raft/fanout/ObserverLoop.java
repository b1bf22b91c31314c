package io.towline.raft.fanout;

import io.netty.channel.EventLoop;
import io.towline.raft.MonotonicClock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The parked fetches of one fan-out thread. Only {@link #wake} and {@link #answerOrPark} are
 * thread-safe.
 */
final class ObserverLoop {
  /** Answers a fetch if the current view allows it. */
  @FunctionalInterface
  interface Responder {
    /** Returns false if {@code fetch} must stay parked, which requires {@code canWait}. */
    boolean tryAnswer(PendingFetch fetch, boolean canWait);
  }

  /** Long polls expire together in steps of this size, so that an idle loop rarely wakes. */
  private static final long EXPIRY_STEP_MS = 10;

  private final EventLoop eventLoop;
  private final Responder responder;
  private final AtomicBoolean isWakeQueued = new AtomicBoolean();
  private final ArrayDeque<PendingFetch> parkedFetches = new ArrayDeque<>();
  private long timerDeadlineMs = Long.MAX_VALUE;

  ObserverLoop(EventLoop eventLoop, Responder responder) {
    this.eventLoop = eventLoop;
    this.responder = responder;
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  /**
   * Answers {@code fetch} now or after a later {@link #wake}, and at its deadline at the latest.
   */
  void answerOrPark(PendingFetch fetch) {
    if (eventLoop.inEventLoop()) {
      process(fetch, MonotonicClock.getMs());
    } else {
      eventLoop.execute(() -> process(fetch, MonotonicClock.getMs()));
    }
  }

  /** Reconsiders every parked fetch. Calls that arrive while one is queued share it. */
  void wake() {
    if (!isWakeQueued.getAndSet(true)) {
      eventLoop.execute(() -> {
        isWakeQueued.set(false);
        processParkedFetches();
      });
    }
  }

  private void processParkedFetches() {
    long nowMs = MonotonicClock.getMs();
    for (int count = parkedFetches.size(); count > 0; count--) {
      process(parkedFetches.removeFirst(), nowMs);
    }
  }

  private void process(PendingFetch fetch, long nowMs) {
    if (!fetch.exchange().connection().isOpen()) {
      fetch.exchange().closeConnection();
    } else if (!responder.tryAnswer(fetch, nowMs < fetch.deadlineMs())) {
      parkedFetches.addLast(fetch);
      scheduleExpiry(fetch.deadlineMs(), nowMs);
    }
  }

  private void scheduleExpiry(long deadlineMs, long nowMs) {
    long roundedMs = Math.ceilDiv(deadlineMs, EXPIRY_STEP_MS) * EXPIRY_STEP_MS;
    if (roundedMs < timerDeadlineMs) {
      timerDeadlineMs = roundedMs;
      var _ =
          eventLoop.schedule(
              () -> expireFetches(roundedMs), roundedMs - nowMs, TimeUnit.MILLISECONDS);
    }
  }

  private void expireFetches(long deadlineMs) {
    if (deadlineMs == timerDeadlineMs) {
      timerDeadlineMs = Long.MAX_VALUE;
      processParkedFetches();
    }
  }
}
