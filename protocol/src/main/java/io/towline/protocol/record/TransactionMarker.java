package io.towline.protocol.record;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.WireReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The one record of the control batch that ends a transaction in a partition. Its key is an int16
 * version and an int16 type, and its value an int16 version and the int32 {@code coordinatorEpoch}.
 */
public record TransactionMarker(boolean isCommit, int coordinatorEpoch) {
  private static final short VERSION = 0;
  private static final short ABORT_TYPE = 0;
  private static final short COMMIT_TYPE = 1;

  /**
   * Returns null unless {@code batch} holds a marker. Compaction by stock can leave only its
   * header.
   */
  public static @Nullable TransactionMarker parse(RecordBatch batch) {
    if (!batch.isControl() || batch.recordCount() == 0) {
      return null;
    }
    RecordCursor record = batch.openCursor();
    record.next();
    ByteBuffer key = record.key();
    if (key == null) {
      throw new MalformedInputException(
          "The control record at offset=%d has no key".formatted(batch.baseOffset()));
    }
    short type = skipVersion(key).readShort();
    return type == ABORT_TYPE || type == COMMIT_TYPE
        ? new TransactionMarker(type == COMMIT_TYPE, skipVersion(record.requireValue()).readInt())
        : null;
  }

  /** Returns a batch without an offset and a leader epoch. */
  public RecordBatch buildBatch(long producerId, short producerEpoch, long timestampMs) {
    return buildBatch(new RecordBatchBuilder(), producerId, producerEpoch, timestampMs);
  }

  /**
   * Returns a copy of this marker's {@code batch} that compaction may remove at {@code
   * deleteHorizonMs}.
   */
  public RecordBatch addDeleteHorizon(RecordBatch batch, long deleteHorizonMs) {
    RecordBatch copy =
        buildBatch(
            new RecordBatchBuilder().setDeleteHorizon(deleteHorizonMs),
            batch.producerId(),
            batch.producerEpoch(),
            batch.maxTimestamp());
    copy.setBaseOffset(batch.baseOffset());
    copy.setLeaderEpoch(batch.leaderEpoch());
    return copy;
  }

  private RecordBatch buildBatch(
      RecordBatchBuilder builder, long producerId, short producerEpoch, long timestampMs) {
    ByteBuffer key =
        ByteBuffer.allocate(2 * Short.BYTES)
            .putShort(VERSION)
            .putShort(isCommit ? COMMIT_TYPE : ABORT_TYPE)
            .flip();
    ByteBuffer value =
        ByteBuffer.allocate(Short.BYTES + Integer.BYTES)
            .putShort(VERSION)
            .putInt(coordinatorEpoch)
            .flip();
    return RecordBatch.wrap(
        builder
            .setControl(true)
            .setTransactional(true)
            .setProducer(producerId, producerEpoch, RecordBatch.NO_SEQUENCE)
            .append(timestampMs, key, value)
            .build(0, -1));
  }

  private static WireReader skipVersion(ByteBuffer bytes) {
    var reader = new WireReader(bytes);
    reader.skipBytes(Short.BYTES);
    return reader;
  }
}
