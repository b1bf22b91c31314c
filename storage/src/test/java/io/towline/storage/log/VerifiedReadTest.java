package io.towline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.FileLease;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static VerifiedRead openRead(Log log) throws IOException {
    return VerifiedRead.open(
        log, 2, 7, 1 << 20, true, /* usesPageCache= */ true, ByteBuffer::allocate);
  }
}
