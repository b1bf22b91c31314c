package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts transaction markers into the segments that replace missing ones. A replica that copies the
 * log would otherwise give a transaction that was open there the outcome of its producer's next.
 * The saved state has the outcomes up to its offset; any later transaction is aborted.
 */
final class MissingMarkers {
  private MissingMarkers() {}

  /** Returns whether it has changed {@code log}, from which {@code recovered} was read. */
  static boolean restoreMarkers(PartitionLog log, PartitionTransactions recovered)
      throws IOException {
    long savedOffset = log.getRecoveredState().map(StateSnapshot::endOffset).orElse(0L);
    List<Segment> segments = log.getSegments().copySegments();
    boolean isChanged = false;
    for (Segment segment : segments.subList(0, segments.size() - 1)) {
      if (segment.getSizeBytes() == RecordBatch.HEADER_BYTES
          && segment.getMaxTimestamp() < 0
          && segment.getEndOffset() > log.getStartOffset()
          && FillerSegments.mayLackMarkers(
              RecordBatch.wrap(log.read(segment.getEndOffset() - 1, Long.MAX_VALUE, 0, true)))) {
        isChanged |=
            rewriteFiller(log, segment, segment.getEndOffset() <= savedOffset ? recovered : null);
      }
    }
    return isChanged;
  }

  private static boolean rewriteFiller(
      PartitionLog log, Segment filler, @Nullable PartitionTransactions saved) throws IOException {
    var markers = new ArrayList<RecordBatch>();
    for (PartitionTransactions.Open open :
        ProducerRecovery.readTransactions(log, filler.getBaseOffset()).listOpen()) {
      TransactionMarker marker =
          saved == null
              ? new TransactionMarker(false, 0)
              : findMarker(saved, open, filler.getEndOffset());
      if (marker != null) {
        markers.add(marker.buildBatch(open.producerId(), open.epoch(), Batches.NO_TIMESTAMP));
      }
    }
    Iterator<RecordBatch> batches =
        FillerSegments.assignOffsets(
                markers, filler.getBaseOffset(), filler.getEndOffset(), log.getEpochs()::getEpochAt)
            .iterator();
    return batches.hasNext()
        && new SegmentRewrite(log, List.of(filler), log.getSegments().getTruncationCount())
            .replaceSegments(() -> batches.hasNext() ? batches.next().toBuffer() : null);
  }

  /** Returns null if {@code open} is known to continue at {@code endOffset}. */
  private static @Nullable TransactionMarker findMarker(
      PartitionTransactions saved, PartitionTransactions.Open open, long endOffset) {
    PartitionTransactions.Open current = saved.findOpen(open.producerId());
    long abortedOffset = saved.getAborted().findFirstOffset(open.producerId(), open.firstOffset());
    boolean isAborted = abortedOffset != AbortedTransactions.NOT_ABORTED;
    boolean continues =
        isAborted
            ? saved.getAborted().spansOffsets(open.producerId(), open.firstOffset(), endOffset)
            : current != null && current.firstOffset() <= open.firstOffset();
    return continues ? null : new TransactionMarker(!isAborted, 0);
  }
}
