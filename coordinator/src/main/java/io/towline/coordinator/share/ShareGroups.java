package io.towline.coordinator.share;

import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.record.ShareTopicsValue;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupLookup;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.ShardContext;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.ShareGroupDescribeResponse;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponse;
import io.towline.protocol.message.share.StateOutcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operations on the share groups among a shard's groups. Refusals are {@link ApiException}s.
 */
public final class ShareGroups {
  private final ShardContext context;
  private final ShareStateStore store;
  private final ShareCallBudget budget;
  private final Map<String, Group> groups;

  /** Adds the share groups in {@code records} to {@code groups}, which it keeps using. */
  public ShareGroups(
      ShardContext context,
      ShareStateStore store,
      ShareCallBudget budget,
      Map<String, Group> groups,
      LatestRecords records) {
    this.context = context;
    this.store = store;
    this.budget = budget;
    this.groups = groups;
    var loaded = new TreeMap<String, ShareGroup>();
    Function<String, ShareGroup> groupGetter =
        groupId ->
            loaded.computeIfAbsent(groupId, _ -> new ShareGroup(context, store, budget, groupId));
    Function<MemberKey, ShareMember> memberGetter =
        key -> groupGetter.apply(key.groupId()).getOrAddMember(key.name());
    records.forEach(
        RecordType.SHARE_EPOCH,
        (key, value) -> groupGetter.apply(key.groupId()).restoreEpoch(value));
    records.forEach(
        RecordType.SHARE_TARGET_EPOCH,
        (key, value) -> groupGetter.apply(key.groupId()).restoreTargetEpoch(value));
    records.forEach(
        RecordType.SHARE_TOPICS,
        (key, value) -> groupGetter.apply(key.groupId()).topics.restore(value));
    records.forEach(
        RecordType.SHARE_MEMBER, (key, value) -> memberGetter.apply(key).description = value);
    records.forEach(
        RecordType.SHARE_TARGET,
        (key, value) -> memberGetter.apply(key).target = value.topicPartitions());
    records.forEach(
        RecordType.SHARE_ASSIGNMENT,
        (key, value) -> {
          ShareMember member = memberGetter.apply(key);
          member.epoch = value.memberEpoch();
          member.previousEpoch = value.previousMemberEpoch();
          member.assignment = value.assignedPartitions();
        });
    groups.putAll(loaded);
  }

  /** Checks whether {@code request} could undo a later heartbeat of its member. */
  public RequestOrder.Decision checkHeartbeatOrder(
      ShareGroupHeartbeatRequest request, RequestOrder.Origin origin) {
    ShareMember member = findMember(request);
    return member == null
        ? RequestOrder.Decision.ADMIT
        : member.heartbeatOrder.checkHeartbeat(
            context,
            origin,
            request.memberEpoch(),
            /* isRevoking= */ false,
            request.subscribedTopicNames() != null);
  }

  /** Handles a heartbeat, and records {@code origin} for {@link #checkHeartbeatOrder}. */
  public ShareGroupHeartbeatResponse handleHeartbeatInOrder(
      ShareGroupHeartbeatRequest request, GroupClient client, RequestOrder.Origin origin) {
    ShareGroupHeartbeatResponse result = handleHeartbeat(request, client);
    ShareMember member = findMember(request);
    if (member != null) {
      member.heartbeatOrder.recordHeartbeat(context, origin);
    }
    return result;
  }

  private @Nullable ShareMember findMember(ShareGroupHeartbeatRequest request) {
    return groups.get(request.groupId()) instanceof ShareGroup group
        ? group.members.find(request.memberId(), null)
        : null;
  }

  public ShareGroupHeartbeatResponse handleHeartbeat(
      ShareGroupHeartbeatRequest request, GroupClient client) {
    boolean isJoin = request.memberEpoch() == ShareGroupHeartbeatRequest.JOIN_EPOCH;
    List<String> names = Objects.requireNonNullElse(request.subscribedTopicNames(), List.of());
    ApiException.requireValidRequest(!"".equals(request.rackId()), "RackId can't be empty.");
    ApiException.requireValidRequest(
        !isJoin || !names.isEmpty(), "SubscribedTopicNames must be set in first request.");
    ApiException.requireValidRequest(
        request.memberEpoch() >= ShareGroupHeartbeatRequest.LEAVE_EPOCH, "MemberEpoch is invalid.");
    ShardContext.checkLengths(request.rackId(), client.clientId());
    names.forEach(ShardContext::checkLengths);
    if (request.memberEpoch() > 0 && !groups.containsKey(request.groupId())) {
      // The group was deleted after this member expired, for which GROUP_ID_NOT_FOUND is fatal.
      throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
    }
    ShareGroup group =
        isJoin ? getOrCreateGroup(request.groupId()) : requireGroup(request.groupId());
    ShareGroupHeartbeatResponse response = group.handleHeartbeat(request, client);
    groups.put(request.groupId(), group);
    return response;
  }

  public ShareGroupDescribeResponse.Group describeGroup(String groupId) {
    return requireGroup(groupId).describe();
  }

  /** Returns the partitions with state, or none if there is no such share group. */
  public List<ShareTopicsValue.Topic> listInitializedTopics(String groupId) {
    return groups.get(groupId) instanceof ShareGroup group
        ? group.topics.toValue().initializedTopics()
        : List.of();
  }

  /** Resets partitions of an empty group, which it creates if necessary. */
  public CompletableFuture<Map<ShareKey, StateOutcome>> alterOffsets(
      String groupId, Map<ShareKey, Long> startOffsets) {
    ShareGroup group = requireUnused(getOrCreateGroup(groupId));
    CompletableFuture<Map<ShareKey, StateOutcome>> outcomes =
        group.stateChanges.resetPartitions(startOffsets);
    groups.put(groupId, group);
    return outcomes;
  }

  /** Deletes an empty group's state in {@code topicIds}, and returns the failures. */
  public CompletableFuture<Map<Uuid, StateOutcome>> deleteOffsets(
      String groupId, List<Uuid> topicIds) {
    ShareGroup group = requireUnused(requireGroup(groupId));
    var failures = new TreeMap<Uuid, StateOutcome>();
    topicIds.stream()
        .filter(topicId -> !group.topics.getTopicIds().contains(topicId))
        .forEach(topicId ->
            failures.put(
                topicId,
                new StateOutcome(
                    -1,
                    ErrorCode.UNKNOWN_TOPIC_OR_PARTITION.code(),
                    "There is no offset information to delete.")));
    return group
        .stateChanges
        .deleteTopics(topicIds.stream().filter(topicId -> !failures.containsKey(topicId)).toList())
        .thenApply(remaining -> {
          failures.putAll(remaining);
          return failures;
        });
  }

  /** Deletes all state of an empty group. The result is NONE if the group can then be deleted. */
  public CompletableFuture<ErrorCode> deleteState(String groupId) {
    return deleteOffsets(groupId, List.copyOf(requireGroup(groupId).topics.getTopicIds()))
        .thenApply(
            failures -> failures.isEmpty() ? ErrorCode.NONE : ErrorCode.COORDINATOR_NOT_AVAILABLE);
  }

  public void handleTopicDeletion(List<Uuid> topicIds) {
    if (topicIds.isEmpty() || context.getHost().isReadOnly()) {
      return;
    }
    for (Group group : groups.values()) {
      if (group instanceof ShareGroup share) {
        context.getHost().flushIfFull();
        share.stateChanges.removeDeletedTopics(topicIds);
      }
    }
  }

  private static ShareGroup requireUnused(ShareGroup group) {
    if (!group.isEmpty()) {
      throw new ApiException(ErrorCode.NON_EMPTY_GROUP);
    }
    group.stateChanges.requireIdle();
    return group;
  }

  /** The caller adds a new group to the shard once it has records. */
  private ShareGroup getOrCreateGroup(String groupId) {
    if (groups.containsKey(groupId)) {
      return requireGroup(groupId);
    }
    ShardContext.checkLengths(groupId);
    context.getMemory().reserve(0, GroupMemory.estimateGroupBytes(groupId));
    var group = new ShareGroup(context, store, budget, groupId);
    group.startNewGroup();
    return group;
  }

  private ShareGroup requireGroup(String groupId) {
    return GroupLookup.requireGroup(groups, groupId, ShareGroup.class, "share");
  }
}
