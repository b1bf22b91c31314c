package io.towline.controller.engine;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * Estimates how long after a commit the slow brokers have applied it. A fetch offset does not show
 * that: a stock broker fetches ahead by seconds while it opens replicas, and a broker behind a
 * relay does not fetch from the leader. A heartbeat does, but stock sends one only every two
 * seconds, so a broker is assumed to keep the delay of its last heartbeat.
 */
final class ApplyDelays {
  private record Report(int brokerId, long timeMs, long delayMs) {}

  private static final int MEDIAN_PERCENT = 50;

  private final int ignoredPercent;
  private final SequencedMap<Integer, Report> reportsByBrokerId = new LinkedHashMap<>();
  private final NavigableSet<Report> longestFirst =
      new TreeSet<>(
          Comparator.comparingLong(Report::delayMs).reversed().thenComparingInt(Report::brokerId));

  /** The slowest {@code ignoredPercent} of the brokers, rounded down, do not count. */
  ApplyDelays(int ignoredPercent) {
    this.ignoredPercent = ignoredPercent;
  }

  int getBrokerCount() {
    return reportsByBrokerId.size();
  }

  void recordDelay(long nowMs, int brokerId, long delayMs) {
    var report = new Report(brokerId, nowMs, delayMs);
    Report previous = reportsByBrokerId.putLast(brokerId, report);
    if (previous != null) {
      longestFirst.remove(previous);
    }
    longestFirst.add(report);
  }

  /**
   * Returns the longest delay that counts, capped at twice the next so that one stalled broker of a
   * small cluster does not limit the admission rate.
   */
  long getDelayMs(long nowMs) {
    return getDelayMs(nowMs, ignoredPercent);
  }

  long getMedianDelayMs(long nowMs) {
    return getDelayMs(nowMs, MEDIAN_PERCENT);
  }

  private long getDelayMs(long nowMs, int skippedPercent) {
    // Older reports are from stopped brokers.
    while (!reportsByBrokerId.isEmpty()
        && reportsByBrokerId.firstEntry().getValue().timeMs < nowMs - CommitHistory.RETENTION_MS) {
      longestFirst.remove(reportsByBrokerId.pollFirstEntry().getValue());
    }
    if (longestFirst.size() < 2) {
      return 0;
    }
    Iterator<Report> reports = longestFirst.iterator();
    for (int count = Math.min(longestFirst.size() * skippedPercent / 100, longestFirst.size() - 2);
        count > 0;
        count--) {
      reports.next();
    }
    return Math.min(reports.next().delayMs, 2 * reports.next().delayMs);
  }
}
