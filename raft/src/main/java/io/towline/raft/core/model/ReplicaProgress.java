package io.towline.raft.core.model;

/**
 * What a leader knows about one replica. Unknown offsets and times are -1.
 *
 * @param lastFetchMs wall clock
 * @param lastCaughtUpMs wall clock
 * @param targetOffset the end of what the replica could fetch at {@code lastFetchMs}
 */
public record ReplicaProgress(
    ReplicaKey key, long endOffset, long lastFetchMs, long lastCaughtUpMs, long targetOffset) {
  public static ReplicaProgress createUnknown(ReplicaKey key) {
    return new ReplicaProgress(key, -1, -1, -1, Long.MAX_VALUE);
  }

  /** Returns the progress after a valid Fetch, when the replica could read to {@code target}. */
  public ReplicaProgress withFetch(long fetchOffset, long target, long wallClockMs) {
    long caughtUpMs = lastCaughtUpMs;
    if (fetchOffset >= target) {
      caughtUpMs = wallClockMs;
    } else if (fetchOffset >= targetOffset) {
      caughtUpMs = lastFetchMs;
    }
    return new ReplicaProgress(key, fetchOffset, wallClockMs, caughtUpMs, target);
  }
}
