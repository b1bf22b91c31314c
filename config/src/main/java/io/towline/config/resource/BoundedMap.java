package io.towline.config.resource;

import java.util.LinkedHashMap;
import java.util.SequencedCollection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A map of at most {@code maxSize} entries, which evicts the least recently written one. Reads do
 * not change the order. Not thread-safe.
 */
public final class BoundedMap<K, V> {
  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>();
  private final int maxSize;

  public BoundedMap(int maxSize) {
    this.maxSize = maxSize;
  }

  public @Nullable V get(K key) {
    return entries.get(key);
  }

  public V getOrDefault(K key, V defaultValue) {
    return entries.getOrDefault(key, defaultValue);
  }

  /** Makes {@code key} the latest entry, and returns the value that this evicts, if any. */
  public @Nullable V putAndEvict(K key, V value) {
    entries.putLast(key, value);
    return evictExcess();
  }

  /** Returns the value of {@code key}. An existing entry keeps its position in the order. */
  public V computeIfAbsent(K key, Function<K, V> factory) {
    V value = entries.computeIfAbsent(key, factory);
    evictExcess();
    return value;
  }

  public void remove(K key) {
    entries.remove(key);
  }

  /** Returns a view that supports removal, with the least recently written value first. */
  public SequencedCollection<V> getValues() {
    return entries.sequencedValues();
  }

  private @Nullable V evictExcess() {
    return entries.size() > maxSize ? entries.sequencedValues().removeFirst() : null;
  }
}
