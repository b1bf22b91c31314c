package io.towline.broker.latency;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProcessorCountersTest {
  @Test
  void findsSaturationAndStealSinceThePreviousCheck(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("stat");
    var counters = new ProcessorCounters(file);
    assertThat(counters.checkContention()).as("without the file").isFalse();
    Files.writeString(file, "");
    assertThat(counters.checkContention()).as("with a file masked by /dev/null").isFalse();
    Files.writeString(file, "cpu  50 0 10 0 30 0 0 10 7 0\ncpu0 1 2 3\n");
    assertThat(counters.checkContention()).as("waiting for a disk").isFalse();
    Files.writeString(file, "cpu  80 0 20 30 30 0 0 40 9 0\n");
    assertThat(counters.checkContention()).as("with steal time").isTrue();
    Files.writeString(file, "cpu  179 0 20 31 30 0 0 40 9 0\n");
    assertThat(counters.checkContention()).as("saturated").isTrue();
  }
}
