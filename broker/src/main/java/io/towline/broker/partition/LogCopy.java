package io.towline.broker.partition;

import io.towline.storage.EpochCache;

/**
 * Decides which gaps in its leader's log a follower may pass. A gap may have held the tombstone or
 * the marker of a record that the follower has, unless the follower is making a copy from an empty
 * log, within one leader epoch.
 */
public final class LogCopy {
  /**
   * Lets a copy end with {@code delete.retention.ms=0}. Stock still needs two passes to remove a
   * tombstone.
   */
  private static final long MIN_DURATION_MS = 1_000;

  /** The latest leader epoch in which the log was empty. */
  private int epoch = EpochCache.NO_EPOCH;

  private long startMs;

  /** Whether the log has not reached the leader's high watermark since it was empty. */
  private boolean isRunning;

  public boolean isRunning() {
    return isRunning;
  }

  public boolean hasStartedIn(int leaderEpoch) {
    return epoch == leaderEpoch;
  }

  public void start(int leaderEpoch, long nowMs) {
    epoch = leaderEpoch;
    startMs = nowMs;
    isRunning = true;
  }

  public void recordProgress(long endOffset, long leaderHighWatermark) {
    isRunning &= endOffset < leaderHighWatermark;
  }

  /**
   * Ends a copy that is older than {@code maxAgeMs}, and returns whether it did. A Towline leader
   * keeps every tombstone that a copy needs, but a stock leader only for {@code
   * delete.retention.ms}.
   */
  public boolean expireIfOlder(long maxAgeMs, long nowMs) {
    boolean isExpired = isRunning && nowMs - startMs > Math.max(MIN_DURATION_MS, maxAgeMs);
    isRunning &= !isExpired;
    return isExpired;
  }

  /**
   * Returns whether a gap may follow {@code endOffset}. One above {@code leaderHighWatermark},
   * which a crash has set back, is older than the leader epoch and thus than the copy.
   */
  public boolean allowsGap(long endOffset, int leaderEpoch, long leaderHighWatermark) {
    return epoch == leaderEpoch && (isRunning || endOffset >= leaderHighWatermark);
  }
}
