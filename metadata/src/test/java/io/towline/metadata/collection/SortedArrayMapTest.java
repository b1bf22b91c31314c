package io.towline.metadata.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SortedArrayMapTest {
  @Test
  void agreesWithATreeMapAndKeepsEarlierVersions() {
    var random = new SplittableRandom(1);
    var expected = new TreeMap<String, Integer>();
    SortedArrayMap<Integer> map = SortedArrayMap.copyOf(expected);
    for (int step = 0; step < 2_000; step++) {
      String key = "key-" + random.nextInt(30);
      Integer value = random.nextBoolean() ? null : step;
      SortedArrayMap<Integer> next = map.with(key, value);
      assertThat(List.copyOf(map.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));

      assertThat(next.equals(map)).isEqualTo(Objects.equals(value, expected.get(key)));
      map = next;
      expected.compute(key, (_, _) -> value);
      assertThat(map.get(key)).isEqualTo(value);
      assertThat(map.containsKey(key)).isEqualTo(value != null);
      assertThat(map).isEqualTo(expected).hasSameHashCodeAs(expected);
      assertThat(map.headMap(key)).isEqualTo(expected.headMap(key));
      assertThat(map.tailMap(key)).isEqualTo(expected.tailMap(key));
    }
  }
}
