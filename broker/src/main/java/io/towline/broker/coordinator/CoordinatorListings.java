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
import io.towline.protocol.ApiKey;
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
import java.util.OptionalInt;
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
 * client's running listing. If the current one has just returned, clients may not know it, so the
 * former one lists the partition in its place ({@link ListingClaims}). Confined to {@code
 * scheduler}; any thread may call the public methods.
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
  private final Function<List<String>, Request<?>> claimRequest;

  /** By partition index; {@code Long.MAX_VALUE} while this broker leads. */
  private final Map<Integer, Long> resignationTimesMs = new HashMap<>();

  /** By broker id, for the brokers that were unfenced while this one served. */
  private final Map<Integer, Long> unfencingTimesMs = new HashMap<>();

  /** Belongs to the caller of {@link #handleMetadata}. */
  private MetadataImage previousImage = MetadataImage.EMPTY;

  private volatile boolean isServing;

  /** By broker id, the latest unfencing after the creation of the coordinator's topic. */
  private final Map<Integer, Long> returnTimesMs = new HashMap<>();

  private final ListingHistory history = new ListingHistory();
  private final ListingClaims claims = new ListingClaims(history);
  private final SentClaims sentClaims = new SentClaims();

  /**
   * @param metadataBarrier waits until {@code plane} has applied all that is committed
   * @param claimRequest builds a listing request with the given state filter
   */
  public CoordinatorListings(
      Coordinator<S> coordinator,
      DataPlane plane,
      Scheduler scheduler,
      Supplier<CompletableFuture<Void>> metadataBarrier,
      Function<List<String>, Request<?>> claimRequest) {
    this.claimRequest = claimRequest;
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
    Topic topic = image.getTopic(coordinator.getTopicName());
    for (int brokerId : new MetadataChanges(previousImage, image).getChangedBrokerIds()) {
      Broker previous = previousImage.getBroker(brokerId);
      Broker current = image.getBroker(brokerId);
      if (current == null || current.isFenced()) {
        scheduler.execute(() -> claims.removeClaimsOf(brokerId));
      } else if (previous == null || previous.isFenced()) {
        scheduler.execute(() -> recordUnfencing(brokerId, topic != null));
      }
    }
    Topic previousTopic = previousImage.getTopic(coordinator.getTopicName());
    int partitionCount = previousTopic == null || !isServing ? 0 : previousTopic.partitionCount();
    Map<Integer, List<Integer>> indexesBySuccessor = new TreeMap<>();
    for (int index = 0; index < partitionCount; index++) {
      Partition previous = requireNonNull(previousTopic).requirePartition(index);
      Partition current = topic == null ? null : topic.getPartition(index);
      int changedIndex = index;
      if (current != null && current.leader() != previous.leader()) {
        scheduler.execute(
            () -> sentClaims.recordMove(changedIndex, current.leader(), scheduler.getNowMs()));
      }
      if (!previous.hasLeader()) {
        scheduler.execute(() -> recordMissingLeader(changedIndex));
      } else if (previous.leader() == broker.getId()
          && current != null
          && current.leader() != broker.getId()) {
        indexesBySuccessor.computeIfAbsent(current.leader(), _ -> new ArrayList<>()).add(index);
      }
    }
    indexesBySuccessor.forEach(
        (successorId, indexes) -> scheduler.execute(() -> claimPartitions(successorId, indexes)));
    previousImage = image;
  }

  private void recordUnfencing(int brokerId, boolean hasTopic) {
    claims.removeClaimsOf(brokerId);
    unfencingTimesMs.put(brokerId, scheduler.getNowMs());
    if (hasTopic) {
      returnTimesMs.put(brokerId, scheduler.getNowMs());
    }
  }

  private boolean hasRecentlyReturned(int brokerId) {
    return returnTimesMs.getOrDefault(brokerId, Long.MIN_VALUE) > scheduler.getNowMs() - OVERLAP_MS;
  }

  /**
   * Promises to list partitions whose new coordinator some clients may not know, unless they may
   * not know this broker either. If the claim is lost, both brokers list the partitions.
   */
  private void claimPartitions(int successorId, List<Integer> indexes) {
    long nowMs = scheduler.getNowMs();
    if (!hasRecentlyReturned(successorId)
        || hasRecentlyReturned(broker.getId())
        || !knowsSelectors(successorId)) {
      return;
    }
    RequestSender sender = senders.findSender(successorId);
    if (sender != null) {
      indexes.forEach(index -> sentClaims.addClaim(index, successorId, nowMs));
      List<String> claim = ListingSelectors.createClaim(indexes, broker.getId()).encode();
      var _ = sender.send(claimRequest.apply(claim), PEER_TIMEOUT_MS);
    }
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
      scheduler.execute(() -> {
        resignationTimesMs.put(replica.getId().index(), timeMs);
        if (timeMs != Long.MAX_VALUE) {
          claims.removeClaim(replica.getId().index());
        }
      });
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
    // Clients of version 0 describe each group at the broker that has listed it.
    boolean honorsClaims = exchange.api() != ApiKey.LIST_GROUPS || exchange.version() > 0;
    return barrier.thenComposeAsync(
        _ ->
            Responses.mapAll(
                    List.copyOf(planListing(clientHash, connectionId, honorsClaims).entrySet()),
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
              if (selectors.isClaim()) {
                requested.forEach(index -> acceptClaim(index, selectors.senderId()));
                return CompletableFuture.completedFuture(List.<T>of());
              }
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

  private void acceptClaim(int index, int claimantId) {
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    if (topic != null && index < topic.partitionCount()) {
      claims.addClaim(index, claimantId, scheduler.getNowMs());
    }
  }

  /** Returns the unfenced broker that lists partition {@code index} in place of this one. */
  private OptionalInt findClaimant(int index, int clientHash) {
    OptionalInt claimantId = claims.findClaimant(index, clientHash, scheduler.getNowMs());
    Broker claimant =
        claimantId.isEmpty() ? null : broker.getImage().getBroker(claimantId.getAsInt());
    return claimant == null || claimant.isFenced() ? OptionalInt.empty() : claimantId;
  }

  private boolean mayBeOmitted(ListingSelectors selectors, int index) {
    OptionalInt claimantId = findClaimant(index, selectors.clientHash());
    if (claimantId.isPresent()) {
      return claimantId.getAsInt() == selectors.senderId();
    }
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
  private Map<Integer, List<Integer>> planListing(
      int clientHash, int connectionId, boolean honorsClaims) {
    var ledIndexes = new BitSet();
    Map<Integer, List<Integer>> indexesByLeader = new TreeMap<>();
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    long overlapStartMs = scheduler.getNowMs() - OVERLAP_MS;
    int partitionCount = topic == null ? 0 : topic.partitionCount();
    for (int index = 0; index < partitionCount; index++) {
      Partition partition = requireNonNull(topic).requirePartition(index);
      boolean isLeader = partition.leader() == broker.getId();
      if (isLeader && honorsClaims && findClaimant(index, clientHash).isPresent()) {
        continue;
      }
      ledIndexes.set(index, isLeader);
      if (!partition.hasLeader()) {
        recordMissingLeader(index);
      }
      // Before a restart, this broker may have led any of its replicas. A partition without a
      // leader fails the listing, which would otherwise omit its entries.
      if (isLeader
          || sentClaims.mustList(
              index,
              partition.leader(),
              partition.hasLeader() && !knowsSelectors(partition.leader()),
              scheduler.getNowMs())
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

  /** Stock knows no selectors, and lists all its partitions. */
  private boolean knowsSelectors(int brokerId) {
    Broker peer = broker.getImage().getBroker(brokerId);
    return peer != null && IncarnationIds.findBuild(peer.incarnationId()).isPresent();
  }

  private List<String> createSelectors(
      int successorId, List<Integer> indexes, int clientHash, long brokerListTimeMs) {
    if (!knowsSelectors(successorId)) {
      return List.of();
    }
    long unfencingTimeMs = unfencingTimesMs.getOrDefault(successorId, Long.MIN_VALUE);
    long nowMs = scheduler.getNowMs();
    return new ListingSelectors(
            indexes,
            clientHash,
            unfencingTimeMs > nowMs - OVERLAP_MS,
            brokerListTimeMs > unfencingTimeMs && !history.isClientIdShared(clientHash, nowMs),
            broker.getId(),
            /* isClaim= */ false)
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
