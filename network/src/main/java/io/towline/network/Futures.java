package io.towline.network;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs callbacks and tasks without hiding their own failures. */
public final class Futures {
  private Futures() {}

  /**
   * Calls {@code handler} with the result or the failure of {@code future}. An exception from the
   * handler goes to the thread's uncaught-exception handler, not into a future that nobody reads.
   */
  public static <T> void handleResult(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    var _ =
        future.whenComplete((result, failure) -> runOrHalt(() -> handler.accept(result, failure)));
  }

  /**
   * Returns the original failure, which a dependent stage wraps in a {@link CompletionException}.
   */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Runs {@code task}, and reports its exception as uncaught, which halts a server. */
  public static void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      reportUncaught(e);
    }
  }

  /**
   * Passes {@code failure}, which an event loop would only log, to the uncaught-exception handler.
   */
  public static void reportUncaught(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }

  /** Submits {@code task}, and returns false if {@code executor} has stopped. */
  public static boolean tryExecute(Executor executor, Runnable task) {
    try {
      executor.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }
}
