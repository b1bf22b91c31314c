package io.towline.storage.segment;

import io.towline.protocol.WireWriter;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongToIntFunction;

/**
 * Segments without records, which close a gap in a log, since each segment must end where the next
 * starts.
 */
public final class FillerSegments {
  private FillerSegments() {}

  /**
   * Atomically writes a segment for compacted offsets from {@code previous} to {@code endOffset}.
   */
  public static Segment writeCompactedFiller(
      Disk disk, Segment previous, long endOffset, LongToIntFunction epochs) throws IOException {
    int epoch = Math.max(0, epochs.applyAsInt(endOffset - 1));
    Segment filler =
        writeSegment(
            disk,
            previous.getEndOffset(),
            previous,
            FillerBatches.createCompactedBatch(endOffset - 1, epoch));
    long timestamp = previous.getMaxTimestamp();
    if (timestamp >= 0 && timestamp < disk.getModifiedTimeMs(filler.getPath())) {
      // After a rollback, stock's search for any timestamp up to this time ends at the filler.
      disk.setModifiedTimeMs(filler.getPath(), timestamp);
    }
    return filler;
  }

  /**
   * Atomically writes a segment with an empty batch at the start of each of {@code epochs}, and one
   * at the last offset. Every replica derives the epochs from the batches, and a wrong start would
   * make a follower truncate committed records or keep diverged ones.
   *
   * @param neighbor the segment before the gap, or after it if the gap starts the log
   * @param epochs without a start at or above {@code endOffset}
   */
  public static Segment writeEpochFiller(
      Disk disk, long baseOffset, long endOffset, Segment neighbor, EpochCache epochs)
      throws IOException {
    var writer = new WireWriter();
    for (EpochCache.Entry entry : epochs.entries()) {
      if (entry.startOffset() >= baseOffset && entry.startOffset() < endOffset - 1) {
        writer.writeRaw(EmptyBatches.create(entry.startOffset(), entry.epoch()));
      }
    }
    boolean mayHaveMarkers = baseOffset >= neighbor.getBaseOffset();
    writer.writeRaw(
        FillerBatches.createMissingBatch(
            endOffset - 1, Math.max(0, epochs.getLastEpoch()), mayHaveMarkers));
    return writeSegment(disk, baseOffset, neighbor, writer.toBuffer());
  }

  private static Segment writeSegment(
      Disk disk, long baseOffset, Segment neighbor, ByteBuffer batches) throws IOException {
    var filler = new Segment(Disk.getParent(neighbor.getPath()), baseOffset);
    var content = new byte[batches.remaining()];
    batches.get(content);
    long modifiedTimeMs = disk.getModifiedTimeMs(neighbor.getPath());
    disk.replace(filler.getPath(), content);
    // A segment without timestamps expires by this time.
    disk.setModifiedTimeMs(filler.getPath(), modifiedTimeMs);
    return filler;
  }
}
