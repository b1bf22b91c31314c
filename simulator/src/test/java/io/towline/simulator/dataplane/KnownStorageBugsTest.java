package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.ConfigResource;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStorageBugsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  KnownStorageBugsTest() throws IOException {}

  // journal/bugs/migration/M-008-slow-copy-from-stock.md
  @Test
  void copyFromAStockLeaderEndsAlthoughItOutlastsTheTombstones() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("delete.retention.ms", "1000");
    List<String> keys = List.of("a", "b", "c", "d", "d");
    for (int sequence = 0; sequence < keys.size(); sequence++) {
      cluster.writeAndCommit(
          Batches.createKeyedBatch(keys.get(sequence), sequence, "v".repeat(2_000)));
    }
    registerFirstAsStock();
    first.compactLog(Duration.ofDays(2));
    throttleThird();
    third.isIsolated = false;
    cluster.runFor(60_000);

    assertThatThrownBy(() -> assertThat(cluster.getPartition().isr()).contains(3))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/migration/M-008-slow-copy-from-stock.md
  @Test
  void copyThatStartsDuringAPassOfStocksCleanerKeepsAKeyDeleted() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("delete.retention.ms", "60000");
    String deletedValue = "d".repeat(20_000);
    writeRecord("deleted", deletedValue);
    writeRecord("deleted", null);
    writeRecord("later", "v");
    registerFirstAsStock();
    OverriddenState.of(first.getReplica(0).getLog()).hideFollowers();
    throttleThird();
    third.isIsolated = false;
    cluster.runFor(5_000);
    assertThat(third.readLog()).containsExactly(deletedValue);
    // The first pass began 55 s before the copy, and stock counts the tombstone's age from then.
    first.compactLog(Duration.ofDays(2));
    first.compactLog(Duration.ofDays(2).plusSeconds(61));
    assertThat(first.readLog()).containsExactly("v");
    cluster.setTopicConfig("follower.replication.throttled.replicas", "");
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    List<String> values = third.readLog();
    assertThat(values).contains("v");

    assertThatThrownBy(() -> assertThat(values).doesNotContain(deletedValue))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-031-false-stray-at-a-filler.md
  @Test
  void followerThatHasADeletedKeyInAGapThatStockHasCompactedKeepsNoStray() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    cluster.setTopicConfig("cleanup.policy", "compact");
    PartitionLog log = first.getReplica(0).getLog();
    writeRecord("kept", "v");
    log.roll();
    writeRecord("key", "compacted");
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeRecord("key", null);
    log.roll();
    writeRecord("later", "latest");
    StockFiles.stopAsStock(first);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      first.disk.delete(StockFiles.getPath(log.getDirectory(), 1, suffix));
    }
    first.disk.replace(
        first.paths.getFirst().resolve("cleaner-offset-checkpoint"),
        "0\n1\n%s 0 4\n".formatted(ScriptedCluster.TOPIC).getBytes(UTF_8));
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1, 2);
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(third.readLog()).containsExactly("v", "latest");
    List<Path> paths = third.disk.list(third.paths.getFirst());

    assertThatThrownBy(() -> assertThat(paths).noneMatch(DirectoryNames::isStray))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/migration/M-030-new-copy-refuses-retry.md
  @Test
  void newCopyOfALogThatStockHasCompactedConfirmsARetry() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.getBroker(2).isIsolated = true;
    cluster.electLeader(1, 1, 3);
    // Stock keeps no empty batches for retries.
    OverriddenState.of(first.getReplica(0).getLog()).hideProducers();
    for (int sequence = 0; sequence < 4; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v"));
    }
    first.compactLog(Duration.ofDays(2));
    cluster.registerAsStock(1);
    cluster.registerAsStock(3);
    cluster.getBroker(2).isIsolated = false;
    cluster.electLeaderOnceInSync(2);
    ErrorCode error =
        cluster.awaitError(
            cluster.getBroker(2).produce(-1, Batches.createKeyedBatch("key", 2, "v")));

    assertThatThrownBy(() -> assertThat(error).isNotEqualTo(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/migration/M-033-retry-after-copy-from-stock.md
  @Test
  void newCopyOfALogThatStockHasTrimmedConfirmsARetry() {
    ScriptedBroker third = cluster.getBroker(3);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.writeAndCommit(Batches.createKeyedBatch("key", 0, "v"));
    first.getReplica(0).deleteRecords(1);
    // Stock sends no producer state with OFFSET_OUT_OF_RANGE, and can deny DescribeProducers.
    cluster.registerAsStock(1);
    cluster.registerAsStock(2);
    third.setStockDescription();
    third.isIsolated = false;
    cluster.electLeaderOnceInSync(3);
    long offset = cluster.writeAndCommit(Batches.createKeyedBatch("key", 0, "v"));

    assertThatThrownBy(() -> assertThat(offset).isZero()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-043-stock-leader-lacks-first-segment.md
  @Test
  void followerKeepsAFirstSegmentThatItsStockLeaderHasLost() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    cluster.writeAndCommit("lost");
    cluster.writeAndCommit("later");
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    registerFirstAsStock();
    // Stock starts its log at the first segment that it finds.
    first.getReplica(0).getLog().deletePrefix(1);
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    boolean hasCopy =
        third.readLog().contains("lost")
            || third.disk.list(third.paths.getFirst()).stream().anyMatch(DirectoryNames::isStray);

    assertThatThrownBy(() -> assertThat(hasCopy).isTrue()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-043-stock-leader-lacks-first-segment.md
  @Test
  void followerKeepsNoStrayOfRecordsThatWereDeletedUnderAnEarlierPolicy() throws IOException {
    ScriptedBroker third = cluster.getBroker(3);
    cluster.writeAndCommit("deleted");
    cluster.writeAndCommit("later");
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    first.getReplica(0).getLog().deletePrefix(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.setTopicConfig("cleanup.policy", "compact");
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(third.getReplica(0).getLog().getStartOffset()).isEqualTo(1);
    List<Path> paths = third.disk.list(third.paths.getFirst());

    assertThatThrownBy(() -> assertThat(paths).noneMatch(DirectoryNames::isStray))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-044-marker-in-first-filler.md
  @Test
  void servesTheLaterOfTwoLostMarkersToAFollowerThatEndsBetweenThem() throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    PartitionLog log = first.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "first");
    transactions.writeRecord(2, 0, 0, "second");
    log.roll();
    transactions.commitTransaction(2, 0);
    long followerEndOffset = log.getEndOffset();
    transactions.commitTransaction(1, 0);
    List<Long> producerIds = listMarkersAfterSegmentLoss(followerEndOffset);
    assertThat(producerIds).isNotEmpty();

    assertThatThrownBy(() -> assertThat(producerIds).contains(1L))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/storage/D-044-marker-in-first-filler.md
  @Test
  void servesTheMarkerOfATransactionThatStartedInALostSegment() throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    cluster.writeAndCommit(Batches.createBatch("a", "b"));
    first.getReplica(0).getLog().roll();
    long followerEndOffset = transactions.writeRecord(1, 0, 0, "aborted") + 1;
    transactions.abortTransaction(1, 0);
    List<Long> producerIds = listMarkersAfterSegmentLoss(followerEndOffset);

    assertThatThrownBy(() -> assertThat(producerIds).contains(1L))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/other/U-002-damaged-offset-in-gap.md
  @Test
  void conversionDetectsABaseOffsetThatMovedWithinAGap() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    for (String key : List.of("b", "b", "a", "b", "b")) {
      cluster.writeAndCommit(
          new RecordBatchBuilder()
              .append(Batches.TIMESTAMP, UTF_8.encode(key), UTF_8.encode(key))
              .build(0, -1));
    }
    first.compactLog(Duration.ofDays(2));
    Path segment = StockFiles.getPath(first.getReplica(0).getLog().getDirectory(), 0, ".log");
    StockFiles.stopAsStock(first);
    cluster.electLeader(2, 2, 3);
    byte[] content = first.disk.readAll(segment);
    RecordBatch damaged = RecordBatch.split(ByteBuffer.wrap(content)).get(1);
    assertThat(damaged.baseOffset()).isEqualTo(2);
    damaged.setBaseOffset(3);
    first.disk.replace(segment, content);
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);
    List<String> values = Batches.readValues(cluster.fetchAsConsumer(1, 3));

    assertThatThrownBy(() -> assertThat(values).doesNotContain("a"))
        .isInstanceOf(AssertionError.class);
  }

  /**
   * Loses the segment at offset 2, and returns the producer ids of the markers that a follower
   * gets.
   */
  private List<Long> listMarkersAfterSegmentLoss(long followerEndOffset) throws IOException {
    cluster.allowUncleanElections();
    PartitionLog log = first.getReplica(0).getLog();
    log.roll();
    cluster.writeAndCommit("later");
    first.shutDown();
    first.disk.delete(StockFiles.getPath(log.getDirectory(), 2, ".log"));
    cluster.start(1);
    cluster.electLeader(1, 1);
    // Under a stock or 0.2.0 leader with this log, a stock follower continues at its end offset.
    return RecordBatch.split(
            first.getReplica(0).getLog().read(followerEndOffset, Long.MAX_VALUE, 1 << 20, true))
        .stream()
        .filter(RecordBatch::isControl)
        .map(RecordBatch::producerId)
        .toList();
  }

  private void registerFirstAsStock() {
    // A stock leader has an incarnation id without Towline's mark.
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setBrokerEpoch(1)
            .setFenced(false)
            .build());
  }

  private void throttleThird() {
    cluster.setTopicConfig("follower.replication.throttled.replicas", "*");
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "3", "follower.replication.throttled.rate", "1000"));
  }

  private void writeRecord(String key, @Nullable String value) {
    cluster.writeAndCommit(
        new RecordBatchBuilder()
            .append(
                Batches.TIMESTAMP, UTF_8.encode(key), value == null ? null : UTF_8.encode(value))
            .build(0, -1));
  }
}
