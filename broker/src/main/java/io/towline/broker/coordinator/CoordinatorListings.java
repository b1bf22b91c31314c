package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static java.util.Objects.requireNonNull;

import io.towline.broker.client.BrokerLists;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects this broker's share of a listing of groups or transactional ids.
 *
 * <p>A client asks each broker at a different time, so the new coordinator of a partition may have
 * answered before its election. The former coordinator therefore keeps listing the partition for an
 * overlap period, with entries that it gets from the current one. Some clients remove no
 * duplicates, so the current one returns only the partitions that it may have omitted from that
 * client's running listing. If the current one has just returned, clients may not know it, so the
 * former one lists the partition in its place ({@link ListingClaims}). A broker that has given the
 * client a broker list without a coordinator forwards the listing to it. Confined to {@code
 * scheduler}; any thread may call the public methods.
 *
 * @param <S> the state of one partition
 */
public final class CoordinatorListings<S extends Shard> implements LeadershipListener {
  private static final int CLIENT_HASH_BOUND = 1_000_000_000;
  private static final int BARRIER_TIMEOUT_MS = 1_000;
  private static final int PEER_TIMEOUT_MS = 2 * LeadershipConfirmer.TIMEOUT_MS;

  /**
   * The sender of a listing.
   *
   * @param brokerListTimeMs the earliest time at which it may have read its broker list
   */
  private record Client(int hash, int connectionId, long brokerListTimeMs, boolean honorsClaims) {}

  private final Coordinator<S> coordinator;
  private final LocalBroker broker;
  private final PeerSenders senders;

  /** A forwarded listing waits for the receiver's queries, so those need other connections. */
  private final PeerSenders forwardSenders;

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
  private final ListingSources sources = new ListingSources();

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
    forwardSenders = new PeerSenders(broker, plane.getPeers());
    this.scheduler = scheduler;
    this.metadataBarrier = metadataBarrier;
  }

  /** Returns whether another broker has sent the state filter {@code states}. */
  public static boolean isPeerRequest(Caller caller, List<String> states) {
    return caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION)
        && !ListingSelectors.decode(states).partitionIndexes().isEmpty();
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

  /** Lists this broker's share, and those of the coordinators that the client may not know. */
  public <T, R extends Response> CompletableFuture<List<T>> listForClient(
      Exchange<?, R> exchange, ListingQuery<S, T, R> query) {
    var client =
        new Client(
            Math.floorMod(Objects.hashCode(exchange.clientId()), CLIENT_HASH_BOUND),
            System.identityHashCode(exchange.connection()),
            // These clients read the broker list when they connect or list, and ask all brokers at
            // once.
            ClientRecognition.isJavaOrLibrdkafka(exchange.connection())
                ? exchange.connection().getOpenTimeMs()
                : Long.MIN_VALUE,
            // Clients of version 0 describe each group at the broker that has listed it.
            exchange.api() != ApiKey.LIST_GROUPS || exchange.version() > 0);
    // A client that asks the brokers in sequence would get duplicates. Those known send no name.
    IntPredicate isUnknownBroker =
        client.honorsClaims() && ClientRecognition.hasSoftwareName(exchange.connection())
            ? BrokerLists.selectOmittedIds(exchange.connection())
            : _ -> false;
    scheduler.execute(() -> sources.recordDirectRequest(client.hash(), scheduler.getNowMs()));
    return waitForMetadata()
        .thenComposeAsync(
            _ ->
                listShare(client, query)
                    .thenCombine(
                        forwardListing(client, isUnknownBroker, query),
                        (own, forwarded) ->
                            Stream.concat(own.stream(), forwarded.stream()).toList()),
            scheduler);
  }

  /** Answers another broker, whose state filter is {@code states}. */
  public <T, R extends Response> CompletableFuture<List<T>> listForPeer(
      List<String> states, ListingQuery<S, T, R> query) {
    return CompletableFuture.completedFuture(ListingSelectors.decode(states))
        .thenComposeAsync(
            selectors ->
                switch (selectors.purpose()) {
                  case QUERY -> listOmitted(selectors, query.localEntries());
                  case FORWARD, EXCLUSIVE_FORWARD -> listForwarded(selectors, query);
                  case CLAIM -> {
                    selectors
                        .partitionIndexes()
                        .forEach(index -> acceptClaim(index, selectors.senderId()));
                    yield CompletableFuture.completedFuture(List.<T>of());
                  }
                },
            scheduler);
  }

  /**
   * The client may already omit a fenced broker whose partitions this one is about to take over.
   * Without a quorum there is no such election, so the barrier may time out.
   */
  private CompletableFuture<Boolean> waitForMetadata() {
    var barrier = new CompletableFuture<Boolean>();
    Futures.handleResult(metadataBarrier.get(), (_, _) -> barrier.complete(true));
    scheduler.schedule(() -> barrier.complete(false), BARRIER_TIMEOUT_MS);
    return barrier;
  }

  /** Lists the partitions that this broker has claimed, or led within the overlap period. */
  private <T, R extends Response> CompletableFuture<List<T>> listShare(
      Client client, ListingQuery<S, T, R> query) {
    return collectByLeader(
        planListing(client),
        (leaderId, indexes) ->
            leaderId == broker.getId()
                ? coordinator.collectAll(indexes, query.localEntries())
                : querySuccessor(client, leaderId, indexes, query));
  }

  private <T, R extends Response> CompletableFuture<List<T>> querySuccessor(
      Client client, int successorId, List<Integer> indexes, ListingQuery<S, T, R> query) {
    Supplier<CompletableFuture<List<T>>> peerQuery =
        () ->
            queryPeer(
                    senders.findSender(successorId),
                    createSelectors(client, successorId, indexes),
                    query)
                .thenApply(entries -> filterEntries(entries, query.entryKey(), indexes));
    if (!knowsSelectors(successorId)) {
      return requireLoaded(successorId, indexes).thenComposeAsync(_ -> peerQuery.get(), scheduler);
    }
    // Otherwise the client's own request cannot change the successor's response.
    return wasRecentlyUnfenced(successorId) || history.hasRecentlyStarted(scheduler.getNowMs())
        ? repeatQueryUnlessEmpty(peerQuery)
        : peerQuery.get();
  }

  private <T, R extends Response> CompletableFuture<List<T>> forwardListing(
      Client client, IntPredicate isUnknownBroker, ListingQuery<S, T, R> query) {
    Map<Integer, List<Integer>> indexesByLeader = new TreeMap<>();
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
      int leaderId = topic.requirePartition(index).leader();
      if (leaderId != broker.getId()
          && isUnknownBroker.test(leaderId)
          && knowsSelectors(leaderId)) {
        indexesByLeader.computeIfAbsent(leaderId, _ -> new ArrayList<>()).add(index);
      }
    }
    return collectByLeader(
        indexesByLeader,
        (leaderId, indexes) -> {
          boolean isExclusive = history.hasSingleConnection(client.hash(), scheduler.getNowMs());
          List<String> selectors =
              ListingSelectors.createForward(indexes, client.hash(), broker.getId(), isExclusive)
                  .encode();
          return repeatQueryUnlessEmpty(
              () -> queryPeer(forwardSenders.findSender(leaderId), selectors, query));
        });
  }

  private <T, R extends Response> CompletableFuture<List<T>> listForwarded(
      ListingSelectors selectors, ListingQuery<S, T, R> query) {
    int clientHash = selectors.clientHash();
    long nowMs = scheduler.getNowMs();
    boolean isKnownToClient =
        selectors.purpose() == ListingSelectors.Purpose.EXCLUSIVE_FORWARD
            && sources.hasRecentDirectRequest(
                clientHash, getUnfencingTimeMs(broker.getId()), nowMs);
    if (isKnownToClient
        || !sources.admitForwardedRequest(clientHash, selectors.senderId(), nowMs)) {
      return CompletableFuture.completedFuture(List.of());
    }
    var client =
        new Client(clientHash, selectors.senderId(), Long.MIN_VALUE, /* honorsClaims= */ true);
    return waitForMetadata().thenComposeAsync(_ -> listShare(client, query), scheduler);
  }

  private static <T> CompletableFuture<List<T>> collectByLeader(
      Map<Integer, List<Integer>> indexesByLeader,
      BiFunction<Integer, List<Integer>, CompletableFuture<List<T>>> query) {
    return Responses.mapAll(
            List.copyOf(indexesByLeader.entrySet()),
            entry -> query.apply(entry.getKey(), entry.getValue()))
        .thenApply(shares -> shares.stream().flatMap(List::stream).toList());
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

  /** The delay lets the client's own request reach the other broker. */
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

  /** Answers a former coordinator. */
  private <T> CompletableFuture<List<T>> listOmitted(
      ListingSelectors selectors, Function<S, List<T>> query) {
    Map<Boolean, List<Integer>> indexesByOmission =
        selectors.partitionIndexes().stream()
            .collect(Collectors.partitioningBy(index -> admitQuery(selectors, index)));
    // Reading the others confirms that they have no later coordinator that omitted them.
    return coordinator
        .collectAll(requireNonNull(indexesByOmission.get(true)), query)
        .thenCombine(
            coordinator.collectAll(requireNonNull(indexesByOmission.get(false)), _ -> List.of()),
            (omitted, _) -> omitted);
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

  /** Returns whether the sender gets partition {@code index}. That renews its claim. */
  private boolean admitQuery(ListingSelectors selectors, int index) {
    OptionalInt claimantId = findClaimant(index, selectors.clientHash());
    if (claimantId.isPresent()) {
      boolean isClaimant = claimantId.getAsInt() == selectors.senderId();
      if (isClaimant) {
        claims.renewClaim(index, selectors.clientHash(), scheduler.getNowMs());
      }
      return isClaimant;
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
  private Map<Integer, List<Integer>> planListing(Client client) {
    var ledIndexes = new BitSet();
    Map<Integer, List<Integer>> indexesByLeader = new TreeMap<>();
    Topic topic = broker.getImage().getTopic(coordinator.getTopicName());
    long overlapStartMs = scheduler.getNowMs() - OVERLAP_MS;
    int partitionCount = topic == null ? 0 : topic.partitionCount();
    for (int index = 0; index < partitionCount; index++) {
      Partition partition = requireNonNull(topic).requirePartition(index);
      boolean isLeader = partition.leader() == broker.getId();
      if (isLeader && client.honorsClaims() && findClaimant(index, client.hash()).isPresent()) {
        continue;
      }
      ledIndexes.set(index, isLeader);
      if (!partition.hasLeader()) {
        recordMissingLeader(index);
      }
      boolean isClaimed =
          client.honorsClaims()
              && sentClaims.renewClaim(
                  index,
                  client.hash(),
                  partition.leader(),
                  partition.hasLeader() && !knowsSelectors(partition.leader()),
                  scheduler.getNowMs());
      // Before a restart, this broker may have led any of its replicas. A partition without a
      // leader fails the listing, which would otherwise omit its entries.
      if (isLeader
          || isClaimed
          || resignationTimesMs.getOrDefault(index, Long.MIN_VALUE) > overlapStartMs
          || (history.hasRecentlyStarted(scheduler.getNowMs())
              && partition.hasReplica(broker.getId()))) {
        indexesByLeader.computeIfAbsent(partition.leader(), _ -> new ArrayList<>()).add(index);
      }
    }
    history.recordListing(
        client.hash(), client.connectionId(), ledIndexes, partitionCount, scheduler.getNowMs());
    return indexesByLeader;
  }

  /** Stock knows no selectors, and lists all its partitions. */
  private boolean knowsSelectors(int brokerId) {
    Broker peer = broker.getImage().getBroker(brokerId);
    return peer != null && IncarnationIds.findBuild(peer.incarnationId()).isPresent();
  }

  private long getUnfencingTimeMs(int brokerId) {
    return unfencingTimesMs.getOrDefault(brokerId, Long.MIN_VALUE);
  }

  private boolean wasRecentlyUnfenced(int brokerId) {
    return getUnfencingTimeMs(brokerId) > scheduler.getNowMs() - OVERLAP_MS;
  }

  private List<String> createSelectors(Client client, int successorId, List<Integer> indexes) {
    if (!knowsSelectors(successorId)) {
      return List.of();
    }
    return new ListingSelectors(
            indexes,
            client.hash(),
            wasRecentlyUnfenced(successorId),
            client.brokerListTimeMs() > getUnfencingTimeMs(successorId)
                && !history.isClientIdShared(client.hash(), scheduler.getNowMs()),
            broker.getId(),
            ListingSelectors.Purpose.QUERY)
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

  private <T, R extends Response> CompletableFuture<List<T>> queryPeer(
      @Nullable RequestSender sender, List<String> selectors, ListingQuery<S, T, R> query) {
    if (sender == null) {
      return CompletableFuture.failedFuture(new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE));
    }
    return sender
        .send(query.peerRequest().apply(selectors), PEER_TIMEOUT_MS)
        .handle((response, failure) -> {
          if (failure != null
              || query.peerErrorCode().applyAsInt(requireNonNull(response))
                  != ErrorCode.NONE.code()) {
            throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE);
          }
          return query.peerEntries().apply(response);
        });
  }
}
