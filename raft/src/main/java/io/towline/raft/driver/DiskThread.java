package io.towline.raft.driver;

import io.towline.network.SerialExecutor;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the core's disk tasks. Everything that is queued during one sync shares the next one.
 *
 * <p>The queue is bounded by the core, which has one Fetch in flight as a follower and appends only
 * what the controller has admitted as a leader.
 */
final class DiskThread {
  private final SerialExecutor<List<DiskTask>> executor =
      new SerialExecutor<>("raft-disk", this::executeTasks);
  private final DiskWorker worker;
  private final LatencyTracker latencies;
  private final Consumer<DiskResult> resultListener;

  /** Confined to the Raft thread until the core has stopped. */
  private List<DiskTask> pendingTasks = new ArrayList<>();

  DiskThread(DiskWorker worker, LatencyTracker latencies, Consumer<DiskResult> resultListener) {
    this.worker = worker;
    this.latencies = latencies;
    this.resultListener = resultListener;
  }

  void start() {
    executor.start();
  }

  /** Buffers a task until {@link #submitPendingTasks}. */
  void addTask(DiskTask task) {
    pendingTasks.add(task);
  }

  /** Submits the tasks of one poll together, so that they share a sync. */
  void submitPendingTasks() {
    if (!pendingTasks.isEmpty()) {
      executor.submit(pendingTasks);
      pendingTasks = new ArrayList<>();
    }
  }

  /** Returns once every task is durable. The core must have stopped. */
  void stop() {
    submitPendingTasks();
    executor.close();
  }

  private long executeTasks(List<List<DiskTask>> groups) {
    var tasks = new ArrayList<DiskTask>();
    groups.forEach(tasks::addAll);
    if (tasks.isEmpty()) {
      return SerialExecutor.NO_TIMEOUT;
    }
    long startNanos = System.nanoTime();
    try {
      DiskResult result = worker.execute(tasks);
      latencies.recordDiskTasks(tasks, System.nanoTime() - startNanos);
      resultListener.accept(result);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "The metadata directory failed, so this node stops acknowledging: " + e.getMessage(), e);
    }
    return SerialExecutor.NO_TIMEOUT;
  }
}
