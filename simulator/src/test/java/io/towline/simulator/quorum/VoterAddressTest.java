package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterResponse;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery while addresses lead to other nodes than the voter set says. */
class VoterAddressTest {
  @Test
  void voterAtTwoAddressesCountsOnce() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode holder = quorum.getLeader();
    QuorumNode replaced = quorum.getFollowers().getFirst();
    QuorumNode lagging = quorum.getFollowers().getLast();
    quorum.waitForConvergence();
    lagging.kill();
    quorum.commitRecord();
    holder.kill();
    replaced.reformat(true);

    quorum.network.assignHostName(holder.getEndpoint().host(), lagging.getMachine());
    replaced.start();
    lagging.start();
    quorum.runFor(20_000);

    assertThat(quorum.cluster.findLeader()).isNull();
    assertThat(replaced.getView().recoveryStatus())
        .contains("epochs of voters [%d]".formatted(holder.getId()));
  }

  @ParameterizedTest
  @EnumSource(names = {"STOCK_4_4", "STOCK_3_9"})
  void stockVoterAtTwoAddressesCountsOnce(Implementation implementation) {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(
                List.of(Implementation.TOWLINE, Implementation.TOWLINE, implementation)));
    QuorumNode absent = quorum.cluster.getNode(1);
    QuorumNode replaced = quorum.cluster.getNode(2);
    quorum.waitForConvergence();
    absent.kill();
    replaced.reformat(true);

    String hostName = absent.getEndpoint().host();
    quorum.network.assignHostName(hostName, quorum.cluster.getNode(3).getMachine());
    replaced.start();
    quorum.runFor(20_000);

    assertThat(replaced.getView().recoveryPhase()).isEqualTo(RecoveryPhase.SURVEYING);
    assertThat(replaced.getView().recoveryStatus()).contains("epochs of voters [1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stockBrokerWithIdOfStaticVoterCompletesNoMajority(boolean isVoterRunning) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode leader = quorum.getLeader();
    QuorumNode voter = quorum.getFollowers().getFirst();
    quorum.getFollowers().getLast().kill();
    if (isVoterRunning) {
      quorum.network.block(message ->
          message.destinationId() == voter.getId() && message.body() instanceof FetchResponse);
    } else {
      voter.kill();
    }
    long commitOffset = quorum.getCommitOffset();
    quorum.appendRecord(leader);
    quorum.runFor(10);

    // A stock broker fetches under its node id and its own directory id.
    var brokerKey = new ReplicaKey(voter.getId(), new Uuid(7, 7));
    FetchRequest fetch =
        new QuorumRequests(quorum.cluster.createRaftConfig(voter))
            .buildFetch(brokerKey, quorum.getEpoch(), leader.getView().log().end(), -1);
    quorum.cluster.sendRequest(leader, fetch, _ -> {});
    quorum.runFor(300);

    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    quorum.network.heal();
    voter.start();
    quorum.commitRecord();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stockBrokerOnTheDirectoryOfAVerifiedVoterCompletesNoMajority(boolean isLeaderReelected) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    quorum.runFor(100);
    QuorumNode leader = quorum.getLeader();
    QuorumNode voter = quorum.getFollowers().getFirst();
    QuorumNode other = quorum.getFollowers().getLast();
    voter.kill();
    if (isLeaderReelected) {
      for (QuorumNode successor : List.of(other, leader)) {
        quorum.call(
            quorum.getLeader(),
            AdminRequests.buildTransfer(quorum.getEpoch(), successor.getId()),
            EndQuorumEpochResponse.class);
        quorum.runFor(1000);
        assertThat(quorum.getLeader()).isEqualTo(successor);
      }
    }
    other.kill();
    long commitOffset = quorum.getCommitOffset();
    quorum.appendRecord(leader);
    quorum.runFor(100);

    // A broker that started under another leader has learned a high watermark from it.
    long highWatermark = isLeaderReelected ? commitOffset : -1;
    FetchRequest fetch =
        new QuorumRequests(quorum.cluster.createRaftConfig(voter))
            .buildFetch(
                voter.getKey(), quorum.getEpoch(), leader.getView().log().end(), highWatermark);
    quorum.cluster.sendRequest(leader, fetch, _ -> {});
    quorum.runFor(1000);

    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
    voter.start();
    quorum.commitRecord();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true", "3, false"})
  void resumesAfterPowerLossWithOneNewAddress(int movedId, boolean hasBootstrapServers) {
    ScriptedQuorum quorum = cutPowerOfDynamicQuorum();
    if (!hasBootstrapServers) {
      quorum.cluster.getNodes().forEach(QuorumNode::removeBootstrapServers);
    }

    quorum.cluster.getNode(movedId).changeAddress();
    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  @Test
  void forcedRecoveryChangesEveryAddressAfterPowerLoss() {
    ScriptedQuorum quorum = cutPowerOfDynamicQuorum();
    quorum.cluster.getNodes().forEach(QuorumNode::changeAddress);

    quorum.cluster.getNode(1).forceRecovery(1, quorum.cluster.getNodes());
    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  @Test
  void forcedRecoveryChangesEveryAddressBesideAStockVoter() {
    var voters = new ArrayList<>(Collections.nCopies(4, Implementation.TOWLINE));
    voters.add(Implementation.STOCK_4_4);
    var quorum =
        new ScriptedQuorum(ClusterSpec.create(voters).withDynamicVoters(0, false), 0, true);
    quorum.waitForConvergence();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    quorum.cluster.getNodes().forEach(QuorumNode::changeAddress);

    quorum
        .cluster
        .getNode(1)
        .forceRecovery(
            quorum.cluster.getChecker().getLatestLeaderEpoch(), quorum.cluster.getNodes());
    quorum.cluster.startAll();

    quorum.waitForConvergence();
  }

  @Test
  void staticVoterCountsAlthoughItsLeaderCannotConnectToIt() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode moved = quorum.getFollowers().getFirst();
    QuorumNode other = quorum.getFollowers().getLast();
    int epoch = quorum.getEpoch();
    moved.reformat(true);
    quorum.network.block(message ->
        message.destinationId() == moved.getId()
            && message.body() instanceof BeginQuorumEpochRequest);
    moved.start();
    quorum.waitForConvergence();

    other.kill();

    quorum.commitRecord();
    assertThat(quorum.getEpoch()).isEqualTo(epoch);
  }

  @Test
  void secondControllerWithIdOfStaticVoterCompletesNoMajority() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.waitForConvergence();
    QuorumNode leader = quorum.getLeader();
    QuorumNode voter = quorum.getFollowers().getFirst();
    quorum.getFollowers().getLast().kill();
    Runnable sendFetch = reportSecondController(quorum, voter);
    voter.kill();
    long commitOffset = quorum.getCommitOffset();
    quorum.appendRecord(leader);
    quorum.runFor(10);

    sendFetch.run();
    quorum.runFor(300);

    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);
  }

  @Test
  void restartedBrokerReplacesOutdatedAddressOfItsLeader() {
    var quorum =
        new ScriptedQuorum(
            ClusterSpec.create(3)
                .withDynamicVoters(0, false)
                .withObservers(List.of(Implementation.TOWLINE)));
    QuorumNode moved = quorum.getFollowers().getFirst();
    QuorumNode broker = quorum.cluster.getNode(4);
    // A broker writes its log once a minute.
    quorum.runFor(61_000);
    moved.kill();
    moved.changeAddress();
    moved.start();
    quorum.runFor(3000);
    quorum.call(
        quorum.getLeader(),
        AdminRequests.buildTransfer(quorum.getEpoch(), moved.getId()),
        EndQuorumEpochResponse.class);
    quorum.runFor(1000);
    assertThat(broker.getView().leaderId()).isEqualTo(moved.getId());

    broker.kill();
    broker.start();

    quorum.waitForConvergence();
  }

  @Test
  void ignoresLeaderOfAnotherCluster() {
    var other = new ScriptedQuorum(ClusterSpec.create(3));
    IntStream.range(0, 10).forEach(_ -> other.waitForConvergence());
    DescribeQuorumResponse foreign =
        other.call(other.getLeader(), QuorumRequests.DESCRIBE_QUORUM, DescribeQuorumResponse.class);
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode restarted = quorum.getFollowers().getFirst();
    quorum.runFor(100);
    QuorumServer server = quorum.getLeader().getHost().getServer();
    var refusal =
        new FetchResponse(0, ErrorCode.INCONSISTENT_CLUSTER_ID.code(), 0, List.of(), List.of());
    server.addHandler(FetchRequest.class, call -> call.sendResponse(refusal));
    server.addHandler(DescribeQuorumRequest.class, call -> call.sendResponse(foreign));

    restarted.kill();
    restarted.start();
    quorum.waitUntil(() -> restarted.getView().recoveryPhase() != RecoveryPhase.VERIFYING);

    assertThat(restarted.getView().recoveryPhase()).isEqualTo(RecoveryPhase.CURRENT);
  }

  private static ScriptedQuorum cutPowerOfDynamicQuorum() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(0, false), 0, true);
    quorum.waitForConvergence();
    quorum.cluster.getNodes().forEach(QuorumNode::losePower);
    return quorum;
  }

  /**
   * Sends the leader a Fetch and an UpdateRaftVoter with the id of {@code voter} and another
   * directory id. Returns an action that sends that directory's Fetch at the leader's log end.
   */
  static Runnable reportSecondController(ScriptedQuorum quorum, QuorumNode voter) {
    QuorumNode leader = quorum.getLeader();
    var secondKey = new ReplicaKey(voter.getId(), new Uuid(7, 7));
    var requests = new QuorumRequests(quorum.cluster.createRaftConfig(voter));
    Supplier<FetchRequest> buildFetch =
        () -> requests.buildFetch(secondKey, quorum.getEpoch(), leader.getView().log().end(), 1);
    quorum.cluster.sendRequest(leader, buildFetch.get(), _ -> {});
    var report =
        new UpdateRaftVoterRequest(
            null,
            quorum.getEpoch(),
            secondKey.nodeId(),
            secondKey.directoryId(),
            EndpointCodec.toListeners(List.of(voter.getEndpoint())),
            new UpdateRaftVoterRequest.VersionRange((short) 0, (short) 1));
    assertThat(quorum.call(leader, report, UpdateRaftVoterResponse.class).errorCode()).isZero();
    quorum.runFor(100);
    return () -> quorum.cluster.sendRequest(leader, buildFetch.get(), _ -> {});
  }
}
