package io.towline.coordinator;

import io.towline.coordinator.classic.ClassicGroup;
import io.towline.coordinator.consumer.ClassicAdapter;
import io.towline.coordinator.consumer.ClassicConversion;
import io.towline.coordinator.consumer.ConsumerGroup;
import io.towline.coordinator.consumer.ConsumerGroupLoader;
import io.towline.coordinator.consumer.ConsumerHeartbeatOrder;
import io.towline.coordinator.consumer.ConsumerHeartbeats;
import io.towline.coordinator.consumer.RegainedPartitions;
import io.towline.coordinator.record.ClassicGroupValue;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupLookup;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.share.ShareGroup;
import io.towline.coordinator.streams.StreamsGroup;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.LeaveGroupResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The members of one shard's classic and KIP-848 groups, and the conversion between those types.
 */
public final class ConsumerGroups {
  private final ShardContext context;
  private final Map<String, Group> groups;
  private final RegainedPartitions regainedPartitions;
  private final ConsumerHeartbeatOrder heartbeatOrder;

  /** Restores its groups into {@code groups}, which has the shard's groups of every type. */
  ConsumerGroups(
      ShardContext context,
      Map<String, Group> groups,
      RegainedPartitions regainedPartitions,
      LatestRecords records) {
    this.context = context;
    this.groups = groups;
    this.regainedPartitions = regainedPartitions;
    heartbeatOrder = new ConsumerHeartbeatOrder(context);
    records.forEach(
        RecordType.CLASSIC_GROUP,
        (key, value) -> groups.put(key.groupId(), new ClassicGroup(context, key.groupId(), value)));
    groups.putAll(ConsumerGroupLoader.restoreAll(context, records));
  }

  public CompletableFuture<JoinGroupResponse> join(JoinGroupRequest request, GroupClient client) {
    validateJoin(request, client);
    Group group = groups.get(request.groupId());
    if (group instanceof ShareGroup || (group instanceof StreamsGroup && !group.isEmpty())) {
      throw new ApiException(ErrorCode.INCONSISTENT_GROUP_PROTOCOL);
    }
    reserveMember(
        request.groupId(),
        request.memberId(),
        request.groupInstanceId(),
        GroupMemory.estimateMemberBytes(client.clientId(), request.groupInstanceId())
            + GroupMemory.estimateBytes(request.protocols())
            + (group == null ? GroupMemory.estimateBytes(request.protocolType()) : 0));
    if (group instanceof ClassicGroup classic) {
      return classic.join(request, client);
    }
    if (group instanceof ConsumerGroup consumer && !consumer.isEmpty()) {
      return CompletableFuture.completedFuture(ClassicAdapter.joinGroup(consumer, request, client));
    }
    if (!request.memberId().isEmpty()) {
      throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
    }
    if (group != null) {
      group.delete();
    }
    // Offsets keep aging from the replaced group's last change, even if no member ever joins.
    var classic =
        group == null
            ? new ClassicGroup(context, request.groupId())
            : new ClassicGroup(
                context,
                request.groupId(),
                new ClassicGroupValue(
                    ConsumerProtocol.TYPE, 0, null, null, group.getRetentionStartMs(0), List.of()));
    groups.put(request.groupId(), classic);
    classic.persistGroup();
    return classic.join(request, client);
  }

  public CompletableFuture<SyncGroupResponse> sync(SyncGroupRequest request) {
    return switch (groups.get(request.groupId())) {
      case ClassicGroup classic -> classic.sync(request);
      case ConsumerGroup consumer ->
          CompletableFuture.completedFuture(ClassicAdapter.syncGroup(consumer, request));
      case null, default -> throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
    };
  }

  public ErrorCode handleHeartbeat(HeartbeatRequest request) {
    if (groups.get(request.groupId()) instanceof ConsumerGroup consumer
        && !context.getHost().isReadOnly()) {
      convertToClassicGroup(request.groupId(), consumer);
    }
    return switch (groups.get(request.groupId())) {
      case ClassicGroup classic -> classic.handleHeartbeat(request);
      case ConsumerGroup consumer -> ClassicAdapter.handleHeartbeat(consumer, request);
      case null, default -> ErrorCode.UNKNOWN_MEMBER_ID;
    };
  }

  public List<LeaveGroupResponse.Member> leaveGroup(
      String groupId, List<LeaveGroupRequest.Member> members) {
    Group group = groups.get(groupId);
    var results = new ArrayList<LeaveGroupResponse.Member>();
    for (LeaveGroupRequest.Member member : members) {
      ErrorCode error = ErrorCode.UNKNOWN_MEMBER_ID;
      try {
        if (group != null) {
          group.removeMember(member);
          error = ErrorCode.NONE;
        }
      } catch (ApiException e) {
        error = e.error();
      }
      results.add(
          new LeaveGroupResponse.Member(member.memberId(), member.groupInstanceId(), error.code()));
    }
    return results;
  }

  public ConsumerGroupHeartbeatResponse handleHeartbeat(
      ConsumerGroupHeartbeatRequest request, GroupClient client) {
    ConsumerHeartbeats.validate(context, request, client);
    if (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_EPOCH) {
      reserveMember(
          request.groupId(),
          request.memberId(),
          request.instanceId(),
          ConsumerHeartbeats.estimateJoinBytes(request, client));
    }
    Group group = groups.get(request.groupId());
    regainedPartitions.recordIfExpired(group, request);
    ConsumerGroup consumer = getOrCreateConsumerGroup(group, request);
    ConsumerGroupHeartbeatResponse response = ConsumerHeartbeats.handle(consumer, request, client);
    regainedPartitions.markIfRejoined(consumer, request);
    return response;
  }

  private ConsumerGroup getOrCreateConsumerGroup(
      @Nullable Group group, ConsumerGroupHeartbeatRequest request) {
    if (group instanceof ConsumerGroup consumer) {
      return consumer;
    }
    if (group instanceof ShareGroup || group instanceof StreamsGroup) {
      throw GroupLookup.createTypeError(request.groupId(), "consumer");
    }
    if (request.memberEpoch() != ConsumerGroupHeartbeatRequest.JOIN_EPOCH) {
      // An expired member must rejoin, and GROUP_ID_NOT_FOUND is fatal unless it is leaving.
      throw new ApiException(
          request.memberEpoch() > ConsumerGroupHeartbeatRequest.JOIN_EPOCH
              ? ErrorCode.UNKNOWN_MEMBER_ID
              : ErrorCode.GROUP_ID_NOT_FOUND,
          "Consumer group %s not found.".formatted(request.groupId()));
    }
    ConsumerGroup consumer =
        group instanceof ClassicGroup classic
            ? convertToConsumerGroup(request.groupId(), request.instanceId(), classic)
            : new ConsumerGroup(context, request.groupId());
    groups.put(request.groupId(), consumer);
    return consumer;
  }

  /** Checks whether {@code request} could undo a later heartbeat of its member. */
  public RequestOrder.Decision checkHeartbeatOrder(
      ConsumerGroupHeartbeatRequest request, RequestOrder.Origin origin) {
    return groups.get(request.groupId()) instanceof ConsumerGroup consumer
        ? heartbeatOrder.checkHeartbeat(consumer, request, origin)
        : RequestOrder.Decision.ADMIT;
  }

  /** Handles a heartbeat, and records {@code origin} for {@link #checkHeartbeatOrder}. */
  public ConsumerGroupHeartbeatResponse handleHeartbeatInOrder(
      ConsumerGroupHeartbeatRequest request, GroupClient client, RequestOrder.Origin origin) {
    ConsumerGroupHeartbeatResponse response = handleHeartbeat(request, client);
    if (groups.get(request.groupId()) instanceof ConsumerGroup consumer
        && response.memberId() != null) {
      heartbeatOrder.recordHeartbeat(consumer, response.memberId(), origin);
    }
    return response;
  }

  private void reserveMember(
      String groupId, String memberId, @Nullable String instanceId, long memberBytes) {
    Group group = groups.get(groupId);
    if (group == null) {
      context.getMemory().reserve(0, GroupMemory.estimateGroupBytes(groupId) + memberBytes);
    } else {
      context.getMemory().reserve(group.estimateMemberBytes(memberId, instanceId), memberBytes);
    }
  }

  private ConsumerGroup convertToConsumerGroup(
      String groupId, @Nullable String instanceId, ClassicGroup classic) {
    if (!classic.isStable()) {
      // The rebalance would wait for the joining member's own predecessor.
      classic.fenceInstance(instanceId);
    }
    if (classic.isEmpty()) {
      classic.delete();
      return new ConsumerGroup(context, groupId);
    }
    if (!classic.isStable()) {
      // Who consumes what is unknown during a rebalance. Clients retry after this error.
      throw new ApiException(
          ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
          "Group %s is converted once its rebalance ends".formatted(groupId));
    }
    return ClassicAdapter.convertGroup(context, groupId, classic.toValue(), classic::delete);
  }

  /** Converts {@code consumer} if its last KIP-848 member is gone. */
  private void convertToClassicGroup(String groupId, ConsumerGroup consumer) {
    ClassicConversion.Result result = ClassicConversion.convertGroup(consumer);
    if (result != null) {
      var classic = new ClassicGroup(context, groupId, result.value());
      result.protocolsByMemberId().forEach(classic::setProtocols);
      groups.put(groupId, classic);
      classic.persistGroup();
    }
  }

  private void validateJoin(JoinGroupRequest request, GroupClient client) {
    if (request.sessionTimeoutMs() < context.getNumber(GroupSettings.MIN_SESSION_TIMEOUT_MS)
        || request.sessionTimeoutMs() > context.getNumber(GroupSettings.MAX_SESSION_TIMEOUT_MS)) {
      throw new ApiException(ErrorCode.INVALID_SESSION_TIMEOUT);
    }
    if (request.protocolType().isEmpty() || request.protocols().isEmpty()) {
      throw new ApiException(ErrorCode.INCONSISTENT_GROUP_PROTOCOL);
    }
    ShardContext.checkLengths(
        request.groupId(), request.groupInstanceId(), request.protocolType(), client.clientId());
    request.protocols().forEach(protocol -> ShardContext.checkLengths(protocol.name()));
  }
}
