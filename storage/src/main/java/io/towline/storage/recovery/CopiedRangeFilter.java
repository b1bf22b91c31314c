package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.compaction.RecordFilter;
import io.towline.storage.compaction.SupersededRecords;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TransactionOutcomes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes from another replica's copy of a damaged range what the local log had already compacted,
 * where its return would do harm: a value whose successor is gone, a batch whose marker is gone,
 * and an aborted record that the local log no longer knows as aborted.
 */
final class CopiedRangeFilter {
  private final PartitionLog log;
  private final RemoteCopy copy;
  private final List<RecordBatch> range;
  private final TransactionOutcomes local;
  private final long cleanOffset;
  private final AbortedTransactions aborted = new AbortedTransactions();

  /** By producer id, the first offset of a transaction that has no marker yet. */
  private final Map<Long, Long> openOffsets = new HashMap<>();

  /** The same, for a transaction whose marker follows the range and is gone from the local log. */
  private final Map<Long, Long> obsoleteOffsets = new HashMap<>();

  /** {@code range} has at least one batch. */
  CopiedRangeFilter(PartitionLog log, RemoteCopy copy, List<RecordBatch> range) {
    this.log = log;
    this.copy = copy;
    this.range = range;
    local = log.getStateProvider().getTransactionOutcomes();
    cleanOffset = log.getCompaction().cleanOffset();
  }

  /**
   * Returns what the local log may store of the range.
   *
   * @param compactedEndOffset where the local log's last gap of compaction ends. Its {@code
   *     cleanOffset} is only a lower bound, which a move, a copy or a crash sets back.
   */
  List<RecordBatch> filterBatches(long compactedEndOffset) throws UnusableCopyException {
    long endOffset = Math.max(compactedEndOffset, cleanOffset);
    readOutcomes(Math.max(endOffset, range.getLast().endOffset()));
    SupersededRecords superseded = findSupersededRecords(endOffset);
    return range.stream()
        .filter(batch -> !isObsolete(batch))
        .map(batch -> filterRecords(batch, superseded))
        .toList();
  }

  /** Reads the outcome of each stable transaction that has a batch below {@code endOffset}. */
  private void readOutcomes(long endOffset) throws UnusableCopyException {
    var copied = new CopyCursor(log, copy);
    var stored = new DamagedLogCursor(log);
    long offset = range.getFirst().baseOffset();
    while (offset < endOffset || hasOpenStableTransaction()) {
      RecordBatch batch = copied.findBatch(Math.max(offset, log.getStartOffset()));
      if (batch.isControl()) {
        endTransaction(batch, stored);
      } else if (batch.isTransactional() && batch.baseOffset() < endOffset) {
        openOffsets.putIfAbsent(batch.producerId(), batch.baseOffset());
      }
      offset = batch.endOffset();
    }
  }

  private boolean hasOpenStableTransaction() {
    return openOffsets.values().stream().anyMatch(offset -> offset < local.lastStableOffset());
  }

  private void endTransaction(RecordBatch batch, DamagedLogCursor stored) {
    Long firstOffset = openOffsets.remove(batch.producerId());
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (firstOffset == null || marker == null) {
      return;
    }
    if (!marker.isCommit()) {
      aborted.addRange(batch.producerId(), firstOffset, batch.baseOffset());
    }
    long rangeEndOffset = range.getLast().endOffset();
    if (firstOffset < rangeEndOffset
        && batch.baseOffset() >= rangeEndOffset
        && stored.hasCompacted(batch)) {
      obsoleteOffsets.put(batch.producerId(), firstOffset);
    }
  }

  /** A pass that has reached a batch has removed all earlier records with that batch's keys. */
  private SupersededRecords findSupersededRecords(long endOffset) throws UnusableCopyException {
    var superseded =
        new SupersededRecords(aborted, range.stream().mapToInt(RecordBatch::recordCount).sum());
    long offset = range.getFirst().baseOffset();
    if (offset < endOffset) {
      range.forEach(superseded::addKeys);
    }
    var copied = new CopyCursor(log, copy);
    var stored = new DamagedLogCursor(log);
    while (offset < endOffset) {
      RecordBatch batch = copied.findBatch(Math.max(offset, log.getStartOffset()));
      if ((batch.baseOffset() < cleanOffset || stored.hasCompacted(batch))
          && !local.aborted().contains(batch)) {
        superseded.updateKnownKeys(batch);
      }
      offset = batch.endOffset();
    }
    return superseded;
  }

  private boolean isObsolete(RecordBatch batch) {
    return batch.isTransactional()
        && batch.baseOffset() >= obsoleteOffsets.getOrDefault(batch.producerId(), Long.MAX_VALUE);
  }

  private RecordBatch filterRecords(RecordBatch batch, SupersededRecords superseded) {
    if (batch.isControl() || batch.recordCount() == 0) {
      return batch;
    }
    boolean isForgotten =
        !local.aborted().contains(batch) && !local.aborted().isUnverified(batch.baseOffset());
    RecordBatch kept =
        aborted.contains(batch) && (isForgotten || batch.baseOffset() < cleanOffset)
            ? null
            : RecordFilter.retainRecords(batch, record -> !superseded.contains(record));
    return kept == null ? EmptyBatches.createCompactedHeader(batch) : kept;
  }
}
