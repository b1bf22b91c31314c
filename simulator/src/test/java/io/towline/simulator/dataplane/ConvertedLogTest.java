package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createIdempotentBatch;
import static io.towline.simulator.dataplane.ScriptedTransactions.COORDINATOR_EPOCH;
import static io.towline.simulator.dataplane.ScriptedTransactions.createBatch;
import static io.towline.simulator.dataplane.ScriptedTransactions.createMarker;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.CorruptLogException;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TimestampedOffset;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker whose indexes and producer state come from the files of stock's clean shutdown. */
class ConvertedLogTest {
  private static final int LARGE_BATCH_COUNT = 10;
  private static final String LARGE_VALUE = "x".repeat(10_000);

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker broker = cluster.getBroker(1);
  private final Path directory = getLog().getDirectory();
  private final long firstTransactionOffset;

  ConvertedLogTest() throws IOException {
    for (int index = 0; index < LARGE_BATCH_COUNT; index++) {
      cluster.writeAndCommit(Batches.createBatch(LARGE_VALUE, LARGE_VALUE));
    }
    firstTransactionOffset = transactions.writeRecord(1, 0, 0, "aborted");
    transactions.writeRecord(2, 0, 0, "committed");
    transactions.abortTransaction(1, 1);
    transactions.commitTransaction(2, 0);
  }

  @Test
  void findsADamagedBatchAtItsFirstReadAndNotAtStartUp() throws IOException {
    stopAsStock();
    broker.disk.flipBit(StockFiles.getPath(directory, 0, ".log"), 8L * 3 * LARGE_VALUE.length());
    startConverted();
    assertThat(getLog().getEndOffset()).isEqualTo(firstTransactionOffset + 4);
    assertThatThrownBy(() -> readBatch(2)).isInstanceOf(CorruptLogException.class);
  }

  @ParameterizedTest
  @CsvSource({
    ".index, none",
    ".index, delete",
    ".index, zero",
    ".timeindex, delete",
    ".timeindex, zero",
    ".timeindex, empty",
    ".txnindex, cut",
    ".txnindex, delete",
    ".snapshot, delete",
    ".snapshot, cut",
    "leader-epoch-checkpoint, delete",
    "leader-epoch-checkpoint, other epoch"
  })
  void servesTheSameStateWhicheverFileIsDamaged(String suffix, String damage) throws IOException {
    long openOffset = transactions.writeRecord(3, 0, 0, "open");
    stopAsStock();
    damageFile(suffix, damage);
    startConverted();
    cluster.electLeaderOnceInSync(1);

    for (long offset = 0; offset < firstTransactionOffset; offset++) {
      assertThat(readBatch(offset).baseOffset()).isEqualTo(offset - offset % 2);
    }
    assertThat(getLog().findByTimestamp(Batches.TIMESTAMP, openOffset))
        .contains(new TimestampedOffset(Batches.TIMESTAMP, 0, 0));
    assertThat(transactions.readCommitted(firstTransactionOffset)).containsExactly("committed");
    assertThat(produceBatch(createBatch(1, 0, 1, "fenced")))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    assertThat(transactions.writeMarker(createMarker(2, 0, false, COORDINATOR_EPOCH - 1, 0)))
        .isEqualTo(ErrorCode.TRANSACTION_COORDINATOR_FENCED);
    assertThat(transactions.writeRecord(3, 0, 0, "open")).isEqualTo(openOffset);
    transactions.commitTransaction(3, 0);
    assertThat(transactions.readCommitted(firstTransactionOffset))
        .containsExactly("committed", "open");
  }

  @ParameterizedTest
  @CsvSource({"read, false", "read, true", "read from the middle, false", "compact, false"})
  void hidesAbortedRecordsIfOneOfTwoTransactionIndexesIsMissing(String firstUse, boolean restarts)
      throws IOException {
    transactions.writeRecord(3, 0, 0, "committed too");
    long middleOffset = transactions.writeRecord(4, 0, 0, "interleaved");
    transactions.commitTransaction(3, 0);
    transactions.writeRecord(4, 0, 1, "cancels both commits");
    getLog().roll();
    long lastBaseOffset = getLog().getEndOffset();
    transactions.abortTransaction(4, 0);
    stopAsStock();
    broker.disk.delete(StockFiles.getPath(directory, lastBaseOffset, ".txnindex"));
    startConverted();
    if (restarts) {
      broker.getReplica(0).getStore().checkpoint();
      broker.disk.killProcess();
      cluster.start(1);
    }
    cluster.electLeaderOnceInSync(1);

    if (firstUse.equals("read from the middle")) {
      assertThat(transactions.readCommitted(middleOffset + 1)).isEmpty();
    } else if (firstUse.equals("compact")) {
      cluster.setTopicConfig("cleanup.policy", "compact");
      broker.compactLog(Duration.ofDays(2));
    }

    assertThat(transactions.readCommitted(firstTransactionOffset))
        .contains("committed too")
        .isSubsetOf("committed", "committed too");
  }

  @Test
  void skipsNoRecordBecauseOfAnIndexEntryWithTooLowAnOffset() throws IOException {
    stopAsStock();
    Path path = StockFiles.getPath(directory, 0, ".index");
    broker.disk.replace(path, ByteBuffer.wrap(broker.disk.readAll(path)).putInt(0, 0).array());
    startConverted();
    assertThatThrownBy(() -> readBatch(1)).isInstanceOf(CorruptLogException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recognizesRetriesThatStocksSnapshotLacks(boolean restarts) throws IOException {
    // Sequence 0 is never written, so the first attempt of sequence 1 is deferred.
    assertThat(produceSequence(1)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    for (int sequence = 1; sequence <= 3; sequence++) {
      assertThat(produceSequence(sequence)).isEqualTo(ErrorCode.NONE);
    }
    long endOffset = getLog().getEndOffset();
    stopAsStock();
    startConverted();
    if (restarts) {
      broker.getReplica(0).getStore().checkpoint();
      broker.disk.killProcess();
      cluster.start(1);
    }
    cluster.electLeaderOnceInSync(1);

    assertThat(produceSequence(3)).isEqualTo(ErrorCode.NONE);
    assertThat(produceSequence(1)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(produceSequence(1)).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(produceSequence(2)).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(produceSequence(0)).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(getLog().getEndOffset()).isEqualTo(endOffset);
  }

  @Test
  void truncatesUncommittedBatchesAndMarkers() throws IOException {
    assertThat(produceSequence(0)).isEqualTo(ErrorCode.NONE);
    long openOffset = transactions.writeRecord(3, 0, 0, "reopened");
    broker.isIsolated = true;
    var _ = broker.produce(-1, createIdempotentBatch(0, 1, "truncated"));
    var _ = broker.produce(-1, createIdempotentBatch(0, 2, "truncated"));
    var _ = transactions.sendMarker(createMarker(3, 0, true, COORDINATOR_EPOCH, 0));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(getLog().getEndOffset()).isEqualTo(openOffset + 4);
    stopAsStock();
    broker.isIsolated = false;
    startConverted();
    cluster.electLeaderOnceInSync(1);

    assertThat(getLog().getEndOffset()).isEqualTo(openOffset + 1);
    assertThat(transactions.readCommitted(firstTransactionOffset))
        .containsExactly("committed", "value");
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 1, "retried")))
        .isEqualTo(openOffset + 1);
    assertThat(produceSequence(0)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(produceSequence(0)).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    transactions.commitTransaction(3, 0);
    assertThat(transactions.readCommitted(openOffset)).containsExactly("reopened", "retried");
  }

  @Test
  void keepsTheLatestMarkersThroughCompaction() throws IOException {
    stopAsStock();
    startConverted();
    cluster.electLeaderOnceInSync(1);
    cluster.setTopicConfig("cleanup.policy", "compact");
    for (int pass = 0; pass < 4; pass++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("c", pass, LARGE_VALUE));
      broker.compactLog(Duration.ofDays(2L * pass));
    }
    var batches = new ArrayList<RecordBatch>();
    getLog().forEachBatch(0, bytes -> batches.add(RecordBatch.wrap(bytes)));
    assertThat(batches)
        .filteredOn(batch -> batch.producerId() == 1)
        .singleElement()
        .matches(RecordBatch::isControl);
  }

  private void stopAsStock() throws IOException {
    StockFiles.stopAsStock(broker);
    cluster.electLeader(2, 2, 3);
  }

  private void startConverted() throws IOException {
    StockFiles.convertDirectory(broker);
    cluster.start(1);
  }

  private void damageFile(String suffix, String damage) throws IOException {
    Path path =
        broker.disk.list(directory).stream()
            .filter(candidate -> candidate.toString().endsWith(suffix))
            .findFirst()
            .orElseThrow();
    byte[] content = broker.disk.readAll(path);
    switch (damage) {
      case "delete" -> broker.disk.delete(path);
      case "zero" -> broker.disk.replace(path, new byte[content.length]);
      case "empty" -> broker.disk.replace(path, new byte[0]);
      case "cut" -> broker.disk.replace(path, Arrays.copyOf(content, content.length - 1));
      case "other epoch" -> broker.disk.replace(path, "0\n1\n9 0\n".getBytes(UTF_8));
      default -> assertThat(damage).isEqualTo("none");
    }
  }

  private ErrorCode produceSequence(int sequence) {
    return produceBatch(createIdempotentBatch(0, sequence, "value"));
  }

  private ErrorCode produceBatch(ByteBuffer batch) {
    return cluster.awaitError(broker.produce(-1, batch));
  }

  private RecordBatch readBatch(long offset) throws IOException {
    return RecordBatch.wrap(getLog().read(offset, Long.MAX_VALUE, 0, true));
  }

  private PartitionLog getLog() {
    return broker.getReplica(0).getLog();
  }
}
