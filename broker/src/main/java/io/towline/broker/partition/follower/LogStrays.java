package io.towline.broker.partition.follower;

import io.towline.broker.producer.PartitionTransactions;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StrayCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a follower's committed records in stray directories before it removes them, and decides
 * which of those stay. The replica's lock guards it.
 */
public final class LogStrays {
  private static final Logger LOG = LoggerFactory.getLogger(LogStrays.class);

  private final LogStore store;
  private final PartitionLog log;

  /** More than one if a leader change has restarted a copy that had passed the earlier logs. */
  private final List<DiscardedLog> discardedLogs = new ArrayList<>();

  private @Nullable StrayCopy strayCopy;
  private boolean isWaitingForSpace;

  public LogStrays(LogStore store, PartitionLog log) {
    this.store = store;
    this.log = log;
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
      discardedLogs.forEach(former -> former.store().getStrayWriter().removeStray(former.stray()));
      discardedLogs.clear();
    } else {
      keepDiscardedLogs(_ -> true);
    }
  }

  /** Takes over the former logs of {@code source}, whose replica continues on this log. */
  public void takeOver(LogStrays source) {
    source.replaceStrayCopy(null);
    discardedLogs.addAll(source.discardedLogs);
    source.discardedLogs.clear();
  }

  /** Must precede the append of the leader's {@code batch}. */
  void checkBatch(RecordBatch batch) {
    if (!discardedLogs.isEmpty()) {
      keepDiscardedLogs(former -> former.mayHaveOnlyCopy(batch, log.getEndOffset()));
    }
  }

  /** Removes or keeps the strays that the copy has passed, after a response of the leader. */
  void recordProgress(int leaderEpoch, long leaderHighWatermark) {
    if (!discardedLogs.isEmpty()) {
      resolveDiscardedLogs(leaderEpoch, log.getEndOffset() >= leaderHighWatermark);
    }
    if (strayCopy != null && !strayCopy.includesOffset(Long.MAX_VALUE)) {
      replaceStrayCopy(null);
    }
  }

  /** Returns whether the log may be discarded because of the gap in or before {@code batch}. */
  boolean saveLogBeforeNewCopy(
      RecordBatch batch, int leaderEpoch, PartitionTransactions transactions) {
    // Such a filler, or any gap without compaction, shows that the leader may have lost segments.
    if (FillerBatches.replacesLostRecords(batch) || !log.getPolicy().compacts()) {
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
      replaceStrayCopy(store.getStrayWriter().copyToTemporaryStray(log));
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
              transactions.getAborted(),
              transactions.listOpen().stream()
                  .collect(
                      Collectors.toMap(
                          PartitionTransactions.Open::producerId,
                          PartitionTransactions.Open::firstOffset)),
              leaderEpoch));
      strayCopy = null;
    }
    return true;
  }

  /**
   * Returns whether the records from {@code offset} on may be removed. If any was committed, that
   * requires a copy in a stray directory, which this starts.
   */
  boolean saveCommittedRecords(long offset, String reason) {
    if (!hasCommittedRecords(offset)) {
      return true;
    }
    keepDiscardedLogs(_ -> true);
    if (reportLackOfSpace()
        || strayCopy == null
        || !strayCopy.includesOffset(offset)
        || strayCopy.isTemporary()) {
      replaceStrayCopy(store.getStrayWriter().copyToStray(log, offset, reason));
    }
    boolean isDurable = Objects.requireNonNull(strayCopy).isDurable();
    isWaitingForSpace &= !isDurable;
    return isDurable;
  }

  boolean hasCommittedRecords(long offset) {
    long committedOffset =
        log.getOrigin() == LogOrigin.ADOPTED ? log.getEndOffset() : log.getHighWatermark();
    return Math.max(offset, log.getStartOffset()) < committedOffset;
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

  /** Removes a temporary stray whose log was not discarded after all. */
  private void replaceStrayCopy(@Nullable StrayCopy next) {
    if (strayCopy != null && strayCopy.isTemporary()) {
      store.getStrayWriter().removeStray(strayCopy);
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
        .forEach(former -> former.store().getStrayWriter().keepStray(former.stray()));
    discardedLogs.removeIf(filter);
  }
}
