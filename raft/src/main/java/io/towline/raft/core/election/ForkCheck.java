package io.towline.raft.core.election;

import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;

/**
 * Halts a dynamic quorum's only voter once another leader shows that this log is a second history:
 * the directory is a copy from before the quorum grew, and has led alone. Following that leader
 * could join two logs that use one epoch, and deposing it would halt the intact voters.
 */
final class ForkCheck {
  private final ReplicaContext context;
  private final Replica replica;
  private boolean isHalting;

  ForkCheck(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /**
   * Checks a leader that has this node's key among its voters, and returns whether this node may
   * answer it. Otherwise the process halts as soon as it has stored {@link LogMark#FORK}.
   */
  boolean checkLeader(int leaderId, int epoch) {
    if (!isHalting && isOtherHistory(leaderId, epoch)) {
      isHalting = true;
      LogPosition logEnd = context.log().getEnd();
      context
          .disk()
          .write(
              new DiskTask.WriteMark(LogMark.FORK, logEnd),
              () -> {
                throw new IllegalStateException(
                    "The log is a second history: this node has led as the only voter up to %s, but node %d leads this cluster in epoch %d. The log is unchanged. See docs/recovery.md."
                        .formatted(logEnd, leaderId, epoch));
              });
    }
    return !isHalting;
  }

  private boolean isOtherHistory(int leaderId, int epoch) {
    VoterHistory history = context.log().getVoterHistory();
    if (!(replica.getRole() instanceof Leader)
        || history.kraftVersion() == 0
        || history.voterSet().size() > 1
        || !context.isVoter()
        || leaderId < 0
        || leaderId == context.config().localId()) {
      return false;
    }
    // A former voter can have led up to the epoch of its removal, and after it until the commit.
    VoterHistory previous = history.previous();
    return epoch >= replica.getEpoch()
        || (epoch > context.log().getView().getPositionAt(history.offset() + 1).epoch()
            && (previous == null || previous.voterSet().find(leaderId) == null));
  }
}
