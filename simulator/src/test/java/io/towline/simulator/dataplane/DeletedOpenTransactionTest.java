package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.producer.DeletedProducers;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.log.ConvertedStartState;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DeleteRecords has removed the only record of an open transaction, and a follower restarts. */
class DeletedOpenTransactionTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker second = cluster.getBroker(2);
  private final RecordBatch deletedBatch;

  DeletedOpenTransactionTest() throws IOException {
    transactions.writeRecord(1, 0, 0, "deleted");
    cluster.writeAndCommit("later");
    deletedBatch = RecordBatch.wrap(second.getReplica(0).getLog().read(0, 1, 1, true));
    cluster.getBroker(1).getReplica(0).deleteRecords(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
  }

  @Test
  void keepsTheTransactionOfASavedState() throws IOException {
    second.getReplica(0).getStore().checkpoint();
    second.disk.openVolume(second.paths.getFirst()).sync();
    restartAndElectSecond();

    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
    transactions.abortTransaction(1, 0);
    assertThat(transactions.readCommitted(1)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheTransactionWithoutASavedState(boolean erasesDisk) throws IOException {
    second.losePower();
    cluster.restartSecondBroker(erasesDisk);
    cluster.electLeaderOnceInSync(2);
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();

    transactions.writeRecord(1, 0, 1, "aborted");
    transactions.abortTransaction(1, 0);
    assertThat(transactions.readCommitted(1)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheTransactionOfTheStartStateAtItsMarker(boolean erasesDisk) throws IOException {
    transactions.commitTransaction(1, 0);
    second.losePower();
    cluster.restartSecondBroker(erasesDisk);
    cluster.electLeaderOnceInSync(2);
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isEqualTo(3);
  }

  @Test
  void keepsTheTransactionAfterARollbackAndASwap() throws IOException {
    StockFiles.stopAsRolledBackStock(second);
    StockFiles.convertDirectory(second);
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);

    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
    transactions.writeRecord(1, 0, 0, "deleted");
    assertThat(second.getReplica(0).getLog().getEndOffset()).isEqualTo(2);
  }

  @Test
  void keepsTheTransactionThatAStockLeaderDescribes() throws IOException {
    copyFromStockAndElectSecond(
        new DescribeProducersResponse.Producer(1, 0, 0, Batches.TIMESTAMP, -1, 0),
        new DescribeProducersResponse.Producer(2, 0, 0, Batches.TIMESTAMP, -1, -1),
        // The leader can still truncate this transaction's first batch.
        new DescribeProducersResponse.Producer(3, 0, 0, Batches.TIMESTAMP, -1, 2));
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();

    transactions.abortTransaction(1, 0);
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isEqualTo(3);
  }

  /** Release 0.2.0 reads row -4, and would keep it open if compaction removed the marker. */
  @Test
  void sendsTheTransactionInARowThatEarlierReleasesIgnore() {
    Records state = cluster.getBroker(1).getReplica(0).getReads().encodeDeletedProducers(1);
    RecordCursor cursor = RecordBatch.wrap(state.toBuffer()).openCursor();
    cursor.next();

    assertThat(cursor.requireValue().getLong()).isEqualTo(-8);
  }

  /** Each digit of {@code readOffsets} is a deleted batch that is neither damaged nor compacted. */
  @ParameterizedTest
  @CsvSource({"0123, false, 4", "0123, true, 5", "013, true, 5", "01, true, 5"})
  void keepsTheTransactionOfAConvertedStartStateUnlessItsMarkerMayBeMissing(
      String readOffsets, boolean isCommitted, long expectedOffset) throws IOException {
    if (isCommitted) {
      transactions.commitTransaction(1, 0);
    } else {
      cluster.writeAndCommit("second");
    }
    cluster.writeAndCommit("third");
    cluster.writeAndCommit("kept");
    PartitionLog log = second.getReplica(0).getLog();
    var builder = new DeletedProducers(Batches.TIMESTAMP);
    builder.addBatch(deletedBatch);
    for (char digit : readOffsets.substring(1).toCharArray()) {
      builder.addBatch(RecordBatch.wrap(log.read(digit - '0', digit - '0' + 1, 1, true)));
    }
    cluster.getBroker(1).getReplica(0).deleteRecords(4);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    second.shutDown();
    second.disk.delete(log.getDirectory().resolve("towline-state"));
    second.disk.delete(log.getDirectory().resolve("towline-start-state"));
    ConvertedStartState.writeFile(
        second.disk, log.getDirectory(), new StateSnapshot(4, builder.encodeState(4)));
    cluster.registerAsStock(1);
    cluster.registerAsStock(3);
    second.setStockDescription();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);

    assertThat(transactions.fetchCommitted(4).lastStableOffset()).isEqualTo(expectedOffset);
    transactions.abortTransaction(1, 0);
    assertThat(transactions.fetchCommitted(4).lastStableOffset()).isGreaterThan(4);
  }

  // Expected to fail: journal/bugs/storage/D-048-deleted-open-transaction.md
  @Test
  void keepsTheTransactionAfterACopyWithoutProducerState() throws IOException {
    copyFromStockAndElectSecond();
    long offset = transactions.fetchCommitted(1).lastStableOffset();

    assertThatThrownBy(() -> assertThat(offset).isOne()).isInstanceOf(AssertionError.class);
  }

  /** So a gap above the start offset proves that the transaction has ended. */
  @Test
  void compactsNothingWhileTheTransactionIsOpen() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact,delete");
    transactions.writeRecord(2, 0, 0, "key=1");
    transactions.abortTransaction(2, 0);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    second.compactLog(Duration.ofDays(2));
    restartAndElectSecond();

    assertThat(second.readLog()).contains("later", "key=1");
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void endsTheTransactionIfCompactionHasRemovedItsMarker(boolean isEmptied, boolean restarts)
      throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact,delete");
    cluster.setTopicConfig("min.cleanable.dirty.ratio", "0");
    ScriptedBroker first = cluster.getBroker(1);
    if (isEmptied) {
      first.getReplica(0).deleteRecords(2);
      cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    }
    second.isIsolated = true;
    cluster.electLeader(1, 1, 3);
    // Compaction keeps the first batch of an epoch.
    transactions.writeRecord(3, 0, 0, "first");
    transactions.commitTransaction(3, 0);
    transactions.commitTransaction(1, 0);
    first.getReplica(0).expireProducers(Long.MAX_VALUE);
    OverriddenState.of(first.getReplica(0).getLog()).hideFollowers();
    for (int pass = 1; pass <= 3; pass++) {
      transactions.writeRecord(2, 0, pass - 1, "key=" + pass);
      transactions.commitTransaction(2, 0);
      first.compactLog(Duration.ofDays(2L * pass));
    }
    PartitionLog log = first.getReplica(0).getLog();
    assertThat(RecordBatch.wrap(log.read(4, Long.MAX_VALUE, 1, true)))
        .matches(batch -> batch.baseOffset() > 4 || batch.recordCount() == 0);
    second.isIsolated = false;
    cluster.electLeaderOnceInSync(2);
    if (restarts) {
      restartAndElectSecond();
    }

    assertThat(transactions.fetchCommitted(2).lastStableOffset()).isEqualTo(11);
  }

  private void copyFromStockAndElectSecond(DescribeProducersResponse.Producer... described)
      throws IOException {
    cluster.registerAsStock(1);
    cluster.registerAsStock(3);
    second.setStockDescription(described);
    second.losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ true);
    cluster.electLeaderOnceInSync(2);
  }

  private void restartAndElectSecond() throws IOException {
    second.losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);
  }
}
