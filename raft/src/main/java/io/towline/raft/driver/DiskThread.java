package io.towline.raft.driver;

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
 */
final class DiskThread {
  /** Ends the thread; the core never submits an empty group. */
  private static final List<DiskTask> STOP = List.of();

  private final DiskWorker worker;
  private final LatencyTracker latencies;
  private final BlockingQueue<List<DiskTask>> queue = new LinkedBlockingQueue<>();
  private @Nullable Thread thread;
  private List<DiskTask> pendingTasks = new ArrayList<>();

  DiskThread(DiskWorker worker, LatencyTracker latencies) {
    this.latencies = latencies;
    this.worker = worker;
  }

  void start(Consumer<DiskResult> resultListener) {
    thread = Thread.ofPlatform().name("raft-disk").start(() -> runTasks(resultListener));
  }

  /** Buffers a task until {@link #submitPendingTasks}. Raft thread only. */
  void addTask(DiskTask task) {
    pendingTasks.add(task);
  }

  /** Hands the tasks of one poll over together, so that they share a sync. Raft thread only. */
  void submitPendingTasks() {
    if (!pendingTasks.isEmpty()) {
      queue.add(pendingTasks);
      pendingTasks = new ArrayList<>();
    }
  }

  /** Returns once every submitted task and the witness are durable. */
  void stop() throws InterruptedException {
    if (thread != null) {
      queue.add(STOP);
      thread.join();
    }
  }

  private void runTasks(Consumer<DiskResult> resultListener) {
    try {
      boolean isStopped = false;
      while (!isStopped) {
        var tasks = new ArrayList<DiskTask>();
        for (List<DiskTask> group = queue.take(); group != null; group = queue.poll()) {
          isStopped |= group.isEmpty();
          tasks.addAll(group);
        }
        long startNanos = System.nanoTime();
        resultListener.accept(worker.execute(tasks));
        latencies.recordDiskTasks(tasks, System.nanoTime() - startNanos);
      }
      worker.syncWitness();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "The metadata directory failed, so this node stops acknowledging: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      throw new IllegalStateException("The metadata disk thread was interrupted", e);
    }
  }
}
