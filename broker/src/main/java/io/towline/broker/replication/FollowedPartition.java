package io.towline.broker.replication;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Throttle;
import io.towline.config.concurrent.Backoff;
import io.towline.protocol.message.fetch.FetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * One replica that follows a leader for one leader epoch. It belongs to the thread of its {@link
 * LeaderFetcher}, except while that has passed it to the {@link CatchUpFetcher}.
 */
final class FollowedPartition {
  /** A throttle's delay is cut into steps, since the operator may raise the rate meanwhile. */
  private static final long MAX_THROTTLE_STEP_MS = 1_000;

  /** The pacer raises its rate only in intervals in which a copy asks it. */
  private static final long MAX_PACING_STEP_MS = 100;

  /** A partition that is not fetched before {@code untilMs}. */
  record Delay(long untilMs, FollowedPartition partition) {}

  final PartitionReplica replica;
  final int leaderId;
  final int leaderEpoch;
  final Backoff backoff = FetchRequestParts.createBackoff();

  /** The offset of the last fetch that the replica did not apply, or -1. */
  long failedOffset = -1;

  /** Whether the replica has left this leader epoch, or is closed. Any thread may read it. */
  volatile boolean isRemoved;

  /** The position that the leader's session holds, or null if it does not hold the partition. */
  FetchRequest.@Nullable Partition sessionPosition;

  /** Whether the last response has shown how far the replica is behind. */
  boolean isLagKnown;

  /** Whether the fetcher lists the partition again at the end of a deletion. */
  boolean isAwaitingDeletion;

  /** Until then, the partition stays in the session even if it is behind. */
  long nextCatchUpMs = Long.MIN_VALUE;

  /** Records that arrive before this time are not reported to {@link FailoverRequests}. */
  long nextActivityReportMs = Long.MIN_VALUE;

  /** The bytes for each offset in the last response with records, or 0. */
  long bytesPerOffset;

  /** The replica's lag in offsets when the latest catch-up request was sent. */
  long lagAtRequest;

  private final LocalBroker broker;
  private long minLag = Long.MAX_VALUE;

  FollowedPartition(LocalBroker broker, PartitionReplica replica, int leaderId, int leaderEpoch) {
    this.broker = broker;
    this.replica = replica;
    this.leaderId = leaderId;
    this.leaderEpoch = leaderEpoch;
  }

  PartitionId getId() {
    return replica.getId();
  }

  boolean isInIsr() {
    return broker.isInIsr(getId(), broker.getId());
  }

  boolean isAddedByReassignment() {
    return broker.isAddingReplica(getId(), broker.getId());
  }

  /** Returns the time until the catch-up of this replica may continue, or 0. */
  long getCatchUpDelayMs() {
    return isPaced()
        ? Math.min(broker.getCopyPacer().requestCopy().getDelayMs(), MAX_PACING_STEP_MS)
        : getThrottleDelayMs();
  }

  /**
   * Charges a catch-up response of {@code byteCount} bytes as far as it has lowered the least lag
   * so far, so that the replica catches up at any write rate.
   */
  void recordCatchUp(int byteCount) {
    if (isPaced()) {
      long previousLag = Math.min(minLag, lagAtRequest);
      minLag = Math.min(previousLag, replica.getFetches().getFollowerLag());
      long reducedBytes = Math.min(previousLag - minLag, byteCount) * bytesPerOffset;
      broker.getCopyPacer().recordBytes((int) Math.min(reducedBytes, byteCount));
    }
  }

  private boolean isPaced() {
    return broker.isAddedByBalancer(getId(), broker.getId()) && findThrottle() == null;
  }

  /** Lowers {@code maxBytes} to what the follower's throttle allows in one response. */
  int limitBytes(int maxBytes) {
    Throttle throttle = findThrottle();
    return throttle == null ? maxBytes : throttle.limitBytes(maxBytes);
  }

  /** Returns the time until the follower's throttle is to be checked again, or 0. */
  long getThrottleDelayMs() {
    Throttle throttle = findThrottle();
    return throttle == null ? 0 : Math.min(throttle.getDelayMs(), MAX_THROTTLE_STEP_MS);
  }

  void recordBytes(int byteCount) {
    Throttle throttle = findThrottle();
    if (throttle != null) {
      throttle.recordBytes(byteCount);
    }
  }

  private @Nullable Throttle findThrottle() {
    return replica.getPolicy().followerThrottled().test(getId().index()) && !isInIsr()
        ? broker.getFollowerThrottle().selectPriority(isAddedByReassignment())
        : null;
  }
}
