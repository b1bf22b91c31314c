package io.towline.storage.batch;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The transactions that a scan of consecutive batches has seen no marker for. */
public final class OpenTransactions {
  /** {@code epoch} is that of the latest batch, and {@code firstOffset} that of the first. */
  public record Transaction(long producerId, short epoch, long firstOffset) {}

  private final SequencedMap<Long, Transaction> transactions = new LinkedHashMap<>();

  /** Adds one that was open before the scan. The oldest must come first. */
  public void addTransaction(Transaction transaction) {
    transactions.put(transaction.producerId, transaction);
  }

  /** Returns the transaction that {@code batch} aborts, or null. */
  public @Nullable Transaction addBatch(RecordBatch batch) {
    long producerId = batch.producerId();
    if (batch.isControl()) {
      Transaction ended = transactions.remove(producerId);
      TransactionMarker marker = TransactionMarker.parse(batch);
      return marker == null || marker.isCommit() ? null : ended;
    }
    if (batch.isTransactional()) {
      Transaction current = transactions.get(producerId);
      long firstOffset = current == null ? batch.baseOffset() : current.firstOffset;
      transactions.put(producerId, new Transaction(producerId, batch.producerEpoch(), firstOffset));
    }
    return null;
  }

  /** Returns where the oldest transaction starts, or {@link Long#MAX_VALUE} if none is open. */
  public long getFirstOffset() {
    return transactions.isEmpty()
        ? Long.MAX_VALUE
        : transactions.firstEntry().getValue().firstOffset;
  }

  public List<Transaction> listTransactions() {
    return List.copyOf(transactions.values());
  }
}
