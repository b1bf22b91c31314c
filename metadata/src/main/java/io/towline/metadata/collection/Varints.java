package io.towline.metadata.collection;

import java.util.Arrays;

/**
 * A cursor over unsigned varints that this process has written. Unlike the wire's reader and writer
 * it validates nothing, and can move to any position.
 */
public final class Varints {
  static final int MAX_BYTES = 5;

  private byte[] bytes;
  private int position;

  /** Creates a buffer that grows with each {@link #append}. */
  public Varints() {
    this(new byte[64]);
  }

  Varints(byte[] bytes) {
    this.bytes = bytes;
  }

  static int measure(int value) {
    return (Integer.SIZE - Integer.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  /** Returns the position after {@code value}. */
  static int write(byte[] target, int startPosition, int value) {
    int nextPosition = startPosition;
    int rest = value;
    for (; (rest & ~0x7f) != 0; rest >>>= 7) {
      target[nextPosition++] = (byte) (rest | 0x80);
    }
    target[nextPosition] = (byte) rest;
    return nextPosition + 1;
  }

  public void clear() {
    position = 0;
  }

  public void append(int value) {
    if (position + MAX_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    position = write(bytes, position, value);
  }

  public int read() {
    byte first = bytes[position++];
    if (first >= 0) {
      return first;
    }
    byte second = bytes[position++];
    return second >= 0
        ? (first & 0x7f) | second << 7
        : readTail((first & 0x7f) | (second & 0x7f) << 7);
  }

  private int readTail(int lowBits) {
    int value = lowBits;
    for (int shift = 14; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int nextPosition) {
    position = nextPosition;
  }

  boolean hasSameBytes(Varints other, int length) {
    return Arrays.equals(
        bytes, position, position + length, other.bytes, other.position, other.position + length);
  }
}
