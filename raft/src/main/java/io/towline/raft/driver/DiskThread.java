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
  /** Nothing waits for an observer's appends, so they share a wake-up of this thread. */
  static final int OBSERVER_APPEND_INTERVAL_MS = 200;

  static final int MAX_DEFERRED_BYTES = 1 << 20;

  private final SerialExecutor<List<DiskTask>> executor =
      new SerialExecutor<>("raft-disk", this::executeTasks);
  private final DiskWorker worker;
  private final LatencyTracker latencies;
  private final Consumer<DiskResult> resultListener;

  private final boolean canVote;

  /** Confined to the Raft thread until the core has stopped, like the fields below. */
  private List<DiskTask> pendingTasks = new ArrayList<>();

  private boolean hasUrgentTask;
  private long pendingBytes;
  private long lastSubmitMs = Long.MIN_VALUE / 2;

  DiskThread(
      DiskWorker worker,
      boolean canVote,
      LatencyTracker latencies,
      Consumer<DiskResult> resultListener) {
    this.canVote = canVote;
    this.worker = worker;
    this.latencies = latencies;
    this.resultListener = resultListener;
  }

  void start() {
    executor.start();
  }

  /** Buffers a task until {@link #submitDueTasks}. */
  void addTask(DiskTask task) {
    pendingTasks.add(task);
    if (!canVote && task instanceof DiskTask.Append append) {
      pendingBytes += append.batches().remaining();
    } else {
      hasUrgentTask = true;
    }
  }

  /**
   * Submits the tasks of one poll together, so that they share a sync.
   *
   * @return when to call again for deferred appends, or {@link Long#MAX_VALUE}
   */
  long submitDueTasks(long nowMs) {
    if (pendingTasks.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long dueMs = lastSubmitMs + OBSERVER_APPEND_INTERVAL_MS;
    if (!hasUrgentTask && pendingBytes < MAX_DEFERRED_BYTES && nowMs < dueMs) {
      return dueMs;
    }
    executor.submit(pendingTasks);
    pendingTasks = new ArrayList<>();
    hasUrgentTask = false;
    pendingBytes = 0;
    lastSubmitMs = nowMs;
    return Long.MAX_VALUE;
  }

  /** Returns once every task is durable. The core must have stopped. */
  void stop() {
    executor.closeAfter(pendingTasks);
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
