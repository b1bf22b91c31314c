package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersResponse.Producer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 3 copies from stock broker 1 after a removal of records that broker 2 has replicated. */
class ProducerStateTransferTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker first = cluster.getBroker(1);
  private final ScriptedBroker second = cluster.getBroker(2);
  private final ScriptedBroker third = cluster.getBroker(3);

  ProducerStateTransferTest() throws IOException {
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesADeposedCoordinator(boolean hasOnlyStockPeers) {
    transactions.writeRecord(1, 0, 0, "deleted");
    transactions.commitTransaction(1, 0);
    deleteRecords(2);
    transactions.writeRecord(1, 0, 1, "open");
    int coordinatorEpoch = ScriptedTransactions.COORDINATOR_EPOCH;
    if (hasOnlyStockPeers) {
      cluster.registerAsStock(2);
      startCopy(new Producer(1, 0, 1, Batches.TIMESTAMP, coordinatorEpoch, 2));
    } else {
      startCopy();
    }
    cluster.electLeaderOnceInSync(3);

    var marker = ScriptedTransactions.createMarker(1, 0, false, coordinatorEpoch - 1, 0);
    assertThat(transactions.writeMarker(marker))
        .isEqualTo(ErrorCode.TRANSACTION_COORDINATOR_FENCED);
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(2)).containsExactly("open");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsADeletedTransactionOpenUntilItsMarker(boolean endsBeforeCopy) {
    transactions.writeRecord(1, 0, 0, "deleted");
    cluster.writeAndCommit("later");
    deleteRecords(1);
    if (endsBeforeCopy) {
      transactions.abortTransaction(1, 0);
    }
    startCopy();
    cluster.electLeaderOnceInSync(3);
    if (!endsBeforeCopy) {
      assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
      transactions.abortTransaction(1, 0);
    }

    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void confirmsTheRetriesOfDeletedBatchesAfterItsSourceHasFailed(int startOffset)
      throws IOException {
    writeBatches(4);
    deleteRecords(startOffset);
    startCopy(new Producer(7, 0, 3, Batches.TIMESTAMP, -1, -1));
    cluster.electLeaderOnceInSync(1);
    second.losePower();
    restartThird();
    cluster.electLeader(3, 1, 3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);

    writeBatches(5);
  }

  @Test
  void confirmsTheRetriesOfBatchesThatStockHasCompacted() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    // Stock keeps no empty batches for retries.
    OverriddenState.of(first.getReplica(0).getLog()).hideProducers();
    writeBatches(4);
    first.compactLog(Duration.ofDays(2));
    startCopy();
    cluster.electLeaderOnceInSync(3);

    writeBatches(5);
  }

  @Test
  void newLeaderRefusesProducersUntilItsSourceAnswers() throws IOException {
    electThirdWithoutState();
    assertThat(cluster.awaitError(third.produce(-1, createBatch(0))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);

    second.isIsolated = false;
    cluster.runFor(3 * ScriptedCluster.FETCH_TIMEOUT_MS);
    writeBatches(2);
  }

  @Test
  void newLeaderAcceptsProducersOnceItsSourceHasLeftTheIsr() throws IOException {
    electThirdWithoutState();
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 3}).build());
    transactions.writeRecord(1, 0, 0, "accepted");

    second.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    writeBatches(1);
  }

  /** A retriable error can make kafkajs lose records, although no leader has moved. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderAwaitsNoSourceThatJoinsTheIsrAfterItsElection(boolean bumpsLeaderEpoch)
      throws IOException {
    electThirdWithoutState();
    cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 3}).build());
    if (bumpsLeaderEpoch) {
      cluster.electLeader(3, 1, 2, 3);
    } else {
      cluster.applyRecord(cluster.buildChange().setIsr(new int[] {1, 2, 3}).build());
    }
    var result = third.produce(-1, Batches.createIdempotentBatch(0, 0, "accepted"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    second.isIsolated = false;
    cluster.runFor(3 * ScriptedCluster.FETCH_TIMEOUT_MS);

    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void newLeaderStillAwaitsItsSourceAfterAnEpochBump() throws IOException {
    electThirdWithoutState();
    cluster.electLeader(3, 1, 2, 3);

    assertThat(cluster.awaitError(third.produce(-1, createBatch(0))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
  }

  /**
   * Expected to fail: journal/decisions/replication/incomplete-producer-state.md. Each request for
   * a state has one partition, so a copy refuses writes for one round trip per earlier copy.
   */
  @Test
  void copiesThatAreElectedTogetherGetTheirStatesInFewRoundTrips() throws IOException {
    int partitionCount = 20;
    var copies = ScriptedCluster.createWithTopic(partitionCount);
    ScriptedBroker source = copies.getBroker(2);
    ScriptedBroker target = copies.getBroker(3);
    target.isIsolated = true;
    electAllLeaders(copies, partitionCount, 1, 1, 2);
    for (int index = 0; index < partitionCount; index++) {
      var result = copies.getBroker(1).produce(index, -1, createBatch(0));
      assertThat(copies.awaitError(result)).isEqualTo(ErrorCode.NONE);
      copies.getBroker(1).getReplica(index).deleteRecords(1);
    }
    copies.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    copies.registerAsStock(1);
    source.isIsolated = true;
    target.setStockDescription();
    target.isIsolated = false;
    copies.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    electAllLeaders(copies, partitionCount, 3, 1, 2, 3);
    assertThat(copies.awaitError(target.produce(partitionCount - 1, 1, createBatch(1))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);

    int previousCount = source.followerFetchCount;
    source.isIsolated = false;
    copies.runFor(3 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(copies.awaitError(target.produce(partitionCount - 1, 1, createBatch(1))))
        .isEqualTo(ErrorCode.NONE);
    int requestCount = source.followerFetchCount - previousCount;

    assertThatThrownBy(() -> assertThat(requestCount).isLessThan(partitionCount))
        .isInstanceOf(AssertionError.class);
  }

  private static void electAllLeaders(
      ScriptedCluster cluster, int partitionCount, int leaderId, int... isr) {
    for (int index = 0; index < partitionCount; index++) {
      cluster.applyRecord(
          cluster.buildChange().setPartitionId(index).setLeader(leaderId).setIsr(isr).build());
    }
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  /** The restart shows that the log has stored the incompleteness of its state. */
  private void electThirdWithoutState() throws IOException {
    writeBatches(1);
    deleteRecords(1);
    second.isIsolated = true;
    startCopy();
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    third.getReplica(0).getStore().checkpoint();
    restartThird();
    cluster.electLeader(3, 1, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  private void restartThird() throws IOException {
    third.losePower();
    cluster.electLeader(1, 1);
    cluster.start(3);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private void startCopy(Producer... described) {
    cluster.registerAsStock(1);
    third.setStockDescription(described);
    third.isIsolated = false;
  }

  private void deleteRecords(long startOffset) {
    first.getReplica(0).deleteRecords(startOffset);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  /** Writes or retries the sequences below {@code count}, each of which must get its own offset. */
  private void writeBatches(int count) {
    for (int sequence = 0; sequence < count; sequence++) {
      assertThat(cluster.writeAndCommit(createBatch(sequence))).isEqualTo(sequence);
    }
  }

  private static ByteBuffer createBatch(int sequence) {
    return Batches.createKeyedBatch("key", sequence, "value");
  }
}
