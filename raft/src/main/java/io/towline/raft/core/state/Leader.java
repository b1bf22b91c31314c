package io.towline.raft.core.state;

import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Appends to the log and derives the high watermark from the voters' fetch offsets. */
public final class Leader implements Role {
  /**
   * A resignation that waits for a successor to catch up. Appends are dropped meanwhile.
   *
   * @param successorId -1 for whichever voter is furthest ahead
   */
  public record Handover(int successorId, long deadlineMs, String reason) {}

  private final ReplicaKey localKey;
  private final long epochStartOffset;
  private final Map<ReplicaKey, Voter> reportedVoters = new HashMap<>();
  private VoterSet voterSet = VoterSet.EMPTY;
  private List<VoterProgress> otherVoters = List.of();
  private long highWatermark = -1;
  private @Nullable Handover handover;
  private long confirmationRound;

  Leader(ReplicaKey localKey, long epochStartOffset) {
    this.localKey = localKey;
    this.epochStartOffset = epochStartOffset;
  }

  public long getEpochStartOffset() {
    return epochStartOffset;
  }

  /** Returns the high watermark, or -1 until a record of this epoch commits. */
  public long getHighWatermark() {
    return highWatermark;
  }

  public List<VoterProgress> getOtherVoters() {
    return otherVoters;
  }

  /** Returns the UpdateRaftVoter reports of a static quorum, which its log cannot store. */
  public Map<ReplicaKey, Voter> getReportedVoters() {
    return reportedVoters;
  }

  public @Nullable VoterProgress findVoter(ReplicaKey key) {
    for (VoterProgress voter : otherVoters) {
      if (voter.getKey().matches(key)) {
        return voter;
      }
    }
    return null;
  }

  public @Nullable Handover getHandover() {
    return handover;
  }

  /** Starts a handover, unless one is in progress. */
  public void beginHandover(Handover requested) {
    if (handover == null) {
      handover = requested;
    }
  }

  /** Replaces the voter set. Voters that keep their key keep their progress. */
  public void setVoterSet(VoterSet updated, long nowMs) {
    if (updated.equals(voterSet)) {
      return;
    }
    var tracked = new ArrayList<VoterProgress>();
    for (Voter voter : updated.voters()) {
      if (!voter.key().matches(localKey)) {
        tracked.add(
            otherVoters.stream()
                .filter(known -> known.getKey().equals(voter.key()))
                .findFirst()
                .orElseGet(() -> new VoterProgress(voter.key(), nowMs)));
      }
    }
    voterSet = updated;
    otherVoters = tracked;
  }

  /**
   * Advances the high watermark. The leader counts itself only up to {@code durableOffset}.
   *
   * @param uncountedId a voter whose acknowledgements do not count, or -1
   */
  public void updateHighWatermark(long durableOffset, int uncountedId) {
    long majorityOffset =
        getMajorityValue(durableOffset, VoterProgress::getMatchOffset, uncountedId);
    // A majority does not protect records of earlier epochs until one of this epoch follows them:
    // a voter with a later last epoch could still win and overwrite them.
    if (majorityOffset > epochStartOffset && majorityOffset > highWatermark) {
      highWatermark = majorityOffset;
    }
  }

  /** Returns the latest time since which a majority has been in contact. */
  public long getMajorityContactMs(long nowMs, int uncountedId) {
    return getMajorityValue(nowMs, VoterProgress::getLastContactMs, uncountedId);
  }

  /** Returns the host's monotonic time since which a majority has fetched. */
  public long getMajorityContactMonotonicMs() {
    return getMajorityValue(Long.MAX_VALUE, VoterProgress::getLastContactMonotonicMs);
  }

  /** Begins to confirm that this node still leads, and returns the number of that round. */
  public long beginConfirmationRound() {
    return ++confirmationRound;
  }

  public long getConfirmationRound() {
    return confirmationRound;
  }

  /** Returns the latest round after whose beginning a majority followed this leader. */
  public long getConfirmedRound() {
    return getMajorityValue(
        confirmationRound, voter -> voter.getFetchSequence().getConfirmedRound());
  }

  /** Returns the time after which a majority has had no late Fetch; negative if it never had. */
  public long getLastMajorityDelayMs() {
    return -getMajorityValue(Long.MAX_VALUE, voter -> -voter.getLastLateFetchMs());
  }

  /** Returns the other voters: {@code firstId}, then by descending match offset. */
  public List<ReplicaKey> rankSuccessors(int firstId) {
    return otherVoters.stream()
        .sorted(
            Comparator.comparing((VoterProgress voter) -> voter.getKey().nodeId() != firstId)
                .thenComparingLong(voter -> -voter.getMatchOffset()))
        .map(VoterProgress::getKey)
        .toList();
  }

  /** Returns the highest value that a majority of the voter set has reached. */
  private long getMajorityValue(long localValue, ToLongFunction<VoterProgress> getValue) {
    var values = new long[voterSet.size()];
    Arrays.fill(values, localValue);
    // A leader that has removed itself fills every slot, so it does not count.
    for (int index = 0; index < otherVoters.size(); index++) {
      values[index] = getValue.applyAsLong(otherVoters.get(index));
    }
    Arrays.sort(values);
    return values[values.length - voterSet.getMajoritySize()];
  }

  /** The same, but the voter {@code uncountedId} has reached no value. */
  private long getMajorityValue(
      long localValue, ToLongFunction<VoterProgress> getValue, int uncountedId) {
    return getMajorityValue(
        localKey.nodeId() == uncountedId ? -1 : localValue,
        voter -> voter.getKey().nodeId() == uncountedId ? -1 : getValue.applyAsLong(voter));
  }
}
