package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.simulator.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rebooted sole voter whose bootstrap servers run stock, and so do not describe their logs. */
class StockObserverRecoveryTest {
  private static final int ABSTENTION_MS = 20_000;

  private final ScriptedQuorum quorum =
      new ScriptedQuorum(
          ClusterSpec.create(
                  List.of(
                      Implementation.TOWLINE, Implementation.STOCK_4_4, Implementation.STOCK_4_4))
              .withDynamicVoters(0, false),
          0,
          true);
  private final QuorumNode voter = quorum.cluster.getNode(1);

  @BeforeEach
  void removeStockVoters() {
    quorum.waitForConvergence();
    assertThat(quorum.getLeader()).isEqualTo(voter);
    assertThat(VoterChangeTest.removeVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.removeVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
  }

  @Test
  void rebootedSoleVoterLeadsBesideStockObservers() {
    voter.losePower();
    voter.start();

    quorum.waitForConvergence();
  }

  @Test
  void rebootedSoleVoterLeadsOnceItReachesItsStockObservers() {
    voter.losePower();
    quorum.isolate(voter);
    restartRepeatedly();
    voter.start();
    quorum.runFor(8_000);
    quorum.network.heal();

    quorum.waitForConvergence();
  }

  @Test
  void restoredSoleVoterRejoinsAStockLeaderAfterRepeatedIsolatedStarts() {
    MemoryDisk.Backup backup = voter.createBackup(QuorumNode.METADATA_DIRECTORY);
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    voter.losePower();
    voter.restore(backup);
    quorum.commitRecord();
    quorum.isolate(voter);
    restartRepeatedly();
    quorum.network.heal();
    voter.start();

    quorum.waitForConvergence();
  }

  @Test
  void restoredSoleVoterDoesNotLeadBesideLeaderlessStockVoters() {
    MemoryDisk.Backup backup = voter.createBackup(QuorumNode.METADATA_DIRECTORY);
    assertThat(VoterChangeTest.addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.waitForConvergence();
    quorum.network.block(
        message -> message.sourceId() != voter.getId() && message.body() instanceof VoteRequest);
    voter.losePower();
    voter.restore(backup);
    quorum.runFor(5_000);

    voter.start();
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader()).isNull();
    quorum.network.heal();
    quorum.waitForConvergence();
  }

  private void restartRepeatedly() {
    for (int startCount = 0; startCount < 5; startCount++) {
      voter.start();
      quorum.runFor(8_000);
      voter.losePower();
    }
  }
}
