package io.towline.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.compaction.CompactionPermits;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Builds and reads the logs of tests, whose records have the text form {@code key=value}. */
public final class TestLogs {
  static final int MAX_OPEN_FILE_COUNT = 6;
  public static final Uuid TOPIC_ID = new Uuid(7, 7);
  public static final LogConfig CONFIG = new LogConfig(1 << 20, Long.MAX_VALUE, 1 << 16, 0);

  private static final Map<Log, Integer> EPOCHS = Collections.synchronizedMap(new WeakHashMap<>());

  private TestLogs() {}

  public static Log openLog(Path directory) throws IOException {
    return Log.open(LocalDisk.INSTANCE, directory, Uuid.METADATA_TOPIC_ID, CONFIG, 0);
  }

  /** Opens the store in {@code root/data}, with limits that small tests reach. */
  public static LogStore openStore(Path root, long compactionBufferBytes) throws IOException {
    return openStore(
        LocalDisk.INSTANCE, root, compactionBufferBytes, /* isCompactionEnabled= */ true);
  }

  public static LogStore openStore(
      Disk disk, Path root, long compactionBufferBytes, boolean isCompactionEnabled)
      throws IOException {
    LogStore store =
        LogStore.open(
            disk,
            new WitnessLocation.Memory(
                Files.createDirectories(root.resolve("data")), root.resolve("witness"), root),
            Uuid.ZERO,
            new StoreConfig(
                256 << 10,
                8 << 10,
                128 << 10,
                MAX_OPEN_FILE_COUNT,
                3,
                20,
                isCompactionEnabled,
                20,
                compactionBufferBytes,
                0,
                0,
                new MemoryPool(128 << 10),
                CompactionPermits.createForHeap(1 << 28, 1 << 20)));
    store.setCleanupGuard(CleanupGuard.ALLOW_ALL);
    return store;
  }

  /** Appends one batch. A record without {@code =} is a tombstone. */
  public static void append(
      Log log, RecordBatchBuilder builder, long timestamp, String... records) {
    for (String record : records) {
      String[] parts = record.split("=", 2);
      builder.append(
          timestamp, UTF_8.encode(parts[0]), parts.length == 1 ? null : UTF_8.encode(parts[1]));
    }
    log.append(
        builder.build(
            log.getEndOffset(),
            Math.max(EPOCHS.getOrDefault(log, 0), log.getEpochs().getLastEpoch())));
  }

  public static void append(Log log, long timestamp, String... records) {
    append(log, new RecordBatchBuilder(), timestamp, records);
  }

  /** Makes the following appends use {@code epoch}. */
  public static void startEpoch(Log log, int epoch) {
    EPOCHS.put(log, epoch);
  }

  public static List<RecordBatch> readBatches(Log log) throws IOException {
    var batches = new ArrayList<RecordBatch>();
    log.forEachBatch(0, bytes -> batches.add(RecordBatch.wrap(bytes)));
    return batches;
  }

  /** Returns each record as {@code offset:key=value}. */
  public static List<String> readRecords(Log log) throws IOException {
    var records = new ArrayList<String>();
    for (RecordBatch batch : readBatches(log)) {
      batch.ensureValid();
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        records.add(
            record.offset()
                + ":"
                + UTF_8.decode(record.key())
                + (record.value() == null ? "" : "=" + UTF_8.decode(record.value())));
      }
    }
    return records;
  }

  public static List<String> listNames(Path directory) throws IOException {
    return LocalDisk.INSTANCE.list(directory).stream()
        .map(path -> path.getFileName().toString())
        .toList();
  }
}
