package io.towline.raft.core.handover;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The longest delay in each of the last five intervals. A maximum shows packet loss, which leaves
 * the median unchanged, and one pause affects two intervals at most.
 */
final class DelayWindow {
  static final int INTERVAL_MS = 500;

  private static final int INTERVAL_COUNT = 5;
  private static final int REQUIRED_INTERVAL_COUNT = 4;

  private final Deque<Long> maximaMs = new ArrayDeque<>();
  private long currentMaxMs;

  void recordDelay(long delayMs) {
    currentMaxMs = Math.max(currentMaxMs, delayMs);
  }

  void endInterval() {
    if (maximaMs.size() == INTERVAL_COUNT) {
      maximaMs.remove();
    }
    maximaMs.add(currentMaxMs);
    currentMaxMs = 0;
  }

  /** Returns the delay that four intervals reached, or 0 while there are fewer. */
  long getLowerBoundMs() {
    return maximaMs.size() < REQUIRED_INTERVAL_COUNT
        ? 0
        : getSortedValue(maximaMs.size() - REQUIRED_INTERVAL_COUNT);
  }

  /**
   * Returns the delay that four intervals did not exceed, or {@link Long#MAX_VALUE}. The first
   * three suffice, so that every report is complete before the leader's lower bound is.
   */
  long getUpperBoundMs() {
    return maximaMs.size() < REQUIRED_INTERVAL_COUNT - 1
        ? Long.MAX_VALUE
        : getSortedValue(Math.min(maximaMs.size(), REQUIRED_INTERVAL_COUNT) - 1);
  }

  private long getSortedValue(int index) {
    return maximaMs.stream().sorted().toList().get(index);
  }
}
