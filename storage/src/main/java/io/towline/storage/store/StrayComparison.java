package io.towline.storage.store;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TransactionOutcomes;
import io.towline.storage.segment.SegmentScanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a new copy of a compacted log has or supersedes every value in the stray of the
 * former log. A gap does not show whether compaction or a segment that stock lost has left it.
 */
public final class StrayComparison {
  private static final Logger LOG = LoggerFactory.getLogger(StrayComparison.class);

  /** The heap that a key takes beyond its bytes. */
  private static final int KEY_OVERHEAD_BYTES = 144;

  /** Bounds the reads of both logs. Each shard of the keys must fit in the buffer. */
  private static final int MAX_SHARD_COUNT = 64;

  /** Bounds the reads of a log whose compaction keeps replacing segments during them. */
  private static final int MAX_SCAN_COUNT = 3;

  /** A key's last record in the stray, and whether the log has lost its effect. */
  private record LastRecord(long offset, boolean isMissing) {}

  private final StrayCopy stray;
  private final long strayEndOffset;
  private final AbortedTransactions strayAborts;
  private final PartitionLog log;
  private final long startOffset;
  private final long truncationCount;

  /**
   * The first offsets of the stray's transactions that have no marker in the log, by producer id.
   */
  private final Map<Long, Long> openOffsets;

  /** The same for those that were aborted after the stray's end. */
  private final Map<Long, Long> abortedOffsets = new HashMap<>();

  /** By the key's bytes, or by the offset of a record without a key or an outcome. */
  private final Map<Object, LastRecord> lastRecords = new HashMap<>();

  private long keyBytes;
  private long validBytes;

  /**
   * Requires that {@code log} has reached its leader's high watermark.
   *
   * @param openOffsets the first offset of each transaction that is open in the stray, by producer
   *     id
   */
  public StrayComparison(
      StrayCopy stray,
      long strayEndOffset,
      AbortedTransactions strayAborts,
      Map<Long, Long> openOffsets,
      PartitionLog log) {
    this.stray = stray;
    this.strayEndOffset = strayEndOffset;
    this.strayAborts = strayAborts;
    this.openOffsets = new HashMap<>(openOffsets);
    this.log = log;
    synchronized (log) {
      startOffset = log.getStartOffset();
      truncationCount = log.getSegments().getTruncationCount();
    }
  }

  StrayCopy getStray() {
    return stray;
  }

  /** Returns false if the stray may have the only copy of a record, also after any failure. */
  boolean isRedundant(Disk disk, long bufferBytes, BooleanSupplier isStopping) {
    try {
      findLaterAborts(isStopping);
      int shardCount = 1;
      for (int shardIndex = 0; shardIndex < shardCount; ) {
        if (shardCount > MAX_SHARD_COUNT || isStopping.getAsBoolean()) {
          return false;
        }
        if (!readStray(disk, shardIndex, shardCount, bufferBytes, isStopping)) {
          shardCount *= 2;
        } else if (hasLastRecords(isStopping)) {
          shardIndex++;
        } else {
          return false;
        }
      }
      return true;
    } catch (IOException | MalformedInputException e) {
      LOG.warn("Cannot compare {} with its new copy: {}", stray.getDirectory(), e.toString());
      return false;
    }
  }

  private void findLaterAborts(BooleanSupplier isStopping) throws IOException {
    var batches = new BatchCursor(log, strayEndOffset, log.getEndOffset());
    while (!openOffsets.isEmpty() && !isStopping.getAsBoolean()) {
      ByteBuffer bytes = batches.next();
      if (bytes == null) {
        return;
      }
      RecordBatch batch = RecordBatch.wrap(bytes);
      Long firstOffset = batch.isControl() ? openOffsets.remove(batch.producerId()) : null;
      TransactionMarker marker = TransactionMarker.parse(batch);
      if (firstOffset != null && marker != null && !marker.isCommit()) {
        abortedOffsets.put(batch.producerId(), firstOffset);
      }
    }
  }

  private boolean isAbortedInStray(RecordBatch batch) {
    return strayAborts.contains(batch) || isInTransaction(batch, abortedOffsets);
  }

  private static boolean isInTransaction(RecordBatch batch, Map<Long, Long> firstOffsets) {
    return batch.baseOffset() >= firstOffsets.getOrDefault(batch.producerId(), Long.MAX_VALUE);
  }

  /** Returns whether all keys of the shard were read within {@code bufferBytes}. */
  private boolean readStray(
      Disk disk, int shardIndex, int shardCount, long bufferBytes, BooleanSupplier isStopping)
      throws IOException {
    lastRecords.clear();
    keyBytes = 0;
    for (Path path : disk.list(requireNonNull(stray.getDirectory())).stream().sorted().toList()) {
      if (!path.toString().endsWith(".log")) {
        continue;
      }
      try (DiskFile file = disk.openForRead(path)) {
        validBytes = 0;
        new SegmentScanner(file, path, new Boundary(0, 0), file.getSize(), Log.SCAN_BYTES)
            .forEachValidBatch(batch -> {
              validBytes += batch.toBuffer().remaining();
              if (keyBytes <= bufferBytes && !batch.isControl() && !isAbortedInStray(batch)) {
                addStrayBatch(batch, shardIndex, shardCount);
              }
            });
        if (validBytes < file.getSize()) {
          throw new IOException(path + " has an invalid batch");
        }
      }
      if (keyBytes > bufferBytes || isStopping.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  private void addStrayBatch(RecordBatch batch, int shardIndex, int shardCount) {
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      Object key = getKey(batch, record);
      if (record.offset() < startOffset
          || Math.floorMod(key.hashCode(), shardCount) != shardIndex) {
        continue;
      }
      if (!lastRecords.containsKey(key)) {
        keyBytes += KEY_OVERHEAD_BYTES;
        if (key instanceof ByteBuffer slice) {
          // A slice would keep its whole batch in memory.
          keyBytes += slice.remaining();
          key = ByteBuffer.allocate(slice.remaining()).put(slice).flip();
        }
      }
      // An absent tombstone may have expired.
      lastRecords.put(key, new LastRecord(record.offset(), record.valueSize() >= 0));
    }
  }

  private boolean hasLastRecords(BooleanSupplier isStopping) throws IOException {
    for (int scanCount = 0; scanCount < MAX_SCAN_COUNT; scanCount++) {
      long replacementCount = log.getSegments().getReplacementCount();
      TransactionOutcomes outcomes = log.getStateProvider().getTransactionOutcomes();
      var batches = new BatchCursor(log, startOffset, log.getEndOffset());
      for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
        if (isStopping.getAsBoolean()) {
          return false;
        }
        RecordBatch batch = RecordBatch.wrap(bytes);
        if (!batch.isControl()) {
          matchBatch(batch, outcomes);
        }
      }
      long retainedOffset = getRetainedOffset();
      if (lastRecords.values().stream()
          .noneMatch(last -> last.isMissing && last.offset >= retainedOffset)) {
        return true;
      }
      // A compaction during the scan may have used records above the scanned offsets.
      if (replacementCount == log.getSegments().getReplacementCount()) {
        break;
      }
    }
    return false;
  }

  /** Only retention and DeleteRecords raise the start offset without a truncation. */
  private long getRetainedOffset() {
    synchronized (log) {
      return truncationCount == log.getSegments().getTruncationCount()
          ? log.getStartOffset()
          : startOffset;
    }
  }

  private void matchBatch(RecordBatch batch, TransactionOutcomes outcomes) {
    boolean isCommitted =
        batch.endOffset() <= outcomes.lastStableOffset()
            && !(batch.isTransactional() && outcomes.aborted().isUnverified(batch.baseOffset()))
            && !outcomes.aborted().contains(batch);
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      long offset = record.offset();
      lastRecords.computeIfPresent(
          getKey(batch, record),
          (_, last) ->
              isCommitted || offset == last.offset
                  ? new LastRecord(last.offset, offset < last.offset)
                  : last);
    }
  }

  /** A record of an open transaction supersedes nothing. */
  private Object getKey(RecordBatch batch, RecordCursor record) {
    ByteBuffer key = record.key();
    return key == null || isInTransaction(batch, openOffsets) ? Long.valueOf(record.offset()) : key;
  }
}
