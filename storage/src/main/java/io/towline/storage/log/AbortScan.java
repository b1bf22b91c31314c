package io.towline.storage.log;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.OpenTransactions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * Completes a log's aborted transactions from its markers, before their use. They may have been
 * evicted, and a missing {@code .txnindex} of stock looks like a segment without aborts.
 */
public final class AbortScan {
  /** A range of a new producer in {@link AbortedTransactions}, and its copy during the scan. */
  private static final int RANGE_BYTES = 144;

  private AbortScan() {}

  /**
   * Makes {@code aborted} exact for the batches from {@code startOffset} to {@code endOffset}.
   * Returns false if it was canceled, or {@code log} was truncated meanwhile.
   *
   * @param maxBytes ends the range early, at the marker whose transaction exceeds it. The
   *     transactions that are open there are still added. {@link
   *     AbortedTransactions#findUnverifiedOffset} then returns the end.
   */
  public static boolean verifyRange(
      PartitionLog log,
      AbortedTransactions aborted,
      long startOffset,
      long endOffset,
      long maxBytes,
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
    // The producer id, first offset and marker offset of each range.
    var ranges = new LongArrayList();
    long addedBytes = 0;
    long limitOffset = Long.MAX_VALUE;
    var batches = new BatchCursor(log, firstOffset, logEndOffset);
    long verifiedOffset = firstOffset;
    while (verifiedOffset < Math.min(endOffset, limitOffset)) {
      if (isCanceled.getAsBoolean()) {
        return false;
      }
      ByteBuffer bytes = batches.next();
      if (bytes == null) {
        verifiedOffset = Long.MAX_VALUE;
        break;
      }
      RecordBatch batch = RecordBatch.wrap(bytes);
      // A header without records needs no range, so compacted offsets take nothing of maxBytes.
      OpenTransactions.Transaction ended =
          batch.isControl() || batch.recordCount() > 0 ? open.addBatch(batch) : null;
      if (ended != null
          && ended.firstOffset() < limitOffset
          && aborted.isUnverified(ended.firstOffset())) {
        ranges.add(ended.producerId());
        ranges.add(ended.firstOffset());
        ranges.add(batch.baseOffset());
        addedBytes += aborted.contains(batch) ? 0 : RANGE_BYTES;
        if (addedBytes > maxBytes) {
          limitOffset = Math.min(limitOffset, batch.endOffset());
        }
      }
      verifiedOffset = Math.min(batch.endOffset(), open.getFirstOffset());
    }
    synchronized (log) {
      if (truncationCount != log.segments.getTruncationCount()) {
        return false;
      }
      for (LongIterator values = ranges.iterator(); values.hasNext(); ) {
        long producerId = values.nextLong();
        long transactionOffset = values.nextLong();
        long markerOffset = values.nextLong();
        // Compaction may have removed markers where another scan has finished first.
        if (aborted.isUnverified(transactionOffset)) {
          aborted.addRange(producerId, transactionOffset, markerOffset);
        }
      }
      aborted.markVerified(firstOffset, Math.min(verifiedOffset, limitOffset));
    }
    log.getStateProvider().handleAbortScan();
    return true;
  }
}
