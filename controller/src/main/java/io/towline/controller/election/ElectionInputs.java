package io.towline.controller.election;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;

/** What an election depends on besides the metadata image. No method changes a later result. */
public interface ElectionInputs {
  int getMinIsr(MetadataView image, Topic topic);

  boolean allowsUncleanElection(MetadataView image, Topic topic);

  /** Returns whether a partition without any eligible replica elects its last leader. */
  boolean electsLastKnownLeader();

  /**
   * Returns whether {@code brokerId} may apply a partition's next state under an earlier minimum
   * ISR. Of the records that it fetches together, a stock broker applies the configs last.
   */
  boolean mayUseEarlierMinIsr(MetadataView image, Topic topic, int brokerId);

  /** Returns whether a suspicion would move the leadership back from {@code candidateId}. */
  boolean isLessResponsive(int candidateId, int leaderId);

  /** Returns whether the replica of {@code brokerId} refuses producers for lack of space. */
  boolean isFull(MetadataView image, Partition partition, int brokerId);

  /** Returns whether no clean election chooses {@code brokerId} before its next heartbeat. */
  boolean isUnresponsive(int brokerId);

  /** Returns the live broker with the latest log of a leaderless partition, or -1 if unknown. */
  int findLatestLog(MetadataView image, PartitionEntry entry);

  /**
   * Returns whether the clients of {@code leader} allow an optional move in {@code topic}. A
   * Towline broker's first heartbeat of the term tells that, and until then the result is
   * AWAITS_HANDOVER.
   */
  LeaderRelease getOptionalRelease(Broker leader, Topic topic);

  /** Returns whether {@code brokerId} has approved the handover request that {@code image} has. */
  boolean hasApprovedHandover(MetadataView image, int brokerId);

  /** Returns whether {@code brokerId} has sent a heartbeat in this controller's term. */
  boolean hasSentHeartbeat(int brokerId);

  /**
   * Returns whether {@code candidateId} may lead without the records of {@code backlogBrokerId}.
   */
  boolean hasBacklogWaitTimedOut(MetadataView image, int backlogBrokerId, int candidateId);

  UnlistedReplicas getUnlistedReplicas(PartitionEntry entry);

  /**
   * Returns an upper bound of the last leader epoch in which {@code entry} committed a record.
   *
   * @param completeIds replicas that have missed no commit
   */
  int findLastCommitEpoch(PartitionEntry entry, int[] completeIds);
}
