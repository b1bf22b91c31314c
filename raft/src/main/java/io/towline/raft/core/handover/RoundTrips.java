package io.towline.raft.core.handover;

/**
 * The round trips of the probes to one voter.
 *
 * <p>This node's load delays some probes, and those to all voters at once. It would delay any other
 * leader too, so the link's delay excludes it: that delay is the shortest round trip of an
 * interval, or the time for which a lost probe was overtaken by probes to other voters.
 */
final class RoundTrips {
  /** TCP retransmits a segment no sooner, so a faster probe was not lost. */
  private static final int MIN_RETRANSMISSION_TIMEOUT_MS = 200;

  private final DelayWindow totalDelays = new DelayWindow();
  private final DelayWindow linkDelays = new DelayWindow();
  private long minRoundTripMs = Long.MAX_VALUE;
  private long pendingMs;

  /** Records that the current probe has had no response for {@code waitMs}. */
  void recordWait(long waitMs) {
    totalDelays.recordDelay(waitMs);
    pendingMs = waitMs;
  }

  /**
   * Records a response.
   *
   * @param overtakenMs how long after this probe the newest answered probe to any voter was sent
   */
  void recordResponse(long roundTripMs, long overtakenMs) {
    totalDelays.recordDelay(roundTripMs);
    minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
    if (roundTripMs >= MIN_RETRANSMISSION_TIMEOUT_MS) {
      linkDelays.recordDelay(overtakenMs);
    }
  }

  void endInterval() {
    linkDelays.recordDelay(minRoundTripMs == Long.MAX_VALUE ? pendingMs : minRoundTripMs);
    minRoundTripMs = Long.MAX_VALUE;
    linkDelays.endInterval();
    totalDelays.endInterval();
  }

  /** Returns a low estimate of the delay that the link causes. */
  long getLowerBoundMs() {
    return linkDelays.getLowerBoundMs();
  }

  /** Returns a high estimate of the delay of any cause, or {@link Long#MAX_VALUE}. */
  long getUpperBoundMs() {
    return totalDelays.getUpperBoundMs();
  }
}
