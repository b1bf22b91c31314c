package io.towline.broker.partition;

import io.towline.broker.partition.follower.DiscardedLog;
import io.towline.broker.partition.follower.FetchOutcome;
import io.towline.broker.producer.MissingBatches;
import io.towline.broker.producer.MissingMarkers;
import io.towline.broker.producer.PartitionTransactions;
import io.towline.broker.producer.ProducerRecovery;
import io.towline.broker.producer.ProducerSnapshots;
import io.towline.broker.producer.ProducerStates;
import io.towline.broker.producer.TransactionRebuild;
import io.towline.config.resource.MemoryPool;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.log.TransactionOutcomes;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StrayCopy;
import io.towline.storage.wal.Revision;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition's log together with the producer state that follows from it, and the rules by which a
 * follower applies its leader's responses to both. Its replica's lock guards it.
 */
public final class ReplicaLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLog.class);

  /** The producers of a log that was discarded for a new copy, and where that log ended. */
  private record DiscardedState(ProducerStates producers, Revision end) {}

  private final LogStore store;
  private final PartitionLog log;
  private final MemoryPool producerPool;
  private ProducerStates producers;
  private volatile @Nullable BatchChecksummer checksummer;
  private @Nullable TransactionRebuild rebuild;
  private @Nullable StrayCopy strayCopy;
  private @Nullable DiscardedState discarded;
  private boolean isWaitingForSpace;

  /** More than one if a leader change has restarted a copy that had passed the earlier logs. */
  private final List<DiscardedLog> discardedLogs = new ArrayList<>();

  private final LogCopy logCopy = new LogCopy();

  /** The latest leader epoch in which the leader has accepted this log as a prefix of its own. */
  private int matchedEpoch = EpochCache.NO_EPOCH;

  /** The leader epoch in which the next fetch requests the leader's state at its start offset. */
  private int startStateEpoch = EpochCache.NO_EPOCH;

  /** Whether the recovery found no state of the deleted records, and nothing was appended since. */
  private boolean lacksStartState;

  private ReplicaLog(
      LogStore store, PartitionLog log, MemoryPool producerPool, ProducerStates producers) {
    this.producerPool = producerPool;
    this.store = store;
    this.log = log;
    this.producers = producers;
  }

  /** Creates an empty log without touching the disk. */
  public static ReplicaLog create(
      LogStore store, PartitionId id, String topic, MemoryPool producerPool) {
    return new ReplicaLog(
        store,
        store.create(id.topicId(), topic, id.index()),
        producerPool,
        new ProducerStates(producerPool));
  }

  /** Creates an empty log of the same partition in {@code target}. */
  public ReplicaLog createMoveTarget(LogStore target) {
    return create(
        target,
        new PartitionId(log.getTopicId(), log.getPartition()),
        log.getTopic(),
        producerPool);
  }

  /** Reads the producer state of an existing log from disk. */
  public static ReplicaLog recover(
      LogStore store, PartitionLog log, long wallClockMs, MemoryPool producerPool)
      throws IOException {
    if (log.getOrigin() == LogOrigin.MISSING_SEGMENTS) {
      var saved =
          new ReplicaLog(
              store,
              log,
              producerPool,
              ProducerRecovery.readSavedStates(log, wallClockMs, producerPool));
      MissingMarkers.restoreMarkers(log, saved.producers);
      saved.clearProducers();
    }
    var recovered =
        new ReplicaLog(
            store,
            log,
            producerPool,
            ProducerRecovery.recoverStates(log, wallClockMs, producerPool));
    if (log.getStartOffset() > 0 && log.getRecoveredState().isEmpty()) {
      recovered.lacksStartState = true;
      recovered.producers.setMissing(new MissingBatches(log.getStartOffset(), wallClockMs));
    }
    return recovered;
  }

  public PartitionLog get() {
    return log;
  }

  public LogStore getStore() {
    return store;
  }

  @Override
  public String toString() {
    return log.getTopic() + "-" + log.getPartition();
  }

  /** Whether the records of {@code copy} are still the same as this log's at their offsets. */
  public boolean hasPrefix(ReplicaLog copy) {
    long endOffset = copy.log.getEndOffset();
    return endOffset <= log.getStartOffset()
        || (endOffset <= log.getEndOffset()
            && log.getEpochs().getEpochAt(endOffset - 1) == copy.log.getEpochs().getLastEpoch());
  }

  /** Returns whether this closed log still had committed records to save that its leader lacks. */
  public boolean cancelStrayCopy() {
    boolean isIncomplete = strayCopy != null && !strayCopy.isTemporary() && strayCopy.cancel();
    replaceStrayCopy(null);
    return isIncomplete;
  }

  /**
   * Removes the temporary strays of this closed log, but its former log only if that is redundant.
   */
  public void releaseStrays(boolean isRedundant) {
    replaceStrayCopy(null);
    if (isRedundant) {
      discardedLogs.forEach(former -> former.store().removeStray(former.stray()));
      discardedLogs.clear();
    } else {
      keepDiscardedLogs(_ -> true);
    }
  }

  /**
   * Extends this copy by {@code batches}, which were read after its end from a source that starts
   * at {@code startOffset}.
   */
  public void appendCopy(long startOffset, ByteBuffer batches) {
    long baseOffset =
        batches.hasRemaining() ? RecordBatch.wrap(batches).baseOffset() : Long.MAX_VALUE;
    long firstOffset = Math.min(startOffset, baseOffset);
    // A batch overlaps an empty copy if the source starts inside that batch.
    if (firstOffset > log.getEndOffset() || baseOffset < log.getEndOffset()) {
      log.restartAt(firstOffset);
    }
    if (batches.hasRemaining()) {
      log.append(batches);
    }
  }

  /** Completes this copy of {@code source} from memory, and returns whether that was possible. */
  boolean completeFrom(ReplicaLog source) {
    long endOffset = source.log.getEndOffset();
    if (!source.hasPrefix(this)) {
      return false;
    }
    ByteBuffer tail = Records.EMPTY.toBuffer();
    if (log.getEndOffset() < endOffset) {
      Records cached =
          source.log.readCached(log.getEndOffset(), endOffset, Integer.MAX_VALUE, true);
      tail = Objects.requireNonNullElse(cached, Records.EMPTY).toBuffer();
      if (!tail.hasRemaining() || RecordBatch.split(tail).getLast().endOffset() != endOffset) {
        return false;
      }
    }
    // The tail or the high watermark can make a recovery choose this log, so they come last.
    long startOffset = source.log.getStartOffset();
    deletePrefix(startOffset, source.encodeStateBefore(startOffset));
    appendCopy(startOffset, tail);
    // The first batch of the tail can start below startOffset.
    log.deletePrefix(startOffset);
    log.setHighWatermark(source.log.getHighWatermark());
    source.replaceStrayCopy(null);
    discardedLogs.addAll(source.discardedLogs);
    source.discardedLogs.clear();
    // The source keeps a state that matches its own end, in case a crash leaves it as the longer
    // copy.
    producers = source.producers;
    source.producers = new ProducerStates(new MemoryPool(Long.MAX_VALUE));
    ProducerSnapshots.decode(
        ByteBuffer.wrap(ProducerSnapshots.encode(producers, endOffset)),
        endOffset,
        source.producers);
    return true;
  }

  public long getProducerBytes() {
    return producers.getSizeBytes();
  }

  public ProducerStates getProducers() {
    return producers;
  }

  public long getLastStableOffset() {
    return Math.max(
        log.getStartOffset(),
        producers.getTransactions().advanceFirstUnstableOffset(log.getHighWatermark()));
  }

  public BatchChecksummer getChecksummer() {
    return Objects.requireNonNull(checksummer, "The log is not attached to a replica");
  }

  void attach(PartitionReplica lock, Runnable durabilityListener) {
    log.setDurabilityListener(durabilityListener);
    checksummer = new BatchChecksummer(this, lock);
    log.setSequenceRunSupplier(() -> {
      getChecksummer().prepareCompaction();
      synchronized (lock) {
        return producers.getSequenceRuns();
      }
    });
    log.setTransactionOutcomesSupplier(() -> {
      synchronized (lock) {
        return new TransactionOutcomes(
            getLastStableOffset(), producers.getTransactions().getAborted());
      }
    });
    log.setStateSupplier(() -> {
      synchronized (lock) {
        return new StateSnapshot(
            log.getEndOffset(), ProducerSnapshots.encode(producers, log.getEndOffset()));
      }
    });
  }

  public void append(RecordBatch batch, long highWatermark, long wallClockMs) {
    long startOffset = log.getStartOffset();
    if (startOffset > 0 && startOffset == log.getEndOffset()) {
      // If the directory is lost, the write-ahead log restores this log as intact, so it needs the
      // state too.
      byte[] state = encodeStateBefore(startOffset);
      synchronized (log) {
        log.getStartState().saveState(startOffset, state);
        log.append(batch.toBuffer());
      }
    } else {
      log.append(batch.toBuffer());
    }
    lacksStartState = false;
    producers.add(batch, highWatermark, wallClockMs);
  }

  /**
   * Returns what a follower that restarts at {@code startOffset} cannot learn from the log: the
   * producer state of the deleted records, as the value of one record. It accompanies
   * OFFSET_OUT_OF_RANGE, with which other implementations ignore records.
   */
  Records encodeDeletedProducers(long startOffset) {
    return ProducerSnapshots.wrapState(encodeStateBefore(startOffset));
  }

  /** Adds another replica's producer state at {@code offset}, which is in {@code batches}. */
  void mergeProducers(List<RecordBatch> batches, long offset) {
    mergeProducers(
        ProducerSnapshots.unwrapState(batches, offset, ProducerSnapshots.createStartStatePool()));
  }

  private void mergeProducers(ProducerStates other) {
    producers.mergeFrom(other, log.getStartOffset());
    byte[] startState = encodeStateBefore(log.getStartOffset());
    synchronized (log) {
      log.getStartState().saveState(log.getStartOffset(), startState);
    }
    log.getRecoveryFiles().markStateOutdated();
  }

  /** Saves the state of the deleted records again, after it has changed. */
  void saveStartState() {
    byte[] startState = encodeStateBefore(log.getStartOffset());
    synchronized (log) {
      log.getStartState().saveState(log.getStartOffset(), startState);
    }
  }

  public void advanceStartOffset(long offset, Executor diskExecutor) {
    if (offset > log.getStartOffset()) {
      getChecksummer().prepareDeletion(offset, diskExecutor);
      deletePrefix(offset, encodeStateBefore(offset));
    }
  }

  private void deletePrefix(long offset, byte[] state) {
    synchronized (log) {
      log.getStartState().saveState(offset, state);
      log.deletePrefix(offset);
    }
  }

  private byte[] encodeStateBefore(long offset) {
    return ProducerSnapshots.encodeStartState(
        producers.copyBefore(offset, ProducerSnapshots.createStartStatePool()), offset);
  }

  /** Returns a follower's request for what follows the log end. */
  FetchRequest.Partition getFetchPosition(int leaderEpoch, int maxBytes) {
    return new FetchRequest.Partition(
        log.getPartition(),
        leaderEpoch,
        log.getEndOffset(),
        // An epoch that the leader does not know gets OFFSET_OUT_OF_RANGE, with that state.
        lacksStartState || startStateEpoch == leaderEpoch
            ? Integer.MAX_VALUE
            : log.getEpochs().getLastEpoch(),
        log.getStartOffset(),
        maxBytes,
        Uuid.ZERO,
        // The leader then verifies that it has the last record, which compaction could hide.
        matchedEpoch != leaderEpoch
                && log.getPolicy().compacts()
                && !hasCommittedRecords(log.getEndOffset() - 1)
            ? log.getHighWatermark()
            : Long.MAX_VALUE);
  }

  /** Applies a leader's answer to a fetch at the log end. */
  public FetchOutcome applyFetch(
      FetchResponse.Partition response,
      List<RecordBatch> batches,
      int leaderId,
      int leaderEpoch,
      LocalBroker broker) {
    if (mayHaveLostPrefix(response, leaderEpoch)
        && !saveCommittedRecords(
            log.getStartOffset(), "its leader starts later, but cleanup.policy deletes nothing")) {
      return new FetchOutcome.Unapplied(
          "the records below its start offset are being saved as a stray");
    }
    if (response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()) {
      return FetchOutcome.of(
          restartAtLeaderStart(
              response.logStartOffset(), batches, leaderEpoch, broker.isStockBroker(leaderId)),
          "its OFFSET_OUT_OF_RANGE has no start offset above the log end");
    }
    if (response.errorCode() != ErrorCode.NONE.code()) {
      return FetchOutcome.ofError(response.errorCode());
    }
    if (response.divergingEpoch().endOffset() >= 0) {
      // The response's high watermark describes the leader's records, not the diverged ones here.
      return FetchOutcome.of(
          truncate(response.divergingEpoch(), broker), "a truncation waits for the disk");
    }
    if (isUnverifiable(response.logStartOffset(), leaderEpoch)) {
      startStateEpoch = leaderEpoch;
      return new FetchOutcome.Unapplied("the log cannot be compared, and needs its producer state");
    }
    matchedEpoch = leaderEpoch;
    updateCopy(leaderId, leaderEpoch, broker);
    return appendBatches(response, batches, leaderId, leaderEpoch, broker);
  }

  private void updateCopy(int leaderId, int leaderEpoch, LocalBroker broker) {
    long nowMs = broker.getScheduler().getNowMs();
    if (log.getStartOffset() == log.getEndOffset()) {
      logCopy.start(leaderEpoch, nowMs);
    } else if (log.getPolicy().compacts()
        && broker.isStockBroker(leaderId)
        && logCopy.expireIfOlder(log.getPolicy().deleteRetentionMs(), nowMs)) {
      LOG.warn(
          "The copy of {} from stock broker {} has outlasted delete.retention.ms={}, and restarts at its next gap. If that repeats, raise the value or the throttle",
          this,
          leaderId,
          log.getPolicy().deleteRetentionMs());
    }
  }

  private FetchOutcome appendBatches(
      FetchResponse.Partition response,
      List<RecordBatch> batches,
      int leaderId,
      int leaderEpoch,
      LocalBroker broker) {
    long wallClockMs = broker.getScheduler().getWallClockMs();
    for (RecordBatch batch : batches) {
      if (batch.leaderEpoch() > leaderEpoch) {
        // The leader read these after a later election; the log before them may have changed.
        return new FetchOutcome.Unapplied("a batch is from a later leader epoch");
      }
      if (batch.leaderEpoch() < log.getEpochs().getLastEpoch()) {
        // No checksum covers the epoch, so the leader cannot see that its disk has changed it.
        return new FetchOutcome.Unapplied("the leader epoch of a batch decreases");
      }
      if (batch.baseOffset() < log.getEndOffset() && log.getStartOffset() == log.getEndOffset()) {
        // The leader's log starts inside this batch.
        restartWithProducers(batch.baseOffset());
      }
      boolean overlaps = batch.baseOffset() < log.getEndOffset();
      if (overlaps && (logCopy.hasStartedIn(leaderEpoch) || !endsWithEpochStart())) {
        return new FetchOutcome.Unapplied("a batch overlaps the log");
      }
      if (!discardedLogs.isEmpty()) {
        keepDiscardedLogs(former -> former.mayHaveOnlyCopy(batch, log.getEndOffset()));
      }
      if (overlaps
          || (FillerSegments.hasGap(log.getEndOffset(), batch)
              && !logCopy.allowsGap(log.getEndOffset(), leaderEpoch, response.highWatermark()))) {
        if (!saveLogBeforeNewCopy(batch, leaderEpoch)) {
          return new FetchOutcome.Unapplied("the log is being saved as a stray before a new copy");
        }
        LOG.info(
            "Copying {} again: its leader has compacted records after offset {}, which may have included tombstones",
            this,
            log.getEndOffset());
        if (discarded == null) {
          discarded = new DiscardedState(producers, log.getRevision());
        }
        restartWithProducers(response.logStartOffset());
        return FetchOutcome.APPLIED;
      }
      if (!hasSpace(batch)) {
        // The leader's start offset is what frees space here.
        applyLeaderOffsets(response, leaderEpoch, broker.getDiskExecutor());
        return new FetchOutcome.Unapplied("its log directory is full");
      }
      restoreProducers(batch.baseOffset());
      if (log.getStartOffset() == log.getEndOffset()) {
        producers.getTransactions().markBatchesDeleted();
      }
      if (FillerSegments.hasGap(log.getEndOffset(), batch)) {
        producers.getTransactions().removeOpenWithoutBatches();
      }
      if (batch.baseOffset() > log.getEndOffset() && broker.isStockBroker(leaderId)) {
        // Stock's compaction keeps only the last batch of each producer.
        producers.setMissing(new MissingBatches(batch.baseOffset(), wallClockMs));
      }
      append(batch, response.highWatermark(), wallClockMs);
    }
    applyLeaderOffsets(response, leaderEpoch, broker.getDiskExecutor());
    return FetchOutcome.APPLIED;
  }

  /**
   * Whether a replica may append {@code batch}. A producer's has a stricter limit on the leader.
   */
  public boolean hasSpace(RecordBatch batch) {
    FreeSpace space = store.getSpace();
    return space.allowsWrite(SpaceUse.REPLICATION)
        || batch.isControl()
        || (TopicNames.isInternal(log.getTopic()) && space.allowsWrite(SpaceUse.INTERNAL));
  }

  private void applyLeaderOffsets(
      FetchResponse.Partition response, int leaderEpoch, Executor diskExecutor) {
    logCopy.recordProgress(log.getEndOffset(), response.highWatermark());
    long highWatermark = Math.min(response.highWatermark(), log.getEndOffset());
    if (highWatermark > log.getHighWatermark()) {
      log.setHighWatermark(highWatermark);
    }
    advanceStartOffset(Math.min(response.logStartOffset(), log.getHighWatermark()), diskExecutor);
    if (!discardedLogs.isEmpty()) {
      resolveDiscardedLogs(leaderEpoch, log.getEndOffset() >= response.highWatermark());
    }
    if (strayCopy != null && !strayCopy.includesOffset(Long.MAX_VALUE)) {
      replaceStrayCopy(null);
    }
  }

  /**
   * Stock restarts without a lost first segment, at a higher start offset. Within a leader epoch,
   * only a policy that this broker has not applied yet can raise it.
   */
  private boolean mayHaveLostPrefix(FetchResponse.Partition response, int leaderEpoch) {
    return matchedEpoch != leaderEpoch
        && response.divergingEpoch().endOffset() < 0
        && response.logStartOffset() > log.getStartOffset()
        && !log.getPolicy().deletes();
  }

  /** The empty batch at an epoch's start in a gap can end inside a batch of another replica. */
  private boolean endsWithEpochStart() {
    return log.getEpochs().getEpochAt(log.getEndOffset() - 2) != log.getEpochs().getLastEpoch();
  }

  /** Returns whether the log may be discarded because of the gap in or before {@code batch}. */
  private boolean saveLogBeforeNewCopy(RecordBatch batch, int leaderEpoch) {
    // Such a filler, or any gap without compaction, shows that the leader may have lost segments.
    if (FillerSegments.replacesLostRecords(batch) || !log.getPolicy().compacts()) {
      return saveCommittedRecords(log.getStartOffset(), "its leader has a gap");
    }
    resolveDiscardedLogs(leaderEpoch, /* isCopyComplete= */ false);
    keepDiscardedLogs(former -> !hasReachedEnd(former) && !former.includesCopy(log, leaderEpoch));
    if (discardedLogs.stream().anyMatch(former -> former.includesCopy(log, leaderEpoch))
        || !hasCommittedRecords(log.getStartOffset())) {
      return true;
    }
    if (reportLackOfSpace()
        || strayCopy == null
        || !strayCopy.includesOffset(log.getStartOffset())) {
      replaceStrayCopy(store.copyToTemporaryStray(log));
    }
    StrayCopy copy = Objects.requireNonNull(strayCopy);
    if (!copy.isDurable()) {
      return false;
    }
    isWaitingForSpace = false;
    if (copy.isTemporary()) {
      discardedLogs.add(
          new DiscardedLog(
              store,
              copy,
              log.getRevision(),
              log.getEpochs(),
              producers.getTransactions().getAborted(),
              producers.getTransactions().listOpen().stream()
                  .collect(
                      Collectors.toMap(
                          PartitionTransactions.Open::producerId,
                          PartitionTransactions.Open::firstOffset)),
              leaderEpoch));
      strayCopy = null;
    }
    return true;
  }

  /** Removes a temporary stray whose log was not discarded after all. */
  private void replaceStrayCopy(@Nullable StrayCopy next) {
    if (strayCopy != null && strayCopy.isTemporary()) {
      store.removeStray(strayCopy);
    }
    strayCopy = next;
  }

  /**
   * No leader can tell its own compaction from a segment that stock lost before it, so only a
   * comparison of the records removes a stray.
   */
  private void resolveDiscardedLogs(int leaderEpoch, boolean isCopyComplete) {
    keepDiscardedLogs(former -> hasReachedEnd(former) && !former.matchesHistory(log, leaderEpoch));
    if (isCopyComplete) {
      discardedLogs.stream()
          .filter(this::hasReachedEnd)
          .forEach(former -> former.startComparison(log));
      discardedLogs.removeIf(this::hasReachedEnd);
    }
  }

  private boolean hasReachedEnd(DiscardedLog former) {
    return log.getEndOffset() >= former.end().endOffset();
  }

  private void keepDiscardedLogs(Predicate<DiscardedLog> filter) {
    discardedLogs.stream()
        .filter(filter)
        .forEach(former -> former.store().keepStray(former.stray()));
    discardedLogs.removeIf(filter);
  }

  /**
   * Returns whether the leader has deleted all that it could compare with this log. The producer
   * state may then describe records that the leader never had.
   */
  private boolean isUnverifiable(long leaderStartOffset, int leaderEpoch) {
    return matchedEpoch != leaderEpoch
        && log.getEpochs().getLastEpoch() != leaderEpoch
        && log.getStartOffset() < log.getEndOffset()
        && log.getEndOffset() <= leaderStartOffset;
  }

  /**
   * Handles OFFSET_OUT_OF_RANGE. {@code batches} hold the producer state at {@code startOffset}.
   */
  private boolean restartAtLeaderStart(
      long startOffset, List<RecordBatch> batches, int leaderEpoch, boolean isLeaderStock) {
    boolean isEmpty = log.getStartOffset() == log.getEndOffset();
    boolean isRequested = startStateEpoch == leaderEpoch && startOffset == log.getEndOffset();
    if (startOffset < 0) {
      // A stock leader can deny the lookup, which must not stop the replication of an intact log.
      lacksStartState &= !isLeaderStock || log.hasMissingRecords();
      return false;
    }
    startStateEpoch = EpochCache.NO_EPOCH;
    boolean keepsLog =
        lacksStartState
            && startOffset <= log.getEndOffset()
            && !(isEmpty && log.hasMissingRecords());
    lacksStartState = false;
    if (keepsLog) {
      // A restart could lower the end offset, and would drop the epoch of the last record.
      if (startOffset >= log.getStartOffset()) {
        mergeProducers(
            ProducerSnapshots.unwrapState(
                    batches, startOffset, ProducerSnapshots.createStartStatePool())
                .copyBefore(log.getStartOffset(), ProducerSnapshots.createStartStatePool()));
      }
      return false;
    }
    if (!isEmpty && !isRequested && startOffset <= log.getEndOffset()) {
      return false;
    }
    discarded = null;
    ProducerStates previous = producers;
    clearProducers();
    producers = ProducerSnapshots.unwrapState(batches, startOffset, producerPool);
    if (isRequested && (isLeaderStock || batches.isEmpty())) {
      // A stock leader's description has no batches.
      ProducerStates committed =
          previous.copyBefore(log.getHighWatermark(), ProducerSnapshots.createStartStatePool());
      // The leader's records after that offset can have ended any transaction.
      committed.setTransactions(new PartitionTransactions());
      committed.setMissing(producers.getMissing());
      if (isLeaderStock) {
        // It may describe nothing, and have stored the later batches of this log or other ones.
        committed.addExpired(previous.encodeUnverified());
      }
      producers.mergeFrom(committed, startOffset);
    }
    restartAt(startOffset);
    return true;
  }

  /**
   * Continues with the discarded producers once the copy has reached their offset. Stock's
   * compaction keeps only the last batch of each.
   */
  private void restoreProducers(long nextOffset) {
    if (discarded == null || nextOffset < discarded.end.endOffset()) {
      return;
    }
    if (log.getEndOffset() <= discarded.end.endOffset()
        && log.getEpochs().getLastEpoch() == discarded.end.lastEpoch()) {
      PartitionTransactions transactions = producers.getTransactions();
      clearProducers();
      producers = discarded.producers;
      producerPool.forceReserve(producers.getSizeBytes() + producers.recountTransactionBytes());
      producers.setTransactions(transactions);
    }
    discarded = null;
  }

  /** Returns false if segments must first be read, so that the fetch is repeated. */
  private boolean truncate(FetchResponse.DivergingEpoch leaderEnd, LocalBroker broker) {
    long previousEndOffset = log.getEndOffset();
    long offset =
        log.getEpochs()
            .findEnd(leaderEnd.epoch(), previousEndOffset)
            .map(end ->
                end.epoch() == leaderEnd.epoch()
                    ? Math.min(end.endOffset(), leaderEnd.endOffset())
                    : end.endOffset())
            .orElse(leaderEnd.endOffset());
    if (!saveCommittedRecords(offset, "its leader lacks them")) {
      return false;
    }
    discarded = null;
    boolean keepsRecords = offset > log.getStartOffset();
    if (keepsRecords && !tryTruncate(offset, broker.getDiskExecutor())) {
      return false;
    }
    if (!keepsRecords) {
      if (offset == log.getStartOffset()) {
        restartWithProducers(offset);
      } else {
        clearProducers();
        producers.setMissing(new MissingBatches(offset, broker.getScheduler().getWallClockMs()));
        restartAt(offset);
      }
      return true;
    }
    long endOffset = log.getEndOffset();
    log.setHighWatermark(Math.min(log.getHighWatermark(), endOffset));
    producers.truncate(endOffset);
    LOG.info(
        "Truncated {} from offset {} to {}: the leader's epoch {} ends at {}",
        this,
        previousEndOffset,
        endOffset,
        leaderEnd.epoch(),
        leaderEnd.endOffset());
    return true;
  }

  /**
   * Returns whether the records from {@code offset} on may be removed. If any was committed, that
   * requires a copy in a stray directory, which this starts.
   */
  private boolean saveCommittedRecords(long offset, String reason) {
    if (!hasCommittedRecords(offset)) {
      return true;
    }
    keepDiscardedLogs(_ -> true);
    if (reportLackOfSpace()
        || strayCopy == null
        || !strayCopy.includesOffset(offset)
        || strayCopy.isTemporary()) {
      replaceStrayCopy(store.copyToStray(log, offset, reason));
    }
    boolean isDurable = Objects.requireNonNull(strayCopy).isDurable();
    isWaitingForSpace &= !isDurable;
    return isDurable;
  }

  /** Returns whether the last stray copy did not fit, and logs that once. */
  private boolean reportLackOfSpace() {
    boolean lacksSpace = strayCopy != null && strayCopy.lacksSpace();
    if (lacksSpace && !isWaitingForSpace) {
      isWaitingForSpace = true;
      LOG.error(
          "{} is not replicated until a stray of up to {} bytes fits on its volume. Free space, or stop the broker and move the directory out of log.dirs",
          log.getDirectory(),
          log.getSizeBytes());
    }
    return lacksSpace;
  }

  private boolean hasCommittedRecords(long offset) {
    long committedOffset =
        log.getOrigin() == LogOrigin.ADOPTED ? log.getEndOffset() : log.getHighWatermark();
    return Math.max(offset, log.getStartOffset()) < committedOffset;
  }

  private boolean tryTruncate(long offset, Executor diskExecutor) {
    PartitionTransactions transactions = producers.getTransactions();
    if (!transactions.canTruncate(offset)) {
      if (rebuild == null || !rebuild.isValidFor(offset)) {
        rebuild = new TransactionRebuild(log, offset);
        rebuild.start(diskExecutor);
      }
      transactions = rebuild.getResult();
    }
    if (transactions == null || !log.tryTruncate(offset)) {
      return false;
    }
    if (transactions != producers.getTransactions()) {
      // A rebuild finds no transaction in deleted records.
      transactions.addOpen(
          producers.getTransactions().listOpenAt(offset).stream()
              .filter(open -> open.firstOffset() < log.getStartOffset())
              .toList());
    }
    rebuild = null;
    producers.setTransactions(transactions);
    return true;
  }

  /** Restarts at an {@code offset} up to which this log has matched the leader's. */
  private void restartWithProducers(long offset) {
    ProducerStates previous = producers;
    clearProducers();
    producers = previous.copyBefore(offset, producerPool);
    restartAt(offset);
  }

  /** Requires that {@code producers} is the state at {@code offset}. */
  private void restartAt(long offset) {
    LOG.info(
        "Restarting {} at offset {} to match its leader; it held offsets {} to {}",
        this,
        offset,
        log.getStartOffset(),
        log.getEndOffset());
    byte[] state = encodeStateBefore(offset);
    synchronized (log) {
      log.getStartState().saveState(offset, state);
      log.restartAt(offset);
    }
    log.setHighWatermark(offset);
    rebuild = null;
  }

  private void clearProducers() {
    producerPool.release(producers.getSizeBytes() + producers.recountTransactionBytes());
    producers = new ProducerStates(producerPool);
  }
}
