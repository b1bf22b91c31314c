package io.towline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.storage.batch.Batches;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentIndex;
import io.towline.storage.store.LogStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log of two segments, with one record and one index entry in each batch. */
class StoredIndexesTest {
  private static final int BATCHES_PER_SEGMENT = 100;
  private static final int MAX_LOADED_ENTRY_COUNT = 20;

  @TempDir Path directory;
  private LogStore store;
  private PartitionLog log;

  @BeforeEach
  void writeLog() throws IOException {
    store = TestLogs.openStore(directory, 1 << 20);
    log = store.create(TestLogs.TOPIC_ID, "shipments", 0);
    appendBatches(BATCHES_PER_SEGMENT, 16 << 10);
    log.roll();
    appendBatches(BATCHES_PER_SEGMENT, 16 << 10);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void keepsFewEntriesOnTheHeapAfterACheckpointAndAfterARestart() throws IOException {
    assertUnloadedAndIndexed();
    restartStore();
    assertUnloadedAndIndexed();
  }

  @Test
  void extendsTheFileOfASegmentWhoseEntriesAreUnloaded() throws IOException {
    restartStore();
    appendBatches(30, 16 << 10);
    restartStore();
    assertUnloadedAndIndexed();
  }

  @Test
  void keepsTheEntriesBeforeATruncationAndNoneAfterIt() throws IOException {
    assertThat(log.truncate(40)).isEqualTo(40);
    appendBatches(50, 20 << 10);
    assertUnloadedAndIndexed();
    restartStore();
    assertUnloadedAndIndexed();
  }

  @Test
  void scansASegmentWhoseIndexFileIsLostAndRebuildsItAtTheNextStart() throws IOException {
    Files.delete(log.getSegments().getLast().getSibling(".towline-index"));
    appendBatches(30, 16 << 10);
    assertEachOffsetIsFound();
    restartStore();
    assertUnloadedAndIndexed();
  }

  private void appendBatches(int batchCount, int valueBytes) throws IOException {
    for (int count = 0; count < batchCount; count++) {
      TestLogs.append(log, log.getEndOffset(), "a=" + "v".repeat(valueBytes));
    }
    store.checkpoint();
    log.shrinkCache(0);
  }

  private void restartStore() throws IOException {
    store.close(1);
    store = TestLogs.openStore(directory, 1 << 20);
    log = store.getLogs().getFirst();
  }

  private void assertUnloadedAndIndexed() throws IOException {
    List<Segment> segments = log.getSegments().copySegments();
    for (Segment segment : segments) {
      assertThat(
              FieldSupport.EXTRACTION
                  .fieldValue("index.offsets", LongArrayList.class, segment)
                  .size())
          .isLessThan(MAX_LOADED_ENTRY_COUNT);
      SegmentIndex index = StoredIndexes.readIndex(log, segment);
      for (long offset = segment.getBaseOffset(); offset < segment.getEndOffset(); offset++) {
        assertThat(index.findFloorOffset(offset)).isEqualTo(offset);
      }
    }
    assertEachOffsetIsFound();
  }

  /** Reads backwards, so that no read continues where another has ended. */
  private void assertEachOffsetIsFound() throws IOException {
    for (long offset = log.getEndOffset() - 1; offset >= 0; offset--) {
      assertThat(Batches.getBaseOffset(log.read(offset, Long.MAX_VALUE, 1, true), 0))
          .isEqualTo(offset);
      assertThat(log.findByTimestamp(offset, Long.MAX_VALUE).orElseThrow().offset())
          .isEqualTo(offset);
      assertThat(log.findMaxTimestamp(offset + 1).orElseThrow().offset()).isEqualTo(offset);
    }
  }
}
