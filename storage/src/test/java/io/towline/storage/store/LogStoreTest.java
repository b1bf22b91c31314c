package io.towline.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.Revision;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.LogStateProvider;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.log.TestLogs;
import io.towline.storage.log.TimestampedOffset;
import io.towline.storage.recovery.Parallel;
import io.towline.storage.segment.Segment;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStoreTest {
  @TempDir Path root;

  @Test
  void findsTheMaxTimestampAmongTheRecordsThatRemainOfABatch() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      log.append(
          new RecordBatchBuilder()
              .append(900, null, null)
              .append(100, null, null)
              .append(200, null, null)
              .build(0, 3));
      log.deletePrefix(1);
      assertThat(log.findMaxTimestamp(3)).hasValue(new TimestampedOffset(200, 2, 3));
    }
  }

  @Test
  void keepsTheFilesOfADirectoryThatItDidNotCreate() throws IOException {
    Path data = root.resolve("data");
    Files.writeString(
        Files.createDirectories(data.resolve("copied-0")).resolve("00000000000000000000.log"), "a");
    TestLogs.openStore(root, 1).close(1);
    Files.writeString(Files.createDirectories(data.resolve("backup-2")).resolve("notes.txt"), "b");
    TestLogs.openStore(root, 1).close(1);

    try (var paths = Files.walk(data)) {
      assertThat(
              paths
                  .filter(path -> String.valueOf(path.getParent()).endsWith("-stray"))
                  .map(path -> path.getFileName().toString()))
          .containsExactlyInAnyOrder("00000000000000000000.log", "notes.txt");
    }
  }

  /** Writers truncate and append while the store's threads commit, checkpoint and compact. */
  @Test
  @Timeout(120)
  void keepsEveryDurableRecordUnderConcurrentBackgroundWork() throws Exception {
    var expected = new ConcurrentHashMap<Integer, Map<String, String>>();
    var failures = new CopyOnWriteArrayList<IOException>();
    try (LogStore store = TestLogs.openStore(root, 1 << 20)) {
      store.setFailureHandler(failures::add);
      store.start();
      Parallel.forEach(
          List.of(0, 1, 2, 3, 4, 5),
          6,
          partition -> expected.put(partition, writeRandomly(store, partition)));
    }
    assertThat(failures).isEmpty();
    try (LogStore store = TestLogs.openStore(root, 1 << 20)) {
      assertThat(store.getDamage()).isEmpty();
      assertThat(store.getLogs()).hasSize(6);
      for (PartitionLog log : store.getLogs()) {
        assertThat(readLatestValues(log)).isEqualTo(expected.get(log.getPartition()));
      }
    }
  }

  @Test
  void restoresEpochHighWatermarkAndStateWithoutScanning() throws IOException {
    LogStore store = TestLogs.openStore(root, 1);
    PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
    log.setStateProvider(
        new LogStateProvider() {
          @Override
          public StateSnapshot createSnapshot() {
            return new StateSnapshot(log.getEndOffset(), new byte[] {9});
          }
        });
    TestLogs.startEpoch(log, 3);
    for (int count = 0; count < 300; count++) {
      TestLogs.append(log, count, "a=" + "v".repeat(1000));
    }
    log.setHighWatermark(250);
    store.close(42);
    // A scan would stop at this batch.
    try (DiskFile file =
        LocalDisk.INSTANCE.openForWrite(root.resolve("data/events-0/00000000000000000000.log"))) {
      file.write(ByteBuffer.allocate(100), 100);
    }
    try (LogStore reopened = TestLogs.openStore(root, 1)) {
      PartitionLog recovered = reopened.getLogs().getFirst();
      assertThat(reopened.getCleanShutdownEpoch()).hasValue(42);
      assertThat(recovered.getHighWatermark()).isEqualTo(250);
      assertThat(recovered.findByTimestamp(200, 300)).hasValue(new TimestampedOffset(200, 200, 3));
      assertThat(recovered.getRecoveredState().orElseThrow().endOffset()).isEqualTo(300);
      recovered.truncate(299);
      TestLogs.startEpoch(recovered, 4);
      TestLogs.append(recovered, 0, "a=1");
      reopened.commit();
    }
    try (LogStore reopened = TestLogs.openStore(root, 1)) {
      assertThat(reopened.getLogs().getFirst().getRecoveredState()).isEmpty();
    }
  }

  @Test
  void appliesRetentionToWholeSegmentsBelowTheHighWatermark() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      log.setPolicy(createRetention(1000, -1));
      for (int count = 0; count < 6; count++) {
        TestLogs.append(log, count * 100L, "a=1");
      }
      log.setHighWatermark(1);
      store.applyRetention(1150);
      assertThat(log.getStartOffset()).isEqualTo(1);
      log.setHighWatermark(6);
      store.applyRetention(1150);
      assertThat(log.getStartOffset()).isEqualTo(2);
      log.setPolicy(createRetention(-1, log.getSizeBytes() / 2 - 1));
      store.applyRetention(Long.MAX_VALUE);
      assertThat(TestLogs.readRecords(log)).containsExactly("4:a=1", "5:a=1");
      log.setPolicy(createRetention(1000, -1));
      store.applyRetention(2000);
      store.removeDeletedFiles();
      assertThat(TestLogs.listNames(log.getDirectory())).containsExactly("partition.metadata");
    }
    try (LogStore store = TestLogs.openStore(root, 1)) {
      assertThat(store.getLogs().getFirst().getRevision())
          .extracting(Revision::startOffset, Revision::endOffset)
          .containsExactly(6L, 6L);
    }
  }

  @Test
  void reportsOverloadUntilTheDiskCatchesUp() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      TestLogs.append(log, 0, "a=" + "v".repeat(200_000));
      assertThat(store.isOverloaded()).isTrue();
      store.writeBehind();
      assertThat(store.isOverloaded()).isFalse();
      assertThat(log.readCached(0, 1, 0, true)).isNull();
    }
  }

  @Test
  void refusesATopicNameThatLeavesTheDirectory() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      assertThatThrownBy(() -> store.create(TestLogs.TOPIC_ID, "../events", 0))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void cachesNoMoreOfARequestThanItsOwnBatch() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      ByteBuffer batch =
          new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(9_000)).build(0, 0);
      log.append(ByteBuffer.allocate(909_000).put(batch.slice()).flip().slice());
      ByteBuffer cached = log.readCached(0, 1, 0, true).toBuffer();
      assertThat(cached).isEqualTo(batch);
      assertThat(cached.arrayOffset()).isZero();
      assertThat(cached.array().length).isEqualTo(batch.remaining());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(60)
  void completesACheckpointWhileTheDeletionOfAFileIsBlocked(boolean deletesLog) throws Exception {
    var blocked = new CountDownLatch(1);
    var released = new CountDownLatch(1);
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("deleteGradually")
                      && arguments[0].toString().contains("0.log")) {
                    blocked.countDown();
                    released.await();
                  }
                  return method.invoke(LocalDisk.INSTANCE, arguments);
                });
    try (LogStore store = TestLogs.openStore(disk, root, 1, /* isCompactionEnabled= */ true)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      TestLogs.append(log, 0, "a=1");
      store.checkpoint();
      store.start();
      try {
        if (deletesLog) {
          store.delete(log);
        } else {
          log.setHighWatermark(1);
          log.setPolicy(createRetention(1, -1));
        }
        blocked.await();
        PartitionLog current = deletesLog ? store.create(TestLogs.TOPIC_ID, "events", 0) : log;
        TestLogs.append(current, 0, "a=2");
        var checkpoint =
            new FutureTask<>(() -> {
              store.checkpoint();
              return current.getDurableEndOffset();
            });
        Thread.ofPlatform().start(checkpoint);
        assertThat(checkpoint).succeedsWithin(Duration.ofSeconds(20));
      } finally {
        released.countDown();
      }
    }
  }

  @Test
  void expiresRecordsWithoutTimestampsByTheTimeOfTheirFile() throws IOException {
    long writeTimeMs = 1_700_000_000_000L;
    LogStore first = TestLogs.openStore(root, 1 << 20);
    TestLogs.append(first.create(TestLogs.TOPIC_ID, "events", 0), -1, "a=1", "a=2");
    first.close(1);
    Files.setLastModifiedTime(
        root.resolve("data/events-0/00000000000000000000.log"), FileTime.fromMillis(writeTimeMs));
    try (LogStore store = TestLogs.openStore(root, 1 << 20)) {
      PartitionLog log = store.getLogs().getFirst();
      log.setPolicy(
          new LogPolicy(1 << 20, Long.MAX_VALUE, true, 2000, -1, true, 0, 0, Long.MAX_VALUE, 0));
      log.setHighWatermark(2);
      log.roll();
      store.compact(writeTimeMs);
      store.applyRetention(writeTimeMs + 2000);
      assertThat(TestLogs.readRecords(log)).containsExactly("1:a=2");
      store.applyRetention(writeTimeMs + 2001);
      assertThat(TestLogs.readRecords(log)).isEmpty();
    }
  }

  @Test
  void rollsAndExpiresACachedSegmentWithoutTimestamps() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      log.setPolicy(new LogPolicy(1 << 20, 1000, true, 2000, -1, false, 0, 0, Long.MAX_VALUE, 0));
      for (long nowMs : new long[] {0, 1001, 1002}) {
        TestLogs.append(log, -1, "a=1");
        log.setHighWatermark(log.getEndOffset());
        store.applyRetention(nowMs);
      }
      assertThat(log.getSegments().copySegments())
          .map(Segment::getBaseOffset)
          .containsExactly(0L, 2L);
      store.applyRetention(System.currentTimeMillis() + 60_000);
      assertThat(log.getStartOffset()).isEqualTo(3);
    }
  }

  @Test
  @Timeout(30)
  void skipsCompactionWithoutAPermitOnceItStops() throws IOException {
    var budget = new ResourceBudget(8 << 20, 8 << 20, 1024);
    StoreConfig config = StoreConfig.from(new Config("test", Map.of()), budget, 2);
    var location =
        new WitnessLocation.OtherDevice(
            Files.createDirectory(root.resolve("data")), root.resolve("witness"));
    LogStore store = LogStore.open(LocalDisk.INSTANCE, location, Uuid.ZERO, config);
    store.compact(7);
    store.close();
    assertThat(config.compactionPermits().createPermit().acquire(() -> true)).isTrue();

    store.compactWithPermit();

    assertThat(store.getStatus().lastCompaction().startTimeMs()).isEqualTo(7);
  }

  @Test
  void countsEveryCachedByteInTheBudgetOfItsNode() throws IOException {
    var budget = new ResourceBudget(8 << 20, 8 << 20, 1024);
    StoreConfig config = StoreConfig.from(new Config("test", Map.of()), budget, 2);
    MemoryPool pool = budget.getPool(MemoryOwner.BATCH_CACHE);
    assertThat(config.cacheBytes()).isEqualTo(512 << 10);
    assertThat(config.maxOpenFileCount()).isEqualTo(64);
    var location =
        new WitnessLocation.OtherDevice(
            Files.createDirectory(root.resolve("data")), root.resolve("witness"));
    try (LogStore store = LogStore.open(LocalDisk.INSTANCE, location, Uuid.ZERO, config)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      ByteBuffer small = new RecordBatchBuilder().append(0, null, null).build(0, 0);
      ByteBuffer large =
          new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(600_000)).build(1, 0);
      log.append(
          ByteBuffer.allocate(small.remaining() + large.remaining()).put(small).put(large).flip());
      log.truncate(1);
      assertThat(pool.getUsedBytes()).isBetween(600_000L, 601_000L);
      assertThat(store.isOverloaded()).isTrue();
      store.writeBehind();
      assertThat(pool.getUsedBytes()).isZero();
      TestLogs.append(log, 0, "a=1");
      assertThat(pool.getUsedBytes()).isPositive();
      store.delete(log);
      assertThat(pool.getUsedBytes()).isZero();
    }
  }

  private static LogPolicy createRetention(long retentionMs, long retentionBytes) {
    return new LogPolicy(
        1, Long.MAX_VALUE, true, retentionMs, retentionBytes, false, 0, 0, Long.MAX_VALUE, 1);
  }

  private static Map<String, String> writeRandomly(LogStore store, int partition)
      throws IOException {
    var random = new SplittableRandom(partition);
    var latestValues = new HashMap<String, String>();
    var progress = new Semaphore(0);
    PartitionLog log = null;
    for (int round = 0; round < 900; round++) {
      if (round % 300 == 0) {
        if (log != null) {
          store.delete(log);
        }
        log = store.create(TestLogs.TOPIC_ID, "events", partition);
        log.setPolicy(
            new LogPolicy(
                32 << 10,
                Long.MAX_VALUE,
                false,
                -1,
                -1,
                partition % 2 == 0,
                0,
                0,
                Long.MAX_VALUE,
                0.1));
        log.setStateProvider(
            new LogStateProvider() {
              @Override
              public void handleDurableOffset() {
                progress.release();
              }
            });
        latestValues.clear();
      }
      long endOffset = log.getEndOffset();
      TestLogs.append(log, 0, "uncommitted=" + "v".repeat(random.nextInt(9000)));
      log.read(random.nextLong(endOffset + 1), Long.MAX_VALUE, 5000, true);
      log.truncate(endOffset);
      String key = "key" + random.nextInt(20);
      latestValues.put(key, round + "v".repeat(random.nextInt(2000)));
      TestLogs.append(log, 0, key + "=" + latestValues.get(key));
      if (round % 3 == 2) {
        while (log.getDurableEndOffset() < log.getEndOffset()) {
          progress.acquireUninterruptibly();
        }
        log.setHighWatermark(log.getEndOffset());
      }
    }
    assertThat(readLatestValues(log)).isEqualTo(latestValues);
    return latestValues;
  }

  private static Map<String, String> readLatestValues(Log log) throws IOException {
    return TestLogs.readRecords(log).stream()
        .map(record -> record.split("[:=]", -1))
        .collect(Collectors.toMap(parts -> parts[1], parts -> parts[2], (_, later) -> later));
  }
}
