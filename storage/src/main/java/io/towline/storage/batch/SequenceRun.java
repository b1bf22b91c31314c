package io.towline.storage.batch;

import io.towline.protocol.record.RecordBatch;

/**
 * The latest consecutive sequences that an idempotent producer has written to one log.
 *
 * @param writtenCount the number of sequences in the run, which ends before {@code nextSequence}
 * @param firstCachedOffset from here on, a retry of a batch is answered with its offset
 * @param lastMarkerOffset the offset of its latest transaction marker, {@link
 *     #UNKNOWN_MARKER_OFFSET}, or -1
 */
public record SequenceRun(
    short epoch,
    int nextSequence,
    int writtenCount,
    long firstCachedOffset,
    long lastMarkerOffset) {
  /** A lower bound for a marker in a converted log: stock's snapshot lacks the offset. */
  public static final long UNKNOWN_MARKER_OFFSET = 0;

  /** Returns whether {@code marker} may be this producer's latest. */
  public boolean mayBeLastMarker(RecordBatch marker) {
    return lastMarkerOffset == marker.baseOffset() || lastMarkerOffset == UNKNOWN_MARKER_OFFSET;
  }

  /**
   * Returns how many sequences of this run precede {@code batch}, or a negative number if it is not
   * in the run.
   */
  public int countSequencesBefore(RecordBatch batch) {
    return batch.producerEpoch() == epoch && batch.baseSequence() != RecordBatch.NO_SEQUENCE
        ? writtenCount - ((nextSequence - batch.baseSequence()) & Integer.MAX_VALUE)
        : -1;
  }
}
