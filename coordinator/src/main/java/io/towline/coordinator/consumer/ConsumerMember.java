package io.towline.coordinator.consumer;

import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.HeartbeatOrder;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.Timers;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A member of a KIP-848 group. */
final class ConsumerMember implements MemberIndex.Member {
  static final MemberValue NO_DESCRIPTION =
      new MemberValue(null, null, "", "", List.of(), "", -1, null, null);

  final MemberAssignment assignment;
  final Timers.Timer sessionTimer;

  /** Runs while the group waits for the member to give up partitions, or to rejoin. */
  final Timers.Timer rebalanceTimer;

  /** Whether a classic member was told to rejoin and has not done so yet. */
  boolean isRejoinRequested;

  /** Whether this load has served a ConsumerGroupHeartbeat of the member. */
  boolean hasSentHeartbeat;

  final HeartbeatOrder heartbeatOrder = new HeartbeatOrder();

  String id;
  MemberValue description = NO_DESCRIPTION;
  SortedSet<PartitionKey> target = new TreeSet<>();

  ConsumerMember(
      String id,
      MemberAssignment assignment,
      Timers timers,
      BiConsumer<ConsumerMember, String> expiryHandler) {
    this.id = id;
    this.assignment = assignment;
    sessionTimer = timers.createSession(() -> expiryHandler.accept(this, "its session expired"));
    rebalanceTimer =
        timers.createSession(() -> expiryHandler.accept(this, "it did not rebalance in time"));
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public @Nullable String getInstanceId() {
    return description.instanceId();
  }

  /** Restarts the rebalance timer if the member has partitions to give up, and else stops it. */
  void resetRebalanceTimer() {
    rebalanceTimer.cancel();
    if (assignment.isRevoking()) {
      rebalanceTimer.restart(description.rebalanceTimeoutMs());
    }
  }

  /** Returns the subscribed regular expression, which is empty if there is none. */
  String getRegex() {
    return Objects.requireNonNullElse(description.subscribedTopicRegex(), "");
  }

  boolean isClassic() {
    return description.classic() != null;
  }

  ConsumerGroupDescribeResponse.Member describe(MetadataView metadata) {
    return new ConsumerGroupDescribeResponse.Member(
        id,
        description.instanceId(),
        description.rackId(),
        assignment.getEpoch(),
        description.clientId(),
        description.clientHost(),
        description.subscribedTopicNames(),
        getRegex(),
        describePartitions(assignment.listHeld(), metadata),
        describePartitions(target, metadata),
        (byte) (isClassic() ? 0 : 1));
  }

  /** Adds the names of the topics, and leaves out those that were deleted. */
  static ConsumerGroupDescribeResponse.Assignment describePartitions(
      Set<PartitionKey> partitions, MetadataView metadata) {
    var topics = new ArrayList<ConsumerGroupDescribeResponse.Topic>();
    for (TopicPartitions entry : PartitionSets.groupByTopic(partitions)) {
      Topic topic = metadata.getTopic(entry.topicId());
      if (topic != null) {
        topics.add(
            new ConsumerGroupDescribeResponse.Topic(
                entry.topicId(), topic.name(), entry.partitions()));
      }
    }
    return new ConsumerGroupDescribeResponse.Assignment(topics);
  }

  long estimateBytes() {
    return ConsumerHeartbeats.estimateBytes(description) + GroupMemory.estimateBytes(id);
  }
}
