package io.towline.broker.lifecycle;

import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies images to a broker on a thread of its own, so that slow disk work delays neither replay
 * nor a controller in the same process. Images that arrive meanwhile are merged into one step.
 */
public final class MetadataApplier implements MetadataListener, AutoCloseable {
  private final Semaphore updates = new Semaphore(0);
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile MetadataUpdate latest = MetadataUpdate.NONE;
  private volatile MetadataImage applied = MetadataImage.EMPTY;
  private volatile boolean isClosed;
  private volatile @Nullable Thread thread;

  private record Waiter(Predicate<MetadataImage> condition, CompletableFuture<Void> future) {}

  @Override
  public void handleUpdate(MetadataUpdate update) {
    latest = update;
    updates.release();
  }

  /**
   * Starts to apply changes, from the first image that is caught up and satisfies {@code
   * isStartImage}. The first change is relative to the empty image.
   *
   * @param afterApply called once {@link #getAppliedImage} returns the new image
   */
  public void start(
      Predicate<MetadataImage> isStartImage,
      Consumer<MetadataImage> apply,
      Consumer<MetadataChanges> afterApply) {
    thread =
        Thread.ofPlatform()
            .name("broker-metadata")
            .daemon()
            .start(() -> run(isStartImage, apply, afterApply));
  }

  /** Returns the image that the broker's replicas reflect. */
  public MetadataImage getAppliedImage() {
    return applied;
  }

  /** Completes once the applied image satisfies {@code condition}. The caller may abandon it. */
  public CompletableFuture<Void> waitUntil(Predicate<MetadataImage> condition) {
    var future = new CompletableFuture<Void>();
    synchronized (waiters) {
      if (condition.test(applied)) {
        future.complete(null);
      } else {
        waiters.removeIf(waiter -> waiter.future().isDone());
        waiters.add(new Waiter(condition, future));
      }
    }
    return future;
  }

  /** Waits for the change in progress. An interrupt would close the files that it is using. */
  @Override
  public void close() {
    isClosed = true;
    updates.release();
    Thread started = thread;
    try {
      if (started != null) {
        started.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(
      Predicate<MetadataImage> isStartImage,
      Consumer<MetadataImage> apply,
      Consumer<MetadataChanges> afterApply) {
    boolean hasStarted = false;
    for (updates.acquireUninterruptibly(); !isClosed; updates.acquireUninterruptibly()) {
      updates.drainPermits();
      MetadataUpdate update = latest;
      hasStarted = hasStarted || (update.isCaughtUp() && isStartImage.test(update.image()));
      if (hasStarted) {
        var changes = new MetadataChanges(applied, update.image());
        apply.accept(update.image());
        publishImage(update.image());
        afterApply.accept(changes);
      }
      if (isClosed) {
        return; // The permit from close() may have been drained.
      }
    }
  }

  private void publishImage(MetadataImage image) {
    List<Waiter> satisfied;
    synchronized (waiters) {
      applied = image;
      satisfied = waiters.stream().filter(waiter -> waiter.condition().test(image)).toList();
    }
    satisfied.forEach(waiter -> waiter.future().complete(null));
    synchronized (waiters) {
      waiters.removeIf(waiter -> waiter.future().isDone());
    }
  }
}
