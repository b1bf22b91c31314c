package io.towline.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes wire primitives into a growing byte array. A {@link Records} field that is large or in a
 * file is kept by reference, so {@link #toSegments} lets the caller send it without a copy. A
 * {@code compact} length is an unsigned varint of the length plus one.
 */
public final class WireWriter {
  private static final int DEFAULT_CAPACITY = 128;
  private static final int MAX_CAPACITY = 1 << 30;

  /** Below this size a copy costs less than one more element in a gathering write. */
  private static final int MIN_REFERENCED_BYTES = 2048;

  private static final int MAX_VARLONG_BYTES = 10;

  /** Records that belong before the array index {@code position}. */
  private record Reference(int position, Records records) {}

  private final List<Reference> references = new ArrayList<>();
  private int referencedBytes;
  private byte[] bytes;
  private int position;
  private MemoryMeter meter = MemoryMeter.UNLIMITED;
  private @Nullable Consumer<List<Records>> sink;
  private int openTaggedFieldCount;
  private @Nullable Map<ErrorCode, Long> errorCounts;

  public WireWriter() {
    this(DEFAULT_CAPACITY);
  }

  public WireWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Sets the meter that reserves each larger array, until {@link #reset}. */
  public void setMeter(MemoryMeter growthMeter) {
    meter = growthMeter;
  }

  /**
   * Until {@link #reset}, passes the content to {@code segmentSink} and discards it whenever the
   * array is full, instead of growing the array. The segments are valid only during that call.
   */
  public void setSink(Consumer<List<Records>> segmentSink) {
    sink = segmentSink;
  }

  public int capacityBytes() {
    return bytes.length;
  }

  /** Returns the size of everything written, referenced records included. */
  public int sizeBytes() {
    return Math.addExact(position, referencedBytes);
  }

  /** Discards the content and keeps the array, which invalidates buffers returned earlier. */
  public void reset() {
    clearContent();
    meter = MemoryMeter.UNLIMITED;
    sink = null;
    errorCounts = null;
    openTaggedFieldCount = 0;
  }

  /** Discards all but the first {@code sizeBytes} bytes, which must precede any records field. */
  public void truncate(int sizeBytes) {
    position = sizeBytes;
  }

  /**
   * Returns the content as one buffer, which shares this writer's array if nothing is referenced.
   */
  public ByteBuffer toBuffer() {
    if (references.isEmpty()) {
      return ByteBuffer.wrap(bytes).slice(0, position);
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes());
    toSegments().forEach(segment -> segment.copyTo(buffer));
    return buffer.flip();
  }

  /** Returns the content as consecutive non-empty segments. Nothing is copied. */
  public List<Records> toSegments() {
    var segments = new ArrayList<Records>(2 * references.size() + 1);
    int start = 0;
    for (Reference reference : references) {
      addSegment(segments, start, reference.position());
      segments.add(reference.records());
      start = reference.position();
    }
    addSegment(segments, start, position);
    return segments;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeByte(int value) {
    int start = advance(Byte.BYTES);
    bytes[start] = (byte) value;
  }

  public void writeShort(short value) {
    int start = advance(Short.BYTES);
    BigEndian.SHORT.set(bytes, start, value);
  }

  public void writeUnsignedShort(int value) {
    if (value >>> Short.SIZE != 0) {
      throw new IllegalArgumentException("value=" + value + " is not an unsigned 16-bit integer");
    }
    writeShort((short) value);
  }

  /** Writes {@code code}, and counts it for {@link #takeErrorCounts} unless it is NONE. */
  public void writeErrorCode(short code) {
    writeShort(code);
    if (code != 0) {
      if (errorCounts == null) {
        errorCounts = new EnumMap<>(ErrorCode.class);
      }
      errorCounts.merge(ErrorCode.forCode(code), 1L, Long::sum);
    }
  }

  /** Returns how often each error was written since the previous call or {@link #reset}. */
  public Map<ErrorCode, Long> takeErrorCounts() {
    Map<ErrorCode, Long> counts = errorCounts;
    errorCounts = null;
    return counts == null ? Map.of() : counts;
  }

  public void writeInt(int value) {
    setInt(advance(Integer.BYTES), value);
  }

  /** Overwrites four bytes that precede any records field, such as a frame's size prefix. */
  public void setInt(int index, int value) {
    BigEndian.INT.set(bytes, index, value);
  }

  public void writeLong(long value) {
    int start = advance(Long.BYTES);
    BigEndian.LONG.set(bytes, start, value);
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  public void writeUuid(Uuid value) {
    int start = advance(2 * Long.BYTES);
    BigEndian.LONG.set(bytes, start, value.high());
    BigEndian.LONG.set(bytes, start + Long.BYTES, value.low());
  }

  public void writeUnsignedVarint(int value) {
    if (value >>> 7 == 0) {
      writeByte(value);
    } else {
      writeUnsignedVarlong(Integer.toUnsignedLong(value));
    }
  }

  /** Writes a zigzag-encoded 32-bit integer. */
  public void writeVarint(int value) {
    writeUnsignedVarint((value << 1) ^ (value >> 31));
  }

  /** Writes a zigzag-encoded 64-bit integer. */
  public void writeVarlong(long value) {
    writeUnsignedVarlong((value << 1) ^ (value >> 63));
  }

  /** Returns the number of bytes that {@link #writeVarint} or {@link #writeVarlong} writes. */
  public static int measureVarlong(long value) {
    return measureUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes the length of an array, bytes or records field; -1 denotes null. */
  public void writeLength(int length, boolean compact) {
    if (compact) {
      writeUnsignedVarint(length + 1);
    } else {
      writeInt(length);
    }
  }

  public void writeNullString(boolean compact) {
    writeStringLength(-1, compact);
  }

  @SuppressWarnings("deprecation") // That getBytes keeps each low byte, which is right for ASCII.
  public void writeString(String value, boolean compact) {
    int length = value.length();
    // With an array for each string, a large response would allocate its own size on the heap.
    if (length <= Short.MAX_VALUE && isAscii(value)) {
      writeStringLength(length, compact);
      int start = advance(length);
      value.getBytes(0, length, bytes, start);
      return;
    }
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    if (encoded.length > Short.MAX_VALUE) {
      throw new IllegalArgumentException(
          "String length=%d exceeds %d".formatted(encoded.length, Short.MAX_VALUE));
    }
    writeStringLength(encoded.length, compact);
    writeRaw(encoded, 0, encoded.length);
  }

  public void writeBytes(byte[] value, boolean compact) {
    writeLength(value.length, compact);
    writeRaw(value, 0, value.length);
  }

  public void writeRecords(Records value, boolean compact) {
    writeLength(value.sizeBytes(), compact);
    if (value instanceof Records.Composite(List<ByteBuffer> buffers)) {
      buffers.forEach(buffer -> appendRecords(new Records.Memory(buffer)));
    } else {
      appendRecords(value);
    }
  }

  private void appendRecords(Records value) {
    int length = value.sizeBytes();
    if (value instanceof Records.Memory(ByteBuffer buffer) && length < MIN_REFERENCED_BYTES) {
      writeRaw(buffer);
    } else if (length > 0) {
      references.add(new Reference(position, value));
      referencedBytes = Math.addExact(referencedBytes, length);
    }
  }

  public void writeInts(int[] values, boolean compact) {
    writeLength(values.length, compact);
    int start = advance(Math.multiplyExact(values.length, Integer.BYTES));
    for (int index = 0; index < values.length; index++) {
      setInt(start + index * Integer.BYTES, values[index]);
    }
  }

  public void writeLongs(long[] values, boolean compact) {
    writeLength(values.length, compact);
    for (long value : values) {
      writeLong(value);
    }
  }

  /** Copies bytes without a length prefix. */
  public void writeRaw(byte[] source, int offset, int length) {
    int start = advance(length);
    System.arraycopy(source, offset, bytes, start, length);
  }

  /** Copies the remaining bytes of {@code source} without a length prefix or a position change. */
  public void writeRaw(ByteBuffer source) {
    int start = advance(source.remaining());
    source.get(source.position(), bytes, start, source.remaining());
  }

  /** Copies everything that {@code source} holds, without a length prefix. */
  public void writeRaw(WireWriter source) {
    if (source.references.isEmpty()) {
      writeRaw(source.bytes, 0, source.position);
    } else {
      writeRaw(source.toBuffer());
    }
  }

  /** Starts a tagged field. Write its value, then pass the result to {@link #endTaggedField}. */
  public int beginTaggedField(int tag) {
    writeUnsignedVarint(tag);
    openTaggedFieldCount++;
    // One byte holds the size of nearly every tagged field, which saves a sizing pass.
    return advance(1) + 1;
  }

  public void endTaggedField(int start) {
    if (!references.isEmpty() && references.getLast().position() >= start) {
      throw new IllegalStateException("A tagged field cannot contain records");
    }
    int size = position - start;
    if (size <= Byte.MAX_VALUE) {
      bytes[start - 1] = (byte) size;
    } else {
      int extraBytes = measureUnsigned(size) - 1;
      advance(extraBytes);
      System.arraycopy(bytes, start, bytes, start + extraBytes, size);
      putUnsignedVarlong(start - 1, size);
    }
    openTaggedFieldCount--;
  }

  private static boolean isAscii(String value) {
    int bits = 0;
    for (int index = 0; index < value.length(); index++) {
      bits |= value.charAt(index);
    }
    return bits <= Byte.MAX_VALUE;
  }

  private void clearContent() {
    truncate(0);
    references.clear();
    referencedBytes = 0;
  }

  private void writeStringLength(int length, boolean compact) {
    if (compact) {
      writeUnsignedVarint(length + 1);
    } else {
      writeShort((short) length);
    }
  }

  private void writeUnsignedVarlong(long value) {
    position = putUnsignedVarlong(advance(MAX_VARLONG_BYTES), value);
  }

  /** Stores {@code value} at {@code start} and returns the index after it. */
  private int putUnsignedVarlong(int start, long value) {
    int index = start;
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[index++] = (byte) (rest | 0x80);
    }
    bytes[index] = (byte) rest;
    return index + 1;
  }

  private static int measureUnsigned(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  private void addSegment(List<Records> segments, int start, int end) {
    if (end > start) {
      segments.add(new Records.Memory(ByteBuffer.wrap(bytes).slice(start, end - start)));
    }
  }

  /** Reserves {@code length} bytes and returns the index of the first. It may replace the array. */
  private int advance(int length) {
    if (length > bytes.length - position) {
      ensureCapacity(length);
    }
    int start = position;
    position = start + length;
    return start;
  }

  /** Separate from {@link #advance}, which must stay small enough for every compiler to inline. */
  private void ensureCapacity(int addedBytes) {
    // The size of an open tagged field is still to be written at an index of this array.
    if (sink != null && openTaggedFieldCount == 0) {
      sink.accept(toSegments());
      clearContent();
      if (addedBytes <= bytes.length) {
        return;
      }
    }
    long requiredBytes = (long) position + addedBytes;
    if (requiredBytes > MAX_CAPACITY) {
      throw new IllegalArgumentException(
          "The encoding needs %d bytes, above the limit of %d"
              .formatted(requiredBytes, MAX_CAPACITY));
    }
    // The spare bytes keep the fields after one large value from doubling the array.
    int capacity =
        (int) Math.min(MAX_CAPACITY, Math.max(2L * bytes.length, requiredBytes + DEFAULT_CAPACITY));
    meter.reserve(capacity);
    bytes = Arrays.copyOf(bytes, capacity);
  }
}
