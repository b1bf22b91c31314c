package io.towline.raft.disk;

import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.LeaderChangeMessage;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.core.model.Witness;
import io.towline.storage.EpochCache;
import io.towline.storage.log.Log;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Detects damage to the epochs of a log. No checksum covers a batch's epoch, and a wrong one wins
 * elections or defeats the divergence check.
 */
final class EpochAudit {
  /** The batches from {@code offset} on are unreliable. */
  record Finding(long offset, String description) {}

  private EpochAudit() {}

  /**
   * Returns the first inconsistency, or null.
   *
   * @param startEpoch the epoch of the record before the log, or -1 if it is unknown
   * @param electionEpoch the epoch in {@code quorum-state}; 0 if that file is absent
   */
  static @Nullable Finding findDamage(
      Log log, int startEpoch, int electionEpoch, @Nullable Witness witness) throws IOException {
    long previousStartOffset = log.getStartOffset();
    for (EpochCache.Entry entry : log.getEpochs().truncateFromEnd(log.getEndOffset()).entries()) {
      long offset = Math.max(entry.startOffset(), log.getStartOffset());
      int maxEpoch = electionEpoch == 0 ? Integer.MAX_VALUE : electionEpoch;
      if (witness != null && offset < witness.logEnd().endOffset()) {
        maxEpoch = witness.logEnd().epoch();
      }
      if (entry.epoch() > maxEpoch) {
        return new Finding(
            offset,
            "the batch at offset %d has epoch %d, expected at most %d"
                .formatted(offset, entry.epoch(), maxEpoch));
      }
      boolean isContinuation =
          offset == log.getStartOffset() && (startEpoch < 0 || startEpoch == entry.epoch());
      // Either this batch's epoch is wrong, or that of the LeaderChange record before it.
      if (!isContinuation
          && offset < log.getEndOffset()
          && !RecordBatch.wrap(log.read(offset, log.getEndOffset(), 0, true)).isControl()) {
        return new Finding(
            previousStartOffset,
            "epoch %d begins at offset %d without a LeaderChange record"
                .formatted(entry.epoch(), offset));
      }
      previousStartOffset = offset;
    }
    return findLoweredLastEpoch(log, startEpoch);
  }

  /** Finds a final LeaderChange record that has the epoch of the record before it. */
  private static @Nullable Finding findLoweredLastEpoch(Log log, int startEpoch)
      throws IOException {
    if (log.getEndOffset() == log.getStartOffset()) {
      return null;
    }
    RecordBatch last =
        RecordBatch.wrap(log.read(log.getEndOffset() - 1, log.getEndOffset(), 0, true));
    long offset = last.baseOffset();
    int previousEpoch =
        offset > log.getStartOffset() ? log.getEpochs().getEpochAt(offset - 1) : startEpoch;
    // The record of a forced recovery, which lists one voter, ends its epoch.
    boolean isDamaged =
        last.isControl()
            && last.leaderEpoch() == previousEpoch
            && ControlRecords.readBatch(last).stream()
                .anyMatch(record ->
                    record instanceof LeaderChangeMessage change && change.voters().size() > 1);
    return isDamaged
        ? new Finding(
            offset,
            "the LeaderChange record at offset %d continues epoch %d"
                .formatted(offset, previousEpoch))
        : null;
  }
}
