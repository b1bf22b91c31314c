package io.towline.broker.lifecycle;

import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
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
  private final WatchedImage received = new WatchedImage();
  private final WatchedImage applied = new WatchedImage();
  private final CompletableFuture<Void> catchUp = new CompletableFuture<>();
  private volatile MetadataUpdate latest = MetadataUpdate.NONE;

  private volatile boolean isClosed;
  private volatile @Nullable Thread thread;

  @Override
  public void handleUpdate(MetadataUpdate update) {
    latest = update;
    updates.release();
    received.setImage(update.image());
    if (update.isCaughtUp()) {
      catchUp.complete(null);
    }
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

  /** Completes once the received image has reached the quorum's high watermark. */
  CompletableFuture<Void> waitUntilCaughtUp() {
    return catchUp.copy();
  }

  /** Returns the image that Metadata and Describe responses show, which the replicas may lag. */
  public WatchedImage getReceivedImage() {
    return received;
  }

  /** Returns the image that the broker's replicas reflect. */
  public WatchedImage getAppliedImage() {
    return applied;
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
        var changes = new MetadataChanges(applied.getImage(), update.image());
        apply.accept(update.image());
        applied.setImage(update.image());
        afterApply.accept(changes);
      }
      if (isClosed) {
        return; // The permit from close() may have been drained.
      }
    }
  }
}
