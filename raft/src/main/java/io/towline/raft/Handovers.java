package io.towline.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * The times that this process has handed the leadership over because it delayed the cluster.
 *
 * @param lastReason empty before the first handover
 * @param lastMonotonicMs see {@link MonotonicClock}
 */
public record Handovers(Map<Cause, Integer> counts, String lastReason, long lastMonotonicMs) {
  public static final Handovers NONE = new Handovers(Map.of(), "", 0);

  private static final long MAX_DESCRIBED_AGE_MS = 3_600_000;

  /** What was wrong with the leader. */
  public enum Cause {
    SLOW_LINK,
    UNREACHABLE_FOR_BROKERS,
    DISK_STALL
  }

  public Handovers withHandover(Cause cause, String reason, long monotonicMs) {
    var updated = new HashMap<>(counts);
    updated.merge(cause, 1, Integer::sum);
    return new Handovers(Map.copyOf(updated), reason, monotonicMs);
  }

  public int getCount(Cause cause) {
    return counts.getOrDefault(cause, 0);
  }

  /** Describes the last handover, or returns an empty string if there was none for an hour. */
  public String describeLastHandover(long monotonicMs) {
    long ageMs = monotonicMs - lastMonotonicMs;
    return counts.isEmpty() || ageMs > MAX_DESCRIBED_AGE_MS
        ? ""
        : "handed over %d s ago: %s".formatted(ageMs / 1000, lastReason);
  }
}
