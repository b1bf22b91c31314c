package io.towline.coordinator.classic;

import io.towline.coordinator.record.ClassicGroupValue;
import io.towline.coordinator.record.ConsumerAssignment;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.ConsumerSubscription;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.Timers;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.DescribeGroupsResponse;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupRequest.Protocol;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.SyncGroupResponse;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A member of a classic group, with the requests in which it waits. */
final class ClassicMember implements MemberIndex.Member {
  static final byte[] NO_BYTES = new byte[0];

  final @Nullable String instanceId;
  final Timers.Timer sessionTimer;
  String id;
  byte[] assignment = NO_BYTES;

  /** Whether the member has sent SyncGroup in this generation. */
  boolean hasSynced;

  /** False until a restored member rejoins, because the log has only the selected protocol. */
  boolean hasAllProtocols;

  private String clientId = "";
  private String clientHost = "";
  private int sessionTimeoutMs;
  private int rebalanceTimeoutMs;
  private List<Protocol> protocols = List.of();
  private @Nullable CompletableFuture<JoinGroupResponse> join;
  private @Nullable CompletableFuture<SyncGroupResponse> sync;

  ClassicMember(
      String id,
      @Nullable String instanceId,
      Timers timers,
      Consumer<ClassicMember> expiryHandler) {
    this.id = id;
    this.instanceId = instanceId;
    sessionTimer = timers.createSession(() -> expiryHandler.accept(this));
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public @Nullable String getInstanceId() {
    return instanceId;
  }

  void restore(ClassicGroupValue.Member stored, String protocolName) {
    clientId = stored.clientId();
    clientHost = stored.clientHost();
    setTimeouts(stored.sessionTimeout(), stored.rebalanceTimeout());
    protocols = List.of(new Protocol(protocolName, stored.subscription()));
    assignment = stored.assignment();
    hasSynced = true;
    renewSession();
  }

  /** Takes the member's new description and returns the response that it now waits for. */
  CompletableFuture<JoinGroupResponse> beginJoin(JoinGroupRequest request, GroupClient client) {
    // A retry on another connection replaces the earlier request.
    completeJoin(JoinGroupResponse.ofError(ErrorCode.REBALANCE_IN_PROGRESS, id));
    clientId = client.clientId();
    clientHost = client.host();
    setTimeouts(request.sessionTimeoutMs(), request.rebalanceTimeoutMs());
    protocols = request.protocols();
    hasAllProtocols = true;
    join = new CompletableFuture<>();
    sessionTimer.cancel();
    return join;
  }

  CompletableFuture<SyncGroupResponse> beginSync() {
    completeSync(SyncGroupResponse.ofError(ErrorCode.REBALANCE_IN_PROGRESS));
    hasSynced = true;
    sync = new CompletableFuture<>();
    sessionTimer.cancel();
    return sync;
  }

  void completeJoin(JoinGroupResponse response) {
    if (join != null) {
      join.complete(response);
      join = null;
      renewSession();
    }
  }

  void completeSync(SyncGroupResponse response) {
    if (sync != null) {
      sync.complete(response);
      sync = null;
      renewSession();
    }
  }

  void failRequests(ErrorCode error) {
    completeJoin(JoinGroupResponse.ofError(error, id));
    completeSync(SyncGroupResponse.ofError(error));
  }

  /** Restarts the session, unless the member waits for the group and so cannot send heartbeats. */
  void renewSession() {
    if (join == null && sync == null) {
      sessionTimer.restart(sessionTimeoutMs);
    }
  }

  /** Returns the estimated heap use without the assignment. */
  long estimateBytes() {
    return GroupMemory.estimateMemberBytes(clientId, instanceId)
        + GroupMemory.estimateBytes(protocols);
  }

  void setProtocols(List<Protocol> protocols) {
    this.protocols = protocols;
  }

  /** Returns whether a cooperative consumer has joined with partitions that it was not assigned. */
  boolean isRevoking(String protocolType, @Nullable String protocolName) {
    if (!protocolType.equals(ConsumerProtocol.TYPE)) {
      return false;
    }
    Optional<ConsumerSubscription> subscription =
        ConsumerProtocol.readSubscription(getSubscription(protocolName));
    Optional<ConsumerAssignment> assigned = ConsumerProtocol.readAssignment(assignment);
    if (subscription.isEmpty() || assigned.isEmpty()) {
      return false;
    }
    var indexesByTopic = new HashMap<String, IntSet>();
    for (ConsumerAssignment.Topic topic : assigned.get().assignedPartitions()) {
      indexesByTopic
          .computeIfAbsent(topic.topic(), _ -> new IntOpenHashSet(0))
          .addAll(IntList.of(topic.partitions()));
    }
    return subscription.get().ownedPartitions().stream()
        .anyMatch(topic ->
            !indexesByTopic
                .getOrDefault(topic.topic(), IntSet.of())
                .containsAll(IntList.of(topic.partitions())));
  }

  boolean isJoining() {
    return join != null;
  }

  int getRebalanceTimeoutMs() {
    return rebalanceTimeoutMs;
  }

  /** Returns the supported protocols, the preferred one first. */
  List<String> getProtocolNames() {
    return protocols.stream().map(Protocol::name).toList();
  }

  byte[] getSubscription(@Nullable String protocolName) {
    return protocols.stream()
        .filter(protocol -> protocol.name().equals(protocolName))
        .findFirst()
        .map(Protocol::metadata)
        .orElse(NO_BYTES);
  }

  /** Returns the subscribed topics, or nothing if the subscription is not a consumer's. */
  Optional<Set<String>> findSubscribedTopics(String protocolType, @Nullable String protocolName) {
    return protocolType.equals(ConsumerProtocol.TYPE)
        ? ConsumerProtocol.readTopics(getSubscription(protocolName)).map(Set::copyOf)
        : Optional.empty();
  }

  /** Describes the member, with its subscription and assignment only if {@code isStable}. */
  DescribeGroupsResponse.Member describe(@Nullable String protocolName, boolean isStable) {
    return new DescribeGroupsResponse.Member(
        id,
        instanceId,
        clientId,
        clientHost,
        isStable ? getSubscription(protocolName) : NO_BYTES,
        isStable ? assignment : NO_BYTES);
  }

  boolean hasProtocols(List<Protocol> others) {
    return others.size() == protocols.size()
        && IntStream.range(0, others.size())
            .allMatch(index ->
                others.get(index).name().equals(protocols.get(index).name())
                    && Arrays.equals(
                        others.get(index).metadata(), protocols.get(index).metadata()));
  }

  ClassicGroupValue.Member toValue(@Nullable String protocolName) {
    return new ClassicGroupValue.Member(
        id,
        instanceId,
        clientId,
        clientHost,
        rebalanceTimeoutMs,
        sessionTimeoutMs,
        getSubscription(protocolName),
        assignment);
  }

  private void setTimeouts(int sessionMs, int rebalanceMs) {
    sessionTimeoutMs = sessionMs;
    // Version 0 of the request and of the record has one timeout for both.
    rebalanceTimeoutMs = rebalanceMs < 0 ? sessionMs : rebalanceMs;
  }
}
