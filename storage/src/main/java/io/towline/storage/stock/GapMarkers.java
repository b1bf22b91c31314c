package io.towline.storage.stock;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives the transaction markers of a missing segment from stock's other files. Stock writes a
 * producer snapshot at the start of each segment, and lists each abort in the {@code .txnindex} of
 * its marker's segment.
 */
record GapMarkers(StockPartition partition, long baseOffset, long endOffset) {
  /**
   * Returns a marker for each transaction that is open after {@code earlierSegments} and not known
   * to continue at {@code endOffset}. Returns null if no valid snapshot follows the gap.
   */
  @Nullable List<RecordBatch> findMarkers(List<Segment> earlierSegments, long recoveryPoint)
      throws IOException {
    for (var file : partition.listFiles(".snapshot").tailMap(endOffset).entrySet()) {
      byte[] snapshot = partition.disk().readAll(file.getValue());
      Optional<byte[]> state =
          StockProducers.encode(snapshot, partition.readTransactionIndexes(file.getKey()));
      // Whatever removed the segment's offset index may also have removed its .txnindex.
      boolean listsAllAborts =
          state.isPresent()
              && file.getKey() <= recoveryPoint
              && partition.hasOrphanIndex(baseOffset, endOffset);
      Optional<StockProducers> producers =
          state
              .or(() -> StockProducers.encode(snapshot, new byte[0]))
              .flatMap(StockProducers::decode);
      if (producers.isPresent()) {
        return buildMarkers(
            readTransactions(earlierSegments), producers.get(), file.getKey(), listsAllAborts);
      }
    }
    return null;
  }

  private List<RecordBatch> buildMarkers(
      OpenTransactions open, StockProducers later, long snapshotOffset, boolean listsAllAborts) {
    var aborted = new AbortedTransactions();
    later.addAbortedRanges(aborted);
    var producers = new HashMap<Long, StockProducers.Producer>();
    later.listProducers().forEach(producer -> producers.put(producer.id(), producer));
    var markers = new ArrayList<RecordBatch>();
    for (OpenTransactions.Transaction transaction : open.listTransactions()) {
      long producerId = transaction.producerId();
      long firstOffset = transaction.firstOffset();
      StockProducers.Producer producer = producers.get(producerId);
      boolean continues =
          producer != null
              && producer.transactionStartOffset() >= 0
              && producer.transactionStartOffset() < baseOffset;
      if (!continues && !aborted.spansOffsets(producerId, firstOffset, endOffset)) {
        boolean isCommit =
            listsAllAborts
                && aborted.findFirstOffset(producerId, firstOffset)
                    == AbortedTransactions.NOT_ABORTED;
        short producerEpoch = transaction.epoch();
        int coordinatorEpoch = 0;
        // The epochs of a later snapshot can exceed those of the batches after the gap.
        if (producer != null && snapshotOffset == endOffset) {
          producerEpoch = producer.epoch();
          coordinatorEpoch = Math.max(0, producer.coordinatorEpoch());
        }
        markers.add(
            new TransactionMarker(isCommit, coordinatorEpoch)
                .buildBatch(producerId, producerEpoch, Batches.NO_TIMESTAMP));
      }
    }
    return markers;
  }

  private OpenTransactions readTransactions(List<Segment> segments) throws IOException {
    var open = new OpenTransactions();
    for (Segment segment : segments) {
      partition.forEachValidBatch(segment, open::addBatch);
    }
    return open;
  }
}
