package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads a stock leader's log before a copy, and verifies that the copy has each tombstone of that
 * read or a later record of its key. A tombstone that the read misses has lost its value already.
 */
final class TombstoneScan {
  private final Map<ByteBuffer, Long> offsetsByKey = new HashMap<>();
  long nextOffset;
  boolean isComplete;

  TombstoneScan(long startOffset) {
    nextOffset = startOffset;
  }

  void addScanned(List<RecordBatch> batches, long highWatermark) {
    for (RecordBatch batch : batches) {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        ByteBuffer key = record.key();
        if (key != null && record.valueSize() < 0) {
          offsetsByKey.put(ByteBuffer.allocate(key.remaining()).put(key).flip(), record.offset());
        }
      }
      nextOffset = batch.endOffset();
    }
    isComplete = nextOffset >= highWatermark;
  }

  /** Returns false if {@code batches} would complete a copy that has missed a tombstone. */
  boolean addCopied(List<RecordBatch> batches, long highWatermark) {
    for (RecordBatch batch : batches) {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        if (offsetsByKey.getOrDefault(record.key(), Long.MAX_VALUE) <= record.offset()) {
          offsetsByKey.remove(record.key());
        }
      }
    }
    return batches.isEmpty() || batches.getLast().endOffset() < highWatermark || offsetsByKey.isEmpty();
  }
}
