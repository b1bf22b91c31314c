package io.towline.metadata;

import io.towline.protocol.Uuid;

/**
 * The slots last found for topic ids, in a set-associative table that answers with one cache miss.
 * Tables and threads share it without a lock, so the caller must check each answer.
 */
final class SlotHints {
  static final int NO_SLOT = -1;

  /** A bucket fills half a cache line. About 1% of the topics find theirs full. */
  private static final int BUCKET_SIZE = 4;

  private static final int MIN_HINTS_PER_TOPIC = 4;

  /** Each is {@code hash << 32 | slot}. */
  private final long[] hints;

  SlotHints(int topicCount) {
    hints = new long[2 * Integer.highestOneBit(MIN_HINTS_PER_TOPIC * Math.max(1, topicCount))];
  }

  boolean hasCapacity(int topicCount) {
    return (long) MIN_HINTS_PER_TOPIC * topicCount <= hints.length;
  }

  /** Returns the probable slot of {@code topicId}, or {@link #NO_SLOT}. */
  int findSlot(Uuid topicId) {
    int hash = topicId.hashCode();
    int startIndex = getStartIndex(hash);
    int slot = NO_SLOT;
    // A branch on a loaded hint would keep the processor from overlapping the next lookups.
    for (int offset = BUCKET_SIZE - 1; offset >= 0; offset--) {
      long hint = hints[startIndex + offset];
      int mask = (int) (((hint >>> Integer.SIZE ^ Integer.toUnsignedLong(hash)) - 1) >> 63);
      slot = ((int) hint & mask) | (slot & ~mask);
    }
    return slot;
  }

  /** Replaces the oldest hint of the bucket of {@code topicId}. */
  void addSlot(Uuid topicId, int slot) {
    int hash = topicId.hashCode();
    int startIndex = getStartIndex(hash);
    System.arraycopy(hints, startIndex, hints, startIndex + 1, BUCKET_SIZE - 1);
    hints[startIndex] = (long) hash << Integer.SIZE | slot;
  }

  private int getStartIndex(int hash) {
    return (hash * BUCKET_SIZE) & (hints.length - 1);
  }
}
