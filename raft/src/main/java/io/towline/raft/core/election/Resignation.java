package io.towline.raft.core.election;

import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.Role;
import io.towline.raft.core.wire.LeaderHint;
import java.util.List;

/** Tells the other voters of a resignation, and judges when a shutdown may end. */
public final class Resignation {
  private final ReplicaContext context;
  private final Replica replica;
  private final Leadership leadership;
  private long shutdownDeadlineMs;
  private boolean isAwaitingSuccessor;

  public Resignation(ReplicaContext context, Replica replica, Leadership leadership) {
    this.context = context;
    this.replica = replica;
    this.leadership = leadership;
  }

  public void beginShutdown() {
    replica.setShuttingDown();
    if (replica.getRole() instanceof Leader leader) {
      isAwaitingSuccessor = !leader.getOtherVoters().isEmpty();
      shutdownDeadlineMs = context.clock().getNowMs() + context.config().timeouts().requestMs();
      leadership.beginHandover(leader, -1, "shutting down");
    }
  }

  /**
   * Returns whether the process may stop. A former leader stays to vote for its successor, to
   * redirect its observers and to learn which of its last appends have committed, unless too few
   * voters are left to elect one.
   */
  public boolean isShutdownComplete(long deliveredOffset) {
    if (!replica.isShuttingDown() || replica.getRole() instanceof Leader) {
      return false;
    }
    VoterSet voterSet = context.getVoterSet();
    return !isAwaitingSuccessor
        || (replica.getView().isCaughtUp() && deliveredOffset >= context.log().getHighWatermark())
        || context.clock().getNowMs() >= shutdownDeadlineMs
        || (replica.getRole() instanceof Role.Resigned resigned
            && voterSet.size() - resigned.unreachableIds().size() < voterSet.getMajoritySize());
  }

  public void poll() {
    if (!(replica.getRole() instanceof Role.Resigned resigned)) {
      return;
    }
    for (Voter voter : context.getVoterSet().voters()) {
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null
          && !resigned.notifiedIds().contains(voter.nodeId())
          && replica.getRoleRequests().isReady(voter.nodeId())) {
        notifyVoter(resigned, voter.nodeId(), endpoint);
      }
    }
  }

  private void notifyVoter(Role.Resigned resigned, int voterId, RaftEndpoint endpoint) {
    // Stock omits its listeners, which is fatal to a peer whose voter set lacks the leader.
    boolean isAddressKnown =
        context.log().getVoterHistory().kraftVersion() == 0
            || resigned.followerIds().contains(voterId);
    List<RaftEndpoint> listeners = isAddressKnown ? List.of() : context.config().localEndpoints();
    replica
        .getRoleRequests()
        .send(
            voterId,
            endpoint,
            context.requests().buildEndEpoch(replica.getEpoch(), resigned.successors(), listeners),
            EndQuorumEpochResponse.class,
            response -> handleResponse(resigned, voterId, response),
            _ -> resigned.unreachableIds().add(voterId));
  }

  private void handleResponse(
      Role.Resigned resigned, int voterId, EndQuorumEpochResponse response) {
    resigned.notifiedIds().add(voterId);
    resigned.unreachableIds().remove(voterId);
    replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
  }
}
