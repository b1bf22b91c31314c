package io.towline.broker.latency;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * A follower's return from an outage. It first replays metadata, copies its backlog and compiles
 * code, and every ISR that it joined meanwhile would wait for it. Thread-safe.
 */
final class FollowerReturn {
  private static final long MIN_PROBATION_MS = 500;
  private static final long MAX_PROBATION_MS = 10_000;

  @GuardedBy("this")
  private boolean isOutsideIsr;

  @GuardedBy("this")
  private long startMs = Long.MIN_VALUE / 2;

  synchronized void recordRemoval() {
    isOutsideIsr = true;
  }

  /**
   * Returns whether a replica that fetches outside its ISR may join it only if it is needed.
   *
   * @param wasAbsent whether this follower has recently synced no record of this leader
   * @param isFast whether records have rarely waited for this follower recently
   */
  synchronized boolean updateProbation(boolean wasAbsent, boolean isFast, long nowMs) {
    if (isOutsideIsr && wasAbsent && nowMs - startMs > MAX_PROBATION_MS) {
      startMs = nowMs;
    }
    isOutsideIsr = false;
    return nowMs - startMs < (isFast ? MIN_PROBATION_MS : MAX_PROBATION_MS);
  }
}
