package io.towline.broker.partition;

import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TimestampedOffset;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The records of this broker's replicas in the remote store. Thread-safe; no method blocks. */
public interface RemoteLogs {
  /** Committed batches that are in memory, but not yet verified. */
  interface Range {
    /** Stands for batches that have yet to arrive. */
    Range EMPTY =
        new Range() {
          @Override
          public boolean isEmpty() {
            return true;
          }

          @Override
          public AbortedTransactions getAborted() {
            return new AbortedTransactions();
          }

          @Override
          public ByteBuffer copyBatches(
              int maxBytes, boolean minOneBatch, IntFunction<ByteBuffer> allocator) {
            return Batches.NONE;
          }
        };

    boolean isEmpty();

    /** Returns at least the aborted transactions of these batches, if they were requested. */
    AbortedTransactions getAborted();

    /**
     * Returns the whole, verified batches within {@code maxBytes}, or none if the cache has dropped
     * them since the load. Call it off the event loops.
     */
    ByteBuffer copyBatches(int maxBytes, boolean minOneBatch, IntFunction<ByteBuffer> allocator)
        throws IOException;
  }

  /**
   * Loads the batches from {@code offset} to at most {@code maxOffset}, and reads ahead. The future
   * is complete at once if they are cached, so a caller need not keep it.
   */
  CompletableFuture<Range> loadRange(
      PartitionLog log, long offset, long maxOffset, int maxBytes, boolean readsCommitted);

  /** Returns the limit on the remote bytes that consumers read. */
  Throttle getFetchThrottle();

  /**
   * Returns the first record below {@code endOffset} that has at least {@code timestamp}, or the
   * greatest one for {@link ListOffsetsRequest#MAX_TIMESTAMP}.
   */
  CompletableFuture<Optional<TimestampedOffset>> findByTimestamp(
      PartitionLog log, long timestamp, long endOffset);

  /** Returns the offset below which the store has all records of {@code log}. */
  CompletableFuture<Long> findTieredEnd(PartitionLog log);

  /** Makes a follower, which ends below its leader's local records, continue at those. */
  void rebuildFollower(PartitionId id, int leaderId, int leaderEpoch);
}
