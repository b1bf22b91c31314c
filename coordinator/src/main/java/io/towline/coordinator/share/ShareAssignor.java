package io.towline.coordinator.share;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Deals a topic's partitions to its subscribers in turn, until each partition has a member and each
 * member has a partition. With more members than partitions, a join changes no other assignment.
 */
final class ShareAssignor {
  /** The name of stock's only assignor. */
  static final String NAME = "simple";

  private final Map<ShareMember, List<TopicPartitions>> targets = new HashMap<>();

  /** Rotates the members that get one partition more than others. */
  private int firstMemberIndex;

  void assignTopic(Uuid topicId, int[] partitions, List<ShareMember> subscribers) {
    int memberCount = subscribers.size();
    for (int position = 0; position < memberCount && partitions.length > 0; position++) {
      int[] assigned =
          IntStream.iterate(
                  position % partitions.length,
                  index -> index < partitions.length,
                  index -> index + memberCount)
              .map(index -> partitions[index])
              .toArray();
      ShareMember member = subscribers.get((firstMemberIndex + position) % memberCount);
      targets
          .computeIfAbsent(member, _ -> new ArrayList<>())
          .add(new TopicPartitions(topicId, assigned));
    }
    if (partitions.length > memberCount) {
      firstMemberIndex += partitions.length;
    }
  }

  List<TopicPartitions> getTarget(ShareMember member) {
    return targets.getOrDefault(member, List.of());
  }
}
