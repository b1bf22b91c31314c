package io.towline.simulator.quorum;

import static io.towline.simulator.quorum.Implementation.STOCK_4_4;
import static io.towline.simulator.quorum.Implementation.TOWLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter with an empty or old disk catches up before it votes or acknowledges. */
class LostDiskTest {
  private static final int ABSTENTION_MS = 20_000;

  /** KAFKA-14205. */
  @ParameterizedTest
  @ValueSource(strings = {"new directory id", "same directory id", "restored"})
  void rolledBackVoterDoesNotElectLaggingOne(String loss) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode leader = quorum.getLeader();
    QuorumNode rolledBack = quorum.cluster.getNode(2);
    MemoryDisk.Backup backup = rolledBack.createBackup(QuorumNode.METADATA_DIRECTORY);
    quorum.cluster.getNode(3).kill();
    quorum.commitRecord();
    leader.kill();

    if (loss.equals("restored")) {
      rolledBack.restore(backup);
    } else {
      rolledBack.reformat(loss.equals("new directory id"));
    }
    rolledBack.start();
    quorum.cluster.getNode(3).start();

    assertNoElectionUntilRestart(quorum, leader);
  }

  /** A Fetch is an acknowledgement. */
  @Test
  void wipedVoterDoesNotAcknowledgeDeposedLeader() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode deposed = quorum.deposeFirstLeader();
    QuorumNode leader = quorum.getLeader();
    long commitOffset = quorum.commitRecord();
    QuorumNode wiped = quorum.cluster.getNode(leader.getId() == 2 ? 3 : 2);

    wiped.reformat(true);
    quorum.isolate(leader);
    quorum.network.setLossProbability(_ -> 0);
    wiped.start();
    for (int count = 0; count < 5; count++) {
      quorum.appendRecord(deposed);
    }
    quorum.runFor(1000);

    assertThat(deposed.getView().role()).isEqualTo(RoleName.LEADER);
    assertThat(wiped.getView().leaderId()).isEqualTo(deposed.getId());
    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    quorum.network.heal();
    quorum.runFor(1000);
    quorum.waitForConvergence();
  }

  /** A forgotten vote: A's late grant must not elect B after C has helped to elect D. */
  @Test
  void wipedVoterDoesNotVoteAgainWhileCandidacyIsOpen() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode candidate = quorum.cluster.getNode(2);
    QuorumNode wiped = quorum.cluster.getNode(3);
    SimulatedNetwork.BlockRule lateVotes =
        quorum.network.block(message ->
            isBindingVote(message) && message.sourceId() == 2 && message.destinationId() != 3);
    quorum.call(
        quorum.getLeader(), AdminRequests.buildTransfer(1, 2), EndQuorumEpochResponse.class);
    quorum.waitUntil(() -> wiped.getView().election().getVotedId() == 2);
    quorum.runFor(2);

    quorum.network.block(
        message -> message.destinationId() == 2 && !(message.body() instanceof VoteResponse));
    var grants = new ArrayList<Integer>();
    quorum.network.addSendListener(message -> {
      if (message.sourceId() == 3
          && message.body() instanceof VoteResponse response
          && response.topics().getFirst().partitions().getFirst().voteGranted()) {
        grants.add(message.destinationId());
      }
    });

    wiped.reformat(true);
    wiped.start();

    quorum.runFor(20);
    int epoch = candidate.getView().epoch();
    var competingVote =
        new VoteRequest.Partition(0, epoch, 4, Uuid.ZERO, Uuid.ZERO, epoch - 1, 1000, false);
    var competingTopic =
        new VoteRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(competingVote));
    VoteResponse competingResponse =
        quorum.call(wiped, new VoteRequest(null, -1, List.of(competingTopic)), VoteResponse.class);
    quorum.runFor(880);

    assertThat(competingResponse.topics().getFirst().partitions().getFirst())
        .extracting(VoteResponse.Partition::errorCode, VoteResponse.Partition::voteGranted)
        .containsExactly((short) 0, false);
    assertThat(candidate.getView().role()).isEqualTo(RoleName.CANDIDATE);
    assertThat(wiped.getView().recoveryPhase()).isEqualTo(RecoveryPhase.SURVEYING);
    assertThat(grants).isEmpty();
    quorum.network.unblock(lateVotes);
    quorum.network.heal();
    quorum.runFor(3000);
    quorum.waitForConvergence();
  }

  /** Its own candidacy. */
  @Test
  void restoredCandidacyIsNotResumed() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode node = quorum.cluster.getNode(2);
    SimulatedNetwork.BlockRule votes = quorum.network.block(LostDiskTest::isBindingVote);
    quorum.getLeader().kill();
    quorum.waitUntil(() -> node.getView().role() == RoleName.CANDIDATE);
    quorum.runFor(5);
    MemoryDisk.Backup candidacy = node.createBackup(QuorumNode.METADATA_DIRECTORY);
    quorum.network.unblock(votes);
    quorum.commitRecord();
    assertThat(quorum.getLeader()).isEqualTo(node);

    node.restore(candidacy);
    List<String> trace = quorum.startTrace();
    quorum.cluster.startAll();
    quorum.waitForConvergence();

    assertThat(trace).noneMatch(line -> line.endsWith("Vote epoch=2 preVote=false"));
  }

  /**
   * An observer that heard of the forgotten epoch would otherwise never follow the leader again.
   */
  @Test
  void quorumPassesAnEpochThatOnlyAWipedVoterKnew() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode voter = quorum.cluster.getNode(2);
    quorum.commitRecord();
    int epoch = quorum.getEpoch();
    raiseEpochOfOneVoter(quorum, voter);
    voter.reformat(false);
    assertThat(quorum.getEpoch()).isEqualTo(epoch);
    quorum.network.setLossProbability(_ -> 0);
    voter.start();
    quorum.waitForConvergence();

    assertThat(quorum.getEpoch()).isGreaterThan(epoch);
  }

  @ParameterizedTest
  @EnumSource(Implementation.class)
  void quorumPassesAnEpochThatOnlyAnObserverKnows(Implementation implementation) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withObservers(List.of(implementation)));
    QuorumNode voter = quorum.getFollowers().getFirst();
    QuorumNode observer = quorum.cluster.getNode(4);
    quorum.waitForConvergence();
    int epoch = quorum.getEpoch();
    raiseEpochOfOneVoter(quorum, voter);
    quorum.isolate(voter, observer);
    quorum.waitUntil(() -> observer.getView().epoch() > epoch);
    voter.deleteWitness();
    voter.reformat(true);
    quorum.runFor(3000);
    assertThat(quorum.getLeader().getView().epoch()).isEqualTo(epoch);

    quorum.network.heal();
    voter.start();
    quorum.runFor(10_000);

    quorum.waitForConvergence();
  }

  /** Two recovering voters must not count each other's old state. */
  @Test
  void recoveringVotersDoNotCountEachOthersAnswers() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode leader = quorum.getLeader();
    quorum.cluster.getNode(4).kill();
    quorum.cluster.getNode(5).kill();
    quorum.commitRecord();
    leader.kill();

    quorum.cluster.getNode(2).reformat(true);
    quorum.cluster.getNode(3).reformat(true);
    IntStream.rangeClosed(2, 5).forEach(id -> quorum.cluster.getNode(id).start());
    quorum.runFor(ABSTENTION_MS);

    assertThat(quorum.cluster.getNode(2).getView().recoveryPhase())
        .isEqualTo(RecoveryPhase.SURVEYING);
    assertThat(quorum.cluster.getNode(2).getView().recoveryStatus()).contains("voters [1]");
    assertNoElectionUntilRestart(quorum, leader);
  }

  @Test
  void quorumWaitsForOperatorWhenBothHoldersLoseTheirDisks() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode restored = quorum.cluster.getNode(2);
    MemoryDisk.Backup backup = restored.createBackup(QuorumNode.METADATA_DIRECTORY);
    quorum.cluster.getNode(3).kill();
    quorum.commitRecord();

    quorum.cluster.getNode(1).reformat(true);
    restored.restore(backup);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      restored.kill();
      quorum.cluster.startAll();
      quorum.runFor(ABSTENTION_MS);
    }

    assertThat(quorum.cluster.findLeader()).isNull();
    assertThat(restored.getView().recoveryStatus()).contains("towline quorum recover");
  }

  /** A remembered offset: stock commits on an acknowledgement that the wiped voter has lost. */
  @Test
  void wipedVoterAbstainsUntilItHasLeadersWholeLog() {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(List.of(TOWLINE, STOCK_4_4, TOWLINE, TOWLINE, TOWLINE))
                .withFetchMaxBytes(100));
    quorum.call(
        quorum.getLeader(), AdminRequests.buildTransfer(1, 2), EndQuorumEpochResponse.class);
    quorum.runFor(500);
    QuorumNode leader = quorum.getLeader();
    QuorumNode wiped = quorum.cluster.getNode(3);
    quorum.waitForConvergence();
    quorum.writeSnapshot(leader);
    long commitOffset = quorum.getCommitOffset();
    SimulatedNetwork.BlockRule toFirst =
        quorum.network.block(message -> message.sourceId() == 2 && message.destinationId() == 1);
    quorum.network.block(message -> message.sourceId() == 2 && message.destinationId() > 3);
    quorum.appendRecord(leader);
    quorum.runFor(20);
    wiped.reformat(true);
    quorum.network.block(message -> message.body() instanceof FetchSnapshotResponse);
    wiped.start();
    quorum.runFor(20);

    quorum.network.unblock(toFirst);
    quorum.runFor(20);

    assertThat(quorum.getCommitOffset()).isGreaterThan(commitOffset);
    assertThat(wiped.getView().log().endOffset()).isZero();
    leader.kill();
    quorum.cluster.getNode(1).kill();
    assertNoElectionUntilRestart(quorum, leader);
  }

  @Test
  void wipedVoterOfFiveRecoversWhileAnotherIsDown() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode wiped = quorum.cluster.getNode(2);
    quorum.cluster.getNode(5).kill();
    long commitOffset = quorum.commitRecord();

    wiped.reformat(true);
    wiped.start();
    quorum.waitUntil(() -> wiped.getView().recoveryPhase() == RecoveryPhase.CURRENT);
    quorum.getLeader().kill();

    assertThat(quorum.commitRecord()).isGreaterThan(commitOffset);
  }

  @Test
  void bareMajorityResumesAfterPowerLossOnAll() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    long commitOffset = quorum.commitRecord();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);

    IntStream.of(2, 4, 5).forEach(id -> quorum.cluster.getNode(id).start());

    assertThat(quorum.commitRecord()).isGreaterThan(commitOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quorumResumesAfterEveryWitnessIsLost(boolean isDynamic) {
    ClusterSpec spec = ClusterSpec.create(3);
    var quorum = new ScriptedQuorum(isDynamic ? spec.withDynamicVoters(0, false) : spec);
    quorum.cluster.getNode(3).kill();
    quorum.commitRecord();
    quorum.cluster.getNode(2).kill();
    quorum.appendRecord(quorum.getLeader());
    quorum.runFor(10);

    quorum.cluster.getNodes().forEach(QuorumNode::deleteWitness);
    quorum.cluster.startAll();
    quorum.waitForConvergence();

    assertThat(quorum.getLeader().getId()).isOne();
  }

  @Test
  void leaderExposesRollbackThatTookWitnessAlong() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode node = quorum.cluster.getNode(2);
    quorum.runFor(10);
    MemoryDisk.Backup metadata = node.createBackup(QuorumNode.METADATA_DIRECTORY);
    MemoryDisk.Backup witness = node.createBackup(QuorumNode.WITNESS_DIRECTORY);
    quorum.waitForConvergence();
    node.restore(metadata);
    node.restore(witness);
    List<String> trace = quorum.startTrace();

    node.start();
    quorum.waitForConvergence();

    assertThat(trace).containsSubsequence("2: CATCHING_UP", "2: CURRENT");
  }

  /** adobe/koperator#310: an open port is not readiness. */
  @Test
  void restartedVoterIsNotCaughtUpUntilItHoldsCommittedLog() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withFetchMaxBytes(1));
    QuorumNode node = quorum.cluster.getNode(3);
    node.kill();
    IntStream.range(0, 20).forEach(_ -> quorum.commitRecord());

    node.start();
    quorum.waitUntil(() -> node.getView().isCaughtUp());

    assertThat(node.getView().log().endOffset()).isEqualTo(quorum.getCommitOffset());
  }

  /** Asserts that the quorum waits for {@code holder}, and then resumes with nothing lost. */
  static void assertNoElectionUntilRestart(ScriptedQuorum quorum, QuorumNode holder) {
    int leaderEpoch = quorum.cluster.getChecker().getLatestLeaderEpoch();
    quorum.runFor(ABSTENTION_MS);
    assertThat(quorum.cluster.getChecker().getLatestLeaderEpoch()).isEqualTo(leaderEpoch);
    assertThat(holder.findHost()).isNull();

    quorum.network.heal();
    quorum.cluster.startAll();
    quorum.waitForConvergence();
  }

  private static boolean isBindingVote(SimulatedNetwork.Message message) {
    return message.body() instanceof VoteRequest vote
        && !vote.topics().getFirst().partitions().getFirst().preVote();
  }

  private static void raiseEpochOfOneVoter(ScriptedQuorum quorum, QuorumNode voter) {
    int epoch = quorum.getEpoch() + 1;
    quorum.network.setLossProbability(message ->
        message.sourceId() == voter.getId() && List.of(1, 2, 3).contains(message.destinationId())
            ? 1
            : 0);
    var vote =
        new VoteRequest.Partition(
            0, epoch, quorum.getLeader().getId(), Uuid.ZERO, Uuid.ZERO, 0, 0, false);
    var topic = new VoteRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(vote));
    quorum.call(voter, new VoteRequest(null, -1, List.of(topic)), VoteResponse.class);
    assertThat(voter.getView().epoch()).isEqualTo(epoch);
  }
}
