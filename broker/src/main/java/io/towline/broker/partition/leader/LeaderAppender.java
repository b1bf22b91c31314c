package io.towline.broker.partition.leader;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaState;
import io.towline.broker.partition.ReplicaWatcher;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.BatchComparison;
import io.towline.broker.producer.ProducerStates;
import io.towline.broker.producer.RetryClassifier;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.log.PartitionLog;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Validates a leader's batches and markers against the producer state, and writes them, for one
 * leader epoch. The replica's lock guards it.
 */
final class LeaderAppender {
  private final ReplicaState replica;
  private final LocalBroker broker;
  private final LeaderEffects effects;
  private final ReplicationTracker leadership;
  private final int leaderEpoch;
  private final long electionTimeMs;

  /** The producers to whose open transaction this leader has added the partition. */
  private final LongSet addedProducerIds = new LongOpenHashSet(0);

  LeaderAppender(
      ReplicaState replica,
      LocalBroker broker,
      ReplicationTracker leadership,
      LeaderEffects effects) {
    this.replica = replica;
    this.broker = broker;
    this.effects = effects;
    this.leadership = leadership;
    leaderEpoch = replica.getLeaderEpoch();
    electionTimeMs = broker.getScheduler().getNowMs();
  }

  /** See {@link PartitionReplica#startVerification}. */
  @Nullable VerificationGuard startVerification(
      long producerId, short producerEpoch, boolean addsPartition) {
    if (getProducers().hasOpenTransaction(producerId, producerEpoch)) {
      // When transaction.version rises to 2, the open transaction can be the previous one of this
      // epoch. No AddPartitionsToTxn of the client has then waited for its marker.
      return !addsPartition || addedProducerIds.contains(producerId)
          ? null
          : new VerificationGuard(
              leaderEpoch, getLog().getEndOffset(), addsPartition, /* opensTransaction= */ false);
    }
    long sizeBytes = getProducers().recountTransactionBytes();
    if (sizeBytes > broker.getMaxTransactionBytes()) {
      // Clients retry this error with the same sequence.
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "%s accepts no new transaction: its open and aborted ones take %d bytes, above the limit of %d. Raise the heap or lower the retention"
              .formatted(replica, sizeBytes, broker.getMaxTransactionBytes()));
    }
    return new VerificationGuard(
        leaderEpoch, getLog().getEndOffset(), addsPartition, /* opensTransaction= */ true);
  }

  /** Appends {@code batch} unless it is a retry, and returns where it is stored. */
  AppendResult appendBatch(
      RecordBatch batch, AppendRequest request, @Nullable VerificationGuard guard, long nowMs) {
    if (batch.producerId() >= 0 && request.expectedLeaderEpoch() == PartitionReplica.ANY_EPOCH) {
      effects.requireProducerState();
    }
    ProducerStates producers = getProducers();
    AppendResult result = null;
    // The group coordinator resends no batch, and starts each at sequence 0, as stock does.
    if (!batch.isTransactional() || !replica.getTopic().equals(TopicNames.CONSUMER_OFFSETS)) {
      producers.requireKnownSequences(
          batch,
          getLog(),
          broker.getDiskExecutor().getExecutor(replica.getReplicaLog().getStore()));
      RetryClassifier.Decision decision = classifyBatch(batch, request, guard);
      if (decision instanceof RetryClassifier.Reject(ErrorCode error, String message)) {
        throw new ApiException(error, message);
      }
      result = decision instanceof RetryClassifier.Duplicate(AppendResult stored) ? stored : null;
    }
    if (result == null) {
      validateTransaction(batch, guard);
      if (producers.lacksPredecessor(batch)) {
        // On a re-created topic, that client has no earlier batch in flight unless sends overlap.
        long causeTimeMs =
            leaderEpoch == 0 && request.client().losesRecordsInRetries()
                ? Long.MIN_VALUE
                : electionTimeMs;
        broker
            .getDeferredBatches()
            .requireResolvedPredecessors(
                replica.getId(), batch, causeTimeMs, request.timeoutMs(), nowMs);
      }
      result = writeBatch(batch, nowMs);
      if (guard != null && guard.addsPartition()) {
        addedProducerIds.add(batch.producerId());
      }
    }
    return result;
  }

  /** Returns where an earlier attempt of {@code received} is stored, or null. */
  @Nullable AppendResult findStoredBatch(RecordBatch received, AppendRequest request) {
    return received.baseSequence() >= 0
            && !received.isControl()
            && classifyBatch(received, request, null)
                instanceof RetryClassifier.Duplicate(AppendResult stored)
        ? stored
        : null;
  }

  private RetryClassifier.Decision classifyBatch(
      RecordBatch batch, AppendRequest request, @Nullable VerificationGuard guard) {
    boolean opensOwnEpoch = guard != null && guard.addsPartition() && guard.opensTransaction();
    RetryClassifier.Decision decision =
        new RetryClassifier(
                getProducers(), batch, request.client(), request.comparison(), opensOwnEpoch)
            .classifyBatch();
    if (decision instanceof RetryClassifier.CompareStored(long offset)) {
      throw new BatchComparison.RequiredException(offset);
    }
    return decision;
  }

  AppendResult appendMarker(WriteTxnMarkersRequest.Marker marker, long nowMs) {
    effects.requireProducerState();
    getProducers().validateMarker(marker);
    RecordBatch batch =
        new TransactionMarker(marker.transactionResult(), marker.coordinatorEpoch())
            .buildBatch(
                marker.producerId(),
                marker.producerEpoch(),
                broker.getScheduler().getWallClockMs());
    boolean isFirstOfEpoch = !getProducers().mayHaveEndedSince(batch, 0);
    AppendResult result = writeBatch(batch, nowMs);
    addedProducerIds.remove(marker.producerId());
    if (marker.endsEarlierEpoch() && isFirstOfEpoch) {
      // The next transaction's verification usually overlaps this marker, and need not be repeated.
      requireNonNull(getProducers().findEntry(marker.producerId())).attributeMarkerToEarlierEpoch();
    }
    return result;
  }

  /**
   * A batch that opened a transaction after that transaction's marker would keep it open forever.
   */
  private void validateTransaction(RecordBatch batch, @Nullable VerificationGuard guard) {
    ProducerStates producers = getProducers();
    if (!batch.isTransactional()) {
      if (producers.getTransactions().findOpen(batch.producerId()) != null) {
        throw new ApiException(
            ErrorCode.INVALID_TXN_STATE,
            "Producer %d has an open transaction, but the batch is not transactional"
                .formatted(batch.producerId()));
      }
    } else if (!producers.hasOpenTransaction(batch.producerId(), batch.producerEpoch())
        && (guard == null
            || guard.leaderEpoch() != leaderEpoch
            || producers.mayHaveEndedSince(batch, guard.endOffset()))) {
      throw new ApiException(
          ErrorCode.CONCURRENT_TRANSACTIONS,
          "The transaction of producer %d may have ended since its verification"
              .formatted(batch.producerId()));
    }
  }

  private AppendResult writeBatch(RecordBatch batch, long nowMs) {
    if (batch.sizeBytes() > broker.getMaxBatchBytes()) {
      throw new ApiException(
          ErrorCode.MESSAGE_TOO_LARGE,
          "The record batch has %d bytes, above the %d that this broker's memory can replicate"
              .formatted(batch.sizeBytes(), broker.getMaxBatchBytes()));
    }
    var result = new AppendResult(getLog().getEndOffset(), batch.maxTimestamp());
    batch.setBaseOffset(result.baseOffset());
    batch.setLeaderEpoch(leaderEpoch);
    replica
        .getReplicaLog()
        .append(batch, getLog().getHighWatermark(), broker.getScheduler().getWallClockMs());
    leadership.recordAppend(result.baseOffset(), nowMs);
    effects.scheduleLatencyCheck();
    replica.notifyWatchers(ReplicaWatcher.Change.APPENDED);
    return result;
  }

  private ProducerStates getProducers() {
    return replica.getReplicaLog().getProducers();
  }

  private PartitionLog getLog() {
    return replica.getLog();
  }
}
