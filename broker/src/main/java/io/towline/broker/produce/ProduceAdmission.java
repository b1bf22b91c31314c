package io.towline.broker.produce;

import io.towline.broker.client.KafkajsRequest;
import io.towline.broker.partition.PartitionReplica;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.space.SpaceUse;
import io.towline.storage.store.LogStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the batches of one Produce request for which the broker lacks a resource, with errors
 * that its client can retry safely.
 */
final class ProduceAdmission {
  /** The result of one partition's validation. */
  abstract static class Candidate {
    @Nullable PartitionReplica target;
    @Nullable RecordBatch validBatch;
    @Nullable ApiException validationFailure;
  }

  private final ProduceOrigin producer;
  private final List<? extends Candidate> appends;
  private final DiskBacklogs backlogs;

  ProduceAdmission(
      ProduceOrigin producer, List<? extends Candidate> appends, DiskBacklogs backlogs) {
    this.producer = producer;
    this.appends = appends;
    this.backlogs = backlogs;
  }

  /** Sets the {@code validationFailure} of each batch that it refuses. */
  void checkResources(long nowMs) {
    checkValidationBudget();
    checkSpace();
    checkBacklogs(nowMs);
  }

  /** Other clients retry only the batches that exceeded the budget, and so make progress. */
  private void checkValidationBudget() {
    if (!producer.client().losesRecordsInRetries()) {
      return;
    }
    for (Candidate append : appends) {
      ApiException failure = append.validationFailure;
      if (failure != null && failure.error() == ErrorCode.REQUEST_TIMED_OUT) {
        append.validationFailure = null;
        refuseFinally(String.valueOf(failure.getMessage()));
      }
    }
  }

  private void checkSpace() {
    // Every client retries this error, and none refreshes its metadata for it.
    ErrorCode error = ErrorCode.NOT_ENOUGH_REPLICAS;
    Map<LogStore, Integer> newLogCounts = new HashMap<>();
    for (Candidate append : appends) {
      if (append.target == null || append.validBatch == null || append.validationFailure != null) {
        continue;
      }
      LogStore store = append.target.getStore();
      if (!store.getSpace().allowsWrite(SpaceUse.PRODUCE)) {
        if (append.target.isLeader()) {
          refuseDirectory(store, error, "The batch was not appended: the broker's disk is full");
        }
      } else if (append.target.getLog().getEndOffset() == 0
          && append.target.isLeader()
          && !store.getSpace().allowsNewLogs(newLogCounts.merge(store, 1, Integer::sum))) {
        String message = "The batch was not appended: the broker's disk lacks inodes";
        if (producer.client().losesRecordsInRetries()
            || producer.version() <= KafkajsRequest.LAST_VERSION) {
          refuseDirectory(store, error, message);
        } else {
          // The admitted batches make the directory full, which moves its leaderships.
          append.validationFailure = new ApiException(error, message);
        }
      }
    }
  }

  /**
   * Refuses the batches for {@code store}, or all in a version of kafkajs, which may be
   * unrecognized and loses records after a partial refusal. A batch that has another leader is
   * redirected instead.
   */
  private void refuseDirectory(LogStore store, ErrorCode retriableError, String message) {
    if (producer.client().losesRecordsInRetries()) {
      refuseFinally(message);
      return;
    }
    var refusal = new ApiException(retriableError, message);
    for (Candidate append : appends) {
      if (append.validationFailure == null
          && append.target != null
          && (append.target.getStore().equals(store)
              || producer.version() <= KafkajsRequest.LAST_VERSION)) {
        append.validationFailure =
            append.target.isLeader() ? refusal : new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      }
    }
  }

  /**
   * Refuses kafkajs's request for lack of a resource. After an error, it reuses the sequences of
   * all its batches, and its retry can lose records, so it gets a final error for all.
   */
  private void refuseFinally(String message) {
    var refusal = new ApiException(ErrorCode.POLICY_VIOLATION, message);
    appends.stream()
        .filter(append -> append.validationFailure == null)
        .forEach(append -> append.validationFailure = refusal);
  }

  private void checkBacklogs(long nowMs) {
    for (Candidate append : appends) {
      if (append.target == null || append.validBatch == null || append.validationFailure != null) {
        continue;
      }
      DiskBacklogs.Decision decision =
          backlogs.admitBatch(
              append.target.getStore(), append.validBatch.sizeBytes(), producer, nowMs);
      if (decision != DiskBacklogs.Decision.ACCEPT) {
        producer.backpressure().run();
      }
      if (decision == DiskBacklogs.Decision.REFUSE) {
        refuseDirectory(
            append.target.getStore(),
            ErrorCode.REQUEST_TIMED_OUT,
            "The batch was not appended: the broker's disk is overloaded");
      }
    }
  }
}
