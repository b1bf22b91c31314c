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

  /**
   * The ranges of this id are the offsets whose aborted transactions may be missing. Earlier
   * releases store them as those of a producer that never writes.
   */
  private static final long UNVERIFIED_ID = -1;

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

  /** Adds a transaction, or extends the one that has the same {@code markerOffset}. */
  public synchronized void addRange(long producerId, long firstOffset, long markerOffset) {
    LongArrayList offsets = ranges.get(producerId);
    if (offsets == null) {
      offsets = new LongArrayList(2);
      ranges.put(producerId, offsets);
    }
    int index = findRangeIndex(offsets, markerOffset);
    if (index < offsets.size() && offsets.getLong(index) <= markerOffset) {
      offsets.set(index, Math.min(firstOffset, offsets.getLong(index)));
    } else {
      offsets.addElements(index, new long[] {firstOffset, markerOffset});
      rangeCount = rangeCount + 1;
    }
  }

  /** Records that only an {@code AbortScan} shows all aborts below {@code endOffset}. */
  public void markUnverifiedBelow(long endOffset) {
    if (endOffset > 0) {
      addRange(UNVERIFIED_ID, 0, endOffset - 1);
    }
  }

  /**
   * Returns a copy in which the offsets below {@code endOffset} are unverified, or this if that
   * would free nothing. This one stays exact for the reads that use it.
   *
   * <p>The copy keeps each range that crosses one of {@code segmentOffsets}, which ascend. If the
   * segment with its marker is lost, only the range has the outcome.
   */
  public synchronized AbortedTransactions evictBelow(long endOffset, long[] segmentOffsets) {
    var copy = new AbortedTransactions();
    int evictedCount = 0;
    for (var entry : ranges.long2ObjectEntrySet()) {
      LongArrayList offsets = entry.getValue();
      for (int index = 0; index < offsets.size(); index += 2) {
        long firstOffset = offsets.getLong(index);
        long markerOffset = offsets.getLong(index + 1);
        boolean isTransaction = entry.getLongKey() != UNVERIFIED_ID;
        if (markerOffset >= endOffset
            || (isTransaction
                && findSegmentIndex(segmentOffsets, firstOffset)
                    != findSegmentIndex(segmentOffsets, markerOffset))) {
          copy.addRange(entry.getLongKey(), firstOffset, markerOffset);
        } else if (isTransaction) {
          evictedCount++;
        }
      }
    }
    copy.markUnverifiedBelow(endOffset);
    return evictedCount == 0 ? this : copy;
  }

  private static int findSegmentIndex(long[] segmentOffsets, long offset) {
    int index = Arrays.binarySearch(segmentOffsets, offset);
    return index < 0 ? -index - 2 : index;
  }

  public boolean isUnverified(long offset) {
    return findUnverifiedOffset(offset) == offset;
  }

  /** Returns the first unverified offset from {@code offset} on, or {@link Long#MAX_VALUE}. */
  public synchronized long findUnverifiedOffset(long offset) {
    LongArrayList offsets = ranges.get(UNVERIFIED_ID);
    if (offsets == null || offsets.getLong(offsets.size() - 1) < offset) {
      return Long.MAX_VALUE;
    }
    return Math.max(offset, offsets.getLong(findRangeIndex(offsets, offset)));
  }

  public synchronized void markVerified(long startOffset, long endOffset) {
    LongArrayList offsets = ranges.remove(UNVERIFIED_ID);
    if (offsets == null) {
      return;
    }
    rangeCount = rangeCount - offsets.size() / 2;
    for (int index = 0; index < offsets.size(); index += 2) {
      long firstOffset = offsets.getLong(index);
      long lastOffset = offsets.getLong(index + 1);
      if (firstOffset < startOffset) {
        addRange(UNVERIFIED_ID, firstOffset, Math.min(lastOffset, startOffset - 1));
      }
      if (lastOffset >= endOffset) {
        addRange(UNVERIFIED_ID, Math.max(firstOffset, endOffset), lastOffset);
      }
    }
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
  public void removeTransactions(LongPredicate isRemoved) {
    removeRanges(isRemoved, /* keepsUnverified= */ true);
  }

  /** The same, and also the unverified ranges whose last offset satisfies {@code isRemoved}. */
  public void removeByMarkerOffset(LongPredicate isRemoved) {
    removeRanges(isRemoved, /* keepsUnverified= */ false);
  }

  private synchronized void removeRanges(LongPredicate isRemoved, boolean keepsUnverified) {
    int keptCount = 0;
    for (var entry : ranges.long2ObjectEntrySet()) {
      LongArrayList offsets = entry.getValue();
      boolean keepsAll = keepsUnverified && entry.getLongKey() == UNVERIFIED_ID;
      int size = 0;
      for (int index = 0; index < offsets.size(); index += 2) {
        if (keepsAll || !isRemoved.test(offsets.getLong(index + 1))) {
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
    int index = findRangeIndex(offsets, offset);
    return index < offsets.size() && offsets.getLong(index) <= offset
        ? offsets.getLong(index)
        : NOT_ABORTED;
  }

  /**
   * Returns whether the aborted transaction that has {@code offset} also has {@code laterOffset}.
   */
  public boolean spansOffsets(long producerId, long offset, long laterOffset) {
    long firstOffset = findFirstOffset(producerId, laterOffset);
    return firstOffset != NOT_ABORTED && firstOffset <= offset;
  }

  /** Returns the index of the first range that ends at or after {@code offset}. */
  private static int findRangeIndex(LongArrayList offsets, long offset) {
    int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
    index = index < 0 ? -index - 1 : index;
    return index - index % 2;
  }
}
