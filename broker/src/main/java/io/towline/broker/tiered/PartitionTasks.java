package io.towline.broker.tiered;

import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.Futures;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the background work of partitions in turn, a bounded number at once. Confined to one
 * scheduler.
 */
final class PartitionTasks {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionTasks.class);

  private final Scheduler scheduler;
  private final int maxRunningCount;
  private final Function<PartitionId, CompletableFuture<Boolean>> task;

  /** Each partition is in it at most once. */
  private final Set<PartitionId> queuedIds = new LinkedHashSet<>();

  private final Set<PartitionId> runningIds = new HashSet<>();

  /** {@code task} does one step, and yields whether the partition has more work now. */
  PartitionTasks(
      Scheduler scheduler,
      int maxRunningCount,
      Function<PartitionId, CompletableFuture<Boolean>> task) {
    this.scheduler = scheduler;
    this.maxRunningCount = maxRunningCount;
    this.task = task;
  }

  boolean isRunning(PartitionId id) {
    return runningIds.contains(id);
  }

  void addPartition(PartitionId id) {
    if (!runningIds.contains(id)) {
      queuedIds.add(id);
      startTasks();
    }
  }

  private void startTasks() {
    while (runningIds.size() < maxRunningCount && !queuedIds.isEmpty()) {
      PartitionId id = queuedIds.iterator().next();
      queuedIds.remove(id);
      runningIds.add(id);
      Futures.handleResult(
          AsyncLoop.startStep(() -> task.apply(id), scheduler),
          (hasMore, failure) ->
              scheduler.execute(() -> {
                runningIds.remove(id);
                if (failure != null) {
                  LOG.warn(
                      "Tiered storage of {} is delayed: {}",
                      id,
                      Futures.unwrapFailure(failure).toString());
                } else if (Boolean.TRUE.equals(hasMore)) {
                  queuedIds.add(id);
                }
                startTasks();
              }));
    }
  }
}
