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
import io.towline.protocol.extension.ListingSelectors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * client id without them. See journal/decisions/coordinators/listing-overlap.md. Confined to {@code
 * scheduler}; any thread may call the public methods.
 *
 * @param <S> the state of one partition
 */
public final class CoordinatorListings<S extends Shard> {
  private static final int CLIENT_HASH_BOUND = 1_000_000_000;
  private static final int BARRIER_TIMEOUT_MS = 1_000;
  private static final int PEER_TIMEOUT_MS = 2 * LeadershipConfirmer.TIMEOUT_MS;

  /** The sender of a listing, with the hash of its client id. */
  private record Client(int hash, IntPredicate isUnknownBroker) {}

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
        && !ListingSelectors.decode(states).partitionIndexes().isEmpty();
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
    boolean usesCachedList =
        (exchange.api() != ApiKey.LIST_GROUPS || exchange.version() > 0)
            && ClientRecognition.listsWithCachedBrokers(exchange.connection());
    var client =
        new Client(
            Math.floorMod(Objects.hashCode(exchange.clientId()), CLIENT_HASH_BOUND),
            usesCachedList ? BrokerLists.selectOmittedIds(exchange.connection()) : _ -> false);
    return waitForMetadata().thenComposeAsync(_ -> listShare(client, query), scheduler);
  }

  /** Answers another broker, whose state filter is {@code states}. */
  public <T, R extends Response> CompletableFuture<List<T>> listForPeer(
      List<String> states, ListingQuery<S, T, R> query) {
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
    CoordinatorMoves.Selection selection = moves.selectPartitions(client.isUnknownBroker(), nowMs);
    history.recordListing(
        client.hash(),
        selection.indexesByLeader().getOrDefault(broker.getId(), List.of()),
        selection.partitionCount(),
        nowMs);
    // A partition without a leader fails the listing, which would otherwise omit its entries.
    return Responses.mapAll(
            List.copyOf(selection.indexesByLeader().entrySet()),
            entry ->
                entry.getKey() == broker.getId()
                    ? coordinator.collectAll(entry.getValue(), query.localEntries())
                    : queryCoordinator(client, entry.getKey(), entry.getValue(), query))
        .thenApply(shares -> shares.stream().flatMap(List::stream).toList());
  }

  private <T, R extends Response> CompletableFuture<List<T>> queryCoordinator(
      Client client, int leaderId, List<Integer> indexes, ListingQuery<S, T, R> query) {
    if (!knowsSelectors(leaderId)) {
      return requireLoaded(leaderId, indexes)
          .thenComposeAsync(
              _ -> queryPeer(senders.findSender(leaderId), List.of(), query), scheduler)
          .thenApply(entries -> filterEntries(entries, query.entryKey(), indexes));
    }
    boolean mayBeUnknown =
        client.isUnknownBroker().test(leaderId)
            || moves.hasRecentlyReturned(leaderId, scheduler.getNowMs());
    var selectors = new ListingSelectors(indexes, client.hash(), mayBeUnknown);
    return queryPeer(senders.findSender(leaderId), selectors.encode(), query);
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
