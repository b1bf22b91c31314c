package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingMarkerTest {
  @ParameterizedTest
  @CsvSource({"true, false, second", "true, true, first", "false, false, second"})
  void keepsTheOutcomeOfATransactionWhoseMarkerSegmentIsMissing(
      boolean savesState, boolean commitsFirst, String expectedValue) throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.allowUncleanElections();
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    cluster.writeAndCommit("x".repeat(savesState ? 200_000 : 1));
    transactions.writeRecord(1, 0, 0, "first");
    log.roll();
    endTransaction(transactions, 1, commitsFirst);
    log.roll();
    transactions.writeRecord(1, 0, 1, "second");
    endTransaction(transactions, 1, !commitsFirst);
    leader.getReplica(0).getStore().checkpoint();
    leader.disk.openVolume(leader.paths.getFirst()).sync();
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(log.getDirectory(), 2, ".log"));
    cluster.start(1);
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ true);
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      cluster.electLeaderOnceInSync(brokerId);
      assertThat(transactions.readCommitted(1)).containsExactly(expectedValue);
    }
  }

  /** The state is saved after the epoch's start, and before the marker. */
  @Test
  void writesTheMarkerAtTheEndOfAGapInWhichAnEpochStarts() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.allowUncleanElections();
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "aborted");
    log.roll();
    cluster.writeAndCommit("lost");
    cluster.electLeader(1, 1, 2, 3);
    cluster.writeAndCommit("x".repeat(200_000));
    leader.getReplica(0).getStore().checkpoint();
    leader.disk.openVolume(leader.paths.getFirst()).sync();
    transactions.abortTransaction(1, 0);
    log.roll();
    transactions.writeRecord(1, 0, 1, "committed");
    transactions.commitTransaction(1, 0);
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(log.getDirectory(), 1, ".log"));
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.start(1);
      cluster.electLeaderOnceInSync(1);
      PartitionLog recovered = leader.getReplica(0).getLog();
      assertThat(transactions.readCommitted(0)).containsExactly("committed");
      assertThat(RecordBatch.wrap(recovered.read(3, Long.MAX_VALUE, 0, true)).isControl()).isTrue();
      assertThat(recovered.getEpochs()).isEqualTo(log.getEpochs());
      leader.losePower();
    }
  }

  @Test
  void keepsATransactionThatSpansAMissingSegmentWhoseIndexesAreMissingToo() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.allowUncleanElections();
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "first");
    log.roll();
    transactions.writeRecord(1, 0, 1, "missing");
    log.roll();
    transactions.commitTransaction(1, 0);
    StockFiles.stopAsStock(leader);
    for (String suffix : List.of(".log", ".index", ".timeindex", ".snapshot")) {
      leader.disk.delete(StockFiles.getPath(log.getDirectory(), 1, suffix));
    }
    StockFiles.convertDirectory(leader);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);

    assertThat(transactions.readCommitted(0)).containsExactly("first");
  }

  /** The restored markers take all offsets of the segment, in another order than the originals. */
  @Test
  void copiesAgainIfItEndsBetweenTwoLostMarkers() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.allowUncleanElections();
    cluster.setTopicConfig("min.insync.replicas", "1");
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "first");
    transactions.writeRecord(2, 0, 0, "second");
    log.roll();
    transactions.commitTransaction(2, 0);
    cluster.getBroker(2).shutDown();
    cluster.electLeader(1, 1, 3);
    transactions.commitTransaction(1, 0);
    log.roll();
    cluster.writeAndCommit("later");
    saveState(leader);
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(log.getDirectory(), 2, ".log"));
    cluster.start(1);
    cluster.electLeader(1, 1);
    cluster.start(2);
    cluster.electLeaderOnceInSync(2);

    assertThat(transactions.readCommitted(0)).containsExactly("first", "second", "later");
  }

  @Test
  void givesEveryReplicaTheOutcomesOfAStateThatEndsInsideTheGap() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.allowUncleanElections();
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "unknown");
    transactions.writeRecord(2, 0, 0, "committed");
    transactions.writeRecord(3, 0, 0, "aborted");
    log.roll();
    transactions.commitTransaction(2, 0);
    transactions.abortTransaction(3, 0);
    transactions.writeRecord(3, 0, 1, "lost");
    saveState(leader);
    transactions.abortTransaction(1, 0);
    transactions.commitTransaction(3, 0);
    log.roll();
    cluster.writeAndCommit("later");
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(log.getDirectory(), 3, ".log"));
    cluster.start(1);
    leader.losePower();
    cluster.start(1);
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ true);

    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      cluster.electLeaderOnceInSync(brokerId);
      assertThat(transactions.readCommitted(0)).containsExactly("committed", "later");
    }
  }

  @Test
  void restoresTheProducerEpochAndCoordinatorEpochOfAMarker() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.allowUncleanElections();
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "first");
    log.roll();
    transactions.commitTransaction(1, 1);
    log.roll();
    cluster.writeAndCommit("later");
    saveState(leader);
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(log.getDirectory(), 1, ".log"));
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);

    RecordBatch marker = RecordBatch.wrap(leader.getReplica(0).getLog().read(1, 2, 0, true));
    assertThat(marker.producerEpoch()).isEqualTo((short) 1);
    assertThat(TransactionMarker.parse(marker))
        .isEqualTo(new TransactionMarker(true, ScriptedTransactions.COORDINATOR_EPOCH));
  }

  private static void saveState(ScriptedBroker broker) throws IOException {
    broker.getReplica(0).getLog().getRecoveryFiles().markStateOutdated();
    broker.getReplica(0).getStore().checkpoint();
    broker.disk.openVolume(broker.paths.getFirst()).sync();
  }

  private static void endTransaction(
      ScriptedTransactions transactions, long producerId, boolean commits) {
    if (commits) {
      transactions.commitTransaction(producerId, 0);
    } else {
      transactions.abortTransaction(producerId, 0);
    }
  }
}
