package io.towline.testkit;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Repeats one step on its own thread until it is stopped or the step fails. */
abstract class Workload implements AutoCloseable {
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runSteps);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Duration interval;
  private volatile boolean stopped;

  Workload(Duration interval) {
    this.interval = interval;
  }

  /** Returns a count that grows with each acknowledged operation. */
  public abstract long getAcknowledgedCount();

  abstract void runStep(int index) throws Exception;

  abstract void closeClient();

  /** Waits for {@code count} more acknowledged operations. */
  public final void waitForProgress(long count) {
    long expectedCount = getAcknowledgedCount() + count;
    Waits.waitUntil(
        getClass().getSimpleName() + " to reach acknowledgedCount=" + expectedCount,
        () -> {
          requireNoFailure();
          return getAcknowledgedCount() >= expectedCount;
        });
  }

  @Override
  public final void close() {
    stopped = true;
    thread.interrupt();
    closeClient();
  }

  final void startSteps() {
    thread.start();
  }

  /** Lets the current step finish and runs no more. */
  final void stopSteps() throws InterruptedException {
    stopped = true;
    thread.join();
    requireNoFailure();
  }

  final void reportFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  final void requireNoFailure() {
    if (failure.get() != null) {
      throw new AssertionError(getClass().getSimpleName() + " failed", failure.get());
    }
  }

  private void runSteps() {
    try {
      for (int index = 0; !stopped; index++) {
        runStep(index);
        Waits.sleep(interval);
      }
    } catch (Exception | AssertionError e) {
      reportFailure(e);
    }
  }
}
