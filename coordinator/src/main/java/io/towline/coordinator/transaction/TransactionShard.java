package io.towline.coordinator.transaction;

import static io.towline.coordinator.transaction.TransactionalId.EPOCH_BUMP_VERSION;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.TransactionKey;
import io.towline.coordinator.shard.Shard;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.transaction.IdleIds.IdleId;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.DescribeTransactionsResponse;
import io.towline.protocol.message.transaction.ListTransactionsResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transactional ids of one partition of {@code __transaction_state}. Each operation changes the
 * state at once, writes its record to the {@link ShardContext}, and refuses with {@link
 * ApiException}. An operation that has to wait, for markers or for a producer id, changes nothing
 * and runs again from its start.
 */
public final class TransactionShard implements Shard {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionShard.class);

  /**
   * How long after a decision operations wait for its markers. A waiting operation delays the other
   * transactions in a broker's request.
   */
  private static final long MARKER_WAIT_MS = 500;

  /** How long after its last change an id without a transaction moves to {@link IdleIds}. */
  private static final long IDLE_DELAY_MS = 10_000;

  private static final int MAX_WAITER_COUNT = 1_000;
  private static final long PRODUCER_ID_RETRY_DELAY_MS = 1_000;

  private final ShardContext context;
  private final ClusterAccess cluster;
  private final Map<String, TransactionalId> ids = new LinkedHashMap<>();
  private final IdleIds idleIds;
  private final Deque<Long> unusedProducerIds = new ArrayDeque<>();

  /**
   * Empty while there are {@code unusedProducerIds}, so that no request overtakes a waiting one.
   */
  private final Deque<CompletableFuture<Boolean>> producerIdWaiters = new ArrayDeque<>();

  TransactionShard(ShardContext context, ClusterAccess cluster, LatestRecords records) {
    this.context = context;
    this.cluster = cluster;
    idleIds = new IdleIds(context, this::deleteId);
    var loadedIdleIds = new ArrayList<IdleId>();
    long expirationMs = getExpirationMs();
    long expiryClockMs = context.getExpiryClockMs(expirationMs);
    long nowMs = context.getNowMs();
    records.forEach(
        RecordType.TRANSACTION,
        (key, value) -> {
          TransactionalId id =
              createId(
                  key.transactionalId(),
                  new ProducerIdentity(value.producerId(), value.producerEpoch()));
          id.restoreValue(value);
          if (id.state != TransactionState.ONGOING && !id.state.isPrepared()) {
            loadedIdleIds.add(
                id.toIdleId(
                    nowMs + getRemainingMs(expiryClockMs - id.updateTimestamp, expirationMs)));
            return;
          }
          ids.put(id.name, id);
          restartTimer(id);
          if (id.state.isPrepared()) {
            // The state of a read-only shard may lack the end of the log.
            context.runWhenWritable(() -> deliverMarkers(id));
          }
        });
    loadedIdleIds.sort(Comparator.comparingLong(IdleId::expiryMs));
    loadedIdleIds.forEach(idleIds::add);
  }

  /**
   * Aborts the open transaction of {@code name}, and returns an identity that fences all earlier
   * ones.
   *
   * @param sender the identity of a producer that continues after an error, or null for a new one
   */
  public CompletableFuture<ProducerIdentity> initProducer(
      String name, int timeoutMs, @Nullable ProducerIdentity sender) {
    validateName(name);
    if (timeoutMs <= 0 || timeoutMs > context.getNumber(TransactionSettings.MAX_TIMEOUT_MS)) {
      throw new ApiException(ErrorCode.INVALID_TRANSACTION_TIMEOUT);
    }
    Supplier<CompletableFuture<ProducerIdentity>> retry =
        () -> initProducer(name, timeoutMs, sender);
    TransactionalId id = findId(name);
    if (id == null) {
      if (unusedProducerIds.isEmpty()) {
        return retryWithProducerId(retry);
      }
      context.getMemory().reserve(0, TransactionalId.estimateBytes(name));
      id = createId(name, takeNewIdentity());
      return completedFuture(startEpoch(id, id.producer, timeoutMs, sender));
    }
    boolean isRepeated =
        sender != null && sender.equals(id.retryIdentity) && id.state != TransactionState.ONGOING;
    if (sender != null && !isRepeated && !sender.equals(id.getClientIdentity())) {
      throw new ApiException(ErrorCode.PRODUCER_FENCED);
    }
    if (id.state.isPrepared()) {
      return retryAfterMarkers(id, retry);
    }
    if (id.producer.isExhausted() && unusedProducerIds.isEmpty()) {
      return retryWithProducerId(retry);
    }
    if (id.state == TransactionState.ONGOING) {
      abortAndFence(id, sender);
      return retryAfterMarkers(id, retry);
    }
    ProducerIdentity next;
    if (isRepeated && id.producer.epoch() < Short.MAX_VALUE) {
      next = id.producer;
    } else {
      next = id.producer.isExhausted() ? takeNewIdentity() : id.producer.incrementEpoch();
    }
    return completedFuture(startEpoch(id, next, timeoutMs, sender));
  }

  /**
   * Adds {@code partitions}, which starts a transaction if none is open. The result is always NONE.
   *
   * @param isFromBroker whether a partition's leader asks, as it does for a client of {@code
   *     transaction.version} 2
   */
  public CompletableFuture<ErrorCode> addPartitions(
      String name, ProducerIdentity sender, List<NamedPartition> partitions, boolean isFromBroker) {
    TransactionalId id = requireId(name, ErrorCode.INVALID_PRODUCER_ID_MAPPING);
    id.requireProducer(sender);
    if (id.state.isPrepared()) {
      return retryAfterMarkers(id, () -> addPartitions(name, sender, partitions, isFromBroker));
    }
    List<NamedPartition> added =
        partitions.stream()
            .filter(partition -> !id.partitions.contains(partition))
            .distinct()
            .toList();
    if (id.state != TransactionState.ONGOING || !added.isEmpty()) {
      context.getMemory().reserveGrowth(TransactionalId.estimateBytes(added));
      if (id.state != TransactionState.ONGOING) {
        id.startTimestamp = context.getWallClockMs();
      }
      id.partitions.addAll(added);
      id.transactionVersion = isFromBroker ? EPOCH_BUMP_VERSION : 0;
      writeState(id, TransactionState.ONGOING, id.producer);
    }
    return completedFuture(ErrorCode.NONE);
  }

  /** Returns those of {@code partitions} that are in the open transaction of {@code sender}. */
  public Set<NamedPartition> verifyPartitions(
      String name, ProducerIdentity sender, List<NamedPartition> partitions) {
    TransactionalId id = requireId(name, ErrorCode.INVALID_PRODUCER_ID_MAPPING);
    id.requireProducer(sender);
    if (id.state.isPrepared()) {
      throw new ApiException(ErrorCode.CONCURRENT_TRANSACTIONS);
    }
    return partitions.stream().filter(id.partitions::contains).collect(Collectors.toSet());
  }

  /**
   * Decides the outcome, and returns the identity for the next transaction. The markers follow.
   *
   * @param bumpsEpoch whether the client uses {@code transaction.version} 2
   */
  public CompletableFuture<ProducerIdentity> endTransaction(
      String name, ProducerIdentity sender, boolean isCommit, boolean bumpsEpoch) {
    TransactionalId id = requireId(name, ErrorCode.INVALID_PRODUCER_ID_MAPPING);
    Supplier<CompletableFuture<ProducerIdentity>> retry =
        () -> endTransaction(name, sender, isCommit, bumpsEpoch);
    boolean isRepeated =
        bumpsEpoch ? id.hasEndedTransactionOf(sender) : id.state != TransactionState.ONGOING;
    if (!bumpsEpoch || !isRepeated) {
      id.requireProducer(sender);
    }
    if (isRepeated) {
      if (isCommit ? !id.state.isCommitted() : !id.state.isAborted()) {
        // A timeout or a successor has aborted the transaction, and has ended its epoch.
        throw new ApiException(
            bumpsEpoch && isCommit ? ErrorCode.PRODUCER_FENCED : ErrorCode.INVALID_TXN_STATE);
      }
      return completedFuture(id.getClientIdentity());
    }
    if (id.state.isPrepared()) {
      return retryAfterMarkers(id, retry);
    }
    // A client that does not know whether a leader has added a partition may abort without one.
    if (isCommit && id.state != TransactionState.ONGOING) {
      if (bumpsEpoch && !id.hasRefusedEmptyCommit) {
        // The Java client can send EndTxn before the first records. It sends them before its retry.
        id.hasRefusedEmptyCommit = true;
        activateId(id);
        restartTimer(id);
        throw new ApiException(ErrorCode.CONCURRENT_TRANSACTIONS);
      }
      throw new ApiException(ErrorCode.INVALID_TXN_STATE);
    }
    if (bumpsEpoch && id.producer.isExhausted() && unusedProducerIds.isEmpty()) {
      return retryWithProducerId(retry);
    }
    id.retryIdentity = bumpsEpoch ? sender : null;
    prepareOutcome(
        id,
        isCommit,
        bumpsEpoch ? EPOCH_BUMP_VERSION : 0,
        bumpsEpoch ? sender.incrementEpoch() : sender);
    return completedFuture(id.getClientIdentity());
  }

  public DescribeTransactionsResponse.Transaction describeTransaction(String name) {
    return requireId(name, ErrorCode.TRANSACTIONAL_ID_NOT_FOUND).describe();
  }

  public List<ListTransactionsResponse.Transaction> listTransactions(TransactionFilter filter) {
    long wallClockMs = context.getWallClockMs();
    return Stream.concat(ids.values().stream().map(id -> id.toIdleId(0)), idleIds.streamIds())
        .filter(
            id -> filter.matches(id.state(), id.producerId(), wallClockMs - id.startTimestamp()))
        .map(id ->
            new ListTransactionsResponse.Transaction(
                id.name(), id.producerId(), id.state().displayName))
        .toList();
  }

  @Override
  public long estimateBytes() {
    return ids.values().stream().mapToLong(id -> id.estimateBytes()).sum() + idleIds.getSizeBytes();
  }

  private static void validateName(String name) {
    ApiException.requireValidRequest(!name.isEmpty(), "transactionalId is empty");
    ShardContext.checkLengths(name);
  }

  private TransactionalId requireId(String name, ErrorCode absenceError) {
    validateName(name);
    TransactionalId id = findId(name);
    if (id == null) {
      throw new ApiException(absenceError);
    }
    return id;
  }

  /** Returns a copy of an idle id, whose changes last only after {@link #activateId}. */
  private @Nullable TransactionalId findId(String name) {
    TransactionalId id = ids.get(name);
    IdleId idle = id == null ? idleIds.find(name) : null;
    if (idle != null) {
      id = createId(name, new ProducerIdentity(idle.producerId(), idle.producerEpoch()));
      id.restoreIdleId(idle);
    }
    return id;
  }

  private TransactionalId createId(String name, ProducerIdentity producer) {
    return new TransactionalId(name, producer, context.getTimers(), this::handleTimer);
  }

  private void activateId(TransactionalId id) {
    if (ids.put(id.name, id) == null) {
      idleIds.remove(id.name);
    }
  }

  private void deleteId(String name) {
    context.write(RecordType.TRANSACTION, new TransactionKey(name), null);
    context.getHost().flushIfFull();
  }

  private long getExpirationMs() {
    return context.getNumber(TransactionSettings.ID_EXPIRATION_MS);
  }

  private long getIdleDelayMs() {
    return Math.min(IDLE_DELAY_MS, getExpirationMs());
  }

  private ProducerIdentity takeNewIdentity() {
    return new ProducerIdentity(unusedProducerIds.removeFirst(), (short) 0);
  }

  private ProducerIdentity startEpoch(
      TransactionalId id, ProducerIdentity next, int timeoutMs, @Nullable ProducerIdentity sender) {
    id.retryIdentity = sender;
    id.timeoutMs = timeoutMs;
    id.startTimestamp = -1;
    writeState(id, TransactionState.EMPTY, next);
    return next;
  }

  /** Aborts with markers of the next epoch. Only {@code retryIdentity} may continue afterwards. */
  private void abortAndFence(TransactionalId id, @Nullable ProducerIdentity retryIdentity) {
    id.retryIdentity = retryIdentity;
    prepareOutcome(
        id,
        false,
        getFeatureLevel() >= EPOCH_BUMP_VERSION ? EPOCH_BUMP_VERSION : 0,
        id.producer.incrementEpoch());
  }

  private void prepareOutcome(
      TransactionalId id,
      boolean isCommit,
      short transactionVersion,
      ProducerIdentity markerIdentity) {
    if (transactionVersion >= EPOCH_BUMP_VERSION && id.producer.isExhausted()) {
      id.nextProducerId = unusedProducerIds.removeFirst();
    }
    if (id.state != TransactionState.ONGOING) {
      id.startTimestamp = context.getWallClockMs();
    }
    id.transactionVersion = transactionVersion;
    writeState(
        id,
        isCommit ? TransactionState.PREPARE_COMMIT : TransactionState.PREPARE_ABORT,
        markerIdentity);
    context.getHost().runAfterCommit(() -> deliverMarkers(id));
  }

  private void deliverMarkers(TransactionalId id) {
    new MarkerDelivery(context, cluster, id, () -> completeTransaction(id))
        .sendMarkers(context.getMetadata());
  }

  private void completeTransaction(TransactionalId id) {
    ProducerIdentity next = id.getClientIdentity();
    id.nextProducerId = -1;
    id.areMarkersOverdue = false;
    writeState(
        id,
        id.state.isCommitted() ? TransactionState.COMPLETE_COMMIT : TransactionState.COMPLETE_ABORT,
        next);
    // The start of the next transaction shares the batch of this record.
    resumeWaiters(id);
  }

  private void writeState(TransactionalId id, TransactionState state, ProducerIdentity producer) {
    activateId(id);
    // An open transaction keeps its deadline, which no step of a wall clock may change.
    boolean keepsTimer = id.state == TransactionState.ONGOING && state == TransactionState.ONGOING;
    id.previousProducerId = id.producer.id();
    id.hasRefusedEmptyCommit = false;
    id.producer = producer;
    id.state = state;
    if (!keepsTimer) {
      id.updateTimestamp =
          state == TransactionState.ONGOING ? context.getExpiryClockMs() : context.getWallClockMs();
    }
    boolean hasTags =
        getFeatureLevel() > 0
            || id.storesRetryIdentity()
            || id.transactionVersion >= EPOCH_BUMP_VERSION;
    context.write(
        hasTags ? RecordType.TRANSACTION : RecordType.UNTAGGED_TRANSACTION,
        new TransactionKey(id.name),
        id.toValue());
    if (!keepsTimer) {
      restartTimer(id);
    }
  }

  private int getFeatureLevel() {
    return context.getMetadata().features().getLevel(Feature.TRANSACTION.featureName());
  }

  private void restartTimer(TransactionalId id) {
    if (id.state.isPrepared()) {
      id.timer.restart(MARKER_WAIT_MS);
    } else if (id.state == TransactionState.ONGOING) {
      id.timer.restart(getRemainingMs(getTransactionAgeMs(id), id.timeoutMs));
    } else {
      id.timer.restart(getIdleDelayMs());
    }
  }

  /**
   * An open transaction's record has its start by the later and by the earlier of two clocks. With
   * one wrong clock, one of the two ages is exact, and the one nearer to zero does not exceed it.
   */
  private long getTransactionAgeMs(TransactionalId id) {
    long laterClockAgeMs = context.getWallClockMs() - id.startTimestamp;
    // Stock and 0.2.0 store the time of the last change as updateTimestamp.
    long earlierClockAgeMs =
        context.getExpiryClockMs() - Math.min(id.startTimestamp, id.updateTimestamp);
    return Math.abs(laterClockAgeMs) < Math.abs(earlierClockAgeMs)
        ? laterClockAgeMs
        : earlierClockAgeMs;
  }

  /** {@code ageMs} may be negative if another broker's clock gave the start. */
  private static long getRemainingMs(long ageMs, long durationMs) {
    return Math.max(0, durationMs - Math.max(0, ageMs));
  }

  private void handleTimer(TransactionalId id) {
    if (id.state.isPrepared()) {
      id.areMarkersOverdue = true;
      resumeWaiters(id);
    } else if (id.state != TransactionState.ONGOING) {
      ids.remove(id.name);
      idleIds.add(id.toIdleId(context.getNowMs() + getExpirationMs() - getIdleDelayMs()));
    } else if (id.producer.isExhausted() && unusedProducerIds.isEmpty()) {
      var _ = allocateProducerId();
      id.timer.restart(PRODUCER_ID_RETRY_DELAY_MS);
    } else {
      LOG.info(
          "Aborting the transaction of {}: it exceeded timeoutMs={}", id.producer, id.timeoutMs);
      abortAndFence(id, getFeatureLevel() >= EPOCH_BUMP_VERSION ? id.producer : null);
    }
  }

  private <T> CompletableFuture<T> retryAfterMarkers(
      TransactionalId id, Supplier<CompletableFuture<T>> operation) {
    if (id.areMarkersOverdue || id.waiters.size() >= MAX_WAITER_COUNT) {
      throw new ApiException(ErrorCode.CONCURRENT_TRANSACTIONS);
    }
    var waiter = new CompletableFuture<Boolean>();
    id.waiters.add(waiter);
    return waiter.thenCompose(_ -> operation.get());
  }

  private static void resumeWaiters(TransactionalId id) {
    List<CompletableFuture<Boolean>> waiters = List.copyOf(id.waiters);
    id.waiters.clear();
    waiters.forEach(waiter -> waiter.complete(true));
  }

  private <T> CompletableFuture<T> retryWithProducerId(Supplier<CompletableFuture<T>> operation) {
    return allocateProducerId()
        .thenCompose(isAllocated -> {
          if (!isAllocated) {
            throw new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
          }
          return operation.get();
        });
  }

  private CompletableFuture<Boolean> allocateProducerId() {
    var isAllocated = new CompletableFuture<Boolean>();
    producerIdWaiters.add(isAllocated);
    cluster.allocateProducerId(
        producerId -> context.getHost().submitTask(() -> acceptProducerId(producerId)));
    return isAllocated;
  }

  /** {@code producerId} is negative if the allocation has failed. */
  private void acceptProducerId(long producerId) {
    if (producerId >= 0) {
      unusedProducerIds.add(producerId);
      while (!unusedProducerIds.isEmpty() && !producerIdWaiters.isEmpty()) {
        producerIdWaiters.removeFirst().complete(true);
      }
    } else if (!producerIdWaiters.isEmpty()) {
      producerIdWaiters.removeFirst().complete(false);
    }
  }
}
