package io.towline.controller.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Starts each periodic task whenever its period has passed. */
final class TaskSchedule {
  private static final class Entry {
    final Supplier<Task> taskFactory;
    final long periodMs;
    long dueMs;
    boolean isRunning;

    Entry(Supplier<Task> taskFactory, long periodMs) {
      this.taskFactory = taskFactory;
      this.periodMs = periodMs;
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  void add(Supplier<Task> taskFactory, long periodMs) {
    entries.add(new Entry(taskFactory, periodMs));
  }

  /** Makes every task due one period after {@code nowMs}. */
  void restart(long nowMs) {
    entries.forEach(entry -> entry.dueMs = computeDueMs(entry, nowMs));
  }

  /** Submits the tasks that are due and not still running, and returns when the next is due. */
  long submitDueTasks(ControllerEngine engine, long nowMs) {
    long nextDueMs = Long.MAX_VALUE;
    for (Entry entry : entries) {
      if (nowMs >= entry.dueMs) {
        entry.dueMs = computeDueMs(entry, nowMs);
        if (!entry.isRunning) {
          entry.isRunning = true;
          engine.submit(entry.taskFactory.get(), () -> entry.isRunning = false);
        }
      }
      nextDueMs = Math.min(nextDueMs, entry.dueMs);
    }
    return nextDueMs;
  }

  private static long computeDueMs(Entry entry, long nowMs) {
    return nowMs + Math.min(entry.periodMs, Long.MAX_VALUE - Math.max(0, nowMs));
  }
}
