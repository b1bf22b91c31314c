package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.manager.ReplicaAdmin;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.UnregisterBrokerRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a successful DeleteRecords, no former leader serves the deleted records. */
class ReadLeaseTest {
  private static final int TIMEOUT_MS = 10_000;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker formerLeader = cluster.getBroker(1);

  ReadLeaseTest() throws IOException {
    cluster.writeAndCommit("deleted");
    cluster.writeAndCommit("retained");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void isolatedFormerLeaderServesNoDeletedRecord(boolean hasConsumer, boolean isReassigned) {
    if (hasConsumer) {
      assertThat(cluster.fetchAsConsumer(1, 0).errorCode()).isZero();
    }
    formerLeader.isIsolated = true;
    var election = cluster.buildChange().setLeader(2).setIsr(new int[] {2, 3});
    if (isReassigned) {
      assignReplicas(election, 2, 3);
    }
    deposeLeader(election);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    CompletableFuture<ErrorCode> deletion = deleteFirstRecord();
    // Only the successor has followers that confirm it.
    cluster.controller.isUnreachable = true;
    assertThat(runUntilDone(deletion)).isEqualTo(ErrorCode.NONE);

    assertThat(fetchFromFormerLeader().errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void deletionDoesNotWaitIfTheFormerLeaderFollowsIt() {
    cluster.electLeader(2, 1, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    assertThat(cluster.awaitResponse(deleteFirstRecord())).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void leaderServesRecordsWithoutTheControllerWhileItsFollowersConfirmIt() {
    cluster.controller.isUnreachable = true;
    formerLeader.getPlane().getReplicas().getBroker().getLease().invalidate();
    cluster.runFor(TIMEOUT_MS);

    assertThat(cluster.fetchAsConsumer(1, 0).errorCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "2, 2, true",
    "2, 7 8 9, true",
    "1, 2, true",
    "1, 2 3, true",
    "1, , true",
    "1, 9, false",
    "1, 1 2 3, false"
  })
  void leaderServesRecordsWithoutTheQuorumAndOneFollower(
      String minIsr, @Nullable String controllerIds, boolean isServed) {
    cluster.setTopicConfig("min.insync.replicas", minIsr);
    if (controllerIds != null) {
      Arrays.stream(controllerIds.split(" ")).forEach(this::registerController);
    }
    cluster.getBroker(2).isIsolated = true;
    cluster.controller.isUnreachable = true;
    formerLeader.getPlane().getReplicas().getBroker().getLease().invalidate();

    for (int count = 0; count < 500; count++) {
      cluster.runFor(10);
      FetchResponse.Partition response = fetchFromFormerLeader();
      assertThat(ErrorCode.forCode(response.errorCode()))
          .isEqualTo(isServed ? ErrorCode.NONE : ErrorCode.NOT_LEADER_OR_FOLLOWER);
      if (isServed) {
        assertThat(Batches.readValues(response)).containsExactly("deleted", "retained");
      }
    }
    // A successor may have further records.
    assertThat(cluster.fetchAsConsumer(1, 2).errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void deletionOutwaitsTheLeaseThatALaggingFollowerHasRenewed() {
    ScriptedBroker follower = cluster.getBroker(3);
    follower.isMetadataDelayed = true;
    deposeLeader(cluster.buildChange().setLeader(2).setIsr(new int[] {2, 3}));
    cluster.controller.isUnreachable = true;
    cluster.runFor(TIMEOUT_MS / 2);
    assertThat(fetchFromFormerLeader().errorCode()).isZero();

    follower.isMetadataDelayed = false;
    cluster.publishImage();
    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(ErrorCode.NONE);

    assertThat(fetchFromFormerLeader().errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void soleSuccessorCompletesNoDeletionUntilAFollowerHasLeftTheFormerLeader() {
    deposeLeaderWithAFollower();
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.runFor(TIMEOUT_MS / 2);
    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);

    cluster.getBroker(3).isMetadataDelayed = false;
    cluster.publishImage();
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(ErrorCode.NONE);
    cluster.controller.isUnreachable = true;
    assertThat(fetchFromFormerLeader().errorCode()).isNotZero();
  }

  @Test
  void soleSuccessorCompletesADeletionOnceAReplicaIsUnregistered() {
    deposeLeaderWithAFollower();
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.applyRecord(new UnregisterBrokerRecord(3, getBrokerEpoch(3)));

    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(ErrorCode.NONE);
  }

  /** The controller fences a stopping broker without leaderships as it does a failed one. */
  @ParameterizedTest
  @CsvSource({"false, NONE", "true, REQUEST_TIMED_OUT"})
  void restartedSoleLeaderCompletesADeletionUnlessAnotherBrokerMayHaveLed(
      boolean hasOtherLeader, ErrorCode expectedError) throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(2, 1, 2, 3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {2}).build());
    for (int brokerId : new int[] {1, 3}) {
      fenceBroker(brokerId);
      cluster.getBroker(brokerId).shutDown();
    }
    cluster.getBroker(2).shutDown();
    if (hasOtherLeader) {
      cluster.electLeader(1, 1);
    }
    restartSecondBrokerAsSoleLeader();

    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void restartedSoleSuccessorCompletesNoDeletionThatItsFormerLeaderWouldServe(boolean losesPower)
      throws IOException {
    deposeLeaderWithAFollower();
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    if (losesPower) {
      cluster.getBroker(2).losePower();
    } else {
      cluster.getBroker(2).shutDown();
    }
    restartSecondBrokerAsSoleLeader();

    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    cluster.controller.isUnreachable = true;
    assertThat(fetchFromFormerLeader().errorCode()).isZero();
  }

  /** Exactly one of the two waits: the former leader for its lease, or the successor's deletion. */
  @ParameterizedTest
  @CsvSource({"2, true", "7 8 9, false"})
  void formerLeaderOfTwoReplicasServesNoDeletedRecord(String controllerIds, boolean isServed) {
    Arrays.stream(controllerIds.split(" ")).forEach(this::registerController);
    cluster.applyRecord(
        assignReplicas(cluster.buildChange(), 1, 2).setIsr(new int[] {1, 2}).build());
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    formerLeader.isIsolated = true;
    deposeLeader(cluster.buildChange().setLeader(2).setIsr(new int[] {2}));
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.runFor(TIMEOUT_MS / 2);

    assertThat(runUntilDone(deleteFirstRecord()))
        .isEqualTo(isServed ? ErrorCode.REQUEST_TIMED_OUT : ErrorCode.NONE);
    cluster.controller.isUnreachable = true;
    assertThat(fetchFromFormerLeader().errorCode() == 0).isEqualTo(isServed);
  }

  /** Expected to fail: journal/bugs/replication/R-580-one-failure-stops-reads.md. */
  @Test
  void formerLeaderWithAFollowerServesNoDeletedRecordAfterAReassignment() {
    deposeLeaderWithAFollower();
    cluster.applyRecord(assignReplicas(cluster.buildChange(), 2).build());
    assertThat(runUntilDone(deleteFirstRecord())).isEqualTo(ErrorCode.NONE);
    cluster.controller.isUnreachable = true;

    short errorCode = fetchFromFormerLeader().errorCode();

    assertThatThrownBy(() -> assertThat(errorCode).isNotZero()).isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: journal/bugs/replication/R-202-deposed-leader-serves-deleted-records.md. */
  @Test
  void leaderServesCommittedRecordsWithoutTheQuorumAndTwoFollowers() {
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(3).isIsolated = true;
    cluster.controller.isUnreachable = true;
    formerLeader.getPlane().getReplicas().getBroker().getLease().invalidate();
    cluster.runFor(TIMEOUT_MS / 2);

    ErrorCode error = ErrorCode.forCode(fetchFromFormerLeader().errorCode());

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .hasMessageContaining("but was: NOT_LEADER_OR_FOLLOWER");
  }

  /** Expected to fail: journal/bugs/replication/R-580-one-failure-stops-reads.md. */
  @Test
  void newLeaderCompletesADeletionAfterAllItsFollowersHaveFailed() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "1");
    for (int brokerId : new int[] {1, 3}) {
      cluster.getBroker(brokerId).losePower();
      fenceBroker(brokerId);
    }
    cluster.electLeader(2, 2);
    cluster.runFor(TIMEOUT_MS / 2);

    ErrorCode error = runUntilDone(deleteFirstRecord());

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .hasMessageContaining("but was: REQUEST_TIMED_OUT");
  }

  private PartitionChangeRecordBuilder assignReplicas(
      PartitionChangeRecordBuilder change, int... brokerIds) {
    return change
        .setReplicas(brokerIds)
        .setDirectories(
            cluster
                .getPartition()
                .directories()
                .subList(brokerIds[0] - 1, brokerIds[brokerIds.length - 1]));
  }

  private void deposeLeaderWithAFollower() {
    cluster.getBroker(3).isMetadataDelayed = true;
    deposeLeader(cluster.buildChange().setLeader(2).setIsr(new int[] {2}));
    fenceBroker(3);
  }

  private void restartSecondBrokerAsSoleLeader() throws IOException {
    cluster.electLeader(Partition.NO_LEADER, 2);
    cluster.start(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(2, 2);
    cluster.runFor(TIMEOUT_MS / 2);
  }

  private void registerController(String id) {
    cluster.applyRecord(
        new RegisterControllerRecord(Integer.parseInt(id), Uuid.ZERO, false, List.of(), List.of()));
  }

  private void deposeLeader(PartitionChangeRecordBuilder election) {
    formerLeader.isMetadataDelayed = true;
    cluster.applyRecord(election.build());
    fenceBroker(1);
  }

  private void fenceBroker(int brokerId) {
    cluster.applyRecord(
        new BrokerRegistrationChangeRecordBuilder()
            .setBrokerId(brokerId)
            .setBrokerEpoch(getBrokerEpoch(brokerId))
            .setFenced(BrokerRegistrationChangeRecord.FENCE)
            .build());
  }

  private long getBrokerEpoch(int brokerId) {
    return cluster
        .getBroker(2)
        .getPlane()
        .getReplicas()
        .getBroker()
        .getImage()
        .getBroker(brokerId)
        .epoch();
  }

  private FetchResponse.Partition fetchFromFormerLeader() {
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0)).build();
    var response = runUntilDone(formerLeader.fetch(request, ScriptedBroker.CALLER));
    return response.responses().getFirst().partitions().getFirst();
  }

  private CompletableFuture<ErrorCode> deleteFirstRecord() {
    ScriptedBroker successor = cluster.getBroker(2);
    var topic =
        new DeleteRecordsRequest.Topic(
            ScriptedCluster.TOPIC, List.of(new DeleteRecordsRequest.Partition(0, 1)));
    var error = new CompletableFuture<ErrorCode>();
    new ReplicaAdmin(successor.getPlane().getReplicas())
        .deleteRecords(
            new DeleteRecordsRequest(List.of(topic), TIMEOUT_MS),
            ScriptedBroker.CALLER,
            successor.getScheduler(),
            response ->
                error.complete(
                    ErrorCode.forCode(
                        response.topics().getFirst().partitions().getFirst().errorCode())));
    return error;
  }

  private <T> T runUntilDone(CompletableFuture<T> future) {
    for (int elapsedMs = 0; elapsedMs < TIMEOUT_MS && !future.isDone(); elapsedMs++) {
      cluster.runFor(1);
    }
    return future.resultNow();
  }
}
