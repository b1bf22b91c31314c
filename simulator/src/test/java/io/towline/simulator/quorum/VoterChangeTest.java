package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dynamic quorums. */
class VoterChangeTest {
  @Test
  void growsFromOneVoterToThree() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(1).withDynamicVoters(2, false));
    Workload.start(quorum.cluster, 1, 0);
    quorum.runFor(100);

    assertThat(addVoter(quorum, 2)).isEqualTo(ErrorCode.NONE);
    assertThat(addVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    assertThat(addVoter(quorum, 3)).isEqualTo(ErrorCode.DUPLICATE_VOTER);
    quorum.getLeader().kill();
    quorum.commitRecord();

    assertThat(getVoterIds(quorum)).containsExactly(1, 2, 3);
  }

  @Test
  void timesOutAnAppendedChangeWhenItsLeaderIsDeposed() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5).withDynamicVoters(0, false));
    int leaderId = quorum.getLeader().getId();
    quorum.network.block(
        message -> message.sourceId() == leaderId && message.body() instanceof FetchResponse);

    assertThat(removeVoter(quorum, leaderId % 5 + 1)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
  }

  @Test
  void refusesDuplicateVoterOnlyWhileItCanCommit() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    assertThat(addVoter(quorum, 2)).isEqualTo(ErrorCode.DUPLICATE_VOTER);

    quorum.network.block(message -> message.body() instanceof FetchResponse);

    assertThat(addVoter(quorum, 2))
        .isIn(ErrorCode.REQUEST_TIMED_OUT, ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesUnknownVoterOnlyWhileItCanCommit() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(1, false));
    assertThat(removeVoter(quorum, 4)).isEqualTo(ErrorCode.VOTER_NOT_FOUND);

    quorum.network.block(message -> message.body() instanceof FetchResponse);

    assertThat(removeVoter(quorum, 4))
        .isIn(ErrorCode.REQUEST_TIMED_OUT, ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesChangeOfStaticQuorumOnlyWhileItCanCommit() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    assertThat(addVoter(quorum, 3)).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(removeVoter(quorum, 3)).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);

    quorum.network.block(message -> message.body() instanceof FetchResponse);

    assertThat(removeVoter(quorum, 3))
        .isIn(ErrorCode.REQUEST_TIMED_OUT, ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesUnreachableVoter() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(1, false));
    quorum.cluster.getNode(4).kill();

    assertThat(addVoter(quorum, 4)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(getVoterIds(quorum)).containsExactly(1, 2, 3);
  }

  @Test
  void refusesSecondChangeUntilFirstCommits() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5).withDynamicVoters(0, false));
    quorum.network.block(message -> message.body() instanceof FetchResponse);
    quorum.cluster.sendRequest(
        quorum.getLeader(),
        AdminRequests.buildRemoval(quorum.cluster.getNode(5).getKey()),
        _ -> {});
    quorum.runFor(5);

    assertThat(removeVoter(quorum, 4)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(getVoterIds(quorum)).containsExactly(1, 2, 3, 4);
  }

  /** KAFKA-16530, KAFKA-17608. */
  @Test
  void leaderThatRemovesItselfHandsOverAndObserves() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));

    assertThat(removeVoter(quorum, 1)).isEqualTo(ErrorCode.NONE);
    quorum.runFor(100);
    quorum.waitForConvergence();

    assertThat(getVoterIds(quorum)).containsExactly(2, 3);
    assertThat(quorum.cluster.getNode(1).getView().role()).isEqualTo(RoleName.FOLLOWER);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void votersRecoverAfterLeaderRemovedItselfAndStopped(int recoveringCount) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(4).withDynamicVoters(0, false));
    QuorumNode removed = quorum.getLeader();
    List<QuorumNode> recovering = quorum.getFollowers().subList(0, recoveringCount);
    quorum.runFor(1000);
    quorum.commitRecord();
    int removedLeaderEpoch = quorum.getEpoch();
    // The followers name the removed leader only until they elect a successor.
    quorum.network.block(message ->
        message.body() instanceof EndQuorumEpochRequest || message.body() instanceof VoteRequest);
    assertThat(removeVoter(quorum, removed.getId())).isEqualTo(ErrorCode.NONE);
    // The commit needs only two of the three remaining voters.
    quorum.runFor(20);
    assertThat(quorum.getEpoch()).isEqualTo(removedLeaderEpoch);
    removed.kill();
    for (QuorumNode node : recovering) {
      node.kill();
      node.deleteWitness();
    }
    quorum.network.heal();

    recovering.forEach(QuorumNode::start);
    quorum.commitRecord();

    assertThat(getVoterIds(quorum)).hasSize(3).doesNotContain(removed.getId());
  }

  /** KAFKA-16530, KAFKA-16531. */
  @Test
  void removedLeaderCountsNeitherForCommitNorForCheckQuorum() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    QuorumNode leader = quorum.getLeader();
    long commitOffset = quorum.getCommitOffset();
    quorum.cluster.getNode(3).getHost().getProcess().pause();

    assertThat(removeVoter(quorum, 1)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    quorum.runFor(1100);

    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    assertThat(leader.getView().role()).isNotEqualTo(RoleName.LEADER);
  }

  @Test
  void removedVoterCampaignsWhileOnlyItHoldsTheRemoval() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(2).withDynamicVoters(0, false));
    QuorumNode leader = quorum.getLeader();
    QuorumNode follower = quorum.getFollowers().getFirst();
    follower.kill();
    removeVoter(quorum, leader.getId());

    leader.kill();
    quorum.cluster.startAll();
    quorum.waitUntil(() -> follower.getView().role() == RoleName.LEADER);
    quorum.waitForConvergence();

    assertThat(getVoterIds(quorum)).containsExactly(follower.getId());
  }

  @Test
  void truncationRevertsVoterChange() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false));
    QuorumNode leader = quorum.getLeader();
    quorum.network.block(message -> message.sourceId() == 1 && message.destinationId() > 1);
    removeVoter(quorum, 3);
    assertThat(leader.getView().voterSet().size()).isEqualTo(2);

    quorum.runFor(2000);
    quorum.network.heal();
    quorum.waitForConvergence();

    assertThat(leader.getView().voterSet().size()).isEqualTo(3);
  }

  @Test
  void autoJoinReplacesVoterWhoseDiskWasReplaced() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, true));
    QuorumNode replaced = quorum.cluster.getNode(3);
    quorum.writeSnapshot(quorum.getLeader());

    replaced.reformat(true);
    replaced.start();
    quorum.waitUntil(() -> replaced.getView().voterSet().contains(replaced.getKey()));
    quorum.runFor(10);
    quorum.getLeader().kill();
    quorum.commitRecord();

    assertThat(getVoterIds(quorum)).containsExactly(1, 2, 3);
  }

  @Test
  void joinsUnderLeaderThatHasOnlyTheFirstVersionOfAddRaftVoter() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, true));
    QuorumNode replaced = quorum.getFollowers().getFirst();
    quorum
        .getLeader()
        .getHost()
        .getServer()
        .setUnsupportedRequests(request ->
            request instanceof AddRaftVoterRequest addition && !addition.ackWhenCommitted());

    replaced.reformat(true);
    replaced.start();
    quorum.runFor(10_000);

    assertThat(quorum.getLeader().getView().voterSet().contains(replaced.getKey())).isTrue();
  }

  /** KAFKA-19850. */
  @Test
  void removedVoterDoesNotJoinAgainUntilItRestarts() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, true));
    QuorumNode removed = quorum.cluster.getNode(3);

    assertThat(removeVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
    quorum.runFor(10_000);
    assertThat(getVoterIds(quorum)).containsExactly(1, 2);

    removed.kill();
    removed.start();
    quorum.runFor(1000);
    assertThat(getVoterIds(quorum)).containsExactly(1, 2, 3);
  }

  @Test
  void upgradesStaticQuorumOnceEveryVoterHasReported() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode stopped = quorum.cluster.getNode(3);
    stopped.kill();
    quorum.getLeader().getHost().resign(1);
    quorum.runFor(500);
    assertThat(upgrade(quorum)).contains("Voter 3");

    stopped.start();
    quorum.runFor(500);
    assertThat(upgrade(quorum)).isNull();
    quorum.waitForConvergence();

    assertThat(stopped.getView().voterHistory().kraftVersion()).isOne();
    assertThat(stopped.getView().voterSet().find(3).key()).isEqualTo(stopped.getKey());
    assertThat(removeVoter(quorum, 3)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesUpgradeWithDirectoryIdOfReplacedDisk() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode replaced = quorum.cluster.getNode(3);
    quorum.runFor(100);
    quorum.network.block(message -> message.body() instanceof UpdateRaftVoterRequest);

    replaced.reformat(true);
    replaced.start();
    quorum.waitForConvergence();
    quorum.runFor(100);

    assertThat(upgrade(quorum)).contains("Voter 3", "directory id");
  }

  @Test
  void upgradesToTheVotersOwnKeyAfterTheReportOfASecondController() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.runFor(500);
    QuorumNode voter = quorum.getFollowers().getFirst();
    VoterAddressTest.reportSecondController(quorum, voter);
    quorum.waitForConvergence();

    assertThat(upgrade(quorum)).isNull();

    assertThat(quorum.getLeader().getView().voterSet().listKeys()).contains(voter.getKey());
  }

  @Test
  void acknowledgesNoUpgradeThatHasNotCommitted() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.runFor(500);
    quorum.isolate(quorum.getLeader());

    CompletableFuture<Void> first = beginUpgrade(quorum);
    CompletableFuture<Void> repeated = beginUpgrade(quorum);
    quorum.waitUntil(repeated::isDone);

    assertThat(List.of(first, repeated))
        .allSatisfy(
            future -> assertThat(future.exceptionNow()).isInstanceOf(TimeoutException.class));
  }

  /** Returns the message of the upgrade's failure, or null. */
  private static String upgrade(ScriptedQuorum quorum) {
    CompletableFuture<Void> future = beginUpgrade(quorum);
    quorum.waitUntil(future::isDone);
    return future.isCompletedExceptionally() ? future.exceptionNow().getMessage() : null;
  }

  private static CompletableFuture<Void> beginUpgrade(ScriptedQuorum quorum) {
    var results = new ArrayList<CompletableFuture<Void>>();
    int epoch = quorum.getEpoch();
    quorum
        .getLeader()
        .getHost()
        .submit(replica -> results.add(replica.upgradeKraftVersion(epoch, false)));
    quorum.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  static ErrorCode addVoter(ScriptedQuorum quorum, int nodeId) {
    AddRaftVoterRequest request = AdminRequests.buildAddition(quorum.cluster.getNode(nodeId));
    return ErrorCode.forCode(
        quorum.call(quorum.getLeader(), request, AddRaftVoterResponse.class).errorCode());
  }

  static ErrorCode removeVoter(ScriptedQuorum quorum, int nodeId) {
    RemoveRaftVoterRequest request =
        AdminRequests.buildRemoval(quorum.cluster.getNode(nodeId).getKey());
    return ErrorCode.forCode(
        quorum.call(quorum.getLeader(), request, RemoveRaftVoterResponse.class).errorCode());
  }

  private static List<Integer> getVoterIds(ScriptedQuorum quorum) {
    return quorum.getLeader().getView().voterSet().voters().stream().map(Voter::nodeId).toList();
  }
}
