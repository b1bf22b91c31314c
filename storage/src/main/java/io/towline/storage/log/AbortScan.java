package io.towline.storage.log;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.OpenTransactions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.function.BooleanSupplier;

/**
 * Completes a log's aborted transactions from its markers, before their use. They may have been
 * evicted, and a missing {@code .txnindex} of stock looks like a segment without aborts.
 */
public final class AbortScan {
  private AbortScan() {}

  /**
   * Makes {@code aborted} exact for the batches from {@code startOffset} to {@code endOffset}.
   * Returns false if it was canceled, or {@code log} was truncated meanwhile.
   */
  public static boolean verifyRange(
      PartitionLog log,
      AbortedTransactions aborted,
      long startOffset,
      long endOffset,
      BooleanSupplier isCanceled)
      throws IOException {
    long firstOffset = aborted.findUnverifiedOffset(startOffset);
    if (firstOffset >= endOffset) {
      return true;
    }
    long truncationCount;
    long logEndOffset;
    synchronized (log) {
      truncationCount = log.segments.getTruncationCount();
      logEndOffset = log.getEndOffset();
    }
    var open = new OpenTransactions();
    var markerOffsets = new LinkedHashMap<OpenTransactions.Transaction, Long>();
    var batches = new BatchCursor(log, firstOffset, logEndOffset);
    long verifiedOffset = firstOffset;
    while (verifiedOffset < endOffset) {
      if (isCanceled.getAsBoolean()) {
        return false;
      }
      ByteBuffer bytes = batches.next();
      if (bytes == null) {
        verifiedOffset = Long.MAX_VALUE;
        break;
      }
      RecordBatch batch = RecordBatch.wrap(bytes);
      OpenTransactions.Transaction ended = open.addBatch(batch);
      if (ended != null) {
        markerOffsets.put(ended, batch.baseOffset());
      }
      verifiedOffset = Math.min(batch.endOffset(), open.getFirstOffset());
    }
    synchronized (log) {
      if (truncationCount != log.segments.getTruncationCount()) {
        return false;
      }
      markerOffsets.forEach((transaction, markerOffset) -> {
        // Compaction may have removed markers where another scan has finished first.
        if (aborted.isUnverified(transaction.firstOffset())) {
          aborted.addRange(transaction.producerId(), transaction.firstOffset(), markerOffset);
        }
      });
      aborted.markVerified(firstOffset, verifiedOffset);
      return true;
    }
  }
}
