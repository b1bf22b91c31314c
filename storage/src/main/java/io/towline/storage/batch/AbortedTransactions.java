package io.towline.storage.batch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.record.RecordBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The offset ranges of one log's aborted transactions. Thread-safe; its lock is a leaf. */
public final class AbortedTransactions {
  public static final long NOT_ABORTED = -1;

  /** A list, the header of its array, and its share of a hash table that may be half empty. */
  private static final int PRODUCER_BYTES = 72;

  /** Two offsets, in an array that grows by half. */
  private static final int RANGE_BYTES = 24;

  /** By producer id, the first offset and the marker's offset of each transaction, ascending. */
  @GuardedBy("this")
  private final Long2ObjectOpenHashMap<LongArrayList> ranges = new Long2ObjectOpenHashMap<>(0);

  private volatile int rangeCount;

  public boolean isEmpty() {
    return rangeCount == 0;
  }

  public synchronized long estimateBytes() {
    return (long) PRODUCER_BYTES * ranges.size() + (long) RANGE_BYTES * rangeCount;
  }

  /** Adds a transaction that follows all others of {@code producerId}. */
  public synchronized void addRange(long producerId, long firstOffset, long markerOffset) {
    LongArrayList offsets = ranges.get(producerId);
    if (offsets == null) {
      offsets = new LongArrayList(2);
      ranges.put(producerId, offsets);
    }
    offsets.add(firstOffset);
    offsets.add(markerOffset);
    rangeCount = rangeCount + 1;
  }

  /**
   * Returns where the aborted transaction of a data or marker {@code batch} starts, or {@link
   * #NOT_ABORTED}.
   */
  public long findFirstOffset(RecordBatch batch) {
    return batch.isTransactional()
        ? findFirstOffset(batch.producerId(), batch.baseOffset())
        : NOT_ABORTED;
  }

  public boolean contains(RecordBatch batch) {
    return findFirstOffset(batch) != NOT_ABORTED;
  }

  /** Removes the transactions whose marker's offset satisfies {@code isRemoved}. */
  public synchronized void removeByMarkerOffset(LongPredicate isRemoved) {
    int keptCount = 0;
    for (LongArrayList offsets : ranges.values()) {
      int size = 0;
      for (int index = 0; index < offsets.size(); index += 2) {
        if (!isRemoved.test(offsets.getLong(index + 1))) {
          offsets.set(size++, offsets.getLong(index));
          offsets.set(size++, offsets.getLong(index + 1));
        }
      }
      if (size < offsets.size()) {
        offsets.size(size);
        offsets.trim();
      }
      keptCount += size / 2;
    }
    ranges.values().removeIf(LongArrayList::isEmpty);
    ranges.trim();
    rangeCount = keptCount;
  }

  /** Writes the count, then the producer id, first offset and marker offset of each range. */
  public synchronized void writeTo(LongList values) {
    values.add(rangeCount);
    for (var entry : ranges.long2ObjectEntrySet()) {
      for (int index = 0; index < entry.getValue().size(); index += 2) {
        values.add(entry.getLongKey());
        values.add(entry.getValue().getLong(index));
        values.add(entry.getValue().getLong(index + 1));
      }
    }
  }

  /** Adds what {@link #writeTo} wrote. */
  public void readFrom(LongIterator values) {
    for (long count = values.nextLong(); count > 0; count--) {
      addRange(values.nextLong(), values.nextLong(), values.nextLong());
    }
  }

  /** The same, for the batch of {@code producerId} at {@code offset}. */
  public synchronized long findFirstOffset(long producerId, long offset) {
    LongArrayList offsets = ranges.get(producerId);
    if (offsets == null) {
      return NOT_ABORTED;
    }
    int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
    if (index < 0) {
      index = -index - 1;
      // An even insertion point lies between two ranges.
      if (index % 2 == 0) {
        return NOT_ABORTED;
      }
    }
    return offsets.getLong(index - index % 2);
  }
}
