package io.towline.bench.overload;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A step that a thread repeats from {@link #start} until {@link #close}. */
final class Load implements Closeable {
  /** The interval of a step that runs once. */
  static final Duration NO_REPETITION = Duration.ofDays(365);

  private final Duration interval;
  private final Callable<?> step;
  private final Closeable clients;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final AtomicLong stepCount = new AtomicLong();
  private CompletableFuture<Void> result = CompletableFuture.allOf();

  /** Steps start at least {@code interval} apart, and {@code clients} is closed after the last. */
  Load(Duration interval, Closeable clients, Callable<?> step) {
    this.interval = interval;
    this.clients = clients;
    this.step = step;
  }

  void start() {
    result = CompletableFuture.runAsync(this::repeatStep, Thread.ofPlatform().daemon()::start);
  }

  /** Throws if a step has failed. */
  void requireNoFailure() {
    if (result.isDone()) {
      result.join();
    }
  }

  long getStepCount() {
    return stepCount.get();
  }

  @Override
  public void close() throws IOException {
    stopSignal.countDown();
    try (clients) {
      result.join();
    }
  }

  private void repeatStep() {
    try {
      long nextNanos;
      do {
        nextNanos = System.nanoTime() + interval.toNanos();
        step.call();
        stepCount.incrementAndGet();
      } while (!stopSignal.await(nextNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }
}
