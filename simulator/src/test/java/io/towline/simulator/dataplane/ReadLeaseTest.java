package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.manager.ReplicaAdmin;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    formerLeader.isMetadataDelayed = true;
    var election = cluster.buildChange().setLeader(2).setIsr(new int[] {2, 3});
    if (isReassigned) {
      election
          .setReplicas(new int[] {2, 3})
          .setDirectories(cluster.getPartition().directories().subList(1, 3));
    }
    cluster.applyRecord(election.build());
    cluster.applyRecord(
        new BrokerRegistrationChangeRecordBuilder()
            .setBrokerId(1)
            .setBrokerEpoch(1)
            .setFenced(BrokerRegistrationChangeRecord.FENCE)
            .build());
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    CompletableFuture<ErrorCode> deletion = deleteFirstRecord();
    // Only the successor has followers that confirm it.
    cluster.controller.isUnreachable = true;
    assertThat(runUntilDone(deletion)).isEqualTo(ErrorCode.NONE);

    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0)).build();
    var response = runUntilDone(formerLeader.fetch(request, ScriptedBroker.CALLER));

    assertThat(response.responses().getFirst().partitions().getFirst().errorCode())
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
