package io.towline.coordinator.sharestate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.record.ShareSnapshotValue;
import io.towline.coordinator.record.ShareSnapshotValueBuilder;
import io.towline.coordinator.record.ShareUpdateValue;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.LostPartitions;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.shard.Shard;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.ShardHost;
import io.towline.coordinator.shard.Timers;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponseBuilder;
import io.towline.protocol.message.share.StateBatch;
import io.towline.protocol.message.share.StateOutcome;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The share partitions of one partition of the state topic. A read fences the earlier leaders of a
 * share partition, and an initialization fences every leader that has read it before. Refusals are
 * {@link ApiException}s.
 *
 * <p>A deletion has no epoch, and a stock group coordinator repeats its epochs. So a request that
 * discards state is refused once, unless its {@code sender}, an object that identifies its
 * connection, has made the latest change. A delayed request is never repeated on its connection.
 * See journal/decisions/coordinators/share-state-order.md.
 */
public final class ShareStateShard implements Shard {
  public static final long UNKNOWN_OFFSET = -1;

  private static final int ENTRY_BYTES = 416;
  private static final int BATCH_BYTES = 48;

  /** A snapshot replaces an update unless it is longer by more batches than this. */
  private static final int MAX_EXTRA_BATCH_COUNT = 4;

  private static final long CATCH_UP_POLL_MS = 1_000;

  private static final class Entry {
    ShareSnapshotValue state;
    int updateCount;

    /** Only an update can store them, since stock passes a snapshot's batches to the leader. */
    ShareLogEpochs logEpochs = ShareLogEpochs.UNKNOWN;

    /** The sender whose next request may discard {@code state}. */
    @Nullable Object orderedSender;

    Entry(ShareSnapshotValue state) {
      this.state = state;
    }
  }

  private final ShardContext context;
  private final MetadataCatchUp catchUp;
  private final Timers.Timer cleanupTimer;
  private final Map<ShareKey, Entry> entries = new LinkedHashMap<>();

  /** The records in the log, as of the latest pruning. */
  private long recordCount;

  ShareStateShard(
      ShardContext context, MetadataCatchUp.OffsetQuery offsetQuery, LatestRecords records) {
    this.context = context;
    catchUp = new MetadataCatchUp(context, offsetQuery);
    records.forEachWithEpoch(
        RecordType.SHARE_SNAPSHOT,
        (key, value, logEpoch) -> {
          Topic topic = context.getMetadata().getTopic(key.topicId());
          if (LostPartitions.isLost(context, topic, key.partition(), logEpoch)) {
            context.runWhenWritable(() -> deleteUnloaded(key));
          } else {
            var entry =
                new Entry(
                    new ShareSnapshotValueBuilder(value)
                        .setStateBatches(ShareLogEpochs.removeFrom(value.stateBatches()))
                        .build());
            entry.logEpochs = ShareLogEpochs.decodeBatches(value.stateBatches());
            entries.put(key, entry);
          }
        });
    recordCount = records.getRecordCount();
    cleanupTimer = context.getTimers().create(this::removeDeletedTopics);
    handleTopicDeletion();
  }

  /**
   * A reset to a positive offset waits for current metadata. The partition's leader epoch is then
   * an upper bound of the epochs of the records that the reset skips, so a leader can tell them
   * from records that replace them after a loss.
   */
  public CompletableFuture<StateOutcome> initializeState(
      ShareKey key, InitializeShareGroupStateRequest.Partition request, Object sender) {
    ApiException.requireValidRequest(
        request.stateEpoch() >= 0, "The state epoch cannot be a negative number.");
    ShardContext.checkLengths(key.groupId());
    requirePartition(key);
    Entry entry = entries.get(key);
    if (entry != null) {
      if (request.stateEpoch() < entry.state.stateEpoch()) {
        throw new ApiException(ErrorCode.FENCED_STATE_EPOCH);
      }
      if (request.stateEpoch() == entry.state.stateEpoch()
          && request.startOffset() == UNKNOWN_OFFSET) {
        // A repeated request must not undo the progress since the first.
        return completedFuture(createSuccess(key));
      }
      requireOrder(entry, sender);
    }
    if (request.startOffset() <= 0) {
      return completedFuture(replaceState(key, request, sender));
    }
    ShareSnapshotValue orderedState = findState(key);
    return catchUp
        .waitUntilCurrent()
        .thenApply(isCurrent -> {
          if (!isCurrent || !Objects.equals(findState(key), orderedState)) {
            throw new ApiException(
                ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
                isCurrent
                    ? "The state has changed since the request arrived."
                    : "The partition's leader epoch cannot be confirmed with the controllers.");
          }
          return replaceState(key, request, sender);
        });
  }

  private @Nullable ShareSnapshotValue findState(ShareKey key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.state;
  }

  private StateOutcome replaceState(
      ShareKey key, InitializeShareGroupStateRequest.Partition request, Object sender) {
    Partition partition = requirePartition(key);
    Entry entry = entries.get(key);
    if (entry == null) {
      context.getMemory().reserve(0, estimateEntryBytes(key, 0));
    }
    long nowMs = context.getWallClockMs();
    var initialized =
        new Entry(
            new ShareSnapshotValue(
                entry == null ? 0 : entry.state.snapshotEpoch() + 1,
                request.stateEpoch(),
                StoredLeaderEpochs.encodeUnread(
                    request.startOffset() == UNKNOWN_OFFSET
                        ? StoredLeaderEpochs.UNKNOWN
                        : partition.leaderEpoch()),
                request.startOffset(),
                request.startOffset() == UNKNOWN_OFFSET ? -1 : 0,
                nowMs,
                nowMs,
                List.of()));
    initialized.orderedSender = sender;
    entries.put(key, initialized);
    context.write(RecordType.SHARE_SNAPSHOT, key, initialized.state);
    if (request.startOffset() > 0) {
      var bound = new ShareLogEpochs.EpochStart(partition.leaderEpoch(), request.startOffset());
      initialized.logEpochs = new ShareLogEpochs(List.of(bound), request.startOffset());
      writeUpdate(key, initialized, List.of());
    }
    countRecord();
    return createSuccess(key);
  }

  public ReadShareGroupStateResponse.Partition readState(
      ShareKey key, ReadShareGroupStateRequest.Partition request) {
    Entry entry = requireEntry(key, request.leaderEpoch(), "Read");
    ShareSnapshotValue state = entry.state;
    if (request.leaderEpoch() > state.leaderEpoch()) {
      storeUpdate(
          key,
          entry,
          new ShareUpdateValue(
              state.snapshotEpoch(),
              request.leaderEpoch(),
              state.startOffset(),
              state.deliveryCompleteCount(),
              List.of()),
          entry.logEpochs);
    }
    return new ReadShareGroupStateResponse.Partition(
        key.partition(),
        ErrorCode.NONE.code(),
        null,
        state.stateEpoch(),
        state.startOffset(),
        state.stateBatches());
  }

  public StateOutcome writeState(
      ShareKey key, WriteShareGroupStateRequest.Partition request, Object sender) {
    ApiException.requireValidRequest(
        request.stateEpoch() >= 0, "The state epoch cannot be a negative number.");
    Entry entry = requireEntry(key, request.leaderEpoch(), "Write");
    ShareSnapshotValue state = entry.state;
    // A leader that has not read this state writes that of a former group or reset.
    if (request.stateEpoch() != state.stateEpoch() || state.leaderEpoch() < 0) {
      throw new ApiException(ErrorCode.FENCED_STATE_EPOCH);
    }
    if (!sender.equals(entry.orderedSender)) {
      entry.orderedSender = null;
    }
    long startOffset = Math.max(state.startOffset(), request.startOffset());
    int completeCount =
        Math.max(
            request.startOffset() == startOffset ? request.deliveryCompleteCount() : -1,
            state.startOffset() == startOffset ? state.deliveryCompleteCount() : -1);
    List<StateBatch> batches =
        StateBatches.mergeBatches(List.of(), request.stateBatches(), startOffset);
    ShareLogEpochs logEpochs = ShareLogEpochs.decodeBatches(request.stateBatches());
    // A delayed write has the epochs of fewer offsets than the state describes.
    boolean isDelayed =
        logEpochs.isKnown()
            && logEpochs.endOffset() < StateBatches.getEndOffset(startOffset, state.stateBatches());
    storeUpdate(
        key,
        entry,
        new ShareUpdateValue(
            state.snapshotEpoch(), state.leaderEpoch(), startOffset, completeCount, batches),
        isDelayed ? entry.logEpochs : logEpochs);
    return createSuccess(key);
  }

  public StateOutcome deleteState(ShareKey key, Object sender) {
    requirePartition(key);
    Entry entry = entries.get(key);
    if (entry != null) {
      requireOrder(entry, sender);
    }
    removeEntry(key);
    return createSuccess(key);
  }

  public ReadShareGroupStateSummaryResponse.Partition readSummary(
      ShareKey key, boolean includesLogEpochs) {
    requirePartition(key);
    var summary =
        new ReadShareGroupStateSummaryResponseBuilder.Partition()
            .setPartition(key.partition())
            .setStartOffset(UNKNOWN_OFFSET);
    Entry entry = entries.get(key);
    if (entry != null) {
      summary
          .setErrorMessage(includesLogEpochs ? entry.logEpochs.encodeMessage() : null)
          .setStateEpoch(entry.state.stateEpoch())
          .setLeaderEpoch(entry.state.leaderEpoch())
          .setStartOffset(entry.state.startOffset())
          .setDeliveryCompleteCount(entry.state.deliveryCompleteCount());
    }
    return summary.build();
  }

  @Override
  public long estimateBytes() {
    return entries.entrySet().stream()
        .mapToLong(entry ->
            estimateEntryBytes(entry.getKey(), entry.getValue().state.stateBatches().size()))
        .sum();
  }

  void handleTopicDeletion() {
    context.getHost().submitTask(() -> cleanupTimer.restart(0));
  }

  /** An unknown topic is deleted only if the image has all that was committed at the load. */
  private void removeDeletedTopics() {
    MetadataView metadata = context.getMetadata();
    List<ShareKey> keys =
        entries.keySet().stream().filter(key -> metadata.getTopic(key.topicId()) == null).toList();
    if (!keys.isEmpty() && !catchUp.isReachedBy(metadata)) {
      cleanupTimer.restart(CATCH_UP_POLL_MS);
      return;
    }
    for (ShareKey key : keys) {
      context.getHost().flushIfFull();
      removeEntry(key);
    }
  }

  private static void requireOrder(Entry entry, Object sender) {
    if (!sender.equals(entry.orderedSender)) {
      entry.orderedSender = sender;
      throw new ApiException(
          ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
          "The request may be older than the state with stateEpoch=%d. Repeat it on this connection."
              .formatted(entry.state.stateEpoch()));
    }
  }

  private void deleteUnloaded(ShareKey key) {
    if (!entries.containsKey(key)) {
      context.getHost().flushIfFull();
      context.write(RecordType.SHARE_SNAPSHOT, key, null);
    }
  }

  private void removeEntry(ShareKey key) {
    if (entries.remove(key) != null) {
      context.write(RecordType.SHARE_SNAPSHOT, key, null);
      countRecord();
    }
  }

  private void storeUpdate(
      ShareKey key, Entry entry, ShareUpdateValue update, ShareLogEpochs logEpochs) {
    ShareSnapshotValue state = StateBatches.applyUpdate(entry.state, update);
    int batchCount = state.stateBatches().size();
    context
        .getMemory()
        .reserveGrowth((long) BATCH_BYTES * (batchCount - entry.state.stateBatches().size()));
    entry.state = state;
    entry.logEpochs = logEpochs;
    if ((!logEpochs.isKnown() && batchCount <= update.stateBatches().size() + MAX_EXTRA_BATCH_COUNT)
        || entry.updateCount >= context.getNumber(ShareSettings.UPDATES_PER_SNAPSHOT)) {
      writeSnapshot(key, entry);
    } else {
      writeUpdate(key, entry, update.stateBatches());
    }
    countRecord();
  }

  private void writeSnapshot(ShareKey key, Entry entry) {
    entry.updateCount = 0;
    entry.state =
        new ShareSnapshotValueBuilder(entry.state)
            .setSnapshotEpoch(entry.state.snapshotEpoch() + 1)
            .setWriteTimestamp(context.getWallClockMs())
            .build();
    context.write(RecordType.SHARE_SNAPSHOT, key, entry.state);
    if (entry.logEpochs.isKnown()) {
      writeUpdate(key, entry, List.of());
    }
  }

  private void writeUpdate(ShareKey key, Entry entry, List<StateBatch> changes) {
    ShareSnapshotValue state = entry.state;
    entry.updateCount++;
    context.write(
        RecordType.SHARE_UPDATE,
        key,
        new ShareUpdateValue(
            state.snapshotEpoch(),
            state.leaderEpoch(),
            state.startOffset(),
            state.deliveryCompleteCount(),
            entry.logEpochs.prependTo(changes)));
  }

  /**
   * Counts the record that was just written. The topic is not compacted, so once most records are
   * obsolete, this repeats all snapshots and deletes the log before them.
   */
  private void countRecord() {
    if (++recordCount < 4L * entries.size() + context.getNumber(ShareSettings.PRUNE_RECORD_COUNT)) {
      return;
    }
    ShardHost host = context.getHost();
    long endOffset = host.getLogEndOffset();
    entries.forEach((key, entry) -> {
      host.flushIfFull();
      writeSnapshot(key, entry);
    });
    recordCount = entries.size();
    host.runAfterCommit(() -> host.deleteRecordsBefore(endOffset));
  }

  private Entry requireEntry(ShareKey key, int leaderEpoch, String operationName) {
    ApiException.requireValidRequest(
        leaderEpoch >= 0, "The leader epoch cannot be a negative number.");
    Entry entry = entries.get(key);
    if (entry == null) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          operationName + " operation on uninitialized share partition not allowed.");
    }
    if (leaderEpoch < entry.state.leaderEpoch()) {
      throw new ApiException(ErrorCode.FENCED_LEADER_EPOCH);
    }
    return entry;
  }

  private Partition requirePartition(ShareKey key) {
    ApiException.requireValidRequest(
        key.partition() >= 0, "The partition id cannot be a negative number.");
    Topic topic = context.getMetadata().getTopic(key.topicId());
    if (topic == null || key.partition() >= topic.partitionCount()) {
      throw new ApiException(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    }
    return topic.requirePartition(key.partition());
  }

  private static long estimateEntryBytes(ShareKey key, int batchCount) {
    return ENTRY_BYTES + GroupMemory.estimateBytes(key.groupId()) + (long) BATCH_BYTES * batchCount;
  }

  private static StateOutcome createSuccess(ShareKey key) {
    return new StateOutcome(key.partition(), ErrorCode.NONE.code(), null);
  }
}
