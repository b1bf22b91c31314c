package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.resource.MemoryPool;
import io.towline.network.RequestMemory;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.TrafficMemory;
import io.towline.protocol.ErrorCode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers continue while one broker is cut off from the other nodes. */
class IsolatedBrokerTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(1, Map.of("replica.lag.time.max.ms", "30000"));

  IsolatedBrokerTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
    cluster.writeAndCommit("a");
  }

  @Test
  void newLeaderExcludesAFollowerThatNeverFetches() {
    cluster.getBroker(3).isIsolated = true;
    cluster.electLeader(2, 1, 2, 3);
    var write = cluster.getBroker(2).produce(-1, Batches.createBatch("b"));
    cluster.runFor(ScriptedCluster.PRODUCE_TIMEOUT_MS);

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NONE);
  }

  // journal/bugs/replication/R-1140-redirect-without-successor.md
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void isolatedLeaderWithoutASuccessorFailsNoAppendBeforeItsTimeout(int acks) {
    ScriptedBroker leader = isolateLeader();
    var earlier = leader.produce(acks, Batches.createBatch("b"));
    cluster.runFor(4_000);
    assertThat(leader.getReplica(0).getLeadership().isIsolatedLeader()).isTrue();
    var later = leader.produce(acks, Batches.createBatch("c"));
    cluster.runFor(1_000);
    assertThat(earlier).isNotDone();
    assertThat(later).isNotDone();

    leader.isIsolated = false;
    cluster.runFor(4_000);

    assertThat(cluster.awaitError(earlier)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.awaitError(later)).isEqualTo(ErrorCode.NONE);
  }

  // journal/bugs/replication/R-1200-acks-zero-retains-memory.md
  @Test
  void isolatedLeaderReleasesAnAppendWithoutAResponse() throws IOException {
    ScriptedBroker leader = isolateLeader();
    leader.isDiskStalled = true;
    var earlier = leader.produce(0, Batches.createBatch("b"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(earlier).isNotDone();
    leader.isDiskStalled = false;
    cluster.runFor(4_000);
    assertThat(leader.getReplica(0).getLeadership().isIsolatedLeader()).isTrue();
    var withResponse = leader.produce(1, Batches.createBatch("c"));
    var later = leader.produce(0, Batches.createBatch("d"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(earlier).isDone();
    assertThat(later).isDone();
    assertThat(withResponse).isNotDone();
    // An error would close the connection.
    assertThat(cluster.awaitError(earlier)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.awaitError(later)).isEqualTo(ErrorCode.NONE);
    assertThat(leader.readLog()).containsExactly("a", "b", "c", "d");

    leader.getReplica(0).getLeadership().recordSuccessor(cluster.getPartition().leaderEpoch() + 1);
    assertThat(cluster.awaitError(leader.produce(0, Batches.createBatch("e"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void isolatedLeaderReleasesOnlyTheAppendOfAClosedConnection(int acks) throws IOException {
    ScriptedBroker leader = isolateLeader();
    var earlier = leader.produce(acks, Batches.createBatch("b"));
    var traffic = new TrafficMemory("limit", new MemoryPool(1 << 20), () -> 0);
    var memory = new ConnectionMemory(traffic, _ -> {}).openReservation(0, false);
    leader.produceMemory = memory;
    var abandoned = leader.produce(acks, Batches.createBatch("c"));
    leader.produceMemory = RequestMemory.UNCOUNTED;
    var later = leader.produce(acks, Batches.createBatch("d"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(abandoned).isNotDone();

    memory.cancel();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(abandoned).isDone();
    assertThat(cluster.awaitError(abandoned)).isNotEqualTo(ErrorCode.NONE);
    assertThat(earlier).isNotDone();
    assertThat(later).isNotDone();
    leader.isIsolated = false;
    cluster.runFor(4_000);
    assertThat(cluster.awaitError(earlier)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.awaitError(later)).isEqualTo(ErrorCode.NONE);
    assertThat(leader.readLog()).containsExactly("a", "b", "c", "d");
  }

  // Expected to fail: journal/bugs/replication/R-062-isolated-leader-names-itself.md
  @Test
  void deposedLeaderThatReachesNoNodeDisconnectsAProducerWithoutAcks() throws IOException {
    ScriptedBroker former = isolateLeader();
    former.isMetadataDelayed = true;
    cluster.electLeader(2, 2, 3);
    cluster.runFor(4_000);
    assertThat(former.getReplica(0).getLeadership().isIsolatedLeader()).isTrue();

    // Only an error closes the connection, which makes the producer refresh its metadata.
    ErrorCode error = cluster.awaitError(former.produce(0, Batches.createBatch("b")));

    assertThat(cluster.getBroker(2).readLog()).containsExactly("a");
    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void releasedAppendIsABacklogOnceAcksOneWouldAcknowledgeIt() {
    ScriptedBroker leader = isolateLeader();
    assertThat(cluster.awaitError(leader.produce(0, Batches.createBatch("b"))))
        .isEqualTo(ErrorCode.NONE);
    cluster.electLeader(1, 1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(leader.getPlane().getReplicas().beginShutdown()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void releasedAppendLeavesTheBacklogUnchanged(int backlogSize) {
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    if (backlogSize > 0) {
      assertThat(cluster.awaitError(cluster.getBroker(1).produce(1, Batches.createBatch("b"))))
          .isEqualTo(ErrorCode.NONE);
    }
    ScriptedBroker leader = isolateLeader();
    assertThat(cluster.awaitError(leader.produce(0, Batches.createBatch("c"))))
        .isEqualTo(ErrorCode.NONE);

    assertThat(leader.getPlane().getReplicas().beginShutdown()).hasSize(backlogSize);
  }

  // journal/bugs/replication/R-062-isolated-leader-names-itself.md
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void redirectsPendingAndNewAppendsOnceASuccessorIsKnown(int acks) throws IOException {
    ScriptedBroker leader = isolateLeader();
    var waiting = leader.produce(acks, Batches.createBatch("b"));
    cluster.runFor(4_000);

    leader.getReplica(0).getLeadership().recordSuccessor(cluster.getPartition().leaderEpoch() + 1);
    var refused = leader.produce(acks, Batches.createBatch("c"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(waiting).isDone();
    assertThat(cluster.awaitError(waiting)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.awaitError(refused)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(leader.readLog()).containsExactly("a", "b");
  }

  @Test
  void leaderWithoutALeaseOrAConfirmationRedirectsProducers() {
    ScriptedBroker leader = isolateLeader();
    cluster.runFor(4_000);
    var write = leader.produce(-1, Batches.createBatch("b"));
    cluster.runFor(ScriptedCluster.PRODUCE_TIMEOUT_MS);
    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);

    leader.isIsolated = false;
    cluster.runFor(4_000);
    cluster.writeAndCommit("b");
  }

  @ParameterizedTest
  @CsvSource({"true, -1, NONE", "false, 1, NONE", "false, -1, NOT_LEADER_OR_FOLLOWER"})
  void silentReplicaOutsideTheIsrStopsNoWriteDuringAQuorumOutage(
      boolean isUnclean, int acks, ErrorCode expected) {
    ScriptedBroker leader = cluster.getBroker(1);
    cluster.setTopicConfig("unclean.leader.election.enable", Boolean.toString(isUnclean));
    cluster.getBroker(2).isIsolated = !isUnclean;
    cluster.getBroker(3).isIsolated = true;
    cluster.controller.isUnreachable = true;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    cluster.electLeader(1, isUnclean ? new int[] {1, 2} : new int[] {1});
    leader.getPlane().getReplicas().getBroker().getLease().invalidate();
    assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);
    cluster.runFor(4_000);

    assertThat(cluster.awaitError(leader.produce(acks, Batches.createBatch("b"))))
        .isEqualTo(expected);
  }

  private ScriptedBroker isolateLeader() {
    ScriptedBroker leader = cluster.getBroker(1);
    leader.isIsolated = true;
    cluster.controller.isUnreachable = true;
    leader.getPlane().getReplicas().getBroker().getLease().invalidate();
    return leader;
  }
}
