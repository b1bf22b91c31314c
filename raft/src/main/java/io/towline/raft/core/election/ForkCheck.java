package io.towline.raft.core.election;

import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.log.ForcedRecord;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;

/**
 * Keeps a quorum's only voter from deposing nodes that take it for one of several. Its directory
 * may be a copy from before the quorum grew, so it does not tell them its epoch. Once another
 * leader shows that this log is a second history, it halts: following that leader could join two
 * logs that use one epoch.
 */
public final class ForkCheck {
  private final ReplicaContext context;
  private final Replica replica;
  private boolean isHalting;

  public ForkCheck(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /**
   * Checks a leader that has this node's key among its voters, and returns whether this node may
   * answer it. After a proof of a fork, the process halts as soon as it has stored {@link
   * LogMark#FORK}.
   */
  boolean checkLeader(int leaderId, int epoch) {
    if (!isSoleVoter()
        || leaderId < 0
        || leaderId == context.config().localId()
        || isDiscardedEpoch(epoch)) {
      return !isHalting;
    }
    if (!isHalting && isOtherHistory(leaderId, epoch)) {
      isHalting = true;
      LogPosition logEnd = context.log().getEnd();
      context
          .disk()
          .write(
              new DiskTask.WriteMark(LogMark.FORK, logEnd),
              () -> {
                throw new IllegalStateException(
                    "The log is a second history: this node has led as the only voter up to %s, but node %d leads this cluster in epoch %d. The log is unchanged. See docs/operations/recovery.md."
                        .formatted(logEnd, leaderId, epoch));
              });
    }
    // A former leader of this history needs no answer: it resigns for lack of a majority.
    return !isHalting && epoch >= replica.getEpoch();
  }

  /**
   * Checks a candidate that has this node's key among its voters, and returns whether this node may
   * answer it. The log of a former voter ends before its removal, or in an earlier epoch.
   */
  boolean checkCandidate(int epoch, LogPosition logEnd) {
    return !(replica.getRole() instanceof Leader)
        || !isSoleVoter()
        || isDiscardedEpoch(epoch)
        || logEnd.compareTo(getSoleVoterStart()) <= 0;
  }

  /** Returns whether this node may answer the EndQuorumEpoch of {@code epoch}. */
  boolean checkResignedLeader(int epoch) {
    return !isSoleVoter()
        || isDiscardedEpoch(epoch)
        || (epoch >= replica.getEpoch() && !(replica.getRole() instanceof Leader));
  }

  private boolean isSoleVoter() {
    return context.getVoterSet().size() == 1 && context.isVoter();
  }

  /** Returns whether an operator has chosen this log over the history of {@code epoch}. */
  private boolean isDiscardedEpoch(int epoch) {
    return epoch < replica.getEpoch() && ForcedRecord.maySeparateEpochs(epoch, replica.getEpoch());
  }

  private boolean isOtherHistory(int leaderId, int epoch) {
    // A former voter can have led up to the epoch of its removal, and after it until the commit.
    return replica.getRole() instanceof Leader
        && (epoch >= replica.getEpoch()
            || (epoch > getSoleVoterStart().epoch() && !wasVoter(leaderId)));
  }

  /** Returns the earliest known position from which this node has been the only voter. */
  private LogPosition getSoleVoterStart() {
    VoterHistory history = context.log().getVoterHistory();
    CommittedVoters committed = context.committedVoters().findRange();
    LogPosition recordEnd =
        context
            .log()
            .getView()
            .getPositionAt(Math.max(history.offset() + 1, context.log().getView().startOffset()));
    return committed != null
            && committed.keysHash() == CommittedVoters.hashKeys(history)
            && context.log().isVoterSetCommitted()
            && committed.start().endOffset() < recordEnd.endOffset()
        ? committed.start()
        : recordEnd;
  }

  private boolean wasVoter(int nodeId) {
    for (VoterHistory entry = context.log().getVoterHistory();
        entry != null;
        entry = entry.previous()) {
      if (entry.voterSet().find(nodeId) != null) {
        return true;
      }
    }
    return false;
  }
}
