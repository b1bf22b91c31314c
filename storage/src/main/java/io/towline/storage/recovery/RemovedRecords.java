package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.compaction.KeyHasher;
import io.towline.storage.compaction.RecordFilter;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TransactionOutcomes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The intact records that a log must lose before it takes a damaged range from a replica that has
 * gaps in it. A gap may have held the marker of an earlier batch, or the tombstone of an earlier
 * value. The other replica then lacks that batch or value too.
 *
 * <p>Without {@link RemoteCopy#hasReliableGaps}, its gap proves nothing about a key's last value,
 * which this class calls <em>unexplained</em>.
 */
final class RemovedRecords {
  /** More keys are counted in several scans. */
  private static final int MAX_KEY_COUNT = 200_000;

  /** What the copy has in place of records that another replica has, from best to worst. */
  enum Omission {
    NONE,
    GAP,
    LOSS
  }

  private record CopiedRange(long startOffset, long endOffset, long hash) {}

  private record Transaction(long producerId, long firstOffset, long lastOffset) {}

  private record KeyDigest(long high, long low) {}

  private interface BatchAction {
    /** Returns whether the scan continues. */
    boolean visitBatch(long offset, RecordBatch batch, boolean isCopied)
        throws UnusableCopyException;
  }

  private final PartitionLog log;
  private final RemoteCopy copy;
  private final BooleanSupplier isCanceled;
  private final long cleanOffset;
  private final TransactionOutcomes outcomes;
  private final ScannedOutcomes scanned;
  private final CopiedDependencies dependencies;
  private final List<CopiedRange> copiedRanges = new ArrayList<>();

  /** The offsets at which a scan took a batch from the copy. */
  private final Roaring64NavigableMap unreadableOffsets = new Roaring64NavigableMap();

  /** By producer id, the span of its transactions that may have lost their markers. */
  private final Map<Long, Transaction> unmarkedTransactions = new HashMap<>();

  private final Roaring64NavigableMap valueOffsets = new Roaring64NavigableMap();
  private final Roaring64NavigableMap batchOffsets = new Roaring64NavigableMap();

  /** By key, the offset of the last tombstone in {@link #batchOffsets}. */
  private final Map<KeyDigest, Long> tombstoneOffsets = new HashMap<>();

  private final KeyHasher hasher = new KeyHasher();
  private boolean hasValueWithoutTombstone;
  private long gapEndOffset;

  /** The copy's missing offsets that can have held the tombstone of an intact value. */
  private long missingOffsetCount;

  private long unexplainedKeyCount;

  private RemovedRecords(Disk disk, PartitionLog log, RemoteCopy copy, BooleanSupplier isCanceled) {
    this.log = log;
    this.copy = copy;
    this.isCanceled = isCanceled;
    cleanOffset = log.getCompaction().cleanOffset();
    outcomes = log.getStateProvider().getTransactionOutcomes();
    scanned = new ScannedOutcomes(disk, log);
    dependencies = new CopiedDependencies(log);
  }

  /** Examines the damaged ranges below {@code endOffset}. */
  static RemovedRecords findRecords(
      Disk disk, PartitionLog log, RemoteCopy copy, long endOffset, BooleanSupplier isCanceled)
      throws UnusableCopyException {
    var removed = new RemovedRecords(disk, log, copy, isCanceled);
    removed.readDamagedRanges(endOffset);
    // Below cleanOffset, the log's own pass has removed every value that a lost record superseded.
    if (removed.gapEndOffset > removed.cleanOffset || !removed.unmarkedTransactions.isEmpty()) {
      removed.scanUnverifiedOutcomes();
      removed.compareBatches();
      removed.explainValues();
    }
    return removed;
  }

  /**
   * Whether the copy lacks more keys than the tombstones in its gaps can have deleted, or has a
   * value without its tombstone.
   */
  boolean hasCopyLostRecords() {
    return unexplainedKeyCount > missingOffsetCount || hasValueWithoutTombstone;
  }

  /** See {@link CopiedDependencies}. */
  boolean hasDependentSegments() {
    return dependencies.spansSegments();
  }

  /** Compares the copy with {@code otherCopy} in each damaged range, as far as that is readable. */
  Omission findOmission(RemoteCopy otherCopy) throws UnusableCopyException {
    var copied = new CopyCursor(log, copy);
    var others = new CopyCursor(log, otherCopy);
    Omission omission = Omission.NONE;
    for (CopiedRange range : copiedRanges) {
      for (long offset = range.startOffset; offset < range.endOffset; ) {
        RecordBatch other;
        try {
          other = others.findBatch(offset, range.endOffset);
        } catch (UnusableCopyException _) {
          break;
        }
        if (other.recordCount() > 0 && !FillerBatches.isFiller(other)) {
          RecordBatch batch = copied.findBatch(Math.max(offset, other.baseOffset()));
          if (FillerBatches.replacesLostRecords(batch)) {
            return Omission.LOSS;
          }
          if (batch.baseOffset() != other.baseOffset()
              || batch.recordCount() < other.recordCount()) {
            omission = Omission.GAP;
          }
        }
        offset = other.endOffset();
      }
    }
    return omission;
  }

  long getUnexplainedKeyCount() {
    return unexplainedKeyCount;
  }

  /**
   * Returns whether a record from {@code startOffset} to {@code endOffset} is removed or
   * unreadable. An unreadable one was not compared, so no later repair may restore it.
   */
  boolean affectsRange(long startOffset, long endOffset) {
    return intersectsRange(valueOffsets, startOffset, endOffset)
        || intersectsRange(batchOffsets, startOffset, endOffset)
        || intersectsRange(unreadableOffsets, startOffset, endOffset);
  }

  /** Returns what remains of the intact {@code batch}. */
  @Nullable RecordBatch filterBatch(RecordBatch batch) {
    if (batchOffsets.contains(batch.baseOffset())) {
      return null;
    }
    if (!intersectsRange(valueOffsets, batch.baseOffset(), batch.endOffset())) {
      return batch;
    }
    RecordBatch kept =
        RecordFilter.retainRecords(batch, record -> !valueOffsets.contains(record.offset()));
    // The header accounts for its producer's sequences.
    return kept != null || batch.producerId() < 0
        ? kept
        : EmptyBatches.createCompactedHeader(batch);
  }

  /** Throws if the copy has compacted a damaged range since {@link #findRecords}. */
  void requireUnchangedRanges() throws UnusableCopyException {
    var copied = new CopyCursor(log, copy);
    for (CopiedRange range : copiedRanges) {
      copied.requireHash(range.startOffset, range.endOffset, range.hash);
    }
  }

  private static boolean intersectsRange(
      Roaring64NavigableMap offsets, long startOffset, long endOffset) {
    return offsets.rankLong(endOffset - 1)
        > (startOffset == 0 ? 0 : offsets.rankLong(startOffset - 1));
  }

  private void readDamagedRanges(long endOffset) throws UnusableCopyException {
    var open = new HashMap<Long, Transaction>();
    scanLog(
        endOffset,
        (offset, batch, isCopied) -> {
          dependencies.addBatch(offset, batch, isCopied);
          if (isCopied) {
            addCopiedBatch(offset, batch);
            if (dependencies.isFull()) {
              checkCopiedValues();
            }
            if (FillerBatches.hasCompactionGap(offset, batch)) {
              gapEndOffset = Math.min(batch.endOffset(), endOffset);
              // Stock keeps an expired marker as a control batch without a record.
              if (batch.baseOffset() > offset
                  || FillerBatches.isFiller(batch)
                  || batch.isControl()) {
                findUnmarkedTransactions(open);
              }
            }
          }
          if (batch.isControl()) {
            open.remove(batch.producerId());
          } else if (batch.isTransactional() && !isCopied) {
            open.merge(
                batch.producerId(),
                new Transaction(batch.producerId(), batch.baseOffset(), batch.baseOffset()),
                RemovedRecords::joinTransactions);
          }
          return true;
        });
    checkCopiedValues();
  }

  /** Reads the copied ranges again. {@link #requireUnchangedRanges} detects a compaction. */
  private void checkCopiedValues() throws UnusableCopyException {
    var copied = new CopyCursor(log, copy);
    for (CopiedRange range : copiedRanges) {
      for (long offset = range.startOffset;
          offset < range.endOffset && dependencies.needsCheck(offset); ) {
        RecordBatch batch = copied.findBatch(offset, range.endOffset);
        dependencies.checkValues(batch);
        offset = batch.endOffset();
      }
    }
    dependencies.clearTombstones();
  }

  private static Transaction joinTransactions(Transaction first, Transaction last) {
    return new Transaction(first.producerId, first.firstOffset, last.lastOffset);
  }

  private void addCopiedBatch(long offset, RecordBatch batch) {
    // A filler can end the range of each segment, so the ranges of two segments stay separate.
    CopiedRange range =
        !copiedRanges.isEmpty()
                && copiedRanges.getLast().endOffset == offset
                && !log.startsSegment(offset)
            ? copiedRanges.removeLast()
            : new CopiedRange(offset, offset, 0);
    copiedRanges.add(
        new CopiedRange(
            range.startOffset, batch.endOffset(), CopyCursor.addToHash(range.hash, batch)));
  }

  /** A replica keeps a marker as long as any batch of its transaction. */
  private void findUnmarkedTransactions(Map<Long, Transaction> open) throws UnusableCopyException {
    for (Transaction transaction : open.values()) {
      RecordBatch other = new CopyCursor(log, copy).findBatch(transaction.lastOffset);
      if (other.baseOffset() != transaction.lastOffset || FillerBatches.isFiller(other)) {
        unmarkedTransactions.merge(
            transaction.producerId, transaction, RemovedRecords::joinTransactions);
      }
    }
  }

  private void scanUnverifiedOutcomes() throws UnusableCopyException {
    if (outcomes.aborted().findUnverifiedOffset(log.getStartOffset()) < log.getEndOffset()) {
      scanLog(
          log.getEndOffset(),
          (offset, batch, isCopied) -> {
            scanned.addBatch(offset, batch, isCopied);
            return true;
          });
    }
  }

  private boolean isAborted(RecordBatch batch) {
    return outcomes.aborted().contains(batch) || scanned.isAborted(batch);
  }

  /** Finds the values before the last gap that the copy lacks. */
  private void compareBatches() throws UnusableCopyException {
    var copied = new CopyCursor(log, copy);
    scanLog(
        gapEndOffset,
        (offset, batch, isCopied) -> {
          if (!isCopied && !batch.isControl() && !FillerBatches.isFiller(batch)) {
            compareBatch(batch, copied.findBatch(Math.max(offset, batch.baseOffset())));
          }
          return true;
        });
  }

  private void compareBatch(RecordBatch batch, RecordBatch other) throws UnusableCopyException {
    if (FillerBatches.replacesLostRecords(other)) {
      return;
    }
    var otherOffsets = new HashSet<Long>();
    Transaction unmarked = unmarkedTransactions.get(batch.producerId());
    if (other.baseOffset() == batch.baseOffset() && !FillerBatches.isFiller(other)) {
      for (RecordCursor record = other.openCursor(); record.next(); ) {
        otherOffsets.add(record.offset());
      }
    } else if (batch.isTransactional()
        && unmarked != null
        && batch.baseOffset() >= unmarked.firstOffset
        && batch.baseOffset() <= unmarked.lastOffset) {
      batchOffsets.addLong(batch.baseOffset());
      addTombstones(batch);
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      if (record.keySize() >= 0
          && record.valueSize() >= 0
          && !otherOffsets.contains(record.offset())) {
        valueOffsets.addLong(record.offset());
      }
    }
  }

  private void addTombstones(RecordBatch batch) throws UnusableCopyException {
    if (isAborted(batch)) {
      return;
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      if (key != null && record.valueSize() < 0) {
        tombstoneOffsets.put(hashKey(key), record.offset());
      }
    }
    if (tombstoneOffsets.size() > MAX_KEY_COUNT) {
      throw new UnusableCopyException(
          "it lacks a transaction with over %d tombstones".formatted(MAX_KEY_COUNT));
    }
  }

  private KeyDigest hashKey(ByteBuffer key) {
    hasher.hashKey(key);
    return new KeyDigest(hasher.getHigh(), hasher.getLow());
  }

  private void explainValues() throws UnusableCopyException {
    if (valueOffsets.isEmpty() && tombstoneOffsets.isEmpty()) {
      return;
    }
    for (int scanCount = 1; !countUnexplainedKeys(scanCount); ) {
      scanCount *= 2;
    }
    if (unexplainedKeyCount == 0 && batchOffsets.isEmpty()) {
      // Each value has a successor, so a later pass removes it.
      valueOffsets.clear();
    }
  }

  /** Returns false if one of {@code scanCount} scans exceeds {@link #MAX_KEY_COUNT}. */
  private boolean countUnexplainedKeys(int scanCount) throws UnusableCopyException {
    unexplainedKeyCount = 0;
    for (int index = 0; index < scanCount; index++) {
      int scanIndex = index;
      var keys = new HashSet<KeyDigest>();
      missingOffsetCount = 0;
      scanLog(
          log.getEndOffset(),
          (offset, batch, isCopied) -> {
            if (isCopied && batch.endOffset() > cleanOffset) {
              missingOffsetCount +=
                  batch.endOffset() - Math.min(offset, batch.baseOffset()) - batch.recordCount();
            }
            // A concurrent AbortScan adds a range before it marks the offsets as verified.
            boolean isUnverified =
                batch.isTransactional()
                    && outcomes.aborted().isUnverified(batch.baseOffset())
                    && !scanned.isCommitted(batch);
            if (batch.isControl() || isAborted(batch)) {
              return true;
            }
            boolean mayBeCommitted =
                !batch.isTransactional() || batch.baseOffset() < outcomes.lastStableOffset();
            for (RecordCursor record = batch.openCursor(); record.next(); ) {
              ByteBuffer key = record.key();
              if (key == null) {
                continue;
              }
              KeyDigest digest = hashKey(key);
              if (valueOffsets.contains(record.offset())) {
                if (Math.floorMod(digest.high, scanCount) == scanIndex) {
                  keys.add(digest);
                }
              } else if (mayBeCommitted) {
                if (!isUnverified) {
                  keys.remove(digest);
                }
                hasValueWithoutTombstone |=
                    record.valueSize() >= 0
                        && record.offset() < tombstoneOffsets.getOrDefault(digest, -1L);
              }
            }
            return keys.size() <= MAX_KEY_COUNT;
          });
      if (keys.size() > MAX_KEY_COUNT) {
        return false;
      }
      unexplainedKeyCount += keys.size();
    }
    return true;
  }

  /** Visits the log's intact batches, and the copy's for the damaged offsets. */
  private void scanLog(long endOffset, BatchAction action) throws UnusableCopyException {
    var stored = new DamagedLogCursor(log);
    var copied = new CopyCursor(log, copy);
    for (long offset = log.getStartOffset(); offset < endOffset; ) {
      if (isCanceled.getAsBoolean()) {
        throw new UnusableCopyException("the repair was canceled");
      }
      RecordBatch batch = stored.findBatch(offset);
      boolean isCopied = batch == null;
      if (batch == null) {
        unreadableOffsets.addLong(offset);
        batch = copied.findBatch(offset, stored.getUnreadableEndOffset());
      }
      if (!action.visitBatch(offset, batch, isCopied)) {
        return;
      }
      offset = Math.max(batch.endOffset(), log.getStartOffset());
    }
  }
}
