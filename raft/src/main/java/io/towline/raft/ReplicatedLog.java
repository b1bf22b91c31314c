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

  /**
   * Returns the committed bytes that the live observer at {@code percentile} (1 to 100, where 100
   * is the slowest) has not fetched, for the admission of writes.
   */
  long getObserverBacklogBytes(int percentile);

  /**
   * Returns the number of observers for each thread that answers them, to which the processor time
   * of a round of replies is proportional. An observer that uses TLS counts twice.
   */
  int getFanOutLoad();

  /**
   * Writes a snapshot from data batches, adding its header, voters and footer. Blocks the calling
   * thread.
   */
  void writeSnapshot(LogPosition snapshotId, long lastTimestampMs, Iterator<ByteBuffer> dataBatches)
      throws IOException;
}
