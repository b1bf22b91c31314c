package io.towline.protocol.record;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.WireReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a batch without allocating. Running it to the end validates the
 * framing of every record and the record count. Returned buffers share the batch's memory.
 */
public final class RecordCursor {
  private final ByteBuffer records;
  private final WireReader reader;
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

  RecordCursor(RecordBatch batch, ByteBuffer records) {
    this.records = records.slice();
    reader = new WireReader(records);
    baseOffset = batch.baseOffset();
    logAppendTime = batch.isLogAppendTime();
    baseTimestamp = logAppendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    remainingCount = batch.recordCount();
    if (remainingCount < 0) {
      throw new MalformedInputException("Batch has invalid recordCount=" + remainingCount);
    }
  }

  /**
   * Moves to the next record and returns whether there is one.
   *
   * @throws MalformedInputException if the record is invalid, or bytes follow the last record
   */
  public boolean next() {
    if (remainingCount == 0) {
      requireRemaining(0);
      return false;
    }
    remainingCount--;
    int length = reader.readVarint();
    int expectedRemaining = reader.remaining() - length;
    reader.skipBytes(1); // The record attributes have no defined bits.
    timestampDelta = reader.readVarlong();
    offsetDelta = reader.readVarint();
    keySize = skipNullableBytes();
    keyIndex = getIndex() - keySize;
    valueSize = skipNullableBytes();
    valueIndex = getIndex() - valueSize;
    int headerCount = reader.readVarint();
    if (headerCount < 0) {
      throw new MalformedInputException("Record has invalid headerCount=" + headerCount);
    }
    for (int index = 0; index < headerCount; index++) {
      reader.skipBytes(reader.readVarint());
      skipNullableBytes();
    }
    requireRemaining(expectedRemaining);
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
    return keySize < 0 ? null : records.slice(keyIndex, keySize);
  }

  public @Nullable ByteBuffer value() {
    return valueSize < 0 ? null : records.slice(valueIndex, valueSize);
  }

  /** Returns the value, and throws {@link MalformedInputException} if it is null. */
  public ByteBuffer requireValue() {
    ByteBuffer value = value();
    if (value == null) {
      throw new MalformedInputException("Record at offset=" + offset() + " has a null value");
    }
    return value;
  }

  private int getIndex() {
    return records.limit() - reader.remaining();
  }

  private int skipNullableBytes() {
    int size = reader.readVarint();
    if (size < 0) {
      return -1;
    }
    reader.skipBytes(size);
    return size;
  }

  private void requireRemaining(int expected) {
    if (reader.remaining() != expected) {
      throw new MalformedInputException(
          "Record at offset=%d is followed by %d bytes, expected %d"
              .formatted(offset(), reader.remaining(), expected));
    }
  }
}
