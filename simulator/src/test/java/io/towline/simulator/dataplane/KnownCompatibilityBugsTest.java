package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownCompatibilityBugsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  KnownCompatibilityBugsTest() throws IOException {}

  // journal/bugs/transactions/T-053-duplicate-in-committed-transaction.md
  @Test
  void storesARetryOfKafkajsOnceAfterAConcurrentSendHasTakenItsSequence() throws IOException {
    first.client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "unanswered"));
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "concurrent"));
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 1, "unanswered"));
    var values = first.readLog();

    assertThatThrownBy(() -> assertThat(values).doesNotHaveDuplicates())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-051-aborted-write-joins-next-transaction.md
  @Test
  void refusesABatchThatKafkajsSendsAfterItsAbort() {
    first.client = ClientProfile.KAFKAJS;
    var transactions = new ScriptedTransactions(cluster);
    transactions.abortTransaction(1, 0);
    // The next transaction has the same epoch, and has added the partition.
    transactions.setVerificationResult(ErrorCode.NONE);
    cluster.awaitError(
        first.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 0, "aborted"), 7));
    transactions.commitTransaction(1, 0);
    var values = transactions.readCommitted(0);

    assertThatThrownBy(() -> assertThat(values).isEmpty()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-055-deleted-marker-loses-epochs.md
  @Test
  void fencesADeposedCoordinatorAfterACopyWithoutProducerState() {
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    transactions.writeRecord(1, 0, 0, "deleted");
    transactions.commitTransaction(1, 0);
    first.getReplica(0).deleteRecords(2);
    transactions.writeRecord(1, 0, 1, "open");
    // Only stock has the state, and it denies DescribeProducers.
    cluster.registerAsStock(1);
    cluster.registerAsStock(2);
    third.setStockDescription();
    third.isIsolated = false;
    cluster.electLeaderOnceInSync(3);
    int deposedEpoch = ScriptedTransactions.COORDINATOR_EPOCH - 1;
    ErrorCode error =
        transactions.writeMarker(ScriptedTransactions.createMarker(1, 0, true, deposedEpoch, 0));

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-056-first-batch-without-fingerprint.md
  @Test
  void refusesOtherRecordsAfterAnEqualFirstBatchOfAnUnrecognizedClient() {
    for (int sequence = 0; sequence < 10; sequence++) {
      cluster.writeAndCommit(Batches.createIdempotentBatch(0, sequence, "old"));
    }
    ErrorCode firstError =
        cluster.awaitError(first.produce(-1, Batches.createIdempotentBatch(0, 0, "old")));
    ErrorCode secondError = cluster.awaitError(first.produce(-1, createSecondBatch(0, "new")));
    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(10);

    assertThatThrownBy(
            () -> assertThat(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER).isIn(firstError, secondError))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-057-librdkafka-sequence-gap.md
  @Test
  void defersABatchOfAnUnrecognizedLibrdkafkaAfterAGap() {
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "first"));
    assertThat(cluster.awaitError(cluster.getBroker(2).produce(-1, createSecondBatch(0, "second"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    ErrorCode error =
        cluster.awaitError(first.produce(-1, Batches.createIdempotentBatch(0, 2, "third")));

    assertThatThrownBy(() -> assertThat(error.isRetriable()).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-057-librdkafka-sequence-gap.md
  @Test
  void refusesABatchOfLibrdkafkaAtOnceAfterAPermanentGap() {
    first.client = ClientProfile.LIBRDKAFKA;
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "first"));
    // Sequence 1 uses up its retries. A deferral of sequence 2 can exceed message.timeout.ms.
    assertThat(cluster.awaitError(cluster.getBroker(2).produce(-1, createSecondBatch(0, "failed"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    ErrorCode error =
        cluster.awaitError(first.produce(-1, Batches.createIdempotentBatch(0, 2, "next")));

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-039-sequence-of-aborted-batch.md
  @Test
  void acceptsTheTransactionAfterAnAbortWithAnUnansweredBatch() {
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "answered");
    transactions.writeRecord(1, 0, 1, "unanswered");
    transactions.abortTransaction(1, 0);
    // librdkafka keeps its epoch, and reuses the sequence of the batch that the abort has purged.
    ErrorCode error =
        cluster.awaitError(
            first.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "next"), 7));

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-073-franz-go-sequence-after-abort.md
  @Test
  void acceptsTheTransactionOfFranzGoAfterAnAbortWithARefusedStoredBatch() throws IOException {
    ScriptedBroker second = cluster.getBroker(2);
    var transactions = new ScriptedTransactions(cluster);
    transactions.writeRecord(1, 0, 0, "answered");
    cluster.getBroker(3).isIsolated = true;
    var pending = first.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "refused"), 9);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(2, 1, 2);
    // After this error, unrecognized franz-go drops the batch at an abort and reuses its sequence.
    assertThat(cluster.awaitError(pending)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(second.readLog()).contains("refused");
    transactions.abortTransaction(1, 0);
    transactions.setVerificationResult(ErrorCode.NONE);
    ErrorCode error =
        cluster.awaitError(
            second.produce(0, -1, ScriptedTransactions.createBatch(1, 0, 1, "next"), 9));

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER))
        .isInstanceOf(AssertionError.class);
  }

  private static ByteBuffer createSecondBatch(long timestampOffsetMs, String value) {
    return new RecordBatchBuilder()
        .setProducer(7, (short) 0, 1)
        .append(Batches.TIMESTAMP + timestampOffsetMs, null, StandardCharsets.UTF_8.encode(value))
        .build(0, -1);
  }
}
