package io.towline.metadata.collection;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map with string keys, for up to some thousand entries. A change copies one or two
 * arrays, where the copy of a tree would allocate a node for each entry.
 */
@SuppressWarnings("JdkObsolete") // The image exposes SortedMap, and no caller navigates it.
public final class SortedArrayMap<V> extends AbstractMap<String, V>
    implements SortedMap<String, V> {
  private final String[] keys;
  private final Object[] values;

  private SortedArrayMap(String[] keys, Object[] values) {
    this.keys = keys;
    this.values = values;
  }

  /** Returns {@code map} itself if it is of this class. Its keys must have the natural order. */
  public static <V> SortedArrayMap<V> copyOf(SortedMap<String, V> map) {
    return map instanceof SortedArrayMap<V> arrayMap
        ? arrayMap
        : new SortedArrayMap<>(map.keySet().toArray(new String[0]), map.values().toArray());
  }

  /** Returns a map in which {@code key} has {@code value}, or is absent if that is null. */
  public SortedArrayMap<V> with(String key, @Nullable V value) {
    int index = Arrays.binarySearch(keys, key);
    if (value == null) {
      return index < 0
          ? this
          : new SortedArrayMap<>(copyWithout(keys, index), copyWithout(values, index));
    }
    if (index < 0) {
      return new SortedArrayMap<>(
          copyWithInsertion(keys, -index - 1, key), copyWithInsertion(values, -index - 1, value));
    }
    Object[] nextValues = values.clone();
    nextValues[index] = value;
    return new SortedArrayMap<>(keys, nextValues);
  }

  @Override
  public int size() {
    return keys.length;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable V get(Object key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? null : getValue(index);
  }

  @Override
  public Set<Map.Entry<String, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return keys.length;
      }

      @Override
      public Iterator<Map.Entry<String, V>> iterator() {
        return IntStream.range(0, keys.length)
            .mapToObj(index -> Map.entry(keys[index], getValue(index)))
            .iterator();
      }
    };
  }

  /** Versions share their elements, so comparing them reads only the arrays. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SortedArrayMap<?> map
        ? Arrays.equals(keys, map.keys) && Arrays.equals(values, map.values)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }

  @Override
  public @Nullable Comparator<? super String> comparator() {
    return null;
  }

  @Override
  public String firstKey() {
    return copyToTree().firstKey();
  }

  @Override
  public String lastKey() {
    return copyToTree().lastKey();
  }

  @Override
  public SortedMap<String, V> subMap(String fromKey, String toKey) {
    return copyToTree().subMap(fromKey, toKey);
  }

  @Override
  public SortedMap<String, V> headMap(String toKey) {
    return copyToTree().headMap(toKey);
  }

  @Override
  public SortedMap<String, V> tailMap(String fromKey) {
    return copyToTree().tailMap(fromKey);
  }

  /** Range queries are rare, so they take linear time. */
  private SortedMap<String, V> copyToTree() {
    return Collections.unmodifiableSortedMap(new TreeMap<>(this));
  }

  @SuppressWarnings("unchecked") // Only values of V are stored.
  private V getValue(int index) {
    return (V) values[index];
  }

  private static <T> T[] copyWithInsertion(T[] source, int index, T element) {
    T[] copy = Arrays.copyOf(source, source.length + 1);
    System.arraycopy(source, index, copy, index + 1, source.length - index);
    copy[index] = element;
    return copy;
  }

  private static <T> T[] copyWithout(T[] source, int index) {
    T[] copy = Arrays.copyOf(source, source.length - 1);
    System.arraycopy(source, index + 1, copy, index, copy.length - index);
    return copy;
  }
}
