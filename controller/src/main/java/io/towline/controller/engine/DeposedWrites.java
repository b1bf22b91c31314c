package io.towline.controller.engine;

import io.towline.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The admin requests whose records were appended and uncommitted when this node's leadership ended.
 * Clients and brokers resend after NOT_CONTROLLER, so each waits until the log shows its outcome.
 */
final class DeposedWrites {
  /** Longer than an election, and short because a stock broker forwards nothing else meanwhile. */
  static final long TIMEOUT_MS = 5_000;

  private final Map<Integer, Epoch> epochs = new TreeMap<>();

  /** An operation that ends with {@code lastBatchIndex}, which may never have been appended. */
  private record Write(WritePipeline.Waiter waiter, long lastBatchIndex) {}

  private static final class Epoch {
    final ArrayDeque<Write> writes = new ArrayDeque<>();
    long committedBatchCount;
    long deadlineMs = Long.MAX_VALUE;
  }

  static void failWithNotController(Operation operation) {
    operation.fail(ErrorCode.NOT_CONTROLLER, "This node is not the active controller.");
  }

  /** Takes over the waiters of {@code pipeline}, and the {@code queued} operations of its epoch. */
  void addEpoch(WritePipeline pipeline, List<Operation> queued) {
    var epoch = new Epoch();
    epoch.committedBatchCount = pipeline.getCommittedBatchCount();
    var unfinished = new ArrayList<Write>();
    long batchIndex = epoch.committedBatchCount;
    for (List<WritePipeline.Waiter> waiters : pipeline.getWaiters()) {
      for (WritePipeline.Waiter waiter : waiters) {
        unfinished.add(new Write(waiter, batchIndex));
      }
      batchIndex++;
    }
    for (Operation operation : queued) {
      unfinished.add(new Write(new WritePipeline.Waiter(operation, null), batchIndex));
    }
    for (Write write : unfinished) {
      if (write.waiter().operation().getFirstBatchIndex() < pipeline.getAppendedBatchCount()) {
        epoch.writes.add(write);
      } else {
        failWithNotController(write.waiter().operation());
      }
    }
    epochs.put(pipeline.getEpoch(), epoch);
  }

  void handleBatchCommit(int epochNumber, long endOffset) {
    Epoch epoch = epochs.get(epochNumber);
    if (epoch == null) {
      return;
    }
    epoch.committedBatchCount++;
    while (!epoch.writes.isEmpty()
        && epoch.writes.element().lastBatchIndex() < epoch.committedBatchCount) {
      epoch.writes.remove().waiter().handleCommit(epochNumber, endOffset);
    }
  }

  /** Handles the proof that no further batch of {@code epochNumber} commits. */
  void handleBatchLoss(int epochNumber) {
    Epoch epoch = epochs.remove(epochNumber);
    if (epoch == null) {
      return;
    }
    for (Write write : epoch.writes) {
      if (write.waiter().operation().getFirstBatchIndex() < epoch.committedBatchCount) {
        failWithTimeout(write);
      } else {
        failWithNotController(write.waiter().operation());
      }
    }
  }

  /**
   * Fails the writes whose outcome is unknown after {@link #TIMEOUT_MS}, and returns the next
   * deadline.
   */
  long expireWrites(long nowMs) {
    long nextDeadlineMs = Long.MAX_VALUE;
    for (Iterator<Epoch> iterator = epochs.values().iterator(); iterator.hasNext(); ) {
      Epoch epoch = iterator.next();
      epoch.deadlineMs = Math.min(epoch.deadlineMs, nowMs + TIMEOUT_MS);
      if (nowMs >= epoch.deadlineMs) {
        iterator.remove();
        epoch.writes.forEach(DeposedWrites::failWithTimeout);
      } else {
        nextDeadlineMs = Math.min(nextDeadlineMs, epoch.deadlineMs);
      }
    }
    return nextDeadlineMs;
  }

  /** Fails every write, since a stopping process does not learn its outcome. */
  void abandonWrites() {
    epochs.values().forEach(epoch -> epoch.writes.forEach(DeposedWrites::failWithTimeout));
    epochs.clear();
  }

  private static void failWithTimeout(Write write) {
    write
        .waiter()
        .operation()
        .fail(
            ErrorCode.REQUEST_TIMED_OUT,
            "The controller lost its leadership, and the change may have been applied.");
  }
}
