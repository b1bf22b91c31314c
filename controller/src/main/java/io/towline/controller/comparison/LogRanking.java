package io.towline.controller.comparison;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.raft.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the latest of several logs: the longest of the highest epoch, unless it lacks records of
 * an earlier log that may be committed. That exception exists because a partition leader can commit
 * its predecessors' records without writing one in its own epoch. See
 * journal/decisions/controller/log-comparison.md.
 */
final class LogRanking {
  private enum Comparison {
    SUPERSEDES,
    LACKS_RECORDS,
    UNKNOWN
  }

  /** One disk may have lost records, so two complete replicas include an intact one. */
  static final int MIN_COMPLETE_REPLICA_COUNT = 2;

  static final long NO_DIVERGENCE = -1;

  private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  private final List<LogProbe> probes;
  private final int[] completeIds;
  private final int lastCommitEpoch;
  private final boolean isUnclean;
  private long divergenceOffset = NO_DIVERGENCE;

  /**
   * Ranks {@code probes}, whose ends are known.
   *
   * @param completeIds the brokers that have every committed record, unless their disk lost some
   * @param lastCommitEpoch no leader of a later epoch has committed a record
   * @param isUnclean whether to choose between diverged logs of which either may be the committed
   *     one
   */
  LogRanking(List<LogProbe> probes, int[] completeIds, int lastCommitEpoch, boolean isUnclean) {
    this.lastCommitEpoch = lastCommitEpoch;
    this.probes = probes;
    this.completeIds = completeIds;
    this.isUnclean = isUnclean;
  }

  /**
   * Returns the broker of the latest log, or -1 if there is no probe, one needs a further answer,
   * or the answers do not decide. Among equal logs the first wins.
   */
  int findLatestLog() {
    LogProbe latest = findLatestProbe(probes);
    if (latest != null) {
      latest = replaceIfDeletionMissed(latest);
    }
    if (latest != null && latest.lacksSegments) {
      List<LogProbe> substitutes = listSubstitutes(latest);
      if (!substitutes.isEmpty()) {
        latest = findLatestProbe(substitutes);
      }
    }
    return latest == null ? Partition.NO_LEADER : latest.brokerId;
  }

  /**
   * Returns the first offset of two diverged tails that {@link #findLatestLog} could not choose
   * between, or {@code NO_DIVERGENCE}.
   */
  long getDivergenceOffset() {
    return divergenceOffset;
  }

  /**
   * Returns {@code latest}, unless it may have missed a DeleteRecords. Then the replicas that
   * stayed in the ISR longer decide, and the result is null if they may all have lost a committed
   * record.
   */
  private @Nullable LogProbe replaceIfDeletionMissed(LogProbe latest) {
    // A stock follower applies retention itself, and can lose a committed tail in a power loss.
    if (isComplete(latest)
        || probes.stream()
            .filter(probe -> probe.isDurable && getIsrRank(probe) >= getIsrRank(latest))
            .noneMatch(probe ->
                probe.startOffset > latest.startOffset
                    && probe.getEnd().endOffset() >= latest.getHighWatermark())) {
      return latest;
    }
    LogProbe replacement = findCommittedReplacement(latest);
    if (replacement != null) {
      return replaceIfDeletionMissed(replacement);
    }
    List<LogProbe> successors =
        probes.stream().filter(probe -> getIsrRank(probe) > getIsrRank(latest)).toList();
    List<LogProbe> durable = successors.stream().filter(probe -> probe.isDurable).toList();
    boolean hasSyncedCopy =
        durable.size() >= MIN_COMPLETE_REPLICA_COUNT || durable.stream().anyMatch(this::isComplete);
    if (successors.stream().anyMatch(this::isComplete)
        && (isUnclean || (hasSyncedCopy && successors.size() >= MIN_COMPLETE_REPLICA_COUNT))) {
      LogProbe successor = findLatestProbe(successors);
      return successor == null ? null : replaceIfDeletionMissed(successor);
    }
    // A log that lacks segments does not report its start offset.
    return isUnclean || latest.lacksSegments ? latest : null;
  }

  /**
   * Returns a log that starts after {@code latest}, and that has every committed record according
   * to the matched epochs, or null.
   */
  private @Nullable LogProbe findCommittedReplacement(LogProbe latest) {
    return probes.stream()
        .filter(probe -> probe.startOffset > latest.startOffset && probe.matchedEpoch.isKnown())
        .sorted(Comparator.comparing(LogProbe::getEnd).reversed())
        .filter(candidate -> probes.stream().allMatch(other -> isSupersededBy(other, candidate)))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether every record that {@code log} has beyond {@code other} is uncommitted. */
  private boolean isSupersededBy(LogProbe log, LogProbe other) {
    long offset = findCommonEnd(log, other);
    return offset != UNKNOWN_OFFSET
        && (offset >= log.getEnd().endOffset()
            || (other.matchedEpoch.epoch() > log.matchedEpoch.epoch()
                && isDiscardedByLeader(log, offset)));
  }

  /** Orders replicas by their departure from the ISR. An unknown one preceded the known ones. */
  private int getIsrRank(LogProbe probe) {
    if (isComplete(probe)) {
      return Integer.MAX_VALUE;
    }
    return probe.lastIsrEpoch == Integer.MAX_VALUE ? LogProbe.NO_EPOCH : probe.lastIsrEpoch;
  }

  /** Returns the logs that have all their segments, and the committed records of {@code latest}. */
  private List<LogProbe> listSubstitutes(LogProbe latest) {
    return probes.stream()
        .filter(probe -> !probe.lacksSegments)
        .filter(probe ->
            probe.getEnd().equals(latest.getEnd())
                || (isComplete(probe)
                    && probe.getEnd().epoch() != LogProbe.NO_EPOCH
                    && probe.getEnd().endOffset() >= latest.getHighWatermark()))
        .toList();
  }

  private @Nullable LogProbe findLatestProbe(List<LogProbe> candidates) {
    var ranked = new ArrayList<>(candidates);
    // A replica that was down during a DeleteRecords can have the same end.
    ranked.sort(
        Comparator.comparing(LogProbe::getEnd)
            .thenComparingLong(probe -> probe.startOffset)
            .reversed());
    for (int index = 0; index < ranked.size(); index++) {
      Comparison comparison = Comparison.SUPERSEDES;
      for (int next = index + 1;
          next < ranked.size() && comparison == Comparison.SUPERSEDES;
          next++) {
        comparison = compareLogs(ranked.get(index), ranked.get(next));
      }
      if (comparison != Comparison.LACKS_RECORDS) {
        return comparison == Comparison.SUPERSEDES ? ranked.get(index) : null;
      }
    }
    return null;
  }

  private Comparison compareLogs(LogProbe later, LogProbe earlier) {
    long earlierEndOffset = earlier.getEnd().endOffset();
    if (later.getHighWatermark() >= earlierEndOffset) {
      // An emptied log has no epoch, so it is ranked after one with the same end.
      boolean isDeleted =
          earlier.startOffset > later.startOffset
              && earlier.startOffset >= later.getEnd().endOffset();
      return isDeleted ? Comparison.LACKS_RECORDS : Comparison.SUPERSEDES;
    }
    if (earlier.getEnd().epoch() == LogProbe.NO_EPOCH && !earlier.lacksSegments) {
      return compareWithEmptiedLog(later, earlier);
    }
    long commonEndOffset = findCommonEnd(later, earlier);
    if (commonEndOffset == UNKNOWN_OFFSET) {
      return Comparison.UNKNOWN;
    }
    // If the logs differ from commonEndOffset on, at most one has committed records there.
    if (commonEndOffset >= earlierEndOffset || findCommittedEnd(later) > commonEndOffset) {
      return Comparison.SUPERSEDES;
    }
    if (findCommittedEnd(earlier) > commonEndOffset) {
      return Comparison.LACKS_RECORDS;
    }
    // Only a leader after the later log's last epoch can have committed the earlier one's tail.
    // If the earlier one had left the ISR by then, that leader's members have the tail too.
    if (later.getEnd().epoch() >= lastCommitEpoch
        || (!isComplete(earlier) && earlier.lastIsrEpoch <= later.getEnd().epoch())
        || isUncommitted(earlier, commonEndOffset)) {
      return Comparison.SUPERSEDES;
    }
    if (isUncommitted(later, commonEndOffset)) {
      return Comparison.LACKS_RECORDS;
    }
    if (!isUnclean) {
      divergenceOffset = commonEndOffset;
      return Comparison.UNKNOWN;
    }
    return isComplete(earlier) && !isComplete(later)
        ? Comparison.LACKS_RECORDS
        : Comparison.SUPERSEDES;
  }

  /**
   * Compares {@code log} with one whose deleted records reach beyond its high watermark, so that
   * {@code log} may have diverged from them.
   */
  private Comparison compareWithEmptiedLog(LogProbe log, LogProbe emptied) {
    long endOffset = emptied.getEnd().endOffset();
    if (log.getEnd().endOffset() <= endOffset) {
      return Comparison.LACKS_RECORDS;
    }
    if (log.getEnd().epoch() >= lastCommitEpoch || isCommittedPrefix(log, endOffset)) {
      return Comparison.SUPERSEDES;
    }
    if (isUncommitted(log, endOffset)) {
      return Comparison.LACKS_RECORDS;
    }
    if (log.getEnd().epoch() < emptied.deletedEpoch) {
      return Comparison.LACKS_RECORDS;
    }
    // The leader that log has matched had every record that emptied has seen committed.
    if (hasLastDeletedRecord(log, emptied)
        || (emptied.matchedEpoch.isKnown()
            && log.matchedEpoch.epoch() >= emptied.matchedEpoch.epoch())) {
      return Comparison.SUPERSEDES;
    }
    if (isComplete(log) && (isUnclean || !isComplete(emptied))) {
      return Comparison.SUPERSEDES;
    }
    return isUnclean ? Comparison.LACKS_RECORDS : Comparison.UNKNOWN;
  }

  /**
   * Returns whether the answers so far show that {@code log} has the last record of {@code
   * emptied}.
   */
  private static boolean hasLastDeletedRecord(LogProbe log, LogProbe emptied) {
    int epoch = emptied.deletedEpoch;
    if (epoch == LogProbe.NO_EPOCH || log.getEnd().epoch() < epoch) {
      return false;
    }
    LogPosition prefixEnd =
        log.getEnd().epoch() == epoch ? log.getEnd() : log.requestPrefixEnd(epoch);
    return prefixEnd != null
        && prefixEnd.epoch() == epoch
        && prefixEnd.endOffset() >= emptied.getEnd().endOffset();
  }

  /** Returns an offset below which {@code log} is committed, as deleted records are. */
  private long findCommittedEnd(LogProbe log) {
    return probes.stream()
        .filter(other -> hasLastDeletedRecord(log, other))
        .mapToLong(other -> other.getEnd().endOffset())
        .reduce(log.getHighWatermark(), Math::max);
  }

  /**
   * Returns whether another log of the same last epoch has a high watermark of at least {@code
   * endOffset}.
   */
  private boolean isCommittedPrefix(LogProbe log, long endOffset) {
    return probes.stream()
        .anyMatch(other ->
            other.getEnd().epoch() == log.getEnd().epoch()
                && other.getHighWatermark() >= endOffset);
  }

  /**
   * Returns whether the answers so far prove that the record of {@code log} at {@code offset} is
   * not committed.
   */
  private boolean isUncommitted(LogProbe log, long offset) {
    int completeCount = 0;
    for (LogProbe other : probes) {
      if (findCommonEnd(log, other) <= offset) {
        completeCount += isComplete(other) ? 1 : 0;
        if (other.getHighWatermark() > offset || completeCount == MIN_COMPLETE_REPLICA_COUNT) {
          return true;
        }
      }
    }
    return isDiscardedByLeader(log, offset);
  }

  /**
   * Returns whether a leader lacked the record of {@code log} at {@code offset}, in an epoch after
   * every one in which a replica with that record can have counted toward its commit.
   */
  private boolean isDiscardedByLeader(LogProbe log, long offset) {
    int lastHolderEpoch = LogProbe.NO_EPOCH;
    int lastDiscardEpoch = LogProbe.NO_EPOCH;
    for (LogProbe other : probes) {
      long commonEndOffset = findCommonEnd(log, other);
      MatchedEpoch matched = other.matchedEpoch;
      // A stock replica can have lost the record in a power loss.
      if (commonEndOffset == UNKNOWN_OFFSET || !other.isDurable) {
        return false;
      }
      if (commonEndOffset > offset) {
        if (!matched.isKnown()) {
          return false;
        }
        lastHolderEpoch = Math.max(lastHolderEpoch, matched.epoch());
      } else if (matched.isLeader() || other.getEnd().endOffset() > commonEndOffset) {
        // A follower that merely ends earlier may have been catching up.
        lastDiscardEpoch = Math.max(lastDiscardEpoch, matched.epoch());
      }
    }
    return lastDiscardEpoch > lastHolderEpoch;
  }

  private boolean isComplete(LogProbe probe) {
    return BrokerIds.contains(completeIds, probe.brokerId);
  }

  /** Returns the end of two logs' common prefix, or {@code UNKNOWN_OFFSET} after requesting it. */
  private static long findCommonEnd(LogProbe first, LogProbe second) {
    if (first.getEnd().epoch() < second.getEnd().epoch()) {
      return findCommonEnd(/* first= */ second, /* second= */ first);
    }
    LogPosition secondEnd = second.getEnd();
    if (secondEnd.epoch() == first.getEnd().epoch() || secondEnd.epoch() == LogProbe.NO_EPOCH) {
      return Math.min(first.getEnd().endOffset(), secondEnd.endOffset());
    }
    LogPosition firstPrefixEnd = first.requestPrefixEnd(secondEnd.epoch());
    if (firstPrefixEnd == null) {
      return UNKNOWN_OFFSET;
    }
    LogPosition secondPrefixEnd =
        firstPrefixEnd.epoch() == secondEnd.epoch()
            ? secondEnd
            : second.requestPrefixEnd(firstPrefixEnd.epoch());
    return secondPrefixEnd == null
        ? UNKNOWN_OFFSET
        : Math.min(firstPrefixEnd.endOffset(), secondPrefixEnd.endOffset());
  }
}
