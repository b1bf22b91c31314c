package io.towline.broker.partition.follower;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.LogCopy;
import io.towline.broker.partition.ReplicaLog;
import io.towline.broker.producer.MissingBatches;
import io.towline.broker.producer.PartitionTransactions;
import io.towline.broker.producer.ProducerRecovery;
import io.towline.broker.producer.ProducerSnapshots;
import io.towline.broker.producer.ProducerStates;
import io.towline.broker.producer.TransactionRebuild;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.stock.StockProducers;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rules by which a follower applies its leader's responses to one {@link ReplicaLog}. The
 * replica's lock guards it.
 */
public final class LogReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(LogReplicator.class);

  /** The producers of a log that was discarded for a new copy, and where that log ended. */
  private record DiscardedState(ProducerStates producers, Revision end) {}

  private final ReplicaLog replicaLog;
  private final PartitionLog log;
  private final LogStrays strays;
  private final LogCopy logCopy = new LogCopy();

  private FollowerState state = new FollowerState.Verifying(EpochCache.NO_EPOCH);
  private @Nullable TransactionRebuild rebuild;
  private @Nullable DiscardedState discarded;

  public LogReplicator(ReplicaLog replicaLog, LogStrays strays) {
    this.replicaLog = replicaLog;
    this.strays = strays;
    log = replicaLog.get();
  }

  public boolean isCopyRunningIn(int leaderEpoch) {
    return logCopy.isRunning() && logCopy.hasStartedIn(leaderEpoch);
  }

  /** Returns a follower's request for what follows the log end. */
  public FetchRequest.Partition getFetchPosition(int leaderEpoch, int maxBytes) {
    return new FetchRequest.Partition(
        log.getPartition(),
        leaderEpoch,
        log.getEndOffset(),
        // An epoch that the leader does not know gets OFFSET_OUT_OF_RANGE, with that state.
        replicaLog.lacksStartState() || isLoadingStartState(leaderEpoch)
            ? Integer.MAX_VALUE
            : log.getEpochHistory().getLastEpoch(),
        log.getLogStartOffset(),
        // A full directory fetches only for the leader's start offset, and for markers.
        replicaLog.hasSpaceForRecords() ? maxBytes : 1,
        Uuid.ZERO,
        // The leader then verifies that it has the last record, which compaction could hide.
        !isReplicating(leaderEpoch)
                && log.getPolicy().compacts()
                && !strays.hasCommittedRecords(log.getEndOffset() - 1)
            ? log.getHighWatermark()
            : Long.MAX_VALUE);
  }

  /** Applies a leader's answer to a fetch at the log end. */
  FetchOutcome applyFetch(
      FetchResponse.Partition response,
      List<RecordBatch> batches,
      int leaderId,
      int leaderEpoch,
      LocalBroker broker) {
    if (mayHaveLostPrefix(response, leaderEpoch)
        && !strays.saveCommittedRecords(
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
      state = new FollowerState.LoadingStartState(leaderEpoch);
      return new FetchOutcome.Unapplied("the log cannot be compared, and needs its producer state");
    }
    if (!isReplicating(leaderEpoch)) {
      state = new FollowerState.Replicating(leaderEpoch);
    }
    if (log.getMatchedEpoch().getValue().epoch() != leaderEpoch) {
      log.getMatchedEpoch()
          .saveValue(
              broker.isStockBroker(leaderId)
                  ? MatchedEpoch.UNKNOWN
                  : new MatchedEpoch(leaderEpoch, /* isLeader= */ false));
    }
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
          replicaLog,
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
      strays.checkBatch(batch);
      if (overlaps
          || (FillerBatches.hasGap(log.getEndOffset(), batch)
              && !logCopy.allowsGap(log.getEndOffset(), leaderEpoch, response.highWatermark()))) {
        if (!strays.saveLogBeforeNewCopy(batch, leaderEpoch, getProducers().getTransactions())) {
          return new FetchOutcome.Unapplied("the log is being saved as a stray before a new copy");
        }
        LOG.info(
            "Copying {} again: its leader has compacted records after offset {}, which may have included tombstones",
            replicaLog,
            log.getEndOffset());
        if (discarded == null) {
          discarded = new DiscardedState(getProducers(), log.getRevision());
        }
        restartWithProducers(response.logStartOffset());
        return FetchOutcome.APPLIED;
      }
      if (!replicaLog.hasSpace(batch)) {
        // The leader's start offset is what frees space here.
        applyLeaderOffsets(response, leaderEpoch);
        return new FetchOutcome.Unapplied("its log directory is full");
      }
      restoreProducers(batch.baseOffset());
      if (log.getStartOffset() == log.getEndOffset()) {
        getProducers().getTransactions().markBatchesDeleted();
      }
      if (FillerBatches.hasGap(log.getEndOffset(), batch)) {
        getProducers().getTransactions().removeOpenWithoutBatches();
      }
      if (batch.baseOffset() > log.getEndOffset() && broker.isStockBroker(leaderId)) {
        // Stock's compaction keeps only the last batch of each producer.
        getProducers().setMissing(new MissingBatches(batch.baseOffset(), wallClockMs));
      }
      replicaLog.append(batch, response.highWatermark(), wallClockMs);
    }
    applyLeaderOffsets(response, leaderEpoch);
    return FetchOutcome.APPLIED;
  }

  private void applyLeaderOffsets(FetchResponse.Partition response, int leaderEpoch) {
    logCopy.recordProgress(log.getEndOffset(), response.highWatermark());
    long highWatermark = Math.min(response.highWatermark(), log.getEndOffset());
    if (highWatermark > log.getHighWatermark()) {
      log.setHighWatermark(highWatermark);
    }
    replicaLog.advanceStartOffset(Math.min(response.logStartOffset(), log.getHighWatermark()));
    strays.recordProgress(leaderEpoch, response.highWatermark());
  }

  /**
   * Stock restarts without a lost first segment, at a higher start offset. Within a leader epoch,
   * only a policy that this broker has not applied yet can raise it.
   */
  private boolean mayHaveLostPrefix(FetchResponse.Partition response, int leaderEpoch) {
    return !isReplicating(leaderEpoch)
        && response.divergingEpoch().endOffset() < 0
        && response.logStartOffset() > log.getLogStartOffset()
        && !log.getPolicy().deletes();
  }

  /** The empty batch at an epoch's start in a gap can end inside a batch of another replica. */
  private boolean endsWithEpochStart() {
    return log.getEpochs().getEpochAt(log.getEndOffset() - 2) != log.getEpochs().getLastEpoch();
  }

  /**
   * Returns whether the leader has deleted all that it could compare with this log. The producer
   * state may then describe records that the leader never had.
   */
  private boolean isUnverifiable(long leaderStartOffset, int leaderEpoch) {
    return !isReplicating(leaderEpoch)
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
    boolean isRequested = isLoadingStartState(leaderEpoch) && startOffset == log.getEndOffset();
    if (startOffset < 0) {
      // A stock leader can deny the lookup, which must not stop the replication of an intact log.
      if (isLeaderStock && !log.hasMissingRecords()) {
        replicaLog.markStartStateResolved();
      }
      return false;
    }
    if (isLoadingStartState(leaderEpoch)) {
      state = new FollowerState.Verifying(leaderEpoch);
    }
    boolean keepsLog =
        replicaLog.lacksStartState()
            && startOffset <= log.getEndOffset()
            && !(isEmpty && log.hasMissingRecords());
    replicaLog.markStartStateResolved();
    if (keepsLog) {
      // A restart could lower the end offset, and would drop the epoch of the last record.
      if (startOffset >= log.getStartOffset()) {
        replicaLog.mergeProducers(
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
    ProducerStates previous = getProducers();
    replicaLog.replaceProducers(pool -> ProducerSnapshots.unwrapState(batches, startOffset, pool));
    if (isRequested && (isLeaderStock || batches.isEmpty())) {
      // A stock leader's description has no batches.
      ProducerStates committed =
          previous.copyBefore(log.getHighWatermark(), ProducerSnapshots.createStartStatePool());
      // The leader's records after that offset can have ended any transaction.
      committed.setTransactions(new PartitionTransactions());
      committed.setMissing(getProducers().getMissing());
      if (isLeaderStock) {
        // It may describe nothing, and have stored the later batches of this log or other ones.
        committed.addExpired(previous.encodeUnverified());
      }
      getProducers().mergeFrom(committed, startOffset);
    }
    restartAt(startOffset);
    log.getRemotePrefix().savePrefix(RemotePrefix.NONE);
    return true;
  }

  /**
   * Discards the log, which ends inside {@code prefix}, and continues after that with {@code
   * producers}.
   */
  public void restartAfterPrefix(
      RemotePrefix prefix, List<StockProducers.Producer> producers, long wallClockMs) {
    LOG.info(
        "Restarting {} at offset {}: the remote store has the records from offset {} on",
        replicaLog,
        prefix.endOffset(),
        prefix.startOffset());
    discarded = null;
    rebuild = null;
    state = new FollowerState.Verifying(EpochCache.NO_EPOCH);
    replicaLog.markStartStateResolved();
    replicaLog.replaceProducers(
        pool -> ProducerRecovery.convertSnapshot(producers, prefix.endOffset(), wallClockMs, pool));
    replicaLog.restartAt(prefix.endOffset(), prefix);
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
      PartitionTransactions transactions = getProducers().getTransactions();
      ProducerStates restored = discarded.producers;
      replicaLog.replaceProducers(pool -> {
        pool.forceReserve(restored.getSizeBytes() + restored.recountTransactionBytes());
        return restored;
      });
      getProducers().setTransactions(transactions);
    }
    discarded = null;
  }

  /** Returns false if segments must first be read, so that the fetch is repeated. */
  private boolean truncate(FetchResponse.DivergingEpoch leaderEnd, LocalBroker broker) {
    long previousEndOffset = log.getEndOffset();
    long offset =
        log.getEpochHistory()
            .findEnd(leaderEnd.epoch(), previousEndOffset)
            .map(end ->
                end.epoch() == leaderEnd.epoch()
                    ? Math.min(end.endOffset(), leaderEnd.endOffset())
                    : end.endOffset())
            .orElse(leaderEnd.endOffset());
    if (!strays.saveCommittedRecords(offset, "its leader lacks them")) {
      return false;
    }
    discarded = null;
    boolean keepsRecords = offset > log.getStartOffset();
    if (keepsRecords
        && !tryTruncate(offset, broker.getDiskExecutor().getExecutor(replicaLog.getStore()))) {
      return false;
    }
    if (!keepsRecords) {
      if (offset == log.getStartOffset()) {
        restartWithProducers(offset);
      } else {
        replicaLog.replaceProducers(ProducerStates::new);
        getProducers()
            .setMissing(new MissingBatches(offset, broker.getScheduler().getWallClockMs()));
        restartAt(offset);
      }
      return true;
    }
    long endOffset = log.getEndOffset();
    log.setHighWatermark(Math.min(log.getHighWatermark(), endOffset));
    getProducers().truncate(endOffset);
    LOG.info(
        "Truncated {} from offset {} to {}: the leader's epoch {} ends at {}",
        replicaLog,
        previousEndOffset,
        endOffset,
        leaderEnd.epoch(),
        leaderEnd.endOffset());
    return true;
  }

  private boolean tryTruncate(long offset, Executor diskExecutor) {
    PartitionTransactions transactions = getProducers().getTransactions();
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
    if (transactions != getProducers().getTransactions()) {
      // A rebuild finds no transaction in deleted records.
      transactions.addOpen(
          getProducers().getTransactions().listOpenAt(offset).stream()
              .filter(open -> open.firstOffset() < log.getStartOffset())
              .toList());
    }
    rebuild = null;
    getProducers().setTransactions(transactions);
    return true;
  }

  /** Restarts at an {@code offset} up to which this log has matched the leader's. */
  private void restartWithProducers(long offset) {
    ProducerStates previous = getProducers();
    replicaLog.replaceProducers(pool -> previous.copyBefore(offset, pool));
    restartAt(offset);
  }

  /** Requires that {@code producers} is the state at {@code offset}. */
  private void restartAt(long offset) {
    LOG.info(
        "Restarting {} at offset {} to match its leader; it held offsets {} to {}",
        replicaLog,
        offset,
        log.getStartOffset(),
        log.getEndOffset());
    // A truncation keeps the remote records below it.
    replicaLog.restartAt(
        offset,
        offset <= log.getStartOffset() ? log.getRemotePrefix().getPrefix() : RemotePrefix.NONE);
    rebuild = null;
  }

  private boolean isReplicating(int leaderEpoch) {
    return state.selectEpoch(leaderEpoch) instanceof FollowerState.Replicating;
  }

  private boolean isLoadingStartState(int leaderEpoch) {
    return state.selectEpoch(leaderEpoch) instanceof FollowerState.LoadingStartState;
  }

  private ProducerStates getProducers() {
    return replicaLog.getProducers();
  }
}
