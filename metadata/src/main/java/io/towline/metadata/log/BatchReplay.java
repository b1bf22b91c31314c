package io.towline.metadata.log;

import io.towline.metadata.ForeignChanges;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.ReplayException;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Replays record batches into a builder. Its methods throw {@link MalformedInputException} or
 * {@link ReplayException}, whose message has the offset; the builder must then be discarded.
 */
public final class BatchReplay {
  private BatchReplay() {}

  /** Like the other overload, for a caller that replays few batches. */
  public static long replayLogBatch(MetadataImageBuilder builder, RecordBatch batch) {
    return replayLogBatch(builder, batch, new ForeignChanges());
  }

  /**
   * Replays the batch that follows the end offset of {@code builder}, and returns its size without
   * compression.
   */
  public static long replayLogBatch(
      MetadataImageBuilder builder, RecordBatch batch, ForeignChanges foreignChanges) {
    if (batch.baseOffset() != builder.endOffset()) {
      throw new ReplayException(
          "Expected a batch with baseOffset=%d, got %s".formatted(builder.endOffset(), batch));
    }
    long uncompressedBytes = batch.sizeBytes();
    if (!batch.isControl()) {
      RecordCursor cursor = batch.openCursor();
      var values = new ArrayList<ByteBuffer>();
      while (cursor.next()) {
        values.add(requireValue(cursor, false));
        if (values.size() == ForeignChanges.MAX_RECORD_COUNT) {
          replayValues(builder, values, foreignChanges);
        }
      }
      replayValues(builder, values, foreignChanges);
      uncompressedBytes = RecordBatch.HEADER_BYTES + cursor.getPosition();
    }
    builder.setEndOffset(batch.endOffset());
    return uncompressedBytes;
  }

  /** Replays the next batches of the snapshot that ends at {@code snapshotEndOffset}. */
  public static void replaySnapshotBatches(
      MetadataImageBuilder builder, ByteBuffer batches, long snapshotEndOffset) {
    for (RecordBatch batch : RecordBatch.split(batches)) {
      if (!batch.isControl()) {
        for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
          // Brokers in a snapshot count as registered at its last offset.
          builder.setEndOffset(snapshotEndOffset - 1);
          replayRecord(builder, requireValue(cursor, true), cursor.offset(), true);
        }
      }
    }
    builder.setSnapshotEndOffset(snapshotEndOffset);
  }

  /** Replays and clears {@code values}. */
  private static void replayValues(
      MetadataImageBuilder builder, List<ByteBuffer> values, ForeignChanges foreignChanges) {
    foreignChanges.prepareRecords(builder, values);
    for (int index = 0; index < values.size(); index++) {
      if (!foreignChanges.tryReplay(builder, index)) {
        replayRecord(builder, values.get(index), builder.endOffset(), false);
      }
    }
    values.clear();
  }

  private static ByteBuffer requireValue(RecordCursor cursor, boolean isSnapshot) {
    try {
      return cursor.requireValue();
    } catch (MalformedInputException e) {
      throw createError(cursor.offset(), isSnapshot, e);
    }
  }

  private static void replayRecord(
      MetadataImageBuilder builder, ByteBuffer value, long offset, boolean isSnapshot) {
    try {
      MetadataRecord record = RecordFraming.read(value);
      builder.replay(isSnapshot ? UnknownValues.restoreRecord(record, builder) : record);
      if (isSnapshot && builder.isInTransaction()) {
        throw new ReplayException("A snapshot must not contain a transaction");
      }
    } catch (ReplayException | MalformedInputException e) {
      throw createError(offset, isSnapshot, e);
    }
  }

  private static ReplayException createError(long offset, boolean isSnapshot, Exception cause) {
    return new ReplayException(
        "Cannot replay the record at offset %d of the %s: %s"
            .formatted(offset, isSnapshot ? "snapshot" : "metadata log", cause.getMessage()),
        cause);
  }
}
