package io.towline.coordinator.record;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The values that open transactions have written. Of two committed values of a key, the one that
 * was written later wins, whatever the order of the markers, because compaction keeps that one.
 *
 * @param <K> the key
 * @param <V> the value
 */
public final class PendingWrites<K, V> {
  /** For each key, the values by producer id in the order of the log. */
  private final Map<K, LinkedHashMap<Long, V>> valuesByKey = new LinkedHashMap<>();

  private final Map<Long, Set<K>> keysByProducerId = new HashMap<>();

  /** Receives one pending value. */
  public interface Visitor<K, V> {
    void visitWrite(long producerId, K key, V value);
  }

  public void addWrite(long producerId, K key, V value) {
    valuesByKey.computeIfAbsent(key, _ -> new LinkedHashMap<>()).putLast(producerId, value);
    keysByProducerId.computeIfAbsent(producerId, _ -> new LinkedHashSet<>()).add(key);
  }

  /** Returns a view of the keys whose value a marker can still change. */
  public Set<K> getKeys() {
    return valuesByKey.keySet();
  }

  public Optional<V> findLatest(K key) {
    return Optional.ofNullable(valuesByKey.get(key)).map(values -> values.lastEntry().getValue());
  }

  /** Drops the values of {@code key}, which a write outside a transaction has superseded. */
  public void removeKey(K key) {
    valuesByKey.remove(key);
  }

  /**
   * Ends the transaction of {@code producerId}, and passes the values that take effect to {@code
   * action}.
   */
  public void endTransaction(long producerId, boolean isCommit, BiConsumer<K, V> action) {
    for (K key : keysByProducerId.getOrDefault(producerId, Set.of())) {
      LinkedHashMap<Long, V> values = valuesByKey.get(key);
      V value = values == null ? null : values.get(producerId);
      if (values == null || value == null) {
        continue;
      }
      while (isCommit && values.firstEntry().getKey() != producerId) {
        values.pollFirstEntry();
      }
      values.remove(producerId);
      if (values.isEmpty()) {
        valuesByKey.remove(key);
      }
      if (isCommit) {
        action.accept(key, value);
      }
    }
    keysByProducerId.remove(producerId);
  }

  public void visitWritesOf(long producerId, BiConsumer<K, V> visitor) {
    for (K key : keysByProducerId.getOrDefault(producerId, Set.of())) {
      LinkedHashMap<Long, V> values = valuesByKey.get(key);
      V value = values == null ? null : values.get(producerId);
      if (value != null) {
        visitor.accept(key, value);
      }
    }
  }

  /** Visits all values; those of one key in the order of the log. */
  public void forEach(Visitor<K, V> visitor) {
    valuesByKey.forEach((key, values) ->
        values.forEach((producerId, value) -> visitor.visitWrite(producerId, key, value)));
  }
}
