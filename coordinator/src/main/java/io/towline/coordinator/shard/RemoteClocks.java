package io.towline.coordinator.shard;

/** The wall clocks of other nodes, which keep one wrong clock from expiring state. Thread-safe. */
public interface RemoteClocks {
  /** Returns a lower bound of the slowest clock. */
  long getEarliestTimeMs();

  /**
   * Returns the time by which state expires that is kept for {@code retentionMs}. It is at most
   * {@link #getEarliestTimeMs}, and omits this host's forward steps within that period, since all
   * known clocks may be the same one. It omits earlier steps too if {@code timestampMs} lacks them.
   *
   * @param timestampMs a producer's timestamp, or {@link Long#MAX_VALUE} if brokers set the times
   */
  default long getExpiryTimeMs(long retentionMs, long timestampMs) {
    return getEarliestTimeMs();
  }

  /** Returns a lower bound of the fastest clock, if there are several. */
  default long getLatestTimeMs() {
    return getEarliestTimeMs();
  }
}
