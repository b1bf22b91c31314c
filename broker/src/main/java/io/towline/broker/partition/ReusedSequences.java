package io.towline.broker.partition;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Tells a retry of a producer's last batch from other records with its sequence. kafkajs rolls its
 * sequence back after any error, and the next {@code send} takes it, even if the batch was stored.
 */
public final class ReusedSequences {
  /** The offset that stands for no batch. */
  public static final long NO_OFFSET = -1;

  /** Bounds the memory of a comparison. Batches that expand to more count as equal. */
  private static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

  private ReusedSequences() {}

  /** Returns the offset of the producer's last batch if {@code batch} starts at its sequence. */
  public static long findLastBatchOffset(PartitionReplica replica, RecordBatch batch) {
    return replica.accessProducers(producers -> {
      ProducerEntry entry = producers.findEntry(batch.producerId());
      return entry == null ? NO_OFFSET : entry.findLastBatchOffset(batch);
    });
  }

  /** Whether {@code batch} is a later one than that at {@code offset}. It may read the disk. */
  public static boolean hasNewRecords(PartitionReplica replica, long offset, RecordBatch batch)
      throws IOException {
    ByteBuffer bytes = replica.getLog().read(offset, Long.MAX_VALUE, 1, true);
    if (!bytes.hasRemaining()) {
      return false;
    }
    try {
      RecordBatch stored = RecordBatch.wrap(bytes);
      // Compaction can remove records, and an earlier timestamp indicates a delayed request.
      return stored.baseOffset() == offset
          && stored.recordCount() == stored.lastOffsetDelta() + 1
          && !stored.hasDeleteHorizon()
          && stored.baseTimestamp() <= batch.baseTimestamp()
          && (followsTransaction(replica, stored, batch) || !haveEqualPrefix(stored, batch));
    } catch (MalformedInputException _) {
      return false;
    }
  }

  /**
   * Whether {@code batch} was created after the marker that ended the transaction of {@code
   * stored}, unlike a delayed retry.
   */
  private static boolean followsTransaction(
      PartitionReplica replica, RecordBatch stored, RecordBatch batch) {
    long endTimeMs =
        replica.accessProducers(producers -> {
          ProducerEntry entry = producers.findEntry(batch.producerId());
          return entry != null && entry.getTransactionEndOffset() > stored.baseOffset()
              ? entry.getUpdateTimeMs()
              : Long.MAX_VALUE;
        });
    return Math.max(endTimeMs, stored.baseTimestamp()) < batch.baseTimestamp();
  }

  /**
   * Ignores the timestamps, which kafkajs renews in a retry, and the end of the longer batch:
   * Sarama retries with more or fewer records.
   */
  private static boolean haveEqualPrefix(RecordBatch first, RecordBatch second) {
    RecordCursor firstCursor = first.openCursor(MAX_DECOMPRESSED_BYTES);
    RecordCursor secondCursor = second.openCursor(MAX_DECOMPRESSED_BYTES);
    while (firstCursor.next() && secondCursor.next()) {
      if (firstCursor.keySize() != secondCursor.keySize()
          || !firstCursor.sliceContent().equals(secondCursor.sliceContent())) {
        return false;
      }
    }
    return true;
  }
}
