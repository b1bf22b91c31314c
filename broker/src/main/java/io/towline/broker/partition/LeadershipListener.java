package io.towline.broker.partition;

/** Learns, in order and from one thread at a time, which partitions this broker leads. */
public interface LeadershipListener {
  /** Called for every new epoch in which this broker leads, even if it led the previous one. */
  void handleElection(PartitionReplica replica, int leaderEpoch);

  /** Called when a leader becomes a follower, is removed or goes offline. */
  void handleResignation(PartitionReplica replica);
}
