package io.towline.broker.lifecycle;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.concurrent.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * The forward steps of the local wall clock, found by comparing it with the monotonic one. A step
 * may be wrong, so it ages only data whose timestamp is from the stepped clock. Thread-safe.
 */
final class ClockSteps {
  /** A smaller increase of the offset continues the current period. */
  private static final long MIN_STEP_MS = 1_000;

  /** A producer's clock may be this far ahead, or by the retention period if that is less. */
  private static final long MAX_SKEW_MS = 3_600_000;

  private static final int MAX_PERIOD_COUNT = 64;

  /** Until the monotonic time {@code endMs}, the wall clock was {@code offsetMs} ahead of it. */
  private record Period(long offsetMs, long endMs) {}

  private final Scheduler scheduler;

  /** In ascending order of both fields. The last one is the current period. */
  @GuardedBy("this")
  private final List<Period> periods = new ArrayList<>();

  ClockSteps(Scheduler scheduler) {
    this.scheduler = scheduler;
    readClocks();
  }

  /**
   * Returns the wall clock by which data with {@code timestampMs} ages. It omits the forward steps
   * of the last {@code retentionMs}, and those without which that timestamp is not in the future.
   */
  synchronized long getTimeMs(long retentionMs, long timestampMs) {
    long nowMs = readClocks();
    long skewMs = Math.clamp(retentionMs, 0, MAX_SKEW_MS);
    int index = 0;
    while (index < periods.size() - 1
        && nowMs - periods.get(index).endMs() > retentionMs
        && timestampMs > nowMs + periods.get(index).offsetMs() + skewMs) {
      index++;
    }
    return nowMs + periods.get(index).offsetMs();
  }

  /** Updates the periods, and returns the monotonic time. */
  private synchronized long readClocks() {
    // A pause between the two reads looks like a forward step, which the next call reverts.
    long nowMs = scheduler.getNowMs();
    long offsetMs = scheduler.getWallClockMs() - nowMs;
    if (!periods.isEmpty()) {
      // A step since the last call may have happened just now.
      periods.add(new Period(periods.removeLast().offsetMs(), nowMs));
    }
    periods.removeIf(period -> period.offsetMs() > offsetMs);
    if (periods.isEmpty() || offsetMs - periods.getLast().offsetMs() >= MIN_STEP_MS) {
      periods.add(new Period(offsetMs, nowMs));
    }
    if (periods.size() > MAX_PERIOD_COUNT) {
      Period oldest = periods.removeFirst();
      periods.set(0, new Period(oldest.offsetMs(), periods.getFirst().endMs()));
    }
    return nowMs;
  }
}
