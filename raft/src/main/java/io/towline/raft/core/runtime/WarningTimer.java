package io.towline.raft.core.runtime;

/** Limits a warning about a lasting condition to one per interval. */
public final class WarningTimer {
  private static final int INTERVAL_MS = 10_000;

  private long nextWarningMs;

  /** Returns whether a warning is due, and if so starts the next interval. */
  public boolean tryAcquire(ReplicaClock clock) {
    boolean isDue = clock.getNowMs() >= nextWarningMs;
    if (isDue) {
      nextWarningMs = clock.getNowMs() + INTERVAL_MS;
    }
    return isDue;
  }
}
