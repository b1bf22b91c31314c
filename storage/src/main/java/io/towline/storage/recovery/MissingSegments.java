package io.towline.storage.recovery;

import io.towline.storage.EpochCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the gaps that deleted segments have left in one log. A filled gap looks like compacted
 * records, so a marker file records the loss until a checkpoint does.
 */
public record MissingSegments(Disk disk, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(MissingSegments.class);
  private static final String MARKER_NAME = "towline-gap";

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
   * Fills the offsets before {@code endOffset}, with {@code maxEpoch} if none was saved for them.
   * Followers would take a higher start offset for retention, and delete what may be the only copy.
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
    disk.replace(directory.resolve(MARKER_NAME), new byte[0]);
  }

  /** A marker with content is from release 0.3.0, which wrote it for a gap that stock serves. */
  public boolean hasMarker() throws IOException {
    Path path = directory.resolve(MARKER_NAME);
    return disk.exists(path) && disk.readAll(path).length == 0;
  }

  void deleteMarker() throws IOException {
    if (disk.exists(directory.resolve(MARKER_NAME))) {
      disk.delete(directory.resolve(MARKER_NAME));
      disk.syncDirectory(directory);
    }
  }
}
