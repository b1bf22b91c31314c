package io.towline.bench.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Runs blocking work on threads. An exception there ends the benchmark. */
final class Threads {
  /** The work of the thread with one index. */
  interface Work {
    void run(int index) throws Exception;
  }

  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isStopping;

  static void runInParallel(int threadCount, Work work) throws InterruptedException {
    var group = new Threads();
    group.startThreads(threadCount, work);
    group.stopThreads();
  }

  static void sleepUntil(long epochMs) {
    while (System.currentTimeMillis() < epochMs) {
      LockSupport.parkUntil(epochMs);
    }
  }

  void startThreads(int threadCount, Work work) {
    IntStream.range(0, threadCount)
        .forEach(index ->
            threads.add(
                Thread.ofPlatform()
                    .daemon()
                    .start(() -> {
                      try {
                        work.run(index);
                      } catch (Exception e) {
                        throw new IllegalStateException(e);
                      }
                    })));
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Sets {@link #isStopping}, and waits until all work has returned. */
  void stopThreads() throws InterruptedException {
    isStopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
