package io.towline.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;

/**
 * The metadata log as its state machine uses it. Every method is thread-safe and, unless stated,
 * does not block.
 */
public interface ReplicatedLog {
  /**
   * Appends one data batch, in call order, and sets its base offset and epoch. The data batches of
   * {@code epoch} that {@link RaftListener#handleCommit} delivers are a prefix of those appended.
   * The batch is dropped if the node does not lead {@code epoch}.
   */
  void append(int epoch, ByteBuffer batch);

  /** Gives up the leadership of {@code epoch}, if the node holds it. */
  void resign(int epoch);

  /** Returns, on a leader, how long ago a majority of the voters had last fetched from it. */
  default long getMajoritySilenceMs() {
    return 0;
  }

  /** Returns the offsets of the live observers that fetch from this node, in ascending order. */
  long[] getObserverOffsets();

  /**
   * Reports the end of the records that a broker's heartbeat shows as applied. The leader has no
   * other contact with a broker that fetches from a relay.
   */
  default void recordObserverProgress(int nodeId, long endOffset) {}

  /**
   * Sends observers that follow the log's end at most one reply with records every {@code
   * intervalMicros}, all together, so that each reply carries more commits. 0 removes the limit.
   */
  default void setObserverReplyInterval(int intervalMicros) {}

  /**
   * Writes a snapshot from data batches, adding its header, voters and footer. Blocks the calling
   * thread.
   */
  void writeSnapshot(LogPosition snapshotId, long lastTimestampMs, Iterator<ByteBuffer> dataBatches)
      throws IOException;
}
