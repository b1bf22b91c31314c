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
    (isGranted ? grantingIds : denyingIds).add(voterId);
  }

  public boolean hasDenial(int voterId) {
    return denyingIds.contains(voterId);
  }

  /** Forgets a denial, so that the voter is asked again. */
  public void removeDenial(int voterId) {
    denyingIds.remove(voterId);
  }

  public boolean isWon() {
    return grantingIds.size() >= voterSet.getMajoritySize();
  }

  public boolean isLost() {
    return voterSet.size() - denyingIds.size() < voterSet.getMajoritySize();
  }
}
