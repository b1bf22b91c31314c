package io.towline.raft.fanout;

import java.util.function.LongSupplier;

/**
 * Lets a fan-out thread yield its processor between replies, for a bounded share of its time.
 *
 * <p>Linux may queue a waking thread of the commit path behind a round of replies and not preempt
 * the round. A yield ends that wait, and costs one system call if nothing waits. On busy processors
 * each yield loses a whole time slice, hence the bound. See journal/commit-latency.md.
 */
final class YieldBudget {
  /** The thread spends at most one part in this many waiting after a yield. */
  private static final int TIME_SHARE_DIVISOR = 20;

  /** Unused time is saved up for this long. */
  private static final long MAX_CREDIT_NANOS = 40_000_000;

  private final LongSupplier nanoClock;
  private final Runnable yieldAction;
  private long nextYieldNanos;

  YieldBudget(LongSupplier nanoClock, Runnable yieldAction) {
    this.nanoClock = nanoClock;
    this.yieldAction = yieldAction;
    nextYieldNanos = nanoClock.getAsLong();
  }

  void yieldIfAllowed() {
    long startNanos = nanoClock.getAsLong();
    long creditNanos = Math.min(startNanos - nextYieldNanos, MAX_CREDIT_NANOS);
    if (creditNanos >= 0) {
      yieldAction.run();
      long waitNanos = nanoClock.getAsLong() - startNanos;
      nextYieldNanos = startNanos - creditNanos + waitNanos * TIME_SHARE_DIVISOR;
    }
  }
}
