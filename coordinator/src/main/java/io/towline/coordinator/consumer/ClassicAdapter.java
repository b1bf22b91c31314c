package io.towline.coordinator.consumer;

import io.towline.coordinator.classic.PendingMemberIds;
import io.towline.coordinator.record.ClassicGroupValue;
import io.towline.coordinator.record.ConsumerAssignment;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.ConsumerSubscription;
import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets classic consumers take part in a KIP-848 group, so that an application can change protocols
 * in a rolling restart. The coordinator assigns; to a classic member, each step toward its target
 * looks like a rebalance in which it is not the leader.
 */
public final class ClassicAdapter {
  private ClassicAdapter() {}

  /**
   * Creates the KIP-848 group that continues {@code classic}. It writes nothing until {@code
   * beforeWrite} has run, and throws before that if the members' bytes are not a plain consumer's.
   */
  public static ConsumerGroup convertGroup(
      ShardContext context, String groupId, ClassicGroupValue classic, Runnable beforeWrite) {
    var group = new ConsumerGroup(context, groupId);
    var ownedByMember = new LinkedHashMap<ConsumerMember, Set<PartitionKey>>();
    for (ClassicGroupValue.Member stored : classic.members()) {
      ConsumerSubscription subscription =
          ConsumerProtocol.readSubscription(stored.subscription()).orElse(null);
      ConsumerAssignment assignment =
          ConsumerProtocol.readAssignment(stored.assignment()).orElse(null);
      if (!classic.protocolType().equals(ConsumerProtocol.TYPE)
          || subscription == null
          || assignment == null
          || (assignment.userData() != null && assignment.userData().length > 0)) {
        throw new ApiException(
            ErrorCode.GROUP_ID_NOT_FOUND,
            "Group %s is a classic group with a custom protocol or assignor, which cannot be converted"
                .formatted(groupId));
      }
      long partitionCount =
          Stream.concat(
                  assignment.assignedPartitions().stream(), subscription.ownedPartitions().stream())
              .mapToLong(topic -> topic.partitions().length)
              .sum();
      context
          .getMemory()
          .reserveGrowth(
              partitionCount * GroupMemory.PARTITION_BYTES
                  + subscription.topics().stream().mapToLong(GroupMemory::estimateBytes).sum());
      var protocol =
          new JoinGroupRequest.Protocol(
              Objects.requireNonNullElse(classic.protocol(), ""), stored.subscription());
      ConsumerMember member = group.getOrAddMember(stored.memberId());
      group.setDescription(
          member,
          describeMember(
              subscription,
              stored.groupInstanceId(),
              stored.clientId(),
              stored.clientHost(),
              stored.rebalanceTimeout(),
              new MemberValue.Classic(stored.sessionTimeout(), List.of(protocol))));
      member.assignment.reconcile(
          classic.generation(),
          resolvePartitions(assignment.assignedPartitions(), context.getMetadata()),
          null);
      member.target = new TreeSet<>(member.assignment.getAssigned());
      ownedByMember.put(
          member, resolvePartitions(subscription.ownedPartitions(), context.getMetadata()));
    }
    ownedByMember.forEach((member, owned) -> member.assignment.addRevoking(owned));
    beforeWrite.run();
    group.adoptGeneration(classic.generation());
    return group;
  }

  public static JoinGroupResponse joinGroup(
      ConsumerGroup group, JoinGroupRequest request, GroupClient client) {
    ConsumerSubscription subscription =
        ConsumerProtocol.readSubscription(request.protocols().getFirst().metadata())
            .filter(_ -> request.protocolType().equals(ConsumerProtocol.TYPE))
            .orElseThrow(() -> new ApiException(ErrorCode.INCONSISTENT_GROUP_PROTOCOL));
    String instanceId = request.groupInstanceId();
    MemberValue description =
        describeMember(
            subscription,
            instanceId,
            client.clientId(),
            client.host(),
            request.rebalanceTimeoutMs() < 0
                ? request.sessionTimeoutMs()
                : request.rebalanceTimeoutMs(),
            new MemberValue.Classic(request.sessionTimeoutMs(), request.protocols()));
    ConsumerMember member;
    if (request.memberId().isEmpty()) {
      String memberId = group.context.generateId();
      if (PendingMemberIds.isRequiredFor(request, client)) {
        group.pendingIds.add(memberId, request.sessionTimeoutMs());
        return JoinGroupResponse.ofError(ErrorCode.MEMBER_ID_REQUIRED, memberId);
      }
      member = group.admitMember(memberId, instanceId);
    } else if (instanceId == null && group.pendingIds.remove(request.memberId())) {
      member = group.admitMember(request.memberId(), null);
    } else {
      member = requireClassic(group, request.memberId(), instanceId);
    }
    group.update(
        member,
        description,
        resolvePartitions(subscription.ownedPartitions(), group.context.getMetadata()),
        client);
    if (!member.assignment.isRevoking()) {
      member.rebalanceTimer.cancel();
    }
    member.isRejoinRequested = false;
    return new JoinGroupResponse(
        0,
        ErrorCode.NONE.code(),
        member.assignment.getEpoch(),
        ConsumerProtocol.TYPE,
        getProtocolName(member),
        "",
        false,
        member.id,
        List.of());
  }

  public static SyncGroupResponse syncGroup(ConsumerGroup group, SyncGroupRequest request) {
    ConsumerMember member =
        renewSession(group, request.memberId(), request.groupInstanceId(), request.generationId());
    return new SyncGroupResponse(
        0,
        ErrorCode.NONE.code(),
        ConsumerProtocol.TYPE,
        getProtocolName(member),
        encodeAssignment(group, member));
  }

  static byte[] encodeAssignment(ConsumerGroup group, ConsumerMember member) {
    List<ConsumerAssignment.Topic> topics =
        ConsumerMember.describePartitions(
                member.assignment.getAssigned(), group.context.getMetadata())
            .topicPartitions()
            .stream()
            .map(topic -> new ConsumerAssignment.Topic(topic.topicName(), topic.partitions()))
            .toList();
    return ConsumerProtocol.writeAssignment(new ConsumerAssignment(topics, new byte[0]));
  }

  public static ErrorCode handleHeartbeat(ConsumerGroup group, HeartbeatRequest request) {
    ConsumerMember member =
        renewSession(group, request.memberId(), request.groupInstanceId(), request.generationId());
    if (group.context.getHost().isReadOnly()) {
      // A new target could not be written, and the member could not rejoin.
      return ErrorCode.NONE;
    }
    group.refreshTarget();
    if (!member.assignment.canProgress(group.getTargetEpoch(), member.target)) {
      return ErrorCode.NONE;
    }
    if (!member.isRejoinRequested) {
      member.isRejoinRequested = true;
      member.rebalanceTimer.restart(member.description.rebalanceTimeoutMs());
    }
    return ErrorCode.REBALANCE_IN_PROGRESS;
  }

  private static ConsumerMember renewSession(
      ConsumerGroup group, String memberId, @Nullable String instanceId, int generation) {
    ConsumerMember member = requireClassic(group, memberId, instanceId);
    if (generation != member.assignment.getEpoch()) {
      throw new ApiException(ErrorCode.ILLEGAL_GENERATION);
    }
    group.renewSession(member);
    return member;
  }

  private static ConsumerMember requireClassic(
      ConsumerGroup group, String memberId, @Nullable String instanceId) {
    ConsumerMember member = group.members.require(memberId, instanceId);
    if (!member.isClassic() || !Objects.equals(instanceId, member.description.instanceId())) {
      throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
    }
    return member;
  }

  private static String getProtocolName(ConsumerMember member) {
    return Objects.requireNonNull(member.description.classic()).protocols().getFirst().name();
  }

  private static MemberValue describeMember(
      ConsumerSubscription subscription,
      @Nullable String instanceId,
      String clientId,
      String clientHost,
      int rebalanceTimeoutMs,
      MemberValue.Classic classic) {
    ShardContext.checkLengths(subscription.rackId());
    subscription.topics().forEach(ShardContext::checkLengths);
    return new MemberValue(
        instanceId,
        subscription.rackId(),
        clientId,
        clientHost,
        List.copyOf(new TreeSet<>(subscription.topics())),
        "",
        rebalanceTimeoutMs,
        null,
        classic);
  }

  private static Set<PartitionKey> resolvePartitions(
      List<ConsumerAssignment.Topic> topics, MetadataView metadata) {
    var resolved = new ArrayList<TopicPartitions>();
    for (ConsumerAssignment.Topic entry : topics) {
      Topic topic = metadata.getTopic(entry.topic());
      if (topic != null) {
        resolved.add(new TopicPartitions(topic.id(), entry.partitions()));
      }
    }
    return PartitionSets.flatten(resolved);
  }
}
