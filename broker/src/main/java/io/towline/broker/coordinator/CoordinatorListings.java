package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static java.util.Objects.requireNonNull;

import io.towline.broker.client.ClientRecognition;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.partition.LeadershipListener;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.Shard;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.ListingSelectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Collects this broker's share of a listing of groups or transactional ids.
 *
 * <p>A client asks each broker at a different time, so the new coordinator of a partition may have
 * answered before its election. The former coordinator therefore keeps listing the partition for an
 * overlap period, with entries that it gets from the current one. Some clients remove no
 * duplicates, so the current one returns only the partitions that it may have omitted from that
 * client's running listing. Confined to {@code scheduler}; any thread may call the public methods.
 *
 * @param <S> the state of one partition
 */
public final class CoordinatorListings<S extends Shard> implements LeadershipListener {
  private static final int CLIENT_HASH_BOUND = 1_000_000_000;
  private static final int BARRIER_TIMEOUT_MS = 1_000;
  private static final int PEER_TIMEOUT_MS = 2 * LeadershipConfirmer.TIMEOUT_MS;

  private final Coordinator<S> coordinator;
  private final LocalBroker broker;
  private final PeerSenders senders;
  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<Void>> metadataBarrier;

  /** By partition index; {@code Long.MAX_VALUE} while this broker leads. */
  private final Map<Integer, Long> resignationTimesMs = new HashMap<>();

  /** By broker id, for the brokers that were unfenced while this one served. */
  private final Map<Integer, Long> unfencingTimesMs = new HashMap<>();

  /** Belongs to the caller of {@link #handleMetadata}. */
  private MetadataImage previousImage = MetadataImage.EMPTY;

  private volatile boolean isServing;

  private final ListingHistory history = new ListingHistory();

  /** {@code metadataBarrier} waits until {@code plane} has applied all that is committed. */
  public CoordinatorListings(
      Coordinator<S> coordinator,
      DataPlane plane,
      Scheduler scheduler,
      Supplier<CompletableFuture<Void>> metadataBarrier) {
    this.coordinator = coordinator;
    broker = plane.getReplicas().getBroker();
    senders = new PeerSenders(broker, plane.getPeers());
    this.scheduler = scheduler;
    this.metadataBarrier = metadataBarrier;
  }

  /** Returns the partitions that another broker's {@code states} select, or none for a client's. */
  public static List<Integer> parseSelectors(Caller caller, List<String> states) {
    if (!caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION)) {
      return List.of();
    }
    return ListingSelectors.decode(states).partitionIndexes();
  }

  /** Call it when the broker starts to accept connections. */
  public void recordServingStart() {
    isServing = true;
    scheduler.execute(() -> {
      unfencingTimesMs.clear();
      history.recordServingStart(scheduler.getNowMs());
    });
  }

  /** Takes the images in order, from one thread. */
  public void handleMetadata(MetadataImage image) {
    for (int brokerId : new MetadataChanges(previousImage, image).getChangedBrokerIds()) {
      Broker previous = previousImage.getBroker(brokerId);
      Broker current = image.getBroker(brokerId);
      if (current != null && !current.isFenced() && (previous == null || previous.isFenced())) {
        scheduler.execute(() -> unfencingTimesMs.put(brokerId, scheduler.getNowMs()));
      }
    }
    Topic previousTopic = previousImage.getTopic(coordinator.getTopicName());
    int partitionCount = previousTopic == null || !isServing ? 0 : previousTopic.partitionCount();
    for (int index = 0; index < partitionCount; index++) {
      if (!requireNonNull(previousTopic).requirePartition(index).hasLeader()) {
        int leaderlessIndex = index;
        scheduler.execute(() -> recordMissingLeader(leaderlessIndex));
      }
    }
    previousImage = image;
  }

  /** A client's broker list may lack the next leader, and a refused client retries only here. */
  private void recordMissingLeader(int index) {
    resignationTimesMs.merge(index, scheduler.getNowMs(), Math::max);
  }

  @Override
  public void handleElection(PartitionReplica replica, int leaderEpoch) {
    setResignationTime(replica, Long.MAX_VALUE);
  }

  @Override
  public void handleResignation(PartitionReplica replica) {
    setResignationTime(replica, scheduler.getNowMs());
  }

  private void setResignationTime(PartitionReplica replica, long timeMs) {
    if (replica.getTopic().equals(coordinator.getTopicName())) {
      scheduler.execute(() -> resignationTimesMs.put(replica.getId().index(), timeMs));
    }
  }

  /**
   * Lists the partitions that this broker has led within the overlap period.
   *
   * @param peerRequest builds the request to a successor, with the given selectors in its state
   *     filter
   */
  public <T, R extends Response> CompletableFuture<List<T>> listShare(
      Exchange<?, R> exchange,
      Function<S, List<T>> query,
      Function<List<String>, Request<R>> peerRequest,
      ToIntFunction<R> peerErrorCode,
      Function<R, List<T>> peerEntries,
      Function<T, String> entryKey) {
    // The client may already omit a fenced broker whose partitions this one is about to take over.
    // Without a quorum there is no such election, so the barrier may time out.
    var barrier = new CompletableFuture<Boolean>();
    Futures.handleResult(metadataBarrier.get(), (_, _) -> barrier.complete(true));
    scheduler.schedule(() -> barrier.complete(false), BARRIER_TIMEOUT_MS);
    int clientHash = Math.floorMod(Objects.hashCode(exchange.clientId()), CLIENT_HASH_BOUND);
    int connectionId = System.identityHashCode(exchange.connection());
    // These clients read the broker list when they connect or list, and ask all brokers at once.
    long brokerListTimeMs =
        ClientRecognition.isJavaOrLibrdkafka(exchange.connection())
            ? exchange.connection().getOpenTimeMs()
            : Long.MIN_VALUE;
    return barrier.thenComposeAsync(
        _ ->
            Responses.mapAll(
                    List.copyOf(planListing(clientHash, connectionId).entrySet()),
                    entry -> {
                      if (entry.getKey() == broker.getId()) {
                        return coordinator.collectAll(entry.getValue(), query);
                      }
                      Supplier<List<String>> selectors =
                          () ->
                              createSelectors(
                                  entry.getKey(), entry.getValue(), clientHash, brokerListTimeMs);
                      Supplier<CompletableFuture<List<T>>> peerQuery =
                          () ->
                              querySuccessor(
                                      entry.getKey(),
                                      peerRequest.apply(selectors.get()),
                                      peerErrorCode)
                                  .thenApply(peerEntries)
                                  .thenApply(entries ->
                                      filterEntries(entries, entryKey, entry.getValue()));
                      return selectors.get().isEmpty()
                          ? requireLoaded(entry.getKey(), entry.getValue())
                              .thenComposeAsync(_ -> peerQuery.get(), scheduler)
                          : repeatQueryUnlessEmpty(peerQuery);
                    })
                .thenApply(shares -> shares.stream().flatMap(List::stream).toList()),
        scheduler);
  }

  /**
   * Fails unless a successor that knows no selectors coordinates the partitions {@code indexes}.
   */
  private CompletableFuture<Boolean> requireLoaded(int successorId, List<Integer> indexes) {
    return CoordinatorProbe.checkPartitions(
            senders.findSender(successorId),
            broker.getImage().getTopic(coordinator.getTopicName()),
            indexes,
            PEER_TIMEOUT_MS)
        .thenApply(isLoaded -> {
          if (!isLoaded) {
            throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE);
          }
          return true;
        });
  }

  /** The delay lets the client's own request reach the successor. */
  private <T> CompletableFuture<List<T>> repeatQueryUnlessEmpty(
      Supplier<CompletableFuture<List<T>>> peerQuery) {
    return peerQuery
        .get()
        .thenCompose(entries -> {
          if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(entries);
          }
          var delay = new CompletableFuture<Boolean>();
          scheduler.schedule(() -> delay.complete(true), ListingHistory.MAX_SKEW_MS / 2);
          return delay.thenComposeAsync(_ -> peerQuery.get(), scheduler);
        });
  }

  /**
   * Answers a former coordinator of the partitions with {@code indexes}, whose filter is {@code
   * states}.
   */
  public <T> CompletableFuture<List<T>> listOmitted(
      List<Integer> indexes, List<String> states, Function<S, List<T>> query) {
    ListingSelectors selectors = ListingSelectors.decode(states);
    return CompletableFuture.completedFuture(indexes)
        .thenComposeAsync(
            requested -> {
              Map<Boolean, List<Integer>> indexesByOmission =
                  requested.stream()
                      .collect(Collectors.partitioningBy(index -> mayBeOmitted(selectors, index)));
              // Reading the others confirms that they have no later coordinator that omitted them.
              return coordinator
                  .collectAll(requireNonNull(indexesByOmission.get(true)), query)
                  .thenCombine(
                      coordinator.collectAll(
                          requireNonNull(indexesByOmission.get(false)), _ -> List.of()),
                      (omitted, _) -> omitted);
            },
            scheduler);
  }

  private boolean mayBeOmitted(ListingSelectors selectors, int index) {
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    boolean hasMoved =
        topic != null
            && index < topic.partitionCount()
            && topic.requirePartition(index).leaderEpoch() > 0;
    return hasMoved
        && history.mayBeOmitted(
            selectors.clientHash(),
            index,
            selectors.hasReceiverReturned(),
            selectors.hasCurrentBrokers(),
            scheduler.getNowMs());
  }

  /** Records a client's listing, and returns the indexes of its partitions by their leader. */
  private Map<Integer, List<Integer>> planListing(int clientHash, int connectionId) {
    var ledIndexes = new BitSet();
    Map<Integer, List<Integer>> indexesByLeader = new TreeMap<>();
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    long overlapStartMs = scheduler.getNowMs() - OVERLAP_MS;
    int partitionCount = topic == null ? 0 : topic.partitionCount();
    for (int index = 0; index < partitionCount; index++) {
      Partition partition = requireNonNull(topic).requirePartition(index);
      ledIndexes.set(index, partition.leader() == broker.getId());
      if (!partition.hasLeader()) {
        recordMissingLeader(index);
      }
      // Before a restart, this broker may have led any of its replicas. A partition without a
      // leader fails the listing, which would otherwise omit its entries.
      if (partition.leader() == broker.getId()
          || resignationTimesMs.getOrDefault(index, Long.MIN_VALUE) > overlapStartMs
          || (history.hasRecentlyStarted(scheduler.getNowMs())
              && partition.hasReplica(broker.getId()))) {
        indexesByLeader.computeIfAbsent(partition.leader(), _ -> new ArrayList<>()).add(index);
      }
    }
    history.recordListing(
        clientHash, connectionId, ledIndexes, partitionCount, scheduler.getNowMs());
    return indexesByLeader;
  }

  /**
   * Returns none for stock and release 0.1.0, which know no selectors and list all their
   * partitions.
   */
  private List<String> createSelectors(
      int successorId, List<Integer> indexes, int clientHash, long brokerListTimeMs) {
    Broker successor = broker.getImage().getBroker(successorId);
    if (successor == null || IncarnationIds.findBuild(successor.incarnationId()).isEmpty()) {
      return List.of();
    }
    long unfencingTimeMs = unfencingTimesMs.getOrDefault(successorId, Long.MIN_VALUE);
    long nowMs = scheduler.getNowMs();
    return new ListingSelectors(
            indexes,
            clientHash,
            unfencingTimeMs > nowMs - OVERLAP_MS,
            brokerListTimeMs > unfencingTimeMs && !history.isClientIdShared(clientHash, nowMs))
        .encode();
  }

  private <T> List<T> filterEntries(
      List<T> entries, Function<T, String> entryKey, List<Integer> indexes) {
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    return entries.stream()
        .filter(entry ->
            topic != null
                && indexes.contains(
                    Coordinator.getPartitionIndex(entryKey.apply(entry), topic.partitionCount())))
        .toList();
  }

  private <R extends Response> CompletableFuture<R> querySuccessor(
      int leaderId, Request<R> request, ToIntFunction<R> errorCode) {
    RequestSender sender = senders.findSender(leaderId);
    if (sender == null) {
      return CompletableFuture.failedFuture(new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE));
    }
    return sender
        .send(request, PEER_TIMEOUT_MS)
        .handle((response, failure) -> {
          if (failure != null
              || errorCode.applyAsInt(requireNonNull(response)) != ErrorCode.NONE.code()) {
            throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE);
          }
          return response;
        });
  }
}
