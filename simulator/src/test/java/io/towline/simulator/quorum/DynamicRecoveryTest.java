package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.raft.disk.MetadataPaths;
import io.towline.simulator.disk.MemoryDisk;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reboots and restored volumes while the logs name different voters. */
class DynamicRecoveryTest {
  private static final int ABSTENTION_MS = 20_000;

  @ParameterizedTest
  @CsvSource({
    "1, 2, 1", "2, 3, 1", "2, 3, 2", "3, 4, 1", "3, 4, 2", "5, 6, 1", "5, 6, 3", "3, 3, 1",
    "3, 3, 2", "3, 1, 1", "3, 1, 2", "2, 2, 1", "2, 1, 1"
  })
  void resumesAfterPowerLossDuringVoterChange(int voterCount, int changedId, int holderCount) {
    ScriptedQuorum quorum = startQuorum(voterCount, 1);
    if (quorum.getLeader().getId() != 1) {
      quorum.call(
          quorum.getLeader(),
          AdminRequests.buildTransfer(quorum.getEpoch(), 1),
          EndQuorumEpochResponse.class);
      quorum.runFor(1000);
    }
    QuorumNode leader = quorum.getLeader();
    QuorumNode changed = quorum.cluster.getNode(changedId);
    var rule =
        quorum.network.block(message ->
            message.body() instanceof FetchResponse && message.destinationId() > holderCount);
    quorum.cluster.sendRequest(
        leader,
        changedId > voterCount
            ? AdminRequests.buildAddition(changed)
            : AdminRequests.buildRemoval(changed.getKey()),
        _ -> {});
    quorum.runFor(100);
    assertThat(quorum.cluster.getNodes())
        .filteredOn(node -> node.getView().voterSet().size() != voterCount)
        .containsExactlyElementsOf(quorum.cluster.getNodes().subList(0, holderCount));

    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    quorum.network.unblock(rule);
    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoVotersResumeWithoutTheRemovedThird(int rebootedCount) {
    ScriptedQuorum quorum = startQuorum(3, 0);
    QuorumNode removed = quorum.cluster.getNode(3);
    removed.kill();
    quorum.call(
        quorum.getLeader(),
        AdminRequests.buildRemoval(removed.getKey()),
        RemoveRaftVoterResponse.class);
    List<QuorumNode> rebooted = quorum.cluster.getNodes().subList(0, rebootedCount);

    rebooted.forEach(QuorumNode::losePower);
    quorum.runFor(5000);
    rebooted.forEach(QuorumNode::start);

    quorum.commitRecord();
  }

  @Test
  void remainingVoterResumesWhileItsRemovedLeaderHasTheLongerLog() {
    ScriptedQuorum quorum = startQuorum(2, 0);
    QuorumNode leader = quorum.getLeader();
    QuorumNode remaining = quorum.getFollowers().getFirst();
    quorum.network.block(message ->
        message.sourceId() == remaining.getId() && remaining.getView().voterSet().size() == 1);
    quorum.cluster.sendRequest(leader, AdminRequests.buildRemoval(leader.getKey()), _ -> {});
    quorum.runFor(100);
    quorum.appendRecord(leader);
    quorum.runFor(100);
    remaining.losePower();
    assertThat(leader.getView().voterSet().listIds()).containsExactly(remaining.getId());
    quorum.runFor(5000);

    quorum.network.heal();
    remaining.start();

    quorum.waitForConvergence();
  }

  @Test
  void strictRepliesDoNotBlockRecovery() {
    var spec =
        new ClusterSpec(
            Collections.nCopies(3, Implementation.TOWLINE),
            0,
            List.of(),
            true,
            false,
            /* isStrict= */ true,
            1 << 20,
            1 << 20,
            0);
    var quorum = new ScriptedQuorum(spec, 0, true);
    QuorumNode survivor = quorum.getLeader();
    quorum.getFollowers().forEach(QuorumNode::losePower);
    quorum.appendRecord(survivor);
    quorum.runFor(5000);

    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void volumeRestoredToSoleVoterLosesNoCommitAfterPowerLoss(
      boolean hasBootstrapServers, boolean hasWitness) {
    ScriptedQuorum quorum = startQuorum(1, 2);
    QuorumNode first = quorum.getLeader();
    MemoryDisk.Backup backup = first.createBackup(QuorumNode.METADATA_DIRECTORY);
    assertThat(addVoter(quorum, 2).errorCode()).isZero();
    assertThat(addVoter(quorum, 3).errorCode()).isZero();
    quorum.waitForConvergence();
    quorum.cluster.getNodes().subList(hasWitness ? 1 : 0, 3).forEach(QuorumNode::losePower);

    first.restore(backup);
    if (!hasBootstrapServers) {
      first.removeBootstrapServers();
    }
    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  @Test
  void copyThatEndsWithASoleVotersElectionIsNotTakenForAForcedRecovery() {
    ScriptedQuorum quorum = startQuorum(1, 2);
    QuorumNode first = quorum.getLeader();
    long endOffset = first.getView().log().endOffset();
    first.kill();
    first.start();
    quorum.waitUntil(() -> first.getView().highWatermark() > endOffset);
    MemoryDisk.Backup backup = first.createBackup(QuorumNode.METADATA_DIRECTORY);
    quorum.waitForConvergence();
    assertThat(addVoter(quorum, 2).errorCode()).isZero();
    assertThat(addVoter(quorum, 3).errorCode()).isZero();
    quorum.waitForConvergence();
    first.losePower();
    first.restore(backup);
    quorum.isolate(first);

    first.start();
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.getLeader()).isNotEqualTo(first);
    quorum.network.heal();
    quorum.waitForConvergence();
  }

  @Test
  void copyThatEndsWithAForcedRecoveryDoesNotLeadAlone() {
    ScriptedQuorum quorum = startQuorum(1, 2);
    QuorumNode first = quorum.getLeader();
    int epoch = quorum.getEpoch();
    first.kill();
    first.forceRecovery(epoch, true);
    MemoryDisk.Backup backup = first.createBackup(QuorumNode.METADATA_DIRECTORY);
    first.start();
    quorum.waitForConvergence();
    assertThat(addVoter(quorum, 2).errorCode()).isZero();
    assertThat(addVoter(quorum, 3).errorCode()).isZero();
    quorum.waitForConvergence();
    first.losePower();
    first.restore(backup);
    quorum.isolate(first);

    first.start();
    quorum.runFor(ABSTENTION_MS);

    assertThat(first.getView().recoveryPhase().isRecovering()).isTrue();
    quorum.network.heal();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootAfterAForcedRecoveryNeedsTheBootstrapServersOrTrust(boolean areServersLost) {
    ScriptedQuorum quorum = startQuorum(3, 0);
    QuorumNode survivor = quorum.getLeader();
    List<QuorumNode> others = quorum.getFollowers();
    int epoch = quorum.getEpoch();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    survivor.forceRecovery(epoch, true);
    survivor.losePower();
    if (areServersLost) {
      survivor.trustDirectory();
    } else {
      others.getFirst().reformat(true);
      others.forEach(QuorumNode::start);
    }

    survivor.start();

    quorum.commitRecord();
    assertThat(quorum.getLeader()).isEqualTo(survivor);
  }

  @Test
  void soleVoterWithoutOtherBootstrapServersAddsNoVoter() {
    ScriptedQuorum quorum = startQuorum(1, 1);
    QuorumNode first = quorum.getLeader();
    first.kill();
    first.removeBootstrapServers();
    first.start();
    quorum.waitForConvergence();

    AddRaftVoterResponse response = addVoter(quorum, 2);

    assertThat(ErrorCode.forCode(response.errorCode())).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(response.errorMessage()).contains("controller.quorum.bootstrap.servers");
    assertThat(first.getView().voterSet().listIds()).containsExactly(1);
  }

  @Test
  void quorumDoesNotGrowToFiveWhileAVoterKnowsOnlyThree() {
    ScriptedQuorum quorum = startQuorum(3, 2);
    quorum.cluster.getNode(3).kill();
    assertThat(addVoter(quorum, 4).errorCode()).isZero();

    assertThat(addVoter(quorum, 5).errorMessage()).contains("voters [3] have not fetched");

    quorum.cluster.startAll();
    quorum.waitForConvergence();
    assertThat(addVoter(quorum, 5).errorCode()).isZero();
  }

  @Test
  void addedVoterCompletesAMajorityAfterARestartOfAll() {
    ScriptedQuorum quorum = startQuorum(2, 1);
    assertThat(addVoter(quorum, 3).errorCode()).isZero();
    quorum.runFor(100);
    quorum.cluster.getNodes().forEach(QuorumNode::kill);

    quorum.cluster.getNode(1).start();
    quorum.cluster.getNode(3).start();

    quorum.commitRecord();
  }

  @Test
  void additionCommitsUnderNoLeaderWhileHalfOfThePreviousVotersAreDown() {
    ScriptedQuorum quorum = startQuorum(4, 1);
    QuorumNode leader = quorum.getLeader();
    long commitOffset = quorum.getCommitOffset();
    quorum.getFollowers().subList(1, 3).forEach(QuorumNode::kill);

    addVoter(quorum, 5);
    quorum.runFor(ABSTENTION_MS);
    leader.kill();
    quorum.runFor(1000);
    leader.start();
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionDoesNotCommitOnHalfOfThePreviousVotersAfterItsLeaderLosesPower(
      boolean isAdditionSynced) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(4).withDynamicVoters(1, false));
    quorum.waitForConvergence();
    quorum.runFor(100);
    QuorumNode leader = quorum.getLeader();
    QuorumNode follower = quorum.getFollowers().getFirst();
    long commitOffset = quorum.getCommitOffset();
    quorum.getFollowers().subList(1, 3).forEach(QuorumNode::kill);

    leader.getMachine().setDiskLatencyUs(isAdditionSynced ? 100 : 1_000_000);
    quorum.cluster.sendRequest(
        leader, AdminRequests.buildAddition(quorum.cluster.getNode(5)), _ -> {});
    quorum.runFor(100);
    leader.getMachine().setDiskLatencyUs(1_000_000);
    quorum.appendRecord(leader);
    quorum.runFor(100);
    assertThat(leader.getView().voterSet().size()).isEqualTo(5);
    leader.losePower();
    leader.getMachine().setDiskLatencyUs(100);
    leader.start();
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    assertThat(follower.getView().voterSet().size()).isEqualTo(isAdditionSynced ? 5 : 4);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @Test
  void addedVoterCompletesAMajorityThatHasNotLearnedOfTheCommit() {
    ScriptedQuorum quorum = startQuorum(2, 1);
    QuorumNode leader = quorum.getLeader();
    long commitOffset = quorum.getCommitOffset();
    quorum.network.block(message ->
        message.sourceId() == leader.getId()
            && message.body() instanceof FetchResponse response
            && response.responses().getFirst().partitions().getFirst().highWatermark()
                > commitOffset);
    assertThat(addVoter(quorum, 3).errorCode()).isZero();

    leader.kill();

    quorum.commitRecord();
  }

  @Test
  void formerHostOfAReplacedVoterDoesNotAnswerForItsSuccessor() {
    ScriptedQuorum quorum = startQuorum(3, 0);
    QuorumNode replaced = quorum.cluster.getNode(3);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);

    // The node has the voter's id, but neither its address nor its directory id.
    replaced.reformat(true);
    replaced.changeAddress();
    quorum.cluster.startAll();
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.getNode(1).getView().recoveryStatus())
        .contains("epochs of voters [3]");
  }

  @Test
  void twoVotersOnDisksOfAnEarlierReleaseWaitForAThirdController() {
    ScriptedQuorum quorum = startQuorum(2, 1);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    Path commitPoint =
        MetadataPaths.getPartitionDirectory(QuorumNode.METADATA_DIRECTORY)
            .resolve("towline-commit-point");

    for (QuorumNode voter : quorum.cluster.getNodes().subList(0, 2)) {
      voter.changeDisk("delete the commit point", disk -> disk.delete(commitPoint));
      voter.start();
    }
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader()).isNull();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @Test
  void twoOfFiveRestoredToAQuorumOfTwoWait() {
    ScriptedQuorum quorum = startQuorum(2, 3);
    List<QuorumNode> restored = quorum.cluster.getNodes().subList(0, 2);
    var backups =
        restored.stream().map(node -> node.createBackup(QuorumNode.METADATA_DIRECTORY)).toList();
    IntStream.rangeClosed(3, 5)
        .forEach(id -> assertThat(addVoter(quorum, id).errorCode()).isZero());
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    IntStream.range(0, 2).forEach(index -> restored.get(index).restore(backups.get(index)));

    restored.forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader()).isNull();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  private static AddRaftVoterResponse addVoter(ScriptedQuorum quorum, int nodeId) {
    quorum.runFor(100);
    return quorum.call(
        quorum.getLeader(),
        AdminRequests.buildAddition(quorum.cluster.getNode(nodeId)),
        AddRaftVoterResponse.class);
  }

  private static ScriptedQuorum startQuorum(int voterCount, int spareCount) {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(voterCount).withDynamicVoters(spareCount, false), 0, true);
    quorum.waitForConvergence();
    quorum.runFor(100);
    return quorum;
  }
}
