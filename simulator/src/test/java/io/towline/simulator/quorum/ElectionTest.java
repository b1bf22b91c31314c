package io.towline.simulator.quorum;

import static io.towline.simulator.quorum.Implementation.STOCK_3_9;
import static io.towline.simulator.quorum.Implementation.STOCK_4_4;
import static io.towline.simulator.quorum.Implementation.TOWLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.model.RoleName;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections under scripted failures. All times are simulated. */
class ElectionTest {
  @Test
  void newClusterCommitsWithinMilliseconds() {
    assertThat(new ScriptedQuorum(ClusterSpec.create(5)).getNowMs()).isLessThan(100);
    assertThat(new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false)).getNowMs())
        .isLessThan(100);
    assertThat(
            new ScriptedQuorum(ClusterSpec.create(List.of(STOCK_4_4, STOCK_3_9, TOWLINE)))
                .getNowMs())
        .isLessThan(100);
  }

  @Test
  void electsLowestIdInOneRoundWhenLeaderIsKilled() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.runFor(50);
    List<String> trace = quorum.startTrace();

    // Voter 3 notices first, and waits for its turn.
    SimulatedNetwork.BlockRule reset =
        quorum.network.block(message -> message.destinationId() == 2);
    quorum.getLeader().kill();
    quorum.runFor(1);
    quorum.network.unblock(reset);
    quorum.commitRecord();

    assertThat(String.join("\n", trace))
        .isEqualTo(
            """
            1: kill
            2->1 Vote epoch=1 preVote=true offset=1 lastEpoch=1
            2->3 Vote epoch=1 preVote=true offset=1 lastEpoch=1
            2: PROSPECTIVE epoch=1
            3->2 VoteResponse granted=true epoch=1 leader=1
            2: CANDIDATE epoch=2
            2->1 Vote epoch=2 preVote=false offset=1 lastEpoch=1
            2->3 Vote epoch=2 preVote=false offset=1 lastEpoch=1
            3: UNATTACHED epoch=2
            3->2 VoteResponse granted=true epoch=2 leader=-1
            2: LEADER epoch=2
            3: FOLLOWER epoch=2\
            """);
  }

  @Test
  void electsLongestLogImmediatelyWhenLowestIdLags() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode leader = quorum.getLeader();
    quorum.network.block(message ->
        message.body() instanceof FetchResponse
            && message.sourceId() == 1
            && message.destinationId() == 2);
    quorum.commitRecord();
    long killTimeMs = quorum.getNowMs();

    leader.kill();

    assertThat(quorum.getLeader().getId()).isEqualTo(3);
    assertThat(quorum.getEpoch()).isEqualTo(2);
    assertThat(quorum.getNowMs() - killTimeMs).isLessThan(50);
  }

  /** KAFKA-20895. */
  @Test
  void successorSkipsPreVoteAfterCleanShutdown() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    QuorumNode leader = quorum.getLeader();
    quorum.network.block(message ->
        message.body() instanceof VoteRequest vote
            && vote.topics().getFirst().partitions().getFirst().preVote());
    // Pre-votes share the connection of binding votes, so none may be sent before the resignation.
    quorum.network.block(message ->
        message.sourceId() == 1
            && message.body() instanceof FetchResponse response
            && response.responses().getFirst().partitions().getFirst().errorCode() != 0);

    leader.getHost().submit(QuorumReplica::beginShutdown);
    quorum.waitUntil(() -> leader.findHost() == null);
    quorum.commitRecord();

    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  /** KAFKA-20895: a stock successor asks for pre-votes. */
  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void electsLeaderAfterHandoverToStock(Implementation others) {
    var quorum =
        new ScriptedQuorum(ClusterSpec.create(List.of(TOWLINE, STOCK_4_4, others, others, others)));
    quorum.waitForConvergence();

    quorum.call(
        quorum.getLeader(), AdminRequests.buildTransfer(1, 2), EndQuorumEpochResponse.class);
    quorum.waitUntil(() -> quorum.cluster.getChecker().getLatestLeaderEpoch() > 1);
    quorum.waitForConvergence();

    if (others == TOWLINE) {
      assertThat(quorum.getLeader().getId()).isEqualTo(2);
    }
    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  @Test
  void transfersLeadershipToNamedVoterUnderLoad() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    Workload.start(quorum.cluster, 1, 0);
    for (int successorId : List.of(4, 2, 5, 1)) {
      int epoch = quorum.getEpoch();

      assertThat(transfer(quorum, successorId)).isEqualTo(ErrorCode.NONE);
      quorum.runFor(500);

      assertThat(quorum.getLeader().getId()).isEqualTo(successorId);
      assertThat(quorum.getEpoch()).isEqualTo(epoch + 1);
    }
  }

  @Test
  void refusesTransferToUnknownOrStoppedVoter() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.cluster.getNode(3).kill();
    quorum.runFor(2500);

    assertThat(transfer(quorum, 9)).isEqualTo(ErrorCode.VOTER_NOT_FOUND);
    assertThat(transfer(quorum, 3)).isEqualTo(ErrorCode.BROKER_NOT_AVAILABLE);
    assertThat(quorum.getEpoch()).isOne();
  }

  /** KAFKA-15489. */
  @Test
  void leaderThatOnlyObserversReachResigns() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withObservers(List.of(TOWLINE)));
    QuorumNode leader = quorum.getLeader();

    quorum.isolate(leader, quorum.cluster.getNode(4));
    quorum.runFor(3010);

    assertThat(leader.getView().role()).isEqualTo(RoleName.RESIGNED);
  }

  /** KAFKA-15489. */
  @Test
  void snapshotDownloadCountsAsContactForCheckQuorum() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withFetchMaxBytes(10));
    QuorumNode lagging = quorum.cluster.getNode(3);
    lagging.kill();
    for (int count = 0; count < 2; count++) {
      quorum.commitRecord();
      quorum.writeSnapshot(quorum.getLeader());
    }
    lagging.start();
    quorum.cluster.getNode(2).kill();
    quorum.network.setLatencyUs(60_000);
    long startMs = quorum.getNowMs();

    quorum.waitUntil(() -> lagging.getView().log().startOffset() > 0);

    assertThat(quorum.getNowMs() - startMs).isGreaterThan(4000);
    assertThat(quorum.getLeader().getView().epoch()).isOne();
  }

  /** KAFKA-17333. */
  @Test
  void restartedLeaderDoesNotResumeItsEpoch() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode leader = quorum.getLeader();

    leader.losePower();
    leader.start();

    assertThat(leader.getView().role()).isEqualTo(RoleName.RESIGNED);
    quorum.waitForConvergence();
    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  /** The Cloudflare outage of 2020-11-02, and each direction of a one-way loss. */
  @ParameterizedTest
  @CsvSource({"0.9, 0.9", "1, 0", "0, 1", "1, 1"})
  void followerThatLosesOnlyLeaderForcesNoElection(double outboundLoss, double inboundLoss) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.network.setLossProbability(message ->
        message.sourceId() == 2 && message.destinationId() == 1
            ? outboundLoss
            : message.sourceId() == 1 && message.destinationId() == 2 ? inboundLoss : 0);

    for (int second = 0; second < 180; second++) {
      quorum.runFor(1000);
      quorum.commitRecord();
    }

    assertThat(quorum.getEpoch()).isOne();
  }

  @Test
  void suspicionForcesNoElectionBesideVoterWithoutPreVote() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(List.of(TOWLINE, TOWLINE, STOCK_3_9)));
    quorum.network.block(message -> message.sourceId() == 2 && message.destinationId() == 1);

    quorum.runFor(30_000);

    assertThat(quorum.getEpoch()).isOne();
  }

  @Test
  void longestLogIsElectedBesideVoterWithoutPreVote() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(List.of(TOWLINE, TOWLINE, STOCK_3_9)));
    QuorumNode leader = quorum.getLeader();
    quorum.network.block(message -> message.sourceId() == 1 && message.destinationId() == 3);
    quorum.commitRecord();

    leader.kill();

    assertThat(quorum.getLeader().getId()).isEqualTo(2);
  }

  @Test
  void idleStockLeaderIsNotSuspectedEarly() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(List.of(TOWLINE, STOCK_4_4, TOWLINE)));
    transfer(quorum, 2);
    quorum.runFor(1000);
    QuorumNode stock = quorum.getLeader();
    quorum.commitRecord();

    quorum.runFor(10_000);
    quorum.pause(stock, 1200);
    quorum.runFor(1000);

    assertThat(stock.getImplementation()).isEqualTo(STOCK_4_4);
    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  @Test
  void resetOfEveryConnectionToLiveLeaderLeavesOneLeader() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));

    quorum.getLeader().getHost().getProcess().resetConnections();
    quorum.runFor(3000);
    quorum.waitForConvergence();

    assertThat(quorum.getEpoch()).isLessThanOrEqualTo(2);
  }

  @Test
  void stallOfEveryDiskCausesNoElection() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    Workload.start(quorum.cluster, 10, 0);

    quorum.cluster.getNodes().forEach(node -> node.getMachine().stallDisk(2500));
    quorum.runFor(5000);
    quorum.waitForConvergence();

    assertThat(quorum.getEpoch()).isOne();
  }

  @Test
  void leaderWithStalledDiskKeepsCommittingAndHandsOver() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode stalled = quorum.getLeader();
    stalled.getMachine().stallDisk(8000);

    for (int count = 0; count < 70; count++) {
      long startMs = quorum.getNowMs();
      quorum.commitRecord();
      assertThat(quorum.getNowMs() - startMs).isLessThan(50);
      quorum.runFor(100);
    }

    assertThat(quorum.getLeader()).isNotEqualTo(stalled);
    assertThat(quorum.getEpoch()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWithStalledDiskHandsOverAlthoughAFollowerLags(boolean isLinkCut) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode lagging = quorum.cluster.getNode(3);
    quorum.waitForConvergence();
    lagging.kill();
    quorum.commitRecord();
    // A restart empties the tail in memory, so the lagging voter needs a read from the disk.
    quorum.cluster.getNodes().forEach(QuorumNode::kill);
    quorum.cluster.getNodes().subList(0, 2).forEach(QuorumNode::start);
    QuorumNode stalled = quorum.getLeader();
    if (isLinkCut) {
      quorum.network.block(message ->
          message.sourceId() == lagging.getId() && message.destinationId() == stalled.getId());
    }

    stalled.getMachine().stallDisk(3_600_000);
    quorum.appendRecord(stalled);
    lagging.start();
    quorum.runFor(4000);

    assertThat(quorum.cluster.findLeader()).isNotNull().isNotEqualTo(stalled);
    quorum.commitRecord();
  }

  @Test
  void stoppingLeaderLearnsTheOutcomeOfItsLastAppends() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    ReplicaHost stopping = quorum.getLeader().getHost();
    long epochEndOffset = quorum.commitRecord();

    stopping.submit(QuorumReplica::beginShutdown);
    quorum.waitUntil(() -> !stopping.getProcess().isAlive());

    assertThat(stopping.getDeliveredOffset()).isGreaterThan(epochEndOffset);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void wallClockJumpCausesNoElection(long deltaMs) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));

    for (QuorumNode node : quorum.cluster.getNodes()) {
      node.getMachine().shiftWallClock(deltaMs);
      quorum.runFor(5000);
    }
    quorum.waitForConvergence();

    assertThat(quorum.getEpoch()).isOne();
  }

  /** KAFKA-17751: no timer spins, with all voters up and with one refusing connections. */
  @Test
  void idleQuorumWakesRarely() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    for (int round = 0; round < 2; round++) {
      long firstCount = quorum.cluster.getScheduler().getEventCount();

      quorum.runFor(10_000);

      assertThat((quorum.cluster.getScheduler().getEventCount() - firstCount) / 10).isLessThan(150);
      quorum.cluster.getNode(3).kill();
    }
  }

  @ParameterizedTest
  @EnumSource
  void observerLearnsNewLeaderWithoutRequestLoop(Implementation implementation) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withObservers(List.of(implementation)));
    QuorumNode observer = quorum.cluster.getNode(4);
    SimulatedNetwork.BlockRule votes =
        quorum.network.block(message -> message.body() instanceof VoteRequest);
    var responses = new ArrayList<FetchResponse>();
    quorum.network.addSendListener(message -> {
      if (message.destinationId() == 4 && message.body() instanceof FetchResponse response) {
        responses.add(response);
      }
    });

    quorum.getLeader().kill();
    quorum.runFor(400);
    assertThat(responses).isEmpty();
    quorum.network.unblock(votes);
    QuorumNode leader = quorum.getLeader();
    quorum.runFor(5);

    assertThat(observer.getView().leaderId()).isEqualTo(leader.getId());
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 700})
  void electsAlthoughEveryDiskIsSlow(int syncMs) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    // The election state takes two syncs.
    quorum.cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyUs(2000L * syncMs));

    quorum.getLeader().kill();

    quorum.commitRecord();
  }

  /** The second write time exceeds the request timeout. */
  @ParameterizedTest
  @ValueSource(ints = {1600, 2400})
  void commitsAfterAHandoverAlthoughEveryDiskIsSlow(int writeMs) {
    for (int seed = 0; seed < 10; seed++) {
      var quorum = new ScriptedQuorum(ClusterSpec.create(3), seed);
      quorum.waitForConvergence();
      quorum.runFor(1000);
      quorum
          .cluster
          .getNodes()
          .forEach(node -> node.getMachine().setDiskLatencyUs(1000L * writeMs));
      int epoch = quorum.getEpoch();
      long commitOffset = quorum.getCommitOffset();

      quorum.cluster.sendRequest(
          quorum.getLeader(),
          AdminRequests.buildTransfer(epoch, quorum.getFollowers().getFirst().getId()),
          _ -> {});
      quorum.runFor(100);

      assertThat(quorum.commitRecord()).as("seed %d", seed).isGreaterThan(commitOffset);
      assertThat(quorum.getEpoch()).as("seed %d", seed).isGreaterThan(epoch);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 800, 1000})
  void commitsAfterTheLeaderStopsAlthoughEveryDiskIsSlow(int syncMs) {
    assertThat(KnownSlowDiskBugsTest.listStalledSeeds(syncMs)).isEmpty();
  }

  @Test
  void fiveVotersWithSlowDisksNeedFewElections() {
    for (int seed = 0; seed < 10; seed++) {
      var quorum = new ScriptedQuorum(ClusterSpec.create(5), seed);
      quorum.cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyUs(600_000));
      quorum.waitForConvergence();
      int epoch = quorum.getEpoch();

      quorum.getLeader().kill();
      quorum.commitRecord();

      assertThat(quorum.getEpoch()).as("seed %d", seed).isLessThanOrEqualTo(epoch + 2);
    }
  }

  @Test
  void electsAfterAnElectionOnSlowDisksHasFailed() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    quorum.waitForConvergence();
    List<QuorumNode> followers = quorum.getFollowers();
    followers.forEach(node -> node.getMachine().setDiskLatencyUs(600_000));
    quorum.getLeader().kill();
    quorum.waitUntil(
        () -> followers.stream().allMatch(node -> node.getView().election().votedKey() != null));
    quorum.network.block(_ -> true);
    quorum.runFor(10_000);

    quorum.network.heal();
    long startMs = quorum.getNowMs();
    quorum.commitRecord();

    assertThat(quorum.getNowMs() - startMs).isLessThan(15_000);
  }

  private static ErrorCode transfer(ScriptedQuorum quorum, int successorId) {
    QuorumNode leader = quorum.getLeader();
    EndQuorumEpochResponse response =
        quorum.call(
            leader,
            AdminRequests.buildTransfer(leader.getView().epoch(), successorId),
            EndQuorumEpochResponse.class);
    return ErrorCode.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
