package io.towline.raft.core.handover;

/** Bounds the rate of one node's handovers, independently of the measured delays. */
final class HandoverBackoff {
  private static final long MIN_DELAY_MS = 60_000;
  private static final long MAX_DELAY_MS = 3_840_000;
  private static final int DELAY_FACTOR = 4;

  /**
   * An election can make this node the leader again during {@code delayMs}, so its next handover
   * waits for only this fraction of it.
   */
  private static final int HANDOVER_DELAY_DIVISOR = 16;

  private long lastHandoverMs;
  private long delayMs;

  void recordHandover(long nowMs) {
    boolean isRepeated = nowMs - lastHandoverMs < 2 * MAX_DELAY_MS;
    delayMs =
        isRepeated ? Math.clamp(DELAY_FACTOR * delayMs, MIN_DELAY_MS, MAX_DELAY_MS) : MIN_DELAY_MS;
    lastHandoverMs = nowMs;
  }

  boolean canHandOver(long nowMs) {
    return nowMs - lastHandoverMs >= delayMs / HANDOVER_DELAY_DIVISOR;
  }

  boolean canReplaceSlowLeader(long nowMs) {
    return nowMs - lastHandoverMs >= delayMs;
  }
}
