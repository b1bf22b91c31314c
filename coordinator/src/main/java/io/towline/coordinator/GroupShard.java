package io.towline.coordinator;

import io.towline.coordinator.classic.ClassicGroup;
import io.towline.coordinator.consumer.ClassicAdapter;
import io.towline.coordinator.consumer.ClassicConversion;
import io.towline.coordinator.consumer.ConsumerGroup;
import io.towline.coordinator.consumer.ConsumerGroupLoader;
import io.towline.coordinator.consumer.ConsumerHeartbeats;
import io.towline.coordinator.consumer.HeartbeatOrder;
import io.towline.coordinator.consumer.RegainedPartitions;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupLookup;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.Shard;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.ShardHost;
import io.towline.coordinator.shard.Timers;
import io.towline.coordinator.shard.TopicChanges;
import io.towline.coordinator.share.ShareGroup;
import io.towline.coordinator.share.ShareGroups;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.coordinator.streams.StreamsGroup;
import io.towline.coordinator.streams.StreamsGroups;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.DescribeGroupsResponse;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.LeaveGroupResponse;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The groups and offsets of one partition of {@code __consumer_offsets}: a deterministic state
 * machine without I/O. Each operation changes the state at once and writes its records to the
 * {@link ShardContext}. It refuses by throwing {@link ApiException}.
 */
public final class GroupShard implements Shard {
  private static final int GROUP_NOT_FOUND_COMMIT_VERSION = 9;

  private final ShardContext context;
  private final Map<String, Group> groups = new TreeMap<>();
  private final CommittedOffsets offsets;
  private final OffsetTopics offsetTopics;
  private final HeartbeatOrder heartbeatOrder;
  private final RegainedPartitions regainedPartitions = new RegainedPartitions();
  private final ShareGroups shareGroups;
  private final StreamsGroups streamsGroups;
  private final Timers.Timer expiryTimer;

  GroupShard(
      ShardContext context,
      MetadataCatchUp.OffsetQuery offsetQuery,
      ShareStateStore shareStates,
      LatestRecords records) {
    this.context = context;
    heartbeatOrder = new HeartbeatOrder(context.getHost().getRequestOrder().getLoadStartMs());
    offsets = new CommittedOffsets(context);
    offsetTopics = new OffsetTopics(context, offsets, offsetQuery);
    records.forEach(
        RecordType.CLASSIC_GROUP,
        (key, value) -> groups.put(key.groupId(), new ClassicGroup(context, key.groupId(), value)));
    groups.putAll(ConsumerGroupLoader.restoreAll(context, records));
    streamsGroups = new StreamsGroups(context, groups, records);
    records.forEach(
        RecordType.OFFSET,
        (key, value) -> {
          offsets.put(key, offsetTopics.bindOffset(key, value));
          // Consumers that assign their own partitions have offsets but no group record.
          groups.computeIfAbsent(key.groupId(), groupId -> new ClassicGroup(context, groupId));
        });
    records.forEachPending(
        RecordType.OFFSET,
        (producerId, key, value) -> {
          offsets.putPending(producerId, key, offsetTopics.bindOffset(key, value));
          groups.computeIfAbsent(key.groupId(), groupId -> new ClassicGroup(context, groupId));
        });
    shareGroups = new ShareGroups(context, shareStates, groups, records);
    context.getHost().getRequestOrder().getCommittedKeys().removeIf(key -> !offsets.hasOffset(key));
    expiryTimer = context.getTimers().create(this::expireOffsets);
    expiryTimer.restart(context.getNumber(GroupSettings.OFFSETS_RETENTION_CHECK_INTERVAL_MS));
  }

  public StreamsGroups getStreamsGroups() {
    return streamsGroups;
  }

  public ShareGroups getShareGroups() {
    return shareGroups;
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
    var classic = new ClassicGroup(context, request.groupId());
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
          group != null && request.memberEpoch() > ConsumerGroupHeartbeatRequest.JOIN_EPOCH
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

  /** Checks whether {@code request} could undo a later commit of its sender. */
  public RequestOrder.Decision checkCommitOrder(
      OffsetCommitRequest request, RequestOrder.Origin origin) {
    return context
        .getHost()
        .getRequestOrder()
        .checkCommit(origin, !request.memberId().isEmpty(), offsets.compareWithStored(request));
  }

  /** Like {@link #commitOffsets}, and records {@code origin} for {@link #checkCommitOrder}. */
  public List<ErrorCode> commitInOrder(
      OffsetCommitRequest request, short version, RequestOrder.Origin origin) {
    Map<OffsetKey, Integer> comparisons = offsets.compareWithStored(request);
    List<ErrorCode> outcomes = commitOffsets(request, version);
    for (OffsetKey key : offsets.compareWithStored(request).keySet()) {
      context
          .getHost()
          .getRequestOrder()
          .recordCommit(origin, key, comparisons.getOrDefault(key, 0) < 0, context.getNowMs());
    }
    return outcomes;
  }

  public boolean lowersOffset(OffsetCommitRequest request) {
    return offsets.compareWithStored(request).values().stream()
        .anyMatch(comparison -> comparison < 0);
  }

  /** Commits offsets and returns the outcome for each, in order. Topics need name and id. */
  public List<ErrorCode> commitOffsets(OffsetCommitRequest request, short version) {
    admitCommit(request, version, false);
    return offsets.commit(request);
  }

  /**
   * Like {@link #commitOffsets}, for offsets that stay pending until their transaction's marker.
   */
  public List<ErrorCode> commitInTransaction(
      OffsetCommitRequest request, TransactionalWriter writer) {
    if (groups.get(request.groupId()) instanceof ConsumerGroup consumer) {
      regainedPartitions.validateTransaction(consumer, request, writer.producerId());
    }
    admitCommit(request, (short) GROUP_NOT_FOUND_COMMIT_VERSION, true);
    return offsets.commitInTransaction(request, writer);
  }

  /**
   * Writes a marker with {@code append}, and applies or drops the pending offsets of {@code
   * producerId}.
   */
  public void endTransaction(long producerId, boolean isCommit, ShardHost.ProducerAppend append) {
    context.getHost().appendForProducer(RecordBatch.HEADER_BYTES, append);
    offsets.endTransaction(producerId, isCommit);
    regainedPartitions.endTransaction(producerId);
  }

  /** Checks the sender of {@code request}, reserves its memory, and creates a missing group. */
  private void admitCommit(OffsetCommitRequest request, short version, boolean isTransactional) {
    ShardContext.checkLengths(request.groupId());
    if (request.generationIdOrMemberEpoch() >= 0 && !groups.containsKey(request.groupId())) {
      throw new ApiException(
          version >= GROUP_NOT_FOUND_COMMIT_VERSION
              ? ErrorCode.GROUP_ID_NOT_FOUND
              : ErrorCode.ILLEGAL_GENERATION);
    }
    long addedBytes = offsets.estimateAddedBytes(request, isTransactional);
    boolean isFromMember = request.generationIdOrMemberEpoch() >= 0;
    // A pending offset needs memory even if it only replaces an existing one.
    boolean isGrowth = isFromMember || (isTransactional && groups.containsKey(request.groupId()));
    if (!isGrowth) {
      context
          .getMemory()
          .reserve(
              0,
              addedBytes
                  + (groups.containsKey(request.groupId())
                      ? 0
                      : GroupMemory.estimateGroupBytes(request.groupId())));
    }
    Group group =
        groups.computeIfAbsent(request.groupId(), groupId -> new ClassicGroup(context, groupId));
    // A producer that names no member is fenced by its epoch alone.
    boolean isAnonymous =
        !isFromMember && request.memberId().isEmpty() && request.groupInstanceId() == null;
    Group.PartitionCheck check =
        isTransactional && isAnonymous && !(group instanceof ShareGroup)
            ? Group.PartitionCheck.ANY
            : group.validateCommit(request, version, isTransactional);
    for (OffsetCommitRequest.Topic topic : request.topics()) {
      topic
          .partitions()
          .forEach(
              partition -> check.validatePartition(topic.topicId(), partition.partitionIndex()));
    }
    if (isGrowth) {
      // Only after the checks above, so that a former member learns that it must join again.
      context.getMemory().reserveGrowth(addedBytes);
    }
  }

  /** Returns offsets. Each requested topic must have its name. */
  public List<OffsetFetchResponse.Topic> fetchOffsets(
      OffsetFetchRequest.Group request, boolean requiresStable, GroupClient client) {
    offsetTopics.requireKnownTopics(request.groupId());
    Group group = groups.get(request.groupId());
    if (group != null) {
      group.validateFetch(request);
    }
    if (group instanceof ConsumerGroup consumer) {
      regainedPartitions.recordFetch(consumer, request, client);
    }
    return offsets.fetch(
        request.groupId(),
        request.topics() != null ? request.topics() : offsets.listPartitions(request.groupId()),
        requiresStable);
  }

  /**
   * Checks the group, and returns the function that deletes its offset in a topic and partition.
   */
  public BiFunction<String, Integer, ErrorCode> prepareOffsetDeletion(String groupId) {
    Set<String> subscribed =
        requireGroup(groupId)
            .findSubscribedTopics()
            .orElseThrow(() -> new ApiException(ErrorCode.NON_EMPTY_GROUP));
    return (topic, partition) -> {
      if (subscribed.contains(topic)) {
        return ErrorCode.GROUP_SUBSCRIBED_TO_TOPIC;
      }
      offsets.delete(new OffsetKey(groupId, topic, partition));
      return ErrorCode.NONE;
    };
  }

  /** Like {@link #deleteGroup}, for a group of any type. */
  public CompletableFuture<ErrorCode> deleteGroupWithState(String groupId) {
    return groups.get(groupId) instanceof ShareGroup
        ? shareGroups
            .deleteState(groupId)
            .thenApply(error -> error == ErrorCode.NONE ? deleteGroup(groupId) : error)
        : CompletableFuture.completedFuture(deleteGroup(groupId));
  }

  /** Deletes an empty group with its offsets, and returns the outcome. */
  ErrorCode deleteGroup(String groupId) {
    Group group = groups.get(groupId);
    if (group == null || !group.isEmpty()) {
      return group == null ? ErrorCode.GROUP_ID_NOT_FOUND : ErrorCode.NON_EMPTY_GROUP;
    }
    offsets.deleteAll(groupId);
    group.delete();
    groups.remove(groupId);
    return ErrorCode.NONE;
  }

  public List<ListGroupsResponse.Group> listGroups() {
    return groups.values().stream().map(Group::createListEntry).toList();
  }

  TopicChanges getTopicChanges() {
    return context.getTopicChanges();
  }

  void handleTopicDeletion(List<Uuid> topicIds) {
    context
        .getHost()
        .submitTask(() -> {
          offsetTopics.handleDeletion(topicIds);
          shareGroups.handleTopicDeletion(topicIds);
        });
  }

  CommittedOffsets getCommittedOffsets() {
    return offsets;
  }

  public DescribeGroupsResponse.Group describeClassicGroup(String groupId) {
    if (requireGroup(groupId) instanceof ClassicGroup classic) {
      return classic.describe();
    }
    throw new ApiException(
        ErrorCode.GROUP_ID_NOT_FOUND, "Group %s is not a classic group.".formatted(groupId));
  }

  public ConsumerGroupDescribeResponse.Group describeConsumerGroup(String groupId) {
    if (requireGroup(groupId) instanceof ConsumerGroup consumer) {
      return consumer.describe();
    }
    throw new ApiException(
        ErrorCode.GROUP_ID_NOT_FOUND, "Group %s is not a consumer group.".formatted(groupId));
  }

  @Override
  public long estimateBytes() {
    return offsets.getSizeBytes()
        + groups.entrySet().stream()
            .mapToLong(entry ->
                GroupMemory.estimateGroupBytes(entry.getKey()) + entry.getValue().estimateBytes())
            .sum();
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

  private Group requireGroup(String groupId) {
    ShardContext.checkLengths(groupId);
    Group group = groups.get(groupId);
    if (group == null) {
      throw new ApiException(
          ErrorCode.GROUP_ID_NOT_FOUND, "Group %s not found.".formatted(groupId));
    }
    return group;
  }

  private void expireOffsets() {
    for (var entry : new TreeMap<>(groups).entrySet()) {
      if (entry.getValue() instanceof ShareGroup) {
        // Its progress does not expire.
        continue;
      }
      offsets.expire(entry.getKey(), entry.getValue());
      if (entry.getValue().isEmpty() && !offsets.hasOffsets(entry.getKey())) {
        deleteGroup(entry.getKey());
      }
    }
    expiryTimer.restart(context.getNumber(GroupSettings.OFFSETS_RETENTION_CHECK_INTERVAL_MS));
  }
}
