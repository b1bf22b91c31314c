package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A candidacy outlives the recovery of a voter that has forgotten its vote for it. */
class ForgottenVoteTest {
  private static final RaftConfig.Timeouts LONG_TIMEOUTS =
      new RaftConfig.Timeouts(60_000, 2000, 1000, 60_000, 20, 100, 500, 2000, 50);

  @Test
  void candidateWithLongerTimeoutsDoesNotWinOnForgottenVote() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode candidate = quorum.cluster.getNode(2);
    QuorumNode wiped = quorum.cluster.getNode(3);
    candidate.kill();
    candidate.setTimeouts(LONG_TIMEOUTS);
    candidate.start();
    quorum.waitForConvergence();
    quorum.runFor(1000);

    // Voters 2 to 4 lose the leader until the candidate has won its pre-vote and one vote.
    quorum.network.block(message ->
        message.sourceId() == 2
            && message.destinationId() != 3
            && candidate.getView().role() == RoleName.CANDIDATE);
    SimulatedNetwork.BlockRule competingMessages =
        quorum.network.block(message ->
            (message.sourceId() == 1 && message.destinationId() <= 4)
                || (message.sourceId() != 2 && message.body() instanceof VoteRequest));
    quorum.waitUntil(() -> wiped.getView().election().getVotedId() == 2);
    quorum.network.block(
        message -> message.destinationId() == 2 && !(message.body() instanceof VoteResponse));
    quorum.network.setLossProbability(
        message -> message.sourceId() == 3 && message.destinationId() != 2 ? 1 : 0);
    quorum.runFor(5);
    wiped.deleteWitness();
    wiped.reformat(false);
    quorum.network.unblock(competingMessages);
    quorum.network.setLossProbability(_ -> 0);

    wiped.start();
    quorum.waitUntil(() -> wiped.getView().recoveryPhase() == RecoveryPhase.CURRENT);
    assertThat(candidate.getView().role()).isEqualTo(RoleName.CANDIDATE);

    // A record commits without voter 4, which then receives the delayed Vote request.
    QuorumNode leader = quorum.getLeader();
    quorum.waitUntil(() -> quorum.cluster.getNode(4).getView().isCaughtUp());
    quorum.network.setLossProbability(message ->
        message.destinationId() == 4 && !(message.body() instanceof VoteRequest) ? 1 : 0);
    quorum.commitRecord();
    leader.getHost().getProcess().pause();
    quorum.cluster.getNode(5).getHost().getProcess().pause();
    quorum.network.heal();
    quorum.runFor(100);

    assertThat(candidate.getView().role()).isNotEqualTo(RoleName.LEADER);
    leader.getHost().getProcess().resume();
    quorum.cluster.getNode(5).getHost().getProcess().resume();
    quorum.waitForConvergence();
  }

  /** A 3.9 voter has no pre-vote, so it raises its epoch while it is isolated. */
  @Test
  void candidateWithoutPreVoteGetsNoVoteAboveTheEpochFloorOfARecovery() {
    var voters = new ArrayList<>(Collections.nCopies(4, Implementation.TOWLINE));
    voters.add(Implementation.STOCK_3_9);
    var quorum = new ScriptedQuorum(ClusterSpec.create(voters));
    quorum.waitForConvergence();
    QuorumNode candidate = quorum.cluster.getNode(5);
    QuorumNode voter = quorum.getFollowers().getFirst();
    int epoch = quorum.getEpoch();
    assertThat(quorum.getLeader()).isNotEqualTo(candidate);
    quorum.isolate(candidate);
    quorum.waitUntil(() -> candidate.getView().epoch() >= epoch + 2);

    quorum.network.heal();
    quorum.isolate(candidate, voter);
    quorum.waitUntil(() -> voter.getView().epoch() > epoch + 1);

    // After the loss of its disk, a survey of the other three would put its floor at epoch + 1.
    assertThat(voter.getView().election().getVotedId()).isNotEqualTo(candidate.getId());
    quorum.network.heal();
    quorum.waitForConvergence();
  }
}
