package io.towline.broker.latency;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * A follower's return from an outage. It first replays metadata, copies its backlog and compiles
 * code, and every ISR that it joined meanwhile would wait for it. Thread-safe.
 */
final class FollowerReturn {
  /** How a follower may join the ISRs that do not need it. */
  enum Phase {
    /** It may join none of them. */
    PROBATION,
    /** At a limited rate, because a new process may be fast only until it has its full load. */
    PACED,
    COMPLETE
  }

  private static final long MIN_PROBATION_MS = 500;
  private static final long MAX_PROBATION_MS = 10_000;
  private static final long MAX_RETURN_MS = 30_000;

  /** A follower that has been fast for this long after its probation needs no pacing. */
  private static final long MIN_PACED_MS = 2_500;

  /** With few records, the lack of a recent acknowledgement alone shows no outage. */
  private static final long MIN_ABSENCE_MS = 2_000;

  private static final long NOT_REMOVED = Long.MAX_VALUE;

  /** The first removal from an ISR since the follower's last fetch outside one. */
  @GuardedBy("this")
  private long removalMs = NOT_REMOVED;

  @GuardedBy("this")
  private Phase phase = Phase.COMPLETE;

  @GuardedBy("this")
  private long startMs;

  @GuardedBy("this")
  private long fastSinceMs;

  @GuardedBy("this")
  private long resumptionMs = Long.MIN_VALUE;

  /** Takes {@code lastSampleMs}, the latest time at which the follower was replicating. */
  synchronized void recordRemoval(long lastSampleMs, long nowMs) {
    if (removalMs == NOT_REMOVED || removalMs < lastSampleMs) {
      removalMs = nowMs;
    }
  }

  /** Notes that the process from before the outage fetches again. Its code is still compiled. */
  synchronized void recordResumption(long nowMs) {
    resumptionMs = nowMs;
  }

  /**
   * Returns the phase at a fetch of a replica that is outside its ISR.
   *
   * @param wasAbsent whether this follower has recently synced no record of this leader
   * @param isFast whether records have rarely waited for this follower recently
   */
  synchronized Phase updatePhase(boolean wasAbsent, boolean isFast, long nowMs) {
    if (nowMs - startMs > MAX_RETURN_MS) {
      phase = Phase.COMPLETE;
    }
    if (removalMs <= nowMs - MIN_ABSENCE_MS && wasAbsent && phase == Phase.COMPLETE) {
      phase = Phase.PROBATION;
      startMs = nowMs;
    }
    removalMs = NOT_REMOVED;
    if (phase == Phase.PROBATION
        && nowMs - startMs >= (isFast ? MIN_PROBATION_MS : MAX_PROBATION_MS)) {
      phase = Phase.PACED;
      fastSinceMs = nowMs;
    }
    if (phase == Phase.PACED) {
      if (!isFast) {
        fastSinceMs = nowMs;
      } else if (nowMs - fastSinceMs >= MIN_PACED_MS || resumptionMs >= startMs - MIN_PACED_MS) {
        phase = Phase.COMPLETE;
      }
    }
    return phase;
  }
}
