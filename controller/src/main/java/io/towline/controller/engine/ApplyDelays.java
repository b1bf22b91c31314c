package io.towline.controller.engine;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Estimates how long after a commit the brokers have applied it. A fetch offset does not show that:
 * a stock broker fetches ahead by seconds while it opens replicas, and a broker behind a relay does
 * not fetch from the leader. A heartbeat does, but stock sends one only every two seconds, so a
 * broker is assumed to keep the delay of its last heartbeat.
 */
final class ApplyDelays {
  private record Report(long timeMs, int delayMs) {}

  private static final int MAX_DELAY_MS = (int) CommitHistory.RETENTION_MS;

  /** Oldest first. */
  private final SequencedMap<Integer, Report> reportsByBrokerId = new LinkedHashMap<>();

  private final int[] brokerCountsByDelayMs = new int[MAX_DELAY_MS + 1];

  int getBrokerCount() {
    return reportsByBrokerId.size();
  }

  void recordDelay(long nowMs, int brokerId, long delayMs) {
    var report = new Report(nowMs, Math.clamp(delayMs, 0, MAX_DELAY_MS));
    Report previous = reportsByBrokerId.putLast(brokerId, report);
    if (previous != null) {
      brokerCountsByDelayMs[previous.delayMs]--;
    }
    brokerCountsByDelayMs[report.delayMs]++;
  }

  /**
   * Returns the longest delay without the slowest {@code ignoredPercent} of the brokers, rounded
   * down. It is capped at twice the next, so that one stalled broker of a small cluster does not
   * limit the admission rate.
   */
  long getDelayMs(long nowMs, int ignoredPercent) {
    // Older reports are from stopped brokers.
    while (!reportsByBrokerId.isEmpty()
        && reportsByBrokerId.firstEntry().getValue().timeMs < nowMs - CommitHistory.RETENTION_MS) {
      brokerCountsByDelayMs[reportsByBrokerId.pollFirstEntry().getValue().delayMs]--;
    }
    int brokerCount = reportsByBrokerId.size();
    if (brokerCount < 2) {
      return 0;
    }
    int rank = Math.max(2, brokerCount - brokerCount * ignoredPercent / 100);
    return Math.min(findDelayMs(rank), 2 * findDelayMs(rank - 1));
  }

  /** Returns the delay of the broker with {@code rank}, which is 1 for the fastest. */
  private int findDelayMs(int rank) {
    int delayMs = 0;
    for (int count = brokerCountsByDelayMs[0]; count < rank; ) {
      count += brokerCountsByDelayMs[++delayMs];
    }
    return delayMs;
  }
}
