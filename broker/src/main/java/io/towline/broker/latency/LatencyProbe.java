package io.towline.broker.latency;

import io.towline.node.Responsiveness;

/**
 * Times one append at a time, until one replica of the partition has it on disk. The lock of the
 * leader's replica guards it.
 */
public final class LatencyProbe {
  private static final long IDLE = -1;

  private final LatencyMonitor monitor;
  private final BrokerLatency broker;
  private long awaitedOffset = IDLE;
  private boolean isAwaitingRecord;
  private long startMs;
  private long lastLatencyMs;
  private FollowerReturn.Phase returnPhase = FollowerReturn.Phase.COMPLETE;

  LatencyProbe(LatencyMonitor monitor, BrokerLatency broker) {
    this.monitor = monitor;
    this.broker = broker;
  }

  public boolean isWaiting() {
    return awaitedOffset != IDLE;
  }

  /** Starts to time the record at {@code offset}, unless an earlier one is still awaited. */
  public void recordAppend(long offset, long nowMs) {
    if (!isWaiting()) {
      awaitedOffset = offset;
      startMs = nowMs;
      isAwaitingRecord = true;
    }
  }

  /**
   * Starts to time the last record below {@code logEndOffset} from {@code sinceMs}, unless an
   * earlier one is still awaited. No append has started this wait, so it gives no round trip.
   */
  public void awaitLogEnd(long logEndOffset, long sinceMs) {
    if (!isWaiting()) {
      recordAppend(logEndOffset - 1, sinceMs);
      isAwaitingRecord = false;
    }
  }

  /** Starts to time a follower that has not fetched in this leader epoch. */
  public void awaitFirstFetch(long nowMs) {
    awaitLogEnd(1, nowMs);
  }

  /** Notes that the replica has every record before {@code endOffset} on disk. */
  public void recordProgress(long endOffset, long nowMs) {
    if (isWaiting() && endOffset > awaitedOffset) {
      lastLatencyMs = getWaitMs(nowMs);
      awaitedOffset = IDLE;
      if (broker.checkOutage(startMs, lastLatencyMs, nowMs)) {
        lastLatencyMs = 0;
        return;
      }
      if (isAwaitingRecord) {
        // lastLatencyMs omits a pause of this process, so it can be less than a round trip.
        broker.addRoundTrip(nowMs - startMs, nowMs);
      }
      broker.addSample(lastLatencyMs, monitor.isOverdue(broker.getExcessMs(lastLatencyMs)), nowMs);
    }
  }

  /** Discards the current wait, which says nothing about a process that has restarted since. */
  public void cancelWait() {
    awaitedOffset = IDLE;
  }

  /** Notes that the replica is outside the ISR, and not because a reassignment adds it. */
  public void recordRemoval(long nowMs) {
    broker.recordRemoval(nowMs);
  }

  /** Notes a fetch while the replica is outside the ISR. */
  public void recordFetchOutsideIsr(long nowMs) {
    FollowerReturn.Phase phase = broker.updateReturnPhase(nowMs);
    returnPhase = monitor.hasTraffic(nowMs) ? phase : FollowerReturn.Phase.COMPLETE;
  }

  /** Returns whether the follower was returning from an outage at that fetch. */
  public boolean isReturning() {
    return returnPhase != FollowerReturn.Phase.COMPLETE;
  }

  /** Returns whether a returning follower may now join an ISR that does not need it. */
  public boolean tryAcquireRejoin(long nowMs) {
    return returnPhase == FollowerReturn.Phase.PACED && monitor.tryAcquireRejoin(nowMs);
  }

  /** Returns the longer of the current wait and the previous one. */
  public long getLatencyMs(long nowMs) {
    return Math.max(lastLatencyMs, getWaitMs(nowMs));
  }

  /** Classifies a follower, given the latency of the partition's fastest follower. */
  public Responsiveness getResponsiveness(long fastestLatencyMs, long nowMs) {
    if (monitor.isStalled(broker.getExcessMs(getWaitMs(nowMs)), fastestLatencyMs)) {
      return Responsiveness.UNRESPONSIVE;
    }
    return broker.isSlow() ? Responsiveness.SLOW : Responsiveness.NORMAL;
  }

  /** Returns whether the current wait is short, or at most half the latency of {@code other}. */
  public boolean canReplace(LatencyProbe other, long nowMs) {
    return getWaitMs(nowMs) <= Math.max(monitor.getMinStallMs(), other.getLatencyMs(nowMs) / 2);
  }

  /**
   * Checks the leader's own disk for a stall, given the latency of the partition's fastest
   * follower.
   */
  public void checkLocalDisk(long fastestLatencyMs, long nowMs) {
    monitor.checkLocalWait(getWaitMs(nowMs), fastestLatencyMs, nowMs);
  }

  private long getWaitMs(long nowMs) {
    return isWaiting() ? monitor.getObservedMs(startMs, nowMs) : 0;
  }
}
