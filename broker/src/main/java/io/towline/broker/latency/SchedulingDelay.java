package io.towline.broker.latency;

/**
 * Tells CPU contention from a slow disk or link, neither of which delays an event loop's timer.
 * Unlike the kernel's counters, the timer also shows stolen time, pauses and the loop's own
 * backlog.
 */
final class SchedulingDelay {
  /** A shorter delay is normal on a busy broker, and cannot add up to an overdue record. */
  private static final long MIN_DELAY_MS = 8;

  /** One pause must not count as contention. */
  private static final long MAX_COUNTED_DELAY_MS = 100;

  /** A tenth of {@link RecentDuration#DECAY_MS}. */
  private static final double CPU_BOUND_DELAY_MS = 300;

  private final RecentDuration recentDelay;
  private long cpuBoundUntilMs = Long.MIN_VALUE;

  SchedulingDelay(long nowMs) {
    recentDelay = new RecentDuration(nowMs);
  }

  /** Adds a timer that has run {@code delayMs} after its deadline. */
  void addSample(long delayMs, long nowMs) {
    if (delayMs >= MIN_DELAY_MS) {
      recentDelay.addMs(Math.min(delayMs, MAX_COUNTED_DELAY_MS), nowMs);
      if (recentDelay.getMs(nowMs) > CPU_BOUND_DELAY_MS) {
        cpuBoundUntilMs = nowMs + LatencyMonitor.RECOVERY_MS;
      }
    }
  }

  /** Returns whether leaders may find this broker slow because of recent CPU contention. */
  boolean isCpuBound(long nowMs) {
    return nowMs < cpuBoundUntilMs;
  }
}
