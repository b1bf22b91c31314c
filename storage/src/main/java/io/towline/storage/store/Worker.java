package io.towline.storage.store;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A thread that runs one task when signaled and at an interval. It is never interrupted, since an
 * interrupt closes the file that it is using.
 */
final class Worker {
  /** A task that performs I/O. */
  interface Task {
    void run() throws IOException;
  }

  static final long NO_INTERVAL = Long.MAX_VALUE;

  private final Thread thread;
  private volatile boolean isSignaled;
  private volatile boolean isStopping;
  private volatile boolean isRunning;

  /**
   * Creates a worker, which ends after passing its task's first error to {@code failureHandler}.
   */
  Worker(String name, long intervalMs, Task task, Consumer<IOException> failureHandler) {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(intervalMs, 1));
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(() -> {
              try {
                while (awaitNextRun(intervalNanos)) {
                  isRunning = true;
                  task.run();
                  isRunning = false;
                }
              } catch (IOException e) {
                failureHandler.accept(e);
              }
            });
  }

  void start() {
    thread.start();
  }

  void signal() {
    if (!isSignaled) {
      isSignaled = true;
      LockSupport.unpark(thread);
    }
  }

  /** Whether the task is neither running nor about to run. */
  boolean isIdle() {
    return !isRunning && !isSignaled;
  }

  /** Waits for the running task to end, unless that task is the caller. */
  void stop() {
    isStopping = true;
    LockSupport.unpark(thread);
    try {
      if (!thread.equals(Thread.currentThread())) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean awaitNextRun(long intervalNanos) {
    long startNanos = System.nanoTime();
    long remainingNanos = intervalNanos;
    while (!isSignaled && !isStopping && remainingNanos > 0) {
      LockSupport.parkNanos(remainingNanos);
      remainingNanos = intervalNanos - (System.nanoTime() - startNanos);
    }
    isSignaled = false;
    return !isStopping;
  }
}
