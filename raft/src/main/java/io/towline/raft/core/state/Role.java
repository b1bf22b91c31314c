package io.towline.raft.core.state;

import io.towline.raft.core.model.ReplicaKey;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part that a replica plays in its epoch. Any role that learns of a higher epoch becomes {@link
 * Follower} or {@link Unattached}.
 *
 * <pre>
 * Unattached, Follower, Resigned -> Prospective   election timer
 * Follower    -> Candidate    first successor in EndQuorumEpoch
 * Prospective -> Candidate    majority of pre-votes
 * Prospective -> Follower or Unattached   round lost, or the leader answers
 * Candidate   -> Leader       majority of votes
 * Candidate   -> Unattached   round lost
 * Leader      -> Resigned     check-quorum, handover or own removal
 * </pre>
 */
public sealed interface Role
    permits Role.Unattached, Role.Prospective, Role.Candidate, Role.Resigned, Follower, Leader {

  /** Knows no leader that it can reach. */
  record Unattached() implements Role {}

  /**
   * Asks for pre-votes.
   *
   * @param follower the previous role, which keeps fetching in case its leader is alive
   */
  record Prospective(VoteTally tally, @Nullable Follower follower) implements Role {}

  /** Asks for binding votes. */
  record Candidate(VoteTally tally) implements Role {}

  /**
   * Has led this epoch and never will again.
   *
   * @param followerIds the voters known to have this node's address
   * @param notifiedIds the voters that have answered EndQuorumEpoch
   * @param unreachableIds the voters whose EndQuorumEpoch has failed
   */
  record Resigned(
      List<ReplicaKey> successors,
      Set<Integer> followerIds,
      Set<Integer> notifiedIds,
      Set<Integer> unreachableIds)
      implements Role {}
}
