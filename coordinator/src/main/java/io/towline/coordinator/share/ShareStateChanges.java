package io.towline.coordinator.share;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.sharestate.ShareStateShard;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.StateOutcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, resets and deletes a share group's state at the share coordinators, one change at a
 * time. Each change is recorded in the group before it is sent, and has an epoch of its own, which
 * fences the late requests of earlier ones.
 */
final class ShareStateChanges {
  private static final Logger LOG = LoggerFactory.getLogger(ShareStateChanges.class);
  private static final long RETRY_DELAY_MS = 1_000;

  private final ShardContext context;
  private final ShareStateStore store;
  private final String groupId;
  private final ShareTopics topics;
  private final ShareCalls calls;

  /** Raises the group's epoch above its current value and the argument, and returns it. */
  private final IntUnaryOperator epochRaiser;

  /** The highest epoch that has fenced a change. The group's log has then lost records. */
  private final AtomicInteger fencingEpoch = new AtomicInteger();

  private boolean isWaitingForMemory;
  private boolean isRunning;
  private boolean isAdminChange;
  private long retryTimeMs = Long.MIN_VALUE;

  ShareStateChanges(
      ShardContext context,
      ShareStateStore store,
      ShareCallBudget budget,
      String groupId,
      ShareTopics topics,
      IntUnaryOperator epochRaiser) {
    calls = new ShareCalls(context, budget);
    this.context = context;
    this.store = store;
    this.groupId = groupId;
    this.topics = topics;
    this.epochRaiser = epochRaiser;
  }

  /** Returns whether a change is running, or waits for its turn. */
  boolean isPending() {
    return isRunning || isWaitingForMemory;
  }

  long getReservedBytes() {
    return calls.getReservedBytes();
  }

  /** A member must not consume the state that an administrator is replacing. */
  void requireNoAdminChange() {
    if (isAdminChange) {
      requireIdle();
    }
  }

  void requireIdle() {
    if (isRunning) {
      throw new ApiException(
          ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
          "The state of group %s is being changed.".formatted(groupId));
    }
  }

  /**
   * Initializes the partitions of {@code subscribed} that have no state. A partition that is added
   * to a consumed topic starts at 0, so that its first records are not skipped.
   */
  void initializeMissing(List<Topic> subscribed) {
    if (isRunning || context.getNowMs() < retryTimeMs) {
      return;
    }
    int missingCount =
        subscribed.stream()
            .mapToInt(topic -> topic.partitionCount() - topics.getInitialized(topic).cardinality())
            .sum();
    isWaitingForMemory = missingCount > 0 && !calls.tryReserveRun(missingCount);
    if (missingCount == 0 || isWaitingForMemory) {
      return;
    }
    var startOffsets = new LinkedHashMap<ShareKey, Long>();
    for (Topic topic : subscribed) {
      BitSet initialized = topics.getInitialized(topic);
      for (int index = initialized.nextClearBit(0);
          index < topic.partitionCount();
          index = initialized.nextClearBit(index + 1)) {
        startOffsets.put(
            new ShareKey(groupId, topic.id(), index),
            initialized.isEmpty() ? ShareStateShard.UNKNOWN_OFFSET : 0);
      }
    }
    var _ = initializePartitions(startOffsets, /* isByAdmin= */ false);
  }

  /** Returns the outcomes. A refusal changes nothing. */
  CompletableFuture<Map<ShareKey, StateOutcome>> resetPartitions(Map<ShareKey, Long> startOffsets) {
    calls.reserveRun(startOffsets.size());
    return initializePartitions(startOffsets, /* isByAdmin= */ true);
  }

  /** For members, a topic counts as initialized only if all its partitions succeed. */
  private CompletableFuture<Map<ShareKey, StateOutcome>> initializePartitions(
      Map<ShareKey, Long> startOffsets, boolean isByAdmin) {
    for (ShareKey key : startOffsets.keySet()) {
      Topic topic = context.getMetadata().getTopic(key.topicId());
      if (topic != null) {
        topics.markInitializing(topic, key.partition());
      }
    }
    int stateEpoch = epochRaiser.applyAsInt(fencingEpoch.get());
    return runChange(
        startOffsets.keySet(),
        isByAdmin,
        key ->
            initializePartition(key, stateEpoch, requireNonNull(startOffsets.get(key)), isByAdmin),
        outcomes -> {
          Map<Uuid, StateOutcome> failures = findFailures(outcomes);
          // Members of a partly initialized topic would start its other partitions at 0.
          outcomes.forEach((key, outcome) -> {
            if (isByAdmin
                ? outcome.errorCode() == ErrorCode.NONE.code()
                : !failures.containsKey(key.topicId())) {
              topics.markInitialized(key.topicId(), key.partition());
            }
          });
          if (!failures.isEmpty()) {
            LOG.warn("Cannot initialize partitions of the share group {}: {}", groupId, failures);
            retryTimeMs = context.getNowMs() + RETRY_DELAY_MS;
          }
        });
  }

  /**
   * After a fencing, members continue from the existing state, since a new one could skip records.
   * An administrator's retry gets a higher epoch.
   */
  private CompletableFuture<StateOutcome> initializePartition(
      ShareKey key, int stateEpoch, long startOffset, boolean isByAdmin) {
    return store
        .initializeState(key, stateEpoch, startOffset, calls::confirmSender)
        .thenCompose(outcome ->
            outcome.errorCode() != ErrorCode.FENCED_STATE_EPOCH.code()
                ? CompletableFuture.completedFuture(outcome)
                : store
                    .readSummary(key)
                    .thenApply(summary -> {
                      fencingEpoch.accumulateAndGet(summary.stateEpoch(), Math::max);
                      return isByAdmin
                          ? outcome
                          : new StateOutcome(key.partition(), ErrorCode.NONE.code(), null);
                    }));
  }

  /**
   * Deletes the state in topics that the group has, and returns a failure for each that remains.
   */
  CompletableFuture<Map<Uuid, StateOutcome>> deleteTopics(List<Uuid> topicIds) {
    // Share coordinators delete the state in a deleted topic themselves.
    List<Topic> existing =
        topicIds.stream().map(context.getMetadata()::getTopic).filter(Objects::nonNull).toList();
    calls.reserveRun(existing.stream().mapToInt(Topic::partitionCount).sum());
    var keys = new ArrayList<ShareKey>();
    for (Topic topic : existing) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        keys.add(new ShareKey(groupId, topic.id(), index));
      }
    }
    topicIds.forEach(topics::markDeleting);
    return runChange(
            keys,
            /* isByAdmin= */ true,
            key -> store.deleteState(key, calls::confirmSender),
            outcomes -> {
              Map<Uuid, StateOutcome> failures = findFailures(outcomes);
              topicIds.stream()
                  .filter(topicId -> !failures.containsKey(topicId))
                  .forEach(topics.getTopicIds()::remove);
            })
        .thenApply(ShareStateChanges::findFailures);
  }

  void removeDeletedTopics(List<Uuid> deletedIds) {
    if (topics.getTopicIds().removeIf(deletedIds::contains)) {
      saveTopics();
    }
  }

  private CompletableFuture<Map<ShareKey, StateOutcome>> runChange(
      Collection<ShareKey> keys,
      boolean isByAdmin,
      Function<ShareKey, CompletableFuture<StateOutcome>> sender,
      Consumer<Map<ShareKey, StateOutcome>> outcomeHandler) {
    isRunning = true;
    isAdminChange = isByAdmin;
    saveTopics();
    var result = new CompletableFuture<Map<ShareKey, StateOutcome>>();
    context
        .getHost()
        .runAfterCommit(() ->
            calls.runCalls(
                keys,
                sender,
                outcomes -> {
                  isRunning = false;
                  outcomeHandler.accept(outcomes);
                  saveTopics();
                  result.complete(outcomes);
                }));
    return result;
  }

  private void saveTopics() {
    context.write(RecordType.SHARE_TOPICS, new GroupKey(groupId), topics.toValue());
  }

  private static Map<Uuid, StateOutcome> findFailures(Map<ShareKey, StateOutcome> outcomes) {
    var failures = new TreeMap<Uuid, StateOutcome>();
    outcomes.forEach((key, outcome) -> {
      if (outcome.errorCode() != ErrorCode.NONE.code()) {
        failures.putIfAbsent(key.topicId(), outcome);
      }
    });
    return failures;
  }
}
