package io.towline.broker.partition.leader;

import io.towline.broker.partition.PartitionId;

/** A follower's fetch session on this broker, as evidence of whom that follower takes as leader. */
public interface FollowerSession {
  /**
   * Ends the follower's poll, and runs {@code callback} once it has sent the request that follows a
   * response that is sent after this call, or once the session is closed. At most one call may be
   * outstanding. The callback runs under the session's lock.
   */
  void requestRoundTrip(Runnable callback);

  /** Whether the follower's latest request fetches {@code partitionId} in {@code leaderEpoch}. */
  boolean isFollowing(PartitionId partitionId, int leaderEpoch);
}
