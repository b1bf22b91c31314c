package io.towline.storage.remote;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.stock.StockProducers;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Derives stock's producer snapshot and transaction index from a snapshot and the batches after it.
 */
public final class ProducerReplay {
  private final Map<Long, StockProducers.Producer> producers = new LinkedHashMap<>();
  private final OpenTransactions open = new OpenTransactions();
  private final ByteArrayOutputStream transactionIndex = new ByteArrayOutputStream();

  public ProducerReplay(List<StockProducers.Producer> initial) {
    initial.forEach(producer -> producers.put(producer.id(), producer));
    StockProducers.listOpenTransactions(initial).forEach(open::addTransaction);
  }

  public void addBatch(RecordBatch batch) {
    long id = batch.producerId();
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (id < 0 || (batch.isControl() && marker == null)) {
      return;
    }
    OpenTransactions.Transaction aborted = open.addBatch(batch);
    if (aborted != null) {
      transactionIndex.writeBytes(
          StockProducers.encodeAbort(
              id,
              aborted.firstOffset(),
              batch.baseOffset(),
              Math.min(open.getFirstOffset(), batch.endOffset())));
    }
    StockProducers.Producer previous = producers.get(id);
    if (marker == null) {
      long firstOffset = previous == null ? -1 : previous.transactionStartOffset();
      producers.put(
          id,
          new StockProducers.Producer(
              id,
              batch.producerEpoch(),
              batch.lastSequence(),
              batch.lastOffset(),
              batch.lastOffsetDelta(),
              batch.maxTimestamp(),
              previous == null ? -1 : previous.coordinatorEpoch(),
              firstOffset < 0 && batch.isTransactional() ? batch.baseOffset() : firstOffset));
    } else if (previous != null && previous.epoch() == batch.producerEpoch()) {
      producers.put(
          id,
          new StockProducers.Producer(
              id,
              previous.epoch(),
              previous.lastSequence(),
              previous.lastOffset(),
              previous.lastOffsetDelta(),
              batch.maxTimestamp(),
              marker.coordinatorEpoch(),
              -1));
    } else {
      producers.put(
          id,
          new StockProducers.Producer(
              id,
              batch.producerEpoch(),
              -1,
              -1,
              0,
              batch.maxTimestamp(),
              marker.coordinatorEpoch(),
              -1));
    }
  }

  /**
   * Adds a transaction that a marker after the batches aborts to the index. A stock replica that
   * starts after the batches does not know that the transaction began in them.
   */
  public void addLaterAbort(OpenTransactions.Transaction transaction, long markerOffset) {
    // Stock ends its search at the first entry whose last stable offset is at or above the end of
    // the fetch, so that offset must not exceed the start of any transaction that is still open.
    transactionIndex.writeBytes(
        StockProducers.encodeAbort(
            transaction.producerId(),
            transaction.firstOffset(),
            markerOffset,
            open.getFirstOffset()));
  }

  /** Forgets the producers that have no open transaction and fail {@code isKnown}. */
  public void retainProducers(LongPredicate isKnown) {
    producers
        .values()
        .removeIf(
            producer -> producer.transactionStartOffset() < 0 && !isKnown.test(producer.id()));
  }

  public List<StockProducers.Producer> listProducers() {
    return List.copyOf(producers.values());
  }

  /** Returns the aborts among the added batches, and the later ones. */
  public byte[] encodeTransactionIndex() {
    return transactionIndex.toByteArray();
  }
}
