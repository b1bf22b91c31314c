package io.towline.coordinator;

import io.towline.config.Config;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Connects a {@link GroupShard} to its log for one load. The shard runs ahead of the log, so every
 * response is held until all records written before it are committed. If an append fails, the state
 * is discarded, not rolled back.
 */
final class ShardRuntime {
  /** Operations that arrive together share a batch up to about this size. */
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  private static final int MAX_UNCOMMITTED_BYTES = 64 << 20;

  private final CoordinatorEnvironment environment;
  private final CoordinatorLog log;
  private final Consumer<ErrorCode> failureHandler;
  private final ShardContext context;
  private final GroupShard shard;
  private final Map<Long, CompletableFuture<?>> unanswered = new LinkedHashMap<>();
  private long requestCount;

  /** The responses that wait for each uncommitted batch. */
  private final Deque<List<Runnable>> awaitingCommit = new ArrayDeque<>();

  private List<Runnable> awaitingBatch = new ArrayList<>();
  private long uncommittedBytes;
  private long armedDeadlineMs = Long.MAX_VALUE;
  private boolean isFlushScheduled;
  private boolean isClosed;

  ShardRuntime(
      Config config,
      CoordinatorEnvironment environment,
      GroupMemory memory,
      CoordinatorLog log,
      LatestRecords records,
      Consumer<ErrorCode> failureHandler) {
    this.environment = environment;
    this.log = log;
    this.failureHandler = failureHandler;
    context = new ShardContext(config, environment, memory);
    shard = new GroupShard(context, records);
    armTimer();
  }

  /** Runs {@code operation}, and completes {@code response} once its outcome is committed. */
  <T> void run(
      Function<GroupShard, CompletableFuture<T>> operation, CompletableFuture<T> response) {
    if (uncommittedBytes > MAX_UNCOMMITTED_BYTES) {
      response.completeExceptionally(
          new ApiException(
              ErrorCode.COORDINATOR_NOT_AVAILABLE, "Too many changes await replication"));
      return;
    }
    long requestId = requestCount++;
    unanswered.put(requestId, response);
    try {
      var _ =
          operation
              .apply(shard)
              .thenAccept(value -> deferResponse(requestId, () -> response.complete(value)));
    } catch (ApiException e) {
      deferResponse(requestId, () -> response.completeExceptionally(e));
    }
    if (context.getBatchBytes() >= TARGET_BATCH_BYTES) {
      flushBatch();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      environment.execute(this::flushBatch);
    }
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
    awaitingBatch.add(() -> {
      unanswered.remove(requestId);
      completion.run();
    });
  }

  private void flushBatch() {
    isFlushScheduled = false;
    if (isClosed) {
      return;
    }
    List<Runnable> responses = awaitingBatch;
    awaitingBatch = new ArrayList<>();
    RecordBatch batch = context.takeBatch();
    armTimer();
    if (batch != null) {
      appendBatch(batch, responses);
    } else if (!awaitingCommit.isEmpty()) {
      awaitingCommit.getLast().addAll(responses);
    } else {
      responses.forEach(Runnable::run);
    }
  }

  private void appendBatch(RecordBatch batch, List<Runnable> responses) {
    int sizeBytes = batch.sizeBytes();
    uncommittedBytes += sizeBytes;
    awaitingCommit.add(responses);
    try {
      log.append(batch, error -> completeAppend(error, sizeBytes));
    } catch (ApiException e) {
      completeAppend(e.error(), sizeBytes);
    }
  }

  private void completeAppend(ErrorCode error, int sizeBytes) {
    if (isClosed) {
      return;
    }
    uncommittedBytes -= sizeBytes;
    if (error == ErrorCode.NONE) {
      awaitingCommit.removeFirst().forEach(Runnable::run);
    } else {
      close(
          error == ErrorCode.NOT_LEADER_OR_FOLLOWER
              ? ErrorCode.NOT_COORDINATOR
              : ErrorCode.COORDINATOR_NOT_AVAILABLE);
      failureHandler.accept(error);
    }
  }

  private void armTimer() {
    long deadlineMs = context.getTimers().getNextDeadlineMs();
    if (deadlineMs < armedDeadlineMs) {
      armedDeadlineMs = deadlineMs;
      // The task must not keep a closed shard's state alive until its deadline.
      var reference = new WeakReference<>(this);
      environment.schedule(
          Math.max(0, deadlineMs - environment.getNowMs()),
          () -> {
            ShardRuntime runtime = reference.get();
            if (runtime != null) {
              runtime.runTimers(deadlineMs);
            }
          });
    }
  }

  private void runTimers(long deadlineMs) {
    if (!isClosed && deadlineMs == armedDeadlineMs) {
      armedDeadlineMs = Long.MAX_VALUE;
      context.getTimers().runExpired();
      flushBatch();
    }
  }
}
