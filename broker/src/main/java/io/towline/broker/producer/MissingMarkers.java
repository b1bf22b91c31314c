package io.towline.broker.producer;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Puts transaction markers into the segments that replace missing ones. A replica that copies the
 * log would otherwise give a transaction that was open there the outcome of its producer's next.
 * The saved state has the outcomes up to its offset; any later transaction is aborted.
 */
public final class MissingMarkers {
  private MissingMarkers() {}

  /** {@code saved} is the result of {@link ProducerRecovery#readSavedStates} for {@code log}. */
  public static void restoreMarkers(PartitionLog log, ProducerStates saved) throws IOException {
    List<Segment> segments = log.getSegments().copySegments();
    // Adjacent fillers are one gap.
    var fillers = new ArrayList<Segment>();
    var headers = new ArrayList<RecordBatch>();
    for (Segment segment : segments) {
      List<RecordBatch> read = segment == segments.getLast() ? List.of() : readFiller(log, segment);
      if (!read.isEmpty()) {
        fillers.add(segment);
        headers.addAll(read);
      } else if (!fillers.isEmpty()) {
        rewriteFillers(log, List.copyOf(fillers), headers, saved);
        fillers.clear();
        headers.clear();
      }
    }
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
          || !FillerBatches.isFiller(batch)
          || !FillerBatches.mayLackMarkers(batch)) {
        return List.of();
      }
      headers.add(batch);
    }
    return headers;
  }

  /** Puts the markers at the end of the gap, where a follower that ends in it still gets them. */
  private static void rewriteFillers(
      PartitionLog log, List<Segment> fillers, List<RecordBatch> headers, ProducerStates saved)
      throws IOException {
    long baseOffset = fillers.getFirst().getBaseOffset();
    long endOffset = fillers.getLast().getEndOffset();
    long savedOffset = ProducerRecovery.getSavedOffset(log);
    var presumedAborts = new ArrayList<RecordBatch>();
    var markers = new ArrayList<RecordBatch>();
    for (PartitionTransactions.Open open :
        ProducerRecovery.readTransactions(log, baseOffset).listOpen()) {
      if (baseOffset < savedOffset && hasEnded(saved.getTransactions(), open, endOffset)) {
        boolean isCommit =
            saved
                    .getTransactions()
                    .getAborted()
                    .findFirstOffset(open.producerId(), open.firstOffset())
                == AbortedTransactions.NOT_ABORTED;
        markers.add(buildMarker(saved, open, isCommit, endOffset));
      } else if (savedOffset < endOffset) {
        presumedAborts.add(buildMarker(saved, open, /* isCommit= */ false, endOffset));
      }
    }
    // If the gap has too few offsets, a known abort takes precedence.
    markers.addAll(presumedAborts);
    List<RecordBatch> kept =
        FillerBatches.assignOffsets(markers, baseOffset, endOffset, log.getEpochs()::getEpochAt);
    if (kept.isEmpty()) {
      return;
    }
    Iterator<RecordBatch> batches =
        Stream.concat(
                headers.stream()
                    .filter(header -> header.endOffset() <= kept.getFirst().baseOffset()),
                kept.stream())
            .iterator();
    new SegmentRewrite(log, fillers, log.getSegments().getTruncationCount())
        .replaceSegments(() -> batches.hasNext() ? batches.next().toBuffer() : null);
  }

  /**
   * Returns whether {@code open} has ended in {@code saved}, and may have before {@code endOffset}.
   */
  private static boolean hasEnded(
      PartitionTransactions saved, PartitionTransactions.Open open, long endOffset) {
    PartitionTransactions.Open current = saved.findOpen(open.producerId());
    return (current == null || current.firstOffset() > open.firstOffset())
        && !saved.getAborted().spansOffsets(open.producerId(), open.firstOffset(), endOffset);
  }

  /** Uses the producer's saved epochs, unless a marker from {@code endOffset} on has set them. */
  private static RecordBatch buildMarker(
      ProducerStates saved, PartitionTransactions.Open open, boolean isCommit, long endOffset) {
    ProducerEntry entry = saved.findEntry(open.producerId());
    short producerEpoch = open.epoch();
    int coordinatorEpoch = 0;
    if (entry != null && entry.getMarkerOffset() < endOffset) {
      producerEpoch = (short) Math.max(producerEpoch, entry.getEpoch());
      coordinatorEpoch = Math.max(0, entry.getCoordinatorEpoch());
    }
    return new TransactionMarker(isCommit, coordinatorEpoch)
        .buildBatch(open.producerId(), producerEpoch, Batches.NO_TIMESTAMP);
  }
}
