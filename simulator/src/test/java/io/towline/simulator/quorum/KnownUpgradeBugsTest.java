package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownUpgradeBugsTest {
  private static final int LEADER_TIMEOUT_MS = 20_000;

  // journal/bugs/quorum/Q-028-sole-voter-after-upgrade.md
  @Test
  void soleVoterWithUnverifiedWitnessLeadsWhileABootstrapServerIsAbsent() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(1, false));
    quorum.waitForConvergence();
    QuorumNode voter = quorum.getLeader();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    voter.start();
    quorum.commitRecord();

    voter.kill();
    voter.deleteWitness();
    voter.start();
    quorum.runFor(LEADER_TIMEOUT_MS);
    assertThat(voter.getView().voterSet().listIds()).containsExactly(voter.getId());
    QuorumNode leader = quorum.cluster.findLeader();

    assertThatThrownBy(() -> assertThat(leader).isEqualTo(voter))
        .isInstanceOf(AssertionError.class);
  }
}
