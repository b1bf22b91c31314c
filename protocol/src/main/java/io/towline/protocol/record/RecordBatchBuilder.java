package io.towline.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds record batches whose records have consecutive offsets. After {@link #build} the builder is
 * empty and can be reused; its settings stay.
 */
public final class RecordBatchBuilder {
  /** The most bytes that a record adds to the sizes of its key and value. */
  public static final int MAX_RECORD_OVERHEAD_BYTES = 32;

  private final WireWriter records = new WireWriter();
  private Compression compression = Compression.NONE;
  private int flags;
  private long producerId = RecordBatch.NO_PRODUCER_ID;
  private short producerEpoch = RecordBatch.NO_PRODUCER_EPOCH;
  private int baseSequence = RecordBatch.NO_SEQUENCE;
  private int recordCount;
  private long baseTimestamp;
  private long maxTimestamp;

  public RecordBatchBuilder setCompression(Compression compression) {
    this.compression = compression;
    return this;
  }

  public RecordBatchBuilder setControl(boolean control) {
    return setFlag(RecordBatch.CONTROL_FLAG, control);
  }

  public RecordBatchBuilder setTransactional(boolean transactional) {
    return setFlag(RecordBatch.TRANSACTIONAL_FLAG, transactional);
  }

  /** Must precede the first record. See {@link RecordBatch#hasDeleteHorizon}. */
  RecordBatchBuilder setDeleteHorizon(long deleteHorizonMs) {
    baseTimestamp = deleteHorizonMs;
    return setFlag(RecordBatch.DELETE_HORIZON_FLAG, true);
  }

  public RecordBatchBuilder setProducer(long producerId, short producerEpoch, int baseSequence) {
    this.producerId = producerId;
    this.producerEpoch = producerEpoch;
    this.baseSequence = baseSequence;
    return this;
  }

  public int recordCount() {
    return recordCount;
  }

  /** Returns the size that the batch has without compression. */
  public int sizeBytes() {
    return RecordBatch.HEADER_BYTES + records.sizeBytes();
  }

  /** Appends a record. The positions of {@code key} and {@code value} do not change. */
  public RecordBatchBuilder append(
      long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    return append(timestamp, key, value, Map.of());
  }

  /** Appends a record with {@code headers}, whose values are encoded in UTF-8. */
  public RecordBatchBuilder append(
      long timestamp,
      @Nullable ByteBuffer key,
      @Nullable ByteBuffer value,
      Map<String, String> headers) {
    return append(timestamp, key, value, EncodedHeaders.NONE, headers);
  }

  /** Appends a record whose headers are {@code copied}, followed by {@code headers}. */
  public RecordBatchBuilder append(
      long timestamp,
      @Nullable ByteBuffer key,
      @Nullable ByteBuffer value,
      EncodedHeaders copied,
      Map<String, String> headers) {
    beginRecord(
        timestamp, measureBytes(key) + measureBytes(value) + measureHeaders(copied, headers));
    writeBytes(key);
    writeBytes(value);
    records.writeVarint(copied.count() + headers.size());
    if (copied.count() > 0) {
      records.writeRaw(copied.bytes());
    }
    if (!headers.isEmpty()) {
      headers.forEach((name, text) -> {
        writeBytes(UTF_8.encode(name));
        writeBytes(UTF_8.encode(text));
      });
    }
    return this;
  }

  /** Returns the size that all headers and their count take in a record. */
  public static int measureHeaders(EncodedHeaders copied, Map<String, String> headers) {
    int sizeBytes =
        WireWriter.measureVarlong(copied.count() + headers.size()) + copied.bytes().remaining();
    return headers.isEmpty()
        ? sizeBytes
        : sizeBytes
            + headers.entrySet().stream()
                .mapToInt(header ->
                    measureBytes(UTF_8.encode(header.getKey()))
                        + measureBytes(UTF_8.encode(header.getValue())))
                .sum();
  }

  /** Appends a keyless record whose value is the content of {@code value}, without allocating. */
  public RecordBatchBuilder appendValue(long timestamp, WireWriter value) {
    int valueSize = value.sizeBytes();
    // The null key and the header count take one byte each.
    beginRecord(timestamp, 2 + WireWriter.measureVarlong(valueSize) + valueSize);
    records.writeVarint(-1);
    records.writeVarint(valueSize);
    records.writeRaw(value);
    records.writeVarint(0);
    return this;
  }

  /** Returns the batch in a new heap buffer of its exact size, and empties the builder. */
  public ByteBuffer build(long baseOffset, int leaderEpoch) {
    if (recordCount == 0) {
      throw new IllegalStateException("Cannot build a batch with recordCount=0");
    }
    ByteBuffer payload = compression.compress(records.toBuffer());
    int sizeBytes = RecordBatch.HEADER_BYTES + payload.remaining();
    ByteBuffer batch =
        ByteBuffer.allocate(sizeBytes)
            .putLong(baseOffset)
            .putInt(sizeBytes - RecordBatch.PREFIX_BYTES)
            .putInt(leaderEpoch)
            .put(RecordBatch.MAGIC)
            .putInt(0)
            .putShort((short) (flags | compression.id()))
            .putInt(recordCount - 1)
            .putLong(baseTimestamp)
            .putLong(maxTimestamp)
            .putLong(producerId)
            .putShort(producerEpoch)
            .putInt(baseSequence)
            .putInt(recordCount)
            .put(payload)
            .flip();
    RecordBatch.wrap(batch).updateChecksum();
    clear();
    return batch;
  }

  /** Discards the appended records. */
  public void clear() {
    records.reset();
    recordCount = 0;
  }

  private RecordBatchBuilder setFlag(int flag, boolean isSet) {
    flags = isSet ? flags | flag : flags & ~flag;
    return this;
  }

  /** Writes the fields before the key; {@code contentSize} is the size of all that follows them. */
  private void beginRecord(long timestamp, int contentSize) {
    int offsetDelta = recordCount++;
    if (offsetDelta == 0) {
      baseTimestamp = (flags & RecordBatch.DELETE_HORIZON_FLAG) == 0 ? timestamp : baseTimestamp;
      maxTimestamp = timestamp;
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    long timestampDelta = timestamp - baseTimestamp;
    records.writeVarint(
        1
            + WireWriter.measureVarlong(timestampDelta)
            + WireWriter.measureVarlong(offsetDelta)
            + contentSize);
    records.writeByte(0);
    records.writeVarlong(timestampDelta);
    records.writeVarint(offsetDelta);
  }

  private void writeBytes(@Nullable ByteBuffer bytes) {
    if (bytes == null) {
      records.writeVarint(-1);
    } else {
      records.writeVarint(bytes.remaining());
      records.writeRaw(bytes);
    }
  }

  private static int measureBytes(@Nullable ByteBuffer bytes) {
    return bytes == null ? 1 : WireWriter.measureVarlong(bytes.remaining()) + bytes.remaining();
  }
}
