package io.towline.broker.lifecycle;

import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies images to a broker on a thread of its own, so that slow disk work delays neither replay
 * nor a controller in the same process. Images that arrive meanwhile are merged into one step.
 */
public final class MetadataApplier implements MetadataListener {
  private final Executor worker;
  private final AtomicBoolean isStepQueued = new AtomicBoolean();
  private final WatchedImage received = new WatchedImage();
  private final WatchedImage applied = new WatchedImage();
  private final CompletableFuture<Void> catchUp = new CompletableFuture<>();
  private volatile MetadataUpdate latest = MetadataUpdate.NONE;

  private volatile Runnable step = () -> {};

  /** Belongs to the worker. */
  private boolean hasStarted;

  /** Creates an applier whose {@code worker} runs one task at a time, in order. */
  public MetadataApplier(Executor worker) {
    this.worker = worker;
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    latest = update;
    queueStep();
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
    step =
        () -> {
          MetadataUpdate update = latest;
          hasStarted = hasStarted || (update.isCaughtUp() && isStartImage.test(update.image()));
          if (hasStarted) {
            var changes = new MetadataChanges(applied.getImage(), update.image());
            apply.accept(update.image());
            applied.setImage(update.image());
            afterApply.accept(changes);
          }
        };
    queueStep();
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

  /** Returns the thread for disk work that must not overlap the application of an image. */
  Executor getWorker() {
    return worker;
  }

  /** Applies no further image. The future completes after the one in progress. */
  CompletableFuture<Void> stop() {
    step = () -> {};
    return CompletableFuture.runAsync(() -> {}, worker);
  }

  private void queueStep() {
    if (isStepQueued.compareAndSet(false, true)) {
      worker.execute(() -> {
        isStepQueued.set(false);
        step.run();
      });
    }
  }
}
