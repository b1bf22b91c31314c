package io.towline.storage.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.towline.protocol.FileLease;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TestLogs;
import io.towline.storage.log.VerifiedRead;
import io.towline.storage.log.WriteMode;
import io.towline.storage.wal.WalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Appends that are large enough for direct I/O, on the real file system. */
class LargeAppendTest {
  private final Random random = new Random(1);
  private final List<ByteBuffer> expected = new ArrayList<>();
  @TempDir Path root;

  /** Closing a store without a broker epoch leaves its files as a killed process does. */
  @ParameterizedTest
  @EnumSource
  void keepsDurableBatchesAcrossTruncationsAndCrashes(WriteMode mode) throws IOException {
    for (int epoch = 0; epoch < 6; epoch++) {
      try (LogStore store = TestLogs.openStore(root, 1)) {
        PartitionLog log =
            epoch == 0 ? store.create(TestLogs.TOPIC_ID, "events", 0) : store.getLogs().getFirst();
        assertThat(store.getDamage()).isEmpty();
        assertThat(readUncached(log)).isEqualTo(expected);
        if (epoch > 0) {
          expected.removeLast();
          log.truncate(expected.size());
        }
        for (int count = 0; count < 4; count++) {
          expected.add(appendBatch(log, mode, epoch, count == 1 ? 100 : 1_500_000));
          store.commit();
        }
        assertThat(log.getDurableEndOffset()).isEqualTo(expected.size());
        // These bytes reach the segment, but no commit records that.
        appendBatch(log, mode, epoch, 1_500_000);
        log.flushSegments();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void cachesOnlyWhatConsumersRead(WriteMode mode) throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      appendBatch(log, mode, 0, 50_000);
      // An election must not leave a slice of the last response in the cache.
      log.prepareAppends(WriteMode.CACHED, 0);
      assertThat(isFirstBatchCached(log)).isTrue();
      store.commit();
      assertThat(isFirstBatchCached(log)).isEqualTo(mode == WriteMode.CACHED);
    }
  }

  @Test
  void cachesTheBatchesOfALogThatMovesToAnotherDirectory() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      log.getRewrites().setCompactionPaused(true);
      appendBatch(log, WriteMode.UNCACHED, 0, 50_000);
      store.commit();
      assertThat(isFirstBatchCached(log)).isTrue();
    }
  }

  @Test
  void readsColdBatchesWithoutThePageCacheAndSendsCachedOnesFromTheirFile() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      ByteBuffer batch = appendBatch(log, WriteMode.UNCACHED, 0, 4_000_000);
      store.commit();
      Path path = log.getSegments().getLast().getPath();
      try (DiskFile file = LocalDisk.INSTANCE.openForRead(path)) {
        assumeFalse(file.isCached(0, batch.remaining()), "The file system has no direct I/O");
        try (VerifiedRead read = openRead(log, 0, /* usesPageCache= */ true)) {
          assertThat(read.getBatches()).isEqualTo(batch);
          assertThat(read.leaseRegion(1)).isNull();
        }
        assertThat(file.isCached(0, 4096)).isFalse();

        assertThat(file.read(0, batch.remaining())).isEqualTo(batch);
        try (VerifiedRead read = openRead(log, 0, /* usesPageCache= */ true)) {
          assumeTrue(file.isCached(0, batch.remaining()), "The kernel has evicted the pages");
          FileLease lease = requireNonNull(read.leaseRegion(1));
          assertThat(lease.region().toBuffer()).isEqualTo(batch);
          lease.release();
        }
      }
    }
  }

  @Test
  void skipsTheCommitIntervalOnlyForALargeEntry() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      store.wal.add(new WalEntry.Append(0, 0, ByteBuffer.allocate(1_000)), null);
      assertThat(store.wal.isCommitUrgent()).isFalse();
      store.wal.add(new WalEntry.Append(0, 0, ByteBuffer.allocate(16_000)), null);
      assertThat(store.wal.isCommitUrgent()).isTrue();
      store.commit();
      assertThat(store.wal.isCommitUrgent()).isFalse();
    }
  }

  private ByteBuffer appendBatch(PartitionLog log, WriteMode mode, int epoch, int maxBytes) {
    byte[] value = new byte[random.nextInt(maxBytes / 4, maxBytes)];
    random.nextBytes(value);
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(0, null, ByteBuffer.wrap(value))
            .build(log.getEndOffset(), epoch);
    log.prepareAppends(mode, batch.remaining());
    log.append(batch);
    return batch;
  }

  private static boolean isFirstBatchCached(PartitionLog log) {
    return log.readCached(0, Long.MAX_VALUE, 1, true) != null;
  }

  private static VerifiedRead openRead(PartitionLog log, long offset, boolean usesPageCache)
      throws IOException {
    return VerifiedRead.open(
        log, offset, Long.MAX_VALUE, 2 << 20, true, usesPageCache, ByteBuffer::allocate);
  }

  private static List<ByteBuffer> readUncached(PartitionLog log) throws IOException {
    var batches = new ArrayList<ByteBuffer>();
    while (batches.size() < log.getEndOffset()) {
      try (var read = openRead(log, batches.size(), /* usesPageCache= */ false)) {
        RecordBatch.split(read.getBatches()).forEach(batch -> batches.add(batch.toBuffer()));
      }
    }
    return batches;
  }
}
