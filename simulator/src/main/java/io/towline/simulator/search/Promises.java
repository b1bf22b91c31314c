package io.towline.simulator.search;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.simulator.check.SafetyViolation;
import java.util.List;

/**
 * The elections and commits so far, including those that a disk has lost.
 *
 * @param electedEpochs has the bit of each epoch that has had a leader
 */
record Promises(long electedEpochs, LogPosition commitPoint) {
  static final Promises NONE = new Promises(0, LogPosition.ORIGIN);

  /** Adds the election or commit that {@code view} shows, and throws if it contradicts another. */
  Promises recordView(int nodeId, QuorumView previous, QuorumView view) {
    boolean wasLeader = previous.role() == RoleName.LEADER && previous.epoch() == view.epoch();
    boolean isElected = view.role() == RoleName.LEADER && !wasLeader;
    boolean hasCommitted = wasLeader && view.highWatermark() > previous.highWatermark();
    if (view.epoch() >= Long.SIZE) {
      throw new IllegalStateException("Progress: elections continue in epoch " + view.epoch());
    }
    long epochBit = 1L << view.epoch();
    if (isElected && (electedEpochs & epochBit) != 0) {
      throw new SafetyViolation(
          "One leader: node %d is the second leader of epoch %d".formatted(nodeId, view.epoch()));
    }
    boolean mustHoldCommitPoint =
        isElected
            ? view.epoch() > commitPoint.epoch()
            : hasCommitted && view.highWatermark() >= commitPoint.endOffset();
    if (mustHoldCommitPoint && !holdsCommitPoint(view.log())) {
      throw new SafetyViolation(
          "Durable: leader %d of epoch %d lacks the committed %s"
              .formatted(nodeId, view.epoch(), commitPoint));
    }
    if (isElected) {
      return new Promises(electedEpochs | epochBit, commitPoint);
    }
    return mustHoldCommitPoint
        ? new Promises(electedEpochs, view.log().getPositionAt(view.highWatermark()))
        : this;
  }

  /**
   * Checks the invariant of recovery. Each election and commit has the promises of a majority, so
   * the voters that may act against it must be a minority.
   */
  void checkInvariant(List<VoterState> voters) {
    int electedEpoch = Long.SIZE - 1 - Long.numberOfLeadingZeros(electedEpochs);
    int earlierEpochCount = 0;
    int shorterLogCount = 0;
    for (VoterState voter : voters) {
      QuorumView view = voter.getView();
      if (view.recoveryPhase().canAcknowledge() && view.epoch() < electedEpoch) {
        earlierEpochCount++;
      }
      if (view.recoveryPhase() == RecoveryPhase.CURRENT && !holdsCommitPoint(view.log())) {
        shorterLogCount++;
      }
    }
    if (2 * earlierEpochCount > voters.size()) {
      throw new SafetyViolation(
          "Epoch floor: a majority may acknowledge below the elected epoch " + electedEpoch);
    }
    if (2 * shorterLogCount > voters.size()) {
      throw new SafetyViolation(
          "Log floor: a majority may vote without the committed " + commitPoint);
    }
  }

  private boolean holdsCommitPoint(LogView log) {
    return commitPoint.endOffset() == 0
        || (commitPoint.endOffset() <= log.endOffset()
            && log.getPositionAt(commitPoint.endOffset()).equals(commitPoint));
  }
}
