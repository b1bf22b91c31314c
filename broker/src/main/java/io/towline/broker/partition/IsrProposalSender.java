package io.towline.broker.partition;

import io.towline.broker.partition.leader.IsrProposal;

/** Takes the local leaders' ISR changes. Any thread may call it, also under a replica's lock. */
public interface IsrProposalSender {
  void submit(PartitionReplica replica, IsrProposal proposal);

  /** Returns whether a leader may now propose a follower that its ISR does not need. */
  boolean hasRejoinCapacity();

  /**
   * Has {@link ReplicaLeadership#proposeQueuedRejoins} called once there is capacity.
   *
   * @param refusalCount how many expansions the controller has refused in this partition epoch
   */
  void queueRejoin(PartitionReplica replica, int refusalCount);
}
