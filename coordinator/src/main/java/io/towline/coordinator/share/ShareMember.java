package io.towline.coordinator.share;

import io.towline.coordinator.record.ShareMemberValue;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.HeartbeatOrder;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.Timers;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One member of a share group. It needs no revocation, so it takes its target at once. */
final class ShareMember implements MemberIndex.Member {
  final HeartbeatOrder heartbeatOrder = new HeartbeatOrder();
  final String id;
  final Timers.Timer sessionTimer;
  ShareMemberValue description = new ShareMemberValue(null, "", "", List.of());
  List<TopicPartitions> target = List.of();
  List<TopicPartitions> assignment = List.of();
  int epoch;
  int previousEpoch = -1;

  ShareMember(String id, Timers timers, Consumer<ShareMember> expiryHandler) {
    this.id = id;
    sessionTimer = timers.createSession(() -> expiryHandler.accept(this));
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public @Nullable String getInstanceId() {
    return null;
  }

  long estimateBytes() {
    return estimateBytes(description)
        + target.stream()
            .mapToLong(topic ->
                GroupMemory.PARTITION_BYTES + 2L * Integer.BYTES * topic.partitions().length)
            .sum();
  }

  static long estimateBytes(ShareMemberValue description) {
    return GroupMemory.estimateMemberBytes(description.clientId(), description.rackId())
        + GroupMemory.estimateBytes(description.subscribedTopicNames().toArray(String[]::new));
  }

  static boolean areEqual(List<TopicPartitions> first, List<TopicPartitions> second) {
    return first.size() == second.size()
        && IntStream.range(0, first.size())
            .allMatch(index ->
                first.get(index).topicId().equals(second.get(index).topicId())
                    && Arrays.equals(
                        first.get(index).partitions(), second.get(index).partitions()));
  }
}
