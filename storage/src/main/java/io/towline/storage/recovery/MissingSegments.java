package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.disk.Disk;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the gaps that deleted segments have left in one log. A filled gap looks like compacted
 * records, so a marker file records the loss until a checkpoint does.
 */
public record MissingSegments(Disk disk, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(MissingSegments.class);
  private static final String MARKER_NAME = "towline-gap";

  /** See {@link FillerSegments#writeFiller}. */
  public Segment fillGap(
      Segment previous,
      long endOffset,
      @Nullable List<RecordBatch> markers,
      LongToIntFunction epochs)
      throws IOException {
    LOG.error(
        "{} has no segment for offsets {} to {}",
        directory,
        previous.getEndOffset(),
        endOffset - 1);
    writeMarker();
    return FillerSegments.writeFiller(disk, previous, endOffset, markers, epochs);
  }

  /** Makes the next recovery report that the log lacks segments. */
  public void writeMarker() throws IOException {
    disk.replace(directory.resolve(MARKER_NAME), new byte[0]);
  }

  boolean hasMarker() throws IOException {
    return disk.exists(directory.resolve(MARKER_NAME));
  }

  void deleteMarker() throws IOException {
    if (hasMarker()) {
      disk.delete(directory.resolve(MARKER_NAME));
      disk.syncDirectory(directory);
    }
  }
}
