package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.ScriptedTransactions.COORDINATOR_EPOCH;
import static io.towline.simulator.dataplane.ScriptedTransactions.createBatch;
import static io.towline.simulator.dataplane.ScriptedTransactions.createMarker;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.client.ClientProfile;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchResponse.AbortedTransaction;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader accepts from transactional producers and coordinators, and shows to consumers. */
class TransactionalAppendTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final ArrayDeque<Consumer<ErrorCode>> verifications = new ArrayDeque<>();

  TransactionalAppendTest() throws IOException {}

  @Test
  void hidesOpenAndAbortedTransactions() {
    transactions.writeRecord(1, 0, 0, "aborted");
    transactions.writeRecord(2, 0, 0, "committed");
    cluster.writeAndCommit("plain");
    transactions.writeRecord(1, 0, 1, "aborted too");
    transactions.commitTransaction(2, 0);
    assertThat(transactions.readCommitted(0)).isEmpty();
    assertThat(listOffset(ListOffsetsRequest.LATEST, 1)).isZero();
    assertThat(listOffset(Batches.TIMESTAMP, 1)).isEqualTo(-1);
    assertThat(listOffset(ListOffsetsRequest.LATEST, 0)).isEqualTo(5);
    assertThat(cluster.fetchAsConsumer(1, 0).lastStableOffset()).isZero();
    assertThat(Batches.readValues(cluster.fetchAsConsumer(1, 0))).contains("aborted");

    transactions.abortTransaction(1, 0);
    transactions.writeRecord(1, 0, 2, "next");
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("committed", "plain", "next");
    assertThat(transactions.fetchCommitted(3).abortedTransactions())
        .containsExactly(new AbortedTransaction(1, 0));
    assertThat(transactions.fetchCommitted(6).abortedTransactions()).isEmpty();
    assertThat(listOffset(ListOffsetsRequest.LATEST, 1)).isEqualTo(8);
  }

  /** franz-go keeps its epoch when transaction.version rises to 2 between two transactions. */
  @Test
  void addsNoBatchOfVersion12ToTheEndingTransactionOfAnEarlierVersion() {
    transactions.setVerificationResult(ErrorCode.NONE);
    assertThat(cluster.awaitError(leader.produce(0, -1, createBatch(1, 0, 0, "aborted"), 11)))
        .isEqualTo(ErrorCode.NONE);
    transactions.setVerificationResult(ErrorCode.CONCURRENT_TRANSACTIONS);
    var early = leader.produce(0, -1, createBatch(1, 0, 1, "next"), 12);
    cluster.runFor(200);
    assertThat(cluster.awaitError(early)).isEqualTo(ErrorCode.CONCURRENT_TRANSACTIONS);

    transactions.abortTransaction(1, 0);
    transactions.setVerificationResult(ErrorCode.NONE);
    assertThat(cluster.awaitError(leader.produce(0, -1, createBatch(1, 0, 1, "next"), 12)))
        .isEqualTo(ErrorCode.NONE);
    transactions.setVerificationResult(ErrorCode.NOT_COORDINATOR);
    assertThat(cluster.awaitError(leader.produce(0, -1, createBatch(1, 0, 2, "last"), 12)))
        .as("a later batch needs no coordinator")
        .isEqualTo(ErrorCode.NONE);
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("next", "last");
  }

  /** librdkafka reuses the sequence of an unanswered batch that its abort has purged. */
  @Test
  void confirmsNoBatchAsARetryOfAnEndedTransaction() {
    transactions.writeRecord(1, 0, 0, "first");
    long offset = transactions.writeRecord(1, 0, 1, "purged");
    assertThat(transactions.writeRecord(1, 0, 1, "purged")).isEqualTo(offset);
    transactions.abortTransaction(1, 0);

    var result = leader.produce(0, -1, createBatch(1, 0, 1, "next"), 7);

    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void storesTheRepetitionOfAnAbortedBatchOfKafkajsButNoDelayedRetry() {
    leader.client = ClientProfile.KAFKAJS;
    transactions.setVerificationResult(ErrorCode.NONE);
    cluster.writeAndCommit(createCurrentBatch());
    cluster.runFor(10);
    ByteBuffer delayedRetry = createCurrentBatch();
    transactions.abortTransaction(1, 0);
    assertThat(cluster.awaitError(leader.produce(0, -1, delayedRetry, 7)))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);

    cluster.runFor(10);
    long offset = cluster.writeAndCommit(createCurrentBatch());
    assertThat(cluster.writeAndCommit(createCurrentBatch())).as("its retry").isEqualTo(offset);
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("value");
  }

  private ByteBuffer createCurrentBatch() {
    return new RecordBatchBuilder()
        .setTransactional(true)
        .setProducer(1, (short) 0, 0)
        .append(leader.getScheduler().getWallClockMs(), null, UTF_8.encode("value"))
        .build(0, -1);
  }

  @ParameterizedTest
  @CsvSource({"other, OUT_OF_ORDER_SEQUENCE_NUMBER", "unanswered, NONE"})
  void comparesABatchOfKafkajsWithOneThatAwaitedVerification(
      String value, ErrorCode expectedError) {
    leader.client = ClientProfile.KAFKAJS;
    delayVerifications();
    var unanswered = leader.produce(0, -1, createBatch(1, 0, 0, "unanswered"), 7);
    var result = leader.produce(0, -1, createBatch(1, 0, 0, value), 7);
    cluster.runFor(10);
    verifications.remove().accept(ErrorCode.NONE);

    assertThat(cluster.awaitError(unanswered)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.awaitError(result)).isEqualTo(expectedError);
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("unanswered");
  }

  /** If another batch took its sequence, the retry would get the next one and be stored again. */
  @Test
  void keepsTheSequenceOfAnUnansweredBatchOfKafkajsUntilItsTransactionEnds() {
    leader.client = ClientProfile.KAFKAJS;
    long offset = transactions.writeRecord(1, 0, 0, "unanswered");
    assertThat(cluster.awaitError(leader.produce(0, -1, createBatch(1, 0, 0, "concurrent"), 7)))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(transactions.writeRecord(1, 0, 0, "unanswered")).isEqualTo(offset);

    transactions.abortTransaction(1, 0);
    transactions.writeRecord(1, 0, 0, "next");
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("next");
  }

  @Test
  void repeatsTheVerificationForKafkajsWhileTheCoordinatorMoves() {
    leader.client = ClientProfile.KAFKAJS;
    transactions.setVerificationResult(ErrorCode.NOT_COORDINATOR);
    var result = leader.produce(0, -1, createBatch(1, 0, 0, "a"), 7);
    cluster.runFor(1_000);
    transactions.setVerificationResult(ErrorCode.NONE);
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
  }

  /** kafkajs keeps its connection and its epoch when it aborts after a request's timeout. */
  @ParameterizedTest
  @CsvSource({"NONE", "NOT_COORDINATOR", "CONCURRENT_TRANSACTIONS"})
  void addsNoWaitingBatchOfAnAbortedTransactionToTheNextOne(ErrorCode verificationError) {
    leader.client = ClientProfile.KAFKAJS;
    delayVerifications();
    var aborted = leader.produce(0, -1, createBatch(1, 0, 0, "aborted"), 7);
    var abortedRetry = leader.produce(0, -1, createBatch(1, 0, 0, "aborted"), 7);
    transactions.abortTransaction(1, 0);
    var next = leader.produce(0, -1, createBatch(1, 0, 0, "next"), 7);
    transactions.setVerificationResult(ErrorCode.NONE);
    verifications.remove().accept(verificationError);

    assertThat(cluster.awaitError(next)).isEqualTo(ErrorCode.NONE);
    transactions.commitTransaction(1, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("next");
    assertThat(List.of(aborted, abortedRetry))
        .map(cluster::awaitError)
        .containsOnly(ErrorCode.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void repeatsNoVerificationOfABatchThatArrivedAfterItsMarker() {
    leader.client = ClientProfile.KAFKAJS;
    transactions.abortTransaction(1, 0);
    delayVerifications();
    var aborted = leader.produce(0, -1, createBatch(1, 0, 0, "aborted"), 7);
    transactions.setVerificationResult(ErrorCode.NONE);
    verifications.remove().accept(ErrorCode.CONCURRENT_TRANSACTIONS);
    assertThat(cluster.awaitError(aborted)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void endsAPollOnceTheMarkerIsCommitted() {
    transactions.writeRecord(1, 0, 0, "a");
    var poll =
        leader.fetch(
            Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
                .setIsolationLevel((byte) 1)
                .setMaxWaitMs(10_000)
                .build(),
            ScriptedBroker.CALLER);
    cluster.getBroker(2).isDiskStalled = true;
    var marker = transactions.sendMarker(createMarker(1, 0, true, COORDINATOR_EPOCH, 0));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(marker).isNotDone();
    assertThat(poll).isNotDone();
    cluster.getBroker(2).isDiskStalled = false;
    assertThat(
            ScriptedTransactions.listCommittedValues(
                cluster.awaitResponse(poll).responses().getFirst().partitions().getFirst()))
        .containsExactly("a");
    assertThat(marker).isCompletedWithValue(ErrorCode.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "10, TRANSACTION_ABORTABLE, INVALID_TXN_STATE",
    "11, TRANSACTION_ABORTABLE, TRANSACTION_ABORTABLE",
    "11, CONCURRENT_TRANSACTIONS, NOT_ENOUGH_REPLICAS",
    "12, CONCURRENT_TRANSACTIONS, CONCURRENT_TRANSACTIONS",
    "12, NOT_COORDINATOR, NOT_ENOUGH_REPLICAS",
    "12, INVALID_PRODUCER_EPOCH, INVALID_PRODUCER_EPOCH"
  })
  void appendsNothingWithoutAVerification(
      int version, ErrorCode coordinatorError, ErrorCode expectedError) throws IOException {
    transactions.setVerificationResult(coordinatorError);
    var first = leader.produce(0, -1, createBatch(1, 0, 0, "a"), version);
    var second = leader.produce(0, -1, createBatch(1, 0, 1, "b"), version);
    cluster.runFor(200);
    assertThat(cluster.awaitError(first)).isEqualTo(expectedError);
    assertThat(cluster.awaitError(second)).isEqualTo(expectedError);
    assertThat(leader.readLog()).isEmpty();
  }

  @Test
  void keepsBatchesInOrderBehindOneVerification() throws IOException {
    delayVerifications();
    var first = leader.produce(-1, createBatch(1, 0, 0, "a"));
    var second = leader.produce(-1, createBatch(1, 0, 1, "b"));
    verifications.remove().accept(ErrorCode.NONE);
    var third = leader.produce(-1, createBatch(1, 0, 2, "c"));
    assertThat(List.of(first, second, third)).map(cluster::awaitError).containsOnly(ErrorCode.NONE);
    assertThat(leader.readLog()).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABatchWhoseVerificationAMarkerOvertakes(boolean expiresProducer) {
    delayVerifications();
    var late = leader.produce(0, -1, createBatch(1, 0, 0, "late"), 11);
    transactions.abortTransaction(1, 0);
    if (expiresProducer) {
      leader.getReplica(0).expireProducers(Long.MAX_VALUE);
    }
    transactions.setVerificationResult(ErrorCode.TRANSACTION_ABORTABLE);
    verifications.remove().accept(ErrorCode.NONE);
    assertThat(cluster.awaitError(late)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    var retry = leader.produce(0, -1, createBatch(1, 0, 0, "late"), 11);
    assertThat(cluster.awaitError(retry)).isEqualTo(ErrorCode.TRANSACTION_ABORTABLE);
    assertThat(listOffset(ListOffsetsRequest.LATEST, 0)).isOne();
  }

  @Test
  void keepsAVerificationAcrossTheMarkerOfThePreviousEpoch() {
    transactions.writeRecord(1, 0, 0, "a");
    delayVerifications();
    var next = leader.produce(-1, createBatch(1, 1, 0, "b"));
    assertThat(transactions.writeMarker(createMarker(1, 1, true, COORDINATOR_EPOCH, 2)))
        .isEqualTo(ErrorCode.NONE);
    verifications.remove().accept(ErrorCode.NONE);
    assertThat(cluster.awaitError(next)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void fencesEarlierProducersCoordinatorsAndMarkers() {
    transactions.writeRecord(7, 0, 0, "a");
    var commit = createMarker(7, 1, true, COORDINATOR_EPOCH, 2);
    assertThat(transactions.writeMarker(commit)).isEqualTo(ErrorCode.NONE);
    assertThat(transactions.writeMarker(commit)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.awaitError(leader.produce(-1, createBatch(7, 0, 1, "late"))))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);

    transactions.writeRecord(7, 1, 0, "b");
    assertThat(transactions.writeMarker(commit)).isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    assertThat(transactions.writeMarker(createMarker(7, 0, true, COORDINATOR_EPOCH, 0)))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    assertThat(transactions.writeMarker(createMarker(7, 2, true, COORDINATOR_EPOCH - 1, 2)))
        .isEqualTo(ErrorCode.TRANSACTION_COORDINATOR_FENCED);
    assertThat(transactions.writeMarker(createMarker(-1, 0, true, COORDINATOR_EPOCH, 0)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(cluster.awaitError(leader.produce(-1, Batches.createIdempotentBatch(1, 1, "c"))))
        .isEqualTo(ErrorCode.INVALID_TXN_STATE);
    assertThat(transactions.readCommitted(0)).containsExactly("a");
    assertThat(leader.getReplica(0).describeProducers())
        .containsExactly(
            new DescribeProducersResponse.Producer(
                7, 1, 0, Batches.TIMESTAMP, COORDINATOR_EPOCH, 3));
  }

  @Test
  void requiresSequenceZeroOfAnUnknownProducerWithImplicitAdditions() {
    transactions.setVerificationResult(ErrorCode.NONE);
    assertThat(cluster.awaitError(leader.produce(-1, createBatch(1, 0, 1, "b"))))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  private void delayVerifications() {
    leader.getPlane().setTransactionVerifier((_, _, callback) -> verifications.add(callback));
  }

  private long listOffset(long timestamp, int isolationLevel) {
    ListOffsetsResponse.Partition partition =
        cluster.awaitResponse(leader.listOffset(0, timestamp, isolationLevel));
    assertThat(partition.errorCode()).isZero();
    return partition.offset();
  }
}
