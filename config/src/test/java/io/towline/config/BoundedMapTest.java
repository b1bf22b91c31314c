package io.towline.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.resource.BoundedMap;
import org.junit.jupiter.api.Test;

class BoundedMapTest {
  private final BoundedMap<String, Integer> map = new BoundedMap<>(2);

  @Test
  void evictsTheLeastRecentlyWrittenEntry() {
    assertThat(map.putAndEvict("a", 1)).isNull();
    assertThat(map.putAndEvict("b", 2)).isNull();
    assertThat(map.putAndEvict("a", 3)).isNull();
    assertThat(map.get("b")).isEqualTo(2);

    assertThat(map.putAndEvict("c", 4)).isEqualTo(2);
    assertThat(map.getValues()).containsExactly(3, 4);
  }

  @Test
  void keepsTheValueAndPositionOfAnExistingKeyInComputeIfAbsent() {
    map.computeIfAbsent("a", _ -> 1);
    map.computeIfAbsent("b", _ -> 2);
    assertThat(map.computeIfAbsent("a", _ -> 3)).isOne();

    map.computeIfAbsent("c", _ -> 4);
    assertThat(map.getValues()).containsExactly(2, 4);
  }
}
