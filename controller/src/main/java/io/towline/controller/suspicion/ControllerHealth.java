package io.towline.controller.suspicion;

import io.towline.controller.operation.ChangeSet;

/**
 * Detects a pause, a commit stall or an isolation of the controller itself, during which a missing
 * heartbeat is no evidence against a broker.
 */
final class ControllerHealth {
  /** A check is late after this fraction of {@link #maxDelayMs}, which is two periods. */
  private static final int TIMELY_CHECK_DIVISOR = 5;

  private static final long NO_CHECK = Long.MIN_VALUE;

  private final long maxDelayMs;
  private long lastCheckMs;
  private long awaitedEndOffset;
  private long awaitedSinceMs;
  private long reliableFromMs;

  /** A late check, since which most brokers have been responsive at every check. */
  private long unconfirmedCheckMs = NO_CHECK;

  /** The latest such check whose heartbeats have had {@link #maxDelayMs} to arrive. */
  private long confirmedCheckMs = NO_CHECK;

  /** The sum of the delays of late checks. */
  private long pausedMs;

  /** Starts a term, in which a check or a commit may take {@code maxDelayMs}. */
  ControllerHealth(long maxDelayMs, long nowMs) {
    this.maxDelayMs = maxDelayMs;
    lastCheckMs = nowMs;
    awaitedSinceMs = nowMs;
    reliableFromMs = nowMs;
  }

  /** Returns false if records wait for their commit, as they do on a deposed controller. */
  boolean isCommitting(long nowMs) {
    return nowMs - awaitedSinceMs <= maxDelayMs;
  }

  /** Returns a clock that stands still while this thread is paused or in a long step. */
  long getRunningMs(long nowMs) {
    return nowMs - pausedMs - getCheckDelayMs(nowMs);
  }

  private long getCheckDelayMs(long nowMs) {
    return Math.max(0, nowMs - lastCheckMs - maxDelayMs / TIMELY_CHECK_DIVISOR);
  }

  /**
   * Records one periodic check, and returns whether it may suspect a broker.
   *
   * @param isHalfUnresponsive whether half of the brokers look silent or slow
   */
  boolean checkReliability(ChangeSet changes, boolean isHalfUnresponsive) {
    long nowMs = changes.getMonotonicMs();
    if (changes.getCommittedImage().endOffset() >= awaitedEndOffset) {
      awaitedEndOffset = changes.getImage().endOffset();
      awaitedSinceMs = nowMs;
    }
    if (isHalfUnresponsive || nowMs - lastCheckMs > maxDelayMs || !isCommitting(nowMs)) {
      // The heartbeats of that time may still be unread, or on their way.
      reliableFromMs = nowMs + maxDelayMs;
    }
    confirmLateChecks(nowMs, !isHalfUnresponsive && isCommitting(nowMs));
    pausedMs += getCheckDelayMs(nowMs);
    lastCheckMs = nowMs;
    return nowMs >= reliableFromMs;
  }

  /**
   * Returns whether a silence since {@code heartbeatMs} had exceeded {@code timeoutMs} at an
   * earlier late check, although most brokers were heard then and later. So a series of long steps,
   * in which no check is reliable, delays a suspicion but does not prevent it.
   */
  boolean isSilenceConfirmed(long heartbeatMs, long timeoutMs) {
    return confirmedCheckMs != NO_CHECK && confirmedCheckMs - heartbeatMs > timeoutMs;
  }

  private void confirmLateChecks(long nowMs, boolean areMostResponsive) {
    if (!areMostResponsive) {
      unconfirmedCheckMs = NO_CHECK;
      return;
    }
    if (unconfirmedCheckMs != NO_CHECK && nowMs - unconfirmedCheckMs >= maxDelayMs) {
      confirmedCheckMs = unconfirmedCheckMs;
      unconfirmedCheckMs = NO_CHECK;
    }
    if (unconfirmedCheckMs == NO_CHECK && nowMs - lastCheckMs > maxDelayMs) {
      unconfirmedCheckMs = nowMs;
    }
  }
}
