package io.towline.raft.core.model;

import java.nio.ByteBuffer;

/**
 * The latest batches of the log, in memory and without a gap.
 *
 * <p>Successive tails share one array. {@link #append} writes only to a slot that no earlier tail
 * can read, so it must be called on the newest tail only; every other method is thread-safe.
 */
public final class LogTail {
  private static final int MIN_CAPACITY = 16;
  public static final LogTail EMPTY = new LogTail(new Entry[0], 0, 0);

  /**
   * One batch.
   *
   * @param endPosition the bytes appended up to and including this batch, from an arbitrary origin
   */
  private record Entry(long baseOffset, long endOffset, long endPosition, ByteBuffer batch) {
    long getStartPosition() {
      return endPosition - batch.remaining();
    }
  }

  private final Entry[] entries;
  private final int fromIndex;
  private final int toIndex;

  private LogTail(Entry[] entries, int fromIndex, int toIndex) {
    this.entries = entries;
    this.fromIndex = fromIndex;
    this.toIndex = toIndex;
  }

  public boolean contains(long offset) {
    return fromIndex < toIndex
        && offset >= entries[fromIndex].baseOffset
        && offset < entries[toIndex - 1].endOffset;
  }

  /** Returns the size of the batches that end in ({@code fromOffset}, {@code toOffset}]. */
  public long getSizeBytes(long fromOffset, long toOffset) {
    int first = findIndex(fromOffset);
    int end = findIndex(toOffset);
    return first >= end ? 0 : entries[end - 1].endPosition - entries[first].getStartPosition();
  }

  /**
   * Returns whole batches from the one that contains {@code fromOffset} up to {@code toOffset}: at
   * least one, and more while they fit {@code maxBytes}. The caller must not modify the bytes.
   */
  public ByteBuffer read(long fromOffset, long toOffset, int maxBytes) {
    int first = findIndex(fromOffset);
    long startPosition = entries[first].getStartPosition();
    int end = first + 1;
    while (end < toIndex
        && entries[end].endOffset <= toOffset
        && entries[end].endPosition - startPosition <= maxBytes) {
      end++;
    }
    if (end == first + 1) {
      return entries[first].batch.slice();
    }
    var result = ByteBuffer.allocate((int) (entries[end - 1].endPosition - startPosition));
    for (int index = first; index < end; index++) {
      ByteBuffer batch = entries[index].batch;
      int position = (int) (entries[index].getStartPosition() - startPosition);
      result.put(position, batch, batch.position(), batch.remaining());
    }
    return result;
  }

  public LogTail append(long baseOffset, long endOffset, ByteBuffer batch) {
    LogTail target = toIndex < entries.length ? this : copy(fromIndex, toIndex);
    long startPosition = fromIndex < toIndex ? entries[toIndex - 1].endPosition : 0;
    target.entries[target.toIndex] =
        new Entry(baseOffset, endOffset, startPosition + batch.remaining(), batch);
    return new LogTail(target.entries, target.fromIndex, target.toIndex + 1);
  }

  /** Returns the batches that end at or below {@code endOffset}. */
  public LogTail truncateTo(long endOffset) {
    return copy(fromIndex, findIndex(endOffset));
  }

  /**
   * Returns a tail without the oldest batches if this one exceeds {@code maxBytes}. Batches from
   * {@code retainedOffset} on are always kept.
   */
  public LogTail evict(long maxBytes, long retainedOffset) {
    if (fromIndex == toIndex) {
      return this;
    }
    long endPosition = entries[toIndex - 1].endPosition;
    if (endPosition - entries[fromIndex].getStartPosition() <= maxBytes) {
      return this;
    }
    // Evicting a quarter at a time amortizes the copy that releases the buffers.
    int first = fromIndex;
    while (first < toIndex
        && entries[first].endOffset <= retainedOffset
        && endPosition - entries[first].getStartPosition() > maxBytes / 4 * 3) {
      first++;
    }
    return first == fromIndex ? this : copy(first, toIndex);
  }

  /** Returns the batches that end above {@code offset}. */
  public LogTail evictBefore(long offset) {
    return copy(findIndex(offset), toIndex);
  }

  private LogTail copy(int from, int to) {
    var copied = new Entry[Math.max(MIN_CAPACITY, 2 * (to - from))];
    System.arraycopy(entries, from, copied, 0, to - from);
    return new LogTail(copied, 0, to - from);
  }

  /** Returns the index of the first batch that ends above {@code offset}. */
  private int findIndex(long offset) {
    int low = fromIndex;
    int high = toIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries[middle].endOffset > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
