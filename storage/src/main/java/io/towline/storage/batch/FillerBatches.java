package io.towline.storage.batch;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToIntFunction;

/** The batches that stand for records that a log lacks, and the causes that they encode. */
public final class FillerBatches {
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

  private FillerBatches() {}

  public static ByteBuffer createCompactedBatch(long offset, int epoch) {
    return createBatch(offset, epoch, COMPACTED_FLAG);
  }

  /** Returns the last batch of the filler of a missing segment. */
  public static ByteBuffer createMissingBatch(long offset, int epoch, boolean mayHaveMarkers) {
    return createBatch(offset, epoch, mayHaveMarkers ? UNKNOWN_MARKERS_FLAG : NO_MARKERS_FLAG);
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

  /** The same for the whole batch, unless it replaces lost records. */
  public static boolean hasCompactionGap(long offset, RecordBatch batch) {
    return hasGap(Math.min(offset, batch.baseOffset()), batch) && !replacesLostRecords(batch);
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
