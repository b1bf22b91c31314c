package io.towline.controller.comparison;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.raft.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the latest of several logs: the longest of the highest epoch, unless it lacks records of
 * an earlier log that may be committed. That exception exists because a partition leader can commit
 * its predecessors' records without writing one in its own epoch. See journal/log-comparison.md.
 */
final class LogRanking {
  private enum Verdict {
    SUPERSEDES,
    LACKS_RECORDS,
    UNKNOWN
  }

  private LogRanking() {}

  /**
   * Returns the broker of the latest log, or -1 if {@code probes} is empty or one of them needs a
   * further answer. Among equal logs the first wins.
   *
   * @param completeIds the brokers that have every committed record, unless their disk lost some
   */
  static int findLatestLog(List<LogProbe> probes, int[] completeIds) {
    LogProbe latest = findLatestProbe(probes, completeIds);
    if (latest != null && latest.lacksSegments) {
      List<LogProbe> substitutes = listSubstitutes(latest, probes, completeIds);
      if (!substitutes.isEmpty()) {
        latest = findLatestProbe(substitutes, completeIds);
      }
    }
    return latest == null ? Partition.NO_LEADER : latest.brokerId;
  }

  /** Returns the logs that have all their segments, and the committed records of {@code latest}. */
  private static List<LogProbe> listSubstitutes(
      LogProbe latest, List<LogProbe> probes, int[] completeIds) {
    return probes.stream()
        .filter(probe -> !probe.lacksSegments)
        .filter(probe ->
            probe.getEnd().equals(latest.getEnd())
                || (BrokerIds.contains(completeIds, probe.brokerId)
                    && probe.getEnd().epoch() != LogProbe.NO_EPOCH
                    && probe.getEnd().endOffset() >= latest.getHighWatermark()))
        .toList();
  }

  private static @Nullable LogProbe findLatestProbe(List<LogProbe> probes, int[] completeIds) {
    var ranked = new ArrayList<>(probes);
    ranked.sort(Comparator.comparing(LogProbe::getEnd).reversed());
    for (int index = 0; index < ranked.size(); index++) {
      Verdict verdict = Verdict.SUPERSEDES;
      for (int next = index + 1; next < ranked.size() && verdict == Verdict.SUPERSEDES; next++) {
        verdict = compareLogs(ranked.get(index), ranked.get(next), completeIds);
      }
      if (verdict != Verdict.LACKS_RECORDS) {
        return verdict == Verdict.SUPERSEDES ? ranked.get(index) : null;
      }
    }
    return null;
  }

  private static Verdict compareLogs(LogProbe later, LogProbe earlier, int[] completeIds) {
    LogPosition earlierEnd = earlier.getEnd();
    if (later.getEnd().epoch() == earlierEnd.epoch()
        || later.getHighWatermark() >= earlierEnd.endOffset()) {
      return Verdict.SUPERSEDES;
    }
    long commonEndOffset = later.getEnd().endOffset();
    if (earlierEnd.epoch() != LogProbe.NO_EPOCH) {
      LogPosition prefixEnd = later.requestPrefixEnd(earlierEnd.epoch());
      if (prefixEnd == null) {
        return Verdict.UNKNOWN;
      }
      if (prefixEnd.compareTo(earlierEnd) >= 0) {
        return Verdict.SUPERSEDES;
      }
      LogPosition earlierPrefixEnd =
          prefixEnd.epoch() == earlierEnd.epoch()
              ? earlierEnd
              : earlier.requestPrefixEnd(prefixEnd.epoch());
      if (earlierPrefixEnd == null) {
        return Verdict.UNKNOWN;
      }
      commonEndOffset = Math.min(prefixEnd.endOffset(), earlierPrefixEnd.endOffset());
    }
    // The logs differ from commonEndOffset on, so at most one has committed records there.
    if (later.getHighWatermark() > commonEndOffset) {
      return Verdict.SUPERSEDES;
    }
    boolean isOnlyEarlierComplete =
        BrokerIds.contains(completeIds, earlier.brokerId)
            && !BrokerIds.contains(completeIds, later.brokerId);
    return earlier.getHighWatermark() > commonEndOffset || isOnlyEarlierComplete
        ? Verdict.LACKS_RECORDS
        : Verdict.SUPERSEDES;
  }
}
