package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.manager.ReplicaAdmin;
import io.towline.config.ConfigException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DeleteRecordsResponse;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.FenceBrokerRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica that the controller can elect has every acknowledged record. */
class ElectableReplicaTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker leader = cluster.getBroker(1);

  ElectableReplicaTest() throws IOException {}

  @Test
  void deposedLeaderAcknowledgesNothingUnderALaterMinimumIsr() {
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    var write = leader.produce(-1, Batches.createBatch("a"));
    setIsr(1);
    leader.isMetadataDelayed = true;
    cluster.electLeader(2, 2);
    cluster.setTopicConfig("min.insync.replicas", "1");

    deliverMetadata();

    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void leaderThatHasMissedARaisedMinimumIsrCommitsNothingAfterAShrink() {
    leader.isMetadataDelayed = true;
    cluster.setTopicConfig("min.insync.replicas", "3");
    cluster.getBroker(3).isIsolated = true;
    var write = leader.produce(-1, Batches.createBatch("a"));
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    deliverMetadata();

    assertThat(write).isNotDone();
    assertThat(leader.getReplica(0).getLog().getHighWatermark()).isZero();
  }

  @Test
  void unansweredExpansionCountsUntilThePartitionEpochRises() {
    cluster.controller.isUnreachable = true;
    setIsr(1, 2);
    cluster.writeAndCommit("a");
    int proposalEpoch = cluster.getPartition().partitionEpoch();
    cluster.getBroker(3).isIsolated = true;
    leader.isMetadataDelayed = true;
    cluster.controller.ineligibleBrokerId = 3;
    cluster.controller.isUnreachable = false;

    var write = leader.produce(-1, Batches.createBatch("b"));
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(write).isNotDone();
    assertThat(cluster.getPartition().partitionEpoch()).isGreaterThan(proposalEpoch);
    assertThat(cluster.getPartition().isr()).containsExactlyInAnyOrder(1, 2);
    deliverMetadata();
    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void followerJoinsBelowTheMinimumIsrOnlyWithEveryAcknowledgedRecord() {
    ScriptedBroker follower = cluster.getBroker(2);
    follower.isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    setIsr(1);
    assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);

    follower.isDiskStalled = true;
    follower.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1);

    follower.isDiskStalled = false;
    var writes = new ArrayList<CompletableFuture<ProduceResponse.Partition>>();
    for (int elapsedMs = 0; elapsedMs < 5_000 && !cluster.getPartition().isInIsr(2); elapsedMs++) {
      writes.add(leader.produce(1, Batches.createBatch("a")));
      cluster.runFor(1);
    }

    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(writes).allMatch(write -> write.isDone() && write.join().errorCode() == 0);
  }

  @Test
  void fetchOfAReplacedProcessAcknowledgesNothing() {
    cluster.getBroker(2).isIsolated = true;
    leader.isMetadataDelayed = true;
    cluster.electLeader(1, 1, 3);
    cluster.getBroker(3).isMetadataDelayed = true;
    registerSuccessor(3);
    deliverMetadata();

    var write = leader.produce(-1, Batches.createBatch("a"));
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(write).isNotDone();
  }

  @Test
  void replacedProcessClosesItsReplicasAndHalts() {
    assertThatThrownBy(() -> registerSuccessor(1))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.id=1");
    assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("a"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void newLeaderReportsNoEndBelowAnAcknowledgedRecord() {
    cluster.writeAndCommit("a");
    cluster.writeAndCommit("b");
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(2, 2, 3);

    assertThat(Batches.readValues(cluster.fetchAsConsumer(2, 0))).containsExactly("a");
    FetchResponse.Partition atEnd = cluster.fetchAsConsumer(2, 1);
    assertThat(ErrorCode.forCode(atEnd.errorCode())).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(atEnd.currentLeader()).isEqualTo(FetchResponse.CurrentLeader.NONE);

    cluster.getBroker(2).isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.fetchAsConsumer(2, 2).highWatermark()).isEqualTo(2);
  }

  @Test
  void pollAtAnUnknownEndWaitsWithoutAnError() {
    cluster.writeAndCommit("a");
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(2, 2, 3);
    var request = Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0));

    assertThat(
            cluster
                .awaitResponse(
                    cluster
                        .getBroker(2)
                        .fetch(request.setMaxWaitMs(10).build(), ScriptedBroker.CALLER))
                .responses())
        .isEmpty();

    var poll =
        cluster.getBroker(2).fetch(request.setMaxWaitMs(20_000).build(), ScriptedBroker.CALLER);
    cluster.getBroker(2).isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(
            Batches.readValues(
                cluster.awaitResponse(poll).responses().getFirst().partitions().getFirst()))
        .containsExactly("a");
  }

  @Test
  void unansweredExpansionOfASingleMemberDoesNotBlockAcksOne() {
    cluster.getBroker(3).isIsolated = true;
    cluster.controller.isUnreachable = true;
    cluster.electLeader(1, 1);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    cluster.getBroker(2).isIsolated = true;
    cluster.controller.ineligibleBrokerId = 1;
    cluster.controller.isUnreachable = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void unansweredExpansionOfASingleMemberEndsUnderAStockController() {
    int proposalEpoch = abandonExpansionUnderAStockController(cluster);

    cluster.writeAndCommit("a");
    assertThat(cluster.getPartition().partitionEpoch()).isGreaterThan(proposalEpoch);
    assertThat(cluster.getPartition().getDirectory(1)).isEqualTo(leader.getDirectoryId(0));
  }

  @Test
  void leaderThatIsBeingRemovedAcknowledgesOnlyWhatItsIsrHas() {
    cluster.controller.isUnreachable = true;
    cluster.applyRecord(cluster.buildChange().setRemovingReplicas(new int[] {1}).build());
    cluster.getBroker(2).isDiskStalled = true;
    var write = leader.produce(1, Batches.createBatch("a"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(write).isNotDone();

    cluster.getBroker(2).isDiskStalled = false;
    assertThat(cluster.awaitError(write)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderApprovesItsRemovalOnceItsIsrHasItsBacklog(boolean raisesLeaderEpoch) {
    cluster.getBroker(2).isDiskStalled = true;
    assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("a"))))
        .isEqualTo(ErrorCode.NONE);
    if (raisesLeaderEpoch) {
      cluster.electLeader(1, 1, 2, 3);
    }
    cluster.applyRecord(cluster.buildChange().setRemovingReplicas(new int[] {1}).build());
    int partitionEpoch = cluster.getPartition().partitionEpoch();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(partitionEpoch);

    leader.isMetadataDelayed = true;
    cluster.getBroker(2).isDiskStalled = false;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().partitionEpoch()).isEqualTo(partitionEpoch + 1);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @Test
  void stoppingLeaderBelowTheMinimumIsrWaitsUntilTheOtherMemberHasItsBacklog() {
    cluster.writeAndCommit("a");
    cluster.setTopicConfig("min.insync.replicas", "3");
    cluster.getBroker(3).isIsolated = true;
    setIsr(1, 2);
    cluster.getBroker(2).isIsolated = true;
    assertThat(cluster.awaitError(leader.produce(1, Batches.createBatch("b"))))
        .isEqualTo(ErrorCode.NONE);
    var replicas = leader.getPlane().getReplicas();
    assertThat(replicas.beginShutdown()).hasSize(1);
    assertThat(replicas.isReplicatingBacklog()).isTrue();

    cluster.getBroker(2).isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS / 2);

    assertThat(replicas.beginShutdown()).hasSize(1);
    assertThat(replicas.isReplicatingBacklog()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void stoppingLeaderReportsItsBacklogAndAddsNoneToIt(int acks) {
    cluster.writeAndCommit("a");
    assertThat(cluster.getBroker(2).getPlane().getReplicas().beginShutdown()).isEmpty();
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    setIsr(1);
    assertThat(cluster.awaitError(leader.produce(acks, Batches.createBatch("b"))))
        .isEqualTo(ErrorCode.NONE);

    assertThat(leader.getPlane().getReplicas().beginShutdown())
        .containsExactly(cluster.getTopicId());
    var write = leader.produce(acks, Batches.createBatch("c"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(write).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void onlyRecordsAcknowledgedWithAcksOneAreABacklogInALaterEpoch(int acks) {
    cluster.writeAndCommit("a");
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    if (acks == 1) {
      setIsr(1);
    }
    var _ = leader.produce(acks, Batches.createBatch("b"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(1, 1);

    assertThat(leader.getPlane().getReplicas().beginShutdown()).hasSize(acks == 1 ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedLeaderReportsTheBacklogOfItsPreviousProcess(boolean hasBacklog) throws IOException {
    cluster.writeAndCommit("a");
    stopBroker(3);
    stopBroker(2);
    setIsr(1);
    if (hasBacklog) {
      var _ = leader.produce(1, Batches.createBatch("b"));
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);
      leader.losePower();
    } else {
      leader.shutDown();
    }
    cluster.start(1);
    cluster.electLeader(1, 1);

    assertThat(leader.getPlane().getReplicas().beginShutdown()).hasSize(hasBacklog ? 1 : 0);
  }

  @Test
  void deletionThatNeedsAFencedReplicaFailsBeforeItsTimeout() throws IOException {
    cluster.writeAndCommit("deleted");
    stopBroker(3);
    stopBroker(2);
    setIsr(1);
    var topic =
        new DeleteRecordsRequest.Topic(
            ScriptedCluster.TOPIC, List.of(new DeleteRecordsRequest.Partition(0, 1)));
    var response = new CompletableFuture<DeleteRecordsResponse>();

    new ReplicaAdmin(leader.getPlane().getReplicas())
        .deleteRecords(
            new DeleteRecordsRequest(List.of(topic), Integer.MAX_VALUE),
            ScriptedBroker.CALLER,
            leader.getScheduler(),
            response::complete);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(response).isDone();
    assertThat(response.join().topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(ErrorCode.REQUEST_TIMED_OUT.code());
  }

  @Test
  void deletionWaitsForAFencedReplicaThatIsEligible() throws IOException {
    cluster.writeAndCommit("deleted");
    long startOffset = cluster.writeAndCommit("retained");
    stopBroker(3);
    setIsr(1, 2);
    stopBroker(2);
    cluster.applyRecord(
        cluster
            .buildChange()
            .setIsr(new int[] {1})
            .setEligibleLeaderReplicas(new int[] {2})
            .build());

    leader.getReplica(0).deleteRecords(startOffset);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(leader.getReplica(0).getLowWatermark()).isZero();

    cluster.start(2);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(leader.getReplica(0).getLowWatermark()).isEqualTo(startOffset);
    cluster.electLeader(2, 2);
    assertThat(ErrorCode.forCode(cluster.fetchAsConsumer(2, 0).errorCode()))
        .isNotEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deletionWaitsUntilTheStartOffsetIsDurable(int stalledId) {
    cluster.writeAndCommit("deleted");
    long startOffset = cluster.writeAndCommit("retained");
    cluster.getBroker(stalledId).isDiskStalled = true;

    leader.getReplica(0).deleteRecords(startOffset);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(leader.getReplica(0).getLowWatermark()).isZero();

    cluster.getBroker(stalledId).isDiskStalled = false;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(leader.getReplica(0).getLowWatermark()).isEqualTo(startOffset);
  }

  @Test
  void followerJoinsOnlyWithTheLeadersStartOffset() throws IOException {
    cluster.writeAndCommit("deleted");
    long startOffset = cluster.writeAndCommit("retained");
    stopBroker(3);
    setIsr(1, 2);
    leader.getReplica(0).deleteRecords(startOffset);
    cluster.start(3);
    cluster.getBroker(3).isDiskStalled = true;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    cluster.getBroker(3).isDiskStalled = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  /**
   * Fails broker 2 while its addition to an ISR of one is unanswered, and returns that partition
   * epoch.
   */
  static int abandonExpansionUnderAStockController(ScriptedCluster cluster) {
    cluster.controller.isStock = true;
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.getBroker(3).isIsolated = true;
    cluster.controller.isUnreachable = true;
    cluster.electLeader(1, 1);
    int proposalEpoch = cluster.getPartition().partitionEpoch();
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    cluster.getBroker(2).isIsolated = true;
    cluster.controller.ineligibleBrokerId = 2;
    cluster.controller.isUnreachable = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    return proposalEpoch;
  }

  private void stopBroker(int brokerId) throws IOException {
    cluster.getBroker(brokerId).shutDown();
    // ScriptedCluster gives the first process of each broker its id as the epoch.
    cluster.applyRecord(new FenceBrokerRecord(brokerId, brokerId));
  }

  private void setIsr(int... isr) {
    cluster.applyRecord(cluster.buildChange().setIsr(isr).build());
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  private void deliverMetadata() {
    leader.isMetadataDelayed = false;
    cluster.publishImage();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  private void registerSuccessor(int brokerId) {
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(brokerId)
            .setBrokerEpoch(100)
            .setFenced(false)
            .build());
  }
}
