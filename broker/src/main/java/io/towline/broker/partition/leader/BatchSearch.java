package io.towline.broker.partition.leader;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The result of searching a log for a batch that the producer state no longer has. In a large log,
 * the time index tells where to start, since a retry usually keeps its timestamps.
 *
 * @param stored the first batch with the same producer id, epoch and base sequence
 * @param isAbsent whether the log has never had such a batch
 */
record BatchSearch(@Nullable RecordBatch stored, boolean isAbsent) {
  /** Bounds the time for which one search takes a disk thread. */
  private static final long MAX_SCANNED_BYTES = 64 << 20;

  /** It may block. */
  static BatchSearch searchLog(PartitionLog log, RecordBatch batch) throws IOException {
    long endOffset = log.getEndOffset();
    boolean scansAll = log.getSizeBytes() <= MAX_SCANNED_BYTES;
    // With LogAppendTime, only the base timestamp is the client's.
    long timestamp = Math.min(batch.baseTimestamp(), batch.maxTimestamp());
    long startOffset =
        scansAll
            ? 0
            : log.findByTimestamp(timestamp, endOffset)
                .map(first -> first.offset())
                .orElse(endOffset);
    var cursor = new BatchCursor(log, startOffset, endOffset);
    long scannedBytes = 0;
    for (ByteBuffer bytes = cursor.next(); bytes != null; bytes = cursor.next()) {
      RecordBatch stored = RecordBatch.wrap(bytes);
      if (stored.producerId() == batch.producerId()
          && stored.producerEpoch() == batch.producerEpoch()
          && stored.baseSequence() == batch.baseSequence()) {
        return new BatchSearch(stored, /* isAbsent= */ false);
      }
      scannedBytes += stored.sizeBytes();
      if (scannedBytes > MAX_SCANNED_BYTES) {
        return new BatchSearch(null, /* isAbsent= */ false);
      }
    }
    return new BatchSearch(null, scansAll && hasEveryBatch(log));
  }

  private static boolean hasEveryBatch(PartitionLog log) {
    return log.getStartOffset() == 0 && !log.getPolicy().compacts() && !log.hasMissingRecords();
  }
}
