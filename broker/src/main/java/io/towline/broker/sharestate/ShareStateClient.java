package io.towline.broker.sharestate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.peer.LeaderCalls;
import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.coordinator.sharestate.StoredLeaderEpochs;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.ApiRegistry;
import io.towline.network.VersionRange;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.DeleteShareGroupStateRequest;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponseBuilder;
import io.towline.protocol.message.share.StateMessages;
import io.towline.protocol.message.share.StateOutcome;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.message.share.WriteShareGroupStateRequestBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations to the share coordinator of each key, which may be this broker or a stock one.
 * The operations of one group share requests. Thread-safe.
 */
public final class ShareStateClient implements ShareStateStore, ShareStateAccess {
  /** Exceeds a coordinator's default write timeout. */
  private static final int REQUEST_TIMEOUT_MS = 6_000;

  /** How long a group coordinator's operation waits for a topic's creation or an election. */
  private static final long RETRY_PERIOD_MS = 10_000;

  private static final long RETRY_DELAY_MS = 100;

  private record KeyedEntry<E>(ShareKey key, E entry) {}

  private final LeaderCalls remoteCalls;
  private final ShareCoordinator coordinator;
  private final int brokerId;
  private final Peers peers;
  private final CoordinatorThread thread;
  private final Supplier<@Nullable Topic> stateTopicSource;
  private final Route<InitializeShareGroupStateRequest.Partition, StateOutcome, ?, ?>
      initializations;
  private final Route<
          ReadShareGroupStateRequest.Partition, ReadShareGroupStateResponse.Partition, ?, ?>
      reads;
  private final Route<WriteShareGroupStateRequest.Partition, StateOutcome, ?, ?> writes;
  private final Route<DeleteShareGroupStateRequest.Partition, StateOutcome, ?, ?> deletions;
  private final Route<
          ReadShareGroupStateSummaryRequest.Partition,
          ReadShareGroupStateSummaryResponse.Partition,
          ?,
          ?>
      summaries;

  /** {@code stateTopicSource} returns null while the topic is being created. */
  public ShareStateClient(
      ShareCoordinator coordinator,
      CoordinatorThread thread,
      int brokerId,
      Peers peers,
      Supplier<@Nullable Topic> stateTopicSource) {
    this.coordinator = coordinator;
    this.thread = thread;
    this.brokerId = brokerId;
    this.peers = peers;
    this.stateTopicSource = stateTopicSource;
    remoteCalls = new LeaderCalls(thread, thread.images(), REQUEST_TIMEOUT_MS);
    initializations = new Route<>(StateApi.INITIALIZE, /* pinsGroups= */ true);
    reads = new Route<>(StateApi.READ, /* pinsGroups= */ false);
    writes = new Route<>(StateApi.WRITE, /* pinsGroups= */ false);
    deletions = new Route<>(StateApi.DELETE, /* pinsGroups= */ true);
    summaries = new Route<>(StateApi.SUMMARY, /* pinsGroups= */ false);
  }

  /** Serves this broker's share coordinator to the other brokers. */
  public void registerApis(ApiRegistry registry) {
    Stream.<Route<?, ?, ?, ?>>of(initializations, reads, writes, deletions, summaries)
        .forEach(route -> route.api.registerHandler(registry, coordinator));
  }

  /** Fails the calls to each broker that no longer coordinates their key. Takes every image. */
  public void handleMetadata(MetadataImage image) {
    remoteCalls.handleMetadata(image);
  }

  @Override
  public CompletableFuture<StateOutcome> initializeState(
      ShareKey key, int stateEpoch, long startOffset, SenderCheck check) {
    return initializations.sendWithRetries(
        key,
        new InitializeShareGroupStateRequest.Partition(key.partition(), stateEpoch, startOffset),
        check);
  }

  @Override
  public CompletableFuture<StateOutcome> deleteState(ShareKey key, SenderCheck check) {
    return deletions.sendWithRetries(
        key, new DeleteShareGroupStateRequest.Partition(key.partition()), check);
  }

  @Override
  public CompletableFuture<ReadShareGroupStateSummaryResponse.Partition> readSummary(ShareKey key) {
    return summaries.sendWithRetries(
        key,
        new ReadShareGroupStateSummaryRequest.Partition(key.partition(), 0),
        callback -> callback.accept(true));
  }

  @Override
  public CompletableFuture<ReadShareGroupStateResponse.Partition> readState(
      ShareKey key, int leaderEpoch) {
    return reads.sendOnce(
        key, new ReadShareGroupStateRequest.Partition(key.partition(), leaderEpoch));
  }

  @Override
  public CompletableFuture<ReadShareGroupStateSummaryResponse.Partition> inspectState(
      ShareKey key) {
    return summaries
        .sendOnce(
            key,
            new ReadShareGroupStateSummaryRequest.Partition(
                key.partition(), hasStockCoordinator(key) ? 0 : ShareLogEpochs.QUERY_EPOCH))
        .thenApply(summary ->
            new ReadShareGroupStateSummaryResponseBuilder.Partition(summary)
                .setLeaderEpoch(
                    StoredLeaderEpochs.decodeEpoch(summary.leaderEpoch(), hasStockCoordinator(key)))
                .build());
  }

  private boolean hasStockCoordinator(ShareKey key) {
    MetadataImage image = thread.images().get();
    Topic topic = image.getTopic(ShareCoordinator.TOPIC);
    if (topic == null) {
      return false;
    }
    int leaderId = topic.requirePartition(getStateIndex(key, topic)).leader();
    return leaderId >= 0
        && PeerCapabilities.getBrokerVersion(image.cluster(), leaderId)
            == PeerVersion.STOCK_OR_UNKNOWN;
  }

  private static int getStateIndex(ShareKey key, Topic stateTopic) {
    return Coordinator.getPartitionIndex(key.toCoordinatorKey(), stateTopic.partitionCount());
  }

  @Override
  public CompletableFuture<StateOutcome> restartState(
      ShareKey key, int stateEpoch, long startOffset) {
    return initializations.sendOnce(
        key,
        new InitializeShareGroupStateRequest.Partition(key.partition(), stateEpoch, startOffset));
  }

  @Override
  public CompletableFuture<StateOutcome> writeState(
      ShareKey key, WriteShareGroupStateRequest.Partition change) {
    // Stock refuses a batch with negative offsets.
    return writes.sendOnce(
        key,
        hasStockCoordinator(key)
            ? new WriteShareGroupStateRequestBuilder.Partition(change)
                .setStateBatches(ShareLogEpochs.removeFrom(change.stateBatches()))
                .build()
            : change);
  }

  private final class Route<
      E extends StateMessages.Entry,
      O extends StateMessages.Result,
      Q extends Request<R> & StateMessages.GroupEntries<E>,
      R extends Response & StateMessages.Results<O>> {
    final StateApi<E, O, Q, R> api;
    final List<PeerClient<KeyedEntry<E>, R>> clients;

    /**
     * With {@code pinsGroups}, a group's requests to a broker use one connection, on which the
     * coordinator expects the repetition of a refused one.
     */
    Route(StateApi<E, O, Q, R> api, boolean pinsGroups) {
      this.api = api;
      int connectionCount = PeerClient.MAX_CONNECTIONS_PER_BROKER;
      clients =
          pinsGroups
              ? Stream.generate(() -> createClient(1)).limit(connectionCount).toList()
              : List.of(createClient(connectionCount));
    }

    private PeerClient<KeyedEntry<E>, R> createClient(int maxConnectionCount) {
      return new PeerClient<>(
          peers,
          thread.images(),
          entries ->
              api.requestFactory()
                  .apply(
                      entries.getFirst().key().groupId(),
                      StateApi.groupByTopic(
                          entries, keyed -> keyed.key().topicId(), KeyedEntry::entry)),
          keyed -> keyed.key().groupId(),
          VersionRange.ALL,
          REQUEST_TIMEOUT_MS,
          maxConnectionCount);
    }

    CompletableFuture<O> sendWithRetries(ShareKey key, E entry, SenderCheck check) {
      return repeatUntil(thread.getNowMs() + RETRY_PERIOD_MS, 0, () -> sendOnce(key, entry), check);
    }

    /**
     * The first repetition is immediate, since a coordinator refuses each reset and deletion once.
     */
    private CompletableFuture<O> repeatUntil(
        long deadlineMs, long delayMs, Supplier<CompletableFuture<O>> attempt, SenderCheck check) {
      return attempt
          .get()
          .thenCompose(outcome -> {
            if (!ErrorCode.forCode(outcome.errorCode()).isRetriable()
                || thread.getNowMs() >= deadlineMs) {
              return completedFuture(outcome);
            }
            var confirmation = new CompletableFuture<Boolean>();
            thread.schedule(() -> check.confirmSender(confirmation::complete), delayMs);
            return confirmation.thenCompose(isConfirmed ->
                isConfirmed
                    ? repeatUntil(deadlineMs, RETRY_DELAY_MS, attempt, check)
                    : completedFuture(outcome));
          });
    }

    CompletableFuture<O> sendOnce(ShareKey key, E entry) {
      Topic topic = stateTopicSource.get();
      if (topic == null) {
        return completedFuture(findResult(key, null));
      }
      int stateIndex = getStateIndex(key, topic);
      int leaderId = topic.requirePartition(stateIndex).leader();
      if (leaderId == brokerId) {
        return api.runLocally(coordinator, key, entry, this);
      }
      if (leaderId < 0) {
        return completedFuture(findResult(key, null));
      }
      return remoteCalls
          .sendCall(
              clients.get(Math.floorMod(key.groupId().hashCode(), clients.size())),
              new PartitionId(topic.id(), stateIndex),
              leaderId,
              key,
              new KeyedEntry<>(key, entry))
          .thenApply(response -> findResult(key, response.orElse(null)));
    }

    private O findResult(ShareKey key, @Nullable R response) {
      return Stream.ofNullable(response)
          .flatMap(answered -> answered.results().stream())
          .filter(topic -> topic.topicId().equals(key.topicId()))
          .<O>flatMap(topic -> topic.partitions().stream())
          .filter(result -> result.partition() == key.partition())
          .findFirst()
          .orElseGet(() ->
              api.refusalFactory()
                  .apply(key.partition(), new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE)));
    }
  }
}
