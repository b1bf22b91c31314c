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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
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
  private final IntSupplier epochRaiser;
  private boolean isRunning;
  private boolean isAdminChange;
  private long retryTimeMs = Long.MIN_VALUE;

  ShareStateChanges(
      ShardContext context,
      ShareStateStore store,
      String groupId,
      ShareTopics topics,
      IntSupplier epochRaiser) {
    this.context = context;
    this.store = store;
    this.groupId = groupId;
    this.topics = topics;
    this.epochRaiser = epochRaiser;
  }

  boolean isRunning() {
    return isRunning;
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
    var startOffsets = new LinkedHashMap<ShareKey, Long>();
    for (Topic topic : subscribed) {
      BitSet initialized = topics.getInitialized(topic.id());
      for (int index = initialized.nextClearBit(0);
          index < topic.partitionCount();
          index = initialized.nextClearBit(index + 1)) {
        startOffsets.put(
            new ShareKey(groupId, topic.id(), index),
            initialized.isEmpty() ? ShareStateShard.UNKNOWN_OFFSET : 0);
      }
    }
    if (!startOffsets.isEmpty()) {
      var _ = initializePartitions(startOffsets, /* isByAdmin= */ false);
    }
  }

  /** Returns the outcomes. A topic counts as initialized only if all its partitions succeed. */
  CompletableFuture<Map<ShareKey, StateOutcome>> initializePartitions(
      Map<ShareKey, Long> startOffsets, boolean isByAdmin) {
    for (ShareKey key : startOffsets.keySet()) {
      Topic topic = context.getMetadata().getTopic(key.topicId());
      if (topic != null) {
        topics.markInitializing(topic, key.partition());
      }
    }
    int stateEpoch = epochRaiser.getAsInt();
    return runChange(
        startOffsets.keySet(),
        isByAdmin,
        key -> store.initializeState(key, stateEpoch, requireNonNull(startOffsets.get(key))),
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
   * Deletes the state in topics that the group has, and returns a failure for each that remains.
   */
  CompletableFuture<Map<Uuid, StateOutcome>> deleteTopics(List<Uuid> topicIds) {
    var keys = new ArrayList<ShareKey>();
    for (Uuid topicId : topicIds) {
      // Share coordinators delete the state in a deleted topic themselves.
      Topic topic = context.getMetadata().getTopic(topicId);
      for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
        keys.add(new ShareKey(groupId, topicId, index));
      }
      topics.markDeleting(topicId);
    }
    return runChange(
            keys,
            /* isByAdmin= */ true,
            store::deleteState,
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
        .runAfterCommit(() -> {
          var calls = new LinkedHashMap<ShareKey, CompletableFuture<StateOutcome>>();
          keys.forEach(key -> calls.put(key, sender.apply(key)));
          Runnable completion =
              () -> {
                var outcomes = new LinkedHashMap<ShareKey, StateOutcome>();
                calls.forEach((key, call) -> outcomes.put(key, call.join()));
                isRunning = false;
                outcomeHandler.accept(outcomes);
                saveTopics();
                result.complete(outcomes);
              };
          var _ =
              CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
                  .whenComplete((_, _) -> context.getHost().submitTask(completion));
        });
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
