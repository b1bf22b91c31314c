package io.towline.coordinator.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Deadlines that fire in a deterministic order. */
public final class Timers {
  /** A task that is either scheduled once or not at all. */
  public final class Timer {
    private final Runnable task;
    private final boolean isSession;
    private long deadlineMs;
    private long sequence = -1;

    /** Whether {@link #runExpired} has returned it, and it has not changed since. */
    private boolean isDue;

    private Timer(Runnable task, boolean isSession) {
      this.isSession = isSession;
      this.task = task;
    }

    /** Replaces any earlier deadline. */
    public void restart(long delayMs) {
      cancel();
      deadlineMs = clock.getAsLong() + Math.min(delayMs, Integer.MAX_VALUE);
      sequence = nextSequence++;
      scheduled.add(this);
    }

    public void cancel() {
      scheduled.remove(this);
      isDue = false;
    }
  }

  private final LongSupplier clock;
  private final TreeSet<Timer> scheduled =
      new TreeSet<>(
          Comparator.<Timer>comparingLong(timer -> timer.deadlineMs)
              .thenComparingLong(timer -> timer.sequence));
  private long nextSequence;
  private long minSessionEndMs = Long.MIN_VALUE;

  public Timers(LongSupplier clock) {
    this.clock = clock;
  }

  public Timer create(Runnable task) {
    return new Timer(task, /* isSession= */ false);
  }

  /** Creates a timer that {@link #extendSessions} delays. */
  public Timer createSession(Runnable task) {
    return new Timer(task, /* isSession= */ true);
  }

  /** Makes every session last for at least {@code durationMs} from now. */
  void extendSessions(long durationMs) {
    minSessionEndMs = clock.getAsLong() + durationMs;
  }

  /** Returns the earliest deadline, or {@link Long#MAX_VALUE}. */
  public long getNextDeadlineMs() {
    return scheduled.isEmpty() ? Long.MAX_VALUE : scheduled.first().deadlineMs;
  }

  /**
   * Runs the expired timers other than sessions.
   *
   * @return a task that ends the expired sessions, unless they are renewed or extended before it
   *     runs; or null if there are none
   */
  public @Nullable Runnable runExpired() {
    long nowMs = clock.getAsLong();
    var sessions = new ArrayList<Timer>();
    while (getNextDeadlineMs() <= nowMs) {
      Timer timer = scheduled.removeFirst();
      if (timer.isSession) {
        timer.isDue = true;
        sessions.add(timer);
      } else {
        timer.task.run();
      }
    }
    return sessions.isEmpty() ? null : () -> sessions.forEach(timer -> endSession(timer, nowMs));
  }

  private void endSession(Timer timer, long expiryMs) {
    if (!timer.isDue || timer.deadlineMs > expiryMs) {
      return;
    }
    timer.isDue = false;
    if (expiryMs < minSessionEndMs) {
      timer.restart(minSessionEndMs - clock.getAsLong());
    } else {
      timer.task.run();
    }
  }
}
