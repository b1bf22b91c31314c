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

  /** Queues {@code task}, and returns false if the thread has stopped. */
  boolean tryExecute(Runnable task);

  /** Queues {@code task}, or drops it if the thread has stopped. */
  @Override
  default void execute(Runnable task) {
    tryExecute(task);
  }

  /** Runs {@code task} after {@code delayMs}. Running the result cancels it. */
  Runnable schedule(Runnable task, long delayMs);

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
