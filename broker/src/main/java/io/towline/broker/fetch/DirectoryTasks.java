package io.towline.broker.fetch;

import io.towline.broker.partition.DiskExecutor;
import io.towline.storage.store.LogStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** The blocking tasks of one request, which occupy one thread of each log directory at most. */
final class DirectoryTasks {
  private final Map<LogStore, List<Runnable>> tasksByStore = new LinkedHashMap<>();

  void addTask(LogStore store, Runnable task) {
    tasksByStore.computeIfAbsent(store, _ -> new ArrayList<>()).add(task);
  }

  /** Runs the tasks, and then {@code completion} on {@code executor}, which is the caller's. */
  void runTasks(DiskExecutor diskExecutor, Executor executor, Runnable completion) {
    if (tasksByStore.isEmpty()) {
      completion.run();
      return;
    }
    var remainingCount = new AtomicInteger(tasksByStore.size());
    tasksByStore.forEach((store, tasks) ->
        diskExecutor
            .getExecutor(store)
            .execute(() -> {
              tasks.forEach(Runnable::run);
              if (remainingCount.decrementAndGet() == 0) {
                executor.execute(completion);
              }
            }));
  }
}
