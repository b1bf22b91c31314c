package io.towline.coordinator.consumer;

import static io.towline.protocol.ApiException.requireValidRequest;
import static io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest.JOIN_EPOCH;
import static io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest.LEAVE_EPOCH;
import static io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest.STATIC_LEAVE_EPOCH;

import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.shard.Assignor;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponseBuilder;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Serves ConsumerGroupHeartbeat, the one request of a KIP-848 member. */
public final class ConsumerHeartbeats {
  /** A member that waits for another's partitions asks this often, which shortens the handover. */
  private static final int RECONCILING_INTERVAL_MS = 250;

  /** All members ask this often while the next target is due. */
  private static final int ASSIGNING_INTERVAL_MS = 1_000;

  private ConsumerHeartbeats() {}

  /** Refuses a request that is invalid in any state of the group. */
  public static void validate(
      ShardContext context, ConsumerGroupHeartbeatRequest request, GroupClient client) {
    int epoch = request.memberEpoch();
    requireValidRequest(!request.groupId().isBlank(), "GroupId must not be empty");
    requireValidRequest(
        !request.memberId().isBlank() || (client.version() == 0 && epoch == JOIN_EPOCH),
        "MemberId must not be empty");
    requireValidRequest(
        request.instanceId() == null || !request.instanceId().isBlank(),
        "InstanceId must not be empty");
    requireValidRequest(
        request.rackId() == null || !request.rackId().isBlank(), "RackId must not be empty");
    requireValidRequest(epoch >= STATIC_LEAVE_EPOCH, "MemberEpoch must be at least -2");
    requireValidRequest(
        epoch != STATIC_LEAVE_EPOCH || request.instanceId() != null,
        "MemberEpoch -2 requires an InstanceId");
    if (epoch == JOIN_EPOCH) {
      requireValidRequest(
          request.rebalanceTimeoutMs() != -1, "A joining member must give RebalanceTimeoutMs");
      requireValidRequest(
          request.topicPartitions() != null && request.topicPartitions().isEmpty(),
          "A joining member must give empty TopicPartitions");
      requireValidRequest(
          request.subscribedTopicNames() != null || request.subscribedTopicRegex() != null,
          "A joining member must give SubscribedTopicNames or SubscribedTopicRegex");
    }
    ShardContext.checkLengths(
        request.groupId(),
        request.memberId(),
        request.instanceId(),
        request.rackId(),
        request.subscribedTopicRegex(),
        client.clientId());
    if (request.subscribedTopicNames() != null) {
      request.subscribedTopicNames().forEach(ShardContext::checkLengths);
    }
    if (request.subscribedTopicRegex() != null) {
      RegexSubscriptions.compile(request.subscribedTopicRegex());
    }
    if (request.serverAssignor() != null) {
      List<String> names =
          context.getConfig().get(GroupSettings.ASSIGNORS).stream().map(Assignor::getName).toList();
      if (!names.contains(request.serverAssignor())) {
        throw new ApiException(
            ErrorCode.UNSUPPORTED_ASSIGNOR, "ServerAssignor must be one of " + names);
      }
    }
  }

  /** Applies a request that {@link #validate} has accepted. */
  public static ConsumerGroupHeartbeatResponse handle(
      ConsumerGroup group, ConsumerGroupHeartbeatRequest request, GroupClient client) {
    if (request.memberEpoch() < JOIN_EPOCH) {
      return handleLeave(group, request);
    }
    Set<PartitionKey> owned =
        request.topicPartitions() == null ? null : PartitionSets.flatten(request.topicPartitions());
    ConsumerMember member =
        request.memberEpoch() == JOIN_EPOCH
            ? admitMember(group, request)
            : group.members.require(request.memberId(), request.instanceId());
    if (request.memberEpoch() != JOIN_EPOCH
        && !member.assignment.acceptsEpoch(request.memberEpoch(), owned)) {
      throw new ApiException(
          ErrorCode.FENCED_MEMBER_EPOCH,
          "MemberEpoch=%d, expected %d. Give up all partitions and rejoin."
              .formatted(request.memberEpoch(), member.assignment.getEpoch()));
    }
    member.hasSentHeartbeat = true;
    member.assignment.memberEpochs.recordHeartbeat(request.memberEpoch());
    MemberValue description = mergeDescription(member.description, request, client);
    // A join has reserved its memory before the group or the member was created.
    if (request.memberEpoch() != JOIN_EPOCH && !description.equals(member.description)) {
      group
          .context
          .getMemory()
          .reserve(estimateBytes(member.description), estimateBytes(description));
    }
    boolean hasChanged = group.update(member, description, owned, client);
    // A member that has missed a response sends all fields again.
    boolean mayBeOutdated =
        hasChanged
            || request.memberEpoch() != member.assignment.getEpoch()
            || (request.rebalanceTimeoutMs() != -1 && owned != null);
    int intervalMs = group.context.getGroupConfig(group.groupId, "consumer.heartbeat.interval.ms");
    if (group.isAssigning() || group.regexes.isScanning(member.getRegex())) {
      intervalMs = Math.min(intervalMs, ASSIGNING_INTERVAL_MS);
    }
    return new ConsumerGroupHeartbeatResponse(
        0,
        ErrorCode.NONE.code(),
        null,
        member.id,
        member.assignment.getEpoch(),
        member.assignment.isReconciled(group.getTargetEpoch())
            ? intervalMs
            : Math.min(intervalMs, RECONCILING_INTERVAL_MS),
        mayBeOutdated
            ? new ConsumerGroupHeartbeatResponse.Assignment(
                PartitionSets.groupByTopic(member.assignment.getAssigned()))
            : null);
  }

  /** Returns the estimated size of the member that {@code request} adds or replaces. */
  public static long estimateJoinBytes(ConsumerGroupHeartbeatRequest request, GroupClient client) {
    return estimateBytes(mergeDescription(ConsumerMember.NO_DESCRIPTION, request, client))
        + GroupMemory.estimateBytes(request.memberId());
  }

  static long estimateBytes(MemberValue member) {
    return GroupMemory.estimateMemberBytes(member.clientId(), member.instanceId())
        + GroupMemory.estimateBytes(member.rackId(), member.subscribedTopicRegex())
        + member.subscribedTopicNames().stream().mapToLong(GroupMemory::estimateBytes).sum()
        + (member.classic() == null ? 0 : GroupMemory.estimateBytes(member.classic().protocols()));
  }

  private static ConsumerMember admitMember(
      ConsumerGroup group, ConsumerGroupHeartbeatRequest request) {
    ConsumerMember holder = group.members.findStatic(request.instanceId());
    // A classic static member does not announce that it leaves.
    if (holder != null
        && !holder.id.equals(request.memberId())
        && !holder.isClassic()
        && holder.assignment.getEpoch() != STATIC_LEAVE_EPOCH) {
      // A client sends its leave once, and may have sent it to a previous coordinator. The fatal
      // error needs proof that the holder lives; without it, the client retries until its expiry.
      throw new ApiException(
          holder.hasSentHeartbeat
              ? ErrorCode.UNRELEASED_INSTANCE_ID
              : ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
          "Member %s still uses InstanceId=%s".formatted(holder.id, request.instanceId()));
    }
    return group.admitMember(
        request.memberId().isBlank() ? group.context.generateId() : request.memberId(),
        request.instanceId());
  }

  private static ConsumerGroupHeartbeatResponse handleLeave(
      ConsumerGroup group, ConsumerGroupHeartbeatRequest request) {
    ConsumerMember member = group.members.require(request.memberId(), request.instanceId());
    if (request.memberEpoch() == LEAVE_EPOCH) {
      group.evict(member, "it left");
    } else {
      member.assignment.suspend(STATIC_LEAVE_EPOCH);
      member.rebalanceTimer.cancel();
      group.writer.saveAssignment(member);
    }
    return new ConsumerGroupHeartbeatResponseBuilder()
        .setMemberId(request.memberId())
        .setMemberEpoch(request.memberEpoch())
        .build();
  }

  /** Applies the fields that the request gives. A join replaces the whole description. */
  private static MemberValue mergeDescription(
      MemberValue current, ConsumerGroupHeartbeatRequest request, GroupClient client) {
    MemberValue base =
        request.memberEpoch() == JOIN_EPOCH ? ConsumerMember.NO_DESCRIPTION : current;
    List<String> names = request.subscribedTopicNames();
    return new MemberValue(
        request.instanceId() != null ? request.instanceId() : base.instanceId(),
        request.rackId() != null ? request.rackId() : base.rackId(),
        client.clientId(),
        client.host(),
        names != null ? List.copyOf(new TreeSet<>(names)) : base.subscribedTopicNames(),
        request.subscribedTopicRegex() != null
            ? request.subscribedTopicRegex()
            : base.subscribedTopicRegex(),
        request.rebalanceTimeoutMs() != -1
            ? request.rebalanceTimeoutMs()
            : base.rebalanceTimeoutMs(),
        request.serverAssignor() != null ? request.serverAssignor() : base.serverAssignor(),
        null);
  }
}
