package io.towline.simulator.cluster;

import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatResponse;
import io.towline.protocol.message.group.TopicPartitions;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequestBuilder;
import io.towline.protocol.message.streams.TaskIds;
import io.towline.protocol.message.streams.Topology;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer, share or streams group on the data topic, which leaves and joins at
 * random. Like a real client, it replaces its connection after a timeout.
 */
final class GroupMember {
  static final int TIMEOUT_MS = 1_000;

  private static final int MAX_INTERVAL_MS = 400;
  private static final int REBALANCE_TIMEOUT_MS = 300_000;
  private static final List<String> TOPIC_NAMES = List.of(SimulatedCluster.DATA_TOPIC_NAME);
  private static final Topology TOPOLOGY =
      new Topology(
          0,
          List.of(
              new Topology.Subtopology(
                  "0", TOPIC_NAMES, List.of(), List.of(), List.of(), List.of(), List.of())));

  /** The name is also the group's id. */
  enum Protocol {
    CONSUMER,
    SHARE,
    STREAMS
  }

  /** A response of any protocol. {@code partitions} is null if they are unchanged. */
  private record Reply(short errorCode, int memberEpoch, @Nullable List<Integer> partitions) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Protocol protocol;
  private final String memberId;
  private final List<GroupMember> peers;
  private final Map<Integer, SimulatedSender> sendersByBroker = new HashMap<>();
  private List<Integer> partitions = List.of();
  private int epoch;

  /** {@code peers} are all members of the group. */
  GroupMember(
      SimulatedCluster cluster, Protocol protocol, String memberId, List<GroupMember> peers) {
    this.cluster = cluster;
    this.protocol = protocol;
    this.memberId = memberId;
    this.peers = peers;
    scheduler = cluster.getScheduler();
  }

  List<Integer> getPartitions() {
    return partitions;
  }

  void scheduleHeartbeat() {
    scheduler.scheduleMs(1 + scheduler.getRandom().nextInt(MAX_INTERVAL_MS), this::sendHeartbeat);
  }

  private void sendHeartbeat() {
    if (epoch > 0 && scheduler.getRandom().nextInt(15) == 0) {
      epoch = -1;
      partitions = List.of();
    }
    boolean isJoin = epoch == 0;
    int[] owned = partitions.stream().mapToInt(Integer::intValue).toArray();
    Uuid topicId = cluster.getTrackers().getFirst().getId().topicId();
    switch (protocol) {
      case CONSUMER ->
          sendRequest(
              new ConsumerGroupHeartbeatRequestBuilder()
                  .setGroupId(protocol.name())
                  .setMemberId(memberId)
                  .setMemberEpoch(epoch)
                  .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
                  .setSubscribedTopicNames(isJoin ? TOPIC_NAMES : null)
                  .setTopicPartitions(
                      owned.length == 0 ? List.of() : List.of(new TopicPartitions(topicId, owned)))
                  .build(),
              response ->
                  new Reply(
                      response.errorCode(),
                      response.memberEpoch(),
                      listPartitions(response.assignment())));
      case SHARE ->
          sendRequest(
              new ShareGroupHeartbeatRequest(
                  protocol.name(), memberId, epoch, null, isJoin ? TOPIC_NAMES : null),
              response ->
                  new Reply(
                      response.errorCode(),
                      response.memberEpoch(),
                      listPartitions(response.assignment())));
      case STREAMS ->
          sendRequest(
              new StreamsGroupHeartbeatRequestBuilder()
                  .setGroupId(protocol.name())
                  .setMemberId(memberId)
                  .setMemberEpoch(epoch)
                  .setProcessId(memberId)
                  .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
                  .setTopology(isJoin ? TOPOLOGY : null)
                  .setActiveTasks(owned.length == 0 ? List.of() : List.of(new TaskIds("0", owned)))
                  .setStandbyTasks(List.of())
                  .setWarmupTasks(List.of())
                  .build(),
              response ->
                  new Reply(
                      response.errorCode(),
                      response.memberEpoch(),
                      response.activeTasks() == null
                          ? null
                          : flattenIndexes(
                              response.activeTasks().stream().map(TaskIds::partitions))));
    }
  }

  private <R extends Response> void sendRequest(Request<R> request, Function<R, Reply> converter) {
    QuorumNode node = ShareClients.pickGroupCoordinator(cluster, protocol.name());
    Futures.handleResult(
        sendersByBroker
            .computeIfAbsent(
                node.getId(), _ -> new SimulatedSender(cluster.connectClient(node), Runnable::run))
            .send(request, TIMEOUT_MS),
        (response, _) -> {
          if (response != null) {
            handleReply(converter.apply(response));
          }
          scheduleHeartbeat();
        });
  }

  /** No session expires in a run, so only a delayed request could remove a member. */
  private void handleReply(Reply reply) {
    ErrorCode error = ErrorCode.forCode(reply.errorCode);
    scheduler.trace(() -> "%s %s with epoch %d: %s".formatted(protocol, memberId, epoch, reply));
    if (error.isRetriable()) {
      return;
    }
    if (epoch < 0 || error == ErrorCode.FENCED_MEMBER_EPOCH) {
      epoch = 0;
      partitions = List.of();
      return;
    }
    if (error != ErrorCode.NONE) {
      throw new SafetyViolation(
          "Evicted member: %s %s with epoch %d got %s".formatted(protocol, memberId, epoch, error));
    }
    epoch = reply.memberEpoch;
    if (reply.partitions != null) {
      partitions = reply.partitions;
      scheduler.countEvent(protocol + " assignment");
    }
    for (GroupMember peer : peers) {
      if (protocol != Protocol.SHARE
          && !peer.memberId.equals(memberId)
          && peer.partitions.stream().anyMatch(partitions::contains)) {
        throw new SafetyViolation(
            "Two owners: %s %s has %s, and %s has %s"
                .formatted(protocol, memberId, partitions, peer.memberId, peer.partitions));
      }
    }
  }

  private static @Nullable List<Integer> listPartitions(
      ConsumerGroupHeartbeatResponse.@Nullable Assignment assignment) {
    return assignment == null
        ? null
        : flattenIndexes(assignment.topicPartitions().stream().map(TopicPartitions::partitions));
  }

  private static List<Integer> flattenIndexes(Stream<int[]> indexes) {
    return indexes.flatMapToInt(Arrays::stream).boxed().toList();
  }
}
