package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.RemoteCopy;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is deleted while broker 3 lacks the end of the log. */
class TombstoneReplicationTest {
  private static final String LARGE_VALUE = "v".repeat(20_000);

  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker third = cluster.getBroker(3);

  TombstoneReplicationTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
    cluster.setTopicConfig("cleanup.policy", "compact");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsAKeyDeletedIfAReplicaWasOfflineUntilItsTombstoneExpired(boolean sharesBatch)
      throws IOException {
    writeBatch("deleted=1", "kept=1");
    third.losePower();
    cluster.electLeader(1, 1, 2);
    if (sharesBatch) {
      writeBatch("deleted", "later=1");
    } else {
      writeBatch("deleted");
      writeBatch("later=1");
    }
    expireTombstones(1);
    assertThat(readKeys(1)).containsExactly("kept", "later");
    cluster.start(3);
    waitUntilInSync();
    assertThat(readKeys(3)).containsExactly("kept", "later");
  }

  @Test
  void compactsNothingWhileRetentionIsPaused() throws IOException {
    String key = BrokerConfigs.RETENTION_PAUSED;
    cluster.applyRecord(new ConfigRecord(ConfigResource.BROKER, "", key, "true"));
    writeBatch("a=1", "a=2");
    waitUntilInSync();
    expireTombstones(1);
    assertThat(readKeys(1)).containsExactly("a", "a");

    cluster.applyRecord(new ConfigRecord(ConfigResource.BROKER, "", key, null));
    expireTombstones(1);
    assertThat(readKeys(1)).containsExactly("a");
  }

  @Test
  void keepsAKeyDeletedIfAReplicaIsRestoredFromBeforeItsTombstone() throws IOException {
    writeBatch("deleted=1", "kept=1");
    MemoryDisk.Backup backup = third.disk.createBackup(third.paths.getFirst());
    writeBatch("deleted");
    writeBatch("later=1");
    expireTombstones(1);
    third.losePower();
    cluster.electLeader(1, 1, 2);
    third.disk.restore(backup);
    cluster.start(3);
    waitUntilInSync();
    assertThat(readKeys(3)).containsExactly("kept", "later");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsAKeyDeletedIfItsTombstoneExpiresDuringASlowCopy(int leaderId) throws IOException {
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatch("deleted=" + LARGE_VALUE);
    writeBatch("kept=" + LARGE_VALUE);
    writeBatch("deleted");
    cluster.setTopicConfig("follower.replication.throttled.replicas", "*");
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "3", "follower.replication.throttled.rate", "1000"));
    third.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(readKeys(3)).containsExactly("deleted");

    expireTombstones(leaderId);
    if (leaderId != 1) {
      cluster.electLeader(leaderId, 1, 2);
    }
    cluster.setTopicConfig("follower.replication.throttled.replicas", "");
    waitUntilInSync();
    // A tombstone does not expire while it is the last record.
    writeBatch("kept=" + LARGE_VALUE.repeat(2));
    waitUntilInSync();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      expireTombstones(brokerId);
      assertThat(readKeys(brokerId)).containsExactly("kept");
    }
  }

  @Test
  void keepsAKeyDeletedIfTheLeaderRepairsItsTombstoneDuringACopy() throws IOException {
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    ScriptedBroker first = cluster.getBroker(1);
    PartitionLog log = first.getReplica(0).getLog();
    writeBatch("deleted=" + LARGE_VALUE);
    log.roll();
    writeBatch("kept=" + LARGE_VALUE);
    log.roll();
    writeBatch("deleted");
    long tombstoneEndPosition = log.getSegments().getLast().getSizeBytes();
    writeBatch("later=1");
    throttleThird();
    third.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(readKeys(3)).containsExactly("deleted");
    expireTombstones(2);
    log.flushSegments();
    log.shrinkCache(0);
    first.disk.flipBit(
        StockFiles.getPath(log.getDirectory(), 2, ".log"), 8 * tombstoneEndPosition - 1);
    assertThatThrownBy(() -> readKeys(1)).isInstanceOf(IOException.class);
    PartitionLog peer = cluster.getBroker(2).getReplica(0).getLog();
    LogStore store = first.getReplica(0).getStore();
    RemoteCopy copy =
        offset -> {
          if (log.getSegments().getImportedCompactionCount() > 0) {
            // The follower fetches between the replacements of the segments.
            cluster.setTopicConfig("follower.replication.throttled.replicas", "");
            cluster.runFor(ScriptedCluster.MAX_LAG_MS);
          }
          return peer.read(offset, Long.MAX_VALUE, 0, true);
        };
    store.setCopyFinder(_ -> List.of(new ReliableCopy(copy)));
    store.repairSegments();
    waitUntilInSync();

    assertThat(readKeys(1)).containsExactly("kept", "later");
    assertThat(readKeys(3)).containsExactly("kept", "later");
    assertThat(listStrays()).hasSize(1);
  }

  @Test
  void keepsAKeyDeletedIfItsTombstoneExpiresDuringAMoveBetweenDirectories() throws IOException {
    writeBatch("deleted=" + LARGE_VALUE);
    writeBatch("kept=" + LARGE_VALUE);
    writeBatch("deleted");
    writeBatch("later=1");
    third.getReplica(0).getLog().shrinkCache(0);
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "3", "replica.alter.log.dirs.io.max.bytes.per.second", "10000"));
    third.startMove(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    expireTombstones(3);
    cluster.runFor(10_000);
    assertThat(cluster.getPartition().getDirectory(3)).isEqualTo(third.getDirectoryId(1));
    expireTombstones(3);
    assertThat(readKeys(3)).containsExactly("kept", "later");
  }

  @Test
  void copiesFromALeaderWhoseCrashHasSetTheHighWatermarkBelowAGap() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "2");
    cluster.setTopicConfig("segment.bytes", "1048576");
    third.losePower();
    cluster.electLeader(1, 1, 2);
    for (String key : List.of("a", "a", "b", "b", "c", "c")) {
      writeBatch(key + "=" + "v".repeat(400_000));
    }
    expireTombstones(1);
    cluster.getBroker(1).losePower();
    cluster.getBroker(2).losePower();
    cluster.start(1);
    cluster.electLeader(1, 1);
    assertThat(cluster.getBroker(1).getReplica(0).getLog().getHighWatermark()).isZero();
    cluster.start(3);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactlyInAnyOrder(1, 3);
    assertThat(readKeys(3)).containsExactly("a", "b", "c");
  }

  @Test
  void restartsACopyFromAStockLeaderThatOutlastsTheTombstones() throws IOException {
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    cluster.setTopicConfig("delete.retention.ms", "1000");
    writeBatch("deleted=" + LARGE_VALUE);
    writeBatch("kept=" + LARGE_VALUE);
    writeBatch("deleted");
    writeBatch("later=1");
    // A stock leader has an incarnation id without Towline's mark, and ignores its followers in
    // compaction.
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setBrokerEpoch(1)
            .setFenced(false)
            .build());
    OverriddenState.of(cluster.getBroker(1).getReplica(0).getLog()).hideFollowers();
    cluster.setTopicConfig("follower.replication.throttled.replicas", "*");
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "3", "follower.replication.throttled.rate", "1000"));
    third.isIsolated = false;
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(readKeys(3)).containsExactly("deleted");

    expireTombstones(1);
    cluster.setTopicConfig("follower.replication.throttled.replicas", "");
    waitUntilInSync();
    assertThat(readKeys(3)).containsExactly("kept", "later");
  }

  @Test
  void keepsAKeyDeletedIfAFollowerCopiesAgainDuringAMove() throws IOException {
    writeBatch("deleted=" + LARGE_VALUE);
    writeBatch("kept=" + LARGE_VALUE);
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "3", "replica.alter.log.dirs.io.max.bytes.per.second", "4000"));
    cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    third.startMove(1);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatch("deleted");
    writeBatch("later=1");
    expireTombstones(1);
    third.isIsolated = false;
    cluster.runFor(30_000);
    assertThat(cluster.getPartition().getDirectory(3)).isEqualTo(third.getDirectoryId(1));
    assertThat(readKeys(3)).containsExactly("kept", "later");
  }

  @Test
  void keepsADiscardedLogAsAStrayUntilTheNewCopyHasItsOffsets() throws IOException {
    restartCopyUnderThrottle();
    assertThat(readKeys(3)).containsExactly("first");
    assertThat(listStrays())
        .singleElement()
        .satisfies(stray ->
            assertThat(third.disk.readAll(StockFiles.getPath(stray, 0, ".log")))
                .hasSizeGreaterThan(3 * LARGE_VALUE.length()));

    cluster.setTopicConfig("follower.replication.throttled.replicas", "");
    waitUntilInSync();
    third.getReplica(0).getStore().removeDeletedFiles();

    assertThat(third.disk.list(third.paths.getFirst()))
        .noneMatch(path -> path.toString().contains(ScriptedCluster.TOPIC + "-0."));
  }

  // Expected to fail: journal/bugs/storage/D-031-false-stray-at-a-filler.md
  @Test
  void keepsNoStrayForAValueWhoseTombstoneATowlineLeaderHasExpired() throws IOException {
    writeBatch("kept=1");
    writeBatch("deleted=1");
    disconnectThird();
    writeBatch("deleted");
    writeBatch("later=1");
    expireTombstones(1);
    third.isIsolated = false;
    waitUntilInSync();
    assertThat(readKeys(3)).containsExactly("kept", "later");
    List<Path> strays = listStrays();

    assertThatThrownBy(() -> assertThat(strays).isEmpty()).isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deletion", "reassignment", "move"})
  void removesADiscardedLogAfterAChangeDuringTheNewCopy(String change) throws IOException {
    restartCopyUnderThrottle();
    LogStore store = third.getReplica(0).getStore();
    assertThat(listStrays()).hasSize(1);
    switch (change) {
      case "deletion" -> cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
      case "reassignment" ->
          cluster.applyRecord(
              cluster
                  .buildChange()
                  .setReplicas(new int[] {1, 2})
                  .setDirectories(cluster.getPartition().directories().subList(0, 2))
                  .build());
      default -> {
        third.startMove(1);
        cluster.runFor(ScriptedCluster.EXCHANGE_MS);
        assertThat(third.getReplica(0).getStore()).isNotEqualTo(store);
        assertThat(listStrays()).hasSize(1);
        cluster.setTopicConfig("follower.replication.throttled.replicas", "");
      }
    }
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(listStrays()).isEmpty();
  }

  @Test
  void keepsADiscardedLogIfTheNextLeaderLacksItsRecords() throws IOException {
    restartCopyUnderThrottle();
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.getBroker(1).losePower();
    cluster.getBroker(2).losePower();
    cluster.electLeader(3, 3);
    for (int count = 0; count < 5; count++) {
      writeBatch("other=1");
    }
    cluster.getBroker(2).disk.erase(cluster.getBroker(2).paths.getFirst());
    cluster.start(2);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    cluster.electLeader(2, 2, 3);
    writeBatch("other=2");

    assertThat(listStrays()).hasSize(1);
  }

  @Test
  void keepsItsLogUntilTheVolumeHasSpaceForAStray() throws IOException {
    for (int count = 0; count < 10; count++) {
      writeBatch(count + "=" + LARGE_VALUE.repeat(10));
    }
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatch("0");
    writeBatch("later=1");
    expireTombstones(1);
    third.getReplica(0).getStore().checkpoint();
    long usedBytes = Long.MAX_VALUE - third.disk.getUsableBytes(third.paths.getFirst());
    third.disk.setCapacityBytes(usedBytes + 1_500_000);
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(readKeys(3)).hasSize(10).doesNotContain("later");
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    // The stray of 2 MB takes more than half of this.
    third.disk.setCapacityBytes(usedBytes + 3_500_000);
    for (int count = 0; count < 40; count++) {
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);
      third.getReplica(0).getStore().checkSpace();
    }
    waitUntilInSync();

    assertThat(readKeys(3)).hasSize(10).doesNotContain("0");
  }

  @Test
  void keepsADiscardedLogIfItsLeaderHasCompactedSinceItLostASegment() throws IOException {
    cluster.allowUncleanElections();
    ScriptedBroker first = cluster.getBroker(1);
    PartitionLog log = first.getReplica(0).getLog();
    for (String key : List.of("kept", "lost", "deleted")) {
      log.roll();
      writeBatch(key + "=1");
    }
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.getBroker(2).losePower();
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.electLeader(1, 1);
    writeBatch("deleted");
    writeBatch("later=1");
    first.shutDown();
    first.disk.delete(StockFiles.getPath(log.getDirectory(), 1, ".log"));
    cluster.start(1);
    cluster.electLeader(1, 1);
    expireTombstones(1);
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(readKeys(3)).containsExactly("kept", "later");
    assertThat(listStrays()).hasSize(1);
  }

  @Test
  void keepsAPartialCopyOfAnotherHistoryBeforeItCopiesAgain() throws IOException {
    restartCopyUnderThrottle();
    ScriptedBroker second = cluster.getBroker(2);
    cluster.setTopicConfig("min.insync.replicas", "1");
    cluster.getBroker(1).losePower();
    second.losePower();
    cluster.electLeader(3, 3);
    writeBatch("other=1");
    second.disk.erase(second.paths.getFirst());
    cluster.start(2);
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    third.isIsolated = true;
    cluster.electLeader(2, 2);
    writeBatch("later=1");
    writeBatch("later=2");
    expireTombstones(2);
    third.isIsolated = false;
    // The leader refuses the first fetch while it verifies its log, and the throttle delays the
    // next.
    for (int step = 0; step < 1_000 && listStrays().size() < 2; step++) {
      cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    }

    assertThat(readKeys(3)).containsExactly("first", "other");
    assertThat(listStrays()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "key=1, key=2, 0",
    "key=1, key, 0",
    "key=1, other=2, 1",
    "kept, other=2, 1",
    "key, other=2, 0"
  })
  void keepsADiscardedLogOnlyIfAGapOfItsStockLeaderLosesARecord(
      String missingRecord, String laterRecord, int expectedStrayCount) throws IOException {
    writeBatch("kept=1");
    writeBatch(missingRecord);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatch("unreplicated=1");
    writeBatch(laterRecord);
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setBrokerEpoch(1)
            .setFenced(false)
            .build());
    // Stock serves a log without the segment of offsets 1 and 2 as if it were compacted.
    third.responseEditor =
        response ->
            new FetchResponseBuilder.Partition(response)
                .setRecords(
                    Records.concatenate(
                        RecordBatch.split(
                                requireNonNullElse(response.records(), Records.EMPTY).toBuffer())
                            .stream()
                            .filter(batch -> batch.baseOffset() == 0 || batch.baseOffset() > 2)
                            .map(RecordBatch::toBuffer)
                            .toList()))
                .build();
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);

    assertThat(readKeys(3)).containsExactly("kept", laterRecord.split("=", 2)[0]);
    assertThat(listStrays()).hasSize(expectedStrayCount);
  }

  @Test
  void keepsADiscardedLogIfItsLeaderHasCompactedAGapInWhichStockLostARecord() throws IOException {
    ScriptedBroker first = cluster.getBroker(1);
    PartitionLog log = first.getReplica(0).getLog();
    writeBatch("kept=1");
    log.roll();
    writeBatch("lost=1");
    log.roll();
    disconnectThird();
    writeBatch("later=1");
    writeBatch("later=2");
    StockFiles.stopAsStock(first);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      first.disk.delete(StockFiles.getPath(log.getDirectory(), 1, suffix));
    }
    first.disk.replace(
        first.paths.getFirst().resolve("cleaner-offset-checkpoint"),
        "0\n1\n%s 0 4\n".formatted(ScriptedCluster.TOPIC).getBytes(StandardCharsets.UTF_8));
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1, 2);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    first.compactLog(Duration.ofDays(2));
    third.isIsolated = false;
    waitUntilInSync();

    assertThat(readKeys(3)).containsExactly("kept", "later");
    assertThat(listStrays()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNoStrayForATransactionThatEndedDuringTheOutage(boolean isCommitted) throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    writeBatch("k=1");
    transactions.writeRecord(1, 0, 0, "k2");
    disconnectThird();
    if (isCommitted) {
      transactions.commitTransaction(1, 0);
    } else {
      transactions.abortTransaction(1, 0);
    }
    writeBatch("later=1");
    writeBatch("later=2");
    cluster.getBroker(1).compactLog(Duration.ofDays(2));
    third.isIsolated = false;
    waitUntilInSync();

    assertThat(readKeys(3)).filteredOn("k"::equals).hasSize(1);
    assertThat(listStrays()).isEmpty();
  }

  @Test
  void keepsADiscardedLogIfOnlyAnOpenTransactionFollowsALostRecord() throws IOException {
    writeBatch("kept=1");
    writeBatch("k=lost");
    new ScriptedTransactions(cluster).writeRecord(1, 0, 0, "k2");
    disconnectThird();
    writeBatch("unreplicated=1");
    writeBatch("later=1");
    third.responseEditor =
        response ->
            new FetchResponseBuilder.Partition(response)
                .setRecords(
                    Records.concatenate(
                        RecordBatch.split(
                                requireNonNullElse(response.records(), Records.EMPTY).toBuffer())
                            .stream()
                            .filter(batch -> batch.baseOffset() % 2 == 0)
                            .map(RecordBatch::toBuffer)
                            .toList()))
                .build();
    third.isIsolated = false;
    waitUntilInSync();

    assertThat(third.readLog()).doesNotContain("lost");
    assertThat(listStrays()).hasSize(1);
  }

  @Test
  void keepsNoStrayIfAnElectionRestartsACopyThatHasPassedTheDiscardedLog() throws IOException {
    writeBatch("key=1");
    disconnectThird();
    writeBatch("other=1");
    writeBatch("large=" + LARGE_VALUE);
    writeBatch("gap=1");
    writeBatch("gap=" + LARGE_VALUE);
    writeBatch("other=2");
    writeBatch("key=2");
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    cluster.getBroker(1).compactLog(Duration.ofDays(2));
    cluster.getBroker(2).compactLog(Duration.ofDays(2));
    throttleThird();
    third.isIsolated = false;
    for (int step = 0; step < 200 && !readKeys(3).contains("large"); step++) {
      cluster.runFor(ScriptedCluster.FETCH_TIMEOUT_MS);
    }
    assertThat(readKeys(3)).containsExactly("large");
    cluster.electLeader(2, 1, 2);
    cluster.setTopicConfig("follower.replication.throttled.replicas", "");
    waitUntilInSync();

    assertThat(readKeys(3)).containsExactly("large", "gap", "other", "key");
    assertThat(listStrays()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNoStrayForAGapThatStockHasCompacted(boolean endsInGap) throws IOException {
    ScriptedBroker first = cluster.getBroker(1);
    PartitionLog log = first.getReplica(0).getLog();
    writeBatch("kept=1");
    log.roll();
    if (endsInGap) {
      writeBatch("key=replicated");
    }
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatch("key=compacted");
    log.roll();
    writeBatch("key=latest");
    StockFiles.stopAsStock(first);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      first.disk.delete(StockFiles.getPath(log.getDirectory(), 1, suffix));
    }
    first.disk.replace(
        first.paths.getFirst().resolve("cleaner-offset-checkpoint"),
        "0\n1\n%s 0 %d\n"
            .formatted(ScriptedCluster.TOPIC, endsInGap ? 4 : 3)
            .getBytes(StandardCharsets.UTF_8));
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1, 2);
    third.isIsolated = false;
    waitUntilInSync();

    assertThat(third.readLog()).containsExactly("1", "latest");
    assertThat(listStrays()).isEmpty();
  }

  /** Stock starts its log at the first segment that it finds. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsAStrayIfItsLeaderStartsLaterWithoutDeletions(long startOffset) throws IOException {
    writeBatch("lost=1");
    writeBatch("second=1");
    disconnectThird();
    writeBatch("third=1");
    writeBatch("later=1");
    cluster.getBroker(1).getReplica(0).getLog().deletePrefix(startOffset);
    third.isIsolated = false;
    waitUntilInSync();

    assertThat(readKeys(3)).doesNotContain("lost").endsWith("later");
    assertThat(listStrays())
        .singleElement()
        .satisfies(stray ->
            assertThat(third.disk.readAll(StockFiles.getPath(stray, 0, ".log")))
                .asString(StandardCharsets.ISO_8859_1)
                .contains("lost"));
  }

  @Test
  void avoidsAFullCopyAfterAShortOutage() throws IOException {
    writeBatch("key=1");
    third.losePower();
    cluster.electLeader(1, 1, 2);
    writeBatch("key=2");
    writeBatch("key=3");
    cluster.getBroker(1).compactLog(Duration.ofMinutes(10));
    cluster.start(3);
    waitUntilInSync();
    assertThat(third.readLog()).containsExactly("1", "2", "3");
    cluster.getBroker(1).compactLog(Duration.ofMinutes(11));
    assertThat(cluster.getBroker(1).readLog()).containsExactly("3");
  }

  private void restartCopyUnderThrottle() throws IOException {
    for (String key : List.of("first", "second", "deleted")) {
      writeBatch(key + "=" + LARGE_VALUE);
    }
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
    writeBatch("deleted=2");
    writeBatch("deleted");
    writeBatch("later=1");
    cluster.getBroker(1).compactLog(Duration.ofDays(2));
    throttleThird();
    third.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
  }

  private void disconnectThird() {
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    third.isIsolated = true;
    cluster.electLeader(1, 1, 2);
  }

  private void throttleThird() {
    cluster.setTopicConfig("follower.replication.throttled.replicas", "*");
    cluster.applyRecord(
        new ConfigRecord(
            ConfigResource.BROKER, "3", "follower.replication.throttled.rate", "1000"));
  }

  private List<Path> listStrays() throws IOException {
    return third.disk.list(third.paths.getFirst()).stream()
        .filter(DirectoryNames::isStray)
        .toList();
  }

  /** A record without {@code =} is a tombstone. */
  private void writeBatch(String... records) {
    var builder = new RecordBatchBuilder();
    for (String record : records) {
      String[] parts = record.split("=", 2);
      builder.append(
          Batches.TIMESTAMP,
          StandardCharsets.UTF_8.encode(parts[0]),
          parts.length == 1 ? null : StandardCharsets.UTF_8.encode(parts[1]));
    }
    cluster.writeAndCommit(builder.build(0, -1));
  }

  private void waitUntilInSync() {
    cluster.runFor(2 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).hasSize(3);
  }

  private void expireTombstones(int brokerId) throws IOException {
    cluster.getBroker(brokerId).compactLog(Duration.ofDays(2));
    cluster.getBroker(brokerId).compactLog(Duration.ofDays(4));
  }

  private List<String> readKeys(int brokerId) throws IOException {
    var keys = new ArrayList<String>();
    PartitionLog log = cluster.getBroker(brokerId).getReplica(0).getLog();
    log.forEachBatch(
        0,
        batch -> {
          for (RecordCursor record = RecordBatch.wrap(batch).openCursor(); record.next(); ) {
            keys.add(StandardCharsets.UTF_8.decode(record.key()).toString());
          }
        });
    return keys;
  }
}
