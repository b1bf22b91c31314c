package io.towline.coordinator.shard;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The strategies that compute a group's target assignment. */
public enum Assignor {
  /** Balances the partition counts and moves as few partitions as it can. */
  UNIFORM,

  /**
   * Gives each subscriber a contiguous range of each topic, so that equal indexes stay together.
   */
  RANGE;

  /** Parses the value of {@code group.consumer.assignors}. */
  public static List<Assignor> parseNames(List<String> entries) {
    // Stock also accepts the class name of a built-in assignor, and 3.9 only that.
    List<String> names =
        entries.stream()
            .map(entry ->
                switch (entry) {
                  case "org.apache.kafka.coordinator.group.assignor.UniformAssignor" -> "uniform";
                  case "org.apache.kafka.coordinator.group.assignor.RangeAssignor" -> "range";
                  default -> entry;
                })
            .toList();
    if (names.isEmpty() || !Set.of("uniform", "range").containsAll(names)) {
      throw new IllegalArgumentException(
          "expected uniform, range or both; custom assignors are not supported");
    }
    return names.stream().map(name -> valueOf(name.toUpperCase(Locale.ROOT))).toList();
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
