package io.towline.controller;

import com.sun.management.ThreadMXBean;
import io.towline.controller.balance.load.BackgroundWork;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Counts the controller thread's work as the bytes that it allocates, which the machine's load does
 * not change. Every visit of a partition allocates. Background work runs inline and does not count.
 */
final class WorkMeter implements BackgroundWork {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The most work of one step, or between a heartbeat's arrival and its response. */
  private long largestBytes;

  private long totalBytes;
  private long backgroundBytes;

  void measureStep(Runnable step) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes() - backgroundBytes;
    step.run();
    long stepBytes = THREADS.getCurrentThreadAllocatedBytes() - backgroundBytes - startBytes;
    totalBytes += stepBytes;
    largestBytes = Math.max(largestBytes, stepBytes);
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Notes the response to a heartbeat that arrived at a total of {@code arrivalBytes}. */
  void recordHeartbeatWait(long arrivalBytes) {
    largestBytes = Math.max(largestBytes, totalBytes - arrivalBytes);
  }

  /** Returns the largest work since the last call. */
  long takeLargestBytes() {
    long bytes = largestBytes;
    largestBytes = 0;
    return bytes;
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<T> computation) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    T result = computation.get();
    backgroundBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    return CompletableFuture.completedFuture(result);
  }
}
