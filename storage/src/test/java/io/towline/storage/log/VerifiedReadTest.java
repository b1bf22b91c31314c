package io.towline.storage.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.FileLease;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifiedReadTest {
  @TempDir Path root;

  @BeforeEach
  void writeLog() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      TestLogs.startEpoch(log, 3);
      for (int count = 0; count < 10; count++) {
        TestLogs.append(log, count, "a=" + count);
      }
      store.close(1);
    }
  }

  @Test
  void sendsNoChunkThatHasChangedSinceItsVerification(@TempDir Path logDirectory)
      throws IOException {
    try (Log log = TestLogs.openLog(logDirectory)) {
      TestLogs.append(log, 0, "a=" + "v".repeat(FileLease.CHUNK_BYTES));
      log.flush();
    }
    try (Log log = TestLogs.openLog(logDirectory);
        var read = VerifiedRead.open(log, 0, 1, 1 << 20, true, true, ByteBuffer::allocate)) {
      FileLease lease = requireNonNull(read.leaseRegion(1));
      var buffer = ByteBuffer.allocate(FileLease.CHUNK_BYTES);
      int restBytes = read.getBatches().remaining() - FileLease.CHUNK_BYTES;
      assertThat(lease.readChunk(1, buffer))
          .isEqualTo(read.getBatches().slice(FileLease.CHUNK_BYTES, restBytes));
      Path segment = logDirectory.resolve("00000000000000000000.log");
      byte[] bytes = Files.readAllBytes(segment);
      bytes[bytes.length - 2] ^= 1;
      Files.write(segment, bytes);

      assertThat(lease.readChunk(0, buffer))
          .isEqualTo(read.getBatches().slice(0, FileLease.CHUNK_BYTES));
      assertThatThrownBy(() -> lease.readChunk(1, buffer)).hasMessageContaining("has changed");
      lease.release();
    }
  }

  @Test
  void keepsTheFileOfCommittedBatchesOpenUntilTheLeaseIsReleased() throws IOException {
    FileLease lease;
    ByteBuffer expected;
    try (LogStore store = TestLogs.openStore(root, 1);
        var read = openRead(store.getLogs().getFirst())) {
      assertThat(read.leaseRegion(/* committedOffset= */ 6)).isNull();
      lease = read.leaseRegion(/* committedOffset= */ 7);
      expected = read.getBatches();
    }

    assertThat(expected.getLong(0)).isEqualTo(2);
    assertThat(lease.region().toBuffer()).isEqualTo(expected);
    lease.release();
    assertThat(lease.region().channel().isOpen()).isFalse();
  }

  @Test
  void invalidatesALeaseWhenTheLogIsTruncated() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1);
        var read = openRead(store.getLogs().getFirst())) {
      FileLease lease = read.leaseRegion(10);
      assertThat(lease.isValid()).isTrue();

      store.getLogs().getFirst().truncate(4);

      assertThat(lease.isValid()).isFalse();
      lease.release();
    }
  }

  @Test
  void sendsNoBytesThatHaveReplacedALeasedRegion() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1);
        var read = openRead(store.getLogs().getFirst())) {
      FileLease lease = requireNonNull(read.leaseRegion(10));
      PartitionLog log = store.getLogs().getFirst();
      log.truncate(4);
      for (int count = 0; count < 3; count++) {
        TestLogs.append(log, count, "b=" + count);
      }
      store.checkpoint();

      assertThat(lease.isValid()).isFalse();
      assertThatThrownBy(() -> lease.readChunk(0, ByteBuffer.allocate(FileLease.CHUNK_BYTES)))
          .hasMessageContaining("has changed");
      lease.release();
    }
    try (LogStore store = TestLogs.openStore(root, 1)) {
      assertThat(TestLogs.readRecords(store.getLogs().getFirst()))
          .containsExactly("0:a=0", "1:a=1", "2:a=2", "3:a=3", "4:b=0", "5:b=1", "6:b=2");
    }
  }

  // journal/bugs/storage/D-161-unread-response-holds-deleted-segment.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsALeaseAsObsoleteOnceItsFileIsDeleted(boolean deletesLog) throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1);
        var read = openRead(store.getLogs().getFirst())) {
      FileLease lease = requireNonNull(read.leaseRegion(10));
      PartitionLog log = store.getLogs().getFirst();
      // These files displace the leased one from the cache of open files.
      for (int count = 0; count < 2 * TestLogs.MAX_OPEN_FILE_COUNT; count++) {
        log.roll();
        TestLogs.append(log, count, "b=" + count);
      }
      store.checkpoint();
      assertThat(lease.isObsolete()).isFalse();

      if (deletesLog) {
        store.delete(log);
      } else {
        log.deletePrefix(10);
      }
      store.checkpoint();
      store.removeDeletedFiles();

      assertThat(lease.isObsolete()).isTrue();
      lease.release();
    }
  }

  @Test
  void countsLeasedFilesTowardTheLimitOfOpenFiles() throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.getLogs().getFirst();
      for (int count = 0; count < 4 * TestLogs.MAX_OPEN_FILE_COUNT; count++) {
        log.roll();
        TestLogs.append(log, count, "b=" + count);
      }
      store.checkpoint();
      log.shrinkCache(0);
      var leases = new ArrayList<FileLease>();
      for (long offset = 10; offset < log.getEndOffset(); offset++) {
        try (var read =
            VerifiedRead.open(
                log,
                offset,
                offset + 1,
                1,
                true,
                /* usesPageCache= */ true,
                ByteBuffer::allocate)) {
          assertThat(read.getBatches().getLong(0)).isEqualTo(offset);
          Optional.ofNullable(read.leaseRegion(Long.MAX_VALUE)).ifPresent(leases::add);
        }
      }

      assertThat(leases).isNotEmpty();
      assertThat(countOpenFiles(log.getDirectory())).isEqualTo(TestLogs.MAX_OPEN_FILE_COUNT);

      leases.forEach(FileLease::release);
      try (var read = openRead(log)) {
        requireNonNull(read.leaseRegion(10)).release();
      }
    }
  }

  private static int countOpenFiles(Path directory) throws IOException {
    int count = 0;
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          count += Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath()) ? 1 : 0;
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor since the listing.
        }
      }
    }
    return count;
  }

  private static VerifiedRead openRead(Log log) throws IOException {
    return VerifiedRead.open(
        log, 2, 7, 1 << 20, true, /* usesPageCache= */ true, ByteBuffer::allocate);
  }
}
