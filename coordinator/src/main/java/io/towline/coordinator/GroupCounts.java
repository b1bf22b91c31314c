package io.towline.coordinator;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The groups and committed offsets of one coordinator, for metrics. */
public record GroupCounts(Map<Category, Long> groupCounts, long offsetCount) {
  /** A group's type and state, as ListGroups names them. */
  public record Category(String type, String state) {}

  static GroupCounts countGroups(List<GroupShard> shards) {
    return new GroupCounts(
        shards.stream()
            .flatMap(shard -> shard.listGroups().stream())
            .collect(
                Collectors.groupingBy(
                    group -> new Category(group.groupType(), group.groupState()),
                    Collectors.counting())),
        shards.stream().mapToLong(shard -> shard.getCommittedOffsets().countOffsets()).sum());
  }
}
