package io.towline.bench.storage;

import io.towline.config.Config;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.StorageSettings;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogConfig;
import io.towline.storage.log.LogStateProvider;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Prints the sync latency of the metadata log with and without preallocation, and the throughput of
 * a data directory with and without its write-ahead log. The argument is an empty directory.
 */
public final class StorageBenchmark {
  private static final int ROUND_COUNT = 3;
  private static final int FLUSH_COUNT = 5_000;
  private static final long RUN_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A closed loop that keeps {@code inFlightCount} batches waiting for a sync. */
  private record Shape(int partitionCount, int valueBytes, int inFlightCount) {}

  private record PendingAppend(long endOffset, long startNanos) {}

  private StorageBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path root = Path.of(arguments[0]);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int preallocateBytes : new int[] {0, 64 << 10, 256 << 10, 1 << 20}) {
        measureFlush(Files.createTempDirectory(root, "log"), preallocateBytes);
      }
      measureDisk(root.resolve("raw"));
      for (Shape shape :
          List.of(
              new Shape(1200, 200, 8),
              new Shape(1200, 200, 256),
              new Shape(12, 16 << 10, 256),
              new Shape(12, 16 << 10, 1024),
              new Shape(12, 1 << 20, 24))) {
        for (int bypassBytes : new int[] {0, 32 << 10, Integer.MAX_VALUE}) {
          measureStore(Files.createTempDirectory(root, "store"), shape, bypassBytes);
        }
      }
    }
  }

  private static void measureFlush(Path directory, int preallocateBytes) throws IOException {
    var latencies = new Histogram(3);
    try (Log log =
        Log.open(
            LocalDisk.INSTANCE,
            directory,
            Uuid.METADATA_TOPIC_ID,
            new LogConfig(1 << 30, Long.MAX_VALUE, preallocateBytes, 0),
            0)) {
      log.flush();
      for (int count = 0; count < FLUSH_COUNT; count++) {
        log.append(
            new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(150)).build(count, 0));
        long startNanos = System.nanoTime();
        log.flush();
        latencies.recordValue(System.nanoTime() - startNanos);
      }
    }
    System.out.printf(
        "flush preallocateBytes=%d %s%n", preallocateBytes, formatLatencies(latencies));
    LocalDisk.INSTANCE.deleteDirectory(directory);
  }

  /** Measures the roofline: sequential writes to one file, synced every 8 MiB. */
  private static void measureDisk(Path path) throws IOException {
    ByteBuffer block = createValue(8 << 20);
    long sizeBytes = 0;
    long startNanos = System.nanoTime();
    try (DiskFile file = LocalDisk.INSTANCE.openForWrite(path)) {
      for (; System.nanoTime() - startNanos < RUN_NANOS; sizeBytes += block.remaining()) {
        file.write(block, sizeBytes);
        file.sync();
      }
    }
    System.out.printf("disk MB/s=%.0f%n", sizeBytes * 1e3 / (System.nanoTime() - startNanos));
    Files.delete(path);
  }

  private static void measureStore(Path directory, Shape shape, int bypassBytes)
      throws IOException {
    var latencies = new ConcurrentHistogram(3);
    try (LogStore store =
        openStore(
            directory,
            Map.of(StorageSettings.WAL_BYPASS_BYTES.name(), Integer.toString(bypassBytes)))) {
      for (int partition = 0; partition < shape.partitionCount; partition++) {
        store
            .create(new Uuid(1, 1), "events", partition)
            .append(new RecordBatchBuilder().append(0, null, null).build(0, 0));
      }
      store.commit();
      store.checkpoint();
      store.start();
      long startNanos = System.nanoTime();
      appendBatches(store, shape, latencies);
      // Bytes that are only in the write-ahead log are a cost that a longer run would pay.
      store.checkpoint();
      double rate = latencies.getTotalCount() * 1e9 / (System.nanoTime() - startNanos);
      System.out.printf(
          "%s bypassBytes=%d batches/s=%.0f MB/s=%.0f %s%n",
          shape, bypassBytes, rate, rate * shape.valueBytes / 1e6, formatLatencies(latencies));
    }
    deleteStore(directory);
  }

  static LogStore openStore(Path directory, Map<String, String> settings) throws IOException {
    return LogStore.open(
        LocalDisk.INSTANCE,
        new WitnessLocation.Memory(directory, directory.resolve("witness"), directory),
        Uuid.ZERO,
        StoreConfig.from(new Config("benchmark", settings)));
  }

  static void deleteStore(Path directory) throws IOException {
    for (Path path : LocalDisk.INSTANCE.list(directory)) {
      if (Files.isDirectory(path)) {
        LocalDisk.INSTANCE.deleteDirectory(path);
      }
    }
    LocalDisk.INSTANCE.deleteDirectory(directory);
  }

  private static void appendBatches(LogStore store, Shape shape, Histogram latencies) {
    var permits = new Semaphore(shape.inFlightCount);
    List<PartitionLog> logs = store.getLogs();
    var queues = new ArrayList<Deque<PendingAppend>>();
    for (PartitionLog log : logs) {
      var queue = new ArrayDeque<PendingAppend>();
      queues.add(queue);
      log.setStateProvider(
          new LogStateProvider() {
            @Override
            public void handleDurableOffset() {
              synchronized (queue) {
                while (!queue.isEmpty()
                    && queue.getFirst().endOffset <= log.getDurableEndOffset()) {
                  latencies.recordValue(System.nanoTime() - queue.removeFirst().startNanos);
                  permits.release();
                }
              }
            }
          });
    }
    ByteBuffer template =
        new RecordBatchBuilder().append(0, null, createValue(shape.valueBytes)).build(0, 0);
    var random = new SplittableRandom(1);
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < RUN_NANOS; ) {
      if (store.isOverloaded()) {
        LockSupport.parkNanos(100_000);
        continue;
      }
      permits.acquireUninterruptibly();
      // Cubing skews the load: a tenth of the partitions gets almost half of it.
      int index = (int) (Math.pow(random.nextDouble(), 3) * logs.size());
      PartitionLog log = logs.get(index);
      ByteBuffer batch = ByteBuffer.allocate(template.remaining()).put(template.duplicate()).flip();
      RecordBatch.wrap(batch).setBaseOffset(log.getEndOffset());
      Deque<PendingAppend> queue = queues.get(index);
      synchronized (queue) {
        queue.add(new PendingAppend(log.getEndOffset() + 1, System.nanoTime()));
      }
      log.append(batch);
    }
    permits.acquireUninterruptibly(shape.inFlightCount);
  }

  private static ByteBuffer createValue(int sizeBytes) {
    var value = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(value);
    return ByteBuffer.wrap(value);
  }

  private static String formatLatencies(Histogram nanos) {
    return "p50Us=%d p99Us=%d p999Us=%d"
        .formatted(
            nanos.getValueAtPercentile(50) / 1000,
            nanos.getValueAtPercentile(99) / 1000,
            nanos.getValueAtPercentile(99.9) / 1000);
  }
}
