package io.towline.network;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes tasks to one handler on one thread, in the order of their submission. Tasks that arrive
 * while the handler runs form its next batch. No task runs on the submitting thread, so state that
 * only the handler uses needs no lock. See journal/decisions/platform/serial-executor.md.
 *
 * <p>An exception from the handler reaches the uncaught-exception handler, which halts a server,
 * and no later task runs. The queue has no bound of its own; each user states what bounds it.
 */
public final class SerialExecutor<T> implements AutoCloseable {
  /** The handler's result if it needs no call before the next task. */
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  /** Executes the tasks of a {@link SerialExecutor}. */
  @FunctionalInterface
  public interface BatchHandler<T> {
    /**
     * Executes {@code tasks}, which can be empty.
     *
     * @return the maximum time until the next call in milliseconds, or {@link #NO_TIMEOUT}
     */
    long executeBatch(List<T> tasks);
  }

  private final Object lock = new Object();
  private final BatchHandler<T> handler;
  private final Thread thread;

  @GuardedBy("lock")
  private List<T> queuedTasks = new ArrayList<>();

  @GuardedBy("lock")
  private boolean isClosed;

  /** Creates an executor that queues its tasks until {@link #start}. */
  public SerialExecutor(String threadName, BatchHandler<T> handler) {
    this.handler = handler;
    thread = new Thread(this::runLoop, threadName);
    thread.setDaemon(true);
  }

  public void start() {
    thread.start();
  }

  /** Queues {@code task}, or discards it if this executor is closed or its handler has failed. */
  public void submit(T task) {
    synchronized (lock) {
      if (!isClosed) {
        queuedTasks.add(task);
        lock.notifyAll();
      }
    }
  }

  /** Like {@link #submit} followed by {@link #close}, but no task can follow {@code lastTask}. */
  public void closeAfter(T lastTask) {
    synchronized (lock) {
      submit(lastTask);
      rejectNewTasks();
    }
    close();
  }

  /** Returns once the queued tasks have run, or the calling thread is interrupted. */
  @Override
  public void close() {
    rejectNewTasks();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void rejectNewTasks() {
    synchronized (lock) {
      isClosed = true;
      lock.notifyAll();
    }
  }

  private void runLoop() {
    try {
      long timeoutMs = 0;
      boolean isLastBatch = false;
      while (!isLastBatch) {
        List<T> tasks;
        synchronized (lock) {
          waitForTasks(timeoutMs);
          tasks = queuedTasks;
          queuedTasks = new ArrayList<>();
          isLastBatch = isClosed;
        }
        timeoutMs = handler.executeBatch(tasks);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("Thread " + thread.getName() + " was interrupted", e);
    } finally {
      rejectNewTasks();
    }
  }

  @GuardedBy("lock")
  @SuppressWarnings("WaitNotInLoop") // A spurious wake-up only causes an empty batch.
  private void waitForTasks(long timeoutMs) throws InterruptedException {
    if (timeoutMs > 0 && queuedTasks.isEmpty() && !isClosed) {
      if (timeoutMs == NO_TIMEOUT) {
        lock.wait();
      } else {
        lock.wait(timeoutMs);
      }
    }
  }
}
