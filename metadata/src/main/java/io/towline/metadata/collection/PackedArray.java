package io.towline.metadata.collection;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable array of short byte strings, which has no object for an element and copies no path
 * for an update. A change therefore leaves almost nothing for the garbage collector to trace.
 *
 * <p>Versions share one buffer, of which each owns a prefix. An update appends an entry that points
 * to the element's previous one, and a version skips the entries beyond its prefix. A version whose
 * buffer is full, or already continued by another version, moves its elements to a new buffer.
 */
public final class PackedArray {
  public static final PackedArray EMPTY = new PackedArray(new Storage(0, 1), 1, 0);

  private static final VarHandle POSITION = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int ABSENT = 0;

  /** An entry starts with the previous entry's position, the index and the value's length. */
  private static final int MAX_HEADER_BYTES = 3 * Varints.MAX_BYTES;

  /** Its value is the end of the entries, which a version must raise before it appends. */
  @SuppressWarnings("serial")
  private static final class Storage extends AtomicInteger {
    /** The position of each element's latest entry. Position 0 is unused. */
    final int[] positions;

    final byte[] bytes;

    Storage(int indexLimit, int capacityBytes) {
      positions = new int[indexLimit];
      bytes = new byte[capacityBytes];
    }
  }

  private final Storage storage;
  private final int endPosition;
  private final int size;

  private PackedArray(Storage storage, int endPosition, int size) {
    this.storage = storage;
    this.endPosition = endPosition;
    this.size = size;
  }

  /** Returns the number of elements that are present. */
  public int size() {
    return size;
  }

  /** Returns a number above the index of every element. */
  public int getIndexLimit() {
    return storage.positions.length;
  }

  /** Returns a cursor at the start of the element's value, or null if it is absent. */
  public @Nullable Varints find(int index) {
    var entry = new Varints(storage.bytes);
    return seekValue(index, entry) < 0 ? null : entry;
  }

  /** Reads the memory that {@link #touch} needs first, and returns a meaningless number. */
  public int touchPosition(int index) {
    return index < 0 || index >= getIndexLimit()
        ? 0
        : storage.positions[index] + storage.bytes.length;
  }

  /** Reads the memory that an update of {@code index} needs, and returns a meaningless number. */
  public int touch(int index) {
    byte[] bytes = storage.bytes;
    return index < 0 || index >= getIndexLimit()
        ? 0
        : bytes[storage.positions[index]] + bytes[Math.min(endPosition, bytes.length - 1)];
  }

  /** Returns an array whose element {@code index} is what has been written to {@code value}. */
  public PackedArray with(int index, Varints value) {
    int length = value.getPosition();
    int maxEndPosition = endPosition + MAX_HEADER_BYTES + length;
    if (index >= getIndexLimit()
        || maxEndPosition > storage.bytes.length
        || !storage.compareAndSet(endPosition, maxEndPosition)) {
      return compact(index, MAX_HEADER_BYTES + length).with(index, value);
    }
    boolean isNew = storage.positions[index] == ABSENT;
    int nextPosition = appendEntry(storage, endPosition, index, value.getBytes(), 0, length);
    storage.setRelease(nextPosition);
    return new PackedArray(storage, nextPosition, isNew ? size + 1 : size);
  }

  /**
   * Visits in ascending order each index whose element may differ in {@code previous}.
   *
   * @param areBytesComparable whether equal bytes in the two arrays mean equal elements
   */
  public void visitChanges(PackedArray previous, boolean areBytesComparable, IntConsumer visitor) {
    if (previous.storage.equals(storage)) {
      int[] indexes = listWrittenIndexes(previous.endPosition);
      for (int position = 0; position < indexes.length; position++) {
        if (position == 0 || indexes[position] != indexes[position - 1]) {
          visitor.accept(indexes[position]);
        }
      }
      return;
    }
    var before = new Varints(previous.storage.bytes);
    var after = new Varints(storage.bytes);
    for (int index = 0; index < Math.max(getIndexLimit(), previous.getIndexLimit()); index++) {
      int length = seekValue(index, after);
      if (length != previous.seekValue(index, before)
          || (length >= 0 && !(areBytesComparable && after.hasSameBytes(before, length)))) {
        visitor.accept(index);
      }
    }
  }

  /** Returns the sorted indexes of the entries between this version's end and another's. */
  private int[] listWrittenIndexes(int otherEndPosition) {
    var entry = new Varints(storage.bytes);
    entry.setPosition(Math.min(endPosition, otherEndPosition));
    int[] indexes = new int[4];
    int count = 0;
    while (entry.getPosition() < Math.max(endPosition, otherEndPosition)) {
      entry.read();
      indexes = count < indexes.length ? indexes : Arrays.copyOf(indexes, 2 * count);
      indexes[count++] = entry.read();
      int length = entry.read();
      entry.setPosition(entry.getPosition() + length);
    }
    Arrays.sort(indexes, 0, count);
    return Arrays.copyOf(indexes, count);
  }

  /** Moves {@code entry} to an element's value and returns its length, or -1 if it is absent. */
  private int seekValue(int index, Varints entry) {
    if (index < 0 || index >= getIndexLimit()) {
      return -1;
    }
    int position = (int) POSITION.getAcquire(storage.positions, index);
    while (position != ABSENT) {
      entry.setPosition(position);
      int previousPosition = entry.read();
      if (position < endPosition) {
        entry.read();
        return entry.read();
      }
      position = previousPosition;
    }
    return -1;
  }

  /** Returns a copy without outdated entries, with spare capacity for one at {@code nextIndex}. */
  private PackedArray compact(int nextIndex, int nextEntryBytes) {
    var entry = new Varints(storage.bytes);
    int liveBytes = 1;
    for (int index = 0; index < getIndexLimit(); index++) {
      int length = seekValue(index, entry);
      if (length >= 0) {
        liveBytes += 1 + Varints.measure(index) + Varints.measure(length) + length;
      }
    }
    // A new element may be the first of many, which should not cause a copy each.
    boolean isGrowing = seekValue(nextIndex, entry) < 0;
    var copy =
        new Storage(
            nextIndex < getIndexLimit() ? getIndexLimit() : 2 * nextIndex + 1,
            liveBytes + (isGrowing ? liveBytes : liveBytes / 2) + nextEntryBytes);
    int position = 1;
    for (int index = 0; index < getIndexLimit(); index++) {
      int length = seekValue(index, entry);
      if (length >= 0) {
        position = appendEntry(copy, position, index, storage.bytes, entry.getPosition(), length);
      }
    }
    copy.setRelease(position);
    return new PackedArray(copy, position, size);
  }

  /** Returns the position after the new entry. */
  private static int appendEntry(
      Storage target, int position, int index, byte[] source, int sourcePosition, int length) {
    int valuePosition = Varints.write(target.bytes, position, target.positions[index]);
    valuePosition = Varints.write(target.bytes, valuePosition, index);
    valuePosition = Varints.write(target.bytes, valuePosition, length);
    System.arraycopy(source, sourcePosition, target.bytes, valuePosition, length);
    // A reader of an earlier version may follow this entry at once.
    POSITION.setRelease(target.positions, index, position);
    return valuePosition + length;
  }
}
