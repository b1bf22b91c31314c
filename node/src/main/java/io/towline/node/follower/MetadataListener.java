package io.towline.node.follower;

import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.record.RecordBatch;
import java.util.List;

/** Receives committed metadata, in order, on one thread. A slow call delays every listener. */
public interface MetadataListener {
  /**
   * Delivers newer metadata. {@link MetadataChanges} finds what differs from any earlier image.
   * Nothing is delivered before the first commit or snapshot.
   */
  void handleUpdate(MetadataUpdate update);

  /**
   * Reports that the oldest unreported batch of {@link LogFollower#addPendingImage} has committed.
   * Every listener has already received an update that includes it.
   */
  default void handleBatchCommit(int epoch, long endOffset) {}

  /**
   * Reports that a later epoch has committed without the unreported batches of {@link
   * LogFollower#addPendingImage} in {@code epoch}, so that they never commit.
   */
  default void handleBatchLoss(int epoch) {}

  /**
   * Delivers the batches that precede the next update, or none if a snapshot has replaced the
   * state. A listener may keep them.
   *
   * @param latestImage everything replayed, including the records of an open transaction
   */
  default void handleReplay(List<RecordBatch> batches, MetadataImage latestImage) {}

  /**
   * Reports the leader, or -1. The local node is reported once its epoch's first record has been
   * replayed.
   *
   * @param latestImage everything replayed, including the records of an open transaction
   */
  default void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {}
}
