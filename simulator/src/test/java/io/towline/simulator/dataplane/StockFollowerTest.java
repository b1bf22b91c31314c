package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.ConfirmedLeaders;
import io.towline.broker.partition.PartitionReplica;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Broker 1 leads, and the test sends the fetches of broker 2, which is registered as a stock
 * broker.
 */
class StockFollowerTest {
  private static final int FETCHER_COUNT = 2;
  private static final long BROKER_EPOCH = 100;

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final List<FetchResponse> responses = new ArrayList<>();

  StockFollowerTest() throws IOException {
    cluster.getBroker(2).losePower();
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(2)
            .setBrokerEpoch(BROKER_EPOCH)
            .setFenced(false)
            .build());
    cluster.createTopic(FETCHER_COUNT, 1, 2);
    cluster.controller.isUnreachable = true;
    for (int partition = 0; partition < FETCHER_COUNT; partition++) {
      pollPartition(partition, 0, 0);
    }
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  @Test
  void confirmsEachPartitionThroughTheSessionThatFetchesIt() {
    var result = new CompletableFuture<ConfirmedLeaders>();
    Set<PartitionReplica> replicas = Set.of(leader.getReplica(0), leader.getReplica(1));
    leader
        .getPlane()
        .getReplicas()
        .getConfirmer()
        .confirm(replicas, leader.getScheduler(), result::complete);

    ConfirmedLeaders confirmed = cluster.awaitResponse(result);
    assertThat(replicas).allMatch(replica -> confirmed.contains(replica, 0));
    assertThat(responses).isNotEmpty().allMatch(response -> response.errorCode() == 0);
  }

  @Test
  void endsPollsEarlyOnlyDirectlyAfterAnElection() {
    cluster.electLeader(1, 1, 2);
    cluster.runFor(200);
    responses.clear();
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(responses).isNotEmpty();

    cluster.runFor(1_000);
    responses.clear();
    cluster.runFor(1_000);
    assertThat(responses).isEmpty();
  }

  @Test
  void reportsAWithheldErrorBeforeThePollEnds() {
    cluster.runFor(2_000);
    int leaderEpoch = leader.getReplica(0).getLeaderEpoch();
    FetchRequest full =
        new FetchRequestBuilder(buildPoll(0, leaderEpoch, 0, 0)).setMaxWaitMs(0).build();
    int sessionId = cluster.awaitResponse(leader.fetch(full, ScriptedBroker.CALLER)).sessionId();
    var response = leader.fetch(buildPoll(0, leaderEpoch + 1, sessionId, 1), ScriptedBroker.CALLER);
    cluster.runFor(200);
    assertThat(response).isNotDone();
    cluster.runFor(100);
    assertThat(response).isDone();
    assertThat(response.join().responses().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(ErrorCode.UNKNOWN_LEADER_EPOCH.code());
  }

  private FetchRequest buildPoll(int partition, int leaderEpoch, int sessionId, int sessionEpoch) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition(Batches.createPosition(partition, 0))
            .setCurrentLeaderEpoch(leaderEpoch)
            .build();
    return Batches.buildFetch(cluster.getTopicId(), position)
        .setReplicaState(new FetchRequest.ReplicaState(2, BROKER_EPOCH))
        .setSessionId(sessionId)
        .setSessionEpoch(sessionEpoch)
        .setMinBytes(1)
        .setMaxWaitMs(10_000)
        .build();
  }

  private void pollPartition(int partition, int sessionId, int sessionEpoch) {
    FetchRequest request =
        buildPoll(
            partition, leader.getReplica(partition).getLeaderEpoch(), sessionId, sessionEpoch);
    Futures.handleResult(
        leader.fetch(request, ScriptedBroker.CALLER),
        (result, _) -> {
          FetchResponse response = requireNonNull(result);
          responses.add(response);
          if (response.errorCode() == 0) {
            leader
                .getScheduler()
                .schedule(
                    () -> pollPartition(partition, response.sessionId(), sessionEpoch + 1), 1);
          }
        });
  }
}
