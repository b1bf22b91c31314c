package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.concurrent.Scheduler;

/**
 * A timer for a deadline that usually moves later before it is reached. It is never cancelled: the
 * task checks what is due and arms the timer again, so most requests cost no timer operation.
 */
public final class DeadlineTimer {
  private static final long DISARMED = Long.MAX_VALUE;

  private final Runnable task;

  @GuardedBy("this")
  private long armedMs = DISARMED;

  public DeadlineTimer(Runnable task) {
    this.task = task;
  }

  /** Ensures that the task runs at {@code deadlineMs} or earlier. */
  public synchronized void arm(Scheduler scheduler, long deadlineMs) {
    if (deadlineMs < armedMs) {
      armedMs = deadlineMs;
      scheduler.schedule(() -> runTask(deadlineMs), Math.max(1, deadlineMs - scheduler.getNowMs()));
    }
  }

  private void runTask(long deadlineMs) {
    synchronized (this) {
      if (armedMs != deadlineMs) {
        return;
      }
      armedMs = DISARMED;
    }
    task.run();
  }
}
