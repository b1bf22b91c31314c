package io.towline.broker.group;

import static java.util.Objects.requireNonNull;

import java.util.stream.Collectors;
import io.towline.broker.coordinator.Responses;
import io.towline.broker.partition.LeadershipConfirmer;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.replication.Peers;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.GroupShard;
import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects this broker's share of a group listing.
 *
 * <p>A client asks each broker at a different time, so the new coordinator of a partition may have
 * answered before its election. The former coordinator therefore keeps listing the partition for an
 * overlap period, with groups that it gets from the current one. Some clients remove no duplicates,
 * so the current one returns only the partitions that a recent listing of its own has omitted.
 * Confined to {@code scheduler}.
 */
final class GroupListings {
  /** The longest default timeout of a client's listing or request. */
  private static final long OVERLAP_MS = 60_000;

  /** Followed by an index in a broker's {@code statesFilter}, it selects a whole partition. */
  private static final String PARTITION_PREFIX = "towline-partition-";

  private static final int BARRIER_TIMEOUT_MS = 1_000;
  private static final int PEER_TIMEOUT_MS = 2 * LeadershipConfirmer.TIMEOUT_MS;

  private record Peer(long brokerEpoch, RequestSender sender) {}

  private final GroupCoordinator coordinator;
  private final LocalBroker broker;
  private final Peers peers;
  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<Void>> metadataBarrier;
  private final Map<Integer, Peer> peersByBrokerId = new HashMap<>();

  /** By partition index; {@code Long.MAX_VALUE} while this broker leads. */
  private final Map<Integer, Long> resignationTimesMs = new HashMap<>();

  /** By partition index, the time of the last listing while this broker did not lead. */
  private final Map<Integer, Long> omissionTimesMs = new HashMap<>();

  private long servingStartMs = Long.MAX_VALUE;

  GroupListings(
      GroupCoordinator coordinator,
      LocalBroker broker,
      Peers peers,
      Scheduler scheduler,
      Supplier<CompletableFuture<Void>> metadataBarrier) {
    this.coordinator = coordinator;
    this.broker = broker;
    this.peers = peers;
    this.scheduler = scheduler;
    this.metadataBarrier = metadataBarrier;
  }

  /**
   * Returns the partitions that another broker's {@code request} selects, or none for a client's.
   */
  static List<Integer> parsePartitions(ListGroupsRequest request) {
    return request.statesFilter().stream()
        .filter(state -> state.startsWith(PARTITION_PREFIX))
        .map(state -> state.substring(PARTITION_PREFIX.length()))
        .filter(index -> index.matches("[0-9]{1,9}"))
        .map(Integer::valueOf)
        .distinct()
        .toList();
  }

  void recordServingStart() {
    scheduler.execute(() -> servingStartMs = scheduler.getNowMs());
  }

  void recordRole(int partitionIndex, boolean isLeader) {
    scheduler.execute(() ->
        resignationTimesMs.put(partitionIndex, isLeader ? Long.MAX_VALUE : scheduler.getNowMs()));
  }

  /**
   * Lists the partitions that this broker has led within the overlap period. Any thread may call it.
   */
  CompletableFuture<List<Group>> listGroups() {
    // The client may already omit a fenced broker whose partitions this one is about to take over.
    // Without a quorum there is no such election, so the barrier may time out.
    var barrier = new CompletableFuture<Boolean>();
    Futures.handleResult(metadataBarrier.get(), (_, _) -> barrier.complete(true));
    scheduler.schedule(() -> barrier.complete(false), BARRIER_TIMEOUT_MS);
    return barrier.thenComposeAsync(
        _ ->
            Responses.mapAll(
                    List.copyOf(groupPartitionsByLeader().entrySet()),
                    entry -> listPartitions(entry.getKey(), entry.getValue()))
                .thenApply(shares -> shares.stream().flatMap(List::stream).toList()),
        scheduler);
  }

  /** Answers a former coordinator of the partitions with {@code indexes}. Any thread may call it. */
  CompletableFuture<List<Group>> listOmittedGroups(List<Integer> indexes) {
    return CompletableFuture.completedFuture(indexes)
        .thenComposeAsync(
            requested -> {
              Map<Boolean, List<Integer>> indexesByOmission =
                  requested.stream().collect(Collectors.partitioningBy(this::mayBeOmitted));
              // Reading the others confirms that they have no later coordinator that omitted them.
              return coordinator
                  .collectAll(requireNonNull(indexesByOmission.get(true)), GroupShard::listGroups)
                  .thenCombine(
                      coordinator.collectAll(requireNonNull(indexesByOmission.get(false)), GroupShard::listGroups),
                      (omitted, _) -> omitted);
            },
            scheduler);
  }

  private boolean mayBeOmitted(int index) {
    long overlapStartMs = scheduler.getNowMs() - OVERLAP_MS;
    Topic topic = broker.getImage().getTopic(GroupCoordinator.TOPIC);
    boolean hasMoved =
        topic != null
            && index < topic.partitionCount()
            && topic.requirePartition(index).leaderEpoch() > 0;
    // A listing from before the start has asked an earlier process, or has skipped this broker.
    return hasMoved
        && Math.max(servingStartMs, omissionTimesMs.getOrDefault(index, Long.MIN_VALUE))
            > overlapStartMs;
  }

  private Map<Integer, List<Integer>> groupPartitionsByLeader() {
    Map<Integer, List<Integer>> indexesByLeader = new TreeMap<>();
    Topic topic = broker.getImage().getTopic(GroupCoordinator.TOPIC);
    long overlapStartMs = scheduler.getNowMs() - OVERLAP_MS;
    for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
      Partition partition = topic.requirePartition(index);
      if (partition.leader() != broker.getId()) {
        omissionTimesMs.put(index, scheduler.getNowMs());
      }
      // Before a restart, this broker may have led any of its replicas.
      if (partition.leader() == broker.getId()
          || resignationTimesMs.getOrDefault(index, Long.MIN_VALUE) > overlapStartMs
          || (servingStartMs > overlapStartMs && partition.hasReplica(broker.getId()))) {
        indexesByLeader.computeIfAbsent(partition.leader(), _ -> new ArrayList<>()).add(index);
      }
    }
    return indexesByLeader;
  }

  private CompletableFuture<List<Group>> listPartitions(int leaderId, List<Integer> indexes) {
    if (leaderId == broker.getId()) {
      return coordinator.collectAll(indexes, GroupShard::listGroups);
    }
    RequestSender sender = findSender(leaderId);
    if (sender == null) {
      return CompletableFuture.failedFuture(new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE));
    }
    List<String> selectors = indexes.stream().map(index -> PARTITION_PREFIX + index).toList();
    return sender
        .send(new ListGroupsRequest(selectors, List.of()), PEER_TIMEOUT_MS)
        .handle((response, failure) -> {
          if (failure != null || requireNonNull(response).errorCode() != ErrorCode.NONE.code()) {
            throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE);
          }
          return response.groups();
        });
  }

  private @Nullable RequestSender findSender(int brokerId) {
    Broker registration = broker.getImage().getBroker(brokerId);
    if (registration == null) {
      return null;
    }
    Peer previous = peersByBrokerId.get(brokerId);
    if (previous != null && previous.brokerEpoch == registration.epoch()) {
      return previous.sender;
    }
    if (previous != null) {
      previous.sender.close();
      peersByBrokerId.remove(brokerId);
    }
    RequestSender sender = peers.connect(registration);
    if (sender != null) {
      peersByBrokerId.put(brokerId, new Peer(registration.epoch(), sender));
    }
    return sender;
  }
}
