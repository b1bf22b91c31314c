package io.towline.controller.engine;

import java.util.ArrayList;
import java.util.List;

/** Starts each periodic task whenever its period has passed. */
final class TaskSchedule {
  private static final class Entry {
    final Task task;
    final long periodMs;
    long dueMs;
    boolean isRunning;

    Entry(Task task, long periodMs) {
      this.task = task;
      this.periodMs = periodMs;
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  void add(Task task, long periodMs) {
    entries.add(new Entry(task, periodMs));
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
          engine.submit(entry.task, () -> entry.isRunning = false);
        }
      }
      nextDueMs = Math.min(nextDueMs, entry.dueMs);
    }
    return nextDueMs;
  }
}
