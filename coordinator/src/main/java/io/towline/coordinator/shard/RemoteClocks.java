package io.towline.coordinator.shard;

/** The wall clocks of other nodes, which keep one wrong clock from expiring state. Thread-safe. */
public interface RemoteClocks {
  /** Returns a lower bound of the slowest clock. */
  long getEarliestTimeMs();

  /** Returns a lower bound of the fastest clock, if there are several. */
  default long getLatestTimeMs() {
    return getEarliestTimeMs();
  }
}
