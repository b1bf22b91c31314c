package io.towline.bench.quorum;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;

/** Matches acknowledged changes with committed records. Confined to the control loop. */
final class ChangeTracker {
  final Map<String, Change> changesByKey = new HashMap<>();
  final Map<String, Long> rejectionCounts = new TreeMap<>();
  long acknowledgedCount;

  private final Checks checks;

  /** Changes that were acknowledged before their record was seen, which may have happened since. */
  private final ArrayDeque<Change> acknowledgedEarly = new ArrayDeque<>();

  ChangeTracker(Checks checks) {
    this.checks = checks;
  }

  void recordResponse(Change change, short errorCode, long responseNanos) {
    change.responseNanos = responseNanos;
    if (errorCode == 0) {
      change.acknowledged = true;
      acknowledgedCount++;
      if (change.batch == null) {
        acknowledgedEarly.add(change);
      }
    } else {
      change.rejected = true;
      String suffix = change.attemptCount > 1 ? "_on_retry" : "";
      rejectionCounts.merge(Errors.forCode(errorCode).name() + suffix, 1L, Long::sum);
    }
    if (change.isExpansion && isRefusal(change, errorCode)) {
      change.getPartition().refusedExpansionEpoch = change.partitionEpoch;
    } else if (change.epochBumpBatch != null) {
      reportRepeatedChange(change.getPartition(), change.epochBumpBatch);
    }
    releasePartitionIfComplete(change);
    change.responseListener.accept(change);
  }

  /**
   * Checks a record that changes only the epoch of {@code partition}, before it is applied. It is
   * valid only if an ISR expansion in that epoch is refused, since it invalidates delayed copies of
   * that request. The response may precede or follow the record.
   */
  void recordEpochBump(Partition partition, Batch batch) {
    if (partition.refusedExpansionEpoch == partition.partitionEpoch) {
      return;
    }
    Change pending = partition.pendingChange;
    if (pending != null
        && pending.isExpansion
        && !pending.isAnswered()
        && pending.partitionEpoch == partition.partitionEpoch) {
      pending.epochBumpBatch = batch;
    } else {
      reportRepeatedChange(partition, batch);
    }
  }

  private void reportRepeatedChange(Partition partition, Batch batch) {
    checks.reportViolation(
        "Batch %s repeats the previous change of %s without a refused expansion"
            .formatted(batch, partition));
  }

  /** After an attempt without a response, any error may follow the refusal. */
  private static boolean isRefusal(Change change, short errorCode) {
    return errorCode == Errors.INVALID_UPDATE_VERSION.code()
        || errorCode == Errors.INELIGIBLE_REPLICA.code()
        || errorCode == Errors.OPERATION_NOT_ATTEMPTED.code()
        || (errorCode != 0 && change.attemptCount > 1);
  }

  void recordCommit(Change change, Batch batch) {
    // A retried configuration change may commit once for each attempt.
    int maxLogCount = change.kind == Change.Kind.CONFIG ? change.attemptCount : 1;
    if (++change.logCount > maxLogCount) {
      checks.reportViolation(
          "%s is in the log %d times after %d attempts"
              .formatted(change, change.logCount, change.attemptCount));
    }
    if (change.batch == null) {
      change.batch = batch;
      while (!acknowledgedEarly.isEmpty() && acknowledgedEarly.getFirst().batch != null) {
        acknowledgedEarly.removeFirst();
      }
      releasePartitionIfComplete(change);
      change.logListener.accept(change);
    }
  }

  /** Returns the acknowledged changes whose record has not been seen. */
  List<Change> getUnmatchedChanges() {
    acknowledgedEarly.removeIf(change -> change.batch != null);
    return List.copyOf(acknowledgedEarly);
  }

  /**
   * Reports each of {@code changes} that has no record. They must have been acknowledged before
   * {@code highWatermark} was requested, and the view must have applied the log up to it.
   */
  void checkCommitted(List<Change> changes, long highWatermark) {
    for (Change change : changes) {
      if (change.batch == null) {
        checks.reportViolation(describeMissingChange(change, highWatermark));
      }
    }
  }

  private String describeMissingChange(Change change, long highWatermark) {
    String message =
        "%s was acknowledged (attemptCount=%d) before highWatermark=%d was requested from %s,"
                .formatted(change, change.attemptCount, highWatermark, checks.getLatestLeader())
            + " but is not in the committed log";
    Partition partition = change.partition;
    return partition == null
        ? message
        : "%s: it requested %s, and the log has isr=%s replicas=%s partitionEpoch=%d"
            .formatted(
                message,
                Arrays.toString(change.brokerIds),
                Arrays.toString(partition.isr),
                Arrays.toString(partition.replicas),
                partition.partitionEpoch);
  }

  private static void releasePartitionIfComplete(Change change) {
    if (change.isComplete()
        && change.partition != null
        && change.partition.pendingChange == change) {
      change.partition.pendingChange = null;
    }
  }
}
