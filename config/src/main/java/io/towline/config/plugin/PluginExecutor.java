package io.towline.config.plugin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.PluginRuntime;
import io.towline.config.ProviderException;
import io.towline.config.Setting;
import java.lang.reflect.InvocationTargetException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the calls of one plug-in on threads of its own, in order of submission. A call that exceeds
 * the timeout fails with {@link TimeoutException}; its thread is interrupted and replaced. Nothing
 * that a plug-in throws reaches an uncaught-exception handler. Thread-safe.
 */
public final class PluginExecutor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PluginExecutor.class);
  private static final int CLOSE_TIMEOUT_MS = 2000;
  private static final int MAX_QUEUED_CALL_COUNT = 100_000;

  /** Bounds the replacements for threads that ignore their interrupt. */
  private static final int MAX_BLOCKED_THREAD_COUNT = 256;

  /** A call may wait for a thread this many timeouts, so that it outlasts a call that hangs. */
  private static final int QUEUE_TIMEOUT_FACTOR = 2;

  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 60;

  /** Configuration may need a network, such as for a first download of keys. */
  private static final int START_TIMEOUT_MS = 120_000;

  private final String name;
  private final int threadCount;
  private final long timeoutMs;
  private final ThreadPoolExecutor threads;

  @GuardedBy("this")
  private int blockedThreadCount;

  /** The threads are named {@code plugin-NAME-N}. */
  public PluginExecutor(String name, int threadCount, long timeoutMs) {
    this.name = name;
    this.threadCount = threadCount;
    this.timeoutMs = timeoutMs;
    // A plug-in's own threads inherit the group, whose failures must not halt the node.
    var group =
        new ThreadGroup("plugin-" + name) {
          @Override
          public void uncaughtException(Thread thread, Throwable failure) {
            LOG.error("Thread {} of a plug-in has failed", thread.getName(), failure);
          }
        };
    ThreadFactory factory =
        Thread.ofPlatform().daemon().group(group).name("plugin-" + name + "-", 0).factory();
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_CALL_COUNT),
            task -> {
              Thread thread = factory.newThread(task);
              // JAAS, Kafka's utilities and ServiceLoader find classes through it.
              thread.setContextClassLoader(PluginRuntime.getClassLoader());
              return thread;
            });
    threads.allowCoreThreadTimeOut(true);
  }

  public PluginExecutor(String name, int threadCount, Config config) {
    this(name, threadCount, config.get(PluginSettings.TIMEOUT_MS));
  }

  /** Returns the result of {@code call}, which completes on any thread. */
  public <T extends @Nullable Object> CompletableFuture<T> submit(Callable<T> call) {
    return submit(call, timeoutMs);
  }

  /**
   * Runs {@code call}, which creates the plug-in that {@code setting} names, and waits for it.
   *
   * @throws ProviderException with the key and the cause, unless the call itself throws a {@link
   *     ConfigException}
   */
  public <T> T start(Config config, Setting<?> setting, Callable<T> call) {
    try {
      return submit(call, Math.max(timeoutMs, START_TIMEOUT_MS)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof ConfigException cause) {
        throw cause;
      }
      throw new ProviderException(
          config, setting, "cannot start the plug-in: " + describeFailure(e));
    }
  }

  /** Returns the classes and messages of {@code failure} and its causes, without their wrappers. */
  public static String describeFailure(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(8)
        .filter(cause ->
            !(cause instanceof CompletionException || cause instanceof InvocationTargetException))
        .map(Throwable::toString)
        .collect(Collectors.joining(", caused by "));
  }

  /**
   * Runs {@code lastCall}, which closes the plug-in, waits briefly for it, and stops the threads.
   */
  public void closeAfter(AutoCloseable lastCall) {
    try {
      submit(
              () -> {
                lastCall.close();
                return true;
              })
          .orTimeout(CLOSE_TIMEOUT_MS, MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      LOG.warn("Cannot close plug-in {}: {}", name, describeFailure(e));
    }
    close();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private <T extends @Nullable Object> CompletableFuture<T> submit(
      Callable<T> call, long callTimeoutMs) {
    var result = new CompletableFuture<T>();
    var start = new CompletableFuture<Boolean>();
    var _ =
        start
            .orTimeout(QUEUE_TIMEOUT_FACTOR * callTimeoutMs, MILLISECONDS)
            .exceptionally(_ ->
                result.completeExceptionally(
                    new TimeoutException("no thread of plug-in %s became free".formatted(name))));
    try {
      threads.execute(() -> {
        if (start.complete(true)) {
          runCall(call, callTimeoutMs, result);
        }
      });
    } catch (RejectedExecutionException e) {
      start.complete(false);
      result.completeExceptionally(e);
    }
    return result;
  }

  private <T extends @Nullable Object> void runCall(
      Callable<T> call, long callTimeoutMs, CompletableFuture<T> result) {
    Thread thread = Thread.currentThread();
    var completion = new CompletableFuture<Boolean>();
    var expiry =
        completion
            .orTimeout(callTimeoutMs, MILLISECONDS)
            .exceptionally(_ -> {
              result.completeExceptionally(
                  new TimeoutException(
                      "plug-in %s has not returned within %d ms".formatted(name, callTimeoutMs)));
              addBlockedThreads(1);
              thread.interrupt();
              return false;
            });
    try {
      result.complete(call.call());
    } catch (Throwable e) {
      result.completeExceptionally(e);
    }
    if (!completion.complete(true)) {
      // The interrupt must not reach the next call.
      var _ = expiry.join();
      var _ = Thread.interrupted();
      addBlockedThreads(-1);
    }
  }

  private synchronized void addBlockedThreads(int count) {
    blockedThreadCount += count;
    int size = threadCount + Math.min(blockedThreadCount, MAX_BLOCKED_THREAD_COUNT);
    // The maximum must never be below the core size. Lowering it ends a surplus thread at once.
    threads.setMaximumPoolSize(Math.max(size, threads.getCorePoolSize()));
    threads.setCorePoolSize(size);
    threads.setMaximumPoolSize(size);
  }
}
