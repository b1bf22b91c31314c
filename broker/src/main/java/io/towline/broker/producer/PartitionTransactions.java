package io.towline.broker.producer;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.stock.StockProducers;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open and the aborted transactions of one partition, as its log implies them. Not thread-safe.
 */
public final class PartitionTransactions {
  /** Bounds {@code ending} while the high watermark does not advance. */
  private static final int MAX_ENDING_COUNT = 10_000;

  /** A record and its share of a collection. */
  private static final int TRANSACTION_BYTES = 80;

  /** A transaction without a marker. {@code epoch} is that of its latest batch. */
  public record Open(long producerId, short epoch, long firstOffset) {
    void writeTo(LongList values) {
      values.add(producerId);
      values.add(epoch);
      values.add(firstOffset);
    }

    static Open readFrom(LongIterator values) {
      return new Open(values.nextLong(), (short) values.nextLong(), values.nextLong());
    }
  }

  private record Ending(Open transaction, long markerOffset) {}

  /** By producer id, in the order of their first offsets. */
  private final Long2ObjectLinkedOpenHashMap<Open> open = new Long2ObjectLinkedOpenHashMap<>(0);

  /** The transactions whose markers a truncation may still remove, in the order of those. */
  private final ArrayDeque<Ending> ending = new ArrayDeque<>(0);

  /**
   * The producers that were open while the log was empty, and have had no batch since. Not saved.
   */
  private LongSet idsWithoutBatches = LongSets.EMPTY_SET;

  private AbortedTransactions aborted = new AbortedTransactions();

  /** The offset after the last marker that has left {@code ending}. */
  private long minTruncationOffset;

  /** No aborted range ends below this offset. */
  private long startOffset;

  /** Converts the transactions of a log that has no marker from {@code minTruncationOffset} on. */
  static PartitionTransactions convert(StockProducers stock, long minTruncationOffset) {
    var transactions = new PartitionTransactions();
    transactions.minTruncationOffset = minTruncationOffset;
    stock.listProducers().stream()
        .map(producer ->
            new Open(producer.id(), producer.epoch(), producer.transactionStartOffset()))
        .filter(transaction -> transaction.firstOffset >= 0)
        .sorted(Comparator.comparingLong(Open::firstOffset))
        .forEachOrdered(transaction -> transactions.open.put(transaction.producerId, transaction));
    stock.addAbortedRanges(transactions.aborted);
    transactions.aborted.markUnverifiedBelow(minTruncationOffset);
    return transactions;
  }

  public AbortedTransactions getAborted() {
    return aborted;
  }

  public @Nullable Open findOpen(long producerId) {
    return open.isEmpty() ? null : open.get(producerId);
  }

  public List<Open> listOpen() {
    return List.copyOf(open.values());
  }

  /**
   * Returns the transactions that were open at {@code offset}, unless they have left {@code
   * ending}.
   */
  public List<Open> listOpenAt(long offset) {
    return Stream.concat(
            open.values().stream(),
            ending.stream().filter(entry -> entry.markerOffset >= offset).map(Ending::transaction))
        .filter(transaction -> transaction.firstOffset < offset)
        .toList();
  }

  /** Adds {@code transactions}, which replace the open ones of their producers. */
  public void addOpen(List<Open> transactions) {
    transactions.forEach(transaction -> open.put(transaction.producerId, transaction));
    List<Open> sorted =
        open.values().stream().sorted(Comparator.comparingLong(Open::firstOffset)).toList();
    open.clear();
    sorted.forEach(transaction -> open.put(transaction.producerId, transaction));
  }

  /** Adds open {@code transactions} whose first batches precede the log's start offset. */
  void addDeleted(List<Open> transactions) {
    var ids = new LongOpenHashSet(idsWithoutBatches);
    var added = new ArrayList<Open>();
    for (Open deleted : transactions) {
      Open own = open.get(deleted.producerId);
      if (own == null) {
        ids.add(deleted.producerId);
      }
      added.add(own == null ? deleted : new Open(own.producerId, own.epoch, deleted.firstOffset));
    }
    idsWithoutBatches = ids;
    addOpen(added);
  }

  /** Records that the log is empty. */
  public void markBatchesDeleted() {
    idsWithoutBatches = open.isEmpty() ? LongSets.EMPTY_SET : new LongOpenHashSet(open.keySet());
  }

  /**
   * Handles a gap in a copy. Compaction passes no open transaction, so each has ended, and it keeps
   * only the markers of those with batches.
   */
  public void removeOpenWithoutBatches() {
    idsWithoutBatches.forEach(this::removeOpen);
    idsWithoutBatches = LongSets.EMPTY_SET;
  }

  void removeOpen(long producerId) {
    open.remove(producerId);
  }

  long estimateBytes() {
    return (long) TRANSACTION_BYTES * (open.size() + ending.size()) + aborted.estimateBytes();
  }

  /**
   * Returns the first offset of a transaction without a committed marker, at most {@code
   * highWatermark}.
   */
  public long advanceFirstUnstableOffset(long highWatermark) {
    trimEnding(highWatermark, MAX_ENDING_COUNT);
    long offset =
        open.isEmpty()
            ? highWatermark
            : Math.min(highWatermark, open.get(open.firstLongKey()).firstOffset);
    if (!ending.isEmpty()) {
      for (Ending entry : ending) {
        offset = Math.min(offset, entry.transaction.firstOffset);
      }
    }
    return offset;
  }

  /** Records a transactional data batch or a marker, which has its offset. */
  void add(RecordBatch batch, long highWatermark) {
    long producerId = batch.producerId();
    Open current = open.get(producerId);
    if (!idsWithoutBatches.isEmpty()) {
      idsWithoutBatches.remove(producerId);
    }
    if (!batch.isControl()) {
      if (current == null || current.epoch != batch.producerEpoch()) {
        open.put(
            producerId,
            new Open(
                producerId,
                batch.producerEpoch(),
                current == null ? batch.baseOffset() : current.firstOffset));
      }
      return;
    }
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (marker != null && current != null) {
      open.remove(producerId);
      if (!marker.isCommit()) {
        aborted.addRange(producerId, current.firstOffset, batch.baseOffset());
      }
      ending.add(new Ending(current, batch.baseOffset()));
      trimEnding(highWatermark, MAX_ENDING_COUNT);
    }
  }

  /**
   * Forgets the markers below {@code highWatermark}, and the oldest of more than {@code maxCount}.
   * Consumers may read the transactions of the latter: a coordinator stores the outcome before it
   * sends a marker, so a marker that replaces a truncated one has the same type.
   */
  void trimEnding(long highWatermark, int maxCount) {
    while (!ending.isEmpty()
        && (ending.getFirst().markerOffset < highWatermark || ending.size() > maxCount)) {
      minTruncationOffset = ending.removeFirst().markerOffset + 1;
    }
  }

  /** Whether {@link #truncate} knows every transaction that {@code endOffset} reopens. */
  public boolean canTruncate(long endOffset) {
    return endOffset >= minTruncationOffset;
  }

  void truncate(long endOffset) {
    List<Open> remaining = listOpenAt(endOffset);
    ending.removeIf(entry -> entry.markerOffset >= endOffset);
    open.clear();
    addOpen(remaining);
    aborted.removeByMarkerOffset(offset -> offset >= endOffset);
  }

  /**
   * Frees the aborted ranges that no truncation can change. A read finds them in the log again.
   *
   * @param segmentOffsets the base offsets of the log's segments
   */
  public void evictAborted(long[] segmentOffsets) {
    aborted = aborted.evictBelow(minTruncationOffset, segmentOffsets);
  }

  /** Frees the aborted ranges that end below {@code logStartOffset}. */
  public void deletePrefix(long logStartOffset) {
    if (logStartOffset > startOffset) {
      startOffset = logStartOffset;
      aborted.removeByMarkerOffset(offset -> offset < logStartOffset);
    }
  }

  void writeTo(LongList values) {
    values.add(minTruncationOffset);
    values.add(open.size());
    open.values().forEach(transaction -> transaction.writeTo(values));
    values.add(ending.size());
    for (Ending entry : ending) {
      entry.transaction.writeTo(values);
      values.add(entry.markerOffset);
    }
    aborted.writeTo(values);
  }

  static PartitionTransactions readFrom(LongIterator values) {
    var transactions = new PartitionTransactions();
    transactions.minTruncationOffset = values.nextLong();
    for (long count = values.nextLong(); count > 0; count--) {
      Open transaction = Open.readFrom(values);
      transactions.open.put(transaction.producerId, transaction);
    }
    for (long count = values.nextLong(); count > 0; count--) {
      transactions.ending.add(new Ending(Open.readFrom(values), values.nextLong()));
    }
    transactions.aborted.readFrom(values);
    return transactions;
  }
}
