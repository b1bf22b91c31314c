package io.towline.coordinator.transaction;

import io.towline.coordinator.record.TransactionValue;
import io.towline.coordinator.shard.Timers;
import io.towline.coordinator.transaction.IdleIds.IdleId;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.DescribeTransactionsResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The producer of one transactional id, and its current or last transaction. */
final class TransactionalId {
  /** The {@code transaction.version} from which the end of a transaction increments the epoch. */
  static final short EPOCH_BUMP_VERSION = 2;

  /**
   * As a stored {@code previousProducerId}: the id is unchanged, and its previous epoch is {@link
   * #retryIdentity}. Stock compares that field only with real ids.
   */
  private static final long CONTINUED_PRODUCER_ID = -2;

  /**
   * A stored {@code previousProducerId} up to this value encodes a {@link #retryIdentity} with
   * another id: it is this value minus {@code id << EPOCH_BIT_COUNT | epoch}.
   */
  private static final long REPLACED_IDENTITY_BASE = -3;

  private static final int EPOCH_BIT_COUNT = 15;
  private static final long MAX_REPLACED_ID = 1L << 47;

  private static final int FIXED_BYTES = 512;
  private static final int PARTITION_BYTES = 128;

  final String name;

  /** Once the transaction is prepared, the partitions that lack its marker. */
  final Set<NamedPartition> partitions = new LinkedHashSet<>();

  /** Fires when the transaction times out, its markers are overdue, or the id becomes idle. */
  final Timers.Timer timer;

  /** The operations that wait for the markers, in order of arrival. */
  final List<CompletableFuture<Boolean>> waiters = new ArrayList<>(0);

  ProducerIdentity producer;

  /** The identity with which {@link #producer}'s own client may repeat InitProducerId. */
  @Nullable ProducerIdentity retryIdentity;

  TransactionState state = TransactionState.EMPTY;
  long previousProducerId = -1;
  long nextProducerId = -1;
  int timeoutMs;
  long startTimestamp = -1;

  /**
   * For an open transaction, its start by the earlier of this broker's and the controller's clock.
   */
  long updateTimestamp;

  short transactionVersion;

  /** Whether operations are refused instead of waiting for the markers. */
  boolean areMarkersOverdue;

  /** Whether a commit without an open transaction got a retriable error in the current state. */
  boolean hasRefusedEmptyCommit;

  TransactionalId(
      String name,
      ProducerIdentity producer,
      Timers timers,
      Consumer<TransactionalId> timerHandler) {
    this.name = name;
    this.producer = producer;
    timer = timers.create(() -> timerHandler.accept(this));
  }

  static long estimateBytes(String name) {
    return FIXED_BYTES + 2L * name.length();
  }

  static long estimateBytes(Collection<NamedPartition> partitions) {
    return partitions.stream()
        .mapToLong(partition -> PARTITION_BYTES + 2L * partition.topic().length())
        .sum();
  }

  long estimateBytes() {
    return estimateBytes(name) + estimateBytes(partitions);
  }

  void restoreValue(TransactionValue value) {
    state = TransactionState.forCode(value.state());
    previousProducerId = value.previousProducerId();
    if (previousProducerId == CONTINUED_PRODUCER_ID) {
      previousProducerId = producer.id();
      retryIdentity = new ProducerIdentity(producer.id(), (short) (producer.epoch() - 1));
    } else if (previousProducerId <= REPLACED_IDENTITY_BASE) {
      long code = REPLACED_IDENTITY_BASE - previousProducerId;
      retryIdentity =
          new ProducerIdentity(code >> EPOCH_BIT_COUNT, (short) (code & Short.MAX_VALUE));
      previousProducerId = retryIdentity.id();
    } else if (state == TransactionState.COMPLETE_ABORT
        && value.clientTransactionVersion() >= EPOCH_BUMP_VERSION
        && producer.epoch() == 0
        && previousProducerId >= 0) {
      // The abort has replaced the id. A successor that caused it has not got its epoch yet.
      retryIdentity = new ProducerIdentity(previousProducerId, (short) (Short.MAX_VALUE - 1));
    }
    nextProducerId = value.nextProducerId();
    timeoutMs = value.timeoutMs();
    startTimestamp = value.startTimestamp();
    updateTimestamp = value.updateTimestamp();
    transactionVersion = value.clientTransactionVersion();
    if (value.topics() != null && (state == TransactionState.ONGOING || state.isPrepared())) {
      value.topics().stream()
          .flatMap(topic -> NamedPartition.streamPartitions(topic.name(), topic.partitions()))
          .forEach(partitions::add);
    }
  }

  /** Leaves {@link #updateTimestamp} unset, since the next write replaces it. */
  void restoreIdleId(IdleId idle) {
    retryIdentity = idle.retryIdentity();
    state = idle.state();
    previousProducerId = idle.previousProducerId();
    nextProducerId = idle.nextProducerId();
    timeoutMs = idle.timeoutMs();
    startTimestamp = idle.startTimestamp();
    transactionVersion = idle.transactionVersion();
  }

  IdleId toIdleId(long expiryMs) {
    return new IdleId(
        name,
        producer.id(),
        producer.epoch(),
        retryIdentity,
        state,
        previousProducerId,
        nextProducerId,
        timeoutMs,
        startTimestamp,
        transactionVersion,
        expiryMs);
  }

  TransactionValue toValue() {
    return new TransactionValue(
        producer.id(),
        producer.epoch(),
        timeoutMs,
        state.code,
        state == TransactionState.EMPTY
            ? null
            : NamedPartition.groupByTopic(partitions, TransactionValue.Topic::new),
        updateTimestamp,
        startTimestamp,
        encodePreviousProducerId(),
        nextProducerId,
        transactionVersion);
  }

  /** Whether the record must name {@link #retryIdentity}, which needs its tagged fields. */
  boolean storesRetryIdentity() {
    return encodePreviousProducerId() <= CONTINUED_PRODUCER_ID;
  }

  private long encodePreviousProducerId() {
    if (continuesPreviousEpoch()) {
      return CONTINUED_PRODUCER_ID;
    }
    ProducerIdentity replaced = retryIdentity;
    return state == TransactionState.EMPTY
            && replaced != null
            && replaced.id() != producer.id()
            && replaced.id() >= 0
            && replaced.id() < MAX_REPLACED_ID
            && replaced.epoch() >= 0
        ? REPLACED_IDENTITY_BASE - (replaced.id() << EPOCH_BIT_COUNT | replaced.epoch())
        : previousProducerId;
  }

  /** Whether the client of the previous epoch has asked for this one, and may not know it yet. */
  private boolean continuesPreviousEpoch() {
    return retryIdentity != null
        && previousProducerId == producer.id()
        && retryIdentity.incrementEpoch().equals(producer)
        && (state == TransactionState.EMPTY || state.isAborted());
  }

  /** Returns the identity with which the client starts its next transaction. */
  ProducerIdentity getClientIdentity() {
    return state.isPrepared() && nextProducerId >= 0
        ? new ProducerIdentity(nextProducerId, (short) 0)
        : producer;
  }

  /** Throws unless {@code sender} is the current producer. */
  void requireProducer(ProducerIdentity sender) {
    if (!sender.equals(getClientIdentity()) || sender.epoch() == Short.MAX_VALUE) {
      throw new ApiException(
          sender.id() == producer.id()
              ? ErrorCode.PRODUCER_FENCED
              : ErrorCode.INVALID_PRODUCER_ID_MAPPING);
    }
  }

  /**
   * Whether the last transaction is decided, and {@code sender} was the identity before its epoch
   * increment.
   */
  boolean hasEndedTransactionOf(ProducerIdentity sender) {
    boolean isPreviousEpoch =
        sender.id() == producer.id() && sender.epoch() + 1 == producer.epoch();
    boolean isPreviousId =
        sender.id() == previousProducerId
            && sender.id() != producer.id()
            && sender.epoch() == Short.MAX_VALUE - 1;
    // Below this version, the epoch came from another producer's InitProducerId.
    return transactionVersion >= EPOCH_BUMP_VERSION
        && (state.isCommitted() || state.isAborted())
        && (isPreviousEpoch || isPreviousId);
  }

  DescribeTransactionsResponse.Transaction describe() {
    return new DescribeTransactionsResponse.Transaction(
        ErrorCode.NONE.code(),
        name,
        state.displayName,
        timeoutMs,
        startTimestamp,
        producer.id(),
        producer.epoch(),
        NamedPartition.groupByTopic(partitions, DescribeTransactionsResponse.Topic::new));
  }
}
