package io.towline.raft.core.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The voters of one configuration, ordered by node id. */
public record VoterSet(List<Voter> voters) {
  public static final VoterSet EMPTY = new VoterSet(List.of());

  public VoterSet {
    voters = voters.stream().sorted(Comparator.comparingInt(Voter::nodeId)).toList();
  }

  public int size() {
    return voters.size();
  }

  public List<Integer> listIds() {
    return voters.stream().map(Voter::nodeId).toList();
  }

  public List<ReplicaKey> listKeys() {
    return voters.stream().map(Voter::key).toList();
  }

  public int getMajoritySize() {
    return voters.size() / 2 + 1;
  }

  public @Nullable Voter find(int nodeId) {
    for (int index = 0; index < voters.size(); index++) {
      if (voters.get(index).nodeId() == nodeId) {
        return voters.get(index);
      }
    }
    return null;
  }

  public boolean contains(ReplicaKey replica) {
    Voter voter = find(replica.nodeId());
    return voter != null && voter.key().matches(replica);
  }

  /** Returns this set with {@code voter} in place of any voter that has its node id. */
  public VoterSet with(Voter voter) {
    var result = new ArrayList<>(without(voter.nodeId()).voters);
    result.add(voter);
    return new VoterSet(result);
  }

  public VoterSet without(int nodeId) {
    return new VoterSet(voters.stream().filter(voter -> voter.nodeId() != nodeId).toList());
  }
}
