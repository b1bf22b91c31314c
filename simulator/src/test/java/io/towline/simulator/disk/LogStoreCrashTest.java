package io.towline.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.compaction.CompactionPermits;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes and damages a data directory. */
class LogStoreCrashTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final WitnessLocation OTHER_DEVICE =
      new WitnessLocation.OtherDevice(DIRECTORY, Path.of("/witness"));
  private static final WitnessLocation MEMORY =
      new WitnessLocation.Memory(DIRECTORY, Path.of("/memory"), DIRECTORY.resolve("home"));
  private static final Uuid TOPIC_ID = new Uuid(7, 7);
  private static final long BROKER_EPOCH = 42;
  private static final int MAX_OPEN_FILE_COUNT = 4;
  private static final LogPolicy SMALL_SEGMENTS =
      new LogPolicy(8192, Long.MAX_VALUE, false, -1, -1, false, 0, 0, Long.MAX_VALUE, 1);

  private final MemoryDisk disk = new MemoryDisk();
  private final SplittableRandom random = new SplittableRandom(1);

  // All brokers lose power together under acks=all load.
  @ParameterizedTest
  @ValueSource(ints = {0, 3000, Integer.MAX_VALUE})
  void keepsDurableBatchesAndItsEpochAfterAnyCrash(int bypassBytes) {
    for (int seed = 0; seed < Integer.getInteger("towline.seeds", 200); seed++) {
      try {
        new CrashRun(new SplittableRandom(seed), bypassBytes).run();
      } catch (AssertionError | IOException | RuntimeException e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Integer.MAX_VALUE})
  void leavesNoStrayIfACrashFollowsTheFirstWriteOfALog(int bypassBytes) throws IOException {
    LogStore store = open(disk, bypassBytes);
    PartitionLog log = store.create(TOPIC_ID, "events", 0);
    store.commit();
    log.append(new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(100)).build(0, 0));
    log.shrinkCache(0);
    disk.killProcess();

    assertThat(open(disk, bypassBytes).getDamage()).isEmpty();
    assertThat(disk.list(DIRECTORY)).noneMatch(DirectoryNames::isStray);
  }

  @Test
  void commitsManyPartitionsWithOneSyncAndFewFiles() throws IOException {
    LogStore store = open(disk, MEMORY, Integer.MAX_VALUE);
    for (int partition = 0; partition < 100; partition++) {
      new LogModel(random).appendBatches(store.create(TOPIC_ID, "events", partition));
    }
    store.create(TOPIC_ID, "idle", 0);
    long syncCount = disk.getSyncCount();
    store.commit();
    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
    assertThat(store.getLogs()).allMatch(log -> log.getDurableEndOffset() == log.getEndOffset());
    store.checkpoint();
    assertThat(disk.getOpenFileCount()).isLessThanOrEqualTo(MAX_OPEN_FILE_COUNT + 3);
    assertThat(disk.exists(DIRECTORY.resolve("idle-0"))).isFalse();
  }

  @Test
  void writesLargeBatchesOnce() throws IOException {
    LogStore store = open(disk, 32 << 10);
    PartitionLog log = store.create(TOPIC_ID, "events", 0);
    for (int offset = 0; offset < 20; offset++) {
      log.append(
          new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(100_000)).build(offset, 0));
      store.commit();
    }
    store.checkpoint();
    assertThat(log.getDurableEndOffset()).isEqualTo(20);
    assertThat(disk.getWrittenBytes()).isLessThan(log.getSizeBytes() * 101 / 100);
  }

  @Test
  void withholdsTheEpochOfARestoredDirectory() throws IOException {
    LogStore store = openWithRecords();
    MemoryDisk.Backup backup = disk.createBackup(DIRECTORY);
    store.create(TOPIC_ID, "events", 1);
    store.commit();
    disk.killProcess();
    disk.restore(backup);
    assertDamaged("witness");
  }

  @Test
  void withholdsTheEpochAfterALostWrite() throws IOException {
    LogStore store = openWithRecords();
    disk.loseNextSync();
    store.create(TOPIC_ID, "events", 1);
    store.commit();

    disk.losePower(random);
    assertDamaged("witness");
  }

  @Test
  void withholdsTheEpochAfterACrashWithoutAWitness() throws IOException {
    openWithRecords();
    disk.killProcess();
    disk.erase(OTHER_DEVICE.directory());
    assertThat(open(disk, 0).getCleanShutdownEpoch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withholdsTheEpochAfterARollbackOfTheWholeVolume(boolean isRebooted) throws IOException {
    LogStore store = open(disk, MEMORY, 0);
    store.saveBrokerEpoch(BROKER_EPOCH);
    MemoryDisk.Backup backup = disk.createBackup(DIRECTORY);
    store.create(TOPIC_ID, "events", 1);
    store.commit();
    disk.killProcess();
    disk.restore(backup);
    if (isRebooted) {
      disk.erase(MEMORY.directory());
    }
    assertThat(open(disk, MEMORY, 0).getCleanShutdownEpoch()).isEmpty();
    disk.killProcess();
    assertThat(open(disk, MEMORY, 0).getCleanShutdownEpoch()).isEmpty();
  }

  @Test
  void keepsTheEpochAcrossAKillAndAcrossACleanShutdownWithAReboot() throws IOException {
    open(disk, MEMORY, 0).saveBrokerEpoch(BROKER_EPOCH);
    disk.killProcess();
    LogStore store = open(disk, MEMORY, 0);
    assertThat(store.getCleanShutdownEpoch()).hasValue(BROKER_EPOCH);
    store.close(BROKER_EPOCH);
    disk.erase(MEMORY.directory());
    assertThat(open(disk, MEMORY, 0).getCleanShutdownEpoch()).hasValue(BROKER_EPOCH);
  }

  @Test
  void reportsAFlippedBitInTheWriteAheadLog() throws IOException {
    openWithRecords();
    disk.killProcess();
    disk.flipBit(DIRECTORY.resolve("towline-0.wal"), 800);
    assertDamaged("write-ahead log");
  }

  @Test
  void reportsAMissingSegment() throws IOException {
    openWithRecords().close(BROKER_EPOCH);
    disk.deleteDirectory(DIRECTORY.resolve("events-0"));
    assertDamaged("expected 0 to");
  }

  @Test
  void keepsTheSegmentsIfTheCheckpointIsDamaged() throws IOException {
    LogStore store = openWithRecords();
    List<ByteBuffer> batches = LogModel.readBatches(store.getLogs().getFirst());
    store.close(BROKER_EPOCH);
    disk.flipBit(DIRECTORY.resolve("towline-checkpoint"), 100);
    assertDamaged("no valid towline-checkpoint");
    assertThat(LogModel.readBatches(open(disk, 0).getLogs().getFirst())).isEqualTo(batches);
  }

  // Can Applications Recover from fsync Failures? (2020)
  @Test
  void rewritesSegmentsFromTheWriteAheadLogAfterAFailedSync() throws IOException {
    LogStore store = openWithRecords();
    store.checkpoint();
    PartitionLog log = store.getLogs().getFirst();
    log.append(
        new RecordBatchBuilder()
            .append(0, null, ByteBuffer.allocate(2000))
            .build(log.getEndOffset(), 1));
    store.commit();
    List<ByteBuffer> batches = LogModel.readBatches(log);
    disk.failNextSync();
    assertThatThrownBy(store::checkpoint).isInstanceOf(IOException.class);
    assertThatThrownBy(store::checkpoint).isInstanceOf(IOException.class);
    disk.killProcess();
    open(disk, 0);
    disk.losePower(random);
    assertThat(LogModel.readBatches(open(disk, 0).getLogs().getFirst())).isEqualTo(batches);
  }

  @Test
  void keepsTheLatestValueOfEachKeyIfCompactionCrashes() throws IOException {
    for (int operationCount = 0; operationCount < 120; operationCount++) {
      var crashing = new MemoryDisk();
      LogStore store = open(crashing, Integer.MAX_VALUE);
      PartitionLog log = store.create(TOPIC_ID, "events", 0);
      log.setPolicy(
          new LogPolicy(500, Long.MAX_VALUE, false, -1, -1, true, 0, 0, Long.MAX_VALUE, 0));
      var expected = new HashMap<ByteBuffer, Long>();
      for (int offset = 0; offset < 60; offset++) {
        ByteBuffer key = ByteBuffer.wrap(new byte[] {(byte) random.nextInt(6)});
        log.append(new RecordBatchBuilder().append(0, key, key).build(offset, 0));
        expected.put(key, (long) offset);
        if (offset == 40) {
          log.setHighWatermark(offset);
          store.compact(0);
        }
      }
      store.commit();
      log.setHighWatermark(60);
      crashing.failAfterOperations(operationCount);
      try {
        store.compact(0);
      } catch (IOException e) {
        assertThat(e).hasMessage("Injected failure");
      }
      crashing.losePower(random);
      LogStore recovered = open(crashing, 0);
      var actual = new HashMap<ByteBuffer, Long>();
      for (ByteBuffer batch : LogModel.readBatches(recovered.getLogs().getFirst())) {
        for (RecordCursor record = RecordBatch.wrap(batch).openCursor(); record.next(); ) {
          actual.put(record.key(), record.offset());
        }
      }
      assertThat(recovered.getDamage()).isEmpty();
      assertThat(actual).isEqualTo(expected);
    }
  }

  private void assertDamaged(String reason) throws IOException {
    LogStore store = open(disk, 0);
    assertThat(store.getDamage()).anyMatch(text -> text.contains(reason));
    assertThat(store.getCleanShutdownEpoch()).isEmpty();
    disk.killProcess();
    assertThat(open(disk, 0).getCleanShutdownEpoch()).isEmpty();
  }

  private LogStore openWithRecords() throws IOException {
    LogStore store = open(disk, Integer.MAX_VALUE);
    store.saveBrokerEpoch(BROKER_EPOCH);
    PartitionLog log = store.create(TOPIC_ID, "events", 0);
    var model = new LogModel(random);
    for (int count = 0; count < 5; count++) {
      model.appendBatches(log);
      store.commit();
    }
    return store;
  }

  private static LogStore open(Disk disk, int bypassBytes) throws IOException {
    return open(disk, OTHER_DEVICE, bypassBytes);
  }

  private static LogStore open(Disk disk, WitnessLocation location, int bypassBytes)
      throws IOException {
    disk.createDirectories(DIRECTORY);
    LogStore store =
        LogStore.open(
            disk,
            location,
            Uuid.ZERO,
            new StoreConfig(
                1 << 20,
                bypassBytes,
                8192,
                MAX_OPEN_FILE_COUNT,
                1,
                1,
                true,
                1,
                1 << 20,
                0,
                0,
                new MemoryPool(8192),
                CompactionPermits.createForHeap(1 << 28, 1 << 20)));
    store.setCleanupGuard(CleanupGuard.ALLOW_ALL);
    return store;
  }

  /** Random changes to three partitions, with crashes at random operations, also in recovery. */
  private static final class CrashRun {
    private final MemoryDisk disk = new MemoryDisk();
    private final SplittableRandom random;
    private final int bypassBytes;

    /** By topic id, which is new for each incarnation of a partition (KAFKA-17190). */
    private final Map<Uuid, LogModel> models = new HashMap<>();

    private final Set<Uuid> committedDeletions = new HashSet<>();
    private LogStore store;

    CrashRun(SplittableRandom random, int bypassBytes) throws IOException {
      this.random = random;
      this.bypassBytes = bypassBytes;
      store = open(disk, bypassBytes);
      store.saveBrokerEpoch(BROKER_EPOCH);
    }

    void run() throws IOException {
      for (int crashCount = 0; crashCount < 6; crashCount++) {
        disk.failAfterOperations(random.nextInt(300));
        try {
          while (true) {
            runStep();
          }
        } catch (IOException e) {
          assertThat(e).hasMessage("Injected failure");
        }
        List<PartitionLog> before = store.getLogs();
        crashAndRecover();
        assertThat(store.getDamage()).isEmpty();
        assertThat(store.getCleanShutdownEpoch()).hasValue(BROKER_EPOCH);
        var durableOffsets = new HashMap<Uuid, Long>();
        before.stream()
            .filter(log -> log.getDurableEndOffset() > 0)
            .forEach(log -> durableOffsets.put(log.getTopicId(), log.getDurableEndOffset()));
        for (PartitionLog log : store.getLogs()) {
          assertThat(committedDeletions).doesNotContain(log.getTopicId());
          assertThat(log.getDurableEndOffset()).isEqualTo(log.getEndOffset());
          models
              .get(log.getTopicId())
              .assertRecovered(
                  log, Objects.requireNonNullElse(durableOffsets.remove(log.getTopicId()), 0L));
        }
        assertThat(durableOffsets).isEmpty();
      }
    }

    private void crashAndRecover() {
      while (true) {
        if (random.nextBoolean()) {
          disk.killProcess();
        } else {
          disk.losePower(random);
        }
        disk.failAfterOperations(random.nextBoolean() ? random.nextInt(60) : Long.MAX_VALUE);
        try {
          store = open(disk, bypassBytes);
          return;
        } catch (IOException e) {
          assertThat(e).hasMessage("Injected failure");
        }
      }
    }

    private void runStep() throws IOException {
      int partition = random.nextInt(3);
      PartitionLog log =
          store.getLogs().stream()
              .filter(existing -> existing.getPartition() == partition)
              .findAny()
              .orElseGet(() -> store.create(Uuid.generate(random), "events", partition));
      log.setPolicy(SMALL_SEGMENTS);
      LogModel model = models.computeIfAbsent(log.getTopicId(), _ -> new LogModel(random));
      switch (random.nextInt(40)) {
        case 0 -> store.delete(log);
        case 1 -> store.checkpoint();
        case 2 -> store.saveBrokerEpoch(BROKER_EPOCH);
        case 3, 4, 5 -> store.writeBehind();
        case 6, 7, 8 -> model.assertMatches(log);
        case 9, 10, 11, 12, 13, 14 -> {
          store.commit();
          committedDeletions.addAll(models.keySet());
          for (PartitionLog live : store.getLogs()) {
            committedDeletions.remove(live.getTopicId());
            assertThat(live.getDurableEndOffset()).isEqualTo(live.getEndOffset());
          }
        }
        case 15 -> store.removeDeletedFiles();
        default -> model.applyRandomChange(log);
      }
    }
  }
}
