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
    entries.forEach(entry -> entry.dueMs = nowMs + entry.periodMs);
  }

  /** Submits the tasks that are due and not still running, and returns when the next is due. */
  long submitDueTasks(ControllerEngine engine, long nowMs) {
    long nextDueMs = Long.MAX_VALUE;
    for (Entry entry : entries) {
      if (nowMs >= entry.dueMs) {
        entry.dueMs = nowMs + entry.periodMs;
        if (!entry.isRunning) {
          entry.isRunning = true;
          engine.submit(entry.taskFactory.get(), () -> entry.isRunning = false);
        }
      }
      nextDueMs = Math.min(nextDueMs, entry.dueMs);
    }
    return nextDueMs;
  }
}
