package io.towline.storage.compaction;

import java.io.IOException;

/** Maps the 128-bit digests of keys to offsets, in one array with linear probing. */
final class KeyTable {
  static final long ABSENT = -1;

  /** The heap of a slot, at a load of 75%. */
  static final int BYTES_PER_KEY = 32;

  /** Two words of the digest, and the offset plus 1, which is 0 in an empty slot. */
  private static final int SLOT_LONGS = 3;

  private static final int INITIAL_KEY_COUNT = 768;
  private static final int GROWTH_FACTOR = 4;

  /** Receives one key. */
  interface EntryConsumer {
    void accept(long high, long low, long offset) throws IOException;
  }

  private final int expectedMaxKeyCount;
  private long[] slots = new long[0];
  private int capacity;
  private int keyCount;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads.
  private long prefetchSum;

  /** The table grows beyond {@code expectedMaxKeyCount} only in small steps. */
  KeyTable(int expectedMaxKeyCount) {
    this.expectedMaxKeyCount = expectedMaxKeyCount;
    resize(INITIAL_KEY_COUNT);
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Returns {@link #ABSENT} for an unknown key. */
  long getOffset(long high, long low) {
    return slots[findSlot(high, low) + 2] - 1;
  }

  /**
   * Loads the first slot of {@code low} into the processor's cache. The cache misses of consecutive
   * calls overlap, since no branch depends on them.
   */
  void prefetchSlot(long low) {
    prefetchSum += slots[getFirstSlot(low) + 2];
  }

  void putOffset(long high, long low, long offset) {
    int index = findSlot(high, low);
    boolean isNew = slots[index + 2] == 0;
    slots[index] = high;
    slots[index + 1] = low;
    slots[index + 2] = offset + 1;
    // The batch that fills the last table may raise its load to 84%, which avoids one more copy.
    int overflowCount = capacity >= expectedMaxKeyCount ? capacity / 8 : 0;
    if (isNew && ++keyCount > capacity + overflowCount) {
      long grownCapacity = Math.min((long) capacity * GROWTH_FACTOR, expectedMaxKeyCount);
      resize((int) Math.max(grownCapacity, capacity + capacity / GROWTH_FACTOR));
    }
  }

  void forEachEntry(EntryConsumer consumer) throws IOException {
    for (int index = 0; index < slots.length; index += SLOT_LONGS) {
      if (slots[index + 2] != 0) {
        consumer.accept(slots[index], slots[index + 1], slots[index + 2] - 1);
      }
    }
  }

  private void resize(int newCapacity) {
    long[] previous = slots;
    capacity = newCapacity;
    slots =
        new long[(int) ((long) capacity * BYTES_PER_KEY / Long.BYTES / SLOT_LONGS) * SLOT_LONGS];
    for (int source = 0; source < previous.length; source += SLOT_LONGS) {
      if (previous[source + 2] != 0) {
        int target = findSlot(previous[source], previous[source + 1]);
        System.arraycopy(previous, source, slots, target, SLOT_LONGS);
      }
    }
  }

  private int getFirstSlot(long low) {
    return (int) Math.unsignedMultiplyHigh(low, slots.length / SLOT_LONGS) * SLOT_LONGS;
  }

  private int findSlot(long high, long low) {
    int index = getFirstSlot(low);
    while (slots[index + 2] != 0 && (slots[index] != high || slots[index + 1] != low)) {
      index = index + SLOT_LONGS == slots.length ? 0 : index + SLOT_LONGS;
    }
    return index;
  }
}
