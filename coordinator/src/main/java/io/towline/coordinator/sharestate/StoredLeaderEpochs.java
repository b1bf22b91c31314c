package io.towline.coordinator.sharestate;

/**
 * The leader epoch in a share partition's state, which identifies the log that its offsets refer
 * to. It is negative until a leader has read the state, and then that leader's epoch.
 */
public final class StoredLeaderEpochs {
  public static final int UNKNOWN = -1;

  private StoredLeaderEpochs() {}

  /** Returns the value for a reset in {@code leaderEpoch}, which may be {@link #UNKNOWN}. */
  static int encodeUnread(int leaderEpoch) {
    return -2 - leaderEpoch;
  }

  /**
   * Returns the leader epoch of the state's latest read or reset, or {@link #UNKNOWN}. A stock
   * coordinator stores 0 at every reset.
   */
  public static int decodeEpoch(int storedValue, boolean hasStockCoordinator) {
    if (storedValue < 0) {
      return -2 - storedValue;
    }
    return storedValue == 0 && hasStockCoordinator ? UNKNOWN : storedValue;
  }
}
