package io.towline.plugins;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.config.plugin.PluginExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a plug-in the latest of a series of values, one call at a time. A slow plug-in skips values
 * and delays nobody; a failed call is repeated. Thread-safe.
 *
 * @param <T> an immutable value
 */
public final class LatestValueFeed<T> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LatestValueFeed.class);
  private static final int RETRY_INTERVAL_MS = 1000;

  private final String name;
  private final PluginExecutor executor;
  private final int minIntervalMs;
  private final BiConsumer<@Nullable T, T> consumer;

  /** Held during a call, which can outlast its timeout. */
  private final ReentrantLock callLock = new ReentrantLock();

  /**
   * Guarded by {@link #callLock}. It is null after a failure, which leaves the plug-in's state
   * unknown.
   */
  private @Nullable T deliveredValue;

  @GuardedBy("this")
  private @Nullable T latestValue;

  @GuardedBy("this")
  private CompletableFuture<Boolean> delivery = CompletableFuture.completedFuture(true);

  @GuardedBy("this")
  private boolean isCallQueued;

  @GuardedBy("this")
  private boolean isClosed;

  /**
   * {@code consumer} gets the previous value, or null if the plug-in needs the whole state, and the
   * next.
   */
  public LatestValueFeed(
      String name, Config config, int minIntervalMs, BiConsumer<@Nullable T, T> consumer) {
    this.name = name;
    this.minIntervalMs = minIntervalMs;
    this.consumer = consumer;
    executor = new PluginExecutor(name, 1, config);
  }

  /** Returns whether {@code value} is another object than the previous one. */
  @CanIgnoreReturnValue
  @SuppressWarnings("ReferenceEquality") // Images share the parts that did not change.
  public synchronized boolean publish(T value) {
    if (value == latestValue) {
      return false;
    }
    latestValue = value;
    queueCall();
    return true;
  }

  /**
   * Returns a future that completes once the plug-in has every value so far, and fails if it has
   * not taken them.
   */
  public synchronized CompletableFuture<Boolean> getDelivery() {
    return delivery;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    executor.close();
  }

  private synchronized void queueCall() {
    if (isCallQueued || isClosed) {
      return;
    }
    isCallQueued = true;
    delivery =
        delivery
            .handle((_, _) -> true)
            .thenComposeAsync(
                _ -> startCall(),
                CompletableFuture.delayedExecutor(minIntervalMs, MILLISECONDS, Runnable::run));
  }

  private synchronized CompletableFuture<Boolean> startCall() {
    isCallQueued = false;
    T value = requireNonNull(latestValue);
    return executor
        .submit(() -> deliverValue(value))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOG.warn(
                "Plug-in {} has not taken an update: {}",
                name,
                PluginExecutor.describeFailure(failure));
            CompletableFuture.delayedExecutor(RETRY_INTERVAL_MS, MILLISECONDS)
                .execute(this::queueCall);
          }
        });
  }

  private boolean deliverValue(T value) throws InterruptedException {
    callLock.lockInterruptibly();
    try {
      T previous = deliveredValue;
      deliveredValue = null;
      consumer.accept(previous, value);
      deliveredValue = value;
      return true;
    } finally {
      callLock.unlock();
    }
  }
}
