package io.towline.broker.latency;

/** A sum of durations that decays exponentially. */
final class RecentDuration {
  /** The time constant. Without a limit, durations that cover all time would add up to it. */
  static final double DECAY_MS = 3_000;

  /** Bounds the time from the end of a long fault until the recovery, to 6 s. */
  private static final double MAX_SUM_MS = 1_500;

  private double sumMs;
  private long decayedAtMs;

  RecentDuration(long nowMs) {
    decayedAtMs = nowMs;
  }

  double getMs(long nowMs) {
    return sumMs * StrictMath.exp((double) Math.min(0, decayedAtMs - nowMs) / DECAY_MS);
  }

  void addMs(long durationMs, long nowMs) {
    sumMs = Math.min(MAX_SUM_MS, getMs(nowMs) + (double) durationMs);
    decayedAtMs = Math.max(decayedAtMs, nowMs);
  }

  void clear() {
    sumMs = 0;
  }
}
