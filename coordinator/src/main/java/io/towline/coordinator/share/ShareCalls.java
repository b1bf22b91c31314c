package io.towline.coordinator.share;

import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.StateOutcome;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls the share coordinators for many partitions of a group, in windows of a bounded size. Each
 * run needs a reservation first, which ends with it.
 */
final class ShareCalls {
  static final int WINDOW_SIZE = 500;

  /** The futures, the queue entries and the retry of a call in flight. */
  private static final int CALL_BYTES = 1_024;

  private final ShardContext context;
  private final ShareCallBudget budget;
  private long reservedBytes;

  ShareCalls(ShardContext context, ShareCallBudget budget) {
    this.context = context;
    this.budget = budget;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Reserves memory for an administrator's run, or throws. */
  void reserveRun(int partitionCount) {
    context.getMemory().reserveGrowth(estimateRunBytes(partitionCount));
    reservedBytes = estimateRunBytes(partitionCount);
  }

  /** Reserves memory for a run that a later heartbeat can start instead. */
  boolean tryReserveRun(int partitionCount) {
    if (!budget.tryReserve(this, context.getHost(), estimateRunBytes(partitionCount))) {
      return false;
    }
    try {
      reserveRun(partitionCount);
      return true;
    } catch (ApiException _) {
      // StateMemory has logged the refusal.
      budget.release(this);
      return false;
    }
  }

  /**
   * Passes the outcome of each of {@code keys} to {@code outcomeHandler}, as a task of the shard.
   * After a window in which a coordinator was unavailable, the remaining keys fail without a call.
   */
  void runCalls(
      Collection<ShareKey> keys,
      Function<ShareKey, CompletableFuture<StateOutcome>> sender,
      Consumer<Map<ShareKey, StateOutcome>> outcomeHandler) {
    runWindow(keys.iterator(), sender, new LinkedHashMap<>(), outcomeHandler);
  }

  /** See {@link ShareStateStore.SenderCheck}. */
  void confirmSender(Consumer<Boolean> callback) {
    context.getHost().submitTask(() -> context.getHost().confirmLeadership(callback));
  }

  private void runWindow(
      Iterator<ShareKey> keys,
      Function<ShareKey, CompletableFuture<StateOutcome>> sender,
      Map<ShareKey, StateOutcome> outcomes,
      Consumer<Map<ShareKey, StateOutcome>> outcomeHandler) {
    var calls = new LinkedHashMap<ShareKey, CompletableFuture<StateOutcome>>();
    while (keys.hasNext() && calls.size() < WINDOW_SIZE) {
      ShareKey key = keys.next();
      calls.put(key, sender.apply(key));
    }
    Runnable completion =
        () -> {
          calls.forEach((key, call) -> outcomes.put(key, call.join()));
          if (keys.hasNext()
              && calls.values().stream()
                  .noneMatch(call -> ErrorCode.forCode(call.join().errorCode()).isRetriable())) {
            runWindow(keys, sender, outcomes, outcomeHandler);
            return;
          }
          keys.forEachRemaining(key ->
              outcomes.put(
                  key,
                  new StateOutcome(
                      key.partition(), ErrorCode.COORDINATOR_NOT_AVAILABLE.code(), null)));
          context.getMemory().release(reservedBytes);
          reservedBytes = 0;
          budget.release(this);
          outcomeHandler.accept(outcomes);
        };
    var _ =
        CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> context.getHost().submitTask(completion));
  }

  private static long estimateRunBytes(int partitionCount) {
    return (long) GroupMemory.PARTITION_BYTES * partitionCount
        + (long) CALL_BYTES * Math.min(partitionCount, WINDOW_SIZE);
  }
}
