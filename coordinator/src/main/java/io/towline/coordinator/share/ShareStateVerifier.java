package io.towline.coordinator.share;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.StateOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the missing state of a share group's initialized partitions at offset 0, so that no
 * record is skipped. A restore of the metadata, a loss in the state topic or a delayed deletion at
 * a stock share coordinator removes state without the group's knowledge.
 */
final class ShareStateVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(ShareStateVerifier.class);
  private static final long INTERVAL_MS = 30_000;
  private static final long RETRY_DELAY_MS = 1_000;

  /** Also the epoch in the summary of a missing state. It cannot replace an initialized one. */
  private static final int LOWEST_STATE_EPOCH = 0;

  private final ShardContext context;
  private final ShareStateStore store;
  private final ShareCalls calls;
  private final String groupId;
  private final ShareTopics topics;
  private long nextRunTimeMs = Long.MIN_VALUE;

  ShareStateVerifier(
      ShardContext context,
      ShareStateStore store,
      ShareCallBudget budget,
      String groupId,
      ShareTopics topics) {
    this.context = context;
    this.store = store;
    this.groupId = groupId;
    this.topics = topics;
    calls = new ShareCalls(context, budget);
  }

  long getReservedBytes() {
    return calls.getReservedBytes();
  }

  /** Checks the partitions of {@code subscribed} once after a load, and then periodically. */
  void verifyIfDue(List<Topic> subscribed, BooleanSupplier hasMembers) {
    if (context.getNowMs() < nextRunTimeMs) {
      return;
    }
    int partitionCount =
        subscribed.stream().mapToInt(topic -> topics.getInitialized(topic).cardinality()).sum();
    if (partitionCount == 0) {
      nextRunTimeMs = context.getNowMs() + INTERVAL_MS;
      return;
    }
    if (!calls.tryReserveRun(partitionCount)) {
      return;
    }
    nextRunTimeMs = Long.MAX_VALUE;
    calls.runCalls(
        subscribed.stream()
            .flatMap(topic ->
                topics.getInitialized(topic).stream()
                    .mapToObj(index -> new ShareKey(groupId, topic.id(), index)))
            .toList(),
        key -> verifyPartition(key, hasMembers),
        outcomes -> {
          boolean isComplete =
              outcomes.values().stream()
                  .allMatch(outcome -> outcome.errorCode() == ErrorCode.NONE.code());
          nextRunTimeMs = context.getNowMs() + (isComplete ? INTERVAL_MS : RETRY_DELAY_MS);
        });
  }

  private CompletableFuture<StateOutcome> verifyPartition(
      ShareKey key, BooleanSupplier hasMembers) {
    return store
        .readSummary(key)
        .thenCompose(summary ->
            summary.errorCode() == ErrorCode.NONE.code()
                    && summary.stateEpoch() == LOWEST_STATE_EPOCH
                    && summary.startOffset() < 0
                ? createState(key, hasMembers)
                : completedFuture(new StateOutcome(key.partition(), summary.errorCode(), null)));
  }

  /** An administrator may have deleted the state since the run began, also at a successor. */
  private CompletableFuture<StateOutcome> createState(ShareKey key, BooleanSupplier hasMembers) {
    var isExpected = new CompletableFuture<Boolean>();
    calls.confirmSender(isConfirmed ->
        isExpected.complete(isConfirmed && hasMembers.getAsBoolean() && topics.isInitialized(key)));
    return isExpected.thenCompose(needsState -> {
      if (!needsState) {
        return completedFuture(
            new StateOutcome(key.partition(), ErrorCode.NOT_COORDINATOR.code(), null));
      }
      LOG.warn("The state of {} is missing. It restarts at the earliest offset.", key);
      // A repetition could replace the state that the first request has created.
      return store.initializeState(key, LOWEST_STATE_EPOCH, 0, callback -> callback.accept(false));
    });
  }
}
