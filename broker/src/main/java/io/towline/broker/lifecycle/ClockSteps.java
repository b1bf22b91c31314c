package io.towline.broker.lifecycle;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.concurrent.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * The forward steps of the local wall clock, found by comparing it with the monotonic one. A step
 * ages no data that was written before it, so it counts only once all such data has expired without
 * it. Thread-safe.
 */
final class ClockSteps {
  /** A smaller increase of the offset continues the current period. */
  private static final long MIN_STEP_MS = 1_000;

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

  /** Returns the wall clock without the forward steps of the last {@code retentionMs}. */
  synchronized long getTimeMs(long retentionMs) {
    long nowMs = readClocks();
    int index = 0;
    while (index < periods.size() - 1 && nowMs - periods.get(index).endMs() > retentionMs) {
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
