package io.towline.metadata.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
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
      IntTrie.Cursor<Integer> cursor = version.iterator();
      expected.forEach((key, value) -> {
        assertThat(cursor.next()).isEqualTo(value);
        assertThat(cursor.getKey()).isEqualTo(key);
      });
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
  @ValueSource(ints = {10, 300, 10_000})
  void keyIndexKeepsEveryVersionAlsoWhenVersionsBranch(int keyBound) {
    var random = new Random(keyBound);
    List<Map.Entry<KeyIndex, Set<Long>>> versions = new ArrayList<>();
    versions.add(Map.entry(KeyIndex.EMPTY, Set.of()));
    for (int round = 0; round < 100; round++) {
      var base = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(3)));
      KeyIndex index = base.getKey();
      var model = new TreeSet<>(base.getValue());
      var owner = new Owner();
      boolean adds = random.nextInt(5) < 3;
      for (int step = random.nextInt(2 * keyBound); step >= 0; step--) {
        long key = random.nextInt(keyBound);
        if (adds && model.add(key)) {
          index = index.add(owner, key);
        } else if (!adds && model.remove(key)) {
          index = index.remove(owner, round, keys -> retainKeys(keys, model));
        }
      }
      versions.add(Map.entry(index, model));
    }

    for (var version : versions) {
      Set<Long> expected = version.getValue();
      assertThat(version.getKey().size()).isEqualTo(expected.size());
      assertThat(version.getKey().toArray(keys -> retainKeys(keys, expected)))
          .isEqualTo(expected.stream().mapToLong(Long::longValue).toArray());
    }
  }

  @Test
  void hashTrieKeepsEveryVersionAndFindsChangedKeys() {
    var random = new Random(1);
    HashTrie<Object, Integer> trie = HashTrie.createEmpty();
    var model = new HashMap<Object, Integer>();
    List<Map.Entry<HashTrie<Object, Integer>, Map<Object, Integer>>> versions = new ArrayList<>();
    var owner = new Owner();
    for (int step = 0; step < 10_000; step++) {
      Object key =
          random.nextBoolean() ? new WeakKey(random.nextInt(300)) : "key" + random.nextInt(300);
      Integer value = random.nextBoolean() ? null : Integer.valueOf(random.nextInt(3));
      trie = step % 7 == 0 ? trie.with(key, value) : trie.with(owner, key, value);
      model.compute(key, (_, _) -> value);
      if (step % 200 == 0) {
        versions.add(Map.entry(trie, Map.copyOf(model)));
        owner = new Owner();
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

  private static long[] retainKeys(long[] keys, Set<Long> members) {
    return Arrays.stream(keys).filter(members::contains).toArray();
  }
}
