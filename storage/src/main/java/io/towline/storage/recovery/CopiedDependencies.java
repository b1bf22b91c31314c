package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.compaction.KeyHasher;
import io.towline.storage.log.PartitionLog;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects a copied value or transactional batch whose tombstone or marker is copied into a later
 * segment. Segments are replaced one at a time. After an interruption, the later one could be
 * restored exactly, and so without a tombstone or marker that the local log had expired.
 */
final class CopiedDependencies {
  /** More tombstones are checked in several scans of the earlier values. */
  private static final int MAX_KEY_COUNT = 200_000;

  private final PartitionLog log;
  private final KeyHasher hasher = new KeyHasher();

  /** By key hash, the base offset of the segment of the last unchecked tombstone. */
  private final Long2LongOpenHashMap tombstoneSegmentOffsets = new Long2LongOpenHashMap();

  /** By producer id, the offset of the first copied batch of its open transaction. */
  private final Map<Long, Long> transactionOffsets = new HashMap<>();

  private long firstCopiedOffset = Long.MAX_VALUE;
  private long segmentOffset;
  private boolean spansSegments;

  CopiedDependencies(PartitionLog log) {
    this.log = log;
  }

  boolean spansSegments() {
    return spansSegments;
  }

  /** Takes the log's batches in order. {@code offset} is the end of the previous one. */
  void addBatch(long offset, RecordBatch batch, boolean isCopied) {
    if (log.startsSegment(offset)) {
      segmentOffset = offset;
    }
    if (batch.isControl()) {
      Long firstOffset = transactionOffsets.remove(batch.producerId());
      spansSegments |= isCopied && firstOffset != null && firstOffset < segmentOffset;
    } else if (isCopied) {
      if (batch.isTransactional()) {
        transactionOffsets.putIfAbsent(batch.producerId(), offset);
      }
      firstCopiedOffset = Math.min(firstCopiedOffset, offset);
      if (firstCopiedOffset < segmentOffset) {
        addTombstones(batch);
      }
    }
  }

  /**
   * Whether the caller must pass the copied batches to {@link #checkValues} before it adds more.
   */
  boolean isFull() {
    return tombstoneSegmentOffsets.size() >= MAX_KEY_COUNT;
  }

  /** Whether a copied value at {@code offset} can depend on an unchecked tombstone. */
  boolean needsCheck(long offset) {
    return !spansSegments && !tombstoneSegmentOffsets.isEmpty() && offset < segmentOffset;
  }

  void checkValues(RecordBatch batch) {
    for (RecordCursor record = batch.openCursor(); !batch.isControl() && record.next(); ) {
      ByteBuffer key = record.key();
      if (key != null && record.valueSize() >= 0) {
        hasher.hashKey(key);
        spansSegments |=
            record.offset() < tombstoneSegmentOffsets.getOrDefault(hasher.getHigh(), -1L);
      }
    }
  }

  void clearTombstones() {
    tombstoneSegmentOffsets.clear();
  }

  private void addTombstones(RecordBatch batch) {
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      if (key != null && record.valueSize() < 0) {
        hasher.hashKey(key);
        tombstoneSegmentOffsets.put(hasher.getHigh(), segmentOffset);
      }
    }
  }
}
