package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownQuorumBugsTest {
  private static final int ABSTENTION_MS = 20_000;

  // journal/bugs/quorum/Q-006-restored-before-voter-change.md
  @Test
  void additionByAStockLeaderDoesNotCommitWhileHalfOfThePreviousVotersAreDown() {
    var voters = new ArrayList<>(Collections.nCopies(3, Implementation.TOWLINE));
    voters.add(Implementation.STOCK_4_4);
    var quorum = new ScriptedQuorum(ClusterSpec.create(voters).withDynamicVoters(1, false));
    QuorumNode stock = quorum.cluster.getNode(4);
    QuorumNode added = quorum.cluster.getNode(5);
    quorum.runFor(1_000);
    quorum.call(
        quorum.getLeader(),
        AdminRequests.buildTransfer(quorum.getEpoch(), stock.getId()),
        EndQuorumEpochResponse.class);
    quorum.runFor(5_000);
    quorum.waitForConvergence();
    assertThat(quorum.getLeader()).isEqualTo(stock);
    long commitOffset = quorum.getCommitOffset();
    quorum.getFollowers().subList(1, 3).forEach(QuorumNode::kill);

    // The model of stock has no AddRaftVoter, so the test appends that request's record.
    VoterSet grown =
        stock
            .getView()
            .voterSet()
            .with(new Voter(added.getKey(), List.of(added.getEndpoint()), (short) 0, (short) 1));
    int epoch = quorum.getEpoch();
    stock
        .getHost()
        .append(
            epoch, ControlRecords.buildBatch(0, epoch, 0, List.of(VoterRecords.toRecord(grown))));
    quorum.runFor(1_000);
    assertThat(added.getView().voterSet().size()).isEqualTo(5);

    assertThatThrownBy(() -> assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-033-flipped-bit-as-torn-tail.md
  @Test
  void soleVoterDetectsAZeroedSectorOfItsLastMinuteAfterAReboot() {
    QuorumNode voter = DamagedDiskTest.zeroSectorOfSoleVoter(1_000);

    assertThatThrownBy(() -> assertThatThrownBy(voter::start)).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-038-four-voters-beside-rebooted-one.md
  @Test
  void twoRestartedVotersOfFourElectBesideARebootedOne() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(4), 0, true);
    quorum.waitForConvergence();
    List<QuorumNode> followers = quorum.getFollowers();
    followers.getFirst().losePower();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    followers.forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);
    QuorumNode leader = quorum.cluster.findLeader();

    assertThatThrownBy(() -> assertThat(leader).isNotNull()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-003-broker-counts-as-voter.md
  @Test
  void secondControllerWithIdOfUnreachableStaticVoterCompletesNoMajority() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode leader = quorum.getLeader();
    QuorumNode voter = quorum.getFollowers().getFirst();
    voter.kill();
    Runnable sendFetch = VoterAddressTest.reportSecondController(quorum, voter);
    quorum.getFollowers().getLast().kill();
    long commitOffset = quorum.getCommitOffset();
    quorum.appendRecord(leader);
    quorum.runFor(10);

    assertThatThrownBy(
            () -> {
              sendFetch.run();
              quorum.runFor(300);
              assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
            })
        .isInstanceOfAny(AssertionError.class, SafetyViolation.class);
  }

  // journal/bugs/quorum/Q-004-restored-standalone-voter.md
  @Test
  void isolatedCopyOfASoleVoterWithoutOtherBootstrapServersDoesNotLead() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false), 0, true);
    QuorumNode restored = quorum.getLeader();
    quorum.waitForConvergence();
    MemoryDisk.Backup backup = restored.createBackup(QuorumNode.METADATA_DIRECTORY);
    for (QuorumNode added : quorum.cluster.getNodes().subList(1, 3)) {
      quorum.runFor(100);
      quorum.call(restored, AdminRequests.buildAddition(added), AddRaftVoterResponse.class);
      quorum.waitForConvergence();
    }
    assertThat(restored.getView().voterSet().size()).isEqualTo(3);
    restored.losePower();
    restored.restore(backup);
    restored.removeBootstrapServers();
    quorum.isolate(restored);
    quorum.commitRecord();
    restored.start();

    assertThatThrownBy(() -> quorum.runFor(ABSTENTION_MS))
        .isInstanceOf(SafetyViolation.class)
        .hasMessageContainingAll("leader 1 of epoch", "lacks the committed");
  }

  // journal/bugs/quorum/Q-006-restored-before-voter-change.md
  @Test
  void copiesOfEveryEarlierVoterDoNotElectWhileTheLaterVotersAreAbsent() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(2, false), 0, true);
    quorum.waitForConvergence();
    List<QuorumNode> earlier = quorum.cluster.getNodes().subList(0, 3);
    var backups =
        earlier.stream().map(node -> node.createBackup(QuorumNode.METADATA_DIRECTORY)).toList();
    for (QuorumNode added : quorum.cluster.getNodes().subList(3, 5)) {
      quorum.runFor(100);
      quorum.call(
          quorum.getLeader(), AdminRequests.buildAddition(added), AddRaftVoterResponse.class);
      quorum.waitForConvergence();
    }
    assertThat(quorum.getLeader().getView().voterSet().size()).isEqualTo(5);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    for (int index = 0; index < earlier.size(); index++) {
      earlier.get(index).restore(backups.get(index));
    }
    earlier.forEach(QuorumNode::start);

    assertThatThrownBy(() -> quorum.runFor(ABSTENTION_MS))
        .isInstanceOf(SafetyViolation.class)
        .hasMessageContaining("lacks the committed");
  }

  // journal/bugs/quorum/Q-012-original-volume-restarts.md
  @Test
  void supersededDirectoryElectsNoLaggingStockVoter() {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(
                List.of(Implementation.TOWLINE, Implementation.TOWLINE, Implementation.STOCK_4_4)));
    quorum.waitForConvergence();
    QuorumNode stock = quorum.cluster.getNode(3);
    QuorumNode moved = quorum.getFollowers().getFirst();
    moved.kill();
    MemoryDisk.Backup original = moved.createBackup(QuorumNode.METADATA_DIRECTORY);
    MemoryDisk.Backup originalWitness = moved.createBackup(QuorumNode.WITNESS_DIRECTORY);
    moved.deleteWitness();
    moved.start();
    quorum.waitForConvergence();
    stock.kill();
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    moved.restore(original);
    moved.restore(originalWitness);
    moved.start();
    stock.start();

    assertThatThrownBy(() -> quorum.runFor(ABSTENTION_MS))
        .isInstanceOf(SafetyViolation.class)
        .hasMessageContaining("lacks the committed");
  }
}
