package io.towline.coordinator;

import io.towline.protocol.message.group.OffsetFetchResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A group's committed offsets, for monitoring. */
public record GroupOffsets(String groupId, List<OffsetFetchResponse.Topic> topics) {
  /**
   * Consecutive groups in order of id.
   *
   * @param isLast whether no group follows
   */
  public record Page(List<GroupOffsets> groups, boolean isLast) {}

  /** Returns the groups from {@code firstGroupId} on, until they have {@code maxOffsetCount}. */
  static Page readPage(List<GroupShard> shards, String firstGroupId, int maxOffsetCount) {
    var shardsByGroupId = new TreeMap<String, GroupShard>();
    for (GroupShard shard : shards) {
      for (String groupId : shard.getCommittedOffsets().getGroupIds()) {
        if (groupId.compareTo(firstGroupId) >= 0) {
          shardsByGroupId.put(groupId, shard);
          // Each group has an offset, so one more group than that shows whether a page follows.
          if (shardsByGroupId.size() > maxOffsetCount + 1) {
            shardsByGroupId.pollLastEntry();
          }
        }
      }
    }
    var groups = new ArrayList<GroupOffsets>();
    int offsetCount = 0;
    while (!shardsByGroupId.isEmpty() && offsetCount < maxOffsetCount) {
      var entry = shardsByGroupId.pollFirstEntry();
      CommittedOffsets offsets = entry.getValue().getCommittedOffsets();
      var topics =
          offsets.fetch(
              entry.getKey(), offsets.listPartitions(entry.getKey()), /* requiresStable= */ false);
      groups.add(new GroupOffsets(entry.getKey(), topics));
      offsetCount +=
          Math.max(1, topics.stream().mapToInt(topic -> topic.partitions().size()).sum());
    }
    return new Page(groups, shardsByGroupId.isEmpty());
  }
}
