package io.towline.storage.batch;

import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Batch headers without records, which keep a range of offsets or sequences in the log.
 *
 * <p>No record refers to such a header's base timestamp, so that field holds -1 minus the number of
 * sequences that its producer has written directly before it. A replica that reads a compacted log
 * learns from it that the missing sequences were removed by compaction, and not refused.
 */
public final class EmptyBatches {
  private EmptyBatches() {}

  /** Returns how many sequences directly before {@code batch} it declares as written, or 0. */
  public static long getPrecedingSequenceCount(RecordBatch batch) {
    return batch.recordCount() == 0 ? Math.max(0, -1 - batch.baseTimestamp()) : 0;
  }

  /**
   * Returns {@code records} without their empty batches, for a consumer: kafka-go panics on two in
   * a row. The last batch stays in any case, so that the consumer's position advances.
   */
  public static Records omitAllButLast(Records records) {
    List<ByteBuffer> buffers = Batches.listBuffers(records);
    var kept = new ArrayList<ByteBuffer>(buffers.size());
    int remainingBytes = records.sizeBytes();
    for (ByteBuffer bytes : buffers) {
      int start = bytes.position();
      for (int index = start; index < bytes.limit(); ) {
        int size = Batches.getSize(bytes, index);
        remainingBytes -= size;
        if (remainingBytes > 0 && isEmpty(bytes, index)) {
          addSlice(kept, bytes, start, index);
          start = index + size;
        }
        index += size;
      }
      addSlice(kept, bytes, start, bytes.limit());
    }
    return Records.concatenate(kept);
  }

  /**
   * Appends the header of an incomplete batch, which every consumer ignores, to empty {@code
   * records}. kafka-go keeps its position after such a response, and otherwise rewinds to offset 1.
   */
  public static Records appendIncompleteBatch(Records records) {
    var buffers = new ArrayList<>(Batches.listBuffers(records));
    RecordBatch last = RecordBatch.split(buffers.getLast()).getLast();
    buffers.add(
        new RecordBatchBuilder()
            .append(Batches.NO_TIMESTAMP, null, null)
            .build(last.endOffset(), last.leaderEpoch())
            .slice(0, RecordBatch.HEADER_BYTES));
    return Records.concatenate(buffers);
  }

  /** Returns whether {@code records} has at least one batch, and no batch with a record. */
  public static boolean hasOnlyEmptyBatches(Records records) {
    for (ByteBuffer bytes : Batches.listBuffers(records)) {
      for (int index = bytes.position();
          index < bytes.limit();
          index += Batches.getSize(bytes, index)) {
        if (!isEmpty(bytes, index)) {
          return false;
        }
      }
    }
    return records.sizeBytes() > 0;
  }

  /** Returns the header of {@code batch} without its records. */
  public static ByteBuffer removeRecords(RecordBatch batch, int precedingSequenceCount) {
    ByteBuffer header =
        ByteBuffer.allocate(RecordBatch.HEADER_BYTES)
            .put(batch.toBuffer().slice(0, RecordBatch.HEADER_BYTES))
            .flip()
            .putInt(RecordBatch.LENGTH_INDEX, RecordBatch.HEADER_BYTES - RecordBatch.PREFIX_BYTES)
            .putShort(
                RecordBatch.ATTRIBUTES_INDEX,
                (short) (batch.attributes() - batch.compression().id()))
            .putLong(RecordBatch.BASE_TIMESTAMP_INDEX, -1L - precedingSequenceCount)
            .putInt(RecordBatch.RECORD_COUNT_INDEX, 0);
    // This also updates the checksum.
    RecordBatch.wrap(header).setMaxTimestamp(batch.maxTimestamp(), batch.isLogAppendTime());
    return header;
  }

  /** Returns the header of {@code batch}, which has records, and declares no other sequence. */
  public static RecordBatch createCompactedHeader(RecordBatch batch) {
    return RecordBatch.wrap(
        removeRecords(batch, batch.producerId() < 0 ? FillerBatches.getCompactedFlag(batch) : 0));
  }

  /** Returns a header without a producer that covers only {@code offset}. */
  public static ByteBuffer create(long offset, int leaderEpoch) {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(Batches.NO_TIMESTAMP, null, null)
            .build(offset, leaderEpoch);
    return removeRecords(RecordBatch.wrap(batch), 0);
  }

  private static void addSlice(List<ByteBuffer> slices, ByteBuffer bytes, int start, int end) {
    if (start < end) {
      slices.add(bytes.slice(start, end - start));
    }
  }

  private static boolean isEmpty(ByteBuffer bytes, int index) {
    return bytes.getInt(index + RecordBatch.RECORD_COUNT_INDEX) == 0;
  }
}
