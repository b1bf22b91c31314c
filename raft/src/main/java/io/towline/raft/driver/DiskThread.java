package io.towline.raft.driver;

import io.towline.network.ThreadScheduling;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the core's disk tasks. Everything that is queued during one sync shares the next one.
 *
 * <p>The queue is bounded by the core, which has one Fetch in flight as a follower and appends only
 * what the controller has admitted as a leader.
 *
 * <p>The methods that add, take or count tasks are called inside the monitor of {@link RaftThread}.
 */
final class DiskThread {
  /** Ends the thread; the core never submits an empty group. */
  private static final List<DiskTask> STOP = List.of();

  private final DiskWorker worker;
  private final LatencyTracker latencies;
  private final ThreadScheduling scheduling;
  private final BlockingQueue<List<DiskTask>> queue = new LinkedBlockingQueue<>();
  private @Nullable Thread thread;
  private List<DiskTask> pendingTasks = new ArrayList<>();
  private int unfinishedTaskCount;
  private boolean isCallerExecuting;

  DiskThread(DiskWorker worker, LatencyTracker latencies, ThreadScheduling scheduling) {
    this.scheduling = scheduling;
    this.latencies = latencies;
    this.worker = worker;
  }

  void start(Consumer<DiskResult> resultListener) {
    thread = Thread.ofPlatform().name("raft-disk").start(() -> runTasks(resultListener));
  }

  /** Buffers a task until {@link #submitPendingTasks} or {@link #takePendingAppends}. */
  void addTask(DiskTask task) {
    pendingTasks.add(task);
  }

  /** Hands the tasks of one poll over together, so that they share a sync. */
  void submitPendingTasks() {
    if (!pendingTasks.isEmpty() && !isCallerExecuting) {
      queue.add(takePendingTasks());
    }
  }

  /**
   * Returns the pending tasks if all are appends and no earlier task is unfinished, and otherwise
   * none. The caller passes them to {@link #executeTasks}; later tasks wait for their result.
   */
  List<DiskTask> takePendingAppends() {
    if (unfinishedTaskCount > 0 || pendingTasks.isEmpty()) {
      return List.of();
    }
    for (DiskTask task : pendingTasks) {
      if (!(task instanceof DiskTask.Append)) {
        return List.of();
      }
    }
    isCallerExecuting = true;
    return takePendingTasks();
  }

  /** Runs {@code tasks} on the calling thread, which must not hold the core's monitor. */
  DiskResult executeTasks(List<DiskTask> tasks) {
    long startNanos = System.nanoTime();
    try {
      DiskResult result = worker.execute(tasks);
      latencies.recordDiskTasks(tasks, System.nanoTime() - startNanos);
      return result;
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Notes that the core receives {@code result}. */
  void recordResult(DiskResult result) {
    unfinishedTaskCount -= result.taskCount();
    isCallerExecuting = false;
  }

  /** Returns once every task is durable. The core must have stopped. */
  void stop() throws InterruptedException {
    if (thread != null) {
      submitPendingTasks();
      queue.add(STOP);
      thread.join();
    }
  }

  private List<DiskTask> takePendingTasks() {
    List<DiskTask> tasks = pendingTasks;
    pendingTasks = new ArrayList<>();
    unfinishedTaskCount += tasks.size();
    return tasks;
  }

  private void runTasks(Consumer<DiskResult> resultListener) {
    scheduling.applyToCurrentThread();
    try {
      boolean isStopped = false;
      while (!isStopped) {
        var tasks = new ArrayList<DiskTask>();
        for (List<DiskTask> group = queue.take(); group != null; group = queue.poll()) {
          isStopped |= group.isEmpty();
          tasks.addAll(group);
        }
        // After a failure on the caller's thread, the log must not be synced a second time.
        if (!tasks.isEmpty()) {
          resultListener.accept(executeTasks(tasks));
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("The metadata disk thread was interrupted", e);
    }
  }

  private static UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException(
        "The metadata directory failed, so this node stops acknowledging: " + cause.getMessage(),
        cause);
  }
}
