package io.towline.metadata.log;

import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.ReplayException;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;

/**
 * Replays record batches into a builder. Both methods throw {@link MalformedInputException} or
 * {@link ReplayException}, whose message has the offset; the builder must then be discarded.
 */
public final class BatchReplay {
  private BatchReplay() {}

  /**
   * Replays the batch that follows the end offset of {@code builder}, and returns its size without
   * compression.
   */
  public static long replayLogBatch(MetadataImageBuilder builder, RecordBatch batch) {
    if (batch.baseOffset() != builder.endOffset()) {
      throw new ReplayException(
          "Expected a batch with baseOffset=%d, got %s".formatted(builder.endOffset(), batch));
    }
    long uncompressedBytes = batch.sizeBytes();
    if (!batch.isControl()) {
      RecordCursor cursor = batch.openCursor();
      while (cursor.next()) {
        replayRecord(builder, cursor, false);
      }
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
          replayRecord(builder, cursor, true);
        }
      }
    }
    builder.setSnapshotEndOffset(snapshotEndOffset);
  }

  private static void replayRecord(
      MetadataImageBuilder builder, RecordCursor cursor, boolean isSnapshot) {
    try {
      builder.replay(RecordFraming.read(cursor.requireValue()));
      if (isSnapshot && builder.isInTransaction()) {
        throw new ReplayException("A snapshot must not contain a transaction");
      }
    } catch (ReplayException | MalformedInputException e) {
      throw new ReplayException(
          "Cannot replay the record at offset %d of the %s: %s"
              .formatted(cursor.offset(), isSnapshot ? "snapshot" : "metadata log", e.getMessage()),
          e);
    }
  }
}
