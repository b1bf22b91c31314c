package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static io.towline.simulator.dataplane.Batches.createIdempotentBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionReplica;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceTest {
  private final ScriptedCluster cluster;
  private final ScriptedBroker first;

  ProduceTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(1);
    first = cluster.getBroker(1);
  }

  // Jepsen, Redpanda 21.10.1 and Bufstream 0.1.0
  @Test
  void retryGetsItsOriginalOffsetFromTheNextLeader() throws IOException {
    for (int sequence = 0; sequence < 5; sequence++) {
      cluster.writeAndCommit(createIdempotentBatch(0, sequence, "v" + sequence));
    }
    first.losePower();
    cluster.electLeader(2, 2, 3);
    for (int sequence = 0; sequence < 6; sequence++) {
      assertThat(cluster.writeAndCommit(createIdempotentBatch(0, sequence, "v" + sequence)))
          .isEqualTo(sequence);
    }
    assertThat(cluster.getBroker(3).readLog()).hasSize(6);
  }

  @Test
  void remembersProducersAcrossACheckpointAndARestart() throws IOException {
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"));
    first.getReplica(0).getStore().checkpoint();
    cluster.writeAndCommit(createIdempotentBatch(0, 1, "b"));
    first.losePower();
    cluster.electLeader(-1, 1, 2, 3);
    cluster.start(1);
    cluster.electLeader(1, 1, 2, 3);
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"))).isZero();
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 1, "b"))).isEqualTo(1);
    assertThat(first.readLog()).containsExactly("a", "b");
  }

  @Test
  void appendsARetryWhoseFirstAttemptWasTruncated() throws IOException {
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"));
    first.isIsolated = true;
    var lost = first.produce(-1, createIdempotentBatch(0, 1, "b"));
    cluster.electLeader(2, 2, 3);
    cluster.writeAndCommit("other");
    first.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.electLeader(1, 1, 2, 3);

    assertThat(cluster.awaitError(lost)).isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 1, "b"))).isEqualTo(2);
    assertThat(first.readLog()).containsExactly("a", "other", "b");
  }

  @Test
  void recognizesARetryThatFiveLaterBatchesHaveOvertaken() throws IOException {
    cluster.electLeader(1, 1, 2, 3);
    assertDeferred(createIdempotentBatch(0, 2, "v2"));
    for (int sequence = 2; sequence < 12; sequence++) {
      cluster.writeAndCommit(createIdempotentBatch(0, sequence, "v" + sequence));
    }
    for (int sequence = 2; sequence < 7; sequence++) {
      assertThat(produce(createIdempotentBatch(0, sequence, "v" + sequence)))
          .isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    }
    assertThat(produce(createIdempotentBatch(0, 1, "never written")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(first.readLog()).hasSize(10);
  }

  @ParameterizedTest(name = "after it had {0} batches")
  @ValueSource(ints = {0, 3})
  void replicaThatFetchedACompactedLogRecognizesEveryRetry(int replicatedCount) throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    int batchCount = 20;
    for (int sequence = 0; sequence < batchCount; sequence++) {
      if (sequence == replicatedCount) {
        cluster.getBroker(3).isIsolated = true;
        cluster.electLeader(1, 1, 2);
        cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
      }
      cluster.writeAndCommit(createKeyedBatch(sequence));
    }
    PartitionReplica leader = cluster.getBroker(1).getReplica(0);
    leader.getLog().roll();
    leader.getStore().compact(Batches.TIMESTAMP + Duration.ofDays(30).toMillis());
    cluster.getBroker(3).isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    cluster.electLeader(3, 1, 2, 3);

    ScriptedBroker third = cluster.getBroker(3);
    assertThat(third.readLog()).doesNotContain("value-4");
    for (int sequence = 0; sequence < batchCount - 5; sequence++) {
      assertThat(cluster.awaitError(third.produce(-1, createKeyedBatch(sequence))))
          .isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    }
    for (int sequence = batchCount - 5; sequence <= batchCount; sequence++) {
      assertThat(cluster.writeAndCommit(createKeyedBatch(sequence))).isEqualTo(sequence);
    }
  }

  @Test
  void takesNoSequenceInAGapForWrittenUnlessCompactionSaysSo() {
    cluster.writeAndCommit(createKeyedBatch(0));
    cluster.getBroker(1).getReplica(0).expireProducers(Long.MAX_VALUE);
    cluster.electLeader(1, 1, 2, 3);
    assertDeferred(createKeyedBatch(2));
    cluster.writeAndCommit(createKeyedBatch(2));
    cluster.electLeader(2, 1, 2, 3);
    assertThat(cluster.awaitError(cluster.getBroker(2).produce(-1, createKeyedBatch(1))))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void takesNoneOfTenTruncatedBatchesForADuplicate() throws IOException {
    for (int sequence = 0; sequence < 8; sequence++) {
      cluster.writeAndCommit(createIdempotentBatch(0, sequence, "v" + sequence));
    }
    first.isIsolated = true;
    for (int sequence = 8; sequence < 18; sequence++) {
      assertThat(first.produce(-1, createIdempotentBatch(0, sequence, "v" + sequence))).isNotDone();
    }
    cluster.electLeader(2, 2, 3);
    first.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.electLeader(1, 1, 2, 3);

    assertThat(produce(createIdempotentBatch(0, 13, "v13")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createIdempotentBatch(0, 0, "v0")))
        .isEqualTo(ErrorCode.DUPLICATE_SEQUENCE_NUMBER);
    for (int sequence = 8; sequence < 18; sequence++) {
      assertThat(cluster.writeAndCommit(createIdempotentBatch(0, sequence, "v" + sequence)))
          .isEqualTo(sequence);
    }
  }

  @Test
  void retryWaitsUntilTheFirstAttemptIsReplicated() {
    cluster.getBroker(3).isDiskStalled = true;
    var attempt = first.produce(-1, createIdempotentBatch(0, 0, "a"));
    var retry = first.produce(-1, createIdempotentBatch(0, 0, "a"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(retry).isNotDone();
    cluster.getBroker(3).isDiskStalled = false;
    assertThat(cluster.awaitResponse(retry)).isEqualTo(cluster.awaitResponse(attempt));
  }

  @Test
  void refusesGapsAndOldEpochsAndWrapsSequences() {
    cluster.electLeader(1, 1, 2, 3);
    assertDeferred(createIdempotentBatch(1, Integer.MAX_VALUE, "a", "b"));
    cluster.writeAndCommit(createIdempotentBatch(1, Integer.MAX_VALUE, "a", "b"));
    assertThat(produce(createIdempotentBatch(1, 2, "gap")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createIdempotentBatch(0, 1, "old")))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    assertThat(produce(createIdempotentBatch(2, 1, "new")))
        .isEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produce(createIdempotentBatch(1, 1, "c"))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void secondBatchDoesNotOvertakeAFirstThatArrivedBeforeTheElection() {
    ScriptedBroker second = cluster.getBroker(2);
    ProduceResponse.Partition refused =
        cluster.awaitResponse(second.produce(-1, createIdempotentBatch(0, 0, "a")));
    assertThat(refused.currentLeader()).isEqualTo(new ProduceResponse.CurrentLeader(1, 0));
    cluster.electLeader(2, 1, 2, 3);
    assertThat(cluster.awaitError(second.produce(-1, createIdempotentBatch(0, 1, "b"))))
        .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"))).isZero();
  }

  @Test
  void laterBatchesDoNotOvertakeAFirstThatWaitsOnTheFormerLeader() throws IOException {
    first.isIsolated = true;
    first.isMetadataDelayed = true;
    assertThat(first.produce(-1, createIdempotentBatch(0, 0, "v0"))).isNotDone();
    cluster.electLeader(2, 2, 3);
    ScriptedBroker second = cluster.getBroker(2);
    for (int sequence = 1; sequence < 3; sequence++) {
      assertThat(
              cluster.awaitError(
                  second.produce(-1, createIdempotentBatch(0, sequence, "v" + sequence))))
          .isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    }
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(createIdempotentBatch(0, sequence, "v" + sequence));
    }
    assertThat(second.readLog()).containsExactly("v0", "v1", "v2");
  }

  @ParameterizedTest
  @CsvSource({"48, 0, 1, 1", "0, -48, 25, 1", "0, 0, 25, 0"})
  void expiresAProducerOnlyByAllClocks(
      int stepHours, int controllerErrorHours, int idleHours, int expectedProducerCount) {
    ScriptedBroker leader = cluster.getBroker(1);
    ManualScheduler scheduler = leader.getScheduler();
    leader.controllerClockMs =
        () -> scheduler.getWallClockMs() + TimeUnit.HOURS.toMillis(controllerErrorHours);
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"));
    scheduler.clockStepMs = TimeUnit.HOURS.toMillis(stepHours);
    scheduler.skipTime(TimeUnit.HOURS.toMillis(idleHours));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(leader.getReplica(0).describeProducers()).hasSize(expectedProducerCount);
  }

  @Test
  void expiredProducerContinuesAlthoughItsFirstBatchWasOnceRefused() {
    cluster.electLeader(1, 1);
    assertThat(produce(createIdempotentBatch(0, 0, "a"))).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
    cluster.writeAndCommit(createIdempotentBatch(0, 0, "a"));
    first.getReplica(0).expireProducers(Long.MAX_VALUE);
    assertThat(cluster.writeAndCommit(createIdempotentBatch(0, 1, "b"))).isOne();
  }

  @Test
  void expectsAnElectionOnAFollowerButNotOnALeaderOrAFormerLeader() {
    assertThat(first.getReplica(0).mayBeElected()).isFalse();
    cluster.getBroker(2).isMetadataDelayed = true;
    cluster.electLeader(2, 1, 2, 3);
    assertThat(first.getReplica(0).mayBeElected()).isFalse();
    assertThat(cluster.getBroker(2).getReplica(0).mayBeElected()).isTrue();
  }

  @Test
  void acksOneWaitsForTheLeadersDiskAlone() {
    cluster.getBroker(2).isDiskStalled = true;
    first.isDiskStalled = true;
    var result = first.produce(1, createBatch("a"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(result).isNotDone();
    first.isDiskStalled = false;
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void refusesInvalidBatchesAndStoresNone() throws IOException {
    ByteBuffer corrupt = createBatch("a");
    corrupt.put(corrupt.limit() - 2, (byte) 'b');
    ByteBuffer two = ByteBuffer.allocate(1000).put(createBatch("a")).put(createBatch("b")).flip();
    ByteBuffer future =
        new RecordBatchBuilder()
            .append(Batches.TIMESTAMP + Duration.ofHours(2).toMillis(), null, null)
            .build(0, -1);

    assertThat(produce(corrupt)).isEqualTo(ErrorCode.CORRUPT_MESSAGE);
    assertThat(produce(two)).isEqualTo(ErrorCode.INVALID_RECORD);
    assertThat(produce(future)).isEqualTo(ErrorCode.INVALID_TIMESTAMP);
    assertThat(produce(Batches.build(new RecordBatchBuilder().setControl(true), "a")))
        .isEqualTo(ErrorCode.INVALID_RECORD);
    assertThat(produce(createBatch("x".repeat(2 << 20)))).isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    assertThat(cluster.awaitError(first.produce(2, createBatch("a"))))
        .isEqualTo(ErrorCode.INVALID_REQUIRED_ACKS);
    assertThat(cluster.awaitError(first.produce(1, -1, createBatch("a"))))
        .isEqualTo(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    cluster.setTopicConfig("max.decompressed.message.bytes", "1000");
    assertThat(
            produce(
                Batches.build(
                    new RecordBatchBuilder().setCompression(Compression.GZIP),
                    "x".repeat(100_000))))
        .isEqualTo(ErrorCode.MESSAGE_TOO_LARGE);
    cluster.setTopicConfig("cleanup.policy", "compact");
    assertThat(cluster.awaitResponse(first.produce(-1, createBatch("a", "b"))).recordErrors())
        .hasSize(2);
    assertThat(first.readLog()).isEmpty();
  }

  @Test
  void appliesTheTopicsCodecAndTimestampType() {
    cluster.setTopicConfig("compression.type", "gzip");
    cluster.setTopicConfig("message.timestamp.type", "LogAppendTime");
    long appendTimeMs = first.getScheduler().getWallClockMs();
    assertThat(cluster.awaitResponse(first.produce(-1, createBatch("a"))).logAppendTimeMs())
        .isEqualTo(appendTimeMs);

    RecordBatch stored =
        RecordBatch.wrap(requireNonNull(cluster.fetchAsConsumer(1, 0).records()).toBuffer());
    assertThat(stored.isValid()).isTrue();
    assertThat(stored.compression()).isEqualTo(Compression.GZIP);
    assertThat(stored.maxTimestamp()).isEqualTo(appendTimeMs);
  }

  /** Sends the first attempt of an unknown producer's batch whose sequence is not 0. */
  private void assertDeferred(ByteBuffer batch) {
    assertThat(produce(batch)).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
  }

  private ErrorCode produce(ByteBuffer batch) {
    return cluster.awaitError(first.produce(-1, batch));
  }

  /** Batch 8 has a key of its own, and all others share one. */
  private static ByteBuffer createKeyedBatch(int sequence) {
    return Batches.createKeyedBatch(
        sequence == 8 ? "own" : "shared", sequence, "value-" + sequence);
  }
}
