package io.towline.metadata.collection;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set of {@code long} keys: a B+ tree that takes about 8 bytes a key. Nodes are removed
 * when empty and never merged.
 */
public final class LongTreeSet {
  private static final int NODE_CAPACITY = 64;
  private static final int INITIAL_CAPACITY = 8;

  public static final LongTreeSet EMPTY = new LongTreeSet(null, new long[0], null, 0, 0);

  private final @Nullable Owner owner;

  /** A leaf's keys, or a lower bound for each child. The first child's bound is not used. */
  private long[] keys;

  private LongTreeSet @Nullable [] children;
  private int entryCount;
  private int size;

  private LongTreeSet(
      @Nullable Owner owner,
      long[] keys,
      LongTreeSet @Nullable [] children,
      int entryCount,
      int size) {
    this.owner = owner;
    this.keys = keys;
    this.children = children;
    this.entryCount = entryCount;
    this.size = size;
  }

  public int size() {
    return size;
  }

  /** Returns a set that contains {@code key}, reusing the nodes of {@code editor}. */
  public LongTreeSet with(Owner editor, long key) {
    LongTreeSet root = makeEditable(editor);
    LongTreeSet sibling = root.insert(editor, key);
    if (sibling == null) {
      return root;
    }
    long[] bounds = {root.keys[0], sibling.keys[0]};
    return new LongTreeSet(
        editor, bounds, new LongTreeSet[] {root, sibling}, 2, root.size + sibling.size);
  }

  /** Returns a set that lacks {@code key}, reusing the nodes of {@code editor}. */
  public LongTreeSet without(Owner editor, long key) {
    LongTreeSet node = makeEditable(editor);
    LongTreeSet[] nodeChildren = node.children;
    if (nodeChildren == null) {
      int index = Arrays.binarySearch(keys, 0, entryCount, key);
      if (index >= 0) {
        node.removeEntry(index);
        node.size--;
      }
    } else {
      int index = findChild(key);
      int previousChildSize = nodeChildren[index].size;
      nodeChildren[index] = nodeChildren[index].without(editor, key);
      node.size += nodeChildren[index].size - previousChildSize;
      if (nodeChildren[index].size == 0) {
        node.removeEntry(index);
      }
    }
    return node.size == 0 ? EMPTY : node;
  }

  public long[] toArray() {
    var target = new long[size];
    copyKeys(target, 0);
    return target;
  }

  private void copyKeys(long[] target, int position) {
    if (children == null) {
      System.arraycopy(keys, 0, target, position, entryCount);
      return;
    }
    for (int index = 0; index < entryCount; index++) {
      children[index].copyKeys(target, position);
      position += children[index].size;
    }
  }

  private LongTreeSet makeEditable(Owner editor) {
    if (owner == editor) {
      return this;
    }
    int capacity = Math.min(NODE_CAPACITY, entryCount + INITIAL_CAPACITY);
    return new LongTreeSet(
        editor,
        Arrays.copyOf(keys, capacity),
        children == null ? null : Arrays.copyOf(children, capacity),
        entryCount,
        size);
  }

  private int findChild(long key) {
    int index = search(1, key);
    return index >= 0 ? index : -index - 2;
  }

  private int search(int fromIndex, long key) {
    // Snapshots and new topics add keys in ascending order.
    return entryCount > fromIndex && key > keys[entryCount - 1]
        ? -entryCount - 1
        : Arrays.binarySearch(keys, fromIndex, entryCount, key);
  }

  /** Inserts into this editable node, and returns its new right sibling if it split. */
  private @Nullable LongTreeSet insert(Owner editor, long key) {
    if (children == null) {
      int index = search(0, key);
      if (index >= 0) {
        return null;
      }
      size++;
      return insertEntry(-index - 1, key, null);
    }
    int index = findChild(key);
    LongTreeSet child = children[index].makeEditable(editor);
    children[index] = child;
    int previousChildSize = child.size;
    LongTreeSet sibling = child.insert(editor, key);
    size += child.size - previousChildSize + (sibling == null ? 0 : sibling.size);
    return sibling == null ? null : insertEntry(index + 1, sibling.keys[0], sibling);
  }

  private @Nullable LongTreeSet insertEntry(int index, long key, @Nullable LongTreeSet child) {
    if (entryCount == keys.length) {
      int capacity =
          entryCount < NODE_CAPACITY ? Math.min(NODE_CAPACITY, 2 * entryCount) : entryCount + 1;
      keys = Arrays.copyOf(keys, capacity);
      children = children == null ? null : Arrays.copyOf(children, capacity);
    }
    System.arraycopy(keys, index, keys, index + 1, entryCount - index);
    keys[index] = key;
    if (children != null && child != null) {
      System.arraycopy(children, index, children, index + 1, entryCount - index);
      children[index] = child;
    }
    entryCount++;
    if (entryCount <= NODE_CAPACITY) {
      return null;
    }
    // An append leaves this node full, so that ascending insertion wastes no space.
    return splitAt(index == NODE_CAPACITY ? NODE_CAPACITY : NODE_CAPACITY / 2);
  }

  private LongTreeSet splitAt(int index) {
    int movedCount = entryCount - index;
    int end = entryCount + INITIAL_CAPACITY;
    var sibling =
        new LongTreeSet(owner, Arrays.copyOfRange(keys, index, end), null, movedCount, movedCount);
    if (children != null) {
      sibling.children = Arrays.copyOfRange(children, index, end);
      sibling.size = Arrays.stream(children, index, entryCount).mapToInt(LongTreeSet::size).sum();
      Arrays.fill(children, index, entryCount, EMPTY);
    }
    entryCount = index;
    size -= sibling.size;
    return sibling;
  }

  private void removeEntry(int index) {
    entryCount--;
    System.arraycopy(keys, index + 1, keys, index, entryCount - index);
    if (children != null) {
      System.arraycopy(children, index + 1, children, index, entryCount - index);
      children[entryCount] = EMPTY;
    }
  }
}
