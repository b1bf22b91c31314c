package io.towline.metadata.collection;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A sparse array: a 32-way radix trie, ordered by unsigned key.
 *
 * @param <V> the value type
 */
public final class IntTrie<V> implements Iterable<V> {
  /** Receives one key whose values are different objects in two tries. */
  @FunctionalInterface
  public interface DifferenceVisitor<V> {
    void visit(int key, @Nullable V previous, @Nullable V current);
  }

  /** Iterates over the values in order of key. */
  public static final class Cursor<V> implements Iterator<V> {
    private final IntTrie<V> root;
    private int remainingCount;

    /** The leaf of {@code key}. */
    private IntTrie<V> leaf;

    private int key = -1;

    private Cursor(IntTrie<V> root) {
      this.root = root;
      leaf = root;
      remainingCount = root.size;
    }

    /** Returns the key of the value that {@link #next} returned last. */
    public int getKey() {
      return key;
    }

    @Override
    public boolean hasNext() {
      return remainingCount > 0;
    }

    @Override
    public V next() {
      if (remainingCount == 0) {
        throw new NoSuchElementException();
      }
      remainingCount--;
      while (true) {
        key++;
        if (key % WIDTH == 0) {
          findLeaf();
        }
        V value = leaf.getSlot(key & (WIDTH - 1));
        if (value != null) {
          return value;
        }
      }
    }

    /** Advances {@code key} over absent subtrees, to the first key of a leaf. */
    private void findLeaf() {
      leaf = root;
      while (leaf.shift > 0) {
        IntTrie<V> child = leaf.getSlot(leaf.getIndex(key));
        if (child == null) {
          key = ((key >>> leaf.shift) + 1) << leaf.shift;
        }
        leaf = child == null ? root : child;
      }
    }
  }

  private static final int BITS = 5;
  private static final int WIDTH = 1 << BITS;
  private static final @Nullable Object[] NO_SLOTS = {};
  private static final IntTrie<?> EMPTY = new IntTrie<>(null, 0, NO_SLOTS, 0);

  private final @Nullable Owner owner;
  private final int shift;

  /** Values if {@code shift} is 0, else child tries. It grows on demand: most topics are tiny. */
  private @Nullable Object[] slots;

  private int size;

  private IntTrie(@Nullable Owner owner, int shift, @Nullable Object[] slots, int size) {
    this.owner = owner;
    this.shift = shift;
    this.slots = slots;
    this.size = size;
  }

  @SuppressWarnings("unchecked") // It has no value of any type.
  public static <V> IntTrie<V> createEmpty() {
    return (IntTrie<V>) EMPTY;
  }

  public int size() {
    return size;
  }

  public @Nullable V get(int key) {
    if (!covers(key)) {
      return null;
    }
    IntTrie<V> node = this;
    while (node != null && node.shift > 0) {
      node = node.getSlot(node.getIndex(key));
    }
    return node == null ? null : node.getSlot(node.getIndex(key));
  }

  /** Returns a trie in which {@code key} has {@code value}, or is absent if that is null. */
  public IntTrie<V> with(int key, @Nullable V value) {
    return with(new Owner(), key, value);
  }

  /** Like {@link #with(int, Object)}, but reuses the nodes of {@code editor}. */
  public IntTrie<V> with(Owner editor, int key, @Nullable V value) {
    IntTrie<V> root = this;
    while (!root.covers(key)) {
      root = root.addLevel(editor);
    }
    return root.update(editor, key, value);
  }

  /** Visits the keys that differ from {@code previous}, in order, skipping shared subtrees. */
  public void compareWith(IntTrie<V> previous, DifferenceVisitor<V> visitor) {
    IntTrie<V> current = this;
    while (current.shift < previous.shift) {
      current = current.addLevel(null);
    }
    while (previous.shift < current.shift) {
      previous = previous.addLevel(null);
    }
    compareNodes(previous, current, current.shift, 0, visitor);
  }

  public Stream<V> streamValues() {
    return StreamSupport.stream(
        Spliterators.spliterator(iterator(), size, Spliterator.ORDERED), false);
  }

  @Override
  public Cursor<V> iterator() {
    return new Cursor<>(this);
  }

  private boolean covers(int key) {
    return (key >>> shift) >>> BITS == 0;
  }

  private int getIndex(int key) {
    return (key >>> shift) & (WIDTH - 1);
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // shift decides the slot type.
  private <T> @Nullable T getSlot(int index) {
    return index < slots.length ? (T) slots[index] : null;
  }

  private IntTrie<V> addLevel(@Nullable Owner editor) {
    return new IntTrie<>(editor, shift + BITS, size == 0 ? NO_SLOTS : new Object[] {this}, size);
  }

  private IntTrie<V> update(Owner editor, int key, @Nullable V value) {
    IntTrie<V> node = owner == editor ? this : new IntTrie<>(editor, shift, slots.clone(), size);
    int index = getIndex(key);
    if (index >= node.slots.length) {
      node.slots = Arrays.copyOf(node.slots, Math.max(1, Integer.highestOneBit(index) * 2));
    }
    if (shift == 0) {
      node.size += (value == null ? 0 : 1) - (node.slots[index] == null ? 0 : 1);
      node.slots[index] = value;
      return node;
    }
    IntTrie<V> child = node.getSlot(index);
    if (child == null) {
      child = new IntTrie<>(editor, shift - BITS, NO_SLOTS, 0);
    }
    int previousChildSize = child.size;
    child = child.update(editor, key, value);
    node.size += child.size - previousChildSize;
    node.slots[index] = child.size == 0 ? null : child;
    return node;
  }

  @SuppressWarnings("ReferenceEquality") // Shared values are recognized by identity.
  private static <V> void compareNodes(
      @Nullable IntTrie<V> previous,
      @Nullable IntTrie<V> current,
      int shift,
      int keyPrefix,
      DifferenceVisitor<V> visitor) {
    if (previous == current) {
      return;
    }
    for (int index = 0; index < WIDTH; index++) {
      if (shift > 0) {
        IntTrie<V> previousChild = previous == null ? null : previous.getSlot(index);
        IntTrie<V> currentChild = current == null ? null : current.getSlot(index);
        compareNodes(
            previousChild, currentChild, shift - BITS, keyPrefix | index << shift, visitor);
        continue;
      }
      V previousValue = previous == null ? null : previous.getSlot(index);
      V currentValue = current == null ? null : current.getSlot(index);
      if (previousValue != currentValue) {
        visitor.visit(keyPrefix | index, previousValue, currentValue);
      }
    }
  }
}
