package io.towline.controller.engine;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes metadata records into batches. An operation's records are staged first, because their
 * size decides which batch takes them, or whether they are refused.
 */
final class BatchEncoder {
  /** Smaller batches gain too few bytes to pay for 300 decompressions. */
  private static final int MIN_COMPRESSED_BYTES = 512;

  private final RecordBatchBuilder batch = new RecordBatchBuilder();
  private final WireWriter stagedValues = new WireWriter();
  private final IntArrayList stagedEnds = new IntArrayList();
  private int longestStagedBytes;
  private int longestValueBytes;
  private long batchTimestampMs;
  private ByteBuffer stagedBuffer = ByteBuffer.allocate(0);

  /**
   * Replaces the staged records, and returns the size of their values.
   *
   * @throws ApiException if a value, such as a string built from a request, does not fit its field
   */
  int stageRecords(List<MetadataRecord> records, MetadataVersion version) {
    stagedValues.reset();
    stagedEnds.clear();
    longestStagedBytes = 0;
    for (MetadataRecord record : records) {
      int startBytes = stagedValues.sizeBytes();
      try {
        RecordFraming.write(stagedValues, record, version);
      } catch (IllegalArgumentException e) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST,
            "Cannot encode %s: %s".formatted(record.getClass().getSimpleName(), e.getMessage()));
      }
      longestStagedBytes = Math.max(longestStagedBytes, stagedValues.sizeBytes() - startBytes);
      stagedEnds.add(stagedValues.sizeBytes());
    }
    stagedBuffer = stagedValues.toBuffer();
    return stagedValues.sizeBytes();
  }

  int getLongestStagedBytes() {
    return longestStagedBytes;
  }

  void addStagedRecord(int index, long timestampMs) {
    stagedBuffer
        .limit(stagedEnds.getInt(index))
        .position(index == 0 ? 0 : stagedEnds.getInt(index - 1));
    longestValueBytes = Math.max(longestValueBytes, stagedBuffer.remaining());
    // Stock halts on a record whose timestamp differs from that of the first one in its batch.
    if (batch.recordCount() == 0) {
      batchTimestampMs = timestampMs;
    }
    batch.append(batchTimestampMs, null, stagedBuffer);
  }

  int getBatchRecordCount() {
    return batch.recordCount();
  }

  int getBatchBytes() {
    return batch.recordCount() == 0 ? 0 : batch.sizeBytes();
  }

  /** Returns the open batch, whose offset and epoch the log will set, and starts another. */
  ByteBuffer finishBatch(boolean shouldCompress) {
    ByteBuffer plain = batch.build(0, 0);
    int longestRecordBytes = longestValueBytes + RecordBatchBuilder.MAX_RECORD_OVERHEAD_BYTES;
    longestValueBytes = 0;
    if (!shouldCompress || plain.remaining() < MIN_COMPRESSED_BYTES) {
      return plain;
    }
    RecordBatch compressed =
        RecordBatch.wrap(plain).recompress(Compression.ZSTD, plain.remaining());
    // Stock halts, and again at each restart, on a record that is longer than its compressed batch.
    boolean isReadableByStock =
        compressed.sizeBytes() - RecordBatch.HEADER_BYTES >= longestRecordBytes;
    return isReadableByStock && compressed.sizeBytes() < plain.remaining()
        ? compressed.toBuffer()
        : plain;
  }
}
