package io.towline.controller.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Estimates the offset that the slow brokers have applied. A fetch offset does not show that: a
 * stock broker fetches ahead by seconds while it opens replicas. A heartbeat does, but stock sends
 * one only every two seconds, so a broker is assumed to keep the delay of its last heartbeat.
 */
final class ApplyDelays {
  /** Older reports are from stopped brokers, and longer delays from those that catch up. */
  private static final long HISTORY_MS = 5_000;

  private record Report(long timeMs, long delayMs) {}

  private final NavigableMap<Long, Long> commitTimesByEndOffset = new TreeMap<>();
  private final NavigableMap<Long, Long> startOffsetsByCommitTime = new TreeMap<>();
  private final Map<Integer, Report> reportsByBrokerId = new HashMap<>();
  private long committedOffset;

  ApplyDelays(long committedOffset) {
    this.committedOffset = committedOffset;
  }

  void recordCommit(long nowMs, long endOffset) {
    if (startOffsetsByCommitTime.putIfAbsent(nowMs, committedOffset) != null) {
      commitTimesByEndOffset.pollLastEntry();
    }
    commitTimesByEndOffset.put(endOffset, nowMs);
    committedOffset = endOffset;
    while (startOffsetsByCommitTime.firstKey() < nowMs - HISTORY_MS) {
      startOffsetsByCommitTime.pollFirstEntry();
      commitTimesByEndOffset.pollFirstEntry();
    }
  }

  /** Notes that an unfenced broker has applied the records below {@code appliedEndOffset}. */
  void recordHeartbeat(long nowMs, int brokerId, long appliedEndOffset) {
    Map.Entry<Long, Long> unapplied = commitTimesByEndOffset.higherEntry(appliedEndOffset);
    if (unapplied == null || appliedEndOffset < startOffsetsByCommitTime.firstEntry().getValue()) {
      reportsByBrokerId.remove(brokerId);
    } else {
      reportsByBrokerId.put(brokerId, new Report(nowMs, nowMs - unapplied.getValue()));
    }
  }

  long getAppliedOffset(long nowMs) {
    Map.Entry<Long, Long> unapplied =
        startOffsetsByCommitTime.higherEntry(nowMs - getDelayMs(nowMs));
    return unapplied == null ? committedOffset : unapplied.getValue();
  }

  /**
   * Returns the longest recent delay, capped at twice the second longest so that one stalled broker
   * does not limit the admission rate.
   */
  long getDelayMs(long nowMs) {
    long longestMs = 0;
    long secondLongestMs = 0;
    for (Report report : reportsByBrokerId.values()) {
      if (report.timeMs < nowMs - HISTORY_MS) {
        continue;
      }
      secondLongestMs = Math.max(secondLongestMs, Math.min(longestMs, report.delayMs));
      longestMs = Math.max(longestMs, report.delayMs);
    }
    return Math.min(longestMs, 2 * secondLongestMs);
  }
}
