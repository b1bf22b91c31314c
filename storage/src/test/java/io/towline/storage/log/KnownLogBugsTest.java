package io.towline.storage.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.FileLease;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownLogBugsTest {
  // journal/bugs/storage/D-310-damage-after-verification.md
  @Test
  void sendsTheBytesThatItHasVerified(@TempDir Path directory) throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      TestLogs.append(log, 0, "a=value");
      log.flush();
    }
    try (Log log = TestLogs.openLog(directory);
        var read = VerifiedRead.open(log, 0, 1, 1 << 20, true, true, ByteBuffer::allocate)) {
      FileLease lease = requireNonNull(read.leaseRegion(1));
      Path segment = directory.resolve("00000000000000000000.log");
      byte[] bytes = Files.readAllBytes(segment);
      bytes[bytes.length - 2] ^= 1;
      Files.write(segment, bytes);
      ByteBuffer sent = lease.region().toBuffer();
      lease.release();

      assertThatThrownBy(() -> assertThat(sent).isEqualTo(read.getBatches()))
          .isInstanceOf(AssertionError.class);
    }
  }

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
}
