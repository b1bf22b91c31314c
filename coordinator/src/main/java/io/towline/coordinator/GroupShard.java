package io.towline.coordinator;

import io.towline.coordinator.classic.ClassicGroup;
import io.towline.coordinator.consumer.ConsumerGroup;
import io.towline.coordinator.consumer.RegainedPartitions;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ReusedGroupId;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.Shard;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.ShardHost;
import io.towline.coordinator.shard.Timers;
import io.towline.coordinator.shard.TopicChanges;
import io.towline.coordinator.share.ShareCallBudget;
import io.towline.coordinator.share.ShareGroup;
import io.towline.coordinator.share.ShareGroups;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.coordinator.streams.StreamsGroups;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.DescribeGroupsResponse;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups and offsets of one partition of {@code __consumer_offsets}: a deterministic state
 * machine without I/O. Each operation changes the state at once and writes its records to the
 * {@link ShardContext}. It refuses by throwing {@link ApiException}.
 */
public final class GroupShard implements Shard {
  private static final Logger LOG = LoggerFactory.getLogger(GroupShard.class);
  private static final int GROUP_NOT_FOUND_COMMIT_VERSION = 9;

  private final ShardContext context;
  private final Map<String, Group> groups = new TreeMap<>();
  private final CommittedOffsets offsets;
  private final OffsetTopics offsetTopics;
  private final ConsumerGroups consumerGroups;
  private final RegainedPartitions regainedPartitions = new RegainedPartitions();
  private final ShareGroups shareGroups;
  private final StreamsGroups streamsGroups;
  private final Timers.Timer expiryTimer;

  GroupShard(
      ShardContext context,
      MetadataCatchUp.OffsetQuery offsetQuery,
      ShareStateStore shareStates,
      ShareCallBudget shareBudget,
      LatestRecords records) {
    this.context = context;
    offsets = new CommittedOffsets(context);
    offsetTopics = new OffsetTopics(context, offsets, offsetQuery);
    consumerGroups = new ConsumerGroups(context, groups, regainedPartitions, records);
    streamsGroups = new StreamsGroups(context, groups, records);
    records.forEachWithEpoch(
        RecordType.OFFSET,
        (key, value, logEpoch) -> {
          offsetTopics.loadOffset(key, value, logEpoch);
          // Consumers that assign their own partitions have offsets but no group record.
          groups.computeIfAbsent(key.groupId(), groupId -> new ClassicGroup(context, groupId));
        });
    records.forEachPending(
        RecordType.OFFSET,
        (producerId, key, value) -> {
          offsets.putPending(producerId, key, offsetTopics.bindOffset(key, value));
          groups.computeIfAbsent(key.groupId(), groupId -> new ClassicGroup(context, groupId));
        });
    // A share group has no offsets, so those under its id belong to a successor without a record.
    groups.keySet().forEach(records::outdateShareGroup);
    shareGroups = new ShareGroups(context, shareStates, shareBudget, groups, records);
    records.listReusedGroupIds().forEach(this::deleteOutdatedRecords);
    context.getHost().getRequestOrder().getCommittedKeys().removeIf(key -> !offsets.hasOffset(key));
    expiryTimer = context.getTimers().create(this::expireOffsets);
    expiryTimer.restart(context.getNumber(GroupSettings.OFFSETS_RETENTION_CHECK_INTERVAL_MS));
  }

  /** It repeats loaded records, so it must precede every change of the group. */
  private void deleteOutdatedRecords(ReusedGroupId reusedId) {
    ShardHost host = context.getHost();
    Group group = groups.get(reusedId.groupId());
    boolean isRepairable =
        reusedId.estimateRepairBytes() <= host.getMaxRecordBytes() && host.checkWritable();
    LOG.warn(
        "The group id {} was used by several group types. Loaded type: {}. {} {} outdated records.",
        reusedId.groupId(),
        group == null ? "none" : group.createListEntry().groupType(),
        isRepairable ? "Deleting" : "Ignoring",
        reusedId.outdatedKeys().size());
    if (!isRepairable) {
      return;
    }
    reusedId.visitRepairRecords(context::writeEncoded);
    if (reusedId.currentRecords().isEmpty() && group instanceof ClassicGroup classic) {
      // Stock returns no offsets of a group whose last record is a tombstone.
      classic.persistGroup();
    }
    host.flushIfFull();
    // Stock creates a group for an earlier offset, and compaction can drop each tombstone of the
    // repair that deletes it. Such a compaction also drops an offset that is written again.
    offsets.rewriteOffsets(reusedId.groupId());
  }

  public ConsumerGroups getConsumerGroups() {
    return consumerGroups;
  }

  public StreamsGroups getStreamsGroups() {
    return streamsGroups;
  }

  public ShareGroups getShareGroups() {
    return shareGroups;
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
    // Only after the checks above, so that a former member learns that it must join again.
    if (isGrowth
        && isTransactional
        && offsets.estimateAddedBytes(request, /* isTransactional= */ false) == 0) {
      // The marker frees all of it, since the offsets replace existing ones.
      Topic offsetsTopic = context.getMetadata().getTopic(GroupCoordinator.TOPIC);
      context
          .getMemory()
          .reserveTemporary(
              addedBytes,
              offsets::measurePendingBytes,
              offsetsTopic == null ? 1 : offsetsTopic.partitionCount());
    } else if (isGrowth) {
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
        + regainedPartitions.estimateBytes()
        + groups.entrySet().stream()
            .mapToLong(entry ->
                GroupMemory.estimateGroupBytes(entry.getKey()) + entry.getValue().estimateBytes())
            .sum();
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
