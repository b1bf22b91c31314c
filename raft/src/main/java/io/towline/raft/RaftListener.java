package io.towline.raft;

import java.nio.ByteBuffer;

/** Receives the committed log, in order, from one thread at a time. Calls must not block. */
public interface RaftListener {
  /**
   * Delivers whole committed batches, control batches included, that continue the previous delivery
   * without a gap.
   *
   * @param highWatermark a commit point, no lower than the first that a leader reported. It is
   *     above the end of {@code batches} during catch-up
   */
  void handleCommit(ByteBuffer batches, long highWatermark);

  /**
   * Delivers the next whole batches of a snapshot that replaces all state once {@code isLast} is
   * set. {@code isFirst} abandons any incomplete one.
   */
  void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast);

  /**
   * Reports the leader, or -1. The local node is reported only after the first record of its epoch
   * has been delivered.
   */
  void handleLeaderChange(int leaderId, int epoch);

  /**
   * Reports that the snapshot that was delivered last reaches the first high watermark of a leader.
   */
  default void handleCurrentSnapshot() {}

  /** Asks for a snapshot of the delivered state, because many observers are about to need one. */
  default void handleSnapshotRequest() {}

  /** Returns the delivered bytes that await processing. Delivery pauses while they are many. */
  default long getQueuedBytes() {
    return 0;
  }
}
