package io.towline.broker.transaction;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.peer.PeerClient;
import io.towline.broker.produce.TransactionVerifier;
import io.towline.broker.replication.Peers;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.Topic;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest.Transaction;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequestBuilder;
import io.towline.protocol.message.transaction.AddPartitionsToTxnResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sends a partition leader's queries to the transaction coordinator, which may be in this broker.
 * Thread-safe.
 */
final class CoordinatorVerifier implements TransactionVerifier {
  private static final int TIMEOUT_MS = 5_000;

  /** What the queries of one request entry have in common. */
  private record ProducerKey(
      String transactionalId, long producerId, short producerEpoch, boolean verifyOnly) {}

  private record Waiter(
      NamedPartition partition, Executor executor, Consumer<ErrorCode> callback) {}

  private final int brokerId;
  private final PartitionAdditions additions;
  private final PeerClient<Transaction, AddPartitionsToTxnResponse> channel;

  @GuardedBy("this")
  private final Map<ProducerKey, List<Waiter>> unsent = new HashMap<>();

  CoordinatorVerifier(int brokerId, Peers peers, PartitionAdditions additions) {
    this.brokerId = brokerId;
    this.additions = additions;
    channel =
        new PeerClient<>(
            peers,
            additions.images(),
            transactions ->
                new AddPartitionsToTxnRequestBuilder().setTransactions(transactions).build(),
            VersionRange.atLeast(PartitionAdditions.BROKER_VERSION),
            TIMEOUT_MS);
  }

  @Override
  public void verifyPartition(Query query, Executor executor, Consumer<ErrorCode> callback) {
    var key =
        new ProducerKey(
            query.transactionalId(), query.producerId(), query.producerEpoch(), query.verifyOnly());
    if (addWaiter(
        key,
        new Waiter(
            new NamedPartition(query.topic(), query.partitionIndex()), executor, callback))) {
      executor.execute(() -> queryCoordinator(key, takeWaiters(key)));
    }
  }

  /** Returns whether {@code waiter} is the first of {@code key}. */
  private synchronized boolean addWaiter(ProducerKey key, Waiter waiter) {
    List<Waiter> waiters = unsent.computeIfAbsent(key, _ -> new ArrayList<>());
    waiters.add(waiter);
    return waiters.size() == 1;
  }

  private synchronized List<Waiter> takeWaiters(ProducerKey key) {
    return requireNonNull(unsent.remove(key));
  }

  private void queryCoordinator(ProducerKey key, List<Waiter> waiters) {
    var transaction =
        new Transaction(
            key.transactionalId,
            key.producerId,
            key.producerEpoch,
            key.verifyOnly,
            NamedPartition.groupByTopic(
                waiters.stream().map(Waiter::partition).distinct().toList(),
                AddPartitionsToTxnRequest.Topic::new));
    Topic topic = additions.images().get().getTopic(TransactionCoordinator.TOPIC);
    int coordinatorId =
        topic == null
            ? -1
            : topic
                .requirePartition(
                    Coordinator.getPartitionIndex(key.transactionalId, topic.partitionCount()))
                .leader();
    if (coordinatorId < 0) {
      completeWaiters(waiters, _ -> ErrorCode.COORDINATOR_NOT_AVAILABLE);
    } else if (coordinatorId == brokerId) {
      Futures.handleResult(
          additions.serveLeader(transaction, brokerId),
          (errors, _) -> completeWaiters(waiters, requireNonNull(errors)));
    } else {
      channel.sendCall(
          coordinatorId,
          new PeerClient.Call<>(
              key.transactionalId,
              transaction,
              () -> false,
              response -> {
                Map<NamedPartition, ErrorCode> errors =
                    response == null ? Map.of() : readErrors(response, key.transactionalId);
                completeWaiters(
                    waiters,
                    partition ->
                        errors.getOrDefault(partition, ErrorCode.COORDINATOR_NOT_AVAILABLE));
              }));
    }
  }

  private static Map<NamedPartition, ErrorCode> readErrors(
      AddPartitionsToTxnResponse response, String transactionalId) {
    var errors = new HashMap<NamedPartition, ErrorCode>();
    response.resultsByTransaction().stream()
        .filter(result -> result.transactionalId().equals(transactionalId))
        .flatMap(result -> result.topicResults().stream())
        .forEach(topic -> {
          for (AddPartitionsToTxnResponse.Partition result : topic.resultsByPartition()) {
            errors.put(
                new NamedPartition(topic.name(), result.partitionIndex()),
                ErrorCode.forCode(result.partitionErrorCode()));
          }
        });
    return errors;
  }

  private static void completeWaiters(
      List<Waiter> waiters, Function<NamedPartition, ErrorCode> errors) {
    for (Waiter waiter : waiters) {
      ErrorCode error = convertError(errors.apply(waiter.partition));
      waiter.executor.execute(() -> waiter.callback.accept(error));
    }
  }

  private static ErrorCode convertError(ErrorCode error) {
    return switch (error) {
      case PRODUCER_FENCED -> ErrorCode.INVALID_PRODUCER_EPOCH;
      // The coordinator's metadata differs from this broker's.
      case UNKNOWN_TOPIC_OR_PARTITION, OPERATION_NOT_ATTEMPTED ->
          ErrorCode.COORDINATOR_NOT_AVAILABLE;
      default -> error;
    };
  }
}
