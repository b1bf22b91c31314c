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
  /** With more keys, every copied tombstone counts as a dependency. */
  private static final int MAX_KEY_COUNT = 200_000;

  private final PartitionLog log;
  private final long lastSegmentOffset;
  private final KeyHasher hasher = new KeyHasher();

  /** By key hash, the offset of the first copied value. */
  private final Long2LongOpenHashMap valueOffsets = new Long2LongOpenHashMap();

  /** By producer id, the offset of the first copied batch of its open transaction. */
  private final Map<Long, Long> transactionOffsets = new HashMap<>();

  private long segmentOffset;
  private boolean spansSegments;

  /** {@code lastSegmentOffset} is the base offset of the last segment that is replaced. */
  CopiedDependencies(PartitionLog log, long lastSegmentOffset) {
    this.log = log;
    this.lastSegmentOffset = lastSegmentOffset;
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
      addRecords(batch);
    }
  }

  private void addRecords(RecordBatch batch) {
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      if (key == null) {
        continue;
      }
      hasher.hashKey(key);
      boolean isFull = valueOffsets.size() >= MAX_KEY_COUNT;
      if (record.valueSize() < 0) {
        spansSegments |=
            isFull || valueOffsets.getOrDefault(hasher.getHigh(), Long.MAX_VALUE) < segmentOffset;
      } else if (!isFull && record.offset() < lastSegmentOffset) {
        valueOffsets.putIfAbsent(hasher.getHigh(), record.offset());
      }
    }
  }
}
