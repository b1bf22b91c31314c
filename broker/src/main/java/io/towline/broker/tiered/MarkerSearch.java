package io.towline.broker.tiered;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Finds the next marker of each open transaction. */
final class MarkerSearch implements SegmentReader.BatchVisitor {
  private final Map<Long, OpenTransactions.Transaction> open = new LinkedHashMap<>();
  private final ObjLongConsumer<OpenTransactions.Transaction> abortHandler;

  /** {@code abortHandler} receives each aborted transaction with the offset of its marker. */
  MarkerSearch(
      List<OpenTransactions.Transaction> transactions,
      ObjLongConsumer<OpenTransactions.Transaction> abortHandler) {
    this.abortHandler = abortHandler;
    transactions.forEach(transaction -> open.put(transaction.producerId(), transaction));
  }

  boolean isComplete() {
    return open.isEmpty();
  }

  List<OpenTransactions.Transaction> listOpen() {
    return List.copyOf(open.values());
  }

  @Override
  public boolean visitBatch(RecordBatch batch) {
    TransactionMarker marker = TransactionMarker.parse(batch);
    OpenTransactions.Transaction ended = marker == null ? null : open.remove(batch.producerId());
    if (marker != null && ended != null && !marker.isCommit()) {
      abortHandler.accept(ended, batch.baseOffset());
    }
    return !isComplete();
  }

  /** Visits the committed local batches from {@code offset} on, while they exist. It blocks. */
  void scanLog(PartitionLog log, long offset) throws IOException {
    var batches = new BatchCursor(log, offset, log.getHighWatermark());
    while (!isComplete()) {
      ByteBuffer bytes = batches.next();
      if (bytes == null || log.getStartOffset() > offset) {
        return;
      }
      visitBatch(RecordBatch.wrap(bytes));
    }
  }
}
