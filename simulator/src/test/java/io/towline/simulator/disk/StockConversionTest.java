package io.towline.simulator.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.partition.DeletedProducers;
import io.towline.config.Config;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.UnsyncedGap;
import io.towline.storage.stock.DirectoryHandover;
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
  private static final Path GUARD = DATA.resolve(DirectoryHandover.GUARD_NAME);
  private static final WitnessLocation LOCATION =
      new WitnessLocation.OtherDevice(DATA, Path.of("/witness"));
  private static final String STOCK_SUFFIX = "." + "a".repeat(32);

  private MemoryDisk disk = new MemoryDisk();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNothingAtAnyInterruption(boolean losesPower) throws IOException {
    boolean isInterrupted = true;
    for (int seed = 0; isInterrupted; seed++) {
      writeInterruptedCompaction();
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
  void cutsALogAtAGapThatAPowerLossMayHaveCaused() throws IOException {
    createDirectory(1);
    writeSegment(0, ".log", 0, 1);
    writeSegment(5, ".log", 5);
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getEndOffset()).isEqualTo(2);
      assertThat(disk.list(DATA.resolve("events-0.1-stray"))).hasSize(1);
    }
  }

  /** A time index with timestamp 1 describes a batch that the first segment has lost. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void keepsTheSegmentsAfterAnUnsyncedGapUnlessTheTimeIndexShowsALoss(
      long indexedTimestamp, boolean keepsSegments) throws IOException {
    createDirectory(0);
    writeRolledSegment(0, indexedTimestamp, 2);
    writeSegment(2, ".log", 2, 3);
    try (LogStore store = openStore()) {
      PartitionLog log = store.getLogs().getFirst();
      assertThat(readOffsets(log)).isEqualTo(keepsSegments ? List.of(0L, 2L, 3L) : List.of(0L));
      assertThat(log.getComparedExtent().endOffset()).isOne();
      assertThat(log.getOrigin()).isEqualTo(LogOrigin.ADOPTED);
      assertThat(store.getCleanShutdownEpoch()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remembersTheFirstUnsyncedGapAtAnyInterruption(boolean losesPower) throws IOException {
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
      try (LogStore store = openStore()) {
        PartitionLog log = store.getLogs().getFirst();
        assertThat(readOffsets(log)).as("seed %d", seed).containsExactly(0L, 2L, 5L);
        assertThat(log.getComparedExtent().endOffset()).as("seed %d", seed).isOne();
      }
    }
  }

  @Test
  void forgetsAnUnsyncedGapAfterACleanShutdownOfStock() throws IOException {
    writeCleanLog();
    new UnsyncedGap(2, 6).writeFile(disk, PARTITION);
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().hasUnsyncedGap()).isFalse();
    }
  }

  @Test
  void forgetsAnUnsyncedGapOnceTheLogHasGrown() throws IOException {
    createDirectory(0);
    writeRolledSegment(0, 0, 2);
    writeSegment(2, ".log", 2);
    LogStore first = openStore();
    first.getLogs().getFirst().append(createBatch(3));
    first.close(7);
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getComparedExtent().endOffset()).isEqualTo(4);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void fillsOnlyTheGapsAfterCompactedSegments(long compactedOffset) throws IOException {
    createDirectory(0);
    writeText(
        DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 " + compactedOffset + "\n");
    writeSegment(0, ".log", 0);
    writeSegment(3, ".log", 3, 4);
    writeSegment(8, ".log", 8);
    try (LogStore store = openStore()) {
      assertThat(readOffsets(store.getLogs().getFirst())).containsExactly(0L, 3L, 4L);
      assertThat(store.getLogs().getFirst().getEndOffset()).isEqualTo(5);
      assertThat(disk.list(DATA.resolve("events-0.1-stray"))).hasSize(1);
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

  @ParameterizedTest
  @CsvSource({"0, MISSING_SEGMENTS", "2, MISSING_SEGMENTS", "4, ADOPTED"})
  void dropsTheCleanEpochIfASegmentIsMissing(long baseOffset, LogOrigin origin) throws IOException {
    writeCleanLog();
    disk.delete(getPath(baseOffset, ".log"));
    disk.delete(getPath(baseOffset, ".index"));
    try (LogStore store = openStore()) {
      assertThat(store.getCleanShutdownEpoch()).isEmpty();
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(origin);
      assertThat(readOffsets(store.getLogs().getFirst())).hasSize(4);
    }
  }

  /** Retention has renamed offsets 0 to 3. DeleteRecords had raised the start offset before. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 4", "2, 2", "3, 4"})
  void acceptsARetentionPassDuringStocksShutdown(long epochStartOffset, long expectedStartOffset)
      throws IOException {
    createDirectory(6);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 " + epochStartOffset + "\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(2, ".log.deleted", 2, 3);
    writeSegment(4, ".log", 4, 5);
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.ADOPTED);
      assertThat(store.getLogs().getFirst().getStartOffset()).isEqualTo(expectedStartOffset);
      assertThat(store.getCleanShutdownEpoch()).hasValue(9);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void detectsAMissingSegmentAfterOneThatRetentionHasRenamed(long epochStartOffset)
      throws IOException {
    createDirectory(6);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 " + epochStartOffset + "\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(4, ".log", 4, 5);
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.MISSING_SEGMENTS);
      assertThat(store.getLogs().getFirst().getStartOffset()).isEqualTo(epochStartOffset);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAMissingFirstSegmentBesideTheInputOfACompaction(boolean hasCheckpoint)
      throws IOException {
    createDirectory(6);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 0\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(4, ".log", 4, 5);
    if (hasCheckpoint) {
      writeText(DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 4\n");
    } else {
      writeSegment(4, ".log.deleted", 4, 5);
    }
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.MISSING_SEGMENTS);
      assertThat(store.getLogs().getFirst().getStartOffset()).isZero();
    }
  }

  @Test
  void detectsAMissingFirstSegmentAfterACrashInTheFirstCompaction() throws IOException {
    createDirectory(6);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 0\n");
    writeSegment(0, ".log.deleted", 0, 1);
    writeSegment(4, ".log", 4, 5);
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getStartOffset()).isZero();
    }
  }

  /**
   * Only the first row is a retention pass. In the others, the segment at offset 2 or 6 is lost.
   */
  @ParameterizedTest
  @CsvSource({
    "2.snapshot.deleted 4.snapshot.deleted, 6, 6",
    "2.snapshot 4.snapshot.deleted, 6, 2",
    "4.snapshot.deleted, 6, 2",
    "2.snapshot 2.snapshot.deleted 4.snapshot.deleted, 6, 2",
    "2.snapshot.deleted 4.snapshot.deleted, 8, 2"
  })
  void recognizesARetentionPassByItsRenamedSnapshots(
      String snapshots, long firstOffset, long expectedStartOffset) throws IOException {
    createDirectory(firstOffset + 1);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 2\n");
    writeSegment(2, ".log.deleted", 2, 3);
    writeSegment(4, ".log.deleted", 4, 5);
    writeSegment(firstOffset, ".log", firstOffset);
    for (String name : snapshots.split(" ", -1)) {
      writeText(PARTITION.resolve("0".repeat(19) + name), "");
    }
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getStartOffset()).isEqualTo(expectedStartOffset);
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

  // Expected to fail: journal/bugs/storage/D-045-stale-epochs-after-retention.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheStartOffsetOfARetentionPassDuringStocksShutdown(boolean hasStockRestarted)
      throws IOException {
    createDirectory(4);
    writeText(PARTITION.resolve("leader-epoch-checkpoint"), "0\n1\n3 0\n");
    if (!hasStockRestarted) {
      writeSegment(0, ".log.deleted", 0, 1);
    }
    writeSegment(2, ".log", 2, 3);
    writeText(CLEAN_SHUTDOWN, "{\"version\":0,\"brokerEpoch\":9}");
    try (LogStore store = openStore()) {
      long startOffset = store.getLogs().getFirst().getStartOffset();

      assertThat(startOffset).isIn(0L, 2L);
      assertThatThrownBy(() -> assertThat(startOffset).isEqualTo(2))
          .isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void detectsAMissingCompactedSegmentByItsIndex() throws IOException {
    writeCleanLog();
    writeText(DATA.resolve("cleaner-offset-checkpoint"), "0\n1\nevents 0 4\n");
    disk.delete(getPath(2, ".log"));
    try (LogStore store = openStore()) {
      assertThat(store.getLogs().getFirst().getOrigin()).isEqualTo(LogOrigin.MISSING_SEGMENTS);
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
