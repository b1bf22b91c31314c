package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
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
    recordLoss(previous.getEndOffset(), endOffset);
    return FillerSegments.writeFiller(disk, previous, endOffset, markers, epochs);
  }

  /**
   * Fills a gap with unknown markers, but only up to the first offset of the next of {@code
   * savedEpochs}. Every replica derives the epochs from the batches, and a wrong start would make a
   * follower truncate committed records or keep diverged ones.
   *
   * @param lastEpoch the epoch at the end of {@code previous}
   */
  Segment fillToNextEpoch(Segment previous, long endOffset, int lastEpoch, EpochCache savedEpochs)
      throws IOException {
    long fillerEndOffset =
        savedEpochs.entries().stream()
            .filter(entry ->
                entry.epoch() > lastEpoch && entry.startOffset() >= previous.getEndOffset())
            .mapToLong(entry -> entry.startOffset() + 1)
            .reduce(endOffset, Math::min);
    return fillGap(
        previous,
        fillerEndOffset,
        /* markers= */ null,
        offset -> Math.max(lastEpoch, savedEpochs.getEpochAt(offset)));
  }

  /**
   * Closes the gap before {@code first}. Followers would take a higher start offset for retention,
   * and delete what may be the only copy of its records.
   */
  public void fillStart(long startOffset, Segment first, int epoch) throws IOException {
    fillStart(startOffset, first.getBaseOffset(), first, epoch);
  }

  /** Fills only the offsets before {@code endOffset}. */
  void fillStart(long startOffset, long endOffset, Segment first, int epoch) throws IOException {
    recordLoss(startOffset, endOffset);
    FillerSegments.writeFirstFiller(disk, startOffset, endOffset, first, epoch);
  }

  private void recordLoss(long startOffset, long endOffset) throws IOException {
    LOG.error("{} has no segment for offsets {} to {}", directory, startOffset, endOffset - 1);
    writeMarker();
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
