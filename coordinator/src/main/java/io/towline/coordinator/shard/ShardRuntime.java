package io.towline.coordinator.shard;

import io.towline.config.Config;
import io.towline.coordinator.record.LatestRecords;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link Shard} to its log for one load. The shard runs ahead of the log, so every
 * response is held until all records written before it are committed. If an append fails, the state
 * is discarded, not rolled back.
 *
 * <p>A response also needs proof that this broker still led when it was computed: the commit of a
 * batch that was appended afterwards, or else a leadership confirmation.
 */
final class ShardRuntime<S extends Shard> implements ShardHost {
  /** Operations that arrive together share a batch up to about this size. */
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  /** The limit for all partitions of a coordinator together. */
  private static final int MAX_UNCOMMITTED_BYTES = 64 << 20;

  /** What a partition may always have uncommitted, so that a stalled one blocks no other. */
  private static final int RESERVED_UNCOMMITTED_BYTES = 1 << 20;

  private static final long READ_ONLY_POLL_MS = 500;

  /** How often the leadership is confirmed while an operation, such as a join, waits for others. */
  private static final long CONFIRMATION_INTERVAL_MS = 3_000;

  /** A client needs up to a reconnection backoff and a heartbeat interval to return. */
  private static final long SESSION_EXTENSION_MS = 15_000;

  private static final long NO_REQUEST = -1;

  private record HeldResponse(long requestId, Runnable completion) {}

  /** The responses of one flush. */
  private static final class Flush {
    final List<HeldResponse> responses;

    /** Whether the responses wait only for those of earlier flushes. */
    boolean isResolved;

    Flush(List<HeldResponse> responses) {
      this.responses = responses;
    }
  }

  private final CoordinatorEnvironment environment;
  private final CoordinatorLog log;
  private final RequestOrder requestOrder;
  private final LongSupplier totalUncommittedBytes;
  private final Consumer<String> reloadHandler;
  private final ShardContext context;
  private final S shard;
  private final Map<Long, CompletableFuture<?>> unanswered = new LinkedHashMap<>();
  private long requestCount;

  /** By request id, the responses of the operations that have no result yet. */
  private final Map<Long, CompletableFuture<?>> waitingResponses = new LinkedHashMap<>();

  private boolean isConfirmationScheduled;

  /** Whether the latest leadership confirmation has failed. */
  private boolean isUnconfirmed;

  private final Deque<Flush> flushes = new ArrayDeque<>();
  private List<HeldResponse> awaitingBatch = new ArrayList<>();
  private long uncommittedBytes;
  private long armedDeadlineMs = Long.MAX_VALUE;
  private boolean isFlushScheduled;
  private volatile boolean isClosed;

  /** The producer's batch that the running operation has appended. */
  private @Nullable Flush producerFlush;

  /** Set below the minimum ISR. Writes are refused and timers stop until the next load. */
  private boolean isReadOnly;

  ShardRuntime(
      BiFunction<ShardContext, LatestRecords, S> shardFactory,
      Config config,
      CoordinatorEnvironment environment,
      StateMemory memory,
      BackgroundTasks backgroundTasks,
      CoordinatorLog log,
      CoordinatorLog.Contents contents,
      RequestOrder requestOrder,
      LongSupplier totalUncommittedBytes,
      Consumer<String> reloadHandler) {
    this.environment = environment;
    this.log = log;
    this.requestOrder = requestOrder;
    this.totalUncommittedBytes = totalUncommittedBytes;
    this.reloadHandler = reloadHandler;
    isReadOnly = !contents.isComplete();
    context = new ShardContext(config, environment, memory, backgroundTasks, this);
    shard = shardFactory.apply(context, contents.records());
    memory.scheduleMeasurement();
    armTimer();
    if (context.hasRecords()) {
      scheduleFlush();
    }
  }

  /** Runs {@code operation}, and completes {@code response} once its outcome is committed. */
  <T> void run(
      Coordinator.Access access,
      Function<S, CompletableFuture<T>> operation,
      CompletableFuture<T> response) {
    updateMode();
    if (isClosed || (isReadOnly && access == Coordinator.Access.WRITE)) {
      response.completeExceptionally(
          new ApiException(
              ErrorCode.COORDINATOR_NOT_AVAILABLE,
              "The coordinator's partition has had fewer in-sync replicas than min.insync.replicas"));
      return;
    }
    if (uncommittedBytes > RESERVED_UNCOMMITTED_BYTES
        && totalUncommittedBytes.getAsLong() > MAX_UNCOMMITTED_BYTES) {
      response.completeExceptionally(
          new ApiException(
              ErrorCode.COORDINATOR_NOT_AVAILABLE,
              "%d bytes of changes await replication, above the limit of %d"
                  .formatted(totalUncommittedBytes.getAsLong(), MAX_UNCOMMITTED_BYTES)));
      return;
    }
    long requestId = requestCount++;
    unanswered.put(requestId, response);
    try {
      CompletableFuture<T> result = operation.apply(shard);
      if (!result.isDone()) {
        waitingResponses.put(requestId, response);
        scheduleConfirmation();
      }
      var _ =
          result.whenComplete((value, failure) -> {
            waitingResponses.remove(requestId);
            if (failure == null) {
              deferResponse(requestId, () -> response.complete(value));
            } else {
              deferFailure(requestId, response, failure);
            }
          });
    } catch (ApiException e) {
      deferFailure(requestId, response, e);
    }
    if (producerFlush != null && !context.hasRecords()) {
      producerFlush.responses.addAll(awaitingBatch);
      awaitingBatch.clear();
    }
    producerFlush = null;
    scheduleFlush();
  }

  @Override
  public int getLeaderEpoch() {
    return log.leaderEpoch();
  }

  @Override
  public void appendForProducer(int sizeBytes, ProducerAppend append) {
    flushBatch();
    if (isClosed) {
      throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    }
    var flush = new Flush(new ArrayList<>());
    append.append(log.leaderEpoch(), error -> completeAppend(flush, error, sizeBytes));
    uncommittedBytes += sizeBytes;
    flushes.add(flush);
    producerFlush = flush;
  }

  @Override
  public long getLogEndOffset() {
    return log.getEndOffset();
  }

  @Override
  public long getMaxRecordBytes() {
    return log.getMaxBatchBytes() - TARGET_BATCH_BYTES;
  }

  @Override
  public void deleteRecordsBefore(long offset) {
    log.deleteRecordsBefore(offset);
  }

  @Override
  public void flushIfFull() {
    if (context.getBatchBytes() >= TARGET_BATCH_BYTES) {
      flushBatch();
    }
  }

  @Override
  public void runAfterCommit(Runnable task) {
    deferResponse(NO_REQUEST, () -> submitTask(task));
  }

  @Override
  public void submitTask(Runnable task) {
    environment.execute(() -> {
      if (!isClosed) {
        task.run();
        scheduleFlush();
      }
    });
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    log.confirmLeadership(isConfirmed -> submitTask(() -> callback.accept(isConfirmed)));
  }

  @Override
  public boolean isReadOnly() {
    return isReadOnly;
  }

  @Override
  public boolean checkWritable() {
    isReadOnly |= log.isBelowMinIsr();
    return !isReadOnly;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  private void deferFailure(long requestId, CompletableFuture<?> response, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ApiException refusal) {
      deferResponse(requestId, () -> response.completeExceptionally(refusal));
    } else {
      // Thrown from a task of its own, because a future would hide it.
      environment.execute(() -> {
        throw new IllegalStateException(
            "A coordinator operation failed in leaderEpoch=" + log.leaderEpoch(), failure);
      });
    }
  }

  /** A member whose join waits here sends nothing else, while a successor expires its session. */
  private void scheduleConfirmation() {
    if (!isConfirmationScheduled && needsConfirmation()) {
      isConfirmationScheduled = true;
      environment.schedule(this::runScheduledConfirmation, CONFIRMATION_INTERVAL_MS);
    }
  }

  private boolean needsConfirmation() {
    return isUnconfirmed || !waitingResponses.isEmpty();
  }

  /** No broker names an unconfirmed coordinator, so its members cannot send heartbeats. */
  private void recordConfirmation(boolean isConfirmed) {
    isUnconfirmed = !isConfirmed;
    if (isUnconfirmed) {
      context.getTimers().extendSessions(SESSION_EXTENSION_MS);
    }
    scheduleConfirmation();
  }

  private void runScheduledConfirmation() {
    if (isClosed || !needsConfirmation()) {
      isConfirmationScheduled = false;
      return;
    }
    log.confirmLeadership(isConfirmed -> {
      isConfirmationScheduled = false;
      if (!isConfirmed) {
        waitingResponses
            .values()
            .forEach(response ->
                response.completeExceptionally(new ApiException(ErrorCode.NOT_COORDINATOR)));
        waitingResponses.clear();
      }
      recordConfirmation(isConfirmed);
    });
  }

  private void scheduleFlush() {
    if (context.getBatchBytes() >= TARGET_BATCH_BYTES) {
      flushBatch();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      environment.execute(this::flushBatch);
    }
  }

  @Override
  public RequestOrder getRequestOrder() {
    return requestOrder;
  }

  S getShard() {
    return shard;
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  long estimateBytes() {
    return shard.estimateBytes();
  }

  /** Fails every unanswered request with {@code error}, which makes its client retry. */
  void close(ErrorCode error) {
    isClosed = true;
    unanswered
        .values()
        .forEach(response -> response.completeExceptionally(new ApiException(error)));
    unanswered.clear();
  }

  private void deferResponse(long requestId, Runnable completion) {
    awaitingBatch.add(new HeldResponse(requestId, completion));
  }

  /**
   * The load after a read-only period restarts the sessions and adds the records that it has
   * committed.
   */
  private void updateMode() {
    if (log.isBelowMinIsr()) {
      isReadOnly = true;
    } else if (isReadOnly) {
      close(ErrorCode.COORDINATOR_NOT_AVAILABLE);
      reloadHandler.accept("it is no longer below min.insync.replicas");
    }
  }

  private void flushBatch() {
    isFlushScheduled = false;
    context.getMemory().scheduleMeasurement();
    if (isClosed) {
      return;
    }
    var flush = new Flush(awaitingBatch);
    awaitingBatch = new ArrayList<>();
    RecordBatch batch = context.takeBatch();
    armTimer();
    if (batch != null) {
      appendBatch(batch, flush);
    } else if (!flush.responses.isEmpty()) {
      flushes.add(flush);
      log.confirmLeadership(isConfirmed -> completeConfirmation(flush, isConfirmed));
    }
  }

  private void appendBatch(RecordBatch batch, Flush flush) {
    int sizeBytes = batch.sizeBytes();
    uncommittedBytes += sizeBytes;
    flushes.add(flush);
    try {
      log.append(batch, error -> completeAppend(flush, error, sizeBytes));
    } catch (ApiException e) {
      completeAppend(flush, e.error(), sizeBytes);
    }
  }

  private void completeAppend(Flush flush, ErrorCode error, int sizeBytes) {
    if (isClosed) {
      return;
    }
    uncommittedBytes -= sizeBytes;
    if (error != ErrorCode.NONE) {
      close(
          error == ErrorCode.NOT_LEADER_OR_FOLLOWER
              ? ErrorCode.NOT_COORDINATOR
              : ErrorCode.COORDINATOR_NOT_AVAILABLE);
      reloadHandler.accept("an append failed with " + error);
      return;
    }
    // The commit also confirms the leadership for every earlier flush.
    for (Iterator<Flush> earlier = flushes.iterator(); !flush.isResolved; ) {
      earlier.next().isResolved = true;
    }
    releaseResponses();
  }

  private void completeConfirmation(Flush flush, boolean isConfirmed) {
    if (isClosed || flush.isResolved) {
      return;
    }
    recordConfirmation(isConfirmed);
    if (!isConfirmed) {
      for (HeldResponse held : flush.responses) {
        Objects.requireNonNull(unanswered.remove(held.requestId))
            .completeExceptionally(new ApiException(ErrorCode.NOT_COORDINATOR));
      }
      flush.responses.clear();
    }
    flush.isResolved = true;
    releaseResponses();
  }

  private void releaseResponses() {
    while (!flushes.isEmpty() && flushes.getFirst().isResolved) {
      for (HeldResponse held : flushes.removeFirst().responses) {
        unanswered.remove(held.requestId);
        held.completion.run();
      }
    }
  }

  private void armTimer() {
    long deadlineMs =
        isReadOnly
            ? environment.getNowMs() + READ_ONLY_POLL_MS
            : context.getTimers().getNextDeadlineMs();
    if (deadlineMs < armedDeadlineMs) {
      armedDeadlineMs = deadlineMs;
      // The task must not keep a closed shard's state alive until its deadline.
      var reference = new WeakReference<>(this);
      environment.schedule(
          () -> {
            ShardRuntime<S> runtime = reference.get();
            if (runtime != null) {
              runtime.runTimers(deadlineMs);
            }
          },
          Math.max(0, deadlineMs - environment.getNowMs()));
    }
  }

  private void runTimers(long deadlineMs) {
    if (!isClosed && deadlineMs == armedDeadlineMs) {
      armedDeadlineMs = Long.MAX_VALUE;
      updateMode();
      Runnable sessionExpiry = isReadOnly ? null : context.getTimers().runExpired();
      if (sessionExpiry != null) {
        expireSessionsIfConfirmed(sessionExpiry);
      }
      flushBatch();
    }
  }

  /** A coordinator that is cut off gets no heartbeats, which says nothing about its members. */
  private void expireSessionsIfConfirmed(Runnable sessionExpiry) {
    confirmLeadership(isConfirmed -> {
      recordConfirmation(isConfirmed);
      updateMode();
      if (!isClosed && !isReadOnly) {
        sessionExpiry.run();
      }
    });
  }
}
