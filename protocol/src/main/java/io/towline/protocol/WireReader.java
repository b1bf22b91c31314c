package io.towline.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Decodes wire primitives from a byte array. Every method throws {@link MalformedInputException} on
 * truncated or invalid input, and checks a declared length before it allocates. A {@code compact}
 * length is an unsigned varint of the length plus one.
 */
public final class WireReader {
  /**
   * The heap for one list element of a request: its own object, its handler's state, and the
   * element of the response. See journal/decisions/platform/memory-accounting.md.
   */
  private static final int ELEMENT_BYTES = 512;

  /** The same for a number in an array, such as a partition index. */
  private static final int NUMBER_BYTES = 128;

  /** A byte can decode to a character of two, and an error message can quote the string. */
  private static final int STRING_FACTOR = 4;

  private static final int METER_STEP_BYTES = 64 << 10;

  private final byte[] bytes;
  private int position;
  private int limit;
  private int remainingElementCount = Integer.MAX_VALUE;
  private MemoryMeter meter = MemoryMeter.UNLIMITED;
  private long unmeteredBytes;

  /**
   * Reads the remaining bytes of {@code buffer} without changing its position. A direct or
   * read-only buffer is copied.
   */
  public WireReader(ByteBuffer buffer) {
    if (buffer.hasArray()) {
      bytes = buffer.array();
      position = buffer.arrayOffset() + buffer.position();
    } else {
      bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
    }
    limit = position + buffer.remaining();
  }

  public int remaining() {
    return limit - position;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public byte readByte() {
    return bytes[advance(Byte.BYTES)];
  }

  public short readShort() {
    return (short) BigEndian.SHORT.get(bytes, advance(Short.BYTES));
  }

  public int readUnsignedShort() {
    return Short.toUnsignedInt(readShort());
  }

  public int readInt() {
    return (int) BigEndian.INT.get(bytes, advance(Integer.BYTES));
  }

  public long readLong() {
    return (long) BigEndian.LONG.get(bytes, advance(Long.BYTES));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public Uuid readUuid() {
    long high = readLong();
    long low = readLong();
    return (high | low) == 0 ? Uuid.ZERO : new Uuid(high, low);
  }

  public int readUnsignedVarint() {
    byte first = readByte();
    return first >= 0 ? first : (int) readVarintTail(first, Integer.SIZE);
  }

  /** Reads a zigzag-encoded 32-bit integer. */
  public int readVarint() {
    int value = readUnsignedVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a zigzag-encoded 64-bit integer. */
  public long readVarlong() {
    byte first = readByte();
    long value = first >= 0 ? first : readVarintTail(first, Long.SIZE);
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads an unsigned varint that counts bytes, or items of at least one byte, that follow it. */
  public int readCount() {
    return checkLength(readUnsignedVarint());
  }

  /** Reads the length of a non-null array, bytes or records field. */
  public int readLength(boolean compact) {
    return checkLength(compact ? readUnsignedVarint() - 1 : readInt());
  }

  /** Limits the total size of the lists that are read from now on. */
  public WireReader limitElementCount(int maxCount) {
    remainingElementCount = maxCount;
    return this;
  }

  /**
   * Reserves the heap that a request needs for what is read from now on. An element of two bytes
   * decodes to objects many times as large, so the size of the input alone does not bound that.
   * Call {@link #flushMeter} at the end.
   */
  public WireReader setMeter(MemoryMeter contentMeter) {
    meter = contentMeter;
    return this;
  }

  /** Reserves the heap for what was read since the meter's last step. */
  public void flushMeter() {
    meter.reserve(unmeteredBytes);
    unmeteredBytes = 0;
  }

  /** Reads the length of a non-null list. */
  public int readListLength(boolean compact) {
    int count = readLength(compact);
    meterBytes((long) count * ELEMENT_BYTES);
    return count;
  }

  /** Counts a list's elements, and returns a capacity that the remaining input pays for. */
  public int limitCapacity(int count) {
    countElements(count);
    return Math.min(count, remaining() / Long.BYTES);
  }

  /** Consumes the length of an array, bytes or records field only if it denotes null. */
  public boolean skipNullLength(boolean compact) {
    int start = position;
    return rewindUnless(compact ? readUnsignedVarint() == 0 : readInt() < 0, start);
  }

  /** Consumes the length of a string only if it denotes null. */
  public boolean skipNullString(boolean compact) {
    int start = position;
    return rewindUnless(compact ? readUnsignedVarint() == 0 : readShort() < 0, start);
  }

  public String readString(boolean compact) {
    int length = compact ? readUnsignedVarint() - 1 : readShort();
    if (length > Short.MAX_VALUE) {
      throw new MalformedInputException("String length=" + length + " exceeds " + Short.MAX_VALUE);
    }
    meterBytes((long) STRING_FACTOR * checkLength(length));
    String value =
        length == 0 ? "" : new String(bytes, advance(length), length, StandardCharsets.UTF_8);
    // Each invalid byte decodes to a replacement character of three bytes. Responses and records
    // repeat the strings of a request, so a string that was read must be writable.
    if (length > Short.MAX_VALUE / 3
        && value.getBytes(StandardCharsets.UTF_8).length > Short.MAX_VALUE) {
      throw new MalformedInputException("String of length=" + length + " is not valid UTF-8");
    }
    return value;
  }

  public byte[] readBytes(boolean compact) {
    int start = advance(readLength(compact));
    meterBytes(position - start);
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** Reads a records field that shares this reader's memory. */
  public Records.Memory readRecords(boolean compact) {
    int length = readLength(compact);
    return length == 0 ? Records.EMPTY : new Records.Memory(readSlice(length));
  }

  public int[] readInts(boolean compact) {
    int count = readLength(compact);
    int start = advanceElements(count, Integer.BYTES);
    int[] values = count == 0 ? EmptyArrays.INTS : new int[count];
    for (int index = 0; index < count; index++) {
      values[index] = (int) BigEndian.INT.get(bytes, start + index * Integer.BYTES);
    }
    return values;
  }

  public long[] readLongs(boolean compact) {
    int count = readLength(compact);
    int start = advanceElements(count, Long.BYTES);
    long[] values = count == 0 ? EmptyArrays.LONGS : new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = (long) BigEndian.LONG.get(bytes, start + index * Long.BYTES);
    }
    return values;
  }

  /** Returns the next {@code length} bytes as a buffer that shares this reader's memory. */
  public ByteBuffer readSlice(int length) {
    return ByteBuffer.wrap(bytes).slice(advance(length), length);
  }

  public void skipBytes(int length) {
    advance(length);
  }

  public void skipTaggedFields() {
    for (int count = readCount(); count > 0; count--) {
      readUnsignedVarint();
      advance(readCount());
    }
  }

  /** Confines reads to the next {@code length} bytes. Pass the result to {@link #popLimit}. */
  public int pushLimit(int length) {
    int outerLimit = limit;
    limit = position + checkLength(length);
    return outerLimit;
  }

  /** Skips what is unread of the bytes that {@link #pushLimit} selected, and lifts that limit. */
  public void popLimit(int outerLimit) {
    position = limit;
    limit = outerLimit;
  }

  private long readVarintTail(byte first, int bitCount) {
    long value = first & 0x7f;
    for (int shift = 7; shift < bitCount; shift += 7) {
      byte next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedInputException("Varint is longer than " + bitCount + " bits");
  }

  private boolean rewindUnless(boolean condition, int start) {
    if (!condition) {
      position = start;
    }
    return condition;
  }

  private void countElements(int count) {
    if (count > remainingElementCount) {
      throw new MalformedInputException(
          "A list has count=%d, but only %d more elements are allowed"
              .formatted(count, remainingElementCount));
    }
    remainingElementCount -= count;
  }

  private void meterBytes(long sizeBytes) {
    unmeteredBytes += sizeBytes;
    if (unmeteredBytes >= METER_STEP_BYTES) {
      flushMeter();
    }
  }

  private int advanceElements(int count, int elementBytes) {
    // A handler builds a response element for each partition index in an array.
    countElements(count);
    int start = advance(Math.clamp((long) count * elementBytes, 0, Integer.MAX_VALUE));
    meterBytes((long) count * NUMBER_BYTES);
    return start;
  }

  /** Consumes {@code length} bytes and returns the index of the first. */
  private int advance(int length) {
    int start = position;
    position = start + checkLength(length);
    return start;
  }

  private int checkLength(int length) {
    if (length < 0 || length > limit - position) {
      throw createLengthError(length);
    }
    return length;
  }

  private MalformedInputException createLengthError(int length) {
    return new MalformedInputException(
        "Invalid length=%d with %d bytes remaining".formatted(length, remaining()));
  }
}
