package io.towline.coordinator.streams;

import io.towline.coordinator.record.StreamsMemberValue;
import io.towline.coordinator.record.StreamsMemberValueBuilder;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.HeartbeatOrder;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.Timers;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponse;
import io.towline.protocol.message.streams.TaskOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One member of a streams group: a thread of an application instance. */
final class StreamsMember implements MemberIndex.Member {
  static final StreamsMemberValue NO_DESCRIPTION =
      new StreamsMemberValueBuilder().setInstanceId(null).setRackId(null).build();

  final HeartbeatOrder heartbeatOrder = new HeartbeatOrder();
  final HeldTasks tasks;
  final Timers.Timer sessionTimer;
  final Timers.Timer rebalanceTimer;
  String id;
  StreamsMemberValue description = NO_DESCRIPTION;
  SortedMap<StreamsTask, StreamsTask.Role> target = new TreeMap<>();

  /** The state that its process has on disk. It is not stored. */
  List<TaskOffset> taskOffsets = List.of();

  List<TaskOffset> taskEndOffsets = List.of();

  /** Whether it has shown this coordinator that it lives. */
  boolean hasSentHeartbeat;

  StreamsMember(
      String id,
      Map<StreamsTask, Set<HeldTasks>> holdersByTask,
      Timers timers,
      BiConsumer<StreamsMember, String> evictor) {
    this.id = id;
    tasks = new HeldTasks(holdersByTask, this::getProcessId);
    sessionTimer = timers.createSession(() -> evictor.accept(this, "its session expired"));
    rebalanceTimer =
        timers.createSession(() -> evictor.accept(this, "it did not give up its tasks in time"));
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public @Nullable String getInstanceId() {
    return description.instanceId();
  }

  String getProcessId() {
    return description.processId();
  }

  void resetRebalanceTimer() {
    if (tasks.isRevoking()) {
      rebalanceTimer.restart(description.rebalanceTimeoutMs());
    } else {
      rebalanceTimer.cancel();
    }
  }

  /** Excludes the assigned tasks, which the group counts. */
  long estimateBytes() {
    return estimateBytes(description, taskOffsets, taskEndOffsets);
  }

  static long estimateBytes(
      StreamsMemberValue description, List<TaskOffset> offsets, List<TaskOffset> endOffsets) {
    return GroupMemory.estimateMemberBytes(description.clientId(), description.instanceId())
        + GroupMemory.estimateBytes(
            description.rackId(),
            description.processId(),
            description.userEndpoint() == null ? null : description.userEndpoint().host())
        + description.clientTags().stream()
            .mapToLong(tag -> GroupMemory.estimateBytes(tag.key(), tag.value()))
            .sum()
        + Stream.concat(offsets.stream(), endOffsets.stream())
            .mapToLong(offset -> 2 * GroupMemory.estimateBytes(offset.subtopologyId()))
            .sum();
  }

  StreamsGroupDescribeResponse.Member describe() {
    return new StreamsGroupDescribeResponse.Member(
        id,
        tasks.getEpoch(),
        description.instanceId(),
        description.rackId(),
        description.clientId(),
        description.clientHost(),
        description.topologyEpoch(),
        description.processId(),
        description.userEndpoint(),
        description.clientTags(),
        taskOffsets,
        taskEndOffsets,
        StreamsTask.groupByRole(tasks.listHeldTasks()),
        StreamsTask.groupByRole(target),
        false);
  }
}
