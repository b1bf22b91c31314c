package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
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
    // Adjacent fillers are one gap.
    var fillers = new ArrayList<Segment>();
    var headers = new ArrayList<RecordBatch>();
    for (Segment segment : segments) {
      List<RecordBatch> read = segment == segments.getLast() ? List.of() : readFiller(log, segment);
      if (!read.isEmpty()) {
        fillers.add(segment);
        headers.addAll(read);
      } else if (!fillers.isEmpty()) {
        boolean isSaved = fillers.getLast().getEndOffset() <= savedOffset;
        isChanged |= rewriteFillers(log, List.copyOf(fillers), headers, isSaved ? recovered : null);
        fillers.clear();
        headers.clear();
      }
    }
    return isChanged;
  }

  /** Returns the batches of {@code segment} if all are fillers that may lack markers, or none. */
  private static List<RecordBatch> readFiller(PartitionLog log, Segment segment)
      throws IOException {
    if (segment.getMaxTimestamp() >= 0) {
      return List.of();
    }
    var headers = new ArrayList<RecordBatch>();
    var batches = new BatchCursor(log, segment.getBaseOffset(), segment.getEndOffset());
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (batch.isControl()
          || !FillerSegments.isFiller(batch)
          || !FillerSegments.mayLackMarkers(batch)) {
        return List.of();
      }
      headers.add(batch);
    }
    return headers;
  }

  /** Puts the markers at the end of the gap, where a follower that ends in it still gets them. */
  private static boolean rewriteFillers(
      PartitionLog log,
      List<Segment> fillers,
      List<RecordBatch> headers,
      @Nullable PartitionTransactions saved)
      throws IOException {
    long baseOffset = fillers.getFirst().getBaseOffset();
    long endOffset = fillers.getLast().getEndOffset();
    var markers = new ArrayList<RecordBatch>();
    for (PartitionTransactions.Open open :
        ProducerRecovery.readTransactions(log, baseOffset).listOpen()) {
      TransactionMarker marker =
          saved == null ? new TransactionMarker(false, 0) : findMarker(saved, open, endOffset);
      if (marker != null) {
        markers.add(marker.buildBatch(open.producerId(), open.epoch(), Batches.NO_TIMESTAMP));
      }
    }
    List<RecordBatch> kept =
        FillerSegments.assignOffsets(markers, baseOffset, endOffset, log.getEpochs()::getEpochAt);
    if (kept.isEmpty()) {
      return false;
    }
    Iterator<RecordBatch> batches =
        Stream.concat(
                headers.stream()
                    .filter(header -> header.endOffset() <= kept.getFirst().baseOffset()),
                kept.stream())
            .iterator();
    return new SegmentRewrite(log, fillers, log.getSegments().getTruncationCount())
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
