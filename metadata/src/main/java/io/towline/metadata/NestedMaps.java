package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Updates of a trie whose values are small immutable maps. */
final class NestedMaps {
  private NestedMaps() {}

  /** Sets {@code innerKey}, or removes it if {@code value} is null. Empty maps are removed. */
  static <K, V> HashTrie<K, SortedMap<String, V>> update(
      HashTrie<K, SortedMap<String, V>> maps, K outerKey, String innerKey, @Nullable V value) {
    var inner = new TreeMap<>(maps.getOrDefault(outerKey, Collections.emptySortedMap()));
    if (value == null) {
      inner.remove(innerKey);
    } else {
      inner.put(innerKey, value);
    }
    return maps.with(outerKey, inner.isEmpty() ? null : Collections.unmodifiableSortedMap(inner));
  }
}
