package io.towline.coordinator.streams;

import static io.towline.protocol.ApiException.requireValidRequest;
import static io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest.JOIN_EPOCH;
import static io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest.LEAVE_EPOCH;
import static io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest.STATIC_LEAVE_EPOCH;
import static java.util.Objects.requireNonNull;

import io.towline.coordinator.classic.ClassicGroup;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.StreamsMemberValue;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupLookup;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.ShardContext;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.streams.KeyValue;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequest;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse.Status;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponseBuilder;
import io.towline.protocol.message.streams.TaskAssignment;
import io.towline.protocol.message.streams.TaskOffset;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations on the streams groups among a shard's groups. Refusals are {@link ApiException}s.
 */
public final class StreamsGroups {
  private static final Logger LOG = LoggerFactory.getLogger(StreamsGroups.class);

  /** A member that waits for a topic, a target or another's tasks asks this often. */
  private static final int WAITING_INTERVAL_MS = 250;

  /** A response, and the internal topics that the broker is to create for its member. */
  public record Heartbeat(
      StreamsGroupHeartbeatResponse response, List<CreateTopicsRequest.Topic> missingTopics) {}

  private final ShardContext context;
  private final Map<String, Group> groups;

  /** Adds the streams groups in {@code records} to {@code groups}, which it keeps using. */
  public StreamsGroups(ShardContext context, Map<String, Group> groups, LatestRecords records) {
    this.context = context;
    this.groups = groups;
    var loaded = new TreeMap<String, StreamsGroup>();
    records.forEach(
        RecordType.STREAMS_TOPOLOGY,
        (key, value) -> {
          try {
            Topologies.validate(value);
            loaded.put(
                key.groupId(),
                new StreamsGroup(context, key.groupId(), Topologies.normalize(value)));
          } catch (ApiException e) {
            LOG.warn(
                "Ignoring the streams group {}, whose topology is invalid: {}",
                key.groupId(),
                e.getMessage());
          }
        });
    Function<String, Optional<StreamsGroup>> groupFinder =
        groupId -> Optional.ofNullable(loaded.get(groupId));
    Function<MemberKey, Optional<StreamsMember>> memberFinder =
        key -> groupFinder.apply(key.groupId()).map(group -> group.members.find(key.name(), null));
    records.forEach(
        RecordType.STREAMS_EPOCH,
        (key, value) ->
            groupFinder.apply(key.groupId()).ifPresent(group -> group.restoreEpoch(value)));
    records.forEach(
        RecordType.STREAMS_TARGET_EPOCH,
        (key, value) ->
            groupFinder.apply(key.groupId()).ifPresent(group -> group.restoreTargetEpoch(value)));
    records.forEach(
        RecordType.STREAMS_MEMBER,
        (key, value) ->
            groupFinder
                .apply(key.groupId())
                .ifPresent(group -> group.addMember(key.name(), value, /* isLoaded= */ true)));
    records.forEach(
        RecordType.STREAMS_TARGET,
        (key, value) ->
            memberFinder
                .apply(key)
                .ifPresent(member -> member.target = StreamsTask.flatten(value)));
    records.forEach(
        RecordType.STREAMS_ASSIGNMENT,
        (key, value) ->
            memberFinder
                .apply(key)
                .ifPresent(member -> {
                  member.tasks.restore(value);
                  member.resetRebalanceTimer();
                }));
    groups.putAll(loaded);
  }

  public StreamsGroupDescribeResponse.Group describeGroup(String groupId) {
    return requireGroup(groupId).describe();
  }

  /** Checks whether {@code request} could undo a later heartbeat of its member. */
  public RequestOrder.Decision checkHeartbeatOrder(
      StreamsGroupHeartbeatRequest request, RequestOrder.Origin origin) {
    StreamsMember member = findMember(request);
    return member == null
        ? RequestOrder.Decision.ADMIT
        : member.heartbeatOrder.checkHeartbeat(
            context,
            origin,
            request.memberEpoch(),
            member.tasks.isRevoking(),
            request.topology() != null);
  }

  /** Handles a heartbeat, and records {@code origin} for {@link #checkHeartbeatOrder}. */
  public Heartbeat handleHeartbeatInOrder(
      StreamsGroupHeartbeatRequest request, GroupClient client, RequestOrder.Origin origin) {
    Heartbeat result = handleHeartbeat(request, client);
    StreamsMember member = findMember(request);
    if (member != null) {
      member.heartbeatOrder.recordHeartbeat(context, origin);
    }
    return result;
  }

  private @Nullable StreamsMember findMember(StreamsGroupHeartbeatRequest request) {
    return groups.get(request.groupId()) instanceof StreamsGroup group
        ? group.members.find(request.memberId(), null)
        : null;
  }

  public Heartbeat handleHeartbeat(StreamsGroupHeartbeatRequest request, GroupClient client) {
    validateRequest(request, client);
    if (request.memberEpoch() < JOIN_EPOCH) {
      return new Heartbeat(handleLeave(requireGroup(request.groupId()), request), List.of());
    }
    Map<StreamsTask, StreamsTask.Role> owned =
        request.activeTasks() == null
            ? null
            : StreamsTask.flatten(
                new TaskAssignment(
                    request.activeTasks(),
                    requireNonNull(request.standbyTasks()),
                    requireNonNull(request.warmupTasks())));
    StreamsMember member =
        request.memberEpoch() == JOIN_EPOCH
            ? admitMember(request, client)
            : requireMember(request, owned);
    StreamsGroup group = requireGroup(request.groupId());
    member.hasSentHeartbeat = true;
    group.renewSession(member);
    updateMember(group, member, request, client);
    if (request.shutdownApplication()) {
      group.shutdownMemberId = member.id;
    }
    group.refreshTarget();
    boolean hasChanged = member.tasks.reconcile(group.getTargetEpoch(), member.target, owned);
    if (hasChanged || request.memberEpoch() == JOIN_EPOCH) {
      group.saveAssignment(member);
      group.endpoints.recordChange(member);
      member.resetRebalanceTimer();
    }
    // A member that has missed a response reports its tasks again.
    boolean mayBeOutdated =
        hasChanged
            || request.memberEpoch() != member.tasks.getEpoch()
            || (owned != null && !owned.equals(member.tasks.assigned));
    return new Heartbeat(
        createResponse(group, member, request, mayBeOutdated),
        group.resolveTopology().getMissingTopics());
  }

  private static void validateRequest(StreamsGroupHeartbeatRequest request, GroupClient client) {
    int epoch = request.memberEpoch();
    requireValidRequest(
        !request.memberId().isBlank()
            && !"".equals(request.instanceId())
            && !"".equals(request.rackId()),
        "MemberId, InstanceId and RackId can't be empty.");
    requireValidRequest(
        epoch >= LEAVE_EPOCH || (epoch == STATIC_LEAVE_EPOCH && request.instanceId() != null),
        "MemberEpoch must be at least -1, or -2 with an InstanceId.");
    requireValidRequest(
        (epoch == JOIN_EPOCH) == (request.topology() != null),
        "Topology must be provided exactly when (re-)joining.");
    boolean hasTasks = request.activeTasks() != null;
    requireValidRequest(
        hasTasks == (request.standbyTasks() != null) && hasTasks == (request.warmupTasks() != null),
        "If one task-type is non-null, all must be non-null.");
    requireValidRequest(
        epoch != JOIN_EPOCH
            || (request.rebalanceTimeoutMs() != -1
                && Stream.of(request.activeTasks(), request.standbyTasks(), request.warmupTasks())
                    .allMatch(tasks -> tasks != null && tasks.isEmpty())),
        "A joining member must give RebalanceTimeoutMs and empty tasks.");
    ShardContext.checkLengths(
        request.groupId(),
        request.memberId(),
        request.instanceId(),
        request.rackId(),
        request.processId(),
        client.clientId());
  }

  private StreamsMember requireMember(
      StreamsGroupHeartbeatRequest request, @Nullable Map<StreamsTask, StreamsTask.Role> owned) {
    if (!groups.containsKey(request.groupId())) {
      // The group has expired with this member, for which GROUP_ID_NOT_FOUND is fatal.
      throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
    }
    StreamsMember member =
        requireGroup(request.groupId()).members.require(request.memberId(), request.instanceId());
    if (!member.tasks.acceptsEpoch(request.memberEpoch(), owned)) {
      throw new ApiException(
          ErrorCode.FENCED_MEMBER_EPOCH,
          "MemberEpoch=%d, expected %d. Give up all tasks and rejoin."
              .formatted(request.memberEpoch(), member.tasks.getEpoch()));
    }
    member.tasks.memberEpochs.recordHeartbeat(request.memberEpoch());
    return member;
  }

  private StreamsMember admitMember(StreamsGroupHeartbeatRequest request, GroupClient client) {
    Topologies.validate(requireNonNull(request.topology()));
    Topology topology = Topologies.normalize(request.topology());
    StreamsMemberValue description =
        mergeDescription(StreamsMember.NO_DESCRIPTION, request, client);
    long memberBytes = StreamsMember.estimateBytes(description, List.of(), List.of());
    Group previous = groups.get(request.groupId());
    if (previous == null || (previous instanceof ClassicGroup && previous.isEmpty())) {
      context
          .getMemory()
          .reserve(
              0,
              GroupMemory.estimateGroupBytes(request.groupId())
                  + StreamsGroup.estimateBytes(topology)
                  + memberBytes);
      if (previous != null) {
        previous.delete();
      }
      groups.put(request.groupId(), new StreamsGroup(context, request.groupId(), topology));
      context.write(
          RecordType.STREAMS_TOPOLOGY, new GroupKey(request.groupId()), request.topology());
    } else {
      context
          .getMemory()
          .reserve(
              previous.estimateMemberBytes(request.memberId(), request.instanceId()), memberBytes);
    }
    StreamsGroup group = requireGroup(request.groupId());
    requireValidRequest(
        topology.epoch() < group.getTopology().epoch() || topology.equals(group.getTopology()),
        "Topology updates are not supported yet.");
    StreamsMember sameId = group.members.find(request.memberId(), null);
    requireValidRequest(
        sameId == null || Objects.equals(sameId.getInstanceId(), request.instanceId()),
        "The member is in the group with another InstanceId.");
    StreamsMember known = group.members.find(request.memberId(), request.instanceId());
    if (known == null) {
      return addMember(group, request.memberId(), description);
    }
    if (!known.id.equals(request.memberId()) && known.tasks.getEpoch() != STATIC_LEAVE_EPOCH) {
      // Its leave may have gone to a previous coordinator, so the fatal error needs a sign of life.
      throw new ApiException(
          known.hasSentHeartbeat
              ? ErrorCode.UNRELEASED_INSTANCE_ID
              : ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
          "Member %s still uses InstanceId=%s".formatted(known.id, request.instanceId()));
    }
    if (request.instanceId() != null) {
      group.renameMember(known, request.memberId());
    }
    return known;
  }

  private StreamsMember addMember(
      StreamsGroup group, String memberId, StreamsMemberValue description) {
    long maxSize = context.getNumber(GroupSettings.STREAMS_MAX_SIZE);
    if (group.members.getCount() >= maxSize) {
      throw new ApiException(
          ErrorCode.GROUP_MAX_SIZE_REACHED,
          "Group %s has group.streams.max.size=%d members".formatted(group.groupId, maxSize));
    }
    StreamsMember member = group.addMember(memberId, description, /* isLoaded= */ false);
    group.saveDescription(member);
    group.raiseEpoch();
    return member;
  }

  private void updateMember(
      StreamsGroup group,
      StreamsMember member,
      StreamsGroupHeartbeatRequest request,
      GroupClient client) {
    StreamsMemberValue previous = member.description;
    StreamsMemberValue description =
        mergeDescription(
            request.memberEpoch() == JOIN_EPOCH ? StreamsMember.NO_DESCRIPTION : previous,
            request,
            client);
    List<TaskOffset> offsets =
        Objects.requireNonNullElse(request.taskOffsets(), member.taskOffsets);
    List<TaskOffset> endOffsets =
        Objects.requireNonNullElse(request.taskEndOffsets(), member.taskEndOffsets);
    context
        .getMemory()
        .reserve(
            member.estimateBytes(), StreamsMember.estimateBytes(description, offsets, endOffsets));
    member.taskOffsets = offsets;
    member.taskEndOffsets = endOffsets;
    if (!description.equals(previous)) {
      member.description = description;
      group.saveDescription(member);
      group.endpoints.invalidate();
      if (!description.processId().equals(previous.processId())
          || !description.clientTags().equals(previous.clientTags())) {
        group.raiseEpoch();
      }
    }
  }

  private static StreamsMemberValue mergeDescription(
      StreamsMemberValue base, StreamsGroupHeartbeatRequest request, GroupClient client) {
    return new StreamsMemberValue(
        request.instanceId() != null ? request.instanceId() : base.instanceId(),
        request.rackId() != null ? request.rackId() : base.rackId(),
        client.clientId(),
        client.host(),
        request.rebalanceTimeoutMs() != -1
            ? request.rebalanceTimeoutMs()
            : base.rebalanceTimeoutMs(),
        request.topology() != null ? request.topology().epoch() : base.topologyEpoch(),
        Objects.requireNonNullElse(request.processId(), base.processId()),
        request.userEndpoint() != null ? request.userEndpoint() : base.userEndpoint(),
        Objects.requireNonNullElse(request.clientTags(), base.clientTags()).stream()
            .sorted(Comparator.comparing(KeyValue::key))
            .toList());
  }

  private static StreamsGroupHeartbeatResponse handleLeave(
      StreamsGroup group, StreamsGroupHeartbeatRequest request) {
    StreamsMember member = group.members.require(request.memberId(), request.instanceId());
    if (request.shutdownApplication()) {
      group.shutdownMemberId = member.id;
    }
    if (request.memberEpoch() == LEAVE_EPOCH) {
      group.evictMember(member, "it left");
    } else {
      member.tasks.suspend(STATIC_LEAVE_EPOCH);
      member.resetRebalanceTimer();
      group.saveAssignment(member);
    }
    return new StreamsGroupHeartbeatResponseBuilder()
        .setMemberId(member.id)
        .setMemberEpoch(request.memberEpoch())
        .setStatus(List.of())
        .build();
  }

  private StreamsGroupHeartbeatResponse createResponse(
      StreamsGroup group,
      StreamsMember member,
      StreamsGroupHeartbeatRequest request,
      boolean includesTasks) {
    ResolvedTopology topology = group.resolveTopology();
    Status problem = topology.getProblem();
    int intervalMs = context.getGroupConfig(group.groupId, "streams.heartbeat.interval.ms");
    // A client stops once a source topic has been missing for two of the intervals that it is told.
    // Each heartbeat repeats a refused creation, so only the first ones come early.
    boolean isWaiting =
        problem == null
            ? group.isAssigning() || !member.tasks.isReconciled(group.getTargetEpoch())
            : problem.statusCode() == Status.MISSING_INTERNAL_TOPICS
                && group.hasChangedWithin(intervalMs);
    var response =
        new StreamsGroupHeartbeatResponseBuilder()
            .setMemberId(member.id)
            .setMemberEpoch(member.tasks.getEpoch())
            .setHeartbeatIntervalMs(
                isWaiting ? Math.min(intervalMs, WAITING_INTERVAL_MS) : intervalMs)
            .setTaskOffsetIntervalMs(
                context.getGroupConfig(group.groupId, "streams.task.offset.interval.ms"))
            .setAcceptableRecoveryLag(
                (Long) context.getGroupValue(group.groupId, "streams.acceptable.recovery.lag"))
            .setStatus(listStatuses(group, member, problem))
            .setEndpointInformationEpoch(group.endpoints.getEpoch());
    if (includesTasks) {
      TaskAssignment tasks = StreamsTask.groupByRole(member.tasks.assigned);
      response
          .setActiveTasks(tasks.activeTasks())
          .setStandbyTasks(tasks.standbyTasks())
          .setWarmupTasks(tasks.warmupTasks());
    }
    if (request.endpointInformationEpoch() != group.endpoints.getEpoch()) {
      response.setPartitionsByUserEndpoint(
          group.endpoints.listEntries(group.members.getAll(), topology));
    }
    return response.build();
  }

  private static List<Status> listStatuses(
      StreamsGroup group, StreamsMember member, @Nullable Status problem) {
    var statuses = new ArrayList<Status>();
    if (member.description.topologyEpoch() < group.getTopology().epoch()) {
      statuses.add(
          new Status(
              Status.STALE_TOPOLOGY,
              "The member's topology epoch %d is behind the group's topology epoch %d."
                  .formatted(member.description.topologyEpoch(), group.getTopology().epoch())));
    }
    if (group.isAssigning()) {
      statuses.add(
          new Status(
              Status.ASSIGNMENT_DELAYED,
              "Assignment delayed due to the configured initial rebalance delay or assignment interval."));
    }
    if (problem != null) {
      statuses.add(problem);
    }
    if (group.shutdownMemberId != null) {
      statuses.add(
          new Status(
              Status.SHUTDOWN_APPLICATION,
              "Streams group member %s encountered a fatal error and requested a shutdown for the entire application."
                  .formatted(group.shutdownMemberId)));
    }
    return statuses;
  }

  private StreamsGroup requireGroup(String groupId) {
    return GroupLookup.requireGroup(groups, groupId, StreamsGroup.class, "streams");
  }
}
