package io.towline.raft.disk;

import static io.towline.raft.TestBatches.buildBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogConfig;
import io.towline.storage.log.SegmentEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ActiveSegmentTest {
  private static final int RECORDS_PER_BATCH = 2;

  private final ActiveSegment segment = new ActiveSegment(LocalDisk.INSTANCE);
  private Log log;
  private LogTail tail = LogTail.EMPTY;

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    var config = new LogConfig(1 << 30, Long.MAX_VALUE, 1 << 16, 0);
    log = Log.open(LocalDisk.INSTANCE, directory, Uuid.METADATA_TOPIC_ID, config, 0);
  }

  @AfterEach
  void closeLog() throws IOException {
    segment.setEnd(null);
    log.close();
  }

  @Test
  void regionHasSameBytesAsTailForEveryRange() throws IOException {
    for (int index = 0; index < 10; index++) {
      appendBatch(1, 100 * index);
      flushLog();
    }
    for (long fromOffset = 0; fromOffset < log.getEndOffset(); fromOffset++) {
      for (long toOffset = log.getEndOffset();
          toOffset > fromOffset;
          toOffset -= RECORDS_PER_BATCH) {
        ActiveSegment.Region region =
            requireNonNull(segment.findRegion(getView(), fromOffset, toOffset));
        assertThat(region.records().toBuffer())
            .isEqualTo(tail.read(fromOffset, toOffset, Integer.MAX_VALUE));
        region.releaser().run();
      }
    }
  }

  @Test
  void offersNoBatchThatIsUnwrittenOldOrInEarlierSegment() throws IOException {
    appendBatch(1, 10);
    log.roll();
    appendBatch(1, 5 << 20);
    appendBatch(1, 10);
    flushLog();
    appendBatch(1, 10);
    assertThat(segment.findRegion(getView(), 0, 2)).isNull();
    assertThat(segment.findRegion(getView(), 2, 6)).isNull();
    assertThat(segment.findRegion(getView(), 4, 8)).isNull();
    requireNonNull(segment.findRegion(getView(), 4, 6)).releaser().run();
  }

  @Test
  void offersNothingFromFileThatStillHasTruncatedSuffix() throws IOException {
    appendBatch(1, 10);
    appendBatch(1, 10);
    flushLog();
    log.truncate(2);
    tail = tail.truncateTo(2);
    appendBatch(2, 500);
    assertThat(segment.findRegion(getView(), 0, 4)).isNull();
  }

  @Test
  void regionOutlivesDeletionOfItsSegmentUntilReleased() throws IOException {
    appendBatch(1, 10);
    flushLog();
    ActiveSegment.Region region = requireNonNull(segment.findRegion(getView(), 0, 2));
    log.roll();
    appendBatch(1, 10);
    log.deletePrefix(2);
    flushLog();
    assertThat(region.records().toBuffer()).isEqualTo(tail.read(0, 2, 0));
    region.releaser().run();
    assertThat(((Records.File) region.records()).channel().isOpen()).isFalse();
  }

  private void appendBatch(int epoch, int valueBytes) {
    long offset = log.getEndOffset();
    ByteBuffer batch = buildBatch(offset, epoch, "x".repeat(valueBytes), "y");
    log.append(batch.duplicate());
    tail = tail.append(offset, offset + RECORDS_PER_BATCH, batch);
  }

  private void flushLog() throws IOException {
    log.flush();
    segment.setEnd(SegmentEnd.find(log));
  }

  private LogView getView() {
    long endOffset = log.getEndOffset();
    var end = new LogPosition(endOffset, log.getEpochs().getEpochAt(endOffset - 1));
    return new LogView(0, end, log.getEpochs(), List.of(), tail);
  }
}
