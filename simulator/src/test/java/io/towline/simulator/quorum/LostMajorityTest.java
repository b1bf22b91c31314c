package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.simulator.disk.MemoryDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that may lack committed records leads only after {@code towline quorum recover}. */
class LostMajorityTest {
  private static final int ABSTENTION_MS = 20_000;

  @ParameterizedTest
  @CsvSource({"3, false, false", "3, false, true", "3, true, false", "5, false, false"})
  void reformattedMajorityDoesNotElectLaggingSurvivor(
      int voterCount, boolean isDynamic, boolean isSurvivorWitnessLost) {
    ClusterSpec spec = ClusterSpec.create(voterCount);
    var quorum = new ScriptedQuorum(isDynamic ? spec.withDynamicVoters(0, false) : spec);
    int majoritySize = voterCount / 2 + 1;
    IntStream.rangeClosed(majoritySize + 1, voterCount)
        .forEach(id -> quorum.cluster.getNode(id).kill());
    quorum.commitRecord();
    IntStream.rangeClosed(1, majoritySize).forEach(id -> replaceMachine(quorum, id));
    if (isSurvivorWitnessLost) {
      quorum.cluster.getNode(voterCount).deleteWitness();
    }

    quorum.cluster.startAll();

    assertWaitsForOperator(quorum, quorum.cluster.getNode(1));
  }

  @Test
  void reformattedMajorityDoesNotAcknowledgeDeposedLeader() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode deposed = quorum.deposeFirstLeader();
    quorum.commitRecord();
    replaceMachine(quorum, 2);
    replaceMachine(quorum, 3);
    quorum.network.setLossProbability(_ -> 0);
    assertThat(deposed.getView().role()).isEqualTo(RoleName.LEADER);

    quorum.cluster.startAll();

    Workload.start(quorum.cluster, 10, 0);

    assertWaitsForOperator(quorum, quorum.cluster.getNode(2));
  }

  @Test
  void partialCopyOnReformattedVoterIsNoEvidenceAfterRestart() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withFetchMaxBytes(1));
    QuorumNode partial = quorum.cluster.getNode(2);
    quorum.cluster.getNode(3).kill();
    IntStream.range(0, 10).forEach(_ -> quorum.commitRecord());
    replaceMachine(quorum, 2);
    partial.start();
    quorum.waitUntil(() -> partial.getView().log().endOffset() > 2);
    partial.kill();
    replaceMachine(quorum, 1);

    quorum.cluster.startAll();

    assertThat(partial.getView().log().endOffset()).isBetween(1L, quorum.getCommitOffset() - 1);
    assertWaitsForOperator(quorum, partial);
  }

  @Test
  void failedWriteDoesNotEraseProofOfLoss() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode restored = quorum.cluster.getNode(2);
    quorum.waitForConvergence();
    MemoryDisk.Backup backup = restored.createBackup(QuorumNode.METADATA_DIRECTORY);
    quorum.cluster.getNode(3).kill();
    quorum.commitRecord();
    restored.restore(backup);
    restored.start();
    quorum.waitUntil(() -> restored.getView().log().endOffset() == quorum.getCommitOffset());
    restored.getMachine().getDisk().failNextSync();
    quorum.waitUntil(() -> restored.findHost() == null);
    replaceMachine(quorum, 1);

    quorum.cluster.startAll();

    assertWaitsForOperator(quorum, restored);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRecoveryEndsTheWait(boolean isLossProven) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode survivor = quorum.cluster.getNode(3);
    quorum.waitForConvergence();
    quorum.cluster.getNode(1).reformat(!isLossProven);
    quorum.cluster.getNode(2).reformat(!isLossProven);
    quorum.cluster.startAll();
    assertWaitsForOperator(quorum, quorum.cluster.getNode(1));

    int epoch = quorum.getEpoch();
    survivor.kill();
    survivor.forceRecovery(epoch, false);
    survivor.start();

    quorum.waitForConvergence();
  }

  @Test
  void earlierForcedRecoveryDoesNotCoverLaterLoss() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode survivor = quorum.cluster.getNode(3);
    quorum.waitForConvergence();
    survivor.kill();
    survivor.forceRecovery(quorum.getEpoch(), false);
    survivor.start();
    quorum.runFor(5000);
    quorum.waitForConvergence();
    replaceMachine(quorum, 1);
    replaceMachine(quorum, 2);
    survivor.kill();

    quorum.cluster.startAll();

    assertWaitsForOperator(quorum, quorum.cluster.getNode(1));

    // docs/operations/recovery.md repeats the command in this state.
    int epoch = quorum.getEpoch();
    survivor.kill();
    survivor.forceRecovery(epoch, false);
    survivor.start();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterRestoredToQuorumOfTwoDoesNotElectLaggingPeer(boolean isWitnessLost) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(2).withDynamicVoters(1, false));
    QuorumNode restored = quorum.getLeader();
    QuorumNode lagging = quorum.getFollowers().getFirst();
    QuorumNode added = quorum.cluster.getNode(3);
    quorum.waitForConvergence();
    quorum.runFor(100);
    MemoryDisk.Backup backup = restored.createBackup(QuorumNode.METADATA_DIRECTORY);
    lagging.kill();
    quorum.call(restored, AdminRequests.buildAddition(added), AddRaftVoterResponse.class);
    // The addition commits only once both former voters have it.
    lagging.start();
    quorum.commitRecord();
    lagging.kill();
    quorum.commitRecord();

    added.kill();
    restored.restore(backup);
    if (isWitnessLost) {
      restored.deleteWitness();
    }
    restored.start();
    lagging.start();

    LostDiskTest.assertNoElectionUntilRestart(quorum, added);
  }

  /** Stock's directories have no witness either. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void votersWithoutWitnessesAndOneEmptyDiskNeedNoOperator(int voterCount) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(voterCount));
    quorum.waitForConvergence();
    quorum.cluster.getNodes().forEach(QuorumNode::deleteWitness);
    replaceMachine(quorum, 1);

    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  private static void replaceMachine(ScriptedQuorum quorum, int nodeId) {
    quorum.cluster.getNode(nodeId).deleteWitness();
    quorum.cluster.getNode(nodeId).reformat(false);
  }

  private static void assertWaitsForOperator(ScriptedQuorum quorum, QuorumNode recovering) {
    quorum.runFor(ABSTENTION_MS);
    assertThat(quorum.cluster.findLeader()).isNull();
    assertThat(recovering.getView().recoveryPhase()).isEqualTo(RecoveryPhase.SURVEYING);
    assertThat(recovering.getView().recoveryStatus()).contains("towline quorum recover");
  }
}
