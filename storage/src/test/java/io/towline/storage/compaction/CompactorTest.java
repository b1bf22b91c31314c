package io.towline.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.LogStateProvider;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TestLogs;
import io.towline.storage.log.TransactionOutcomes;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompactorTest {
  private static final long TOMBSTONE_MS = 1000;

  @TempDir Path root;
  private LogStore store;
  private PartitionLog log;

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void keepsTheLatestRecordOfEachKeyAtItsOffset(Compression compression) throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(
        log, new RecordBatchBuilder().setCompression(compression), 0, "a=1", "b=1", "c=1");
    TestLogs.append(log, 0, "a=2");
    TestLogs.append(log, 0, "a=3", "c=2");
    sealSegments();
    TestLogs.append(log, 0, "b=2");
    store.compact(0);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:b=1", "4:a=3", "5:c=2", "6:b=2");
    RecordBatch first = TestLogs.readBatches(log).getFirst();
    assertThat(first.compression()).isEqualTo(compression);
    assertThat(first.endOffset()).isEqualTo(3);
    assertThat(RecordBatch.wrap(log.read(3, 7, 0, true)).baseOffset()).isEqualTo(4);
  }

  @Test
  void skipsSelectedSegmentsThatAreDeletedBeforeTheLogHasADirectory() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 0, "a=1", "a=2");
    sealSegments();
    // The confirmation follows the selection.
    var guard =
        new ScriptedGuard(() -> {
          log.deletePrefix(2);
          return CompletableFuture.completedFuture(true);
        });

    assertThat(
            new Compactor(log, LocalDisk.INSTANCE, 0, _ -> 0, 1 << 20, () -> false)
                .compact(new PolicyConfirmation(List.of(log), guard, () -> {})))
        .isFalse();
    assertThat(log.getStartOffset()).isEqualTo(2);
  }

  @Test
  void checksThePolicyOncePerRoundAndCompactsNoLaterRecord() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    PartitionLog other = store.create(TestLogs.TOPIC_ID, "table", 1);
    other.setPolicy(log.getPolicy());
    List<PartitionLog> logs = List.of(log, other);
    var checkCount = new AtomicInteger();
    for (PartitionLog compacted : logs) {
      appendSealedSegment(compacted, "a=1", "a=2");
    }
    store.setCleanupGuard(
        new ScriptedGuard(() -> {
          checkCount.incrementAndGet();
          logs.forEach(written -> appendSealedSegment(written, "a=3"));
          return CompletableFuture.completedFuture(true);
        }));

    store.compact(0);

    assertThat(checkCount).hasValue(1);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:a=2", "2:a=3");
    assertThat(TestLogs.readRecords(other)).containsExactly("1:a=2", "2:a=3");
  }

  @Test
  void defersAPassUntilItsPolicyIsConfirmedAndRetriesAFailedConfirmation() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    appendSealedSegment(log, "a=1", "a=2");
    var results = new ArrayList<CompletableFuture<Boolean>>();
    store.setCleanupGuard(
        new ScriptedGuard(() -> {
          results.add(new CompletableFuture<>());
          return results.getLast();
        }));

    store.compact(0);
    results.getLast().completeExceptionally(new IOException("Timed out"));
    store.compact(0);
    store.compact(0);
    assertThat(TestLogs.readRecords(log)).containsExactly("0:a=1", "1:a=2");

    appendSealedSegment(log, "a=3");
    results.getLast().complete(true);
    store.compact(0);

    assertThat(results).hasSize(2);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:a=2", "2:a=3");
  }

  @Test
  void removesNothingWhileTheCleanerIsDisabled() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 0, "a=1", "a=2");
    LogPolicy policy = log.getPolicy();
    store.close(1);
    store = TestLogs.openStore(LocalDisk.INSTANCE, root, 1 << 20, /* isCompactionEnabled= */ false);
    log = store.getLogs().getFirst();
    log.setPolicy(policy);
    sealSegments();

    store.compact(0);

    assertThat(TestLogs.readRecords(log)).containsExactly("0:a=1", "1:a=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removesNoRecordBecauseOfAnOpenOrAbortedTransaction(boolean isOpen) throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 0, "a=1");
    TestLogs.append(
        log, new RecordBatchBuilder().setTransactional(true).setProducer(7, (short) 0, 0), 0, "a");
    var aborted = new AbortedTransactions();
    if (!isOpen) {
      aborted.addRange(7, 1, 2);
    }
    log.setStateProvider(
        new LogStateProvider() {
          @Override
          public TransactionOutcomes getTransactionOutcomes() {
            return new TransactionOutcomes(isOpen ? 1 : 2, aborted);
          }
        });
    sealSegments();

    store.compact(5000);
    store.compact(5000 + TOMBSTONE_MS);

    assertThat(TestLogs.readRecords(log))
        .isEqualTo(isOpen ? List.of("0:a=1", "1:a") : List.of("0:a=1"));
  }

  @Test
  void ignoresRecordsAboveTheHighWatermarkOrWithinTheMinimumLag() throws IOException {
    createLog(1 << 20, 500, Long.MAX_VALUE);
    TestLogs.append(log, 0, "a=1");
    sealSegments();
    TestLogs.append(log, 1000, "a=2");
    log.roll();
    store.compact(2000);
    sealSegments();
    store.compact(1400);
    assertThat(TestLogs.readRecords(log)).containsExactly("0:a=1", "1:a=2");
    store.compact(1500);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:a=2");
    assertThat(TestLogs.listNames(log.getDirectory()))
        .containsExactly("00000000000000000000.log", "partition.metadata");
  }

  @Test
  void appliesTheMinimumLagToTheFileTimeOfASegmentWithoutTimestamps() throws IOException {
    createLog(1 << 20, 500, Long.MAX_VALUE);
    TestLogs.append(log, -1, "a=1", "a=2");
    Path path = log.getSegments().getLast().getPath();
    sealSegments();
    log.flushSegments();
    LocalDisk.INSTANCE.setModifiedTimeMs(path, 1000);

    store.compact(1499);
    assertThat(TestLogs.readRecords(log)).containsExactly("0:a=1", "1:a=2");
    store.compact(1500);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:a=2");
  }

  @Test
  void keepsATombstoneForItsRetentionAcrossARestart() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 0, "a=1", "a", "b=1");
    sealSegments();
    store.compact(5000);
    LogPolicy policy = log.getPolicy();
    store.close(1);
    store = TestLogs.openStore(root, 1 << 20);
    log = store.getLogs().getFirst();
    log.setPolicy(policy);
    store.compact(5000 + TOMBSTONE_MS - 1);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:a", "2:b=1");
    store.compact(5000 + TOMBSTONE_MS);
    assertThat(TestLogs.readRecords(log)).containsExactly("2:b=1");
  }

  @Test
  void keepsAnExpiredTombstoneWhileItIsTheLastRecord() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 0, "a", "b");
    sealSegments();
    store.compact(0);
    store.compact(TOMBSTONE_MS);
    assertThat(TestLogs.readRecords(log)).containsExactly("1:b");

    TestLogs.append(log, 0, "c=1");
    sealSegments();
    store.compact(2 * TOMBSTONE_MS);
    store.compact(3 * TOMBSTONE_MS);
    assertThat(TestLogs.readRecords(log)).containsExactly("2:c=1");
  }

  @Test
  void keepsTheCachedHeadersOfAKnownProducerAndTheLastEmptyOneAtAnyAge() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    for (int sequence = 0; sequence < 6; sequence++) {
      TestLogs.append(log, new RecordBatchBuilder().setProducer(8, (short) 0, sequence), 0, "a=1");
    }
    for (int sequence = 0; sequence < 4; sequence++) {
      TestLogs.append(
          log,
          new RecordBatchBuilder().setProducer(9, (short) 0, sequence),
          0,
          sequence < 3 ? "a=1" : "b=1");
    }
    TestLogs.append(log, new RecordBatchBuilder().setProducer(10, (short) 0, 0), 0, "a=1");
    TestLogs.append(log, 0, "a=2");
    log.setStateProvider(
        new LogStateProvider() {
          @Override
          public Map<Long, SequenceRun> getSequenceRuns() {
            return Map.of(
                8L,
                new SequenceRun((short) 0, 6, 6, 4, -1),
                9L,
                new SequenceRun((short) 0, 4, 4, 9, -1));
          }
        });
    sealSegments();
    store.compact(Duration.ofDays(30).toMillis());

    assertThat(TestLogs.readBatches(log))
        .extracting(
            RecordBatch::producerId,
            RecordBatch::baseSequence,
            EmptyBatches::getPrecedingSequenceCount)
        .containsExactly(
            tuple(8L, 0, 0L),
            tuple(8L, 4, 4L),
            tuple(8L, 5, 5L),
            tuple(9L, 2, 2L),
            tuple(9L, 3, 0L),
            tuple(-1L, -1, 0L));
    assertThat(TestLogs.readRecords(log)).containsExactly("9:b=1", "11:a=2");
  }

  @ParameterizedTest
  @CsvSource({"2, 100", "1, 200"})
  void keepsTheTimestampOfAnEmptyBatchOnlyIfItIsCached(long firstCachedOffset, long expected)
      throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 100, "a=1");
    TestLogs.append(log, new RecordBatchBuilder().setProducer(8, (short) 0, 0), 200, "b=1");
    sealSegments();
    TestLogs.append(log, new RecordBatchBuilder().setProducer(8, (short) 0, 1), 300, "b=2");
    sealSegments();
    log.setStateProvider(
        new LogStateProvider() {
          @Override
          public Map<Long, SequenceRun> getSequenceRuns() {
            return Map.of(8L, new SequenceRun((short) 0, 2, 2, firstCachedOffset, -1));
          }
        });
    // No two segments fit in one.
    log.setPolicy(new LogPolicy(1, Long.MAX_VALUE, false, -1, -1, true, 0, 0, Long.MAX_VALUE, 0));

    store.compact(300);

    assertThat(TestLogs.readRecords(log)).containsExactly("0:a=1", "2:b=2");
    assertThat(TestLogs.readBatches(log))
        .extracting(RecordBatch::maxTimestamp)
        .containsExactly(100L, expected, 300L);
  }

  @Test
  void givesTheFillerOfACompactedGapTheTimestampOfItsSegment() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    TestLogs.append(log, 5_000, "a=1");
    log.flushSegments();

    Segment filler =
        FillerSegments.writeCompactedFiller(
            LocalDisk.INSTANCE, log.getSegments().getLast(), 3, _ -> 0);

    assertThat(LocalDisk.INSTANCE.getModifiedTimeMs(filler.getPath())).isEqualTo(5_000);
  }

  /**
   * The buffer holds 1,024 keys, so each round spills, and the later ones over a compacted part.
   */
  @Test
  void compactsInOnePassWhenKeysSpillToDisk() throws IOException {
    createLog(32 << 10, 0, 100);
    var random = new Random(1);
    var expectedByKey = new LinkedHashMap<String, String>();
    for (int round = 0; round < 3; round++) {
      for (int batch = 0; batch < 300; batch++) {
        String[] records = new String[50];
        for (int index = 0; index < records.length; index++) {
          // One key fills chunks of its bucket.
          String key = "key" + (index % 5 == 0 ? 0 : random.nextInt(20_000));
          records[index] = key + "=" + round;
          expectedByKey.remove(key);
          expectedByKey.put(key, (log.getEndOffset() + index) + ":" + records[index]);
        }
        TestLogs.append(log, 0, records);
      }
      sealSegments();

      store.compact(101);

      assertThat(TestLogs.readRecords(log)).isEqualTo(List.copyOf(expectedByKey.values()));
    }
    assertThat(root.resolve("data/towline-compaction-keys")).doesNotExist();
  }

  @Test
  void finishesInSeveralPassesWhenKeysExceedTheBuffer() throws IOException {
    createLog(1, 0, 100);
    for (String record : List.of("a=1", "b=1", "a=2", "b=2")) {
      TestLogs.append(log, 0, record);
    }
    log.setHighWatermark(4);
    for (int pass = 0; pass < 4; pass++) {
      store.compact(101);
    }
    assertThat(TestLogs.readRecords(log)).containsExactly("2:a=2", "3:b=2");
  }

  @Test
  void letsRecordsExpireHoweverOftenItMergesSegments() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    log.setPolicy(new LogPolicy(1 << 20, 1000, true, 3000, -1, true, 0, 0, Long.MAX_VALUE, 0));
    for (long second = 1; second <= 10; second++) {
      TestLogs.append(log, second * 1000, "key" + second + "=1");
      sealSegments();
      store.compact(second * 1000);
      store.applyRetention(second * 1000);
    }
    assertThat(TestLogs.readRecords(log))
        .containsExactly("6:key7=1", "7:key8=1", "8:key9=1", "9:key10=1");
  }

  @Test
  void endsAPassBeforeItsLogBecomesAStray() throws Exception {
    var rename =
        new FutureTask<Void>(() -> {
          store.renameToStray(log, "its topic is gone");
          return null;
        });
    var renamer = new Thread(rename);
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(LocalDisk.INSTANCE, arguments);
          if (method.getName().equals("openForWrite")
              && arguments[0].toString().endsWith(".cleaned")) {
            renamer.start();
            while (renamer.isAlive() && renamer.getState() != Thread.State.WAITING) {
              renamer.join(1);
            }
          }
          return result;
        };
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
    store = TestLogs.openStore(disk, root, 1 << 20, /* isCompactionEnabled= */ true);
    log = store.create(TestLogs.TOPIC_ID, "table", 0);
    log.setPolicy(new LogPolicy(1 << 20, Long.MAX_VALUE, false, -1, -1, true, 0, 0, 0, 0));
    appendSealedSegment(log, "a=1", "a=2");
    store.compact(0);
    rename.get();

    assertThat(store.hasFailed()).isFalse();
    assertThat(TestLogs.listNames(root.resolve("data/table-0.1-stray")))
        .contains("00000000000000000000.log")
        .noneMatch(name -> name.endsWith(".cleaned"));
  }

  @Test
  void formsNoSegmentWhoseOffsetsStockCannotIndex() throws IOException {
    createLog(1 << 20, 0, Long.MAX_VALUE);
    for (long offset = 0; offset < 4L << 30; offset += 1L << 30) {
      log.append(new RecordBatchBuilder().append(0, ByteBuffer.allocate(1), null).build(offset, 0));
    }
    sealSegments();
    store.compact(0);

    assertThat(log.getCompaction().cleanOffset()).isEqualTo(log.getEndOffset());
    assertThat(log.getSegments().copySegments())
        .allMatch(segment -> segment.getEndOffset() - segment.getBaseOffset() <= 1L << 31);
  }

  private void createLog(long bufferBytes, long minLagMs, long maxLagMs) throws IOException {
    store = TestLogs.openStore(root, bufferBytes);
    log = store.create(TestLogs.TOPIC_ID, "table", 0);
    log.setPolicy(
        new LogPolicy(
            1 << 20, Long.MAX_VALUE, false, -1, -1, true, TOMBSTONE_MS, minLagMs, maxLagMs, 0.1));
  }

  private static void appendSealedSegment(PartitionLog target, String... records) {
    TestLogs.append(target, 0, records);
    target.roll();
    target.setHighWatermark(target.getEndOffset());
  }

  private void sealSegments() {
    log.roll();
    log.setHighWatermark(log.getEndOffset());
  }

  private record ScriptedGuard(Supplier<CompletableFuture<Boolean>> confirmation)
      implements CleanupGuard {
    @Override
    public boolean allowsCleanup(PartitionLog log) {
      return true;
    }

    @Override
    public boolean allowsCompaction(PartitionLog log) {
      return allowsCleanup(log);
    }

    @Override
    public CompletableFuture<Boolean> confirmPolicies() {
      return confirmation.get();
    }

    @Override
    public LongUnaryOperator createExpiryClock(long wallClockMs, long retentionMs) {
      return _ -> wallClockMs;
    }

    @Override
    public void expireRecords(PartitionLog log, LogPolicy policy, long startOffset) {
      log.deletePrefix(startOffset);
    }
  }
}
