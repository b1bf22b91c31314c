package io.towline.coordinator.consumer;

import io.towline.coordinator.GroupSettings;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.GroupEpochValue;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.TargetAssignmentValue;
import io.towline.coordinator.record.TargetEpochValue;
import io.towline.coordinator.shard.Client;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponseBuilder;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private final Map<String, ConsumerMember> members = new TreeMap<>();
  private final Map<String, ConsumerMember> staticMembers = new HashMap<>();
  private final Set<PartitionKey> heldPartitions = new HashSet<>();
  private final RegexSubscriptions regexes;
  private int epoch = INITIAL_EPOCH;
  private int targetEpoch = INITIAL_EPOCH;
  private long metadataHash;

  /** The subscribed topic names, or null if they must be collected again. */
  private @Nullable SortedSet<String> subscribedTopics;

  /** The metadata offset at which {@code metadataHash} was last verified. */
  private long hashedOffset = -1;

  /** Offsets age from here once nobody subscribes. The log has no field for it. */
  private long lastChangeMs;

  public ConsumerGroup(ShardContext context, String groupId) {
    this.context = context;
    this.groupId = groupId;
    regexes = new RegexSubscriptions(context, groupId);
  }

  /** Restores the groups in {@code records}, whose members get a full session to return. */
  public static Map<String, ConsumerGroup> restoreAll(ShardContext context, LatestRecords records) {
    var groups = new TreeMap<String, ConsumerGroup>();
    Function<String, ConsumerGroup> getGroup =
        groupId -> groups.computeIfAbsent(groupId, _ -> new ConsumerGroup(context, groupId));
    Function<MemberKey, ConsumerMember> getMember =
        key -> getGroup.apply(key.groupId()).getOrAddMember(key.name());
    records.forEach(
        RecordType.GROUP_EPOCH,
        (key, value) -> {
          getGroup.apply(key.groupId()).epoch = value.epoch();
          getGroup.apply(key.groupId()).metadataHash = value.metadataHash();
        });
    records.forEach(
        RecordType.TARGET_EPOCH,
        (key, value) -> {
          getGroup.apply(key.groupId()).targetEpoch = value.assignmentEpoch();
          getGroup.apply(key.groupId()).lastChangeMs = value.assignmentTimestamp();
        });
    records.forEach(
        RecordType.REGEX,
        (key, value) -> getGroup.apply(key.groupId()).regexes.restore(key.name(), value));
    records.forEach(
        RecordType.MEMBER,
        (key, value) -> getGroup.apply(key.groupId()).setDescription(getMember.apply(key), value));
    records.forEach(
        RecordType.TARGET_ASSIGNMENT,
        (key, value) ->
            getMember.apply(key).target = PartitionKey.flatten(value.topicPartitions()));
    records.forEach(
        RecordType.CURRENT_ASSIGNMENT,
        (key, value) -> getMember.apply(key).assignment.restore(value));
    for (ConsumerGroup group : groups.values()) {
      for (ConsumerMember member : group.members.values()) {
        group.renewSession(member);
        if (member.assignment.isRevoking()) {
          member.rebalanceTimer.restart(member.description.rebalanceTimeoutMs());
        }
      }
    }
    return groups;
  }

  public ConsumerGroupDescribeResponse.Group describe() {
    return new ConsumerGroupDescribeResponseBuilder.Group()
        .setGroupId(groupId)
        .setGroupState(getStateName())
        .setGroupEpoch(epoch)
        .setAssignmentEpoch(targetEpoch)
        .setAssignorName(selectAssignor().getName())
        .setMembers(
            members.values().stream()
                .map(member -> member.describe(context.getMetadata()))
                .toList())
        .build();
  }

  @Override
  public long estimateBytes() {
    long sizeBytes = (long) heldPartitions.size() * GroupMemory.PARTITION_BYTES;
    for (ConsumerMember member : members.values()) {
      sizeBytes += member.estimateBytes();
    }
    return sizeBytes;
  }

  @Override
  public long estimateMemberBytes(String memberId, @Nullable String instanceId) {
    ConsumerMember member =
        instanceId == null ? members.get(memberId) : findStaticMember(instanceId);
    return member == null ? 0 : member.estimateBytes();
  }

  @Override
  public boolean isEmpty() {
    return members.isEmpty();
  }

  @Override
  public ListGroupsResponse.Group createListEntry() {
    return new ListGroupsResponse.Group(groupId, ConsumerProtocol.TYPE, getStateName(), "consumer");
  }

  @Override
  public Optional<Set<String>> findSubscribedTopics() {
    return Optional.of(getSubscribedTopics());
  }

  @Override
  public long getRetentionStartMs(long commitMs) {
    return isEmpty() ? Math.max(commitMs, lastChangeMs) : commitMs;
  }

  @Override
  public PartitionCheck validateCommit(OffsetCommitRequest request, short version) {
    int claimedEpoch = request.generationIdOrMemberEpoch();
    if (claimedEpoch < 0 && isEmpty()) {
      return PartitionCheck.ANY;
    }
    ConsumerMember member = requireMember(request.memberId(), null);
    if (!member.isClassic() && version < MEMBER_EPOCH_COMMIT_VERSION) {
      throw new ApiException(ErrorCode.UNSUPPORTED_VERSION);
    }
    if (claimedEpoch == member.assignment.getEpoch()) {
      return PartitionCheck.ANY;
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
          requireMember(Objects.requireNonNullElse(request.memberId(), ""), null);
      if (request.memberEpoch() != member.assignment.getEpoch()) {
        throw createStaleEpochError(member);
      }
    }
  }

  @Override
  public void removeMember(LeaveGroupRequest.Member identity) {
    ConsumerMember member =
        identity.memberId().isEmpty() ? findStaticMember(identity.groupInstanceId()) : null;
    evict(
        member != null ? member : requireMember(identity.memberId(), identity.groupInstanceId()),
        "it left");
  }

  @Override
  public void delete() {
    context.write(RecordType.TARGET_EPOCH, new GroupKey(groupId), null);
    context.write(RecordType.GROUP_EPOCH, new GroupKey(groupId), null);
  }

  int getTargetEpoch() {
    return targetEpoch;
  }

  @Nullable ConsumerMember findStaticMember(@Nullable String instanceId) {
    return instanceId == null ? null : staticMembers.get(instanceId);
  }

  /** Returns the member, and throws if it is unknown or a newer one has its instance id. */
  ConsumerMember requireMember(String memberId, @Nullable String instanceId) {
    ConsumerMember member =
        instanceId == null ? members.get(memberId) : staticMembers.get(instanceId);
    if (member == null) {
      throw new ApiException(
          ErrorCode.UNKNOWN_MEMBER_ID, "Member %s is not in group %s".formatted(memberId, groupId));
    }
    if (!member.id.equals(memberId)) {
      throw new ApiException(
          ErrorCode.FENCED_INSTANCE_ID,
          "Member %s has replaced this one as instance %s".formatted(member.id, instanceId));
    }
    return member;
  }

  /**
   * Returns the member that joins as {@code memberId}; a static one takes over from its
   * predecessor.
   */
  ConsumerMember admitMember(String memberId, @Nullable String instanceId) {
    ConsumerMember predecessor = findStaticMember(instanceId);
    ConsumerMember sameId = members.get(memberId);
    if (sameId != null && !Objects.equals(sameId.description.instanceId(), instanceId)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Member %s is in the group with another InstanceId".formatted(memberId));
    }
    if (predecessor == null) {
      long maxSize = context.getNumber(GroupSettings.CONSUMER_MAX_SIZE);
      if (sameId == null && members.size() >= maxSize) {
        throw new ApiException(
            ErrorCode.GROUP_MAX_SIZE_REACHED,
            "Group %s has group.consumer.max.size=%d members".formatted(groupId, maxSize));
      }
      return getOrAddMember(memberId);
    }
    writeTombstones(predecessor);
    members.remove(predecessor.id);
    predecessor.id = memberId;
    predecessor.assignment.suspend(0);
    members.put(memberId, predecessor);
    saveMember(predecessor);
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
      Client client) {
    MemberValue previous = member.description;
    boolean raisesEpoch = false;
    if (!description.equals(previous)) {
      setDescription(member, description);
      context.write(RecordType.MEMBER, new MemberKey(groupId, member.id), description);
      raisesEpoch =
          previous.equals(ConsumerMember.NO_DESCRIPTION)
              || !description.subscribedTopicNames().equals(previous.subscribedTopicNames())
              || !Objects.equals(
                  description.subscribedTopicRegex(), previous.subscribedTopicRegex())
              || !Objects.equals(description.serverAssignor(), previous.serverAssignor());
    }
    if (regexes.refresh(member.getRegex(), client) || raisesEpoch) {
      raiseEpoch();
    }
    refreshTarget();
    renewSession(member);
    boolean hasChanged = member.assignment.reconcile(targetEpoch, member.target, owned);
    if (hasChanged) {
      saveAssignment(member);
      member.rebalanceTimer.cancel();
      if (member.assignment.isRevoking()) {
        member.rebalanceTimer.restart(description.rebalanceTimeoutMs());
      }
    }
    return hasChanged;
  }

  /** Computes the target assignment if the group or its topics have changed. */
  void refreshTarget() {
    if (hashedOffset != context.getMetadata().endOffset()) {
      hashedOffset = context.getMetadata().endOffset();
      if (computeMetadataHash() != metadataHash) {
        raiseEpoch();
      }
    }
    if (targetEpoch < epoch) {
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
    members.remove(member.id);
    staticMembers.remove(member.description.instanceId());
    member.assignment.releaseAll();
    member.sessionTimer.cancel();
    member.rebalanceTimer.cancel();
    writeTombstones(member);
    raiseEpoch();
    if (isEmpty()) {
      // Its record carries the time from which the offsets age.
      computeTarget();
    }
  }

  void saveAssignment(ConsumerMember member) {
    context.write(
        RecordType.CURRENT_ASSIGNMENT,
        new MemberKey(groupId, member.id),
        member.assignment.toValue());
  }

  /** Continues a classic group whose members, with their partitions, were just added. */
  void adoptGeneration(int generation) {
    epoch = generation;
    targetEpoch = generation;
    saveEpoch();
    saveTargetEpoch();
    members.values().forEach(this::saveMember);
    members.values().forEach(this::renewSession);
  }

  ConsumerMember getOrAddMember(String memberId) {
    return members.computeIfAbsent(
        memberId,
        _ ->
            new ConsumerMember(
                memberId, new MemberAssignment(heldPartitions), context.getTimers(), this::evict));
  }

  void setDescription(ConsumerMember member, MemberValue description) {
    member.description = description;
    if (description.instanceId() != null) {
      staticMembers.put(description.instanceId(), member);
    }
  }

  private void raiseEpoch() {
    epoch++;
    subscribedTopics = null;
    regexes.retain(
        members.values().stream().map(ConsumerMember::getRegex).collect(Collectors.toSet()));
    saveEpoch();
  }

  private void saveEpoch() {
    metadataHash = computeMetadataHash();
    context.write(
        RecordType.GROUP_EPOCH, new GroupKey(groupId), new GroupEpochValue(epoch, metadataHash));
  }

  private void saveTargetEpoch() {
    lastChangeMs = context.getWallClockMs();
    context.write(
        RecordType.TARGET_EPOCH,
        new GroupKey(groupId),
        new TargetEpochValue(targetEpoch, lastChangeMs));
  }

  private void computeTarget() {
    // Static members sort by instance id, so that a restart leaves their ranges as they are.
    List<ConsumerMember> ordered =
        members.values().stream()
            .sorted(
                Comparator.comparing(member ->
                    Objects.requireNonNullElse(member.description.instanceId(), member.id)))
            .toList();
    var subscribers = new TreeMap<String, List<Integer>>();
    for (int index = 0; index < ordered.size(); index++) {
      for (String name : streamTopics(ordered.get(index)).distinct().toList()) {
        subscribers.computeIfAbsent(name, _ -> new ArrayList<>()).add(index);
      }
    }
    var topics = new ArrayList<Assignor.Subscribers>();
    subscribers.forEach((name, memberIndexes) -> {
      Topic topic = context.getMetadata().getTopic(name);
      if (topic != null) {
        topics.add(new Assignor.Subscribers(topic.id(), topic.partitionCount(), memberIndexes));
      }
    });
    List<SortedSet<PartitionKey>> targets =
        selectAssignor().assign(topics, ordered.stream().map(member -> member.target).toList());
    for (int index = 0; index < ordered.size(); index++) {
      ConsumerMember member = ordered.get(index);
      if (!member.target.equals(targets.get(index))) {
        member.target = targets.get(index);
        saveTarget(member);
      }
    }
    targetEpoch = epoch;
    saveTargetEpoch();
  }

  /** Returns the assignor that most members ask for, and otherwise the broker's first. */
  private Assignor selectAssignor() {
    return Collections.max(
        context.getConfig().get(GroupSettings.ASSIGNORS),
        Comparator.comparingLong(assignor ->
            members.values().stream()
                .filter(member -> assignor.getName().equals(member.description.serverAssignor()))
                .count()));
  }

  private long computeMetadataHash() {
    long hash = 0;
    for (String name : getSubscribedTopics()) {
      Topic topic = context.getMetadata().getTopic(name);
      if (topic != null) {
        hash =
            HashCommon.mix(HashCommon.mix(hash + topic.id().high()) + topic.id().low())
                + topic.partitionCount();
      }
    }
    return hash;
  }

  private SortedSet<String> getSubscribedTopics() {
    if (subscribedTopics == null) {
      subscribedTopics =
          members.values().stream()
              .flatMap(this::streamTopics)
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return subscribedTopics;
  }

  private Stream<String> streamTopics(ConsumerMember member) {
    return Stream.concat(
        member.description.subscribedTopicNames().stream(),
        regexes.getTopics(member.getRegex()).stream());
  }

  private String getStateName() {
    if (isEmpty()) {
      return "Empty";
    }
    if (targetEpoch < epoch) {
      return "Assigning";
    }
    return members.values().stream().allMatch(member -> member.assignment.isReconciled(targetEpoch))
        ? "Stable"
        : "Reconciling";
  }

  private void saveMember(ConsumerMember member) {
    context.write(RecordType.MEMBER, new MemberKey(groupId, member.id), member.description);
    saveTarget(member);
    saveAssignment(member);
  }

  private void saveTarget(ConsumerMember member) {
    context.write(
        RecordType.TARGET_ASSIGNMENT,
        new MemberKey(groupId, member.id),
        new TargetAssignmentValue(PartitionKey.groupByTopic(member.target)));
  }

  private void writeTombstones(ConsumerMember member) {
    var key = new MemberKey(groupId, member.id);
    context.write(RecordType.CURRENT_ASSIGNMENT, key, null);
    context.write(RecordType.TARGET_ASSIGNMENT, key, null);
    context.write(RecordType.MEMBER, key, null);
  }

  private static ApiException createStaleEpochError(ConsumerMember member) {
    return new ApiException(
        member.isClassic() ? ErrorCode.ILLEGAL_GENERATION : ErrorCode.STALE_MEMBER_EPOCH);
  }
}
