package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static io.towline.simulator.dataplane.Batches.readValues;
import static io.towline.simulator.dataplane.ScriptedCluster.EXCHANGE_MS;
import static io.towline.simulator.dataplane.ScriptedCluster.FETCH_TIMEOUT_MS;
import static io.towline.simulator.dataplane.ScriptedCluster.MAX_LAG_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.manager.ReplicaAdmin;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.ConfigResource;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DeleteRecordsResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  private final ScriptedCluster cluster;
  private final ScriptedBroker first;
  private final ScriptedBroker second;
  private final ScriptedBroker third;

  ReplicationTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(1);
    first = cluster.getBroker(1);
    second = cluster.getBroker(2);
    third = cluster.getBroker(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void acknowledgesOnlyAfterEveryInSyncReplicaHasSynced(int stalledId) throws IOException {
    // The stalled follower stays in the ISR, although the leader proposes its removal.
    cluster.controller.isUnreachable = true;
    cluster.getBroker(stalledId).isDiskStalled = true;
    var result = first.produce(-1, createBatch("a"));
    var poll =
        first.fetch(
            Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
                .setMaxWaitMs(MAX_LAG_MS)
                .build(),
            ScriptedBroker.CALLER);
    cluster.runFor(MAX_LAG_MS / 2);
    assertThat(result).isNotDone();
    assertThat(poll).isNotDone();
    assertThat(first.getReplica(0).getLog().getHighWatermark()).isZero();
    assertThat(third.readLog()).as("replication overlaps the syncs").containsExactly("a");

    cluster.getBroker(stalledId).isDiskStalled = false;
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
    assertThat(poll).isDone();
    assertThat(readValues(cluster.fetchAsConsumer(1, 0))).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsAcknowledgedRecordsWhenAllBrokersLosePower(int nextLeaderId) throws IOException {
    cluster.writeAndCommit("a");
    cluster.writeAndCommit("b");
    List.of(first, second, third).forEach(ScriptedBroker::losePower);
    cluster.electLeader(-1, nextLeaderId);
    for (int id = 1; id <= 3; id++) {
      cluster.start(id);
      assertThat(cluster.getBroker(id).getDirectories().getPreviousBrokerEpoch()).isEqualTo(id);
    }
    cluster.electLeader(nextLeaderId, nextLeaderId);
    cluster.runFor(FETCH_TIMEOUT_MS);

    assertThat(cluster.getPartition().isr()).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(readValues(cluster.fetchAsConsumer(nextLeaderId, 0))).containsExactly("a", "b");
  }

  /** The broker {@code lateId} learns 20 ms after the others that broker 1 leads a new epoch. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void continuesInANewEpochWithoutPolling(int lateId) {
    cluster.writeAndCommit("a");
    int fetchCount = first.followerFetchCount;
    cluster.getBroker(lateId).isMetadataDelayed = true;
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(20);
    cluster.getBroker(lateId).isMetadataDelayed = false;
    cluster.publishImage();
    cluster.runFor(20);
    assertThat(first.followerFetchCount - fetchCount)
        .as("an epoch query and a poll for each follower")
        .isEqualTo(4);

    var result = first.produce(-1, createBatch("b"));
    cluster.runFor(10);
    assertThat(result).isDone();
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void acknowledgesNothingWhileTheLeaderIsAloneInTheIsr() throws IOException {
    cluster.writeAndCommit("a");
    second.isIsolated = true;
    third.isIsolated = true;
    var pending = first.produce(-1, createBatch("b"));
    cluster.runFor(2 * MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1);
    assertThat(pending).isNotDone();
    assertThat(cluster.awaitError(first.produce(-1, createBatch("c"))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    // The first read waits for a confirmation, which only the controller can give.
    var read =
        first.fetch(
            Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0)).build(),
            ScriptedBroker.CALLER);
    cluster.runFor(FETCH_TIMEOUT_MS);
    assertThat(readValues(read.resultNow().responses().getFirst().partitions().getFirst()))
        .containsExactly("a");

    first.losePower();
    first.disk.erase(first.paths.getFirst());
    second.isIsolated = false;
    cluster.electLeader(2, 2);
    cluster.start(1);
    assertThat(first.getDirectories().getPreviousBrokerEpoch()).isEqualTo(-1);
    cluster.runFor(FETCH_TIMEOUT_MS);
    assertThat(readValues(cluster.fetchAsConsumer(2, 0))).containsExactly("a");
    assertThat(first.readLog()).containsExactly("a");
  }

  @Test
  void servesAnAcknowledgedRecordFromTheLastReplicaThatIsLeft() {
    third.losePower();
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 2}).build());
    cluster.runFor(MAX_LAG_MS);
    var result = first.produce(-1, createBatch("a"));
    for (int elapsedMs = 0; elapsedMs < EXCHANGE_MS && !result.isDone(); elapsedMs++) {
      cluster.runFor(1);
    }
    first.losePower();
    cluster.electLeader(2, 2);
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
    assertThat(readValues(cluster.fetchAsConsumer(2, 0))).containsExactly("a");
  }

  @Test
  void doesNotClaimItsEpochOnADirectoryRestoredFromABackup() throws IOException {
    var backup = second.disk.createBackup(second.paths.getFirst());
    cluster.writeAndCommit("a");
    second.disk.killProcess();
    second.disk.restore(backup);
    cluster.electLeader(1, 1, 3);
    cluster.start(2);
    assertThat(second.getDirectories().getPreviousBrokerEpoch()).isEqualTo(-1);
    cluster.runFor(EXCHANGE_MS);
    assertThat(second.readLog()).containsExactly("a");
  }

  // KAFKA-14704, KAFKA-13141
  @Test
  void formerLeaderTruncatesBeforeItCountsOrExposesAnything() throws IOException {
    cluster.writeAndCommit("a");
    first.isIsolated = true;
    var lost = first.produce(-1, createBatch("lost-1", "lost-2", "lost-3"));
    cluster.runFor(EXCHANGE_MS);
    cluster.electLeader(2, 1, 2, 3);
    assertThat(cluster.awaitError(lost)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    var pending = second.produce(-1, createBatch("b"));
    // The stalled follower must stay in the ISR.
    cluster.controller.isUnreachable = true;
    first.isDiskStalled = true;
    first.isIsolated = false;
    cluster.runFor(2 * FETCH_TIMEOUT_MS);
    assertThat(pending).as("the diverged offset 4 is no acknowledgement").isNotDone();
    assertThat(first.readLog()).containsExactly("a", "b");
    assertThat(first.getReplica(0).getLog().getHighWatermark()).isEqualTo(1);

    first.isDiskStalled = false;
    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void formerLeaderTruncatesAlthoughCompactionHasRemovedTheStartOfTheNextEpoch()
      throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.writeAndCommit(Batches.createKeyedBatch("first", 0, "a"));
    ScriptedBroker former = cluster.getBroker(1);
    former.isIsolated = true;
    assertThat(
            cluster.awaitError(
                former.produce(1, Batches.createKeyedBatch("lost", 1, "uncommitted"))))
        .isEqualTo(ErrorCode.NONE);
    cluster.electLeader(2, 2, 3);
    for (int sequence = 1; sequence <= 10; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("shared", sequence, "b" + sequence));
    }
    PartitionReplica leader = cluster.getBroker(2).getReplica(0);
    leader.getLog().roll();
    leader.getStore().compact(Batches.TIMESTAMP + Duration.ofHours(2).toMillis());
    leader.getStore().checkpoint();
    // After a restart the leader knows its epochs only from the batches that are left.
    cluster.getBroker(2).losePower();
    cluster.start(2);
    cluster.electLeader(2, 2, 3);
    var epochs = cluster.getBroker(2).getReplica(0).getLog().getEpochs();
    assertThat(epochs.getEpochAt(1)).isGreaterThan(epochs.getEpochAt(0));
    former.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(former.readLog()).containsExactly("a", "b10");
  }

  @Test
  void truncatesEvictedRecordsWithoutReadingThemUnderTheReplicaLock() throws IOException {
    cluster.writeAndCommit("a");
    ScriptedBroker former = cluster.getBroker(1);
    former.isIsolated = true;
    cluster.awaitResponse(former.produce(1, Batches.createBatch("uncommitted")));
    // The second checkpoint evicts the idle log.
    former.getReplica(0).getStore().checkpoint();
    former.getReplica(0).getStore().checkpoint();
    cluster.electLeader(2, 2, 3);
    cluster.writeAndCommit("b");
    former.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(former.readLog()).containsExactly("a", "b");
  }

  @Test
  void truncatesThroughEpochsThatTheLeaderNeverHad() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
    third.isIsolated = true;
    second.isIsolated = true;
    for (int round = 0; round < 4; round++) {
      int leaderId = 1 + round % 2;
      cluster.electLeader(leaderId, leaderId);
      cluster.writeAndCommit("from-%d-%d".formatted(leaderId, round));
    }
    second.isIsolated = false;
    cluster.runFor(3 * FETCH_TIMEOUT_MS);
    assertThat(first.readLog()).containsExactly("from-2-1", "from-2-3");
  }

  @Test
  void waitsForALaggingFollowerUntilItsRemovalIsCommitted() {
    third.isIsolated = true;
    cluster.controller.isUnreachable = true;
    var pending = first.produce(-1, createBatch("a"));
    cluster.runFor(2 * MAX_LAG_MS);
    assertThat(pending).isNotDone();

    cluster.controller.isUnreachable = false;
    cluster.runFor(FETCH_TIMEOUT_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void waitsForAFollowerFromTheMomentItsAdditionIsProposed() {
    cluster.controller.isUnreachable = true;
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 2}).build());
    cluster.runFor(FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    var pending = first.produce(-1, createBatch("a"));
    cluster.runFor(2 * MAX_LAG_MS);
    assertThat(pending).isNotDone();
    cluster.runFor(ScriptedCluster.PRODUCE_TIMEOUT_MS);
    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
  }

  @Test
  void keepsIdleFollowersInTheIsrAndReadmitsOneWithoutNewRecords() {
    cluster.runFor(3 * MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).hasSize(3);
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 2}).build());
    cluster.runFor(FETCH_TIMEOUT_MS);
    assertThat(cluster.getPartition().isr()).hasSize(3);
  }

  @Test
  void doesNotAdmitAFencedBroker() {
    cluster.applyRecord(
        new BrokerRegistrationChangeRecordBuilder()
            .setBrokerId(3)
            .setBrokerEpoch(3)
            .setFenced(BrokerRegistrationChangeRecord.FENCE)
            .build());
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 2}).build());
    cluster.writeAndCommit("a");
    cluster.runFor(MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
  }

  /** KAFKA-17190. */
  @Test
  void followerBacksOffFromADeletedTopicAndThenStopsFetching() {
    cluster.writeAndCommit("old");
    second.isMetadataDelayed = true;
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    int fetchCount = first.followerFetchCount;
    cluster.runFor(10_000);
    assertThat(first.followerFetchCount - fetchCount).isBetween(1, 100);

    second.isMetadataDelayed = false;
    cluster.publishImage();
    cluster.runFor(FETCH_TIMEOUT_MS);
    fetchCount = first.followerFetchCount;
    cluster.runFor(10_000);
    assertThat(first.followerFetchCount).isEqualTo(fetchCount);
  }

  @Test
  void needsOneRoundTripPerFollowerForARecord() {
    cluster.runFor(MAX_LAG_MS);
    cluster.writeAndCommit("a");
    int fetchCount = first.followerFetchCount;
    cluster.writeAndCommit("b");
    assertThat(first.followerFetchCount - fetchCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void followsANewLeaderWithoutWaitingForALongPoll(int lateBrokerId) throws IOException {
    var other = ScriptedCluster.createWithTopic(2);
    other.electLeader(2, 1, 2, 3);
    other.runFor(MAX_LAG_MS);
    other.writeAndCommit("a");
    other.runFor(MAX_LAG_MS);
    // Partition 1 keeps broker 3 in a long poll on broker 1.
    other.getBroker(lateBrokerId).isMetadataDelayed = true;
    other.electLeader(1, 1, 3);
    other.runFor(10);
    other.getBroker(lateBrokerId).isMetadataDelayed = false;
    other.publishImage();
    assertThat(other.writeAndCommit("b")).isEqualTo(1);
  }

  // KAFKA-17190
  @Test
  void servesNoOldRecordUnderARecreatedTopic() throws IOException {
    cluster.writeAndCommit("old");
    third.losePower();
    second.isMetadataDelayed = true;
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    cluster.createTopic(1, 1, 2, 3);
    second.isMetadataDelayed = false;
    cluster.start(3);

    assertThat(cluster.writeAndCommit("new")).isZero();
    for (ScriptedBroker broker : List.of(first, second, third)) {
      assertThat(broker.readLog()).containsExactly("new");
    }
  }

  @Test
  void failedFetchDoesNotConfirmTheHighWatermark() throws IOException {
    var brokers = ScriptedCluster.createWithTopic(2);
    ScriptedBroker leader = brokers.getBroker(1);
    ScriptedBroker follower = brokers.getBroker(2);
    brokers.setTopicConfig("min.insync.replicas", "3");
    brokers.getBroker(3).isDiskStalled = true;
    var acknowledgement = leader.produce(-1, Batches.createBatch("a"));
    brokers.runFor(ScriptedCluster.EXCHANGE_MS);
    // While the follower syncs partition 1, the record of partition 0 commits.
    follower.isDiskStalled = true;
    brokers.awaitResponse(leader.produce(1, 1, Batches.createBatch("b")));
    brokers.getBroker(3).isDiskStalled = false;
    brokers.awaitResponse(leader.produce(1, 1, Batches.createBatch("c")));

    // The next response fails for partition 0, and the sync of "c" outlasts the backoff.
    follower.responseEditor =
        partition ->
            partition.partitionIndex() == 1
                ? partition
                : new FetchResponseBuilder.Partition()
                    .setErrorCode(ErrorCode.KAFKA_STORAGE_ERROR.code())
                    .build();
    follower.getReplica(1).getStore().commit();
    brokers.runFor(ScriptedCluster.EXCHANGE_MS);
    follower.isDiskStalled = false;
    brokers.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(leader.getReplica(0).getLog().getHighWatermark()).isOne();
    assertThat(follower.getReplica(0).getLog().getHighWatermark()).isZero();
    assertThat(acknowledgement).isNotDone();

    follower.responseEditor = UnaryOperator.identity();
    brokers.runFor(4 * ScriptedCluster.EXCHANGE_MS);
    assertThat(brokers.awaitError(acknowledgement)).isEqualTo(ErrorCode.NONE);
    assertThat(follower.getReplica(0).getLog().getHighWatermark()).isOne();
  }

  @Test
  void deletionWithoutATimeoutWaitsForTheLeadersOwnStartOffset() throws IOException {
    cluster.writeAndCommit("a");
    cluster.writeAndCommit("b");
    cluster.applyRecord(
        cluster
            .buildChange()
            .setReplicas(new int[] {1})
            .setIsr(new int[] {1})
            .setDirectories(List.of(first.getDirectoryId(0)))
            .build());
    var response = new CompletableFuture<DeleteRecordsResponse>();
    var deletion =
        new DeleteRecordsRequest.Topic(
            ScriptedCluster.TOPIC, List.of(new DeleteRecordsRequest.Partition(0, 1)));

    new ReplicaAdmin(first.getPlane().getReplicas())
        .deleteRecords(
            new DeleteRecordsRequest(List.of(deletion), 0),
            ScriptedBroker.CALLER,
            first.getScheduler(),
            response::complete);

    assertThat(cluster.awaitResponse(response).topics().getFirst().partitions())
        .containsExactly(new DeleteRecordsResponse.Partition(0, 1, (short) 0));
  }

  @Test
  void newReplicaStartsAtTheLeadersStartOffsetInsideABatch() throws IOException {
    cluster.writeAndCommit("a");
    cluster.writeAndCommit(createBatch("b", "c"));
    var response = new CompletableFuture<DeleteRecordsResponse>();
    var deletion =
        new DeleteRecordsRequest.Topic(
            ScriptedCluster.TOPIC, List.of(new DeleteRecordsRequest.Partition(0, 2)));
    new ReplicaAdmin(first.getPlane().getReplicas())
        .deleteRecords(
            new DeleteRecordsRequest(List.of(deletion), 1000),
            ScriptedBroker.CALLER,
            first.getScheduler(),
            response::complete);
    assertThat(cluster.awaitResponse(response).topics().getFirst().partitions())
        .containsExactly(new DeleteRecordsResponse.Partition(0, 2, (short) 0));
    assertThat(cluster.fetchAsConsumer(1, 1).errorCode())
        .isEqualTo(ErrorCode.OFFSET_OUT_OF_RANGE.code());

    third.losePower();
    third.disk.erase(third.paths.getFirst());
    cluster.electLeader(1, 1, 2);
    cluster.start(3);
    cluster.writeAndCommit("d");
    assertThat(third.getReplica(0).getLog().getStartOffset()).isEqualTo(2);
    assertThat(third.readLog()).containsExactly("b", "c", "d");
    assertThat(cluster.getPartition().isr()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower"})
  void limitsTheRateOfAReplicaOutsideTheIsr(String side) throws IOException {
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    for (int count = 0; count < 10; count++) {
      cluster.writeAndCommit("x".repeat(9_000));
    }
    cluster.setTopicConfig(side + ".replication.throttled.replicas", "0:1,0:3");
    cluster.applyRecord(
        new ConfigRecord(ConfigResource.BROKER, "", side + ".replication.throttled.rate", "10000"));
    third.isIsolated = false;
    cluster.runFor(5_000);
    assertThat(third.readLog()).hasSizeBetween(3, 8);
    cluster.runFor(7_000);
    assertThat(cluster.getPartition().isr()).hasSize(3);
  }
}
