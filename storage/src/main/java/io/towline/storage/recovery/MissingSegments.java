package io.towline.storage.recovery;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.UnsyncedGap;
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
  private static final String MARKER_NAME = UnsyncedGap.FILE_NAME;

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
   * Closes a gap whose markers are unknown.
   *
   * @param loadedEpochs those up to the end of {@code previous}
   * @param savedEpochs those of the checkpoint
   */
  Segment fillGap(Segment previous, long endOffset, EpochCache loadedEpochs, EpochCache savedEpochs)
      throws IOException {
    long baseOffset = previous.getEndOffset();
    EpochCache epochs = loadedEpochs;
    for (EpochCache.Entry entry : savedEpochs.truncateFromEnd(endOffset).entries()) {
      if (entry.epoch() > epochs.getLastEpoch()) {
        epochs = epochs.assign(entry.epoch(), Math.max(baseOffset, entry.startOffset()));
      }
    }
    recordLoss(baseOffset, endOffset);
    return FillerSegments.writeEpochFiller(disk, baseOffset, endOffset, previous, epochs);
  }

  /**
   * Closes the gap before {@code first}. Followers would take a higher start offset for retention,
   * and delete what may be the only copy of its records.
   */
  public void fillStart(long startOffset, Segment first, int epoch) throws IOException {
    fillStart(startOffset, first.getBaseOffset(), first, epoch, EpochCache.EMPTY);
  }

  /**
   * Fills the offsets before {@code endOffset}, with {@code maxEpoch} if none was saved for them.
   */
  void fillStart(
      long startOffset, long endOffset, Segment first, int maxEpoch, EpochCache savedEpochs)
      throws IOException {
    List<EpochCache.Entry> entries =
        savedEpochs.truncateFromStart(startOffset).truncateFromEnd(endOffset).entries().stream()
            .filter(entry -> entry.epoch() <= maxEpoch)
            .toList();
    var epochs =
        new EpochCache(
            entries.isEmpty() ? List.of(new EpochCache.Entry(maxEpoch, endOffset - 1)) : entries);
    recordLoss(startOffset, endOffset);
    FillerSegments.writeEpochFiller(disk, startOffset, endOffset, first, epochs);
  }

  private void recordLoss(long startOffset, long endOffset) throws IOException {
    LOG.error("{} has no segment for offsets {} to {}", directory, startOffset, endOffset - 1);
    writeMarker();
  }

  /** Makes the next recovery report that the log lacks segments. */
  public void writeMarker() throws IOException {
    disk.replace(directory.resolve(MARKER_NAME), new byte[0]);
  }

  public boolean hasMarker() throws IOException {
    return disk.exists(directory.resolve(MARKER_NAME)) && !UnsyncedGap.hasFile(disk, directory);
  }

  void deleteMarker() throws IOException {
    if (hasMarker()) {
      disk.delete(directory.resolve(MARKER_NAME));
      disk.syncDirectory(directory);
    }
  }
}
