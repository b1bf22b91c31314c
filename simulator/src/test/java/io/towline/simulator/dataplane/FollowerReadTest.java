package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers with {@code client.rack}. Broker N is in {@code rack-N}. */
class FollowerReadTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          1,
          Map.of(
              "replica.selector.class",
              "org.apache.kafka.common.replica.RackAwareReplicaSelector"));

  FollowerReadTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
    cluster.writeAndCommit("a");
  }

  @Test
  void redirectsOnlyToAnInSyncFollowerInTheConsumersRack() {
    FetchResponse.Partition redirection = fetchPartition(1, "rack-2", 0);
    assertThat(redirection.preferredReadReplica()).isEqualTo(2);
    assertThat(Batches.readValues(redirection)).isEmpty();
    assertThat(fetchPartition(1, "rack-2", 5).errorCode())
        .isEqualTo(ErrorCode.OFFSET_OUT_OF_RANGE.code());
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(1, 1, 3);
    for (String rack : new String[] {"", "rack-1", "rack-2", "other"}) {
      assertThat(Batches.readValues(fetchPartition(1, rack, 0))).containsExactly("a");
    }
    assertRefused(fetchPartition(2, "rack-2", 0));
  }

  @Test
  void servesRecordsAsSoonAsTheyAreCommitted() {
    var poll = startPoll(2, "rack-2", 1);
    cluster.getBroker(3).isDiskStalled = true;
    var write = cluster.getBroker(1).produce(-1, Batches.createBatch("b"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(poll).isNotDone();
    cluster.getBroker(3).isDiskStalled = false;
    assertThat(Batches.readValues(cluster.awaitResponse(poll))).containsExactly("b");
    assertThat(write).isDone();
  }

  @Test
  void hidesOpenAndAbortedTransactions() {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "aborted");
    transactions.abortTransaction(1, 0);
    cluster.writeAndCommit("b");
    transactions.writeRecord(1, 0, 1, "open");
    assertThat(ScriptedTransactions.listCommittedValues(fetchPartition(2, "rack-2", 1)))
        .doesNotContain("aborted");
    assertThat(ScriptedTransactions.listCommittedValues(fetchPartition(2, "rack-2", 3)))
        .containsExactly("b");
  }

  @Test
  void leavesPositionsOutsideItsLogAndConsumersWithoutARackToTheLeader() {
    assertRefused(fetchPartition(2, "", 0));
    assertRefused(fetchPartition(2, "rack-2", 5));
    cluster.getBroker(1).getReplica(0).deleteRecords(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertRefused(fetchPartition(2, "rack-2", 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_000})
  void endsAPollOnceItHasLostItsLeader(int brokerCount) {
    for (int id = 4; id <= brokerCount; id++) {
      cluster.applyRecord(new RegisterBrokerRecordBuilder().setBrokerId(id).build());
    }
    var poll = startPoll(2, "rack-2", 1);
    cluster.runFor(4_000);
    assertThat(poll).isNotDone();
    cluster.getBroker(2).isIsolated = true;
    cluster.getBroker(2).isMetadataDelayed = true;
    cluster.runFor(4_000);
    assertRefused(cluster.awaitResponse(poll));
    assertThat(poll.join().preferredReadReplica()).isOne();
  }

  @Test
  void servesNoRecordThatAnUncleanLeaderLacks() {
    cluster.getBroker(3).isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.writeAndCommit("lost");
    assertThat(Batches.readValues(fetchPartition(2, "rack-2", 1))).containsExactly("lost");
    // Broker 3 answers for its other partitions.
    ScriptedBroker follower = cluster.getBroker(2);
    follower
        .getPlane()
        .getReplicas()
        .getBroker()
        .getFollowerReads()
        .recordResponse(3, follower.getScheduler().getNowMs());
    cluster.electLeader(3, 2, 3);
    assertRefused(fetchPartition(2, "rack-2", 1));
  }

  @Test
  void leaderServesAConsumerThatReturnsAtTheOffsetOfItsRedirect() {
    var connection = new ConsumerConfirmations();
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
            .setRackId("rack-2")
            .build();
    Supplier<FetchResponse.Partition> fetch =
        () ->
            cluster
                .awaitResponse(
                    cluster.getBroker(1).fetch(request, ScriptedBroker.CALLER, connection))
                .responses()
                .getFirst()
                .partitions()
                .getFirst();

    assertThat(fetch.get().preferredReadReplica()).isEqualTo(2);
    assertThat(Batches.readValues(fetch.get())).containsExactly("a");
    cluster.runFor(61_000);
    assertThat(fetch.get().preferredReadReplica()).isEqualTo(2);
  }

  @Test
  void resetsNoPositionIfItsStartOffsetAdvancesDuringARead() throws IOException {
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(false);
    cluster.runFor(5 * ScriptedCluster.MAX_LAG_MS);

    var poll = startPoll(2, "rack-2", 0);
    assertThat(poll).as("a read that needs the disk").isNotDone();
    cluster.getBroker(2).getReplica(0).getLog().deletePrefix(1);

    assertRefused(cluster.awaitResponse(poll));
  }

  private static void assertRefused(FetchResponse.Partition response) {
    assertThat(ErrorCode.forCode(response.errorCode())).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  private FetchResponse.Partition fetchPartition(int brokerId, String rack, long offset) {
    return cluster.awaitResponse(startPoll(brokerId, rack, offset));
  }

  private CompletableFuture<FetchResponse.Partition> startPoll(
      int brokerId, String rack, long offset) {
    FetchRequest request =
        Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, offset))
            .setRackId(rack)
            .setIsolationLevel((byte) 1)
            .setMaxWaitMs(20_000)
            .build();
    return cluster
        .getBroker(brokerId)
        .fetch(request, ScriptedBroker.CALLER)
        .thenApply(response -> response.responses().getFirst().partitions().getFirst());
  }
}
