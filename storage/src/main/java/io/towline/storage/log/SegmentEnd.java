package io.towline.storage.log;

import io.towline.storage.segment.Segment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The end of a log within the file of its last segment.
 *
 * @param epoch the leader epoch of the last batch
 */
public record SegmentEnd(Path path, long baseOffset, long endOffset, int endPosition, int epoch) {
  /** Returns the end of {@code log}, or null if its last segment is empty or not fully written. */
  public static @Nullable SegmentEnd find(Log log) {
    synchronized (log) {
      Segment last = log.segments.getLast();
      return last.getSizeBytes() == 0 || last.getWrittenBytes() != last.getSizeBytes()
          ? null
          : new SegmentEnd(
              last.getPath(),
              last.getBaseOffset(),
              last.getEndOffset(),
              last.getSizeBytes(),
              log.getEpochs().getEpochAt(last.getEndOffset() - 1));
    }
  }
}
