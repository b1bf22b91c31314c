package io.towline.broker.latency;

import java.util.function.BooleanSupplier;

/**
 * Tells CPU contention from a slow disk or link, neither of which delays an event loop's timer. The
 * timer shows pauses, container limits and the loop's own backlog. It understates competing
 * processes and a hypervisor's contention, which the machine's {@link ProcessorCounters} show.
 */
final class CpuContention {
  /** A shorter delay is normal on a busy broker, and cannot add up to an overdue record. */
  private static final long MIN_DELAY_MS = 8;

  /** One pause must not count as contention. */
  private static final long MAX_COUNTED_DELAY_MS = 100;

  /** A tenth of {@link RecentDuration#DECAY_MS}. */
  private static final double CPU_BOUND_DELAY_MS = 300;

  private static final long MACHINE_CHECK_INTERVAL_MS = 1_000;

  private final RecentDuration recentDelay;
  private final BooleanSupplier contentionCheck;
  private long nextMachineCheckMs = Long.MIN_VALUE;
  private long cpuBoundUntilMs = Long.MIN_VALUE;

  CpuContention(BooleanSupplier contentionCheck, long nowMs) {
    this.contentionCheck = contentionCheck;
    recentDelay = new RecentDuration(nowMs);
  }

  /** Adds a timer that has run {@code delayMs} after its deadline. */
  void addSample(long delayMs, long nowMs) {
    boolean isContended = false;
    if (delayMs >= MIN_DELAY_MS) {
      recentDelay.addMs(Math.min(delayMs, MAX_COUNTED_DELAY_MS), nowMs);
      isContended = recentDelay.getMs(nowMs) > CPU_BOUND_DELAY_MS;
    }
    if (nowMs >= nextMachineCheckMs) {
      nextMachineCheckMs = nowMs + MACHINE_CHECK_INTERVAL_MS;
      isContended |= contentionCheck.getAsBoolean();
    }
    if (isContended) {
      cpuBoundUntilMs = nowMs + LatencyMonitor.RECOVERY_MS;
    }
  }

  /** Returns whether leaders may find this broker slow because of recent CPU contention. */
  boolean isCpuBound(long nowMs) {
    return nowMs < cpuBoundUntilMs;
  }
}
