package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Voter 1 has started with a current witness, and asks the others for its latest generation. */
class GenerationProbeTest {
  private static final RaftConfig CONFIG = ReplicationTest.createConfig(1, false);

  private final ScriptedReplica voter = startVoter(1);
  private final ScriptedReplica peer = startVoter(2).answerGenerationProbes();

  @Test
  void probesEveryOtherVoter() {
    assertThat(voter.takeGenerationProbes()).map(OutboundRequest::nodeId).containsExactly(2, 3);
  }

  @Test
  void neitherVotesNorCampaignsWithoutAnAnswer() {
    voter.grantVotes(_ -> true);
    voter.runFor(4_000);

    assertThat(voter.getView().epoch()).as("the epoch after a won pre-vote").isOne();
    assertThat(requestVote()).isFalse();
  }

  @Test
  void votesOnceStockVotersHaveAnswered() {
    voter.answerGenerationProbes().poll();

    assertThat(requestVote()).isTrue();
  }

  @Test
  void votesOnceAMajorityKnowsNoLaterGeneration() {
    forwardProbeToPeer();

    assertThat(requestVote()).isTrue();
  }

  @Test
  void recoversIfAVoterKnowsALaterGeneration() {
    peer.call(new QuorumRequests(CONFIG).buildRecoveryProbe(5, /* hasAddress= */ false));
    forwardProbeToPeer();

    assertThat(voter.getView().recoveryPhase().isRecovering()).isTrue();
    assertThat(requestVote()).isFalse();
  }

  private void forwardProbeToPeer() {
    peer.poll();
    OutboundRequest probe = voter.takeGenerationProbes().getFirst();
    voter.respond(probe, peer.call(probe.request()));
  }

  private boolean requestVote() {
    VoteRequest request =
        new QuorumRequests(ReplicationTest.createConfig(2, false))
            .buildVote(CONFIG.localKey(), 2, new LogPosition(9, 1), false);
    var response = (VoteResponse) voter.call(request);
    return response.topics().getFirst().partitions().getFirst().voteGranted();
  }

  private static ScriptedReplica startVoter(int nodeId) {
    return new ScriptedReplica(
        ReplicationTest.createConfig(nodeId, false),
        new ElectionState(1, -1, null),
        List.of(),
        0,
        List.of(),
        List.of());
  }
}
