package io.towline.broker.lifecycle;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.metadata.MetadataImage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** An image that one thread advances, and the callers that wait for a later one. Thread-safe. */
public final class WatchedImage {
  private record Waiter(Predicate<MetadataImage> condition, CompletableFuture<Void> future) {}

  @GuardedBy("this")
  private final List<Waiter> waiters = new ArrayList<>();

  private volatile MetadataImage image = MetadataImage.EMPTY;

  public MetadataImage getImage() {
    return image;
  }

  /** Completes once the image satisfies {@code condition}. The caller may abandon it. */
  public synchronized CompletableFuture<Void> waitUntil(Predicate<MetadataImage> condition) {
    var future = new CompletableFuture<Void>();
    if (condition.test(image)) {
      future.complete(null);
    } else {
      waiters.removeIf(waiter -> waiter.future().isDone());
      waiters.add(new Waiter(condition, future));
    }
    return future;
  }

  void setImage(MetadataImage next) {
    var satisfied = new ArrayList<Waiter>();
    synchronized (this) {
      image = next;
      waiters.removeIf(waiter -> waiter.condition().test(next) && satisfied.add(waiter));
    }
    satisfied.forEach(waiter -> waiter.future().complete(null));
  }
}
