package io.towline.broker.partition.leader;

import io.towline.broker.latency.LatencyProbe;
import io.towline.broker.partition.LocalBroker;
import io.towline.node.RackDiversity;
import io.towline.node.Responsiveness;

/**
 * Times one partition's replicas, and decides which followers its leader keeps out of the ISR
 * because they are stalled, slow or returning from an outage. The replica's lock guards it.
 *
 * <p>A rebalance itself slows brokers down, and a move ends only once its replicas are in sync. So
 * only a stall keeps out a follower for which a reassignment waits.
 */
final class SlowFollowerPolicy {
  /** Whether a follower that has caught up may join the ISR. */
  enum Admission {
    GRANTED,
    AWAITS_CAPACITY,
    REFUSED
  }

  /**
   * How long a member may take to learn of a new leader epoch before its wait counts as a stall.
   */
  private static final long FIRST_FETCH_TIMEOUT_MS = 5_000;

  private final LocalBroker broker;
  private final Followers followers;
  private final IsrState isr;
  private final LatencyProbe localProbe;

  /** When the leader's own durable offset was last reported, or else the election's time. */
  private long localProgressMs;

  SlowFollowerPolicy(LocalBroker broker, Followers followers, IsrState isr) {
    this.broker = broker;
    this.followers = followers;
    this.isr = isr;
    localProbe = broker.getLatencies().createProbe(broker.getId());
    localProgressMs = broker.getScheduler().getNowMs();
  }

  void recordAppend(long previousEndOffset, long nowMs) {
    for (FollowerProgress follower : followers.getAll()) {
      if (isReplicatingTail(follower, previousEndOffset, nowMs)) {
        follower.probe.recordAppend(previousEndOffset, nowMs);
      }
    }
    localProbe.recordAppend(previousEndOffset, nowMs);
  }

  void recordDurableOffset(long durableEndOffset, long nowMs) {
    localProbe.recordProgress(durableEndOffset, nowMs);
    localProgressMs = nowMs;
  }

  /**
   * Times each member that lacks a record for which no append has started a probe: one that was
   * appended during an earlier wait, before the member's first fetch, or by a former leader.
   */
  void timePendingRecords(long endOffset, long durableEndOffset) {
    for (FollowerProgress follower : followers.getAll()) {
      if (follower.endOffset != FollowerProgress.UNKNOWN
          && follower.endOffset < endOffset
          && isr.contains(follower.brokerId)) {
        follower.probe.awaitLogEnd(endOffset, follower.getLastProgressMs());
      }
    }
    if (durableEndOffset < endOffset) {
      localProbe.awaitLogEnd(endOffset, localProgressMs);
    }
  }

  /** Compares the wait for this broker's own sync with that for the fastest follower. */
  void checkLocalDisk(long nowMs) {
    localProbe.checkLocalDisk(getFastestLatencyMs(nowMs), nowMs);
  }

  /** Starts to time the members that have not fetched in this leader epoch for too long. */
  void checkFirstFetches(long nowMs) {
    for (FollowerProgress follower : followers.getAll()) {
      if (follower.endOffset == FollowerProgress.UNKNOWN
          && isr.contains(follower.brokerId)
          && nowMs - follower.caughtUpMs > FIRST_FETCH_TIMEOUT_MS) {
        follower.probe.awaitFirstFetch(nowMs);
      }
    }
  }

  boolean isExcluded(int brokerId, int minIsrSize, long nowMs) {
    return isExcludedAs(getResponsiveness(brokerId, nowMs), brokerId, minIsrSize, nowMs);
  }

  /** Decides whether {@code follower} may join now, which counts toward the pace of rejoins. */
  Admission decideAdmission(
      FollowerProgress follower, int minIsrSize, boolean hasRejoinCapacity, long nowMs) {
    if (isExcluded(follower.brokerId, minIsrSize, nowMs)) {
      return Admission.REFUSED;
    }
    if (followers.isAwaitedByReassignment(follower.brokerId)
        || !isExcludedAs(Responsiveness.SLOW, follower.brokerId, minIsrSize, nowMs)) {
      return Admission.GRANTED;
    }
    if (follower.probe.isReturning()) {
      return hasRejoinCapacity && follower.probe.tryAcquireRejoin(nowMs)
          ? Admission.GRANTED
          : Admission.REFUSED;
    }
    return hasRejoinCapacity ? Admission.GRANTED : Admission.AWAITS_CAPACITY;
  }

  /** Whether the high watermark may wait for {@code follower}, which is outside the ISR. */
  boolean mayDelayCommits(FollowerProgress follower, long nowMs) {
    return RackDiversity.addsSecondRack(broker.getImage(), follower.brokerId, isr.getMembers())
        || (!isReturning(follower)
            && getResponsiveness(follower.brokerId, nowMs) == Responsiveness.NORMAL);
  }

  private boolean isReturning(FollowerProgress follower) {
    return follower.probe.isReturning() && !followers.isAwaitedByReassignment(follower.brokerId);
  }

  private boolean isExcludedAs(Responsiveness state, int brokerId, int minIsrSize, long nowMs) {
    return state.isExcludedFrom(
        broker.getImage(),
        brokerId,
        isr.getMembers(),
        minIsrSize,
        member ->
            canReplace(member, brokerId, nowMs)
                ? getResponsiveness(member, nowMs)
                : Responsiveness.UNRESPONSIVE);
  }

  /** Returns false if {@code memberId} may be silent, although its stall is not yet detected. */
  private boolean canReplace(int memberId, int replacedId, long nowMs) {
    FollowerProgress member = followers.find(memberId);
    FollowerProgress replaced = followers.find(replacedId);
    return member == null
        || replaced == null
        || (member.endOffset != FollowerProgress.UNKNOWN
            && member.probe.canReplace(replaced.probe, nowMs));
  }

  private Responsiveness getResponsiveness(int brokerId, long nowMs) {
    FollowerProgress follower = followers.find(brokerId);
    if (follower == null) {
      return Responsiveness.NORMAL;
    }
    Responsiveness state = follower.probe.getResponsiveness(getFastestLatencyMs(nowMs), nowMs);
    return state == Responsiveness.SLOW && followers.isAwaitedByReassignment(brokerId)
        ? Responsiveness.NORMAL
        : state;
  }

  private long getFastestLatencyMs(long nowMs) {
    long latencyMs = Long.MAX_VALUE;
    for (FollowerProgress follower : followers.getAll()) {
      if (follower.endOffset != FollowerProgress.UNKNOWN
          && (isr.contains(follower.brokerId) || follower.hasCaughtUpRecently(nowMs))) {
        latencyMs = Math.min(latencyMs, follower.probe.getLatencyMs(nowMs));
      }
    }
    return latencyMs;
  }

  /** A follower that is starting, catching up or throttled is late without being slow. */
  private boolean isReplicatingTail(FollowerProgress follower, long leaderEndOffset, long nowMs) {
    return isr.contains(follower.brokerId)
        ? follower.endOffset != FollowerProgress.UNKNOWN
        : !followers.isReassigning()
            && (follower.endOffset == leaderEndOffset || follower.hasCaughtUpRecently(nowMs));
  }
}
