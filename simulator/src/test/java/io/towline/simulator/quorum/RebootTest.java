package io.towline.simulator.quorum;

import static io.towline.simulator.quorum.Implementation.TOWLINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.simulator.disk.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters with the default witness, which is in memory. */
class RebootTest {
  private static final int ABSTENTION_MS = 20_000;

  @ParameterizedTest
  @CsvSource({
    "3, 2, false, false",
    "5, 4, false, false",
    "5, 3, false, true",
    "1, 1, true, false",
    "1, 1, true, true",
    "2, 2, true, true",
    "3, 3, true, false",
    "3, 3, true, true",
    "5, 5, true, false",
    "5, 5, true, true"
  })
  void resumesAfterEveryVoterStopped(
      int voterCount, int startedCount, boolean isPowerLoss, boolean isDynamic) {
    ScriptedQuorum quorum = startQuorum(voterCount, isDynamic);
    long commitOffset = quorum.commitRecord();
    quorum.cluster.getNodes().forEach(isPowerLoss ? QuorumNode::losePower : QuorumNode::kill);

    // The first voter, which led, is the first to be absent.
    List<QuorumNode> started = quorum.cluster.getNodes().reversed().subList(0, startedCount);
    long startMs = quorum.getNowMs();
    started.forEach(QuorumNode::start);

    assertThat(quorum.commitRecord()).isGreaterThan(commitOffset);
    System.out.printf(
        "%d of %d voters, isPowerLoss=%s, isDynamic=%s: first commit after %d ms%n",
        startedCount, voterCount, isPowerLoss, isDynamic, quorum.getNowMs() - startMs);
    quorum.waitUntil(() -> started.stream().allMatch(node -> node.getView().isCaughtUp()));
  }

  @ParameterizedTest
  @CsvSource({"3, 2, false", "3, 2, true", "5, 3, false", "5, 4, false", "5, 4, true"})
  void bareMajorityWaitsAfterPowerLossUntilItIsTrusted(
      int voterCount, int startedCount, boolean isDynamic) {
    ScriptedQuorum quorum = startQuorum(voterCount, isDynamic);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    List<QuorumNode> started = quorum.cluster.getNodes().subList(0, startedCount);
    started.forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);
    assertThat(quorum.cluster.findLeader()).isNull();

    for (QuorumNode node : started) {
      assertThat(node.getView().recoveryStatus()).contains("towline quorum trust");
      node.kill();
      node.trustDirectory();
      node.start();
    }
    quorum.commitRecord();
  }

  @Test
  void emptyReplacementOfAbsentStaticVoterEndsTheWait() {
    ScriptedQuorum quorum = startQuorum(3, false);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    quorum.cluster.getNode(1).reformat(true);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false"})
  void restoredVolumeLosesNoCommit(int voterCount, boolean isDynamic) {
    ScriptedQuorum quorum = startQuorum(voterCount, isDynamic);
    QuorumNode leader = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode restored = followers.getLast();
    MemoryDisk.Backup backup = restored.createBackup(QuorumNode.METADATA_DIRECTORY);
    followers.subList(0, voterCount / 2).forEach(QuorumNode::kill);
    quorum.commitRecord();

    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    restored.restore(backup);
    followers.forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader()).isNull();
    leader.start();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void twoRestoredVolumesOfFiveLoseNoCommit(boolean isLeaderAbsent, boolean isDynamic) {
    ScriptedQuorum quorum = startQuorum(5, isDynamic);
    QuorumNode leader = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    List<MemoryDisk.Backup> backups =
        followers.stream().map(node -> node.createBackup(QuorumNode.METADATA_DIRECTORY)).toList();
    followers.subList(2, 4).forEach(QuorumNode::kill);
    quorum.commitRecord();

    leader.kill();
    for (int index = 0; index < 2; index++) {
      followers.get(index).losePower();
      followers.get(index).restore(backups.get(index));
    }
    followers.forEach(QuorumNode::start);
    quorum.runFor(isLeaderAbsent ? ABSTENTION_MS : 1000);

    leader.start();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRestoredVolumesLoseNoCommitAfterPowerLossOfAll(boolean isDynamic) {
    ScriptedQuorum quorum = startQuorum(5, isDynamic);
    List<QuorumNode> followers = quorum.getFollowers();
    List<MemoryDisk.Backup> backups =
        followers.stream().map(node -> node.createBackup(QuorumNode.METADATA_DIRECTORY)).toList();
    followers.subList(2, 4).forEach(QuorumNode::kill);
    quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    IntStream.range(0, 2).forEach(index -> followers.get(index).restore(backups.get(index)));

    followers.forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader()).isNull();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedMajorityElectsSurvivorWithLongerLog(boolean isDynamic) {
    ScriptedQuorum quorum = startQuorum(3, isDynamic);
    QuorumNode survivor = quorum.getLeader();
    quorum.getFollowers().forEach(QuorumNode::losePower);
    quorum.appendRecord(survivor);
    quorum.runFor(5000);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({
    "TOWLINE, STOCK_4_4",
    "TOWLINE, STOCK_3_9",
    "STOCK_4_4, STOCK_4_4",
    "STOCK_3_9, STOCK_3_9"
  })
  void mixedQuorumResumesAfterPowerLoss(Implementation second, Implementation third) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(List.of(TOWLINE, second, third)), 0, true);
    quorum.waitForConvergence();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({
    "follower, 1",
    "follower, 2",
    "leader, 1",
    "leader, 2",
    "leader, 3",
    "added, 1",
    "added, 2"
  })
  void resumesAfterPowerLossDuringVoterChange(String changedRole, int holderCount) {
    ScriptedQuorum quorum = startQuorum(5, true);
    QuorumNode leader = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode changed = changedRole.equals("leader") ? leader : followers.getLast();
    var removal = AdminRequests.buildRemoval(changed.getKey());
    if (changedRole.equals("added")) {
      quorum.call(leader, removal, RemoveRaftVoterResponse.class);
      quorum.runFor(2000);
    }
    int voterCount = leader.getView().voterSet().size();

    List<QuorumNode> lagging = followers.subList(holderCount - 1, 4);
    var rule =
        quorum.network.block(message ->
            message.body() instanceof FetchResponse
                && lagging.stream().anyMatch(node -> node.getId() == message.destinationId()));
    quorum.cluster.sendRequest(
        leader,
        changedRole.equals("added") ? AdminRequests.buildAddition(changed) : removal,
        _ -> {});
    quorum.runFor(100);
    assertThat(quorum.cluster.getNodes())
        .filteredOn(node -> node.getView().voterSet().size() != voterCount)
        .hasSize(holderCount);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    quorum.network.unblock(rule);

    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 2", "false, 2"})
  void volumesRestoredToBeforeAnAdditionLoseNoCommit(
      boolean isCopyBeforeRemoval, int restoredCount) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5).withDynamicVoters(1, false), 0, true);
    quorum.waitForConvergence();
    QuorumNode leader = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    QuorumNode added = quorum.cluster.getNode(6);
    List<QuorumNode> holders = List.of(leader, followers.getFirst());
    var early =
        holders.stream().map(node -> node.createBackup(QuorumNode.METADATA_DIRECTORY)).toList();
    quorum.call(
        leader,
        AdminRequests.buildRemoval(followers.getLast().getKey()),
        RemoveRaftVoterResponse.class);
    quorum.runFor(2000);
    var late =
        holders.stream().map(node -> node.createBackup(QuorumNode.METADATA_DIRECTORY)).toList();
    List<QuorumNode> lagging = followers.subList(1, 4);
    lagging.forEach(QuorumNode::kill);
    // The addition reaches as few voters as the leader allows.
    if (quorum
            .call(leader, AdminRequests.buildAddition(added), AddRaftVoterResponse.class)
            .errorCode()
        != 0) {
      lagging.getFirst().start();
      quorum.commitRecord();
      lagging.getFirst().kill();
    }
    long commitOffset = quorum.commitRecord();
    assertThat(leader.getView().voterSet().contains(added.getKey())).isTrue();
    added.kill();
    holders.forEach(QuorumNode::losePower);
    for (int index = 0; index < restoredCount; index++) {
      holders.get(index).restore((isCopyBeforeRemoval ? early : late).get(index));
    }
    leader.start();
    followers.forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader())
        .satisfiesAnyOf(
            elected -> assertThat(elected).isNull(),
            elected -> assertThat(elected.getView().log().endOffset()).isGreaterThan(commitOffset));
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @Test
  void surveyDropsALogEndThatItsSenderHasLost() {
    ScriptedQuorum quorum = startQuorum(5, false);
    QuorumNode longest = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    followers.subList(1, 4).forEach(QuorumNode::losePower);
    quorum.appendRecord(longest);
    quorum.runFor(50);
    followers.getFirst().losePower();
    quorum.appendRecord(longest);
    quorum.runFor(5000);
    quorum.network.block(message ->
        message.destinationId() == longest.getId() && message.body() instanceof VoteResponse);
    quorum.cluster.startAll();
    quorum.runFor(5000);
    assertThat(followers)
        .allMatch(node -> node.getView().recoveryStatus().contains("whose log reaches"));

    longest.reformat(true);
    quorum.network.heal();
    longest.start();
    quorum.waitForConvergence();
  }

  @Test
  void partialCopyIsNoEvidenceAfterReboot() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withFetchMaxBytes(1), 0, true);
    QuorumNode leader = quorum.getLeader();
    QuorumNode partial = quorum.getFollowers().getFirst();
    quorum.getFollowers().getLast().kill();
    IntStream.range(0, 10).forEach(_ -> quorum.commitRecord());
    partial.reformat(true);
    partial.start();
    quorum.waitUntil(() -> partial.getView().log().endOffset() > 2);

    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    leader.reformat(true);
    quorum.cluster.startAll();
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.findLeader()).isNull();
    assertThat(partial.getView().recoveryStatus()).contains("towline quorum recover");
    for (QuorumNode node : List.of(partial, leader)) {
      node.kill();
      assertThatThrownBy(node::trustDirectory).hasMessageContaining("cannot be trusted");
    }
  }

  @Test
  void voterOfTwoWithoutWitnessWaitsForOtherControllersAndReportsNoLoss() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(2).withDynamicVoters(2, false), 0, true);
    quorum.waitForConvergence();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    quorum.cluster.getNodes().subList(0, 2).forEach(QuorumNode::start);
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.getNode(1).getView().recoveryStatus())
        .contains(quorum.cluster.getNode(3).getEndpoint().host(), "towline quorum trust")
        .doesNotContain("lost");
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @Test
  void twoVotersResumeAfterPowerLossWithOneControllerAbsent() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(2).withDynamicVoters(1, false), 0, true);
    quorum.waitForConvergence();
    long commitOffset = quorum.commitRecord();
    quorum.runFor(100);
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);

    quorum.cluster.getNodes().subList(0, 2).forEach(QuorumNode::start);

    assertThat(quorum.commitRecord()).isGreaterThan(commitOffset);
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void volumeRestoredToSoleVoterDoesNotLeadAlone(boolean isIsolated) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false), 0, true);
    QuorumNode first = quorum.getLeader();
    quorum.waitForConvergence();
    MemoryDisk.Backup backup = first.createBackup(QuorumNode.METADATA_DIRECTORY);
    for (QuorumNode added : quorum.cluster.getNodes().subList(1, 3)) {
      quorum.runFor(100);
      quorum.call(first, AdminRequests.buildAddition(added), AddRaftVoterResponse.class);
      quorum.waitForConvergence();
    }

    first.losePower();
    first.restore(backup);
    if (isIsolated) {
      quorum.isolate(first);
    } else {
      first.removeBootstrapServers();
    }
    quorum.commitRecord();
    List<String> trace = quorum.startTrace();
    first.start();
    quorum.runFor(ABSTENTION_MS);

    assertThat(trace).noneMatch(line -> line.startsWith("1: LEADER"));
    assertThat(first.getView().recoveryPhase())
        .isEqualTo(isIsolated ? RecoveryPhase.SURVEYING : RecoveryPhase.CURRENT);
    quorum.network.heal();
    quorum.waitForConvergence();
  }

  @Test
  void rebootedVoterOfFourCompletesAMajorityOfCurrentOnes() {
    ScriptedQuorum quorum = startQuorum(4, false);
    QuorumNode rebooted = quorum.getFollowers().getFirst();
    quorum.getLeader().kill();
    rebooted.losePower();
    rebooted.start();
    quorum.commitRecord();
  }

  @Test
  void commitsDuringTheWaitForTheVoterSetDoNotRaiseTheLogFloor() {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(3).withDynamicVoters(0, false).withFetchMaxBytes(1), 0, true);
    QuorumNode rebooted = quorum.getFollowers().getFirst();
    rebooted.losePower();
    IntStream.range(0, 100).forEach(_ -> quorum.commitRecord());
    long startOffset = quorum.getCommitOffset();
    rebooted.getMachine().setDiskLatencyUs(20_000);
    rebooted.start();
    quorum.waitUntil(() -> rebooted.getView().log().endOffset() > startOffset / 2);
    IntStream.range(0, 100).forEach(_ -> quorum.appendRecord(quorum.getLeader()));

    quorum.waitUntil(() -> rebooted.getView().recoveryPhase() == RecoveryPhase.CURRENT);
    assertThat(rebooted.getView().log().endOffset()).isBetween(startOffset, startOffset + 10);
  }

  private static ScriptedQuorum startQuorum(int voterCount, boolean isDynamic) {
    ClusterSpec spec = ClusterSpec.create(voterCount);
    var quorum = new ScriptedQuorum(isDynamic ? spec.withDynamicVoters(0, false) : spec, 0, true);
    quorum.waitForConvergence();
    return quorum;
  }
}
