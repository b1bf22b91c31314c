package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createIdempotentBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stock broker is swapped without a producer snapshot, while its segments have deleted batches.
 */
class DeletedBatchConversionTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker broker = cluster.getBroker(1);
  private final Path directory = getLog().getDirectory();

  DeletedBatchConversionTest() throws IOException {}

  /** The batches have offsets 0, 1 and 2 to 3. */
  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "3, false", "2, false", "2, true"})
  void confirmsTheRetriesOfDeletedBatches(long startOffset, boolean restarts) throws IOException {
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"));
    getLog().roll();
    cluster.writeAndCommit(createIdempotentBatch(0, 1, "b"));
    cluster.writeAndCommit(createIdempotentBatch(0, 2, "c", "d"));
    stopWithStartOffset(startOffset);
    convertAndElect();
    if (restarts) {
      broker.shutDown();
      startAndElect();
    }

    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"))).isZero();
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 1, "b"))).isOne();
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 2, "c", "d"))).isEqualTo(2);
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 4, "e"))).isEqualTo(4);
  }

  @Test
  void doesNotConfirmOtherRecordsWithTheFirstSequence() throws IOException {
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "old"));
    stopWithStartOffset(1);
    convertAndElect();

    ErrorCode error = cluster.awaitError(broker.produce(-1, createIdempotentBatch(0, 0, "new")));

    assertThat(getLog().getEndOffset()).isEqualTo(error == ErrorCode.NONE ? 2 : 1);
  }

  @Test
  void ignoresTheBatchesBeforeARemovedSegment() throws IOException {
    for (int sequence = 0; sequence < 2; sequence++) {
      cluster.writeAndCommit(createIdempotentBatch(0, sequence, "deleted"));
      getLog().roll();
    }
    cluster.writeAndCommit("deleted");
    stopWithStartOffset(3);
    broker.disk.delete(StockFiles.getPath(directory, 1, ".log"));
    convertAndElect();

    // The first attempt of an unknown producer with a later sequence is deferred.
    assertThat(cluster.awaitError(broker.produce(-1, createIdempotentBatch(0, 2, "next"))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 2, "next"))).isEqualTo(3);
  }

  @Test
  void confirmsTheRetryOfADeletedBatchBeforeACompactedGap() throws IOException {
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "unanswered"));
    getLog().roll();
    cluster.writeAndCommit("compacted");
    getLog().roll();
    cluster.writeAndCommit("deleted");
    stopWithStartOffset(3);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      broker.disk.delete(StockFiles.getPath(directory, 1, suffix));
    }
    broker.disk.replace(
        directory.resolveSibling("cleaner-offset-checkpoint"),
        "0\n1\n%s 0 2\n".formatted(ScriptedCluster.TOPIC).getBytes(UTF_8));
    convertAndElect();

    long offset = cluster.writeAndCommit(createIdempotentBatch(0, 0, "unanswered"));

    assertThat(offset).isZero();
  }

  @Test
  void keepsTheOutcomeOfATransactionThatStartsInDeletedBatches() throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "deleted");
    transactions.writeRecord(2, 0, 0, "deleted");
    transactions.writeRecord(1, 0, 1, "aborted");
    transactions.writeRecord(2, 0, 1, "committed");
    transactions.abortTransaction(1, 0);
    transactions.commitTransaction(2, 0);
    stopWithStartOffset(2);
    convertAndElect();

    assertThat(transactions.readCommitted(2)).containsExactly("committed");
  }

  private void stopWithStartOffset(long offset) throws IOException {
    StockFiles.stopAsStock(broker);
    broker.disk.replace(
        directory.resolveSibling("log-start-offset-checkpoint"),
        "0\n1\n%s 0 %d\n".formatted(ScriptedCluster.TOPIC, offset).getBytes(UTF_8));
    for (Path path : broker.disk.list(directory)) {
      if (path.toString().endsWith(".snapshot")) {
        broker.disk.delete(path);
      }
    }
  }

  private void convertAndElect() throws IOException {
    StockFiles.convertDirectory(broker);
    startAndElect();
  }

  private void startAndElect() throws IOException {
    // A Towline replica would supply the state.
    cluster.registerAsStock(2);
    cluster.registerAsStock(3);
    cluster.start(1);
    cluster.electLeader(1, 1);
    cluster.electLeaderOnceInSync(1);
  }

  private PartitionLog getLog() {
    return broker.getReplica(0).getLog();
  }
}
