package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TransactionOutcomes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * The transactions in another replica's copy of a damaged range. The local log may have compacted
 * them, and a repair must not bring back an aborted record, or a batch without its marker.
 */
final class CopiedTransactions {
  private final PartitionLog log;
  private final TransactionOutcomes local;
  private final long rangeEndOffset;
  private final AbortedTransactions aborted = new AbortedTransactions();

  /** By producer id, the first offset of a transaction that has no marker yet. */
  private final Map<Long, Long> openOffsets = new HashMap<>();

  /** The same, for a transaction whose marker follows the range and is gone from the local log. */
  private final Map<Long, Long> obsoleteOffsets = new HashMap<>();

  CopiedTransactions(PartitionLog log, long rangeEndOffset) {
    this.log = log;
    this.rangeEndOffset = rangeEndOffset;
    local = log.getStateProvider().getTransactionOutcomes();
  }

  /**
   * Reads the outcome of each stable transaction with a batch from {@code offset} to {@code
   * endOffset}, and returns false if {@code source} ends before that.
   */
  boolean readOutcomes(LongFunction<List<RecordBatch>> source, long offset, long endOffset) {
    long stableOffset = Math.min(endOffset, local.lastStableOffset());
    while (offset < stableOffset || !openOffsets.isEmpty()) {
      List<RecordBatch> batches = source.apply(offset);
      if (batches.isEmpty()) {
        return false;
      }
      for (RecordBatch batch : batches) {
        if (batch.isControl()) {
          endTransaction(batch);
        } else if (batch.isTransactional() && batch.baseOffset() < stableOffset) {
          openOffsets.putIfAbsent(batch.producerId(), batch.baseOffset());
        }
      }
      offset = batches.getLast().endOffset();
    }
    return true;
  }

  AbortedTransactions getAborted() {
    return aborted;
  }

  /** Returns what the local log may store for {@code batch}, which is in the range. */
  RecordBatch filterBatch(RecordBatch batch) {
    if (!batch.isTransactional() || batch.isControl()) {
      return batch;
    }
    if (batch.baseOffset() >= obsoleteOffsets.getOrDefault(batch.producerId(), Long.MAX_VALUE)) {
      return RecordBatch.wrap(
          FillerBatches.createCompactedBatch(batch.lastOffset(), batch.leaderEpoch()));
    }
    return aborted.contains(batch) && !local.aborted().contains(batch)
        ? RecordBatch.wrap(EmptyBatches.removeRecords(batch, 0))
        : batch;
  }

  private void endTransaction(RecordBatch batch) {
    Long firstOffset = openOffsets.remove(batch.producerId());
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (firstOffset == null || marker == null) {
      return;
    }
    if (!marker.isCommit()) {
      aborted.addRange(batch.producerId(), firstOffset, batch.baseOffset());
    }
    if (firstOffset < rangeEndOffset
        && batch.baseOffset() >= rangeEndOffset
        && isRemovedLocally(batch)) {
      obsoleteOffsets.put(batch.producerId(), firstOffset);
    }
  }

  private boolean isRemovedLocally(RecordBatch marker) {
    try {
      ByteBuffer bytes = log.read(marker.baseOffset(), marker.endOffset(), 0, true);
      return !bytes.hasRemaining() || !RecordBatch.wrap(bytes).isControl();
    } catch (IOException _) {
      // That offset is damaged too, so its repair copies the marker.
      return false;
    }
  }
}
