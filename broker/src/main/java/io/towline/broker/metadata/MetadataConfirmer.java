package io.towline.broker.metadata;

import io.towline.broker.lifecycle.WatchedImage;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.node.CommitBarrier;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.PeerVersion;
import java.util.concurrent.CompletableFuture;

/**
 * Proves that an image is current, before an action that cannot be undone. The {@link
 * MetadataReadIndex} suffices only under controllers that confirm their leadership for each query.
 * Under others, a {@link CommitBarrier} precedes the query. Thread-safe.
 */
public final class MetadataConfirmer {
  private final WatchedImage image;
  private final MetadataReadIndex readIndex;
  private final MetadataReadIndex barrierReadIndex;

  public MetadataConfirmer(
      int brokerId,
      WatchedImage image,
      Scheduler scheduler,
      ControllerChannel channel,
      HighWatermarkQuery query,
      MetadataReadIndex readIndex) {
    this.image = image;
    this.readIndex = readIndex;
    barrierReadIndex =
        new MetadataReadIndex(scheduler, () -> queryAfterBarrier(brokerId, channel, query));
  }

  /** Returns whether the image reaches everything that is committed now. The future never fails. */
  public CompletableFuture<Boolean> confirmCurrent() {
    // The records that the image gains meanwhile may show that a stock controller has answered.
    return hasConfirmingControllers()
        ? readIndex
            .confirmCurrent(image)
            .thenApply(isCurrent -> isCurrent && hasConfirmingControllers())
        : barrierReadIndex.confirmCurrent(image);
  }

  /** Returns the read index or {@link MetadataReadIndex#UNKNOWN_OFFSET}. */
  public CompletableFuture<Long> queryOffset() {
    return (hasConfirmingControllers() ? readIndex : barrierReadIndex).queryOffset();
  }

  private boolean hasConfirmingControllers() {
    return PeerCapabilities.areAllControllersAtLeast(
        image.getImage().cluster(), PeerVersion.RELEASE_0_4);
  }

  private CompletableFuture<Long> queryAfterBarrier(
      int brokerId, ControllerChannel channel, HighWatermarkQuery query) {
    Broker broker = image.getImage().getBroker(brokerId);
    CompletableFuture<Boolean> barrier =
        broker == null
            ? CompletableFuture.completedFuture(false)
            : CommitBarrier.commitRecord(
                channel, brokerId, broker.epoch(), MetadataReadIndex.TIMEOUT_MS);
    return barrier.thenCompose(isCommitted ->
        isCommitted
            ? query.sendQuery()
            : CompletableFuture.completedFuture(MetadataReadIndex.UNKNOWN_OFFSET));
  }
}
