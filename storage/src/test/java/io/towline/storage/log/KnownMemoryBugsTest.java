package io.towline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.storage.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownMemoryBugsTest {
  private static final int BATCHES_PER_SEGMENT = 16;

  // journal/bugs/other/U-010-uncounted-memory.md
  @Test
  void openingALogLoadsNoIndexEntriesOfUnreadSegments(@TempDir Path directory) throws IOException {
    int smallLogEntryCount = countLoadedEntries(directory.resolve("small"), 2);
    int largeLogEntryCount = countLoadedEntries(directory.resolve("large"), 8);

    assertThatThrownBy(() -> assertThat(largeLogEntryCount).isLessThanOrEqualTo(smallLogEntryCount))
        .isInstanceOf(AssertionError.class);
  }

  /**
   * Writes and reopens a log, and counts its index entries on the heap, except for base offsets.
   */
  private static int countLoadedEntries(Path directory, int segmentCount) throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      for (int count = 1; count <= segmentCount * BATCHES_PER_SEGMENT; count++) {
        TestLogs.append(log, 0, "a=" + "v".repeat(16 << 10));
        if (count % BATCHES_PER_SEGMENT == 0) {
          log.roll();
        }
      }
      log.flush();
    }
    try (Log log = TestLogs.openLog(directory)) {
      int entryCount = 0;
      for (Segment segment : log.getSegments().copySegments()) {
        // An accessor could load the entries on demand, so this reads the field.
        entryCount +=
            FieldSupport.EXTRACTION.fieldValue("index.offsets", LongArrayList.class, segment).size()
                - 1;
      }
      return entryCount;
    }
  }
}
