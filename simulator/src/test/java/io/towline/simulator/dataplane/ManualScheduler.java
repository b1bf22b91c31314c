package io.towline.simulator.dataplane;

import io.towline.config.concurrent.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A scheduler whose time advances only when a test says so. */
final class ManualScheduler implements Scheduler {
  private static final long WALL_CLOCK_ORIGIN_MS = 1_700_000_000_000L;

  private record Task(long dueMs, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::sequence));
  private long nowMs;
  long clockStepMs;
  private long nextSequence;

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public long getWallClockMs() {
    return WALL_CLOCK_ORIGIN_MS + nowMs + clockStepMs;
  }

  @Override
  public boolean tryExecute(Runnable task) {
    schedule(task, 0);
    return true;
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    var entry = new Task(nowMs + delayMs, nextSequence++, task);
    tasks.add(entry);
    return () -> tasks.remove(entry);
  }

  /** Advances both clocks, as during a pause of the process. */
  void skipTime(long durationMs) {
    nowMs += durationMs;
  }

  /** Runs the tasks that are due, and those that they queue, and then advances by 1 ms. */
  void tick() {
    while (!tasks.isEmpty() && tasks.element().dueMs <= nowMs) {
      tasks.remove().action.run();
    }
    nowMs++;
  }
}
