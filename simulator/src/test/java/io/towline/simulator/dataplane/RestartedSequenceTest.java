package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.client.ClientProfile;
import io.towline.broker.partition.PartitionReplica;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer reuses sequences of its epoch for new records, as franz-go does after a purge. */
class RestartedSequenceTest {
  private static final int BATCH_COUNT = 10;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);

  RestartedSequenceTest() throws IOException {}

  @Test
  void refusesAnOldSequenceWithALaterTimestamp() {
    writeBatches();
    assertThat(produce(createBatch(1, 1, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createBatch(1, 0, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @CsvSource({
    "CreateTime, false",
    "CreateTime, true",
    "LogAppendTime, false",
    "LogAppendTime, true"
  })
  void refusesAnotherFirstBatchWithTheSameTimestamp(String timestampType, boolean isStateCopied)
      throws IOException {
    cluster.setTopicConfig("message.timestamp.type", timestampType);
    writeBatches();
    if (isStateCopied) {
      cluster.getBroker(1).getReplica(0).deleteRecords(BATCH_COUNT);
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);
      cluster.getBroker(2).losePower();
      cluster.restartSecondBroker(/* erasesDisk= */ true);
      cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
      cluster.electLeader(2, 1, 2, 3);
    }
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(produce(createBatch(0, 0, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createBatch(0, 0, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @CsvSource({"producer, gzip", "gzip, producer", "gzip, zstd"})
  void comparesTheRecordsOfRecompressedBatches(String firstCodec, String secondCodec) {
    cluster.setTopicConfig("compression.type", firstCodec);
    writeBatches();
    cluster.setTopicConfig("compression.type", secondCodec);
    assertThat(produce(createBatch(0, 0, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createBatch(0, 0, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CreateTime", "LogAppendTime"})
  void refusesAnotherFirstBatchWhileTheFirstIsCached(String timestampType) {
    cluster.setTopicConfig("message.timestamp.type", timestampType);
    cluster.writeAndCommit(createBatch(0, 0, "old"));
    assertThat(produce(createBatch(0, 60_000, "new")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(createBatch(0, 0, "old"))).isZero();
  }

  @Test
  void refusesAnotherFirstBatchOnANewReplicaOfACompactedLog() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
      cluster.writeAndCommit(createKeyedBatch(sequence, "old"));
    }
    PartitionReplica leader = cluster.getBroker(1).getReplica(0);
    leader.getLog().roll();
    leader.getStore().compact(Batches.TIMESTAMP + Duration.ofDays(30).toMillis());
    third.isIsolated = false;
    cluster.electLeaderOnceInSync(3);
    assertThat(produce(createKeyedBatch(0, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);

    assertThat(produce(createKeyedBatch(0, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);

    third.client = ClientProfile.FRANZ_GO;
    assertThat(produce(createKeyedBatch(0, "new")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createBatch(0, 0, "no key"))).isEqualTo(ErrorCode.INVALID_RECORD);
    assertThat(produce(createKeyedBatch(1, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
  }

  @Test
  void refusesAnotherFirstBatchOfAProducerThatStockHasServed() throws IOException {
    ScriptedBroker first = cluster.getBroker(1);
    cluster.writeAndCommit(createBatch(0, 0, "old"));
    assertThat(produce(createBatch(0, 0, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    convertLeaderFromStock();
    assertThat(produce(createBatch(0, 0, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(createBatch(0, 0, "old"))).isZero();

    deleteRecords(1);
    for (ClientProfile client : List.of(ClientProfile.DEFAULT, ClientProfile.FRANZ_GO)) {
      first.client = client;
      assertThat(produce(createBatch(0, 0, "new")))
          .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
      assertThat(cluster.writeAndCommit(createBatch(0, 0, "old"))).isZero();
    }
    assertThat(produce(createBatch(0, 0, "next")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    cluster.setTopicConfig("max.message.bytes", "1");
    assertThat(produce(createBatch(0, 0, "new"))).isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    assertThat(first.getReplica(0).getLog().getEndOffset()).isOne();
  }

  /** After a refusal, Java before 2.4 gives its later batches the sequences of stored ones. */
  @ParameterizedTest
  @ValueSource(strings = {"1000", "1"})
  void confirmsTheRetryOfADeletedFirstBatchWithoutAFingerprint(String maxMessageBytes)
      throws IOException {
    cluster.writeAndCommit(createBatch(0, 0, "unanswered"));
    convertLeaderFromStock();
    deleteRecords(1);
    cluster.setTopicConfig("max.message.bytes", maxMessageBytes);

    assertThat(cluster.writeAndCommit(createBatch(0, 0, "unanswered"))).isZero();
  }

  /** After a confirmation, other records at the following sequences would be confirmed too. */
  @Test
  void refusesARestartOfFranzGoWithAnEqualFirstBatch() {
    writeBatches();
    assertThat(produce(createBatch(0, 0, "old"))).isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    cluster.getBroker(1).client = ClientProfile.FRANZ_GO;
    assertThat(produce(createBatch(0, 0, "old"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @CsvSource({"true, 9", "false, 10", "false, 12"})
  void refusesResentRecordsWithTheSequenceOfAnEarlierDeletedBatch(boolean isFranzGo, int version) {
    writeAndDeleteThreeBatches(version);
    cluster.getBroker(1).client = isFranzGo ? ClientProfile.FRANZ_GO : ClientProfile.DEFAULT;
    for (int timestampOffsetMs = 1; timestampOffsetMs <= 2; timestampOffsetMs++) {
      assertThat(produce(createBatch(1, timestampOffsetMs, "new")))
          .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
  }

  @Test
  void confirmsTheRetryOfKafkajsWithItsNewTimestamp() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "old"));
    assertThat(cluster.writeAndCommit(createBatch(0, 1, "old"))).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"producer", "gzip"})
  void confirmsTheRetryOfSaramaWithItsNewTimestamp(String codec) {
    cluster.getBroker(1).client = ClientProfile.SARAMA;
    cluster.setTopicConfig("compression.type", codec);
    cluster.writeAndCommit(createBatch(0, 0, "old").putInt(RecordBatch.LEADER_EPOCH_INDEX, 0));
    ByteBuffer retry = createBatch(0, 1, "old").putInt(RecordBatch.LEADER_EPOCH_INDEX, 0);
    assertThat(cluster.writeAndCommit(retry)).isZero();
  }

  /** It reuses the sequence of a failed batch, and has the same batch header as Sarama. */
  @Test
  void refusesAnotherFirstBatchOfKafkaPython() {
    cluster.writeAndCommit(createBatch(0, 0, "old").putInt(RecordBatch.LEADER_EPOCH_INDEX, 0));
    assertThat(produce(createBatch(0, 1, "new").putInt(RecordBatch.LEADER_EPOCH_INDEX, 0)))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  // Expected to fail: journal/bugs/transactions/T-037-kafkajs-reused-sequence.md
  @Test
  void storesANewSendOfKafkajsThatEqualsAFailedOne() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "open"));
    long laterOffset = cluster.writeAndCommit("closed");

    long offset = cluster.writeAndCommit(createBatch(0, 6_000, "open"));

    assertThatThrownBy(() -> assertThat(offset).isGreaterThan(laterOffset))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void storesOtherRecordsOfKafkajsThatReuseItsLastSequence() throws IOException {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 1, "unanswered"));
    cluster.electLeader(2, 1, 2, 3);
    cluster.getBroker(2).client = ClientProfile.KAFKAJS;
    assertThat(cluster.writeAndCommit(createBatch(1, 2, "other"))).isEqualTo(2);
    assertThat(cluster.writeAndCommit(createBatch(1, 3, "other"))).as("its retry").isEqualTo(2);
    assertThat(produce(createBatch(1, 1, "delayed or new")))
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    cluster.writeAndCommit(createBatch(2, 4, "next"));
    assertThat(cluster.getBroker(3).readLog())
        .containsExactly("first", "unanswered", "other", "next");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSequenceOfKafkajsAfterTheTruncationOfItsReuse(boolean sendsRetry)
      throws IOException {
    ScriptedBroker first = cluster.getBroker(1);
    first.client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 1, "unanswered"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    first.isIsolated = true;
    var _ = first.produce(-1, createBatch(1, 2, "truncated"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(3);
    cluster.electLeader(2, 2, 3);
    first.isIsolated = false;
    cluster.electLeaderOnceInSync(1);

    if (sendsRetry) {
      assertThat(cluster.writeAndCommit(createBatch(1, 3, "unanswered"))).isOne();
    }
    cluster.writeAndCommit(createBatch(2, 4, "next"));
    assertThat(first.readLog()).containsExactly("first", "unanswered", "next");
  }

  /** Sarama can number two batches alike when its epoch changes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesOtherRecordsOfSaramaWithACachedSequence(int sequence) {
    cluster.getBroker(1).client = ClientProfile.SARAMA;
    cluster.writeAndCommit(createBatch(0, 0, "old"));
    cluster.writeAndCommit(createBatch(1, 0, "old"));
    assertThat(produce(createBatch(sequence, 1, "new")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(createBatch(sequence, 1, "old"))).isEqualTo(sequence);
  }

  /** kafka-python gives the sequence of a failed batch to the next one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOtherRecordsWithTheSequenceOfAFailedBatch(boolean isDeleted) {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 1, "failed"));
    if (isDeleted) {
      deleteRecordsAndReelect(2);
    }
    assertThat(produce(createBatch(1, 2, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(createBatch(1, 1, "failed"))).isOne();
  }

  @Test
  void confirmsNoInvalidRecordsWithTheSequenceOfAFailedBatch() {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "failed"));
    cluster.setTopicConfig("max.message.bytes", "1");
    assertThat(produce(createBatch(1, 0, "new"))).isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    assertThat(cluster.writeAndCommit(createBatch(1, 0, "failed"))).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, producer",
    "NONE, zstd",
    "GZIP, producer",
    "SNAPPY, producer",
    "LZ4, uncompressed",
    "ZSTD, snappy"
  })
  void refusesLargeInvalidRecordsWithTheSequenceOfAFailedBatch(
      Compression compression, String topicCodec) {
    Function<String, ByteBuffer> batches =
        suffix ->
            RecordBatch.wrap(createBatch(1, 0, "v".repeat(1 << 20) + suffix))
                .recompress(compression, Integer.MAX_VALUE)
                .toBuffer();
    cluster.setTopicConfig("max.message.bytes", "10000000");
    cluster.setTopicConfig("compression.type", topicCodec);
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(batches.apply("failed"));
    cluster.setTopicConfig("max.message.bytes", "1");

    for (String suffix : List.of("new", "FAILED", "failed".repeat(100_000))) {
      assertThat(produce(batches.apply(suffix))).isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    }
    ByteBuffer truncated = batches.apply("failed");
    truncated.limit(truncated.limit() - 20);
    truncated.putInt(RecordBatch.LENGTH_INDEX, truncated.limit() - RecordBatch.PREFIX_BYTES);
    assertThat(produce(truncated)).isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    assertThat(cluster.writeAndCommit(batches.apply("failed"))).isOne();
  }

  /** Stock's compaction adds a delete horizon to a batch with a tombstone. */
  @Test
  void refusesInvalidRecordsWithTheSequenceOfABatchThatHasADeleteHorizon() {
    short deleteHorizonFlag = 0x40;
    RecordBatch stored =
        RecordBatch.wrap(
            createBatch(1, 0, "failed").putShort(RecordBatch.ATTRIBUTES_INDEX, deleteHorizonFlag));
    // This also updates the checksum.
    stored.setMaxTimestamp(Batches.TIMESTAMP, false);
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(stored.toBuffer());
    cluster.setTopicConfig("max.message.bytes", "1");

    assertThat(produce(createBatch(1, 0, "new"))).isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    assertThat(cluster.writeAndCommit(createBatch(1, 0, "failed"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsTheRetryOfADeletedBatchWithARenewedTimestamp(boolean keepsLeaderEpoch) {
    writeThreeBatches(/* produceVersion= */ 9);
    if (keepsLeaderEpoch) {
      deleteRecords(3);
    } else {
      deleteRecordsAndReelect(3);
    }
    assertThat(cluster.writeAndCommit(createBatch(1, 1, "old"))).isOne();
    assertThat(cluster.writeAndCommit(createBatch(1, 2, "old"))).isOne();
    assertThat(cluster.writeAndCommit(createBatch(3, 3, "next"))).isEqualTo(3);
  }

  /** franz-go fails all of its batches in flight, and reuses the sequence of the first. */
  @ParameterizedTest
  @CsvSource({"9, 1, new", "9, 2, next", "12, 1, new", "12, 2, next"})
  void refusesOtherRecordsWithTheSequenceOfAnEarlierDeletedBatch(
      int version, long secondTimestampOffsetMs, String secondValue) {
    writeAndDeleteThreeBatches(version);
    assertThat(produce(createBatch(1, 1, "new"))).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createBatch(1, secondTimestampOffsetMs, secondValue)))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @CsvSource({"9, 0", "9, 2", "12, 0", "12, 2"})
  void refusesRecordsThatAnApplicationResendsWithTheFirstOrLastSequence(int version, int sequence) {
    writeAndDeleteThreeBatches(version);
    for (int timestampOffsetMs = 1; timestampOffsetMs <= 2; timestampOffsetMs++) {
      assertThat(produce(createBatch(sequence, timestampOffsetMs, "new")))
          .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
  }

  @Test
  void confirmsTheRetryOfSaramaWithOtherHeaders() {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "old"));
    assertThat(produce(addHeader(createBatch(1, 1, "old"))))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);

    cluster.getBroker(1).client = ClientProfile.SARAMA;
    assertThat(cluster.writeAndCommit(addHeader(createBatch(1, 1, "old")))).isOne();
    assertThat(produce(addHeader(createBatch(1, 1, "new"))))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void confirmsTheRetryOfADeletedBatchOfSarama() {
    cluster.getBroker(1).client = ClientProfile.SARAMA;
    cluster.writeAndCommit(createBatch(0, 0, "unanswered"));
    deleteRecords(1);
    assertThat(cluster.writeAndCommit(createBatch(0, 1, "unanswered"))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "false, 4", "true, 0", "true, 1", "true, 4"})
  void refusesOtherRecordsWithTheSequenceAndTimestampOfADeletedBatch(
      boolean isSarama, int sequence) {
    cluster.getBroker(1).client = isSarama ? ClientProfile.SARAMA : ClientProfile.DEFAULT;
    for (int index = 0; index < 5; index++) {
      cluster.writeAndCommit(createBatch(index, 0, "old" + index));
    }
    deleteRecords(5);
    for (int attempt = 0; attempt < 6; attempt++) {
      assertThat(cluster.writeAndCommit(createBatch(sequence, 0, "old" + sequence)))
          .isEqualTo(sequence);
      assertThat(produce(createBatch(sequence, 0, "new")))
          .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void comparesADeletedBatchInAnyCompression(Compression compression) {
    String prefix = "v".repeat(300_000);
    Function<String, ByteBuffer> batches =
        value ->
            RecordBatch.wrap(createBatch(1, 0, value))
                .recompress(compression, Integer.MAX_VALUE)
                .toBuffer();
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, prefix + "a" + prefix));
    deleteRecords(2);
    assertThat(produce(batches.apply(prefix + "b" + prefix)))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.writeAndCommit(batches.apply(prefix + "a" + prefix))).isOne();
  }

  @Test
  void ignoresOnlyTheHeadersOfSaramaInADeletedBatch() {
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 0, "old"));
    deleteRecords(2);
    assertThat(produce(addHeader(createBatch(1, 0, "old"))))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    cluster.getBroker(1).client = ClientProfile.SARAMA;
    assertThat(cluster.writeAndCommit(addHeader(createBatch(1, 1, "old")))).isOne();
  }

  /** A new send of the same record equals a retry, and would not be readable at that offset. */
  @Test
  void refusesEqualRecordsOfKafkajsWithTheSequenceOfADeletedBatch() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 1, "same"));
    deleteRecords(2);
    assertThat(produce(createBatch(1, 2, "same"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.writeAndCommit(createBatch(1, 3, "next"))).isEqualTo(2);
  }

  @Test
  void storesOtherRecordsOfKafkajsAfterARefusalOfTheirSequence() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "unanswered"));
    deleteRecords(1);
    assertThat(produce(createBatch(0, 2, "unanswered"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(produce(createBatch(0, 3, "unanswered"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(produce(createBatch(0, 1, "delayed"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.writeAndCommit(createBatch(0, 4, "other"))).isOne();

    deleteRecords(2);
    assertThat(produce(createBatch(0, 5, "other")))
        .as("its retry")
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void ignoresTheChecksumOfATruncatedBatch() {
    ScriptedBroker first = cluster.getBroker(1);
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    first.isIsolated = true;
    var _ = first.produce(-1, createBatch(1, 0, "truncated"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(2, 2, 3);
    cluster.writeAndCommit(createBatch(1, 0, "unanswered"));
    first.isIsolated = false;
    cluster.electLeaderOnceInSync(1);
    deleteRecords(2);
    assertThat(cluster.writeAndCommit(createBatch(1, 0, "unanswered"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesOtherRecordsAfterTheRefusedRetryOfABatchThatStockDeleted(boolean isKafkajs)
      throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.writeAndCommit(createBatch(0, 0, "unanswered"));
    deleteRecords(1);
    var described = new DescribeProducersResponse.Producer(7, 0, 0, Batches.TIMESTAMP, -1, -1);
    cluster.registerAsStock(1);
    cluster.registerAsStock(2);
    third.setStockDescription(described);
    third.isIsolated = false;
    cluster.electLeaderOnceInSync(3);
    third.client = isKafkajs ? ClientProfile.KAFKAJS : ClientProfile.DEFAULT;

    assertThat(produce(createBatch(0, 0, "unanswered"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(produce(createBatch(0, 0, "unanswered"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.writeAndCommit(createBatch(0, 1, "other"))).isOne();
    assertThat(cluster.writeAndCommit(createBatch(0, 1, "other"))).as("its retry").isOne();
    cluster.writeAndCommit(createBatch(1, 2, "next"));
    assertThat(third.readLog()).containsExactly("other", "next");
  }

  @Test
  void storesOtherRecordsOfKafkajsWithTheSequenceOfADeletedBatch() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "first"));
    cluster.writeAndCommit(createBatch(1, 1, "unanswered"));
    cluster.getBroker(1).getReplica(0).deleteRecords(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(produce(createBatch(1, 0, "delayed"))).isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.writeAndCommit(createBatch(1, 2, "other"))).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void comparesLargeBatchesOfKafkajs(Compression compression) {
    cluster.setTopicConfig("max.message.bytes", "10000000");
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    String prefix = "v".repeat(compression == Compression.NONE ? 20_000 : 5 << 20);
    IntFunction<ByteBuffer> batches =
        index ->
            RecordBatch.wrap(createBatch(0, index, prefix + index / 2))
                .recompress(compression, Integer.MAX_VALUE)
                .toBuffer();
    cluster.writeAndCommit(batches.apply(0));
    assertThat(cluster.writeAndCommit(batches.apply(1))).as("its retry").isZero();
    assertThat(cluster.writeAndCommit(batches.apply(2))).as("other records").isOne();
  }

  /** Sarama can pass for kafkajs, and rebuilds its batches for a retry. */
  @Test
  void refusesARetryWithFurtherRecords() {
    cluster.getBroker(1).client = ClientProfile.KAFKAJS;
    cluster.writeAndCommit(createBatch(0, 0, "unanswered"));
    ByteBuffer retry =
        new RecordBatchBuilder()
            .setProducer(7, (short) 0, 0)
            .append(Batches.TIMESTAMP + 1, null, UTF_8.encode("unanswered"))
            .append(Batches.TIMESTAMP + 1, null, UTF_8.encode("next"))
            .build(0, -1);
    assertThat(produce(retry)).isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  private void convertLeaderFromStock() throws IOException {
    ScriptedBroker first = cluster.getBroker(1);
    StockFiles.stopAsStock(first);
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1);
    cluster.electLeaderOnceInSync(1);
  }

  private void writeBatches() {
    for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
      cluster.writeAndCommit(createBatch(sequence, 0, "old"));
    }
  }

  private void writeAndDeleteThreeBatches(int produceVersion) {
    writeThreeBatches(produceVersion);
    deleteRecordsAndReelect(3);
  }

  private void writeThreeBatches(int produceVersion) {
    cluster.getBroker(1).produceVersion = produceVersion;
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(createBatch(sequence, 0, "old"));
    }
  }

  /** Returns {@code batch}, which has one short record, with a header in that record. */
  private static ByteBuffer addHeader(ByteBuffer batch) {
    // As varints: one header, with a key of length 1 and a null value.
    byte[] headers = {2, 2, 'h', 1};
    int addedBytes = headers.length - 1;
    ByteBuffer bytes =
        ByteBuffer.allocate(batch.remaining() + addedBytes)
            .put(batch.slice(0, batch.remaining() - 1))
            .put(headers)
            .flip();
    bytes.put(
        RecordBatch.HEADER_BYTES, (byte) (bytes.get(RecordBatch.HEADER_BYTES) + 2 * addedBytes));
    bytes.putInt(RecordBatch.LENGTH_INDEX, bytes.getInt(RecordBatch.LENGTH_INDEX) + addedBytes);
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate().position(RecordBatch.ATTRIBUTES_INDEX));
    return bytes.putInt(RecordBatch.CHECKSUM_INDEX, (int) checksum.getValue());
  }

  private void deleteRecords(long offset) {
    cluster.getBroker(1).getReplica(0).deleteRecords(offset);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }

  private void deleteRecordsAndReelect(long offset) {
    deleteRecords(offset);
    cluster.electLeader(1, 1, 2, 3);
  }

  private ErrorCode produce(ByteBuffer batch) {
    return cluster.awaitError(
        cluster.getBroker(cluster.getPartition().leader()).produce(-1, batch));
  }

  private static ByteBuffer createKeyedBatch(int sequence, String value) {
    return new RecordBatchBuilder()
        .setProducer(7, (short) 0, sequence)
        .append(Batches.TIMESTAMP, UTF_8.encode("key"), UTF_8.encode(value))
        .build(0, -1);
  }

  private static ByteBuffer createBatch(int sequence, long timestampOffsetMs, String value) {
    return new RecordBatchBuilder()
        .setProducer(7, (short) 0, sequence)
        .append(Batches.TIMESTAMP + timestampOffsetMs, null, UTF_8.encode(value))
        .build(0, -1);
  }
}
