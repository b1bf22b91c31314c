package io.towline.broker.sharestate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.metadata.Topic;
import io.towline.network.ApiRegistry;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.share.DeleteShareGroupStateRequest;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.StateMessages;
import io.towline.protocol.message.share.StateOutcome;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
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
    initializations = new Route<>(StateApi.INITIALIZE);
    reads = new Route<>(StateApi.READ);
    writes = new Route<>(StateApi.WRITE);
    deletions = new Route<>(StateApi.DELETE);
    summaries = new Route<>(StateApi.SUMMARY);
  }

  /** Serves this broker's share coordinator to the other brokers. */
  public void registerApis(ApiRegistry registry) {
    Stream.<Route<?, ?, ?, ?>>of(initializations, reads, writes, deletions, summaries)
        .forEach(route -> route.api.registerHandler(registry, coordinator));
  }

  @Override
  public CompletableFuture<StateOutcome> initializeState(
      ShareKey key, int stateEpoch, long startOffset) {
    return initializations.sendWithRetries(
        key,
        new InitializeShareGroupStateRequest.Partition(key.partition(), stateEpoch, startOffset));
  }

  @Override
  public CompletableFuture<StateOutcome> deleteState(ShareKey key) {
    return deletions.sendWithRetries(
        key, new DeleteShareGroupStateRequest.Partition(key.partition()));
  }

  public CompletableFuture<ReadShareGroupStateSummaryResponse.Partition> readSummary(ShareKey key) {
    return summaries.sendWithRetries(
        key, new ReadShareGroupStateSummaryRequest.Partition(key.partition(), 0));
  }

  @Override
  public CompletableFuture<ReadShareGroupStateResponse.Partition> readState(
      ShareKey key, int leaderEpoch) {
    return reads.sendOnce(
        key, new ReadShareGroupStateRequest.Partition(key.partition(), leaderEpoch));
  }

  @Override
  public CompletableFuture<StateOutcome> writeState(
      ShareKey key, WriteShareGroupStateRequest.Partition change) {
    return writes.sendOnce(key, change);
  }

  private final class Route<
      E extends StateMessages.Entry,
      O extends StateMessages.Result,
      Q extends Request<R> & StateMessages.GroupEntries<E>,
      R extends Response & StateMessages.Results<O>> {
    final StateApi<E, O, Q, R> api;
    final PeerClient<KeyedEntry<E>, R> client;

    Route(StateApi<E, O, Q, R> api) {
      this.api = api;
      client =
          new PeerClient<>(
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
              REQUEST_TIMEOUT_MS);
    }

    CompletableFuture<O> sendWithRetries(ShareKey key, E entry) {
      var result = new CompletableFuture<O>();
      repeatUntil(thread.getNowMs() + RETRY_PERIOD_MS, key, entry, result);
      return result;
    }

    private void repeatUntil(long deadlineMs, ShareKey key, E entry, CompletableFuture<O> result) {
      Futures.handleResult(
          sendOnce(key, entry),
          (outcome, _) -> {
            if (ErrorCode.forCode(requireNonNull(outcome).errorCode()).isRetriable()
                && thread.getNowMs() < deadlineMs) {
              thread.schedule(() -> repeatUntil(deadlineMs, key, entry, result), RETRY_DELAY_MS);
            } else {
              result.complete(outcome);
            }
          });
    }

    CompletableFuture<O> sendOnce(ShareKey key, E entry) {
      Topic topic = stateTopicSource.get();
      int leaderId =
          topic == null
              ? -1
              : topic
                  .requirePartition(
                      Coordinator.getPartitionIndex(key.toCoordinatorKey(), topic.partitionCount()))
                  .leader();
      if (leaderId == brokerId) {
        return api.runLocally(coordinator, key, entry);
      }
      if (leaderId < 0) {
        return completedFuture(findResult(key, null));
      }
      var result = new CompletableFuture<O>();
      client.sendCall(
          leaderId,
          new PeerClient.Call<>(
              key,
              new KeyedEntry<>(key, entry),
              () -> false,
              response -> result.complete(findResult(key, response))));
      return result;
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
