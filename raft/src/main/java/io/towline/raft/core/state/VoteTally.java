package io.towline.raft.core.state;

import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.VoterSet;
import java.util.HashSet;
import java.util.Set;

/** The answers to one round of votes or pre-votes. */
public final class VoteTally {
  private final VoterSet voterSet;
  private final Set<Integer> grantingIds = new HashSet<>();
  private final Set<Integer> denyingIds = new HashSet<>();

  /** The voters whose answer in flight, if it is a denial, predates their own round. */
  private final Set<Integer> outdatedIds = new HashSet<>();

  /** Starts a round with the local node's own vote, which counts only if it is a voter. */
  VoteTally(VoterSet voterSet, ReplicaKey localKey) {
    this.voterSet = voterSet;
    if (voterSet.contains(localKey)) {
      grantingIds.add(localKey.nodeId());
    } else if (voterSet.find(localKey.nodeId()) != null) {
      denyingIds.add(localKey.nodeId());
    }
  }

  public VoterSet getVoterSet() {
    return voterSet;
  }

  public Set<Integer> getGrantingIds() {
    return grantingIds;
  }

  public boolean hasAnswer(int voterId) {
    return grantingIds.contains(voterId) || denyingIds.contains(voterId);
  }

  public void recordAnswer(int voterId, boolean isGranted) {
    if (isGranted) {
      grantingIds.add(voterId);
    } else if (!outdatedIds.remove(voterId)) {
      denyingIds.add(voterId);
    }
  }

  public boolean hasDenial(int voterId) {
    return denyingIds.contains(voterId);
  }

  /** Forgets a denial, even one that is still in flight, so that the voter is asked again. */
  public void removeDenial(int voterId) {
    if (!denyingIds.remove(voterId)) {
      outdatedIds.add(voterId);
    }
  }

  public boolean isWon() {
    return grantingIds.size() >= voterSet.getMajoritySize();
  }

  public boolean isLost() {
    return voterSet.size() - denyingIds.size() < voterSet.getMajoritySize();
  }
}
