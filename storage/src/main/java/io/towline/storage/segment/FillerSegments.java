package io.towline.storage.segment;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * Segments without records, which close a gap in a log, since each segment must end where the next
 * starts.
 */
public final class FillerSegments {
  /**
   * The preceding sequence count of a filler in whose offsets no transaction ended. It has no
   * producer, so the count has no other meaning.
   */
  private static final int NO_MARKERS_FLAG = 1;

  /** Like {@link #NO_MARKERS_FLAG}, for offsets that stock's compaction has emptied. */
  private static final int COMPACTED_FLAG = 2;

  /**
   * Marks a missing segment whose markers are unknown. Release 0.2.0 wrote no flag, whatever had
   * caused the gap.
   */
  private static final int UNKNOWN_MARKERS_FLAG = 3;

  private FillerSegments() {}

  /**
   * Atomically writes a segment for compacted offsets from {@code previous} to {@code endOffset}.
   */
  public static Segment writeCompactedFiller(
      Disk disk, Segment previous, long endOffset, LongToIntFunction epochs) throws IOException {
    int epoch = Math.max(0, epochs.applyAsInt(endOffset - 1));
    Segment filler =
        writeSegment(
            disk, previous.getEndOffset(), previous, createCompactedBatch(endOffset - 1, epoch));
    long timestamp = previous.getMaxTimestamp();
    if (timestamp >= 0 && timestamp < disk.getModifiedTimeMs(filler.getPath())) {
      // After a rollback, stock's search for any timestamp up to this time ends at the filler.
      disk.setModifiedTimeMs(filler.getPath(), timestamp);
    }
    return filler;
  }

  public static ByteBuffer createCompactedBatch(long offset, int epoch) {
    return createBatch(offset, epoch, COMPACTED_FLAG);
  }

  private static ByteBuffer createBatch(long offset, int epoch, int flag) {
    return EmptyBatches.removeRecords(RecordBatch.wrap(EmptyBatches.create(offset, epoch)), flag);
  }

  /** Returns the flag of {@code batch}, which has no producer, once compaction has emptied it. */
  public static int getCompactedFlag(RecordBatch batch) {
    return batch.recordCount() > 0 && batch.maxTimestamp() < 0
        ? COMPACTED_FLAG
        : (int) EmptyBatches.getPrecedingSequenceCount(batch);
  }

  /** Returns whether {@code batch} was added to a log in place of records that the log lacks. */
  public static boolean isFiller(RecordBatch batch) {
    return batch.maxTimestamp() < 0
        && (batch.isControl() || (batch.recordCount() == 0 && batch.producerId() < 0));
  }

  /**
   * Returns whether a record is missing between {@code offset} and the batch's end. A restored
   * marker replaces one.
   */
  public static boolean hasGap(long offset, RecordBatch batch) {
    return batch.endOffset() - offset > batch.recordCount() || isFiller(batch);
  }

  /** Returns whether {@code batch} is a filler for which no compaction is known as the cause. */
  public static boolean replacesLostRecords(RecordBatch batch) {
    return isFiller(batch) && EmptyBatches.getPrecedingSequenceCount(batch) != COMPACTED_FLAG;
  }

  /** Returns whether {@code batch} is a filler whose cause is known to be a missing segment. */
  public static boolean replacesMissingSegment(RecordBatch batch) {
    return replacesLostRecords(batch)
        && (batch.isControl() || EmptyBatches.getPrecedingSequenceCount(batch) > 0);
  }

  /** Returns whether {@code batch} is the filler of a missing segment without a marker. */
  public static boolean replacesNoMarkers(RecordBatch batch) {
    return isFiller(batch)
        && !batch.isControl()
        && EmptyBatches.getPrecedingSequenceCount(batch) == NO_MARKERS_FLAG;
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
    int flag = baseOffset < neighbor.getBaseOffset() ? NO_MARKERS_FLAG : UNKNOWN_MARKERS_FLAG;
    writer.writeRaw(createBatch(endOffset - 1, Math.max(0, epochs.getLastEpoch()), flag));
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

  /** Returns whether {@code batch}, the only one of its filler, may replace unknown markers. */
  public static boolean mayLackMarkers(RecordBatch batch) {
    long flag = EmptyBatches.getPrecedingSequenceCount(batch);
    return flag == 0 || flag == UNKNOWN_MARKERS_FLAG;
  }

  /**
   * Returns the {@code markers} that fit from {@code baseOffset} on, ending at {@code endOffset}.
   */
  public static List<RecordBatch> assignOffsets(
      List<RecordBatch> markers, long baseOffset, long endOffset, LongToIntFunction epochs) {
    // A transaction that continues after the gap had no offset in it. Aborts take precedence.
    List<RecordBatch> kept =
        markers.stream()
            .sorted(
                Comparator.comparing(
                    batch -> requireNonNull(TransactionMarker.parse(batch)).isCommit()))
            .limit(endOffset - baseOffset)
            .toList();
    long offset = endOffset - kept.size();
    for (RecordBatch marker : kept) {
      marker.setLeaderEpoch(epochs.applyAsInt(offset));
      marker.setBaseOffset(offset++);
    }
    return kept;
  }
}
