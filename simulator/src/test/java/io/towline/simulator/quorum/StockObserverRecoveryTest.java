package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.simulator.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rebooted sole voter whose bootstrap servers run stock, and so do not describe their logs. */
class StockObserverRecoveryTest {
  private static final int ABSTENTION_MS = 20_000;

  private final ScriptedQuorum quorum = createQuorum(2);
  private final QuorumNode voter = quorum.cluster.getNode(1);

  @BeforeEach
  void removeStockVoters() {
    removeStockVoters(quorum, 2, 3);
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
    restartRepeatedly(quorum);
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
    restartRepeatedly(quorum);
    quorum.network.heal();
    voter.start();

    quorum.waitForConvergence();
  }

  @Test
  void restoredSoleVoterRejoinsAfterRepeatedStartsBesideOnlyALaggingStockObserver() {
    ScriptedQuorum largerQuorum = createQuorum(3);
    removeStockVoters(largerQuorum, 2, 3, 4);
    QuorumNode restoredVoter = largerQuorum.cluster.getNode(1);
    QuorumNode observer = largerQuorum.cluster.getNode(4);
    observer.losePower();
    MemoryDisk.Backup backup = restoredVoter.createBackup(QuorumNode.METADATA_DIRECTORY);
    assertThat(VoterChangeTest.addVoter(largerQuorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(VoterChangeTest.addVoter(largerQuorum, 3)).isEqualTo(ErrorCode.NONE);
    largerQuorum.runFor(5_000);
    restoredVoter.losePower();
    restoredVoter.restore(backup);
    largerQuorum.commitRecord();
    Set<Integer> isolatedIds = Set.of(1, 4);
    largerQuorum.network.block(message ->
        isolatedIds.contains(message.sourceId()) != isolatedIds.contains(message.destinationId()));
    observer.start();
    restartRepeatedly(largerQuorum);
    largerQuorum.network.heal();
    restoredVoter.start();

    largerQuorum.waitForConvergence();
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

  private static ScriptedQuorum createQuorum(int stockCount) {
    var implementations = new ArrayList<>(List.of(Implementation.TOWLINE));
    implementations.addAll(Collections.nCopies(stockCount, Implementation.STOCK_4_4));
    return new ScriptedQuorum(
        ClusterSpec.create(implementations).withDynamicVoters(0, false), 0, true);
  }

  private static void removeStockVoters(ScriptedQuorum quorum, int... voterIds) {
    quorum.waitForConvergence();
    assertThat(quorum.getLeader().getId()).isEqualTo(1);
    for (int voterId : voterIds) {
      assertThat(VoterChangeTest.removeVoter(quorum, voterId)).isEqualTo(ErrorCode.NONE);
    }
    quorum.waitForConvergence();
  }

  private static void restartRepeatedly(ScriptedQuorum quorum) {
    QuorumNode voter = quorum.cluster.getNode(1);
    for (int startCount = 0; startCount < 5; startCount++) {
      voter.start();
      quorum.runFor(8_000);
      voter.losePower();
    }
  }
}
