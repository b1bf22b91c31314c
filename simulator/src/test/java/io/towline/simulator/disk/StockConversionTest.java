package io.towline.simulator.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.producer.DeletedProducers;
import io.towline.config.Config;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.stock.RollbackMerge;
import io.towline.storage.stock.StockDirectory;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Converts stock directories in states that a real broker reaches only by chance. */
class StockConversionTest {
  private static final Path DATA = Path.of("/data");
  private static final Path OTHER_DATA = DATA.resolveSibling("other");
  private static final Path PARTITION = DATA.resolve("events-0");
  private static final Path RECOVERY_POINTS = DATA.resolve("recovery-point-offset-checkpoint");
  private static final Path CLEAN_SHUTDOWN = DATA.resolve(".kafka_cleanshutdown");
  private static final Path ACCEPTANCE = PARTITION.resolve("towline-accept-gaps");
  private static final Path GUARD = DATA.resolve(DirectoryHandover.GUARD_NAME);
  private static final WitnessLocation LOCATION =
      new WitnessLocation.OtherDevice(DATA, Path.of("/witness"));
  private static final String STOCK_SUFFIX = "." + "a".repeat(32);

  private MemoryDisk disk = new MemoryDisk();
  private boolean isCompacted;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNothingAtAnyInterruption(boolean losesPower) throws IOException {
    boolean isInterrupted = true;
    for (int seed = 0; isInterrupted; seed++) {
      writeInterruptedCompaction();
      assertThat(findGaps()).isEmpty();
      disk.failAfterOperations(seed / 10);
      try {
        acquireDirectory();
        isInterrupted = false;
      } catch (IOException _) {
        // The next start continues.
      }
      disk.killProcess();
      if (losesPower) {
        disk.losePower(new Random(seed));
      }
      if (!disk.exists(PARTITION.resolve("leader-epoch-checkpoint"))
          && disk.exists(RECOVERY_POINTS)) {
        assertThat(readText(RECOVERY_POINTS))
            .as("stock must rebuild the epochs")
            .isEqualTo("0\n0\n");
      }
      try (LogStore store = openStore()) {
        PartitionLog log = store.getLogs().getFirst();
        assertThat(readOffsets(log)).as("seed %d", seed).containsExactly(5L, 11L, 13L, 20L, 21L);
        assertThat(List.of(log.getStartOffset(), log.getHighWatermark(), log.getEndOffset()))
            .containsExactly(4L, 21L, 22L);
        assertThat(store.getDamage()).isEmpty();
        assertThat(store.getCleanShutdownEpoch()).isEmpty();
        assertThat(disk.exists(GUARD)).isTrue();
      }
    }
  }

  @Test
  void detectsABaseOffsetThatMovesWithinAConvertedGap() throws IOException {
    createDirectory(9);
    writeSegment(0, ".log", 0, 1, 4, 8);
    acquireDirectory();
    disk.flipBit(getPath(0, ".log"), 8L * (2L * createBatch(0).remaining() + Long.BYTES - 1));
    try (LogStore store = openStore()) {
      assertThat(store.getDamage()).isNotEmpty();
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(0L);
    }
  }

  @Test
  void keepsTheCommittedBatchesAfterAnInvalidOneAsAStray() throws IOException {
    createDirectory(0);
    writeText(DATA.resolve("replication-offset-checkpoint"), "0\n1\nevents 0 3\n");
    writeSegment(0, ".log", 0, 1, 2);
    int batchBytes = createBatch(0).remaining();
    disk.flipBit(getPath(0, ".log"), 8L * (2L * batchBytes - 1));
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(0L);
      assertThat(disk.list(DATA)).contains(DATA.resolve("events-0.1-stray"));
      assertThat(disk.readAll(DATA.resolve("events-0.1-stray/00000000000000000001.tail.log")))
          .hasSize(2 * batchBytes);
    }
  }

  @Test
  void refusesAGapThatAPowerLossMayHaveCaused() throws IOException {
    createDirectory(0);
    writeRolledSegment(0, 0, 5);
    writeSegment(5, ".log", 5);
    assertRefusedUntilAccepted("offsets 1 to 4, and the topic's cleanup.policy", 0L, 5L);
  }

  @Test
  void refusesOnlyTheGapAboveTheCleanersCheckpointOfAFormerlyCompactedTopic() throws IOException {
    createDirectory(0);
    writeText(DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 3\n");
    writeSegment(0, ".log", 0);
    writeSegment(3, ".log", 3, 4);
    writeSegment(8, ".log", 8);
    assertRefusedUntilAccepted("offsets 5 to 7", 0L, 3L, 4L, 8L);
  }

  @Test
  void cutsALogAtATornSegmentAsStockDoes() throws IOException {
    createDirectory(0);
    writeSegment(0, ".log", List.of(createBatch(0), createBatch(1).limit(20)));
    writeSegment(5, ".log", 5);
    assertThat(findGaps()).isEmpty();
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getEndOffset()).isOne();
      assertThat(disk.list(DATA.resolve("events-0.1-stray"))).hasSize(1);
    }
  }

  /** A time index with timestamp 1 describes a batch that the first segment has lost. */
  @ParameterizedTest
  @CsvSource({"1, true", "0, false"})
  void refusesAnUnsyncedGapThatStocksFilesDoNotConfirm(long indexedTimestamp, boolean hasSnapshot)
      throws IOException {
    isCompacted = true;
    createDirectory(0);
    writeRolledSegment(0, indexedTimestamp, 2);
    writeSegment(2, ".log", 2, 3);
    if (!hasSnapshot) {
      disk.delete(getPath(2, ".snapshot"));
    }
    assertRefusedUntilAccepted("offsets 1 to 1, and stock crashed", 0L, 2L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "4, false", "4, true"})
  void keepsAWholeCopyOfACompactedLog(long recoveryPoint, boolean isClean) throws IOException {
    isCompacted = true;
    createDirectory(recoveryPoint);
    writeRolledSegment(0, 0, 2);
    writeSegment(2, ".log", 2, 3);
    if (isClean) {
      writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    }
    assertThat(findGaps()).isEmpty();
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(0L, 2L, 3L);
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.ADOPTED);
      assertThat(store.getCleanShutdownEpoch().isPresent()).isEqualTo(isClean);
      assertThat(DirectoryHandover.listIncompleteLogs(store.getLogs())).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "2, false"})
  void refusesALogThatLacksASegmentAndItsIndex(long baseOffset, boolean isTopicCompacted)
      throws IOException {
    isCompacted = isTopicCompacted;
    writeCleanLog();
    disk.delete(getPath(baseOffset, ".log"));
    disk.delete(getPath(baseOffset, ".index"));
    assertRefusedUntilAccepted(
        "offsets %d to %d".formatted(baseOffset, baseOffset + 1),
        2 - baseOffset,
        3 - baseOffset,
        4L,
        5L);
  }

  @Test
  void refusesAnUnsyncedSegmentThatIsEmptyLikeItsIndexes() throws IOException {
    isCompacted = true;
    createDirectory(0);
    writeRolledSegment(0, 0, 1);
    writeSegment(1, ".log", 1);
    writeText(getPath(0, ".log"), "");
    writeText(getPath(0, ".timeindex"), "");
    assertRefusedUntilAccepted("offsets 0 to 0, and stock crashed", 1L);
  }

  @Test
  void refusesACompactedLogWithTheIndexOfAMissingSegment() throws IOException {
    isCompacted = true;
    writeCleanLog();
    writeText(DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 4\n");
    disk.delete(getPath(2, ".log"));
    assertRefusedUntilAccepted("offsets 2 to 3, and the index", 0L, 1L, 4L, 5L);
  }

  @Test
  void refusesARaisedStartOffsetWithoutTheEpochCheckpoint() throws IOException {
    createDirectory(3);
    writeSegment(2, ".log", 2);
    disk.delete(PARTITION.resolve("leader-epoch-checkpoint"));
    assertRefusedUntilAccepted("offsets 0 to 1, and no leader-epoch-checkpoint", 2L);
  }

  @Test
  void dropsTheCleanEpochIfTheLastSegmentIsMissing() throws IOException {
    writeCleanLog();
    disk.delete(getPath(4, ".log"));
    assertThat(findGaps()).isEmpty();
    try (LogStore store = openStore()) {
      assertThat(store.getCleanShutdownEpoch()).isEmpty();
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.ADOPTED);
      assertThat(readOffsets(store.getLogs().getFirst())).hasSize(4);
    }
  }

  /** The renamed segment may be a compaction's input, or does not reach the first one. */
  @ParameterizedTest
  @CsvSource({"true, 0, 2", "false, 2, 2", "false, 0, 4"})
  void refusesARaisedStartOffsetThatRetentionDoesNotExplain(
      boolean isTopicCompacted, long compactedOffset, long firstOffset) throws IOException {
    isCompacted = isTopicCompacted;
    createDirectory(firstOffset + 1);
    writeText(
        DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 " + compactedOffset + "\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(firstOffset, ".log", firstOffset);
    assertRefusedUntilAccepted("leader-epoch-checkpoint includes them", firstOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsNoFurtherAcceptanceAfterAnyInterruption(boolean hasGap) throws IOException {
    boolean isInterrupted = true;
    for (int seed = 0; isInterrupted; seed++) {
      createDirectory(6);
      writeSegment(0, ".log.deleted", 0, 1);
      writeSegment(2, ".log", hasGap ? 2 : 3);
      writeSegment(4, ".log", 4, 5);
      writeText(CLEAN_SHUTDOWN, "");
      if (hasGap) {
        writeText(ACCEPTANCE, "");
      }
      disk.failAfterOperations(seed / 5);
      try {
        acquireDirectory();
        isInterrupted = false;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("Injected failure");
      }
      disk.losePower(new Random(seed));
      if (DirectoryHandover.isOwnedByStock(disk, DATA)) {
        assertThat(findGaps()).as("seed %d", seed).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSegmentsAfterAGapAtAnyInterruption(boolean losesPower) throws IOException {
    isCompacted = true;
    boolean isInterrupted = true;
    for (int seed = 0; isInterrupted; seed++) {
      createDirectory(0);
      writeRolledSegment(0, 0, 2);
      writeRolledSegment(2, 0, 5);
      writeSegment(5, ".log", 5);
      disk.failAfterOperations(seed / 5);
      try {
        acquireDirectory();
        isInterrupted = false;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("Injected failure");
      }
      disk.killProcess();
      if (losesPower) {
        disk.losePower(new Random(seed));
      }
      assertThat(findGaps()).as("seed %d", seed).isEmpty();
      try (LogStore store = openStore()) {
        PartitionLog log = store.getLogs().getFirst();
        assertThat(readOffsets(log)).as("seed %d", seed).containsExactly(0L, 2L, 5L);
        assertThat(log.getOrigin()).as("seed %d", seed).isEqualTo(LogOrigin.ADOPTED);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, is invalid at offset=0", "true, before Kafka 0.11"})
  void refusesASyncedSegmentThatItCannotRead(boolean isLegacy, String message) throws IOException {
    createDirectory(2);
    writeSegment(0, ".log", 0, 1);
    disk.flipBit(
        getPath(0, ".log"),
        8L * (isLegacy ? RecordBatch.MAGIC_INDEX : RecordBatch.HEADER_BYTES) + 1);
    List<Path> files = disk.list(PARTITION);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(this::acquireDirectory).hasMessageContaining(message);
    }
    assertThat(disk.list(PARTITION)).isEqualTo(files);
    assertThat(DirectoryHandover.isOwnedByStock(disk, DATA)).isTrue();
  }

  /** Retention has renamed offsets 0 to 3. DeleteRecords had raised the start offset before. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void acceptsARetentionPassDuringStocksShutdown(long epochStartOffset) throws IOException {
    createDirectory(6);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 " + epochStartOffset + "\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(2, ".log.deleted", 2, 3);
    writeSegment(4, ".log", 4, 5);
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    assertThat(findGaps()).isEmpty();
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.ADOPTED);
      assertThat(store.getLogs().getFirst().getStartOffset()).isEqualTo(4);
      assertThat(store.getCleanShutdownEpoch()).hasValue(9);
    }
  }

  @Test
  void recognizesARetentionPassBesideTheRenamedSegmentOfAnEarlierOne() throws IOException {
    createDirectory(5);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 2\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(2, ".log.deleted", 2, 3);
    writeText(getPath(2, ".snapshot.deleted"), "");
    writeSegment(4, ".log", 4);
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getStartOffset()).isEqualTo(4);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheCleanEpochOnlyWithEveryPartition(boolean isRemoved) throws IOException {
    writeCleanLog();
    if (isRemoved) {
      disk.deleteDirectory(PARTITION);
    }
    try (LogStore store = openStore()) {
      assertThat(store.getCleanShutdownEpoch().orElse(-1)).isEqualTo(isRemoved ? -1 : 9);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheEpochStartsThatCompactionRemovedInTheBatches(boolean isClean) throws IOException {
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      createDirectory(13);
      writeText(DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 12\n");
      writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n5\n2 0\n3 2\n4 4\n5 6\n6 9\n");
      writeSegment(0, ".log", List.of(createBatch(3, 3), createBatch(7, 5)));
      writeSegment(12, ".log", List.of(createBatch(12, 6)));
      if (isClean) {
        writeText(CLEAN_SHUTDOWN, "");
      }
      disk.failAfterOperations(operationCount);
      try {
        acquireDirectory();
        isInterrupted = false;
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("Injected failure");
      }
      disk.losePower(new Random(operationCount));
      try (LogStore store = openStore()) {
        PartitionLog log = store.getLogs().getFirst();
        var startOffsets = new TreeMap<Integer, Long>();
        log.forEachBatch(
            0,
            bytes ->
                startOffsets.putIfAbsent(
                    RecordBatch.wrap(bytes).leaderEpoch(), RecordBatch.wrap(bytes).baseOffset()));
        assertThat(startOffsets).isEqualTo(Map.of(2, 0L, 3, 2L, 4, 4L, 5, 6L, 6, 9L));
        assertThat(readOffsets(log)).containsExactly(3L, 7L, 12L);
        assertThat(store.getDamage()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convertsADirectoryWithoutRecoveryPoints(boolean isClean) throws IOException {
    writeCleanLog();
    disk.delete(RECOVERY_POINTS);
    if (!isClean) {
      disk.delete(CLEAN_SHUTDOWN);
    }
    try (LogStore store = openStore()) {
      assertThat(store.getLogs()).map(PartitionLog::getEndOffset).containsExactly(6L);
    }
  }

  @Test
  void keepsStockFromStartingOnALogThatLacksASegment() throws IOException {
    writeCleanLog();
    acquireDirectory();
    disk.delete(getPath(2, ".log"));
    LogStore store = openStore();
    store.close(-1);
    DirectoryHandover.releaseDirectory(disk, DATA, store.getLogs());
    assertThat(disk.exists(GUARD)).isTrue();
  }

  @Test
  void keepsTheCleanEpochOfAFollowerThatCopiedACompactedLog() throws IOException {
    writeCleanLog();
    writeSegment(4, ".log", 4, 7);
    writeSegment(10, ".log", 10);
    writeText(RECOVERY_POINTS, "0\n1\nevents 0 11\n");
    try (LogStore store = openStore()) {
      assertThat(store.getCleanShutdownEpoch()).hasValue(9);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheCleanEpochBesideAFutureLogOnlyWithItsSource(boolean hasSource) throws IOException {
    writeCleanLog();
    disk.createDirectories(OTHER_DATA.resolve(hasSource ? "moving-0" : "moving-1"));
    disk.createDirectories(DATA.resolve("moving-0" + STOCK_SUFFIX + "-future"));
    writeText(RECOVERY_POINTS, "0\n2\nevents 0 6\nmoving 0 3\n");
    try (LogStore store = openStore()) {
      assertThat(store.getCleanShutdownEpoch().isPresent()).isEqualTo(hasSource);
    }
  }

  @Test
  void usesNoneOfItsEarlierFilesAfterStockHasRun() throws IOException {
    createDirectory(0);
    LogStore first = openStore();
    first
        .getLogs()
        .getFirst()
        .append(new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(200_000)).build(0, 1));
    first.close(7);
    DirectoryHandover.releaseDirectory(disk, DATA, first.getLogs());
    assertThat(disk.exists(GUARD)).isFalse();
    assertThat(disk.exists(getPath(0, ".towline-index"))).isTrue();

    writeSegment(0, ".log", LongStream.range(0, 4_000).toArray());
    writeText(RECOVERY_POINTS, "");
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    disk.createDirectories(DATA.resolve("moving-0" + STOCK_SUFFIX + "-future"));
    Path deleted = DATA.resolve("old-0" + STOCK_SUFFIX + "-delete");
    disk.createDirectories(deleted);
    writeText(deleted.resolve("leader-epoch-checkpoint"), "");
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).hasSize(4_000);
      assertThat(store.getCleanShutdownEpoch()).hasValue(9);
      store.removeDeletedFiles();
      assertThat(disk.list(DATA))
          .contains(DATA.resolve("moving-0" + STOCK_SUFFIX + "-stray"))
          .doesNotContain(deleted);
    }
  }

  /** The first segment and the third have a header with a timestamp, but no record. */
  @ParameterizedTest
  @CsvSource({"1000, 0 2", "100, 0 1 2 3"})
  void mergesASegmentWithoutAMatchingRecordForARollback(int maxSegmentBytes, String expectedOffsets)
      throws IOException {
    createDirectory(4);
    for (int offset = 0; offset < 4; offset++) {
      ByteBuffer batch = createTimedBatch(offset, offset);
      writeSegment(
          offset,
          ".log",
          List.of(
              offset % 2 == 0 ? EmptyBatches.removeRecords(RecordBatch.wrap(batch), 0) : batch));
    }
    LogStore first = openStore();
    RollbackMerge.mergeSegments(disk, first.getLogs().getFirst(), maxSegmentBytes);
    first.close(7);

    assertThat(disk.list(PARTITION))
        .filteredOn(path -> path.toString().endsWith(".log"))
        .isEqualTo(
            Stream.of(expectedOffsets.split(" ", -1))
                .map(offset -> getPath(Long.parseLong(offset), ".log"))
                .toList());
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(1L, 3L);
      assertThat(store.getDamage()).isEmpty();
      assertThat(store.getCleanShutdownEpoch()).hasValue(7);
    }
  }

  // Expected to fail: journal/bugs/migration/M-034-timestamp-search-after-rollback.md
  @Test
  void mergesASegmentWithoutARecordBeyondTheMaximumSegmentSize() throws IOException {
    createDirectory(2);
    writeSegment(
        0,
        ".log",
        List.of(EmptyBatches.removeRecords(RecordBatch.wrap(createTimedBatch(0, 0)), 0)));
    writeSegment(1, ".log", List.of(createTimedBatch(1, 1)));
    try (LogStore store = openStore()) {
      RollbackMerge.mergeSegments(disk, store.getLogs().getFirst(), /* maxSegmentBytes= */ 100);
    }
    var batches = RecordBatch.split(ByteBuffer.wrap(disk.readAll(getPath(0, ".log"))));

    assertThatThrownBy(() -> assertThat(batches).hasSize(2)).isInstanceOf(AssertionError.class);
  }

  /** Stock rebuilds its producer state from the batches below the start offset too. */
  @Test
  void keepsTheDeletedBatchesOfAMergedSegment() throws IOException {
    createDirectory(3);
    List<ByteBuffer> batches =
        List.of(createTimedBatch(0, 9), createTimedBatch(1, 1), createTimedBatch(2, 2));
    writeSegment(0, ".log", batches.subList(0, 2));
    writeSegment(2, ".log", batches.subList(2, 3));
    writeText(DATA.resolve("log-start-offset-checkpoint"), "0\n1\nevents 0 1\n");
    LogStore first = openStore();
    RollbackMerge.mergeSegments(disk, first.getLogs().getFirst(), Integer.MAX_VALUE);
    first.close(7);

    assertThat(RecordBatch.split(ByteBuffer.wrap(disk.readAll(getPath(0, ".log")))))
        .extracting(RecordBatch::baseOffset)
        .containsExactly(0L, 1L, 2L);
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(1L, 2L);
      assertThat(store.getDamage()).isEmpty();
    }
  }

  /** Every search ends in the first segment, whose empty batch has the greatest timestamp. */
  @Test
  void mergesNoFurtherSegmentsOnceTheSizeLimitExcludesTheMatch() throws IOException {
    createDirectory(5);
    writeSegment(
        0,
        ".log",
        List.of(EmptyBatches.removeRecords(RecordBatch.wrap(createTimedBatch(0, 9)), 0)));
    for (int offset = 1; offset < 5; offset++) {
      writeSegment(offset, ".log", List.of(createTimedBatch(offset, offset)));
    }
    try (LogStore store = openStore()) {
      PartitionLog log = store.getLogs().getFirst();
      RollbackMerge.mergeSegments(disk, log, 2 * createTimedBatch(0, 0).remaining());

      assertThat(log.getSegments().copySegments())
          .extracting(Segment::getBaseOffset)
          .containsExactly(0L, 2L, 3L, 4L);
    }
  }

  @Test
  void keepsTheEndOffsetOfALogThatNeverHadASegment() throws IOException {
    disk.createDirectories(DATA);
    LogStore first = openStore();
    PartitionLog log = first.create(new Uuid(7, 7), "events", 0);
    log.append(createBatch(0));
    log.deletePrefix(1);
    first.close(7);
    DirectoryHandover.releaseDirectory(disk, DATA, first.getLogs());
    assertThat(disk.list(PARTITION))
        .contains(getPath(1, ".log"), PARTITION.resolve("partition.metadata"));
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getEndOffset()).isOne();
      assertThat(store.getCleanShutdownEpoch()).hasValue(7);
    }
  }

  @Test
  void keepsTheWriteAheadLogIfStockStartedWithoutTheGuard() throws IOException {
    createDirectory(0);
    try (LogStore store = openStore()) {
      store.getLogs().getFirst().append(createBatch(0));
      store.commit();
    }
    disk.delete(GUARD);
    writeText(RECOVERY_POINTS, "");
    assertThatThrownBy(this::acquireDirectory).hasMessageContaining("write-ahead log held records");
    disk.createDirectories(GUARD);
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(0L);
    }
  }

  /**
   * Writes a crashed log with gaps, an empty segment, a half-installed compaction result and a torn
   * tail.
   */
  private void writeInterruptedCompaction() throws IOException {
    isCompacted = true;
    createDirectory(20);
    writeText(DATA.resolve("log-start-offset-checkpoint"), "0\n1\nevents 0 4\n");
    writeText(DATA.resolve("replication-offset-checkpoint"), "0\n1\nevents 0 21\n");
    writeSegment(0, ".log", 2, 5);
    writeSegment(8, ".log");
    writeSegment(10, ".log.deleted", 10, 11);
    writeSegment(10, ".log.swap", 11, 13);
    writeSegment(12, ".log", 12, 13, 14);
    writeSegment(20, ".log", 20, 21, 22);
    try (DiskFile file = disk.openForWrite(getPath(20, ".log"))) {
      file.truncate(file.getSize() - 3);
      file.sync();
    }
  }

  private void writeCleanLog() throws IOException {
    createDirectory(6);
    for (long offset = 0; offset < 6; offset += 2) {
      writeSegment(offset, ".log", offset, offset + 1);
    }
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
  }

  private void createDirectory(long recoveryPoint) throws IOException {
    disk = new MemoryDisk();
    disk.createDirectories(PARTITION);
    writeText(PARTITION.resolve("partition.metadata"), "version: 0\ntopic_id: " + new Uuid(7, 7));
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 0\n");
    writeText(RECOVERY_POINTS, "0\n1\nevents 0 " + recoveryPoint + "\n");
  }

  /** Writes one batch, and the files of stock's roll at {@code nextOffset}. */
  private void writeRolledSegment(long offset, long indexedTimestamp, long nextOffset)
      throws IOException {
    writeSegment(offset, ".log", offset);
    disk.replace(
        getPath(offset, ".timeindex"), ByteBuffer.allocate(12).putLong(indexedTimestamp).array());
    // Version 1, the CRC-32C of the producer count, and that count.
    disk.replace(
        getPath(nextOffset, ".snapshot"),
        ByteBuffer.allocate(10).putShort((short) 1).putInt(0x48674bc7).putInt(0).array());
  }

  private void writeSegment(long baseOffset, String suffix, long... offsets) throws IOException {
    writeSegment(
        baseOffset,
        suffix,
        LongStream.of(offsets).mapToObj(offset -> createBatch(offset)).toList());
  }

  private void writeSegment(long baseOffset, String suffix, List<ByteBuffer> batches)
      throws IOException {
    disk.delete(getPath(baseOffset, suffix));
    try (DiskFile file = disk.openForWrite(getPath(baseOffset, suffix))) {
      file.write(batches, 0);
      file.sync();
    }
    writeText(getPath(baseOffset, suffix.replace(".log", ".index")), "");
  }

  private static ByteBuffer createTimedBatch(long offset, long timestamp) {
    return new RecordBatchBuilder().append(timestamp, null, null).build(offset, 3);
  }

  private List<String> findGaps() throws IOException {
    return new StockDirectory(disk, DATA)
        .findUnexplainedGaps(topic -> isCompacted && topic.equals("events"), _ -> false, 1);
  }

  private void assertRefusedUntilAccepted(String message, Long... expectedOffsets)
      throws IOException {
    assertThat(findGaps())
        .singleElement()
        .asString()
        .contains(PARTITION.toString(), message, "towline-accept-gaps");
    writeText(ACCEPTANCE, "");
    assertThat(findGaps()).isEmpty();
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(expectedOffsets);
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.ADOPTED);
      assertThat(disk.exists(ACCEPTANCE)).isFalse();
    }
  }

  private void acquireDirectory() throws IOException {
    DirectoryHandover.acquireDirectory(
        disk, LOCATION, Uuid.ZERO, List.of(DATA, OTHER_DATA), 1, () -> new DeletedProducers(0));
  }

  private LogStore openStore() throws IOException {
    acquireDirectory();
    return LogStore.open(
        disk,
        LOCATION,
        Uuid.ZERO,
        StoreConfig.from(new Config("test", Map.of("towline.log.sync.threads", "1"))));
  }

  private void writeText(Path path, String text) throws IOException {
    disk.replace(path, text.getBytes(UTF_8));
  }

  private String readText(Path path) throws IOException {
    return new String(disk.readAll(path), UTF_8);
  }

  private static Path getPath(long baseOffset, String suffix) {
    return PARTITION.resolve("%020d%s".formatted(baseOffset, suffix));
  }

  private static ByteBuffer createBatch(long offset) {
    return createBatch(offset, 3);
  }

  private static ByteBuffer createBatch(long offset, int epoch) {
    return new RecordBatchBuilder().append(0, null, null).build(offset, epoch);
  }

  private static List<Long> readOffsets(PartitionLog log) throws IOException {
    var batches = new ArrayList<RecordBatch>();
    log.forEachBatch(0, bytes -> batches.add(RecordBatch.wrap(bytes)));
    return batches.stream()
        .filter(batch -> batch.recordCount() > 0)
        .map(RecordBatch::baseOffset)
        .toList();
  }
}
