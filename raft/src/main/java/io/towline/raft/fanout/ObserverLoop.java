package io.towline.raft.fanout;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The waiting fetches of one fan-out thread: parked ones wait for records, and throttled ones for
 * the {@link SendBudget}. Only {@link #wake}, {@link #submit} and the setter are thread-safe.
 */
final class ObserverLoop {
  /** Answers fetches from the current view. */
  interface Responder {
    /**
     * Answers {@code fetch} if it can.
     *
     * @param canWait false once the fetch must not stay parked
     * @param budget counts the records that are sent; null if it has no capacity for any
     */
    Outcome tryAnswer(PendingFetch fetch, boolean canWait, @Nullable SendBudget budget);

    /** Answers without the records that the budget had no capacity for. */
    void answerWithoutRecords(PendingFetch fetch);
  }

  /** The state of a fetch after an attempt to answer it. */
  enum Outcome {
    ANSWERED,
    PARKED,
    THROTTLED
  }

  /** Long polls expire together in steps of this size, so that an idle loop rarely wakes. */
  private static final long EXPIRY_STEP_MS = 10;

  /** With the usual 500 ms wait, leaves half of an observer's 2 s timeout for the transfer. */
  private static final long MAX_THROTTLE_MS = 500;

  private final FanOutThread thread;
  private final Responder responder;
  private final SendBudget budget;
  private final AtomicBoolean isWakeQueued = new AtomicBoolean();
  private final ArrayDeque<PendingFetch> parkedFetches = new ArrayDeque<>();

  /** Round robin, in which a reply without records does not cost an observer its turn. */
  private final PriorityQueue<PendingFetch> throttledFetches =
      new PriorityQueue<>(Comparator.comparingLong(fetch -> fetch.session().lastReplyIndex));

  private long timerDeadlineMs = Long.MAX_VALUE;
  private boolean isRetryScheduled;

  ObserverLoop(FanOutThread thread, Responder responder, SendBudget budget) {
    this.thread = thread;
    this.responder = responder;
    this.budget = budget;
  }

  void setMinReplyInterval(int intervalMicros) {
    budget.setMinReplyInterval(intervalMicros);
  }

  FanOutThread getThread() {
    return thread;
  }

  /**
   * Answers {@code fetch} now or after a later {@link #wake}, and soon after its deadline at most.
   */
  void submit(PendingFetch fetch) {
    if (!thread.isCurrentThread()) {
      thread.execute(() -> submit(fetch));
      return;
    }
    long nowMs = thread.getNowMs();
    processFetch(fetch, nowMs, throttledFetches.isEmpty() && hasCapacity(nowMs));
    sendThrottledFetches(nowMs);
  }

  /** Reconsiders every parked fetch. Calls that arrive while one is queued share it. */
  void wake() {
    if (!isWakeQueued.getAndSet(true)) {
      thread.execute(() -> {
        isWakeQueued.set(false);
        processParkedFetches();
      });
    }
  }

  private void processParkedFetches() {
    long nowMs = thread.getNowMs();
    for (int count = parkedFetches.size(); count > 0; count--) {
      processFetch(
          parkedFetches.removeFirst(), nowMs, throttledFetches.isEmpty() && hasCapacity(nowMs));
    }
    sendThrottledFetches(nowMs);
  }

  private void processFetch(PendingFetch fetch, long nowMs, boolean canSendRecords) {
    if (!fetch.session().connection.isOpen()) {
      fetch.exchange().closeConnection();
      return;
    }
    switch (responder.tryAnswer(
        fetch, nowMs < fetch.deadlineMs(), canSendRecords ? budget : null)) {
      case ANSWERED -> {}
      case THROTTLED -> throttledFetches.add(fetch);
      case PARKED -> {
        parkedFetches.addLast(fetch);
        scheduleExpiry(fetch.deadlineMs(), nowMs);
      }
    }
  }

  private void sendThrottledFetches(long nowMs) {
    while (!throttledFetches.isEmpty() && hasCapacity(nowMs)) {
      processFetch(throttledFetches.remove(), nowMs, true);
    }
    if (!throttledFetches.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      thread.schedule(this::retryThrottledFetches, SendBudget.RETRY_MS);
    }
  }

  private boolean hasCapacity(long nowMs) {
    return budget.hasCapacity(nowMs, parkedFetches.size() + throttledFetches.size());
  }

  private void retryThrottledFetches() {
    isRetryScheduled = false;
    long nowMs = thread.getNowMs();
    for (Iterator<PendingFetch> fetches = throttledFetches.iterator(); fetches.hasNext(); ) {
      PendingFetch fetch = fetches.next();
      if (nowMs >= fetch.deadlineMs() + MAX_THROTTLE_MS) {
        fetches.remove();
        responder.answerWithoutRecords(fetch);
      }
    }
    sendThrottledFetches(nowMs);
  }

  private void scheduleExpiry(long deadlineMs, long nowMs) {
    long roundedMs = Math.ceilDiv(deadlineMs, EXPIRY_STEP_MS) * EXPIRY_STEP_MS;
    if (roundedMs < timerDeadlineMs) {
      timerDeadlineMs = roundedMs;
      thread.schedule(() -> expireFetches(roundedMs), roundedMs - nowMs);
    }
  }

  private void expireFetches(long deadlineMs) {
    if (deadlineMs == timerDeadlineMs) {
      timerDeadlineMs = Long.MAX_VALUE;
      processParkedFetches();
    }
  }
}
