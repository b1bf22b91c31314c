package io.towline.storage.segment;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A sparse index of one segment by offset and by timestamp. Its memory is bounded: when it is full,
 * it drops every second entry and doubles its interval. The entries that an {@link IndexFile} holds
 * can be unloaded, after which lookups return earlier boundaries.
 */
public final class SegmentIndex {
  private static final int MIN_INTERVAL_BYTES = 16 << 10;
  private static final int MAX_ENTRY_COUNT = 4096;

  /** The latest entries stay loaded, since most reads that miss the cache are near the end. */
  private static final int RETAINED_ENTRY_COUNT = 8;

  private final LongArrayList offsets = new LongArrayList(1);

  /** The complement of a position marks an entry from {@link #offerEarlierPosition}. */
  private final IntArrayList positions = new IntArrayList(1);

  /** For each entry, the greatest timestamp before its offset. */
  private final LongArrayList timestamps = new LongArrayList(1);

  private int intervalBytes = MIN_INTERVAL_BYTES;

  /** The entries after the first and up to this offset are unloaded, if it is above the first. */
  private long unloadedEndOffset;

  public SegmentIndex(long baseOffset) {
    unloadedEndOffset = baseOffset;
    addEntry(baseOffset, 0, Batches.NO_TIMESTAMP);
  }

  /** Offers a batch boundary, which is kept if it is far enough from the last entry. */
  public void offer(long offset, int position, long maxTimestamp) {
    offerEntry(offset, position, maxTimestamp);
  }

  /** Offers the position of a batch that ends at or before {@code offset}, as stock indexes it. */
  void offerEarlierPosition(long offset, int position, long maxTimestamp) {
    offerEntry(offset, ~position, maxTimestamp);
  }

  private void offerEntry(long offset, int encodedPosition, long maxTimestamp) {
    if (decodePosition(encodedPosition) - decodePosition(positions.topInt()) >= intervalBytes) {
      halveIfFull();
      addEntry(offset, encodedPosition, maxTimestamp);
    }
  }

  private void halveIfFull() {
    if (offsets.size() == MAX_ENTRY_COUNT) {
      for (int index = 1; index < MAX_ENTRY_COUNT / 2; index++) {
        offsets.set(index, offsets.getLong(2 * index));
        positions.set(index, positions.getInt(2 * index));
        timestamps.set(index, timestamps.getLong(2 * index));
      }
      setEntryCount(MAX_ENTRY_COUNT / 2);
      intervalBytes *= 2;
    }
  }

  /** Returns the last indexed boundary at or before {@code offset}. */
  public Boundary findFloor(long offset) {
    int index = findIndex(offset);
    return new Boundary(
        positions.getInt(index) < 0 ? Boundary.UNKNOWN_OFFSET : offsets.getLong(index),
        decodePosition(positions.getInt(index)));
  }

  /** Returns the last indexed offset at or before {@code offset}. */
  public long findFloorOffset(long offset) {
    return offsets.getLong(findIndex(offset));
  }

  /** Returns the greatest timestamp before {@code findFloorOffset(offset)}. */
  public long getTimestampBeforeFloor(long offset) {
    return timestamps.getLong(findIndex(offset));
  }

  /** Returns the last indexed offset before which all timestamps are below {@code timestamp}. */
  public long findOffsetBefore(long timestamp) {
    int index = 0;
    while (index + 1 < offsets.size() && timestamps.getLong(index + 1) < timestamp) {
      index++;
    }
    return offsets.getLong(index);
  }

  void truncate(long endOffset) {
    setEntryCount(findIndex(endOffset) + 1);
    unloadedEndOffset = Math.min(unloadedEndOffset, endOffset);
  }

  public boolean isComplete() {
    return unloadedEndOffset <= offsets.getLong(0);
  }

  /** Returns whether an unloaded entry may be the floor of {@code offset}. */
  public boolean hasUnloadedEntriesAt(long offset) {
    return !isComplete() && findIndex(offset) == 0;
  }

  /** Frees the entries that an index file for the first {@code storedBytes} holds. */
  void unloadEntries(int storedBytes) {
    int endIndex = offsets.size() - RETAINED_ENTRY_COUNT;
    while (endIndex > 1 && decodePosition(positions.getInt(endIndex - 1)) >= storedBytes) {
      endIndex--;
    }
    if (endIndex > RETAINED_ENTRY_COUNT) {
      unloadedEndOffset = offsets.getLong(endIndex - 1);
      offsets.removeElements(1, endIndex);
      positions.removeElements(1, endIndex);
      timestamps.removeElements(1, endIndex);
      offsets.trim();
      positions.trim();
      timestamps.trim();
    }
  }

  /** Completes {@code stored}, which is from the index file, with the loaded entries. */
  public SegmentIndex mergeInto(SegmentIndex stored) {
    stored.truncate(unloadedEndOffset);
    stored.intervalBytes = Math.max(stored.intervalBytes, intervalBytes);
    for (int index = findIndex(unloadedEndOffset) + 1; index < offsets.size(); index++) {
      stored.halveIfFull();
      stored.addEntry(offsets.getLong(index), positions.getInt(index), timestamps.getLong(index));
    }
    return stored;
  }

  /** Writes the entries after the first, which is implied. */
  public void write(WireWriter writer) {
    writer.writeInt(intervalBytes);
    writer.writeInt(offsets.size() - 1);
    for (int index = 1; index < offsets.size(); index++) {
      writer.writeLong(offsets.getLong(index));
      writer.writeInt(positions.getInt(index));
      writer.writeLong(timestamps.getLong(index));
    }
  }

  /** Loads what {@link #write} wrote into a new index. */
  void read(WireReader reader) {
    intervalBytes = reader.readInt();
    int entryCount = reader.readInt();
    offsets.ensureCapacity(entryCount + 1);
    positions.ensureCapacity(entryCount + 1);
    timestamps.ensureCapacity(entryCount + 1);
    for (int count = entryCount; count > 0; count--) {
      addEntry(reader.readLong(), reader.readInt(), reader.readLong());
    }
  }

  /** Moves {@code reader} past what {@link #write} wrote. */
  static void skipEntries(WireReader reader) {
    reader.skipBytes(Integer.BYTES);
    reader.skipBytes(reader.readInt() * (2 * Long.BYTES + Integer.BYTES));
  }

  private static int decodePosition(int encodedPosition) {
    return encodedPosition < 0 ? ~encodedPosition : encodedPosition;
  }

  private int findIndex(long offset) {
    int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  private void addEntry(long offset, int position, long timestamp) {
    offsets.add(offset);
    positions.add(position);
    timestamps.add(timestamp);
  }

  private void setEntryCount(int count) {
    offsets.size(count);
    positions.size(count);
    timestamps.size(count);
  }
}
