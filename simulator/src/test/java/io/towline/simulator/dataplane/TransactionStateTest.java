package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.ScriptedTransactions.COORDINATOR_EPOCH;
import static io.towline.simulator.dataplane.ScriptedTransactions.createBatch;
import static io.towline.simulator.dataplane.ScriptedTransactions.createMarker;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A partition's transactions through restarts, truncation, moves, eviction, retention and
 * compaction.
 */
class TransactionStateTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker first = cluster.getBroker(1);
  private final ScriptedBroker second = cluster.getBroker(2);

  TransactionStateTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"follower", "replay", "snapshot", "new replica", "move"})
  void servesTheSameTransactionsFromEachReplica(String stateSource) throws IOException {
    writeUntilStateIsDue();
    transactions.writeRecord(1, 0, 0, "aborted");
    transactions.writeRecord(2, 0, 0, "committed");
    transactions.abortTransaction(1, 1);
    transactions.commitTransaction(2, 0);
    long openOffset = transactions.writeRecord(3, 0, 0, "open");
    electSecond(stateSource);

    assertThat(transactions.readCommitted(1)).containsExactly("committed");
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isEqualTo(openOffset);
    assertThat(cluster.awaitError(second.produce(-1, createBatch(1, 0, 1, "fenced"))))
        .isEqualTo(ErrorCode.INVALID_PRODUCER_EPOCH);
    assertThat(transactions.writeMarker(createMarker(2, 0, false, COORDINATOR_EPOCH - 1, 0)))
        .isEqualTo(ErrorCode.TRANSACTION_COORDINATOR_FENCED);
    assertThat(transactions.writeRecord(3, 0, 0, "open")).isEqualTo(openOffset);
    transactions.commitTransaction(3, 0);
    assertThat(transactions.readCommitted(1)).containsExactly("committed", "open");
  }

  @Test
  void rebuildsTheTransactionsThatAReleasedSnapshotLacks() throws IOException {
    writeUntilStateIsDue();
    transactions.writeRecord(1, 0, 0, "aborted");
    transactions.abortTransaction(1, 0);
    cluster.writeAndCommit("plain");
    transactions.writeRecord(2, 0, 0, "open");
    PartitionLog log = second.getReplica(0).getLog();
    // This is what release 0.1.0 saves once the producers have expired.
    OverriddenState.of(log).saveEmptySnapshots();
    electSecond("snapshot");
    assertThat(transactions.readCommitted(1)).containsExactly("plain");
    assertThat(second.getReplica(0).describeProducers())
        .map(DescribeProducersResponse.Producer::currentTxnStartOffset)
        .containsExactly(4L);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void reopensATransactionWhoseMarkerIsTruncated(boolean isElectionUnclean, boolean restarts)
      throws IOException {
    writeUntilStateIsDue();
    transactions.writeRecord(2, 0, 0, "aborted");
    transactions.abortTransaction(2, 0);
    long openOffset = transactions.writeRecord(1, 0, 0, "a");
    second.isIsolated = true;
    if (isElectionUnclean) {
      cluster.electLeader(1, 1, 3);
    }
    var marker = transactions.sendMarker(createMarker(1, 1, false, COORDINATOR_EPOCH, 2));
    var next = first.produce(-1, createBatch(1, 1, 0, "truncated"));
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(marker.isDone() && next.isDone()).isEqualTo(isElectionUnclean);
    if (restarts) {
      first.getReplica(0).getStore().checkpoint();
      first.disk.killProcess();
    }
    second.isIsolated = false;
    cluster.electLeader(2, 2);
    if (restarts) {
      cluster.start(1);
    }
    cluster.electLeaderOnceInSync(1);

    assertThat(first.getReplica(0).getLog().getEndOffset()).isEqualTo(openOffset + 1);
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isEqualTo(openOffset);
    assertThat(transactions.writeMarker(createMarker(1, 1, true, COORDINATOR_EPOCH, 2)))
        .isEqualTo(ErrorCode.NONE);
    assertThat(transactions.readCommitted(1)).containsExactly("a");
  }

  @Test
  void neitherEvictsNorExpiresAnOpenTransaction() {
    transactions.writeRecord(0, 0, 0, "open");
    for (int producerId = 1; producerId < 200; producerId++) {
      transactions.writeRecord(producerId, 0, 0, "other");
      transactions.commitTransaction(producerId, 0);
    }
    assertThat(first.getReplica(0).describeProducers()).hasSizeLessThan(150);
    first.getReplica(0).expireProducers(Long.MAX_VALUE);
    assertThat(transactions.writeRecord(0, 0, 0, "open")).isZero();
    assertThat(transactions.readCommitted(0)).isEmpty();
  }

  @Test
  void acceptsTheNextTransactionOfAnEvictedProducerOnlyInItsOwnEpoch() {
    for (int producerId = 0; producerId < 500; producerId++) {
      transactions.writeRecord(producerId, 0, 0, "first");
      transactions.commitTransaction(producerId, 0);
    }
    first.getReplica(0).deleteRecords(-1);
    cluster.runFor(1_000);

    assertThat(cluster.awaitError(first.produce(0, -1, createBatch(0, 0, 0, "first"), 11)))
        .isEqualTo(ErrorCode.UNKNOWN_SERVER_ERROR);
    assertThat(cluster.awaitError(first.produce(0, -1, createBatch(0, 1, 0, "next"), 12)))
        .isEqualTo(ErrorCode.NONE);
  }

  /** T-1162. Only such a range has its transaction's outcome if the later segment is lost. */
  @Test
  void refusesNewTransactionsWhileAbortedOnesAcrossSegmentsFillTheMemory() {
    int sequence = abortUntilRefused(first.getReplica(0).getLog()::roll);
    assertThat(first.getDirectories().getProducerPool().getUsedBytes())
        .isGreaterThan(ScriptedBroker.PRODUCER_POOL_BYTES / 2);
    assertThat(transactions.readCommitted(0)).isEmpty();
    first.getReplica(0).deleteRecords(-1);
    cluster.runFor(1_000);
    transactions.writeRecord(1, 0, sequence, "a");
  }

  // Expected to fail: journal/bugs/transactions/T-1162-aborts-across-segments.md
  @Test
  void acceptsNewTransactionsAfterManyAbortsAcrossSegments() {
    transactions.setVerificationResult(ErrorCode.NONE);
    ErrorCode error = ErrorCode.NONE;
    for (int sequence = 0; sequence < ScriptedBroker.PRODUCER_POOL_BYTES / 24; sequence++) {
      error = cluster.awaitError(first.produce(0, -1, createBatch(1, 0, sequence, "a"), 11));
      if (error != ErrorCode.NONE) {
        // The retry follows an opportunity for eviction.
        cluster.runFor(5_000);
        error = cluster.awaitError(first.produce(0, -1, createBatch(1, 0, sequence, "a"), 11));
      }
      if (error != ErrorCode.NONE) {
        break;
      }
      first.getReplica(0).getLog().roll();
      transactions.abortTransaction(1, 0);
    }
    ErrorCode lastError = error;

    assertThat(lastError).isIn(ErrorCode.NONE, ErrorCode.NOT_ENOUGH_REPLICAS);
    assertThatThrownBy(() -> assertThat(lastError).isEqualTo(ErrorCode.NONE))
        .isInstanceOf(AssertionError.class);
  }

  /** T-1082. Two producers overlap, and abort twice as often as the whole pool could hold. */
  @ParameterizedTest
  @ValueSource(strings = {"follower", "replay", "snapshot", "new replica", "move"})
  void evictsAbortedTransactionsAndFindsThemInTheLogAgain(String stateSource) throws IOException {
    writeUntilStateIsDue();
    var random = new SplittableRandom(1);
    var expectedValues = new ArrayList<String>();
    for (int sequence = 0; sequence < ScriptedBroker.PRODUCER_POOL_BYTES / 16; sequence++) {
      for (int producerId = 1; producerId <= 2; producerId++) {
        transactions.writeRecord(producerId, 0, sequence, producerId + "-" + sequence);
      }
      for (int producerId = 1; producerId <= 2; producerId++) {
        if (random.nextInt(4) == 0) {
          transactions.commitTransaction(producerId, 0);
          expectedValues.add(producerId + "-" + sequence);
        } else {
          transactions.abortTransaction(producerId, 0);
        }
      }
      if (sequence % 50 == 0) {
        cluster.runFor(1_000);
      }
      if (sequence % 400 == 399) {
        assertThat(transactions.readCommitted(1)).isEqualTo(expectedValues);
        cluster.runFor(1_000);
      }
    }
    cluster.runFor(1_000);
    assertThat(first.getDirectories().getProducerPool().getUsedBytes())
        .isLessThan(ScriptedBroker.PRODUCER_POOL_BYTES * 3 / 4);
    electSecond(stateSource);

    // Each round has four offsets, and its second record is inside the first one's transaction.
    int middleSequence = ScriptedBroker.PRODUCER_POOL_BYTES / 64;
    assertThat(transactions.readCommitted(2 + 4L * middleSequence))
        .isEqualTo(
            expectedValues.stream()
                .filter(value -> Integer.parseInt(value.substring(2)) >= middleSequence)
                .filter(value -> !value.equals("1-" + middleSequence))
                .toList());
    assertThat(transactions.readCommitted(1)).isEqualTo(expectedValues);
  }

  /** T-1160. Producer 1's transactions span 100 of the others, which abort a committed key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactsEvictedAbortsInPassesWithinTheMemoryLimit(boolean isCompactedFromStart)
      throws IOException {
    cluster.setTopicConfig("cleanup.policy", isCompactedFromStart ? "compact" : "delete");
    transactions.setVerificationResult(ErrorCode.NONE);
    var expectedValues = new ArrayList<String>();
    for (int sequence = 0; sequence < ScriptedBroker.PRODUCER_POOL_BYTES / 16; sequence++) {
      if (sequence % 100 == 0) {
        transactions.writeRecord(1, 0, sequence / 100, "a-aborted");
      }
      boolean isCommit = sequence % 40 == 0;
      String value = (char) ('A' + sequence / 40) + (isCommit ? "-committed" : "-aborted");
      assertThat(cluster.awaitError(first.produce(0, -1, createBatch(2, 0, sequence, value), 11)))
          .isEqualTo(ErrorCode.NONE);
      if (isCommit) {
        transactions.commitTransaction(2, 0);
        expectedValues.add(value);
      } else {
        transactions.abortTransaction(2, 0);
      }
      if (sequence % 100 == 99) {
        transactions.abortTransaction(1, 0);
        cluster.runFor(1_000);
      }
    }
    transactions.abortTransaction(1, 0);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);

    PartitionLog log = first.getReplica(0).getLog();
    for (int passCount = 0; log.getCompaction().cleanOffset() < log.getEndOffset(); passCount++) {
      assertThat(passCount).isLessThan(100);
      first.compactLog(Duration.ofDays(2 + 2L * passCount));
      assertThat(log.getStateProvider().getTransactionOutcomes().aborted().estimateBytes())
          .isLessThan(ScriptedBroker.PRODUCER_POOL_BYTES * 3 / 4);
      if (passCount % 10 == 9) {
        assertThat(transactions.readCommitted(0)).isEqualTo(expectedValues);
      }
      cluster.runFor(1_000);
    }

    assertThat(first.readLog()).noneMatch(value -> value.endsWith("-aborted"));
    assertThat(transactions.readCommitted(0)).isEqualTo(expectedValues);
    assertThat(first.getDirectories().getProducerPool().getUsedBytes())
        .isLessThan(ScriptedBroker.PRODUCER_POOL_BYTES * 3 / 4);
  }

  @Test
  void evictsNoAbortedTransactionDuringARewrite() throws InterruptedException {
    PartitionLog log = first.getReplica(0).getLog();
    Thread.ofPlatform().start(log.getRewrites().getLock()::lock).join();
    abortUntilRefused(() -> {});
    cluster.runFor(5_000);

    assertThat(log.getStateProvider().getTransactionOutcomes().aborted().isUnverified(0)).isFalse();
  }

  @Test
  void retainsAndCompactsNothingFromTheLastStableOffsetOn() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact,delete");
    transactions.writeRecord(1, 0, 0, "a1");
    transactions.commitTransaction(1, 0);
    first.getReplica(0).getLog().roll();
    long openOffset = transactions.writeRecord(2, 0, 0, "a2");
    first.compactLog(Duration.ofDays(2));
    assertThat(transactions.readCommitted(0)).containsExactly("a1");
    first.getReplica(0).getStore().applyRetention(Long.MAX_VALUE);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(first.getReplica(0).getLog().getStartOffset()).isEqualTo(openOffset);
  }

  @ParameterizedTest
  @ValueSource(strings = {"follower", "replay", "outdated snapshot", "new replica"})
  void compactsAbortedRecordsAndLaterTheirMarkers(String stateSource) throws IOException {
    writeUntilStateIsDue();
    cluster.setTopicConfig("cleanup.policy", "compact");
    transactions.writeRecord(1, 0, 0, "a1");
    transactions.commitTransaction(1, 1);
    transactions.writeRecord(1, 1, 0, "a2");
    transactions.abortTransaction(1, 2);
    transactions.writeRecord(1, 2, 0, "b1");
    if (stateSource.equals("outdated snapshot")) {
      second.getReplica(0).getStore().checkpoint();
    }
    transactions.commitTransaction(1, 3);
    transactions.writeRecord(2, 0, 0, "b2");
    transactions.commitTransaction(2, 1);
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    for (ScriptedBroker broker : List.of(first, second)) {
      broker.getReplica(0).expireProducers(Long.MAX_VALUE);
      broker.compactLog(Duration.ofDays(2));
      assertThat(listMarkerOffsets(broker)).containsExactly(2L, 4L, 6L, 8L);
      assertThat(broker.readLog()).contains("a1", "b2").doesNotContain("a2", "b1");
      broker.compactLog(Duration.ofDays(4));
      assertThat(listMarkerOffsets(broker)).containsExactly(2L, 8L);
      assertThat(
              broker
                  .getReplica(0)
                  .getLog()
                  .getStateProvider()
                  .getTransactionOutcomes()
                  .aborted()
                  .isEmpty())
          .isTrue();
    }
    electSecond(stateSource);
    assertThat(transactions.readCommitted(0)).containsExactly("a1", "b2");
    transactions.writeRecord(1, 3, 0, "c1");
    transactions.commitTransaction(1, 4);
    assertThat(transactions.readCommitted(0)).containsExactly("a1", "b2", "c1");
  }

  /** Returns the sequence of the refused batch. */
  private int abortUntilRefused(Runnable beforeMarker) {
    transactions.setVerificationResult(ErrorCode.NONE);
    int sequence = 0;
    while (cluster.awaitError(first.produce(0, -1, createBatch(1, 0, sequence, "a"), 11))
        == ErrorCode.NONE) {
      beforeMarker.run();
      transactions.abortTransaction(1, 0);
      sequence++;
      assertThat(sequence).isLessThan(ScriptedBroker.PRODUCER_POOL_BYTES / 24);
    }
    return sequence;
  }

  private void writeUntilStateIsDue() {
    var result =
        first.produce(
            -1,
            new RecordBatchBuilder()
                .append(
                    Batches.TIMESTAMP,
                    StandardCharsets.UTF_8.encode("a"),
                    StandardCharsets.UTF_8.encode("x".repeat(130 << 10)))
                .build(0, -1));
    assertThat(cluster.awaitError(result)).isEqualTo(ErrorCode.NONE);
  }

  private void electSecond(String stateSource) throws IOException {
    if (stateSource.equals("move")) {
      var topics =
          List.of(new AlterReplicaLogDirsRequest.Topic(ScriptedCluster.TOPIC, new int[] {0}));
      second
          .getPlane()
          .createLogDirsHandler()
          .alterReplicaLogDirs(
              new AlterReplicaLogDirsRequest(
                  List.of(
                      new AlterReplicaLogDirsRequest.Directory(
                          second.paths.get(1).toString(), topics))),
              ScriptedBroker.CALLER);
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);
      assertThat(second.getReplica(0).getStore().getDirectory()).isEqualTo(second.paths.get(1));
    } else if (!stateSource.equals("follower")) {
      if (stateSource.equals("snapshot")) {
        second.getReplica(0).getStore().checkpoint();
      }
      if (stateSource.endsWith("snapshot")) {
        assertThat(
                second.disk.exists(
                    second.getReplica(0).getLog().getDirectory().resolve("towline-state")))
            .isTrue();
        second.disk.killProcess();
      } else {
        second.losePower();
      }
      cluster.restartSecondBroker(/* erasesDisk= */ stateSource.equals("new replica"));
    }
    cluster.electLeaderOnceInSync(2);
  }

  private static List<Long> listMarkerOffsets(ScriptedBroker broker) throws IOException {
    var batches = new ArrayList<RecordBatch>();
    broker.getReplica(0).getLog().forEachBatch(0, bytes -> batches.add(RecordBatch.wrap(bytes)));
    return batches.stream().filter(RecordBatch::isControl).map(RecordBatch::baseOffset).toList();
  }
}
