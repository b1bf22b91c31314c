package io.towline.coordinator.consumer;

import io.towline.coordinator.classic.PendingMemberIds;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.GroupEpochValue;
import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.record.TargetEpochValue;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponseBuilder;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a KIP-848 group. Any change of members, subscriptions or subscribed topics raises
 * the group epoch; the next heartbeat computes the target assignment for that epoch.
 */
public final class ConsumerGroup implements Group {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroup.class);
  private static final int INITIAL_EPOCH = 1;
  private static final int MEMBER_EPOCH_COMMIT_VERSION = 9;

  final ShardContext context;
  final String groupId;
  final MemberIndex<ConsumerMember> members;
  final RegexSubscriptions regexes;
  final GroupWriter writer;
  final PendingMemberIds pendingIds;

  /** Whether a member has changed since {@link ClassicConversion} last examined all of them. */
  boolean hasUncheckedChange = true;

  private final Set<PartitionKey> heldPartitions = new HashSet<>();
  private final SubscribedTopics topics;
  private int epoch = INITIAL_EPOCH;
  private int targetEpoch = INITIAL_EPOCH;
  private long metadataHash;

  /** The number of partitions in all members' targets. */
  private long targetPartitionCount;

  /** The metadata offset at which {@code metadataHash} was last verified. */
  private long hashedOffset = -1;

  /** Offsets age from here once nobody subscribes. The log has no field for it. */
  private long lastChangeMs;

  /** Until this time, changes of the group wait to share one computation of the target. */
  private long nextAssignmentMs = Long.MIN_VALUE;

  public ConsumerGroup(ShardContext context, String groupId) {
    this.context = context;
    this.groupId = groupId;
    members = new MemberIndex<>(groupId, new TreeMap<>());
    regexes = new RegexSubscriptions(context, groupId);
    writer = new GroupWriter(context, groupId);
    pendingIds = new PendingMemberIds(context.getTimers(), () -> {});
    topics = new SubscribedTopics(context, members, regexes);
  }

  public ConsumerGroupDescribeResponse.Group describe() {
    return new ConsumerGroupDescribeResponseBuilder.Group()
        .setGroupId(groupId)
        .setGroupState(getStateName())
        .setGroupEpoch(epoch)
        .setAssignmentEpoch(targetEpoch)
        .setAssignorName(topics.selectAssignor().getName())
        .setMembers(
            members.getAll().stream()
                .map(member -> member.describe(context.getMetadata()))
                .toList())
        .build();
  }

  @Override
  public long estimateBytes() {
    long sizeBytes = countPartitions() * GroupMemory.PARTITION_BYTES + regexes.estimateBytes();
    for (ConsumerMember member : members.getAll()) {
      sizeBytes += member.estimateBytes();
    }
    return sizeBytes + pendingIds.estimateBytes();
  }

  @Override
  public long estimateMemberBytes(String memberId, @Nullable String instanceId) {
    ConsumerMember member = members.find(memberId, instanceId);
    return member == null ? 0 : member.estimateBytes();
  }

  @Override
  public boolean isEmpty() {
    return members.getCount() == 0;
  }

  @Override
  public ListGroupsResponse.Group createListEntry() {
    return new ListGroupsResponse.Group(groupId, ConsumerProtocol.TYPE, getStateName(), "consumer");
  }

  @Override
  public Optional<Set<String>> findSubscribedTopics() {
    return Optional.of(topics.getNames());
  }

  @Override
  public long getRetentionStartMs(long commitMs) {
    return Math.max(
        commitMs, isAssigning() && !isEmpty() ? context.getWallClockMs() : lastChangeMs);
  }

  @Override
  public PartitionCheck validateCommit(
      OffsetCommitRequest request, short version, boolean isTransactional) {
    int claimedEpoch = request.generationIdOrMemberEpoch();
    if (claimedEpoch < 0 && isEmpty()) {
      return PartitionCheck.ANY;
    }
    ConsumerMember member = members.require(request.memberId(), null);
    if (!isTransactional && !member.isClassic() && version < MEMBER_EPOCH_COMMIT_VERSION) {
      throw new ApiException(ErrorCode.UNSUPPORTED_VERSION);
    }
    if (claimedEpoch == member.assignment.getEpoch()) {
      // A client's background thread takes a new epoch while the application still has records of
      // a released partition.
      return (topicId, partition) -> {
        if (isTransactional
            && !member.assignment.holdsPartition(new PartitionKey(topicId, partition))
            && isSubscribed(topicId)) {
          throw createStaleEpochError(member);
        }
      };
    }
    // A commit can cross a heartbeat that raises the epoch; it stands if the partition never moved.
    return (topicId, partition) -> {
      if (claimedEpoch > member.assignment.getEpoch()
          || !member.assignment.hasHeldSince(new PartitionKey(topicId, partition), claimedEpoch)) {
        throw createStaleEpochError(member);
      }
    };
  }

  @Override
  public void validateFetch(OffsetFetchRequest.Group request) {
    if (request.memberId() != null || request.memberEpoch() >= 0) {
      ConsumerMember member =
          members.require(Objects.requireNonNullElse(request.memberId(), ""), null);
      if (request.memberEpoch() != member.assignment.getEpoch()) {
        throw createStaleEpochError(member);
      }
    }
  }

  @Override
  public void removeMember(LeaveGroupRequest.Member identity) {
    evict(members.requireLeaving(identity), "it left");
  }

  @Override
  public void delete() {
    pendingIds.cancelTimers();
    writer.deleteGroup();
  }

  /** Returns whether the target assignment is outdated. */
  boolean isAssigning() {
    return targetEpoch < epoch;
  }

  int getTargetEpoch() {
    return targetEpoch;
  }

  /**
   * Returns the member that joins as {@code memberId}; a static one takes over from its
   * predecessor.
   */
  ConsumerMember admitMember(String memberId, @Nullable String instanceId) {
    regexes.invalidateMatches();
    ConsumerMember predecessor = members.findStatic(instanceId);
    ConsumerMember sameId = members.find(memberId, null);
    if (sameId != null && !Objects.equals(sameId.description.instanceId(), instanceId)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Member %s is in the group with another InstanceId".formatted(memberId));
    }
    if (predecessor == null) {
      long maxSize = context.getNumber(GroupSettings.CONSUMER_MAX_SIZE);
      if (sameId == null && members.getCount() >= maxSize) {
        throw new ApiException(
            ErrorCode.GROUP_MAX_SIZE_REACHED,
            "Group %s has group.consumer.max.size=%d members".formatted(groupId, maxSize));
      }
      return getOrAddMember(memberId);
    }
    writer.deleteMember(predecessor);
    members.remove(predecessor);
    predecessor.id = memberId;
    predecessor.assignment.suspend(0);
    members.add(predecessor);
    writer.saveMember(predecessor);
    return predecessor;
  }

  /**
   * Takes a member's description and what it owns, and moves it toward its target.
   *
   * @return whether its epoch or partitions changed
   */
  boolean update(
      ConsumerMember member,
      MemberValue description,
      @Nullable Set<PartitionKey> owned,
      GroupClient client) {
    MemberValue previous = member.description;
    boolean raisesEpoch = false;
    if (!description.equals(previous)) {
      setDescription(member, description);
      writer.saveDescription(member);
      hasUncheckedChange = true;
      raisesEpoch =
          previous.equals(ConsumerMember.NO_DESCRIPTION)
              || !description.subscribedTopicNames().equals(previous.subscribedTopicNames())
              || !Objects.equals(
                  description.subscribedTopicRegex(), previous.subscribedTopicRegex())
              || !Objects.equals(description.serverAssignor(), previous.serverAssignor());
    }
    renewSession(member);
    try {
      try {
        raisesEpoch |= regexes.refresh(member.getRegex(), client);
      } finally {
        if (raisesEpoch) {
          raiseEpoch();
        }
      }
      refreshTarget();
    } catch (ApiException e) {
      if (previous.equals(ConsumerMember.NO_DESCRIPTION)) {
        // Its retry may come with another member id.
        evict(member, "its assignment exceeds the memory limit");
      }
      throw e;
    }
    if (raisesEpoch && isAssigning() && topics.removeUnsubscribed(member)) {
      writer.saveTarget(member);
      member.assignment.markOutdated();
    }
    boolean hasChanged = member.assignment.reconcile(targetEpoch, member.target, owned);
    if (member.isClassic()) {
      // It takes a new generation on the application's thread.
      member.assignment.clearRegained(member.assignment.getAssigned());
    }
    if (hasChanged) {
      writer.saveAssignment(member);
      hasUncheckedChange = true;
      member.resetRebalanceTimer();
    }
    return hasChanged;
  }

  /**
   * Computes the target assignment if the group or its topics have changed. At the memory limit, it
   * throws and keeps the previous one.
   */
  void refreshTarget() {
    if (!isAssigning() && hashedOffset != context.getMetadata().endOffset()) {
      hashedOffset = context.getMetadata().endOffset();
      if (topics.computeMetadataHash() != metadataHash) {
        raiseEpoch();
      }
    }
    if (isAssigning() && context.getNowMs() >= nextAssignmentMs) {
      computeTarget();
    }
  }

  void renewSession(ConsumerMember member) {
    MemberValue.Classic classic = member.description.classic();
    member.sessionTimer.restart(
        classic != null
            ? classic.sessionTimeoutMs()
            : context.getGroupConfig(groupId, "consumer.session.timeout.ms"));
  }

  void evict(ConsumerMember member, String reason) {
    LOG.info("Group {} removes member {}: {}", groupId, member.id, reason);
    deleteMember(member);
    raiseEpoch();
    if (isEmpty()) {
      // Its record carries the time from which the offsets age.
      computeTarget();
    }
  }

  void deleteWithMembers() {
    List.copyOf(members.getAll()).forEach(this::deleteMember);
    topics.deleteUnusedRegexes();
    delete();
  }

  private void deleteMember(ConsumerMember member) {
    regexes.invalidateMatches();
    members.remove(member);
    member.assignment.releaseAll();
    member.sessionTimer.cancel();
    member.rebalanceTimer.cancel();
    writer.deleteMember(member);
    hasUncheckedChange = true;
  }

  /** Continues a classic group whose members, with their partitions, were just added. */
  void adoptGeneration(int generation) {
    epoch = generation;
    targetEpoch = generation;
    saveEpoch();
    saveTargetEpoch();
    members.getAll().forEach(writer::saveMember);
    activateMembers();
    // The classic leader may have assigned from older metadata, or left partitions for a second
    // round.
    if (targetPartitionCount != topics.countPartitions()) {
      raiseEpoch();
    }
  }

  ConsumerMember getOrAddMember(String memberId) {
    ConsumerMember member = members.find(memberId, null);
    if (member == null) {
      member =
          new ConsumerMember(
              memberId, new MemberAssignment(heldPartitions), context.getTimers(), this::evict);
      members.add(member);
    }
    return member;
  }

  void setDescription(ConsumerMember member, MemberValue description) {
    members.remove(member);
    member.description = description;
    members.add(member);
  }

  void restoreEpoch(GroupEpochValue stored) {
    epoch = stored.epoch();
    metadataHash = stored.metadataHash();
  }

  void restoreTargetEpoch(TargetEpochValue stored) {
    targetEpoch = stored.assignmentEpoch();
    lastChangeMs = stored.assignmentTimestamp();
  }

  /** Starts the timeouts of restored or converted members, and counts their targets. */
  void activateMembers() {
    for (ConsumerMember member : members.getAll()) {
      targetPartitionCount += member.target.size();
      renewSession(member);
      member.resetRebalanceTimer();
    }
  }

  private boolean isSubscribed(Uuid topicId) {
    Topic topic = context.getMetadata().getTopic(topicId);
    return topic != null && topics.getNames().contains(topic.name());
  }

  private void raiseEpoch() {
    epoch++;
    topics.invalidate();
    // The hash takes a pass over all members, so it follows with the target.
    writer.saveEpoch(epoch, metadataHash);
  }

  private void saveEpoch() {
    metadataHash = topics.computeMetadataHash();
    writer.saveEpoch(epoch, metadataHash);
  }

  private void saveTargetEpoch() {
    lastChangeMs = context.getWallClockMs();
    writer.saveTargetEpoch(targetEpoch, lastChangeMs);
  }

  private long countPartitions() {
    return Math.max(heldPartitions.size(), targetPartitionCount);
  }

  private void computeTarget() {
    topics.deleteUnusedRegexes();
    long subscribedCount = topics.countPartitions();
    context
        .getMemory()
        .reserveGrowth((subscribedCount - countPartitions()) * GroupMemory.PARTITION_BYTES);
    targetPartitionCount = subscribedCount;
    if (topics.computeMetadataHash() != metadataHash) {
      saveEpoch();
    }
    nextAssignmentMs =
        context.getNowMs()
            + (isEmpty() ? 0 : context.getGroupConfig(groupId, "consumer.assignment.interval.ms"));
    topics.assignTargets(writer::saveTarget);
    targetEpoch = epoch;
    saveTargetEpoch();
  }

  private String getStateName() {
    if (isEmpty()) {
      return "Empty";
    }
    if (isAssigning()) {
      return "Assigning";
    }
    return members.getAll().stream().allMatch(member -> member.assignment.isReconciled(targetEpoch))
        ? "Stable"
        : "Reconciling";
  }

  static ApiException createStaleEpochError(ConsumerMember member) {
    return new ApiException(
        member.isClassic() ? ErrorCode.ILLEGAL_GENERATION : ErrorCode.STALE_MEMBER_EPOCH);
  }
}
