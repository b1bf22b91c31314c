package io.towline.protocol.record;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a batch without allocating. Running it to the end validates the
 * framing of every record and the record count. Returned buffers share the batch's memory.
 */
public final class RecordCursor {
  /** Covers the fields of a record up to its key. */
  private static final int MAX_PREFIX_BYTES = 32;

  /** All records or, while {@link #source} refills it, a window on them. */
  private final ByteBuffer records;

  private final boolean isStreaming;
  private final int maxBytes;
  private WireReader reader;

  /** Null if {@link #reader} holds all remaining bytes. */
  private @Nullable InputStream source;

  /** The number of bytes up to the end of {@link #reader}. */
  private long loadedBytes;

  private final long baseOffset;
  private final long baseTimestamp;
  private final boolean logAppendTime;
  private int remainingCount;
  private int offsetDelta;
  private long timestampDelta;
  private int keyIndex;
  private int keySize;
  private int valueIndex;
  private int valueSize;
  private int headerCount;
  private int headerIndex;
  private @Nullable CRC32C contentChecksum;
  private @Nullable CRC32C headerChecksum;

  RecordCursor(RecordBatch batch, ByteBuffer records) {
    this(batch, records, null, Integer.MAX_VALUE);
  }

  /** If {@code source} is not null, {@code records} is the window that it is read through. */
  RecordCursor(RecordBatch batch, ByteBuffer records, @Nullable InputStream source, int maxBytes) {
    this.records = records.slice();
    this.source = source;
    this.maxBytes = maxBytes;
    isStreaming = source != null;
    reader = new WireReader(isStreaming ? records.slice(0, 0) : records);
    loadedBytes = reader.remaining();
    baseOffset = batch.baseOffset();
    logAppendTime = batch.isLogAppendTime();
    baseTimestamp = logAppendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    remainingCount = batch.recordCount();
    if (remainingCount < 0) {
      throw new MalformedInputException("Batch has invalid recordCount=" + remainingCount);
    }
  }

  /** Adds the following records to {@code checksum}. */
  void setChecksum(RecordChecksum checksum) {
    contentChecksum = checksum.keysAndValues;
    headerChecksum = checksum.headers;
  }

  /**
   * Moves to the next record and returns whether there is one.
   *
   * @throws MalformedInputException if the record is invalid, or bytes follow the last record
   */
  public boolean next() {
    fillWindow();
    if (remainingCount == 0) {
      requirePosition(loadedBytes);
      return false;
    }
    remainingCount--;
    int length = reader.readVarint();
    long endPosition = getPosition() + length;
    reader.skipBytes(1); // The record attributes have no defined bits.
    timestampDelta = reader.readVarlong();
    offsetDelta = reader.readVarint();
    keySize = skipNullableBytes(contentChecksum);
    keyIndex = (int) getPosition() - keySize;
    valueSize = skipNullableBytes(contentChecksum);
    valueIndex = (int) getPosition() - valueSize;
    headerCount = reader.readVarint();
    headerIndex = (int) getPosition();
    if (headerCount < 0) {
      throw new MalformedInputException("Record has invalid headerCount=" + headerCount);
    }
    hashLength(headerCount, headerChecksum);
    for (int index = 0; index < headerCount; index++) {
      int nameSize = reader.readVarint();
      hashLength(nameSize, headerChecksum);
      skipBytes(nameSize, headerChecksum);
      skipNullableBytes(headerChecksum);
    }
    requirePosition(endPosition);
    return true;
  }

  public int offsetDelta() {
    return offsetDelta;
  }

  public long offset() {
    return baseOffset + offsetDelta;
  }

  /** Returns the record's timestamp, which is the batch's if that has log append time. */
  public long timestamp() {
    return logAppendTime ? baseTimestamp : baseTimestamp + timestampDelta;
  }

  /** Returns the size of the key, or -1 if it is null. */
  public int keySize() {
    return keySize;
  }

  /** Returns the size of the value, or -1 if it is null. */
  public int valueSize() {
    return valueSize;
  }

  public @Nullable ByteBuffer key() {
    return sliceField(keyIndex, keySize);
  }

  public @Nullable ByteBuffer value() {
    return sliceField(valueIndex, valueSize);
  }

  public EncodedHeaders headers() {
    return new EncodedHeaders(
        headerCount, requireNonNull(sliceField(headerIndex, (int) getPosition() - headerIndex)));
  }

  /** Returns the value, and throws {@link MalformedInputException} if it is null. */
  public ByteBuffer requireValue() {
    ByteBuffer value = value();
    if (value == null) {
      throw new MalformedInputException("Record at offset=" + offset() + " has a null value");
    }
    return value;
  }

  /** Returns the decompressed size of the records up to and including the current one. */
  public long getPosition() {
    return loadedBytes - reader.remaining();
  }

  private @Nullable ByteBuffer sliceField(int index, int size) {
    if (isStreaming) {
      throw new IllegalStateException("A streaming cursor keeps no keys or values");
    }
    return size < 0 ? null : records.slice(index, size);
  }

  private int skipNullableBytes(@Nullable CRC32C checksum) {
    int size = Math.max(-1, reader.readVarint());
    hashLength(size, checksum);
    skipBytes(Math.max(0, size), checksum);
    return size;
  }

  /** Skips {@code count} bytes, and makes the lengths that follow them readable. */
  private void skipBytes(int count, @Nullable CRC32C checksum) {
    int remainingBytes = count;
    while (source != null && remainingBytes > reader.remaining()) {
      remainingBytes -= reader.remaining();
      skipLoadedBytes(reader.remaining(), checksum);
      fillWindow();
    }
    skipLoadedBytes(remainingBytes, checksum);
    fillWindow();
  }

  private void skipLoadedBytes(int count, @Nullable CRC32C checksum) {
    if (checksum == null) {
      reader.skipBytes(count);
    } else {
      checksum.update(reader.readSlice(count));
    }
  }

  private static void hashLength(int length, @Nullable CRC32C checksum) {
    if (checksum != null) {
      for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
        checksum.update(length >>> shift);
      }
    }
  }

  private void fillWindow() {
    if (source != null && reader.remaining() < MAX_PREFIX_BYTES) {
      readWindow(source);
    }
  }

  private void readWindow(InputStream input) {
    int keptBytes = reader.remaining();
    records.put(0, reader.readSlice(keptBytes), 0, keptBytes);
    try {
      int freeBytes = records.limit() - keptBytes;
      int readBytes =
          input.readNBytes(records.array(), records.arrayOffset() + keptBytes, freeBytes);
      source = readBytes < freeBytes ? null : input;
      reader = new WireReader(records.slice(0, keptBytes + readBytes));
      loadedBytes += readBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (loadedBytes > maxBytes) {
      throw new DecompressionLimitException(maxBytes);
    }
  }

  private void requirePosition(long expected) {
    if (getPosition() != expected) {
      throw new MalformedInputException(
          "Record at offset=%d ends at byte %d, expected %d"
              .formatted(offset(), getPosition(), expected));
    }
  }
}
