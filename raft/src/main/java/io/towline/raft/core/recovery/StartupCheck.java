package io.towline.raft.core.recovery;

import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the reachable voters whether their leader remembers more records than the local log has.
 * This detects a rollback that took the witness along.
 */
final class StartupCheck {
  private final ReplicaContext context;
  private final Replica replica;
  private final RequestTracker requests;
  private final long deadlineMs;
  private boolean isStarted;
  private int pendingCount;

  StartupCheck(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    requests = context.createTracker(OutboundRequest.Lane.FETCH);
    deadlineMs = context.clock().getNowMs() + context.config().timeouts().electionMs();
  }

  private void sendRequests() {
    isStarted = true;
    for (Voter voter : context.getVoterSet().voters()) {
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null) {
        pendingCount++;
        QuorumDescription.requestDescription(
            context, requests, voter.nodeId(), endpoint, this::handleDescription);
      }
    }
  }

  /** Returns whether the leader or every voter has answered, or the check has timed out. */
  boolean poll() {
    if (!isStarted) {
      sendRequests();
    }
    if (pendingCount > 0 && !context.clock().hasExpired(deadlineMs)) {
      return false;
    }
    // A later answer would report this run's own acknowledgements.
    requests.cancel();
    return true;
  }

  private void handleDescription(@Nullable QuorumDescription description) {
    pendingCount--;
    if (description == null
        || description.epoch() < replica.getEpoch()
        || replica.getRecoveryPhase() != RecoveryPhase.VERIFYING) {
      return;
    }
    pendingCount = 0;
    long acknowledgedOffset = description.findEndOffset(context.config().localKey());
    long endOffset = context.log().getEnd().endOffset();
    if (acknowledgedOffset > endOffset) {
      replica.beginRecovery(
          "the log ends at offset %d, but leader %d has an acknowledgement of offset %d"
              .formatted(endOffset, description.leaderId(), acknowledgedOffset),
          Witness.Status.INCOMPLETE);
    }
    replica.observeLeader(new LeaderHint(description.epoch(), description.leaderId(), List.of()));
  }
}
