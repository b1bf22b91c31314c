package io.towline.config.concurrent;

import java.util.concurrent.Executor;

/**
 * One thread and its clocks: an event loop in production, simulated time in tests. {@link #execute}
 * always queues its task, so it may be called under a lock.
 */
public interface Scheduler extends Executor {
  /** Returns monotonic time. */
  long getNowMs();

  /** Returns the time since the Unix epoch, which is used only for record timestamps and expiry. */
  long getWallClockMs();

  void schedule(Runnable task, long delayMs);

  /** Runs {@code task} every {@code intervalMs} for as long as the scheduler runs. */
  default void repeat(Runnable task, long intervalMs) {
    schedule(
        () -> {
          task.run();
          repeat(task, intervalMs);
        },
        intervalMs);
  }
}
