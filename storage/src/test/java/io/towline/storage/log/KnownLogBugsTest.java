package io.towline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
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
}
