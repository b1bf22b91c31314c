package io.towline.metadata.collection;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable hash array mapped trie. Iteration order depends only on the keys' hash codes and,
 * among equal hash codes, on insertion order.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public final class HashTrie<K, V> extends AbstractMap<K, V> {
  private static final int BITS = 5;
  private static final HashTrie<?, ?> EMPTY = new HashTrie<>(null, 0);

  private sealed interface Node<K, V> {}

  /** An entry, chained with the others of the same hash code. */
  private record Leaf<K, V>(int hash, K key, V value, @Nullable Leaf<K, V> next)
      implements Node<K, V> {}

  /** One child for each bit that is set in {@code bitmap}. Only its owner replaces a child. */
  private record Branch<K, V>(Owner owner, int bitmap, Node<K, V>[] children)
      implements Node<K, V> {
    int getIndex(int bit) {
      return Integer.bitCount(bitmap & (bit - 1));
    }

    @Nullable Node<K, V> getChild(int bit) {
      return (bitmap & bit) == 0 ? null : children[getIndex(bit)];
    }
  }

  private final @Nullable Node<K, V> root;
  private final int size;

  private HashTrie(@Nullable Node<K, V> root, int size) {
    this.root = root;
    this.size = size;
  }

  @SuppressWarnings("unchecked") // It has no entry of any type.
  public static <K, V> HashTrie<K, V> createEmpty() {
    return (HashTrie<K, V>) EMPTY;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable V get(Object key) {
    int hash = key.hashCode();
    Node<K, V> node = root;
    for (int shift = 0; node instanceof Branch<K, V> branch; shift += BITS) {
      node = branch.getChild(getBit(hash, shift));
    }
    for (var leaf = (Leaf<K, V>) node; leaf != null; leaf = leaf.next()) {
      if (leaf.hash() == hash && leaf.key().equals(key)) {
        return leaf.value();
      }
    }
    return null;
  }

  /** Returns a map in which {@code key} has {@code value}, or is absent if that is null. */
  public HashTrie<K, V> with(K key, @Nullable V value) {
    return with(new Owner(), key, value);
  }

  /** Like {@link #with(Object, Object)}, but reuses the nodes of {@code editor}. */
  public HashTrie<K, V> with(Owner editor, K key, @Nullable V value) {
    V previous = get(key);
    if (Objects.equals(previous, value)) {
      return this;
    }
    int sizeChange = (value == null ? 0 : 1) - (previous == null ? 0 : 1);
    return new HashTrie<>(update(editor, root, 0, key.hashCode(), key, value), size + sizeChange);
  }

  /** Returns the keys whose values differ from those in {@code previous}, skipping shared nodes. */
  public Set<K> findChangedKeys(HashTrie<K, V> previous) {
    Set<K> keys = new LinkedHashSet<>();
    collectUnsharedKeys(previous.root, root, keys);
    keys.removeIf(key -> Objects.equals(previous.get(key), get(key)));
    return keys;
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    visitLeaves(root, leaf -> action.accept(leaf.key(), leaf.value()));
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<K, V>> iterator() {
        List<Map.Entry<K, V>> entries = new ArrayList<>(size);
        visitLeaves(root, leaf -> entries.add(Map.entry(leaf.key(), leaf.value())));
        return Collections.unmodifiableList(entries).iterator();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  private static int getBit(int hash, int shift) {
    return 1 << ((hash >>> shift) & ((1 << BITS) - 1));
  }

  private static <K, V> @Nullable Node<K, V> update(
      Owner editor, @Nullable Node<K, V> node, int shift, int hash, K key, @Nullable V value) {
    if (node instanceof Branch<K, V> branch) {
      int bit = getBit(hash, shift);
      Node<K, V> child = update(editor, branch.getChild(bit), shift + BITS, hash, key, value);
      return replaceChild(editor, branch, bit, child);
    }
    var leaf = (Leaf<K, V>) node;
    if (leaf == null || leaf.hash() == hash) {
      return updateChain(leaf, hash, key, value);
    }
    var parent = new Branch<>(editor, getBit(leaf.hash(), shift), createArray(leaf));
    return update(editor, parent, shift, hash, key, value);
  }

  private static <K, V> @Nullable Leaf<K, V> updateChain(
      @Nullable Leaf<K, V> chain, int hash, K key, @Nullable V value) {
    Leaf<K, V> result = value == null ? null : new Leaf<>(hash, key, value, null);
    for (Leaf<K, V> leaf = chain; leaf != null; leaf = leaf.next()) {
      if (!leaf.key().equals(key)) {
        result = new Leaf<>(hash, leaf.key(), leaf.value(), result);
      }
    }
    return result;
  }

  private static <K, V> @Nullable Node<K, V> replaceChild(
      Owner editor, Branch<K, V> branch, int bit, @Nullable Node<K, V> child) {
    Node<K, V>[] source = branch.children();
    int bitmap = child == null ? branch.bitmap() & ~bit : branch.bitmap() | bit;
    int index = branch.getIndex(bit);
    if (branch.owner() == editor && bitmap == branch.bitmap() && child != null) {
      source[index] = child;
      return branch;
    }
    Node<K, V>[] target = Arrays.copyOf(source, Integer.bitCount(bitmap));
    int tailCount = target.length - index - (child == null ? 0 : 1);
    System.arraycopy(
        source, source.length - tailCount, target, target.length - tailCount, tailCount);
    if (child != null) {
      target[index] = child;
    }
    return bitmap == 0 ? null : new Branch<>(editor, bitmap, target);
  }

  @SuppressWarnings("unchecked") // Java cannot create an array of a generic type.
  private static <K, V> Node<K, V>[] createArray(Node<K, V> node) {
    return (Node<K, V>[]) new Node<?, ?>[] {node};
  }

  private static <K, V> void visitLeaves(@Nullable Node<K, V> node, Consumer<Leaf<K, V>> visitor) {
    if (node instanceof Branch<K, V> branch) {
      for (Node<K, V> child : branch.children()) {
        visitLeaves(child, visitor);
      }
      return;
    }
    for (var leaf = (Leaf<K, V>) node; leaf != null; leaf = leaf.next()) {
      visitor.accept(leaf);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Shared nodes are recognized by identity.
  private static <K, V> void collectUnsharedKeys(
      @Nullable Node<K, V> previous, @Nullable Node<K, V> current, Set<K> keys) {
    if (previous == current) {
      return;
    }
    if (previous instanceof Branch<K, V> left && current instanceof Branch<K, V> right) {
      for (int bits = left.bitmap() | right.bitmap(); bits != 0; bits &= bits - 1) {
        int bit = Integer.lowestOneBit(bits);
        collectUnsharedKeys(left.getChild(bit), right.getChild(bit), keys);
      }
      return;
    }
    visitLeaves(previous, leaf -> keys.add(leaf.key()));
    visitLeaves(current, leaf -> keys.add(leaf.key()));
  }
}
