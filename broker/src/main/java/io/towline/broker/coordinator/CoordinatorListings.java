package io.towline.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.towline.broker.client.BrokerLists;
import io.towline.broker.client.ClientRecognition;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.Shard;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.ListingDelegation;
import io.towline.protocol.extension.ListingSelectors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects this broker's share of a listing of groups or transactional ids. It never omits an entry
 * that no other broker is sure to list, and repeats it or fails retriably instead.
 *
 * <p>A client asks each broker at a different time, so the new coordinator of a partition may have
 * answered before its election. This broker therefore also lists the partitions that {@link
 * CoordinatorMoves} selects, with entries that it gets from their current coordinator. That one
 * withholds them only if the client knows it, and it has answered no recent request with that
 * client id without them.
 *
 * <p>A returned coordinator may be unknown to the client, so its predecessor lists its partitions
 * too. If the client always asks every broker, the coordinator omits those whose delegation the
 * predecessor accepts during the request. See listing-overlap.md and listing-delegation.md in
 * journal/decisions/coordinators. Confined to {@code scheduler}; any thread may call the public
 * methods.
 *
 * @param <S> the state of one partition
 */
public final class CoordinatorListings<S extends Shard> {
  private static final int CLIENT_HASH_BOUND = 1_000_000_000;
  private static final int BARRIER_TIMEOUT_MS = 1_000;
  private static final int PEER_TIMEOUT_MS = 2 * LeadershipConfirmer.TIMEOUT_MS;

  /**
   * The sender of a listing, with the hash of its client id.
   *
   * @param allowsDelegation whether another broker may list a coordinator's entries in its place
   */
  private record Client(int hash, IntPredicate isUnknownBroker, boolean allowsDelegation) {}

  private final Coordinator<S> coordinator;
  private final LocalBroker broker;
  private final PeerSenders senders;
  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<Void>> metadataBarrier;
  private final CoordinatorMoves moves;
  private final ListingHistory history = new ListingHistory();

  /**
   * @param metadataBarrier waits until {@code plane} has applied all that is committed
   */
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
    moves = new CoordinatorMoves(coordinator.getTopicName(), broker.getId());
  }

  /** Returns whether another broker has sent the state filter {@code states}. */
  public static boolean isPeerRequest(Caller caller, List<String> states) {
    return caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION)
        && !(ListingSelectors.decode(states).partitionIndexes().isEmpty()
            && ListingDelegation.decodeAll(states).isEmpty());
  }

  /** Call it when the broker starts to accept connections. */
  public void recordServingStart() {
    moves.recordServingStart(broker.getImage(), scheduler.getNowMs());
  }

  public void handleMetadata(MetadataImage image) {
    moves.applyImage(image, scheduler.getNowMs());
  }

  public <T, R extends Response> CompletableFuture<List<T>> listForClient(
      Exchange<?, R> exchange, ListingQuery<S, T, R> query) {
    // Clients of version 0 describe each group at the broker that has listed it.
    boolean needsCoordinator = exchange.api() == ApiKey.LIST_GROUPS && exchange.version() == 0;
    boolean usesCachedList =
        !needsCoordinator && ClientRecognition.listsWithCachedBrokers(exchange.connection());
    var client =
        new Client(
            Math.floorMod(Objects.hashCode(exchange.clientId()), CLIENT_HASH_BOUND),
            usesCachedList ? BrokerLists.selectOmittedIds(exchange.connection()) : _ -> false,
            !needsCoordinator && ClientRecognition.listsFromAllBrokers(exchange.connection()));
    return waitForMetadata().thenComposeAsync(_ -> listShare(client, query), scheduler);
  }

  /** Answers another broker, whose state filter is {@code states}. */
  public <T, R extends Response> CompletableFuture<List<T>> listForPeer(
      List<String> states, ListingQuery<S, T, R> query) {
    List<ListingDelegation> delegations = ListingDelegation.decodeAll(states);
    if (!delegations.isEmpty()) {
      // Without the barrier, this broker may not know of its own fencing.
      return waitForMetadata()
          .thenApplyAsync(
              isCurrent ->
                  isCurrent ? acceptDelegations(delegations, query.entryFactory()) : List.<T>of(),
              scheduler);
    }
    return CompletableFuture.completedFuture(ListingSelectors.decode(states))
        .thenComposeAsync(selectors -> listOmitted(selectors, query.localEntries()), scheduler);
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

  private <T, R extends Response> CompletableFuture<List<T>> listShare(
      Client client, ListingQuery<S, T, R> query) {
    handleMetadata(broker.getImage());
    long nowMs = scheduler.getNowMs();
    // A client can lack an established broker if that has joined before the topic's creation.
    IntPredicate isRequired =
        index ->
            (client.allowsDelegation() && history.hasAccepted(client.hash(), index, nowMs))
                || moves.findPredecessor(index, nowMs).stream().anyMatch(client.isUnknownBroker());
    CoordinatorMoves.Selection selection =
        moves.selectPartitions(client.isUnknownBroker(), isRequired, nowMs);
    var listedIndexes = new HashSet<Integer>();
    var shares = new ArrayList<CompletableFuture<List<T>>>();
    // A partition without a leader fails the listing, which would otherwise omit its entries.
    selection
        .indexesByLeader()
        .forEach((leaderId, indexes) -> {
          if (leaderId != broker.getId()) {
            boolean needsAll =
                client.isUnknownBroker().test(leaderId)
                    || moves.hasRecentlyReturned(leaderId, nowMs)
                    || indexes.stream().anyMatch(isRequired::test);
            if (needsAll) {
              listedIndexes.addAll(indexes);
            }
            shares.add(
                queryCoordinator(
                    leaderId, new ListingSelectors(indexes, client.hash(), needsAll), query));
          }
        });
    List<Integer> ledIndexes = selection.indexesByLeader().getOrDefault(broker.getId(), List.of());
    listedIndexes.addAll(ledIndexes);
    history.recordRequest(client.hash(), listedIndexes, selection.partitionCount(), nowMs);
    shares.add(
        delegatePartitions(client, ledIndexes, query)
            .thenCompose(indexes -> coordinator.collectAll(indexes, query.localEntries())));
    return Responses.mapAll(shares, share -> share)
        .thenApply(entries -> entries.stream().flatMap(List::stream).toList());
  }

  /** Returns those of {@code ledIndexes} that this broker must list itself. */
  private <T, R extends Response> CompletableFuture<List<Integer>> delegatePartitions(
      Client client, List<Integer> ledIndexes, ListingQuery<S, T, R> query) {
    long nowMs = scheduler.getNowMs();
    Map<Integer, List<ListingDelegation>> delegationsByBroker = new TreeMap<>();
    for (int index : ledIndexes) {
      if (client.allowsDelegation() && !history.hasAccepted(client.hash(), index, nowMs)) {
        moves.findDelegate(index, nowMs).stream()
            .filter(id -> knowsSelectors(id) && !client.isUnknownBroker().test(id))
            .forEach(id ->
                delegationsByBroker
                    .computeIfAbsent(id, _ -> new ArrayList<>())
                    .add(new ListingDelegation(client.hash(), index)));
      }
    }
    return Responses.mapAll(
            List.copyOf(delegationsByBroker.entrySet()),
            entry -> requestDelegations(entry.getKey(), entry.getValue(), query))
        .thenApplyAsync(
            results -> {
              var keptIndexes = new ArrayList<>(ledIndexes);
              results.stream()
                  .flatMap(List::stream)
                  .forEach(accepted -> {
                    history.recordDelegation(
                        accepted, moves.getPartitionCount(), scheduler.getNowMs());
                    keptIndexes.remove(Integer.valueOf(accepted.partitionIndex()));
                  });
              return keptIndexes;
            },
            scheduler);
  }

  /** Returns those of {@code delegations} that the broker has accepted. A failure accepts none. */
  private <T, R extends Response> CompletableFuture<List<ListingDelegation>> requestDelegations(
      int delegateId, List<ListingDelegation> delegations, ListingQuery<S, T, R> query) {
    List<String> states = delegations.stream().map(ListingDelegation::encode).toList();
    return Responses.recover(
            queryPeer(senders.findSender(delegateId), states, query), _ -> List.of())
        .thenApply(entries -> {
          Set<String> ids = entries.stream().map(query.entryKey()).collect(Collectors.toSet());
          return delegations.stream()
              .filter(delegation -> ids.contains(delegation.encode()))
              .toList();
        });
  }

  private <T> List<T> acceptDelegations(
      List<ListingDelegation> delegations, Function<String, T> entryFactory) {
    handleMetadata(broker.getImage());
    long nowMs = scheduler.getNowMs();
    var entries = new ArrayList<T>();
    for (ListingDelegation delegation : delegations) {
      if (moves.isEstablished(broker.getId(), nowMs)
          && history.acceptDelegation(delegation, moves.getPartitionCount(), nowMs)) {
        entries.add(entryFactory.apply(delegation.encode()));
      }
    }
    return entries;
  }

  private <T, R extends Response> CompletableFuture<List<T>> queryCoordinator(
      int leaderId, ListingSelectors selectors, ListingQuery<S, T, R> query) {
    if (knowsSelectors(leaderId)) {
      return queryPeer(senders.findSender(leaderId), selectors.encode(), query);
    }
    return requireLoaded(leaderId, selectors.partitionIndexes())
        .thenComposeAsync(_ -> queryPeer(senders.findSender(leaderId), List.of(), query), scheduler)
        .thenApply(
            entries -> filterEntries(entries, query.entryKey(), selectors.partitionIndexes()));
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

  private <T> CompletableFuture<List<T>> listOmitted(
      ListingSelectors selectors, Function<S, List<T>> query) {
    handleMetadata(broker.getImage());
    long nowMs = scheduler.getNowMs();
    boolean mayBeUnknown =
        selectors.mayReceiverBeUnknown() || moves.hasRecentlyReturned(broker.getId(), nowMs);
    Map<Boolean, List<Integer>> indexesByOmission =
        selectors.partitionIndexes().stream()
            .collect(
                Collectors.partitioningBy(index ->
                    mayBeUnknown || history.mayBeOmitted(selectors.clientHash(), index, nowMs)));
    // Reading the others confirms that they have no later coordinator that omitted them.
    return coordinator
        .collectAll(requireNonNull(indexesByOmission.get(true)), query)
        .thenCombine(
            coordinator.collectAll(requireNonNull(indexesByOmission.get(false)), _ -> List.of()),
            (omitted, _) -> omitted);
  }

  /** Stock knows no selectors, and lists all its partitions. */
  private boolean knowsSelectors(int brokerId) {
    Broker peer = broker.getImage().getBroker(brokerId);
    return peer != null && IncarnationIds.findBuild(peer.incarnationId()).isPresent();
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
