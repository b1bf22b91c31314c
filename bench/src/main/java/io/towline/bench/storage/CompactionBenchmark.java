package io.towline.bench.storage;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Times the compaction of one log at several key counts, and checks that exactly the last record of
 * each key remains. Each key is written once, and then as many skewed updates follow. The arguments
 * are an empty directory and the key counts.
 */
public final class CompactionBenchmark {
  private static final int ROUND_COUNT = 3;
  private static final int BATCH_RECORD_COUNT = 400;
  private static final int KEY_BYTES = 16;
  private static final int VALUE_BYTES = 16;
  private static final LogPolicy POLICY =
      new LogPolicy(
          1 << 30, Long.MAX_VALUE, false, -1, -1, true, Long.MAX_VALUE, 0, Long.MAX_VALUE, 0.01);

  private CompactionBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String keyCount : List.of(arguments).subList(1, arguments.length)) {
        measureCompaction(
            Files.createTempDirectory(Path.of(arguments[0]), "store"), Integer.parseInt(keyCount));
      }
    }
  }

  private static void measureCompaction(Path directory, int keyCount) throws IOException {
    try (LogStore store = StorageBenchmark.openStore(directory, Map.of())) {
      PartitionLog log = store.create(new Uuid(1, 1), "events", 0);
      log.setPolicy(POLICY);
      int[] lastOffsets = writeRecords(log, keyCount);
      log.roll();
      store.checkpoint();
      log.setHighWatermark(log.getEndOffset());
      store.setCleanupGuard(CleanupGuard.ALLOW_ALL);
      long sizeBytes = log.getSizeBytes();
      long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long startNanos = System.nanoTime();
      int passCount = 0;
      for (; log.getCompaction().cleanOffset() < log.getEndOffset(); passCount++) {
        store.compact(System.currentTimeMillis());
      }
      double nanos = (double) (System.nanoTime() - startNanos);
      double cpuNanos =
          (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos);
      verifyRecords(log, lastOffsets);
      System.out.printf(
          "keyCount=%d passCount=%d seconds=%.2f MB/s=%.0f ns/record=%.0f cpuNs/record=%.0f%n",
          keyCount,
          passCount,
          nanos / 1e9,
          sizeBytes * 1e3 / nanos,
          nanos / log.getEndOffset(),
          cpuNanos / log.getEndOffset());
    }
    StorageBenchmark.deleteStore(directory);
  }

  /** Returns the offset of each key's last record. */
  private static int[] writeRecords(PartitionLog log, int keyCount) throws IOException {
    var lastOffsets = new int[keyCount];
    var random = new SplittableRandom();
    var builder = new RecordBatchBuilder();
    var key = ByteBuffer.allocate(KEY_BYTES);
    var value = ByteBuffer.allocate(VALUE_BYTES);
    for (int offset = 0; offset < 2 * keyCount; offset++) {
      int keyIndex =
          offset < keyCount ? offset : (int) (keyCount * Math.pow(random.nextDouble(), 2));
      lastOffsets[keyIndex] = offset;
      builder.append(0, key.clear().putInt(0, keyIndex), value.clear().putInt(0, offset));
      if (offset + 1 - log.getEndOffset() == BATCH_RECORD_COUNT || offset + 1 == 2 * keyCount) {
        log.append(builder.build(log.getEndOffset(), 0));
        if (log.getUnwrittenBytes() > 16 << 20) {
          log.flushSegments();
          log.evict(0);
        }
      }
    }
    return lastOffsets;
  }

  private static void verifyRecords(PartitionLog log, int[] lastOffsets) throws IOException {
    var recordCount = new int[1];
    log.forEachBatch(
        0,
        bytes -> {
          for (RecordCursor record = RecordBatch.wrap(bytes).openCursor(); record.next(); ) {
            int expected = lastOffsets[requireNonNull(record.key()).getInt()];
            if (record.offset() != expected || record.requireValue().getInt() != expected) {
              throw new IllegalStateException(
                  "The record at offset=%d is not its key's last, at offset=%d"
                      .formatted(record.offset(), expected));
            }
            recordCount[0]++;
          }
        });
    if (recordCount[0] != lastOffsets.length) {
      throw new IllegalStateException(
          "%d records remain of keyCount=%d".formatted(recordCount[0], lastOffsets.length));
    }
  }
}
