package io.towline.metadata.collection;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A persistent set of non-negative keys whose membership is recorded elsewhere, so that a filter
 * can tell it. An addition appends to an array and a removal only counts; stale entries are dropped
 * when the keys are read, or when they are many. Both take constant amortized time.
 *
 * <p>Versions share the array, of which each reads its own prefix. An element is written once, so a
 * version that finds an entry after its prefix continues in a copy.
 */
public final class KeyIndex {
  /** Tells the members from the stale entries. */
  @FunctionalInterface
  public interface MemberFilter {
    /** Returns the members among the ascending {@code keys}, in order. */
    long[] filterKeys(long[] keys);
  }

  public static final KeyIndex EMPTY = new KeyIndex(null, new long[0], 0, 0);

  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);
  private static final long FREE = 0;
  private static final int MIN_SPARE_CAPACITY = 16;

  /** An index is compacted when its stale entries are 50% to 149% of its members. */
  private static final int MIN_STALE_PERCENT = 50;

  /** Coprime to 100, and far from its ends, so that even a few consecutive ids are spread out. */
  private static final int STAGGER_STEP = 61;

  private final @Nullable Owner owner;

  /** Each key plus one, which distinguishes it from {@link #FREE}. */
  private long[] entries;

  private int entryCount;
  private int size;

  /** Whether no other version can append to {@code entries}, which spares an atomic operation. */
  private boolean ownsRemainder;

  private KeyIndex(@Nullable Owner owner, long[] entries, int entryCount, int size) {
    this.owner = owner;
    this.entries = entries;
    this.entryCount = entryCount;
    this.size = size;
  }

  public int size() {
    return size;
  }

  /** Returns an index with {@code key}, which must not be a member yet. */
  public KeyIndex add(Owner editor, long key) {
    KeyIndex index = makeEditable(editor);
    if (entryCount == entries.length || !(index.ownsRemainder || claimRemainder(key + 1))) {
      index.entries = copyWithSpareCapacity(entries, entryCount);
    }
    index.ownsRemainder = true;
    index.entries[index.entryCount++] = key + 1;
    index.size++;
    return index;
  }

  /**
   * Returns an index with one member fewer, which {@code filter} must already reject.
   *
   * @param indexId staggers the compactions of indexes that change at the same rate, which would
   *     otherwise all fall into one rebalance
   */
  public KeyIndex remove(Owner editor, int indexId, MemberFilter filter) {
    if (size == 1) {
      return EMPTY;
    }
    KeyIndex index = makeEditable(editor);
    index.size--;
    long maxStalePercent = (long) MIN_STALE_PERCENT + Math.floorMod(indexId * STAGGER_STEP, 100);
    if (entryCount - index.size > index.size * maxStalePercent / 100 + MIN_SPARE_CAPACITY) {
      long[] keys = index.toArray(filter);
      Arrays.setAll(keys, position -> keys[position] + 1);
      index.entries = copyWithSpareCapacity(keys, keys.length);
      index.entryCount = keys.length;
    }
    return index;
  }

  /** Returns the members in ascending order. */
  public long[] toArray(MemberFilter filter) {
    long[] keys = Arrays.copyOf(entries, entryCount);
    Arrays.sort(keys);
    int keyCount = 0;
    long previousKey = -1;
    for (int position = 0; position < keys.length; position++) {
      long key = keys[position] - 1;
      if (key != previousKey) {
        keys[keyCount++] = key;
      }
      previousKey = key;
    }
    long[] distinctKeys = keyCount == keys.length ? keys : Arrays.copyOf(keys, keyCount);
    return entryCount > size ? filter.filterKeys(distinctKeys) : distinctKeys;
  }

  private KeyIndex makeEditable(Owner editor) {
    return owner == editor ? this : new KeyIndex(editor, entries, entryCount, size);
  }

  /** Atomic, because builders on two threads may continue from versions that share the array. */
  private boolean claimRemainder(long entry) {
    return ENTRY.compareAndSet(entries, entryCount, FREE, entry);
  }

  private static long[] copyWithSpareCapacity(long[] source, int count) {
    var copy = new long[count + count / 2 + MIN_SPARE_CAPACITY];
    System.arraycopy(source, 0, copy, 0, count);
    return copy;
  }
}
