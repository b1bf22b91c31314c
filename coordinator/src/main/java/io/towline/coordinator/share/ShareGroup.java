package io.towline.coordinator.share;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareAssignmentValue;
import io.towline.coordinator.record.ShareEpochValue;
import io.towline.coordinator.record.ShareMemberValue;
import io.towline.coordinator.record.TargetAssignmentValue;
import io.towline.coordinator.record.TargetEpochValue;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupLookup;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.MetadataHash;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.TopicPartitions;
import io.towline.protocol.message.share.ShareGroupDescribeResponse;
import io.towline.protocol.message.share.ShareGroupDescribeResponseBuilder;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponse;
import io.towline.protocol.message.share.ShareGroupHeartbeatResponseBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The members of one share group and their assignment. */
public final class ShareGroup implements Group {
  private static final String TYPE = "share";

  /** A member that waits for its first partitions asks again this soon. */
  private static final int INITIALIZATION_HEARTBEAT_INTERVAL_MS = 100;

  /** Leaves half of the int32 range for the group's own changes. */
  private static final int INITIAL_EPOCH_MODULUS = 1 << 30;

  final ShareTopics topics = new ShareTopics();
  final MemberIndex<ShareMember> members;
  final ShareStateChanges stateChanges;

  private final ShardContext context;
  private final String groupId;
  private final GroupKey key;
  private final ShareStateVerifier stateVerifier;
  private int epoch = 1;
  private int targetEpoch = 1;
  private long metadataHash;

  /** By topic name, or null if they must be collected again. */
  private @Nullable SortedMap<String, List<ShareMember>> subscribers;

  ShareGroup(ShardContext context, ShareStateStore store, ShareCallBudget budget, String groupId) {
    this.context = context;
    this.groupId = groupId;
    key = new GroupKey(groupId);
    members = new MemberIndex<>(groupId, new LinkedHashMap<>());
    stateChanges =
        new ShareStateChanges(context, store, budget, groupId, topics, this::raiseEpochAbove);
    stateVerifier = new ShareStateVerifier(context, store, budget, groupId, topics);
  }

  /**
   * Starts a new group. Each increment of an epoch writes a record, so the log's end offset exceeds
   * the state epochs of all former groups with this id, whose late requests are then fenced.
   */
  void startNewGroup() {
    epoch = 1 + (int) (context.getHost().getLogEndOffset() % INITIAL_EPOCH_MODULUS);
    targetEpoch = epoch;
    // Stock's replay keeps a classic group for a deleted offset, and fails at this group's records.
    context.write(RecordType.CLASSIC_GROUP, key, null);
  }

  void restoreEpoch(ShareEpochValue value) {
    epoch = value.epoch();
    metadataHash = value.metadataHash();
  }

  void restoreTargetEpoch(TargetEpochValue value) {
    targetEpoch = value.assignmentEpoch();
  }

  ShareMember getOrAddMember(String memberId) {
    ShareMember member = members.find(memberId, null);
    if (member == null) {
      member = new ShareMember(memberId, context.getTimers(), this::evictMember);
      members.add(member);
      restartSession(member);
    }
    return member;
  }

  ShareGroupHeartbeatResponse handleHeartbeat(
      ShareGroupHeartbeatRequest request, GroupClient client) {
    var response = new ShareGroupHeartbeatResponseBuilder().setMemberId(request.memberId());
    if (request.memberEpoch() == ShareGroupHeartbeatRequest.LEAVE_EPOCH) {
      evictMember(members.require(request.memberId(), null));
      return response.setMemberEpoch(request.memberEpoch()).build();
    }
    ShareMember member = admitMember(request, client);
    restartSession(member);
    List<Topic> subscribed = listSubscribedTopics();
    stateChanges.initializeMissing(subscribed);
    stateVerifier.verifyIfDue(subscribed, () -> !isEmpty());
    if (computeMetadataHash() != metadataHash) {
      raiseEpoch();
    }
    if (targetEpoch < epoch) {
      assignTargets();
    }
    // A member that names its previous epoch has missed a response.
    if (member.epoch != targetEpoch
        || request.memberEpoch() != member.epoch
        || request.subscribedTopicNames() != null) {
      response.setAssignment(new ConsumerGroupHeartbeatResponse.Assignment(member.target));
    }
    if (member.epoch != targetEpoch) {
      member.previousEpoch = request.memberEpoch();
      member.epoch = targetEpoch;
      member.assignment = member.target;
      context.write(
          RecordType.SHARE_ASSIGNMENT,
          new MemberKey(groupId, member.id),
          new ShareAssignmentValue(
              member.epoch, member.previousEpoch, (byte) 0, member.assignment));
    }
    int intervalMs = context.getGroupConfig(groupId, "share.heartbeat.interval.ms");
    return response
        .setMemberEpoch(member.epoch)
        .setHeartbeatIntervalMs(
            stateChanges.isPending() && member.target.isEmpty()
                ? Math.min(intervalMs, INITIALIZATION_HEARTBEAT_INTERVAL_MS)
                : intervalMs)
        .build();
  }

  /** Checks the sender, and stores its description. A refusal changes nothing. */
  private ShareMember admitMember(ShareGroupHeartbeatRequest request, GroupClient client) {
    boolean isJoin = request.memberEpoch() == ShareGroupHeartbeatRequest.JOIN_EPOCH;
    ShareMember known =
        isJoin ? members.find(request.memberId(), null) : members.require(request.memberId(), null);
    if (known == null) {
      stateChanges.requireNoAdminChange();
      long maxSize = context.getNumber(ShareSettings.MAX_SIZE);
      if (members.getCount() >= maxSize) {
        throw new ApiException(
            ErrorCode.GROUP_MAX_SIZE_REACHED,
            "The share group has reached its maximum capacity of %d members.".formatted(maxSize));
      }
    } else if (!isJoin
        && request.memberEpoch() != known.epoch
        && request.memberEpoch() != known.previousEpoch) {
      throw new ApiException(
          ErrorCode.FENCED_MEMBER_EPOCH,
          "memberEpoch=%d differs from the member's epoch %d. The member must rejoin."
              .formatted(request.memberEpoch(), known.epoch));
    }
    List<String> names = request.subscribedTopicNames();
    var description =
        new ShareMemberValue(
            request.rackId() != null || known == null
                ? request.rackId()
                : known.description.rackId(),
            client.clientId(),
            client.host(),
            names == null
                ? requireNonNull(known).description.subscribedTopicNames()
                : List.copyOf(new TreeSet<>(names)));
    if (known != null && description.equals(known.description)) {
      return known;
    }
    context
        .getMemory()
        .reserve(
            known == null ? 0 : ShareMember.estimateBytes(known.description),
            ShareMember.estimateBytes(description));
    ShareMember member = getOrAddMember(request.memberId());
    boolean isSubscriptionChanged =
        !description.subscribedTopicNames().equals(member.description.subscribedTopicNames());
    member.description = description;
    context.write(RecordType.SHARE_MEMBER, new MemberKey(groupId, member.id), description);
    if (isSubscriptionChanged) {
      subscribers = null;
      raiseEpoch();
    }
    return member;
  }

  private void restartSession(ShareMember member) {
    member.sessionTimer.restart(context.getGroupConfig(groupId, "share.session.timeout.ms"));
  }

  private void evictMember(ShareMember member) {
    member.sessionTimer.cancel();
    members.remove(member);
    subscribers = null;
    // Stock loads these tombstones only in this order.
    var memberKey = new MemberKey(groupId, member.id);
    context.write(RecordType.SHARE_ASSIGNMENT, memberKey, null);
    context.write(RecordType.SHARE_TARGET, memberKey, null);
    context.write(RecordType.SHARE_MEMBER, memberKey, null);
    raiseEpoch();
  }

  private int raiseEpochAbove(int otherEpoch) {
    epoch = Math.max(epoch, otherEpoch);
    return raiseEpoch();
  }

  private int raiseEpoch() {
    metadataHash = computeMetadataHash();
    context.write(RecordType.SHARE_EPOCH, key, new ShareEpochValue(++epoch, metadataHash));
    if (isEmpty()) {
      assignTargets();
    }
    return epoch;
  }

  private void assignTargets() {
    var assignor = new ShareAssignor();
    for (Topic topic : listSubscribedTopics()) {
      assignor.assignTopic(
          topic.id(),
          topics.getInitialized(topic).stream().toArray(),
          getSubscribers().getOrDefault(topic.name(), List.of()));
    }
    for (ShareMember member : members.getAll()) {
      if (!ShareMember.areEqual(member.target, assignor.getTarget(member))) {
        member.target = assignor.getTarget(member);
        context.write(
            RecordType.SHARE_TARGET,
            new MemberKey(groupId, member.id),
            new TargetAssignmentValue(member.target));
      }
    }
    targetEpoch = epoch;
    context.write(
        RecordType.SHARE_TARGET_EPOCH, key, new TargetEpochValue(epoch, context.getWallClockMs()));
  }

  private long computeMetadataHash() {
    long hash = 0;
    for (Topic topic : listSubscribedTopics()) {
      hash = MetadataHash.addTopic(hash, topic.id(), topics.getInitialized(topic).cardinality());
    }
    return hash;
  }

  private List<Topic> listSubscribedTopics() {
    return getSubscribers().keySet().stream()
        .map(context.getMetadata()::getTopic)
        .filter(Objects::nonNull)
        .toList();
  }

  private SortedMap<String, List<ShareMember>> getSubscribers() {
    if (subscribers == null) {
      subscribers = new TreeMap<>();
      for (ShareMember member : members.getAll()) {
        for (String name : member.description.subscribedTopicNames()) {
          subscribers.computeIfAbsent(name, _ -> new ArrayList<>()).add(member);
        }
      }
    }
    return subscribers;
  }

  ShareGroupDescribeResponse.Group describe() {
    return new ShareGroupDescribeResponseBuilder.Group()
        .setGroupId(groupId)
        .setGroupState(getStateName())
        .setGroupEpoch(epoch)
        .setAssignmentEpoch(targetEpoch)
        .setAssignorName(ShareAssignor.NAME)
        .setMembers(members.getAll().stream().map(this::describeMember).toList())
        .build();
  }

  private ShareGroupDescribeResponse.Member describeMember(ShareMember member) {
    var assigned = new ArrayList<ConsumerGroupDescribeResponse.Topic>();
    for (TopicPartitions partitions : member.assignment) {
      Topic topic = context.getMetadata().getTopic(partitions.topicId());
      if (topic != null) {
        assigned.add(
            new ConsumerGroupDescribeResponse.Topic(
                topic.id(), topic.name(), partitions.partitions()));
      }
    }
    ShareMemberValue description = member.description;
    return new ShareGroupDescribeResponse.Member(
        member.id,
        description.rackId(),
        member.epoch,
        description.clientId(),
        description.clientHost(),
        description.subscribedTopicNames(),
        new ConsumerGroupDescribeResponse.Assignment(assigned));
  }

  private String getStateName() {
    return isEmpty() ? "Empty" : "Stable";
  }

  @Override
  public boolean isEmpty() {
    return members.getCount() == 0;
  }

  @Override
  public long estimateBytes() {
    return topics.estimateBytes()
        + stateChanges.getReservedBytes()
        + stateVerifier.getReservedBytes()
        + members.getAll().stream().mapToLong(ShareMember::estimateBytes).sum();
  }

  @Override
  public long estimateMemberBytes(String memberId, @Nullable String instanceId) {
    ShareMember member = members.find(memberId, null);
    return member == null ? 0 : ShareMember.estimateBytes(member.description);
  }

  @Override
  public ListGroupsResponse.Group createListEntry() {
    return new ListGroupsResponse.Group(groupId, TYPE, getStateName(), TYPE);
  }

  @Override
  public Optional<Set<String>> findSubscribedTopics() {
    throw GroupLookup.createTypeError(groupId, "consumer");
  }

  @Override
  public long getRetentionStartMs(long commitMs) {
    return commitMs;
  }

  @Override
  public PartitionCheck validateCommit(
      OffsetCommitRequest request, short version, boolean isTransactional) {
    throw GroupLookup.createTypeError(groupId, "consumer");
  }

  @Override
  public void validateFetch(OffsetFetchRequest.Group request) {
    // It has no committed offsets, which is also what stock reports.
  }

  @Override
  public void removeMember(LeaveGroupRequest.Member identity) {
    throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
  }

  @Override
  public void delete() {
    context.write(RecordType.SHARE_TARGET_EPOCH, key, null);
    context.write(RecordType.SHARE_TOPICS, key, null);
    context.write(RecordType.SHARE_EPOCH, key, null);
  }
}
