package io.towline.metadata.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares each collection with the JDK's under random edits, and checks that old versions last.
 */
class CollectionModelTest {
  /** A key with few hash codes, so that chains and deep branches occur. */
  private record WeakKey(int value) {
    @Override
    public int hashCode() {
      return (value % 97) << 24;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100, 5_000, Integer.MAX_VALUE})
  void intTrieKeepsEveryVersionAndFindsDifferences(int keyBound) {
    var random = new Random(keyBound);
    IntTrie<Integer> trie = IntTrie.createEmpty();
    var model = new TreeMap<Integer, Integer>(Integer::compareUnsigned);
    Map<IntTrie<Integer>, SortedMap<Integer, Integer>> versions = new LinkedHashMap<>();
    for (int round = 0; round < 30; round++) {
      var owner = new Owner();
      for (int step = 0; step < 200; step++) {
        int key =
            random.nextInt(50) == 0 && round > 20
                ? -random.nextInt(keyBound)
                : random.nextInt(keyBound);
        Integer value = random.nextInt(3) == 0 ? null : Integer.valueOf(random.nextInt(100));
        trie = trie.with(owner, key, value);
        model.compute(key, (_, _) -> value);
      }
      versions.put(trie, new TreeMap<>(model));
    }

    IntTrie<Integer> latest = trie;
    versions.forEach((version, expected) -> {
      assertThat(version.size()).isEqualTo(expected.size());
      assertThat(version.streamKeys().boxed().toList()).isEqualTo(List.copyOf(expected.keySet()));
      assertThat(version).containsExactlyElementsOf(expected.values());
      var patched = new TreeMap<>(expected);
      latest.compareWith(
          version,
          (key, previous, current) -> {
            assertThat(previous).isEqualTo(expected.get(key)).isNotEqualTo(current);
            patched.compute(key, (_, _) -> current);
          });
      assertThat(patched).isEqualTo(model);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 300, 30_000})
  void longTreeSetKeepsEveryVersion(int keyBound) {
    var random = new Random(keyBound);
    LongTreeSet set = LongTreeSet.EMPTY;
    var model = new TreeSet<Long>();
    Map<LongTreeSet, long[]> versions = new LinkedHashMap<>();
    for (int round = 0; round < 60; round++) {
      var owner = new Owner();
      boolean isRun = random.nextBoolean();
      boolean adds = random.nextInt(5) < 3;
      long start = random.nextInt(keyBound);
      for (int step = random.nextInt(keyBound); step >= 0; step--) {
        long key = isRun ? start++ % keyBound : random.nextInt(keyBound);
        set = adds ? set.with(owner, key) : set.without(owner, key);
        var _ = adds ? model.add(key) : model.remove(key);
      }
      versions.put(set, model.stream().mapToLong(Long::longValue).toArray());
    }

    versions.forEach((version, expected) -> assertThat(version.toArray()).isEqualTo(expected));
  }

  @Test
  void hashTrieKeepsEveryVersionAndFindsChangedKeys() {
    var random = new Random(1);
    HashTrie<Object, Integer> trie = HashTrie.createEmpty();
    var model = new HashMap<Object, Integer>();
    List<Map.Entry<HashTrie<Object, Integer>, Map<Object, Integer>>> versions = new ArrayList<>();
    for (int step = 0; step < 10_000; step++) {
      Object key =
          random.nextBoolean() ? new WeakKey(random.nextInt(300)) : "key" + random.nextInt(300);
      Integer value = random.nextBoolean() ? null : Integer.valueOf(random.nextInt(3));
      trie = trie.with(key, value);
      model.compute(key, (_, _) -> value);
      if (step % 200 == 0) {
        versions.add(Map.entry(trie, Map.copyOf(model)));
      }
    }

    for (var version : versions) {
      assertThat(new HashMap<>(version.getKey())).isEqualTo(version.getValue());
      assertThat(version.getKey().size()).isEqualTo(version.getValue().size());
      Set<Object> expectedKeys = new HashSet<>(model.keySet());
      expectedKeys.addAll(version.getValue().keySet());
      expectedKeys.removeIf(key -> Objects.equals(model.get(key), version.getValue().get(key)));
      assertThat(trie.findChangedKeys(version.getKey())).isEqualTo(expectedKeys);
    }
  }
}
