package io.towline.node.follower;

import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;

/**
 * Receives committed metadata, in order, from one thread at a time. A slow call delays every
 * listener.
 */
public interface MetadataListener {
  /**
   * Delivers newer metadata. {@link MetadataChanges} finds what differs from any earlier image.
   * Nothing is delivered before the first commit or snapshot.
   */
  void handleUpdate(MetadataUpdate update);

  /**
   * Returns whether an update to {@code image}, and the commits of its batches, would take only
   * microseconds and never block. If all listeners say so, they may be called on the Raft thread.
   */
  default boolean canHandleInline(MetadataImage image) {
    return false;
  }

  /**
   * Reports that the oldest unreported batch of {@link LogFollower#addPendingImage} has committed.
   * Every listener has already received an update that includes it.
   */
  default void handleBatchCommit(int epoch, long endOffset) {}

  /**
   * Reports the leader, or -1. The local node is reported once its epoch's first record has been
   * replayed.
   *
   * @param latestImage everything replayed, including the records of an open transaction
   */
  default void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {}
}
