package io.towline.coordinator.streams;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.StreamsEpochValue;
import io.towline.coordinator.record.StreamsEpochValueBuilder;
import io.towline.coordinator.record.StreamsMemberValue;
import io.towline.coordinator.record.TargetEpochValue;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.MetadataHash;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.streams.KeyValue;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponse;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponseBuilder;
import io.towline.protocol.message.streams.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a streams group. A change of its members, topics or assignment configs raises the
 * group epoch, and a later heartbeat computes the target assignment for that epoch.
 */
public final class StreamsGroup implements Group {
  static final String ASSIGNOR_NAME = "sticky";

  private static final Logger LOG = LoggerFactory.getLogger(StreamsGroup.class);
  private static final String TYPE = "streams";
  private static final int MEMBER_EPOCH_COMMIT_VERSION = 9;

  final MemberIndex<StreamsMember> members;
  final String groupId;
  final EndpointDirectory endpoints;

  /** The member that has asked all others to stop. It is not stored. */
  @Nullable String shutdownMemberId;

  private final ShardContext context;
  private final GroupKey key;
  private final Topology topology;
  private final SortedSet<String> topicNames;
  private final Map<String, String> subtopologyIdsByInput = new HashMap<>();
  private final Map<StreamsTask, Set<HeldTasks>> holdersByTask = new HashMap<>();
  private final long topologyBytes;
  private StreamsEpochValue state = new StreamsEpochValueBuilder().setEpoch(1).build();
  private int targetEpoch = 1;
  private ResolvedTopology resolved;
  private long resolvedHash;
  private long resolvedOffset;
  private long nextAssignmentMs = Long.MIN_VALUE;
  private long epochTimeMs = Long.MIN_VALUE;

  /** Offsets age from here once the group is empty. */
  private long lastChangeMs;

  StreamsGroup(ShardContext context, String groupId, Topology topology) {
    this.context = context;
    this.groupId = groupId;
    this.topology = topology;
    key = new GroupKey(groupId);
    members = new MemberIndex<>(groupId, new TreeMap<>());
    topicNames = topology.listTopicNames();
    topology
        .subtopologies()
        .forEach(part ->
            Topologies.listInputs(part)
                .forEach(name -> subtopologyIdsByInput.put(name, part.subtopologyId())));
    topologyBytes = estimateBytes(topology);
    endpoints = new EndpointDirectory(context.getHost().getLeaderEpoch());
    MetadataView metadata = context.getMetadata();
    resolvedOffset = metadata.endOffset();
    resolvedHash = computeMetadataHash(metadata);
    resolved = new ResolvedTopology(topology, metadata);
  }

  static long estimateBytes(Topology topology) {
    return 16L * RecordType.STREAMS_TOPOLOGY.encodeValue(topology).remaining();
  }

  void restoreEpoch(StreamsEpochValue value) {
    state = value;
  }

  void restoreTargetEpoch(TargetEpochValue value) {
    targetEpoch = value.assignmentEpoch();
    lastChangeMs =
        value.assignmentTimestamp() > 0 ? value.assignmentTimestamp() : context.getWallClockMs();
  }

  Topology getTopology() {
    return topology;
  }

  int getTargetEpoch() {
    return targetEpoch;
  }

  boolean isAssigning() {
    return targetEpoch < state.epoch();
  }

  ResolvedTopology resolveTopology() {
    MetadataView metadata = context.getMetadata();
    if (metadata.endOffset() != resolvedOffset) {
      resolvedOffset = metadata.endOffset();
      long hash = computeMetadataHash(metadata);
      if (hash != resolvedHash) {
        resolvedHash = hash;
        resolved = new ResolvedTopology(topology, metadata);
        endpoints.invalidate();
      }
    }
    return resolved;
  }

  /** Adds a member, whose session starts now. The first one delays the assignment for others. */
  StreamsMember addMember(String memberId, StreamsMemberValue description, boolean isLoaded) {
    if (isEmpty() && !isLoaded) {
      nextAssignmentMs =
          context.getNowMs()
              + context.getGroupConfig(groupId, "streams.initial.rebalance.delay.ms");
    }
    var member = new StreamsMember(memberId, holdersByTask, context.getTimers(), this::evictMember);
    member.description = description;
    members.add(member);
    renewSession(member);
    return member;
  }

  /** Gives a static member's tasks to its next incarnation. */
  void renameMember(StreamsMember member, String memberId) {
    deleteRecords(member);
    members.remove(member);
    member.id = memberId;
    member.tasks.suspend(0);
    members.add(member);
    saveDescription(member);
    saveTarget(member);
    saveAssignment(member);
  }

  void renewSession(StreamsMember member) {
    member.sessionTimer.restart(context.getGroupConfig(groupId, "streams.session.timeout.ms"));
  }

  void evictMember(StreamsMember member, String reason) {
    LOG.info("Group {} removes member {}: {}", groupId, member.id, reason);
    members.remove(member);
    member.tasks.releaseAll();
    member.sessionTimer.cancel();
    member.rebalanceTimer.cancel();
    deleteRecords(member);
    endpoints.recordChange(member);
    raiseEpoch();
    if (isEmpty()) {
      shutdownMemberId = null;
      // Its record carries the time from which the offsets age.
      saveTargetEpoch();
    }
  }

  boolean hasChangedWithin(long periodMs) {
    return epochTimeMs > context.getNowMs() - periodMs;
  }

  void raiseEpoch() {
    epochTimeMs = context.getNowMs();
    boolean isReady = resolveTopology().getProblem() == null;
    state =
        new StreamsEpochValueBuilder(state)
            .setEpoch(state.epoch() + 1)
            .setMetadataHash(resolvedHash)
            .setValidatedTopologyEpoch(isReady ? topology.epoch() : -1)
            .setLastAssignmentConfigs(listAssignmentConfigs())
            .build();
    context.write(RecordType.STREAMS_EPOCH, key, state);
  }

  /** Computes the target assignment if it is outdated and due. At the memory limit, it throws. */
  void refreshTarget() {
    ResolvedTopology current = resolveTopology();
    if (resolvedHash != state.metadataHash()
        || !listAssignmentConfigs().equals(state.lastAssignmentConfigs())) {
      raiseEpoch();
    }
    if (!isAssigning() || context.getNowMs() < nextAssignmentMs) {
      return;
    }
    int standbyCount = context.getGroupConfig(groupId, "streams.num.standby.replicas");
    long copyCount =
        current.countTasks(/* onlyStateful= */ false)
            + standbyCount * current.countTasks(/* onlyStateful= */ true);
    context.getMemory().reserveGrowth(estimateTaskBytes(copyCount - countTargetTasks()));
    List<StreamsTask> tasks = current.listTasks(/* onlyStateful= */ false);
    List<StreamsTask> statefulTasks = current.listTasks(/* onlyStateful= */ true);
    var targets =
        TaskAssignor.assignTasks(
            List.copyOf(members.getAll()), tasks, statefulTasks, standbyCount, getSpreadTags());
    for (StreamsMember member : members.getAll()) {
      if (!member.target.equals(targets.get(member))) {
        member.target = requireNonNull(targets.get(member));
        saveTarget(member);
      }
    }
    saveTargetEpoch();
    nextAssignmentMs =
        context.getNowMs() + context.getGroupConfig(groupId, "streams.assignment.interval.ms");
  }

  List<String> getSpreadTags() {
    return ((List<?>) context.getGroupValue(groupId, "streams.rack.aware.assignment.tags"))
        .stream().map(Object::toString).toList();
  }

  void saveDescription(StreamsMember member) {
    context.write(RecordType.STREAMS_MEMBER, new MemberKey(groupId, member.id), member.description);
  }

  void saveAssignment(StreamsMember member) {
    context.write(
        RecordType.STREAMS_ASSIGNMENT, new MemberKey(groupId, member.id), member.tasks.toValue());
  }

  private void saveTarget(StreamsMember member) {
    context.write(
        RecordType.STREAMS_TARGET,
        new MemberKey(groupId, member.id),
        StreamsTask.groupByRole(member.target));
  }

  private void saveTargetEpoch() {
    targetEpoch = state.epoch();
    lastChangeMs = context.getWallClockMs();
    context.write(
        RecordType.STREAMS_TARGET_EPOCH, key, new TargetEpochValue(targetEpoch, lastChangeMs));
  }

  /** Stock loads these tombstones only in this order. */
  private void deleteRecords(StreamsMember member) {
    var memberKey = new MemberKey(groupId, member.id);
    context.write(RecordType.STREAMS_ASSIGNMENT, memberKey, null);
    context.write(RecordType.STREAMS_TARGET, memberKey, null);
    context.write(RecordType.STREAMS_MEMBER, memberKey, null);
  }

  private List<KeyValue> listAssignmentConfigs() {
    var standbyCount =
        new KeyValue(
            "num.standby.replicas",
            Integer.toString(context.getGroupConfig(groupId, "streams.num.standby.replicas")));
    List<String> tags = getSpreadTags();
    return tags.isEmpty()
        ? List.of(standbyCount)
        : List.of(standbyCount, new KeyValue("rack.aware.assignment.tags", String.join(",", tags)));
  }

  private long computeMetadataHash(MetadataView metadata) {
    long hash = 0;
    for (String name : topicNames) {
      Topic topic = metadata.getTopic(name);
      hash = topic == null ? hash : MetadataHash.addTopic(hash, topic.id(), topic.partitionCount());
    }
    return hash;
  }

  StreamsGroupDescribeResponse.Group describe() {
    return new StreamsGroupDescribeResponseBuilder.Group()
        .setGroupId(groupId)
        .setGroupState(getStateName())
        .setGroupEpoch(state.epoch())
        .setAssignmentEpoch(targetEpoch)
        .setAssignorName(ASSIGNOR_NAME)
        .setTopology(resolveTopology().describe())
        .setMembers(members.getAll().stream().map(StreamsMember::describe).toList())
        .build();
  }

  private String getStateName() {
    if (isEmpty()) {
      return "Empty";
    }
    if (state.validatedTopologyEpoch() != topology.epoch()) {
      return "NotReady";
    }
    return isAssigning()
        ? "Assigning"
        : members.getAll().stream().allMatch(member -> member.tasks.isReconciled(targetEpoch))
            ? "Stable"
            : "Reconciling";
  }

  @Override
  public boolean isEmpty() {
    return members.getCount() == 0;
  }

  @Override
  public long estimateBytes() {
    return topologyBytes
        + estimateTaskBytes(countTargetTasks())
        + members.getAll().stream().mapToLong(StreamsMember::estimateBytes).sum();
  }

  private long countTargetTasks() {
    return members.getAll().stream().mapToLong(member -> member.target.size()).sum();
  }

  private static long estimateTaskBytes(long taskCount) {
    return 2L * GroupMemory.PARTITION_BYTES * taskCount;
  }

  @Override
  public long estimateMemberBytes(String memberId, @Nullable String instanceId) {
    StreamsMember member = members.find(memberId, instanceId);
    return member == null ? 0 : member.estimateBytes();
  }

  @Override
  public ListGroupsResponse.Group createListEntry() {
    return new ListGroupsResponse.Group(groupId, TYPE, getStateName(), TYPE);
  }

  @Override
  public Optional<Set<String>> findSubscribedTopics() {
    return Optional.of(isEmpty() ? Set.of() : subtopologyIdsByInput.keySet());
  }

  @Override
  public long getRetentionStartMs(long commitMs) {
    return Math.max(commitMs, lastChangeMs);
  }

  @Override
  public PartitionCheck validateCommit(
      OffsetCommitRequest request, short version, boolean isTransactional) {
    int claimedEpoch = request.generationIdOrMemberEpoch();
    if (claimedEpoch < 0 && isEmpty()) {
      return PartitionCheck.ANY;
    }
    StreamsMember member = members.require(request.memberId(), null);
    if (!isTransactional && version < MEMBER_EPOCH_COMMIT_VERSION) {
      throw new ApiException(ErrorCode.UNSUPPORTED_VERSION);
    }
    if (claimedEpoch == member.tasks.getEpoch()) {
      return PartitionCheck.ANY;
    }
    // A commit can cross a heartbeat that raises the epoch; it stands if the task never moved.
    return (topicId, partition) -> {
      Topic topic = context.getMetadata().getTopic(topicId);
      String subtopologyId = topic == null ? null : subtopologyIdsByInput.get(topic.name());
      if (claimedEpoch > member.tasks.getEpoch()
          || subtopologyId == null
          || !member.tasks.hasRunSince(new StreamsTask(subtopologyId, partition), claimedEpoch)) {
        throw new ApiException(ErrorCode.STALE_MEMBER_EPOCH);
      }
    };
  }

  @Override
  public void validateFetch(OffsetFetchRequest.Group request) {
    if ((request.memberId() != null || request.memberEpoch() >= 0)
        && members
                .require(Objects.requireNonNullElse(request.memberId(), ""), null)
                .tasks
                .getEpoch()
            != request.memberEpoch()) {
      throw new ApiException(ErrorCode.STALE_MEMBER_EPOCH);
    }
  }

  @Override
  public void removeMember(LeaveGroupRequest.Member identity) {
    evictMember(members.requireLeaving(identity), "an administrator removed it");
  }

  @Override
  public void delete() {
    context.write(RecordType.STREAMS_TARGET_EPOCH, key, null);
    context.write(RecordType.STREAMS_EPOCH, key, null);
    context.write(RecordType.STREAMS_TOPOLOGY, key, null);
  }
}
