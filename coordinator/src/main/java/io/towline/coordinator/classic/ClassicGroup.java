package io.towline.coordinator.classic;

import io.towline.coordinator.record.ClassicGroupValue;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.Timers;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.DescribeGroupsResponse;
import io.towline.protocol.message.group.DescribeGroupsResponseBuilder;
import io.towline.protocol.message.group.HeartbeatRequest;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.SyncGroupRequest;
import io.towline.protocol.message.group.SyncGroupResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A classic group. A rebalance has two phases: all members join, then the leader member's SyncGroup
 * assigns. Only the stable and the empty state are written to the log.
 */
public final class ClassicGroup implements Group {
  private static final Logger LOG = LoggerFactory.getLogger(ClassicGroup.class);

  private static final int SKIP_ASSIGNMENT_VERSION = 9;
  private static final String PROTOCOL_QUERY_REASON =
      "a joining member needs the protocols of restored members";

  private enum State {
    EMPTY("Empty"),
    JOINING("PreparingRebalance"),
    SYNCING("CompletingRebalance"),
    STABLE("Stable");

    final String wireName;

    State(String wireName) {
      this.wireName = wireName;
    }
  }

  private final ShardContext context;
  private final String groupId;
  private final ClassicMembers members;
  private final PendingMemberIds pendingIds;

  /** Ends the join phase, or removes the members that never ask for their assignment. */
  private final Timers.Timer phaseTimer;

  /**
   * The static members that have sent no heartbeat since a join needed the protocols of restored
   * members. The rebalance that reveals those would stop the group until an absent one returns.
   */
  private final Set<String> awaitedInstanceIds = new HashSet<>(0);

  private State state = State.EMPTY;
  private long stateTimeMs;
  private int generation;
  private String protocolType = "";
  private @Nullable String protocolName;
  private String leaderId = "";

  /** The group's latest record, which a rebalance has not replaced yet. */
  private @Nullable ClassicGroupValue stored;

  /** While the first members gather: the time at which waiting for more ends. */
  private OptionalLong initialDeadlineMs = OptionalLong.empty();

  public ClassicGroup(ShardContext context, String groupId) {
    this.context = context;
    this.groupId = groupId;
    members = new ClassicMembers(groupId);
    pendingIds = new PendingMemberIds(context.getTimers(), this::completeJoinIfReady);
    phaseTimer = context.getTimers().create(this::expirePhase);
    stateTimeMs = context.getWallClockMs();
  }

  /** Restores a group, whose members get a full session to find this coordinator. */
  public ClassicGroup(ShardContext context, String groupId, ClassicGroupValue stored) {
    this(context, groupId);
    this.stored = stored;
    state = stored.members().isEmpty() ? State.EMPTY : State.STABLE;
    stateTimeMs = stored.currentStateTimestamp();
    generation = stored.generation();
    protocolType = stored.protocolType();
    protocolName = stored.protocol();
    leaderId = Objects.requireNonNullElse(stored.leader(), "");
    for (ClassicGroupValue.Member member : stored.members()) {
      addMember(member.memberId(), member.groupInstanceId())
          .restore(member, Objects.requireNonNullElse(protocolName, ""));
    }
    if (state == State.STABLE && leaderId.isEmpty()) {
      startRebalance("it was a KIP-848 group, and no member has assigned yet");
    }
  }

  public CompletableFuture<JoinGroupResponse> join(JoinGroupRequest request, GroupClient client) {
    boolean isNew =
        request.memberId().isEmpty()
            || (request.groupInstanceId() == null && pendingIds.contains(request.memberId()));
    ClassicMember known =
        isNew
            ? members.findStatic(request.groupInstanceId())
            : members.require(request.memberId(), request.groupInstanceId());
    if ((state != State.EMPTY && !protocolType.equals(request.protocolType()))
        || request.protocols().stream()
            .noneMatch(protocol -> members.mayBeSupported(protocol.name(), known))) {
      throw new ApiException(ErrorCode.INCONSISTENT_GROUP_PROTOCOL);
    }
    if (request.protocols().stream()
        .noneMatch(protocol -> members.isSupported(protocol.name(), known))) {
      if (awaitedInstanceIds.isEmpty()) {
        awaitedInstanceIds.addAll(members.listInstanceIds(known));
        if (awaitedInstanceIds.isEmpty()) {
          startRebalance(PROTOCOL_QUERY_REASON);
        }
      }
      throw new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    }
    if (known == null) {
      return joinNewMember(request, client);
    }
    return isNew
        ? replaceStaticMember(known, request, client)
        : rejoinMember(known, request, client);
  }

  public CompletableFuture<SyncGroupResponse> sync(SyncGroupRequest request) {
    ClassicMember member =
        requireMember(request.memberId(), request.groupInstanceId(), request.generationId());
    if ((request.protocolType() != null && !request.protocolType().equals(protocolType))
        || (request.protocolName() != null && !request.protocolName().equals(protocolName))) {
      throw new ApiException(ErrorCode.INCONSISTENT_GROUP_PROTOCOL);
    }
    if (state == State.JOINING) {
      throw new ApiException(ErrorCode.REBALANCE_IN_PROGRESS);
    }
    if (state == State.SYNCING && member.id.equals(leaderId)) {
      long currentBytes = estimateBytes();
      long requestedBytes = currentBytes + members.estimateAddedBytes(request);
      requireStorableSize(requestedBytes);
      context.getMemory().reserve(currentBytes, requestedBytes);
    }
    CompletableFuture<SyncGroupResponse> response = member.beginSync();
    if (state == State.STABLE) {
      completeSync(member);
    } else if (member.id.equals(leaderId)) {
      members.setAssignments(request);
      setState(State.STABLE);
      persistGroup();
      members.list().forEach(this::completeSync);
      LOG.info(
          "Group {} is stable in generation {} with {} members",
          groupId,
          generation,
          members.getCount());
    }
    return response;
  }

  public ErrorCode handleHeartbeat(HeartbeatRequest request) {
    ClassicMember member =
        requireMember(request.memberId(), request.groupInstanceId(), request.generationId());
    member.renewSession();
    if (!context.getHost().isReadOnly()
        && awaitedInstanceIds.remove(member.instanceId)
        && awaitedInstanceIds.isEmpty()) {
      startRebalance(PROTOCOL_QUERY_REASON);
    }
    return state == State.JOINING ? ErrorCode.REBALANCE_IN_PROGRESS : ErrorCode.NONE;
  }

  @Override
  public void removeMember(LeaveGroupRequest.Member identity) {
    if (pendingIds.remove(identity.memberId())) {
      completeJoinIfReady();
      return;
    }
    evictMember(members.requireLeaving(identity), "left");
  }

  public void setProtocols(String memberId, List<JoinGroupRequest.Protocol> protocols) {
    members.require(memberId, null).setProtocols(protocols);
  }

  /** Removes the static member with {@code instanceId}, if there is one. */
  public void fenceInstance(@Nullable String instanceId) {
    ClassicMember member = members.findStatic(instanceId);
    if (member != null) {
      members.remove(member, ErrorCode.FENCED_INSTANCE_ID);
      startRebalance(member.id + " is replaced by a KIP-848 member");
    }
  }

  public DescribeGroupsResponse.Group describe() {
    boolean isStable = state == State.STABLE;
    List<DescribeGroupsResponse.Member> described =
        members.getAll().stream().map(member -> member.describe(protocolName, isStable)).toList();
    return new DescribeGroupsResponseBuilder.Group()
        .setGroupId(groupId)
        .setGroupState(state.wireName)
        .setProtocolType(protocolType)
        .setProtocolData(isStable && protocolName != null ? protocolName : "")
        .setMembers(described)
        .build();
  }

  /** Returns the group as the log would hold it. */
  public ClassicGroupValue toValue() {
    return new ClassicGroupValue(
        protocolType,
        generation,
        protocolName,
        leaderId.isEmpty() ? null : leaderId,
        stateTimeMs,
        members.list().stream().map(member -> member.toValue(protocolName)).toList());
  }

  public boolean isStable() {
    return state == State.STABLE;
  }

  /** Writes the group to the log. */
  public void persistGroup() {
    writeValue(toValue());
  }

  /** The whole group is one record. */
  private void requireStorableSize(long sizeBytes) {
    long limitBytes = context.getHost().getMaxRecordBytes();
    if (sizeBytes > limitBytes) {
      String message =
          "Group %s needs a record of about %d bytes, above the %d that this broker's memory can replicate"
              .formatted(groupId, sizeBytes, limitBytes);
      // SyncGroup has no field for the message.
      LOG.warn("{}", message);
      throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE, message);
    }
  }

  private void writeValue(ClassicGroupValue value) {
    stored = value;
    context.write(RecordType.CLASSIC_GROUP, new GroupKey(groupId), value);
  }

  @Override
  public long estimateBytes() {
    long sizeBytes = protocolType.isEmpty() ? 0 : GroupMemory.estimateBytes(protocolType);
    for (ClassicMember member : members.list()) {
      sizeBytes += member.estimateBytes() + member.assignment.length;
    }
    return sizeBytes + pendingIds.estimateBytes();
  }

  @Override
  public long estimateMemberBytes(String memberId, @Nullable String instanceId) {
    ClassicMember member = members.find(memberId, instanceId);
    return member == null ? 0 : member.estimateBytes();
  }

  @Override
  public boolean isEmpty() {
    return state == State.EMPTY;
  }

  @Override
  public ListGroupsResponse.Group createListEntry() {
    return new ListGroupsResponse.Group(groupId, protocolType, state.wireName, "classic");
  }

  @Override
  public Optional<Set<String>> findSubscribedTopics() {
    return members.findSubscribedTopics(protocolType, protocolName);
  }

  @Override
  public long getRetentionStartMs(long commitMs) {
    return protocolType.isEmpty() ? commitMs : Math.max(commitMs, stateTimeMs);
  }

  @Override
  public PartitionCheck validateCommit(
      OffsetCommitRequest request, short version, boolean isTransactional) {
    if (request.generationIdOrMemberEpoch() >= 0 || state != State.EMPTY) {
      ClassicMember member =
          requireMember(
              request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
      // A producer treats REBALANCE_IN_PROGRESS as fatal.
      if (state == State.SYNCING && !isTransactional) {
        throw new ApiException(ErrorCode.REBALANCE_IN_PROGRESS);
      }
      member.renewSession();
    }
    return PartitionCheck.ANY;
  }

  @Override
  public void validateFetch(OffsetFetchRequest.Group request) {
    // Classic members do not identify themselves when they fetch offsets.
  }

  @Override
  public void delete() {
    pendingIds.cancelTimers();
    members.list().forEach(member -> members.remove(member, ErrorCode.REBALANCE_IN_PROGRESS));
    phaseTimer.cancel();
    context.write(RecordType.CLASSIC_GROUP, new GroupKey(groupId), null);
  }

  private CompletableFuture<JoinGroupResponse> joinNewMember(
      JoinGroupRequest request, GroupClient client) {
    String memberId = request.memberId();
    if (!pendingIds.remove(memberId)) {
      if (members.getCount() + pendingIds.getCount()
          >= context.getNumber(GroupSettings.CLASSIC_MAX_SIZE)) {
        throw new ApiException(ErrorCode.GROUP_MAX_SIZE_REACHED);
      }
      memberId = generateMemberId(request, client);
      if (PendingMemberIds.isRequiredFor(request, client)) {
        pendingIds.add(memberId, request.sessionTimeoutMs());
        return CompletableFuture.completedFuture(
            JoinGroupResponse.ofError(ErrorCode.MEMBER_ID_REQUIRED, memberId));
      }
    }
    protocolType = request.protocolType();
    ClassicMember member = addMember(memberId, request.groupInstanceId());
    CompletableFuture<JoinGroupResponse> response = member.beginJoin(request, client);
    persistMemberId(member);
    if (state == State.EMPTY) {
      setState(State.JOINING);
      initialDeadlineMs = OptionalLong.of(context.getNowMs() + members.getRebalanceTimeoutMs());
    }
    if (initialDeadlineMs.isPresent()) {
      phaseTimer.restart(
          Math.min(
              context.getNumber(GroupSettings.INITIAL_REBALANCE_DELAY_MS),
              initialDeadlineMs.getAsLong() - context.getNowMs()));
    }
    startRebalance(memberId + " joined");
    return response;
  }

  private CompletableFuture<JoinGroupResponse> rejoinMember(
      ClassicMember member, JoinGroupRequest request, GroupClient client) {
    // A leader rejoins a stable group to reassign after a topic has changed. Anyone else with an
    // unchanged subscription has merely missed its response.
    boolean isRetry =
        member.hasProtocols(request.protocols())
            && (state == State.SYNCING || (state == State.STABLE && !member.id.equals(leaderId)));
    CompletableFuture<JoinGroupResponse> response = member.beginJoin(request, client);
    if (isRetry) {
      member.completeJoin(createJoinResponse(member, leaderId, false));
    } else {
      startRebalance(member.id + " rejoined");
    }
    return response;
  }

  /**
   * Gives a restarted static member the assignment of its previous incarnation, which is fenced.
   */
  private CompletableFuture<JoinGroupResponse> replaceStaticMember(
      ClassicMember member, JoinGroupRequest request, GroupClient client) {
    String previousLeaderId = leaderId;
    // Its predecessor would have rejoined, for the round that assigns the revoked partitions.
    boolean wasRevoking = member.isRevoking(protocolType, protocolName);
    Optional<Set<String>> previousTopics = member.findSubscribedTopics(protocolType, protocolName);
    members.remove(member, ErrorCode.FENCED_INSTANCE_ID);
    boolean isLeader = member.id.equals(leaderId);
    member.id = generateMemberId(request, client);
    members.add(member);
    leaderId = isLeader ? member.id : leaderId;
    CompletableFuture<JoinGroupResponse> response = member.beginJoin(request, client);
    if (state == State.STABLE
        && !wasRevoking
        && members.selectProtocol().equals(protocolName)
        && previousTopics.equals(member.findSubscribedTopics(protocolType, protocolName))) {
      persistGroup();
      // An older client that learned that it leads would compute an assignment that nobody takes.
      boolean canSkip = client.version() >= SKIP_ASSIGNMENT_VERSION;
      member.completeJoin(
          createJoinResponse(member, canSkip ? leaderId : previousLeaderId, canSkip && isLeader));
    } else {
      persistMemberId(member);
      startRebalance(member.id + " replaced a static member");
    }
    return response;
  }

  /** The next coordinator would otherwise fence a static member in favor of its stored id. */
  private void persistMemberId(ClassicMember member) {
    if (stored != null && member.instanceId != null) {
      stored.replaceMemberId(member.instanceId, member.id).ifPresent(this::writeValue);
    }
  }

  private void startRebalance(String reason) {
    awaitedInstanceIds.clear();
    if (state != State.JOINING) {
      LOG.info("Group {} rebalances after generation {}: {}", groupId, generation, reason);
      setState(State.JOINING);
      members
          .list()
          .forEach(member ->
              member.completeSync(SyncGroupResponse.ofError(ErrorCode.REBALANCE_IN_PROGRESS)));
      phaseTimer.restart(members.getRebalanceTimeoutMs());
    }
    completeJoinIfReady();
  }

  private void completeJoinIfReady() {
    if (state == State.JOINING
        && initialDeadlineMs.isEmpty()
        && pendingIds.getCount() == 0
        && members.areAllJoining()) {
      completeJoin();
    }
  }

  private void expirePhase() {
    if (state == State.JOINING) {
      completeJoin();
      return;
    }
    List<ClassicMember> late = members.list().stream().filter(member -> !member.hasSynced).toList();
    if (!late.isEmpty()) {
      late.forEach(member -> members.remove(member, ErrorCode.UNKNOWN_MEMBER_ID));
      startRebalance(late.size() + " members did not ask for their assignment");
    }
  }

  private void completeJoin() {
    awaitedInstanceIds.clear();
    initialDeadlineMs = OptionalLong.empty();
    // A static member that is away stays until its session ends.
    members.list().stream()
        .filter(member -> !member.isJoining() && member.instanceId == null)
        .forEach(member -> members.remove(member, ErrorCode.UNKNOWN_MEMBER_ID));
    List<String> joinedIds =
        members.list().stream().filter(ClassicMember::isJoining).map(member -> member.id).toList();
    if (members.getCount() == 0) {
      generation++;
      protocolName = null;
      leaderId = "";
      phaseTimer.cancel();
      setState(State.EMPTY);
      persistGroup();
      return;
    }
    phaseTimer.restart(Math.max(1, members.getRebalanceTimeoutMs()));
    if (!joinedIds.isEmpty()) {
      generation++;
      protocolName = members.selectProtocol();
      leaderId = joinedIds.contains(leaderId) ? leaderId : joinedIds.getFirst();
      setState(State.SYNCING);
      for (ClassicMember member : members.list()) {
        member.hasSynced = false;
        member.completeJoin(createJoinResponse(member, leaderId, false));
      }
    }
  }

  private JoinGroupResponse createJoinResponse(
      ClassicMember recipient, String namedLeaderId, boolean skipsAssignment) {
    return new JoinGroupResponse(
        0,
        ErrorCode.NONE.code(),
        generation,
        protocolType,
        protocolName,
        namedLeaderId,
        skipsAssignment,
        recipient.id,
        recipient.id.equals(namedLeaderId) ? members.listSubscriptions(protocolName) : List.of());
  }

  private void completeSync(ClassicMember member) {
    member.completeSync(
        new SyncGroupResponse(
            0, ErrorCode.NONE.code(), protocolType, protocolName, member.assignment));
  }

  private ClassicMember requireMember(
      String memberId, @Nullable String instanceId, int claimedGeneration) {
    ClassicMember member = members.require(memberId, instanceId);
    if (claimedGeneration != generation) {
      throw new ApiException(ErrorCode.ILLEGAL_GENERATION);
    }
    return member;
  }

  private ClassicMember addMember(String memberId, @Nullable String instanceId) {
    var member =
        new ClassicMember(
            memberId,
            instanceId,
            context.getTimers(),
            expired -> evictMember(expired, "timed out"));
    members.add(member);
    return member;
  }

  private void evictMember(ClassicMember member, String reason) {
    members.remove(member, ErrorCode.UNKNOWN_MEMBER_ID);
    startRebalance(member.id + " " + reason);
  }

  private String generateMemberId(JoinGroupRequest request, GroupClient client) {
    return Objects.requireNonNullElse(request.groupInstanceId(), client.clientId())
        + "-"
        + context.generateId();
  }

  private void setState(State newState) {
    state = newState;
    stateTimeMs = context.getWallClockMs();
  }
}
