package io.towline.storage.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/** Applies a blocking action to many items at once. */
public final class Parallel {
  /** An action that performs I/O. */
  public interface Action<T> {
    void apply(T item) throws IOException;
  }

  private Parallel() {}

  /** Returns when all are done. With a {@code threadCount} of 1 it uses the calling thread. */
  public static <T> void forEach(List<T> items, int threadCount, Action<T> action)
      throws IOException {
    var nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < items.size();
                index = nextIndex.getAndIncrement()) {
              action.apply(items.get(index));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    var workers = new ArrayList<CompletableFuture<Void>>();
    for (int count = Math.min(threadCount, items.size()); count > 1; count--) {
      workers.add(
          CompletableFuture.runAsync(
              worker, Thread.ofPlatform().name("store-sync").daemon()::start));
    }
    workers.add(CompletableFuture.runAsync(worker, Runnable::run));
    try {
      CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException unchecked) {
        throw Objects.requireNonNull(unchecked.getCause());
      }
      throw e;
    }
  }
}
