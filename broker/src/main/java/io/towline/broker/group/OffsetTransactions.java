package io.towline.broker.group;

import io.towline.broker.coordinator.Responses;
import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.TransactionWatch;
import io.towline.broker.partition.leader.VerificationGuard;
import io.towline.broker.produce.TransactionVerifier;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.TransactionalWriter;
import io.towline.coordinator.shard.Coordinator;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the partitions of {@code __consumer_offsets} take part in transactions, through their
 * coordinator.
 */
final class OffsetTransactions {
  private static final long RETRY_DELAY_MS = 50;

  /**
   * Below kafka-python's request timeout of 30 s, which is fatal. It hangs if a broker that
   * disconnected it becomes its coordinator, but its commit at the current one makes that exempt,
   * which prevents the return.
   */
  private static final long RETURN_TIMEOUT_MS = 25_000;

  private final GroupCoordinator coordinator;
  private final Replicas replicas;
  private final TransactionVerifier verifier;
  private final Scheduler scheduler;
  private final int timeoutMs;

  OffsetTransactions(
      GroupCoordinator coordinator,
      Replicas replicas,
      TransactionVerifier verifier,
      Scheduler scheduler,
      int timeoutMs) {
    this.coordinator = coordinator;
    this.replicas = replicas;
    this.verifier = verifier;
    this.scheduler = scheduler;
    this.timeoutMs = timeoutMs;
  }

  /** Returns null unless this broker leads: another log can lack the previous marker. */
  @Nullable TransactionWatch watchTransaction(TxnOffsetCommitRequest request) {
    try {
      return isLeading(request.groupId())
          ? new TransactionWatch(
              requireGroupReplica(request.groupId()), request.producerId(), request.producerEpoch())
          : null;
    } catch (ApiException _) {
      return null;
    }
  }

  /**
   * Makes sure that the transaction of {@code request} includes its group's partition. The future
   * fails only with {@link ApiException}.
   */
  CompletableFuture<TransactionalWriter> verifyProducer(
      TxnOffsetCommitRequest request, boolean verifyOnly, @Nullable TransactionWatch watch) {
    PartitionReplica replica;
    VerificationGuard guard;
    try {
      replica = requireGroupReplica(request.groupId());
      guard = replica.startVerification(request.producerId(), request.producerEpoch(), !verifyOnly);
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
    var writer =
        new TransactionalWriter() {
          @Override
          public long producerId() {
            return request.producerId();
          }

          @Override
          public short producerEpoch() {
            return request.producerEpoch();
          }

          @Override
          public void appendBatch(
              RecordBatch batch, int leaderEpoch, Consumer<ErrorCode> callback) {
            if (watch != null) {
              watch.requireOpenTransaction();
            }
            replica.append(batch, createAppendRequest(leaderEpoch, callback), guard);
          }
        };
    if (guard == null) {
      return CompletableFuture.completedFuture(writer);
    }
    var verified = new CompletableFuture<TransactionalWriter>();
    verifier.verifyPartition(
        new TransactionVerifier.Query(
            request.transactionalId(),
            request.producerId(),
            request.producerEpoch(),
            verifyOnly,
            GroupCoordinator.TOPIC,
            replica.getId().index()),
        scheduler,
        error -> {
          if (watch != null) {
            watch.recordVerification(error);
          }
          if (error == ErrorCode.NONE) {
            verified.complete(writer);
          } else {
            // The client must not mistake an error of its transaction coordinator for one of this
            // broker.
            verified.completeExceptionally(
                new ApiException(
                    error.isRetriable() ? ErrorCode.COORDINATOR_LOAD_IN_PROGRESS : error));
          }
        });
    return verified;
  }

  /**
   * Runs {@code attempt} for a client that does not retry. It is repeated after a retriable error
   * while {@code mayRepeat} holds and this broker leads the group's partition, for at most the
   * commit timeout.
   */
  <T> CompletableFuture<T> repeatWhileLeading(
      String groupId, BooleanSupplier mayRepeat, Supplier<CompletableFuture<T>> attempt) {
    long deadlineMs = scheduler.getNowMs() + timeoutMs;
    return repeatAttempt(
        () -> scheduler.getNowMs() < deadlineMs && isLeading(groupId) && mayRepeat.getAsBoolean(),
        attempt);
  }

  /**
   * Like {@link #repeatWhileLeading}, but also waits for the leadership to return to this broker if
   * it is the preferred leader, as it does after a suspicion.
   */
  <T> CompletableFuture<T> repeatUntilLeading(
      String groupId, BooleanSupplier mayRepeat, Supplier<CompletableFuture<T>> attempt) {
    long deadlineMs = scheduler.getNowMs() + RETURN_TIMEOUT_MS;
    int brokerId = replicas.getBroker().getId();
    return repeatAttempt(
        () ->
            scheduler.getNowMs() < deadlineMs
                && matchesPartition(
                    groupId,
                    partition ->
                        partition.leader() == brokerId || partition.replicas()[0] == brokerId)
                && mayRepeat.getAsBoolean(),
        attempt);
  }

  private <T> CompletableFuture<T> repeatAttempt(
      BooleanSupplier mayRepeat, Supplier<CompletableFuture<T>> attempt) {
    return attempt
        .get()
        .exceptionallyCompose(failure -> {
          if (Futures.unwrapFailure(failure) instanceof ApiException refused
              && refused.error().isRetriable()
              && mayRepeat.getAsBoolean()) {
            var delay = new CompletableFuture<Boolean>();
            scheduler.schedule(() -> delay.complete(true), RETRY_DELAY_MS);
            return delay.thenCompose(_ -> repeatAttempt(mayRepeat, attempt));
          }
          return CompletableFuture.failedFuture(failure);
        });
  }

  private boolean isLeading(String groupId) {
    return matchesPartition(
        groupId, partition -> partition.leader() == replicas.getBroker().getId());
  }

  private boolean matchesPartition(String groupId, Predicate<Partition> condition) {
    Topic topic = replicas.getBroker().getImage().getTopic(GroupCoordinator.TOPIC);
    return topic != null
        && condition.test(
            topic.requirePartition(Coordinator.getPartitionIndex(groupId, topic.partitionCount())));
  }

  /** Appends {@code marker} and applies it to the offsets. Returns an error of WriteTxnMarkers. */
  CompletableFuture<ErrorCode> writeMarker(
      int partitionIndex, WriteTxnMarkersRequest.Marker marker) {
    return Responses.recover(
        coordinator.runOnPartition(
            partitionIndex,
            shard -> {
              shard.endTransaction(
                  marker.producerId(),
                  marker.transactionResult(),
                  (leaderEpoch, callback) ->
                      requireReplica(partitionIndex)
                          .appendMarker(marker, createAppendRequest(leaderEpoch, callback)));
              return ErrorCode.NONE;
            }),
        // A stock coordinator stops retrying after an error that it does not expect from a leader.
        refused ->
            refused.error().isRetriable() ? ErrorCode.NOT_LEADER_OR_FOLLOWER : refused.error());
  }

  private AppendRequest createAppendRequest(int leaderEpoch, Consumer<ErrorCode> callback) {
    return new AppendRequest(leaderEpoch, true, timeoutMs, scheduler, callback);
  }

  private Topic requireTopic() {
    Topic topic = replicas.getBroker().getImage().getTopic(GroupCoordinator.TOPIC);
    if (topic == null) {
      throw new ApiException(ErrorCode.NOT_COORDINATOR);
    }
    return topic;
  }

  private PartitionReplica requireGroupReplica(String groupId) {
    return requireReplica(Coordinator.getPartitionIndex(groupId, requireTopic().partitionCount()));
  }

  private PartitionReplica requireReplica(int partitionIndex) {
    PartitionReplica replica = replicas.find(new PartitionId(requireTopic().id(), partitionIndex));
    if (replica == null) {
      throw new ApiException(ErrorCode.NOT_COORDINATOR);
    }
    return replica;
  }
}
