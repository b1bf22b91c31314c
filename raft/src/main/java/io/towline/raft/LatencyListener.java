package io.towline.raft;

/** Receives latency samples on the quorum's own threads, so it must not block. */
public interface LatencyListener {
  /** Reports the time from a leader's append until a majority had the batch on disk. */
  default void recordCommit(long nanos) {}

  /** Reports the duration of one group of log writes, with its sync. */
  default void recordSync(long nanos) {}

  /**
   * Reports a change of {@link RaftStatus#confirmedLeaderId} or of the epoch.
   *
   * @param idleNanos the time since the high watermark last rose
   */
  default void recordLeader(int leaderId, int epoch, long idleNanos) {}
}
