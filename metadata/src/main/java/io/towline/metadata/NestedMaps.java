package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.metadata.collection.SortedArrayMap;
import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Updates of a trie whose values are small immutable maps. */
final class NestedMaps {
  private NestedMaps() {}

  /** Sets {@code innerKey}, or removes it if {@code value} is null. Empty maps are removed. */
  static <K, V> HashTrie<K, SortedMap<String, V>> update(
      HashTrie<K, SortedMap<String, V>> maps, K outerKey, String innerKey, @Nullable V value) {
    SortedMap<String, V> inner =
        SortedArrayMap.copyOf(maps.getOrDefault(outerKey, Collections.emptySortedMap()))
            .with(innerKey, value);
    return maps.with(outerKey, inner.isEmpty() ? null : inner);
  }
}
