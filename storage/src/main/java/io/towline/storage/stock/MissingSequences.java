package io.towline.storage.stock;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Prepares a log of {@code __consumer_offsets} for stock's cleaner, which fails at the
 * transactional batches without a sequence that release 0.2.0 wrote.
 */
public final class MissingSequences {
  private MissingSequences() {}

  /** Gives each such batch of an idle {@code log} the sequence 0, as stock's coordinator does. */
  public static void rewriteSegments(PartitionLog log) throws IOException {
    for (Segment segment : log.getSegments().copySegments()) {
      if (segment.getBaseOffset() < log.getStartOffset() || !hasMissingSequence(log, segment)) {
        continue;
      }
      if (segment.getEndOffset() == log.getEndOffset()) {
        log.roll();
      }
      log.flushSegments();
      var batches = new BatchCursor(log, segment.getBaseOffset(), segment.getEndOffset());
      new SegmentRewrite(log, List.of(segment), log.getSegments().getTruncationCount())
          .replaceSegments(() -> {
            ByteBuffer bytes = batches.next();
            return bytes != null && lacksSequence(bytes) ? copyWithSequence(bytes) : bytes;
          });
    }
  }

  private static boolean hasMissingSequence(PartitionLog log, Segment segment) throws IOException {
    var batches = new BatchCursor(log, segment.getBaseOffset(), segment.getEndOffset());
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      if (lacksSequence(bytes)) {
        return true;
      }
    }
    return false;
  }

  private static boolean lacksSequence(ByteBuffer bytes) {
    RecordBatch batch = RecordBatch.wrap(bytes);
    // A new checksum must not hide damage.
    return batch.isTransactional()
        && !batch.isControl()
        && batch.baseSequence() == RecordBatch.NO_SEQUENCE
        && batch.isValid();
  }

  private static ByteBuffer copyWithSequence(ByteBuffer bytes) {
    ByteBuffer copy = ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    RecordBatch.wrap(copy).setBaseSequence(0);
    return copy;
  }
}
