package io.towline.broker.partition.leader;

import org.jspecify.annotations.Nullable;

/** What a {@link LeaderRole} needs from outside its partition. It holds the replica's lock. */
public interface LeaderEffects {
  /** Sends {@code proposal} to the controller, unless it is null. */
  void sendProposal(@Nullable IsrProposal proposal);

  /** Whether this leader may now propose a follower that its ISR does not need. */
  boolean hasRejoinCapacity();

  /** Has {@link LeaderRole#proposeQueuedRejoins} called once there is such capacity. */
  void queueRejoin(int refusalCount);

  /** Has {@link LeaderRole#checkFollowerLatency} called until the log is committed. */
  void scheduleLatencyCheck();

  /** Throws a retriable error while the producer state is being loaded from other replicas. */
  void requireProducerState();

  /** Whether this replica may serve records as the leader of {@code epoch} without a new proof. */
  boolean hasReadLease(int epoch);

  /** Whether another broker may have led since a follower last fetched from this replica. */
  boolean lacksFirstFetch();

  /**
   * Notes a follower's first fetch in this epoch, until which it may have followed a predecessor.
   */
  void recordFirstFetch();
}
