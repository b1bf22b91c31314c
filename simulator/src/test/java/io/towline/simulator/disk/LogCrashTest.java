package io.towline.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Crashes and damages a standalone log, as the metadata log is. */
class LogCrashTest {
  private static final Path DIRECTORY = Path.of("/data/log-0");
  private static final Path FIRST_SEGMENT = DIRECTORY.resolve("00000000000000000000.log");
  private static final LogConfig SMALL_SEGMENTS = new LogConfig(8192, Long.MAX_VALUE, 16384, 1024);
  private static final LogConfig ONE_SEGMENT = new LogConfig(1 << 30, Long.MAX_VALUE, 1 << 16, 0);

  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void keepsFlushedBatchesAndReportsNoDamageAfterAnyCrash() {
    for (int seed = 0; seed < Integer.getInteger("towline.seeds", 300); seed++) {
      try {
        runCrashes(new SplittableRandom(seed));
      } catch (AssertionError | IOException | RuntimeException e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }

  @Test
  void powerLossDoesNotRestoreBytesThatAKilledProcessTruncated() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var crashingDisk = new MemoryDisk();
      var model = new LogModel(random);
      Log log = open(crashingDisk, ONE_SEGMENT, 0);
      IntStream.range(0, 10).forEach(_ -> model.appendBatches(log));
      log.flush();
      crashingDisk.killProcess();
      try (DiskFile file = crashingDisk.openForWrite(FIRST_SEGMENT)) {
        file.truncate(0);
      }
      Log restarted = open(crashingDisk, ONE_SEGMENT, 0);
      new LogModel(random).appendBatches(restarted);
      crashingDisk.failAfterOperations(random.nextInt(10));
      var _ = catchIOException(restarted::flush);

      crashingDisk.losePower(random);

      assertThat(open(crashingDisk, ONE_SEGMENT, 0).getDamage()).as("seed=%d", seed).isEmpty();
    }
  }

  // Jepsen, NATS 2.12.1; Protocol-Aware Recovery (2018)
  @Test
  void reportsOrExcludesEveryFlippedBit() throws IOException {
    List<ByteBuffer> batches = writeLog(ONE_SEGMENT, 4);
    long sizeBytes = batches.stream().mapToLong(ByteBuffer::remaining).sum();
    long lastPosition = sizeBytes - batches.getLast().remaining();
    for (long bit = 0; bit < sizeBytes * Byte.SIZE; bit += 3) {
      disk.flipBit(FIRST_SEGMENT, bit);
      try (Log log = open(disk, ONE_SEGMENT, 0)) {
        List<ByteBuffer> recovered = LogModel.readBatches(log);
        if (recovered.size() == batches.size()) {
          // No checksum covers the epoch, so a flip that keeps the epochs ordered is invisible
          // here.
          assertThat(recovered.stream().map(batch -> batch.slice(16, batch.remaining() - 16)))
              .containsExactlyElementsOf(
                  batches.stream().map(batch -> batch.slice(16, batch.remaining() - 16)).toList());
        } else {
          assertThat(recovered).isEqualTo(batches.subList(0, recovered.size()));
          // A last batch whose length grew is the same as a torn one.
          boolean isLastLength = (bit / Byte.SIZE - lastPosition) / Integer.BYTES == 2;
          assertThat(log.getDamage().isPresent() || isLastLength).as("bit=%d", bit).isTrue();
        }
      }
      disk.flipBit(FIRST_SEGMENT, bit);
    }
  }

  @Test
  void reportsDamageUntilTheFirstFlush() throws IOException {
    writeLog(SMALL_SEGMENTS, 60);
    disk.delete(disk.list(DIRECTORY).get(1));
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Log log = open(disk, SMALL_SEGMENTS, 0)) {
        assertThat(log.getDamage())
            .hasValueSatisfying(
                reason -> assertThat(reason).contains("follows a segment that ends at"));
      }
    }
    try (Log log = open(disk, SMALL_SEGMENTS, 0)) {
      log.flush();
    }
    assertThat(open(disk, SMALL_SEGMENTS, 0).getDamage()).isEmpty();
  }

  // Can Applications Recover from fsync Failures? (2020)
  @Test
  void trustsNeitherASecondSyncNorTheCacheAfterAFailedSync() throws IOException {
    var model = new LogModel(new SplittableRandom(1));
    Log log = open(disk, ONE_SEGMENT, 0);
    model.appendBatches(log);
    long durableOffset = log.flush();
    model.appendBatches(log);
    disk.failNextSync();
    assertThatThrownBy(log::flush).isInstanceOf(IOException.class);
    assertThatThrownBy(log::flush).isInstanceOf(IOException.class);
    assertThat(log.getDurableEndOffset()).isEqualTo(durableOffset);

    disk.killProcess();
    Log restarted = open(disk, ONE_SEGMENT, durableOffset);
    assertThat(restarted.getDurableEndOffset()).isEqualTo(durableOffset);
    assertThat(restarted.flush()).isEqualTo(log.getEndOffset());
    disk.losePower(new SplittableRandom(1));
    model.assertMatches(open(disk, ONE_SEGMENT, 0));
  }

  @Test
  void acknowledgesNothingOnAFullDisk() throws IOException {
    var model = new LogModel(new SplittableRandom(1));
    Log log = open(disk, SMALL_SEGMENTS, 0);
    disk.setCapacityBytes(40_000);
    assertThatThrownBy(
            () -> {
              while (true) {
                model.appendBatches(log);
                log.flush();
              }
            })
        .hasMessageContaining("No space left");
    assertThat(log.getDurableEndOffset()).isPositive().isLessThan(log.getEndOffset());
    disk.losePower(new SplittableRandom(1));
    model.assertRecovered(open(disk, SMALL_SEGMENTS, 0), log.getDurableEndOffset());
  }

  @Test
  void flushesWithOneSync() throws IOException {
    var model = new LogModel(new SplittableRandom(1));
    Log log = open(disk, ONE_SEGMENT, 0);
    log.flush();
    long syncCount = disk.getSyncCount();
    model.appendBatches(log);
    log.flush();
    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
  }

  private List<ByteBuffer> writeLog(LogConfig config, int appendCount) throws IOException {
    var model = new LogModel(new SplittableRandom(3));
    Log log = open(disk, config, 0);
    for (int count = 0; count < appendCount; count++) {
      model.appendBatches(log);
      log.flush();
    }
    List<ByteBuffer> batches = LogModel.readBatches(log);
    disk.killProcess();
    return batches;
  }

  private static void runCrashes(SplittableRandom random) throws IOException {
    var disk = new MemoryDisk();
    disk.createDirectories(Disk.getParent(DIRECTORY));
    var model = new LogModel(random);
    Log log = open(disk, SMALL_SEGMENTS, 0);
    for (int crashCount = 0; crashCount < 8; crashCount++) {
      disk.failAfterOperations(random.nextInt(120));
      try {
        while (true) {
          model.applyRandomChange(log);
          if (random.nextInt(3) == 0) {
            assertThat(log.flush()).isEqualTo(log.getEndOffset());
            model.assertMatches(log);
          }
        }
      } catch (IOException e) {
        assertThat(e).hasMessage("Injected failure");
      }
      if (random.nextBoolean()) {
        disk.killProcess();
      } else {
        disk.losePower(random);
      }
      long durableOffset = log.getDurableEndOffset();
      log = open(disk, SMALL_SEGMENTS, durableOffset);
      assertThat(log.getDamage()).isEmpty();
      model.assertRecovered(log, durableOffset);
    }
  }

  private static Log open(Disk disk, LogConfig config, long durableOffset) throws IOException {
    return Log.open(disk, DIRECTORY, Uuid.METADATA_TOPIC_ID, config, durableOffset);
  }
}
