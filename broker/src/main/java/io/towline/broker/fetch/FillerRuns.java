package io.towline.broker.fetch;

import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a follower's log from ending with a filler. That can end inside an original batch, and a
 * stock or 0.2.0 follower cannot continue from a replica that has the original.
 */
final class FillerRuns {
  /** Over 13,000 transaction markers. */
  private static final int MAX_RUN_BYTES = 1 << 20;

  private FillerRuns() {}

  static boolean endsWithFiller(Records records) {
    if (records.sizeBytes() == 0) {
      return false;
    }
    ByteBuffer bytes = Batches.listBuffers(records).getLast();
    int index = bytes.position();
    while (index + Batches.getSize(bytes, index) < bytes.limit()) {
      index += Batches.getSize(bytes, index);
    }
    return FillerBatches.isFiller(RecordBatch.wrap(bytes, index));
  }

  static Records removeTrailingFillers(Records records) {
    List<RecordBatch> batches = RecordBatch.split(records.toBuffer());
    return Records.concatenate(
        batches.reversed().stream()
            .dropWhile(FillerBatches::isFiller)
            .map(RecordBatch::toBuffer)
            .toList()
            .reversed());
  }

  /**
   * Returns the fillers at {@code offset} and the batch after them. Stock refuses an append above
   * {@code segment.bytes}, so only the first batch may exceed that.
   */
  static Records readRun(PartitionLog log, long offset, long maxOffset) throws IOException {
    var run = new ArrayList<ByteBuffer>();
    var cursor = new BatchCursor(log, offset, maxOffset);
    long sizeBytes = 0;
    for (ByteBuffer bytes = cursor.next(); bytes != null; bytes = cursor.next()) {
      sizeBytes += bytes.remaining();
      if (!run.isEmpty() && sizeBytes > log.getPolicy().segmentBytes()) {
        break;
      }
      run.add(bytes);
      if (sizeBytes >= MAX_RUN_BYTES || !FillerBatches.isFiller(RecordBatch.wrap(bytes))) {
        break;
      }
    }
    return Records.concatenate(run);
  }
}
