package io.towline.storage.segment;

import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Segments without records, which close a gap in a log, since each segment must end where the next
 * starts.
 */
public final class FillerSegments {
  private FillerSegments() {}

  /** Atomically writes a segment from the end of {@code previous} to {@code endOffset}. */
  public static Segment writeFiller(Disk disk, Segment previous, long endOffset, int lastEpoch)
      throws IOException {
    var filler = new Segment(Disk.getParent(previous.getPath()), previous.getEndOffset());
    ByteBuffer batch = EmptyBatches.create(endOffset - 1, Math.max(0, lastEpoch));
    var content = new byte[batch.remaining()];
    batch.get(content);
    long modifiedTimeMs = disk.getModifiedTimeMs(previous.getPath());
    disk.replace(filler.getPath(), content);
    // A segment without timestamps expires by this time.
    disk.setModifiedTimeMs(filler.getPath(), modifiedTimeMs);
    return filler;
  }
}
