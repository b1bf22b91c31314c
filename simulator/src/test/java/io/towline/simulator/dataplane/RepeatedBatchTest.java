package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock leader that has lost a producer's state stores retries again, and broker 2 follows. */
class RepeatedBatchTest {
  private static final int BATCH_COUNT = 8;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker second = cluster.getBroker(2);

  RepeatedBatchTest() throws IOException {
    for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
      cluster.writeAndCommit(createBatch(sequence));
    }
  }

  /** Each digit of {@code repeatedSequences} is a batch that the stock leader stores again. */
  @ParameterizedTest
  @CsvSource({
    "3, replay",
    "34, replay",
    "3456, replay",
    "34567, replay",
    "6, replay",
    "67, replay",
    "343, replay",
    "3434567, replay",
    "345673, replay",
    "34, snapshot",
    "34567, snapshot",
    "3, none",
    "34567, none"
  })
  void storesNoFurtherCopy(String repeatedSequences, String recovery) throws IOException {
    repeatedSequences.chars().forEach(digit -> copyFromStock(createBatch(digit - '0')));
    if (!recovery.equals("none")) {
      if (recovery.equals("snapshot")) {
        second.getReplica(0).getLog().getRecoveryFiles().markStateOutdated();
        second.getReplica(0).getStore().checkpoint();
      }
      second.disk.killProcess();
      cluster.restartSecondBroker(/* erasesDisk= */ false);
    }
    cluster.electLeaderOnceInSync(2);
    int endOffset = BATCH_COUNT + repeatedSequences.length();

    assertRetriesConfirmed(endOffset);
    if (!repeatedSequences.contains("7")) {
      assertThat(cluster.writeAndCommit(createBatch(7))).isEqualTo(7);
    }
    assertThat(produce(createBatch(BATCH_COUNT + 1)))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(createBatch(BATCH_COUNT))).isEqualTo(endOffset);
    assertRetriesConfirmed(endOffset + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void confirmsTheRetriesAfterATruncation(int truncatedSequence) {
    copyFromStock(createBatch(3));
    cluster.getBroker(3).isIsolated = true;
    replaceFetchedBatch(createBatch(truncatedSequence));
    cluster.awaitError(cluster.getBroker(1).produce(1, Batches.createBatch("truncated")));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(second.getReplica(0).getLog().getEndOffset()).isEqualTo(BATCH_COUNT + 2);
    second.responseEditor = UnaryOperator.identity();
    cluster.electLeader(3, 1, 2, 3);
    cluster.getBroker(3).isIsolated = false;
    cluster.electLeaderOnceInSync(2);

    assertThat(cluster.writeAndCommit(createBatch(4))).isEqualTo(4);
    assertThat(cluster.writeAndCommit(createBatch(BATCH_COUNT))).isEqualTo(BATCH_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void storesOtherRecordsWithTheNextSequenceOfTheStockLeader(int timestampOffsetMs)
      throws IOException {
    copyFromStock(createBatch(3, 3, "other"));
    cluster.electLeaderOnceInSync(2);

    cluster.writeAndCommit(createBatch(4, timestampOffsetMs, "new"));
    cluster.writeAndCommit(createBatch(5, 5, "newer"));
    assertThat(second.readLog()).endsWith("other", "new", "newer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "345", "34567", "6", "343"})
  void storesNoFurtherCopyAfterAReplayOfTheCompactedLog(String repeatedSequences)
      throws IOException {
    repeatedSequences.chars().forEach(digit -> copyFromStock(createBatch(digit - '0')));
    cluster.electLeaderOnceInSync(2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.writeAndCommit(
        new RecordBatchBuilder()
            .append(Batches.TIMESTAMP, UTF_8.encode("key"), UTF_8.encode("latest"))
            .build(0, -1));
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    second.compactLog(Duration.ofDays(2));
    assertThat(second.readLog()).hasSize(1);
    Path directory = second.getReplica(0).getLog().getDirectory();
    cluster.electLeader(1, 1, 2, 3);
    second.shutDown();
    second.disk.delete(directory.resolve("towline-state"));
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);
    int endOffset = BATCH_COUNT + repeatedSequences.length() + 1;

    assertRetriesConfirmed(endOffset);
    assertThat(cluster.writeAndCommit(createBatch(BATCH_COUNT))).isEqualTo(endOffset);
  }

  @Test
  void confirmsTheLaterRetriesAfterARepeatWithAnotherTimestamp() {
    copyFromStock(createBatch(3, 20, "value3"));
    cluster.electLeaderOnceInSync(2);
    long offset = cluster.writeAndCommit(createBatch(4, 21, "value4"));

    assertThat(offset).isEqualTo(4);
  }

  private void assertRetriesConfirmed(long endOffset) {
    for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
      assertThat(produce(createBatch(sequence)))
          .as("sequence %d", sequence)
          .isIn(ErrorCode.NONE, ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    }
    assertThat(second.getReplica(0).getLog().getEndOffset()).isEqualTo(endOffset);
  }

  private ErrorCode produce(ByteBuffer batch) {
    return cluster.awaitError(second.produce(-1, batch));
  }

  private void copyFromStock(ByteBuffer batch) {
    replaceFetchedBatch(batch);
    cluster.writeAndCommit("replaced");
    second.responseEditor = UnaryOperator.identity();
  }

  private void replaceFetchedBatch(ByteBuffer bytes) {
    RecordBatch batch = RecordBatch.wrap(bytes);
    batch.setBaseOffset(second.getReplica(0).getLog().getEndOffset());
    batch.toBuffer().putInt(RecordBatch.LEADER_EPOCH_INDEX, cluster.getPartition().leaderEpoch());
    second.responseEditor =
        response ->
            response.records() == null || response.records().sizeBytes() == 0
                ? response
                : new FetchResponseBuilder.Partition(response)
                    .setRecords(new Records.Memory(batch.toBuffer()))
                    .build();
  }

  private static ByteBuffer createBatch(int sequence) {
    return createBatch(sequence, sequence, "value" + sequence);
  }

  private static ByteBuffer createBatch(int sequence, int timestampOffsetMs, String value) {
    return new RecordBatchBuilder()
        .setProducer(7, (short) 0, sequence)
        .append(Batches.TIMESTAMP + timestampOffsetMs, UTF_8.encode("key"), UTF_8.encode(value))
        .build(0, -1);
  }
}
