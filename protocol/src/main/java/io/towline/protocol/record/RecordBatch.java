package io.towline.protocol.record;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MemoryMeter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * A view of one magic 2 record batch. It shares the memory of the buffer that it was created from.
 * Header accessors need only the header; the checksum and the records need {@link #isComplete}.
 */
public final class RecordBatch {
  public static final int HEADER_BYTES = 61;

  /** The size of the base offset and the length, which the length does not count. */
  public static final int PREFIX_BYTES = 12;

  public static final byte MAGIC = 2;
  public static final long NO_PRODUCER_ID = -1;
  public static final short NO_PRODUCER_EPOCH = -1;
  public static final int NO_SEQUENCE = -1;

  /** The limit on a batch's decompressed size that applies unless the caller gives another. */
  public static final int DEFAULT_MAX_DECOMPRESSED_BYTES = 128 << 20;

  // Byte indexes of the header fields, for scans that create no view.
  public static final int BASE_OFFSET_INDEX = 0;
  public static final int LENGTH_INDEX = 8;
  public static final int LEADER_EPOCH_INDEX = 12;
  public static final int MAGIC_INDEX = 16;
  public static final int CHECKSUM_INDEX = 17;
  public static final int ATTRIBUTES_INDEX = 21;
  public static final int LAST_OFFSET_DELTA_INDEX = 23;
  public static final int BASE_TIMESTAMP_INDEX = 27;
  public static final int MAX_TIMESTAMP_INDEX = 35;
  public static final int PRODUCER_ID_INDEX = 43;
  public static final int PRODUCER_EPOCH_INDEX = 51;
  public static final int BASE_SEQUENCE_INDEX = 53;
  public static final int RECORD_COUNT_INDEX = 57;

  static final int COMPRESSION_MASK = 0x07;
  static final int LOG_APPEND_TIME_FLAG = 0x08;
  static final int TRANSACTIONAL_FLAG = 0x10;
  static final int CONTROL_FLAG = 0x20;
  static final int DELETE_HORIZON_FLAG = 0x40;

  private static final ThreadLocal<ByteBuffer> SCAN_WINDOW =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(64 << 10));

  private final ByteBuffer buffer;
  private final int start;

  private RecordBatch(ByteBuffer buffer, int start) {
    this.buffer = buffer;
    this.start = start;
  }

  /** Returns the batch at the position of {@code buffer}. See {@link #wrap(ByteBuffer, int)}. */
  public static RecordBatch wrap(ByteBuffer buffer) {
    return wrap(buffer, buffer.position());
  }

  /**
   * Returns the batch at the absolute {@code index}. The caller must not lower the buffer's limit
   * while it uses the view. Neither the magic nor the checksum is verified.
   *
   * @throws MalformedInputException if the header is truncated or has an impossible length
   */
  public static RecordBatch wrap(ByteBuffer buffer, int index) {
    if (buffer.limit() - index < HEADER_BYTES) {
      throw new MalformedInputException(
          "Batch header has %d of %d bytes".formatted(buffer.limit() - index, HEADER_BYTES));
    }
    var batch = new RecordBatch(buffer, index);
    if (batch.sizeBytes() < HEADER_BYTES) {
      throw new MalformedInputException(
          "Batch has invalid length=" + buffer.getInt(index + LENGTH_INDEX));
    }
    return batch;
  }

  /**
   * Returns the complete batches in the remaining bytes of {@code buffer}. A partial batch at the
   * end, which a size-limited fetch may return, is left out.
   *
   * @throws MalformedInputException if a batch has an impossible length
   */
  public static List<RecordBatch> split(ByteBuffer buffer) {
    var batches = new ArrayList<RecordBatch>();
    int index = buffer.position();
    while (buffer.limit() - index >= HEADER_BYTES) {
      RecordBatch batch = wrap(buffer, index);
      if (!batch.isComplete()) {
        break;
      }
      batches.add(batch);
      index += batch.sizeBytes();
    }
    return batches;
  }

  /** Returns the size of the whole batch, as its header declares it. */
  public int sizeBytes() {
    return PREFIX_BYTES + buffer.getInt(start + LENGTH_INDEX);
  }

  /** Returns the size that the batch has without compression, which takes a decompression. */
  public int measureUncompressedBytes() {
    return HEADER_BYTES
        + compression()
            .decompress(sliceFrom(HEADER_BYTES), DEFAULT_MAX_DECOMPRESSED_BYTES)
            .remaining();
  }

  public boolean isComplete() {
    return sizeBytes() <= buffer.limit() - start;
  }

  /** Returns the whole batch in a buffer that has its own position and shares the memory. */
  public ByteBuffer toBuffer() {
    return sliceFrom(0);
  }

  public long baseOffset() {
    return buffer.getLong(start + BASE_OFFSET_INDEX);
  }

  public int lastOffsetDelta() {
    return buffer.getInt(start + LAST_OFFSET_DELTA_INDEX);
  }

  public long lastOffset() {
    return baseOffset() + lastOffsetDelta();
  }

  /** Returns the offset after the last record. */
  public long endOffset() {
    return lastOffset() + 1;
  }

  public int leaderEpoch() {
    return buffer.getInt(start + LEADER_EPOCH_INDEX);
  }

  public byte magic() {
    return buffer.get(start + MAGIC_INDEX);
  }

  public int checksum() {
    return buffer.getInt(start + CHECKSUM_INDEX);
  }

  public short attributes() {
    return buffer.getShort(start + ATTRIBUTES_INDEX);
  }

  public Compression compression() {
    return Compression.forId(attributes() & COMPRESSION_MASK);
  }

  public boolean isLogAppendTime() {
    return (attributes() & LOG_APPEND_TIME_FLAG) != 0;
  }

  public boolean isTransactional() {
    return (attributes() & TRANSACTIONAL_FLAG) != 0;
  }

  /** The same, from a buffer that starts with a batch's header. */
  public static boolean isTransactional(ByteBuffer header) {
    return (header.getShort(ATTRIBUTES_INDEX) & TRANSACTIONAL_FLAG) != 0;
  }

  public boolean isControl() {
    return (attributes() & CONTROL_FLAG) != 0;
  }

  /**
   * Whether {@link #baseTimestamp} is the time at which compaction may remove markers and
   * tombstones.
   */
  public boolean hasDeleteHorizon() {
    return (attributes() & DELETE_HORIZON_FLAG) != 0;
  }

  public long baseTimestamp() {
    return buffer.getLong(start + BASE_TIMESTAMP_INDEX);
  }

  public long maxTimestamp() {
    return buffer.getLong(start + MAX_TIMESTAMP_INDEX);
  }

  public long producerId() {
    return buffer.getLong(start + PRODUCER_ID_INDEX);
  }

  public short producerEpoch() {
    return buffer.getShort(start + PRODUCER_EPOCH_INDEX);
  }

  public int baseSequence() {
    return buffer.getInt(start + BASE_SEQUENCE_INDEX);
  }

  /** Returns the sequence of the last record. Sequences wrap from the largest int to 0. */
  public int lastSequence() {
    int baseSequence = baseSequence();
    return baseSequence == NO_SEQUENCE
        ? NO_SEQUENCE
        : (baseSequence + lastOffsetDelta()) & Integer.MAX_VALUE;
  }

  public int recordCount() {
    return buffer.getInt(start + RECORD_COUNT_INDEX);
  }

  /** Overwrites the base offset, which the checksum does not cover. */
  public void setBaseOffset(long baseOffset) {
    buffer.putLong(start + BASE_OFFSET_INDEX, baseOffset);
  }

  /** Overwrites the leader epoch, which the checksum does not cover. */
  public void setLeaderEpoch(int leaderEpoch) {
    buffer.putInt(start + LEADER_EPOCH_INDEX, leaderEpoch);
  }

  /** Overwrites the maximum timestamp and the timestamp type, and updates the checksum. */
  public void setMaxTimestamp(long maxTimestamp, boolean logAppendTime) {
    int otherFlags = attributes() & ~LOG_APPEND_TIME_FLAG;
    buffer.putShort(
        start + ATTRIBUTES_INDEX,
        (short) (otherFlags | (logAppendTime ? LOG_APPEND_TIME_FLAG : 0)));
    buffer.putLong(start + MAX_TIMESTAMP_INDEX, maxTimestamp);
    updateChecksum();
  }

  /** Overwrites the first record's sequence, and updates the checksum. */
  public void setBaseSequence(int baseSequence) {
    buffer.putInt(start + BASE_SEQUENCE_INDEX, baseSequence);
    updateChecksum();
  }

  /** Whether the batch is complete, has magic 2 and matches its CRC-32C. */
  public boolean isValid() {
    return isComplete() && magic() == MAGIC && checksum() == computeChecksum();
  }

  /** Throws {@link MalformedInputException} unless the batch {@link #isValid}. */
  public void ensureValid() {
    if (!isValid()) {
      throw new MalformedInputException("Batch is truncated or corrupt: " + this);
    }
  }

  /** Returns a cursor with the default limit on the decompressed size. */
  public RecordCursor openCursor() {
    return openCursor(DEFAULT_MAX_DECOMPRESSED_BYTES);
  }

  /**
   * Returns a cursor before the first record, decompressing the batch if needed.
   *
   * @throws DecompressionLimitException if compressed records exceed {@code maxDecompressedBytes}
   */
  public RecordCursor openCursor(int maxDecompressedBytes) {
    return new RecordCursor(
        this, compression().decompress(sliceFrom(HEADER_BYTES), maxDecompressedBytes));
  }

  /**
   * Applies {@code scan} to a cursor that decompresses as it advances, in constant memory. {@code
   * scan} must not ask for keys or values, or read another compressed batch.
   *
   * @param meter reserves the buffer for a Snappy or LZ4 block above 64 KiB
   * @throws DecompressionLimitException if compressed records exceed {@code maxDecompressedBytes}
   */
  public <T> T scanRecords(
      int maxDecompressedBytes, MemoryMeter meter, Function<RecordCursor, T> scan) {
    if (compression() == Compression.NONE) {
      return scan.apply(new RecordCursor(this, sliceFrom(HEADER_BYTES)));
    }
    try (InputStream input =
        compression().openInput(sliceFrom(HEADER_BYTES), maxDecompressedBytes, meter)) {
      return scan.apply(new RecordCursor(this, SCAN_WINDOW.get(), input, maxDecompressedBytes));
    } catch (IOException e) {
      throw compression().createDataError(e);
    } catch (UncheckedIOException e) {
      throw compression().createDataError(Objects.requireNonNull(e.getCause()));
    }
  }

  /** Returns an equivalent batch whose records are compressed with {@code target}. */
  public RecordBatch recompress(Compression target, int maxDecompressedBytes) {
    ByteBuffer records =
        target.compress(compression().decompress(sliceFrom(HEADER_BYTES), maxDecompressedBytes));
    ByteBuffer copy =
        ByteBuffer.allocate(HEADER_BYTES + records.remaining())
            .put(buffer.slice(start, HEADER_BYTES))
            .put(records)
            .flip();
    copy.putInt(LENGTH_INDEX, copy.limit() - PREFIX_BYTES);
    copy.putShort(ATTRIBUTES_INDEX, (short) ((attributes() & ~COMPRESSION_MASK) | target.id()));
    RecordBatch batch = wrap(copy);
    batch.updateChecksum();
    return batch;
  }

  @Override
  public String toString() {
    return "RecordBatch[baseOffset=%d, lastOffset=%d, leaderEpoch=%d, magic=%d, sizeBytes=%d]"
        .formatted(baseOffset(), lastOffset(), leaderEpoch(), magic(), sizeBytes());
  }

  void updateChecksum() {
    buffer.putInt(start + CHECKSUM_INDEX, computeChecksum());
  }

  private int computeChecksum() {
    var crc = new CRC32C();
    crc.update(sliceFrom(ATTRIBUTES_INDEX));
    return (int) crc.getValue();
  }

  private ByteBuffer sliceFrom(int index) {
    if (!isComplete()) {
      throw new MalformedInputException("Batch is truncated: " + this);
    }
    return buffer.slice(start + index, sizeBytes() - index);
  }
}
