package io.towline.storage.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.FileLease;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownLogBugsTest {
  // journal/bugs/quorum/Q-033-flipped-bit-as-torn-tail.md
  @Test
  void reportsAZeroedSectorWithoutAWitness(@TempDir Path directory) throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      TestLogs.append(log, 0, "a=" + "v".repeat(2000));
      TestLogs.append(log, 0, "b=later");
      log.flush();
    }
    Path segment = directory.resolve("00000000000000000000.log");
    byte[] bytes = Files.readAllBytes(segment);
    Arrays.fill(bytes, 512, 1024, (byte) 0);
    Files.write(segment, bytes);

    try (Log log = TestLogs.openLog(directory)) {
      assertThatThrownBy(() -> assertThat(log.getDamage()).isPresent())
          .isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/storage/D-161-unread-response-holds-deleted-segment.md
  @Test
  void freesADeletedSegmentWhoseRangeAwaitsAConsumer(@TempDir Path root) throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      TestLogs.append(log, 0, "a=expired");
      log.roll();
      TestLogs.append(log, 0, "b=kept");
      store.checkpoint();
      log.shrinkCache(0);
      FileLease lease;
      try (var read =
          VerifiedRead.open(log, 0, 1, 1, true, /* usesPageCache= */ true, ByteBuffer::allocate)) {
        lease = requireNonNull(read.leaseRegion(1));
      }
      log.deletePrefix(1);
      store.checkpoint();
      store.removeDeletedFiles();
      FileChannel channel = lease.region().channel();
      long heldBytes = channel.isOpen() ? channel.size() : 0;
      lease.release();
      assertThat(channel.isOpen()).isFalse();

      assertThatThrownBy(() -> assertThat(heldBytes).isZero()).isInstanceOf(AssertionError.class);
    }
  }
}
