package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.ProducerReplay;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.stock.StockProducers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads the producers and the aborted transactions of remote segments. Thread-safe; no method
 * blocks.
 */
final class RemoteProducers {
  private static final ObjectCache.Kind<AbortedTransactions> ABORTS =
      new ObjectCache.Kind<>(AbortedTransactions.class, AbortedTransactions::estimateBytes);

  private record AbortsKey(RemoteSegment.Id segment, long endOffset) {}

  private final RemoteStore store;
  private final SegmentReader reader;
  private final ObjectCache cache;
  private final Executor diskExecutor;

  RemoteProducers(
      RemoteStore store, SegmentReader reader, ObjectCache cache, Executor diskExecutor) {
    this.store = store;
    this.reader = reader;
    this.cache = cache;
    this.diskExecutor = diskExecutor;
  }

  /** Returns the producers at {@code offset}, below which the log is tiered. */
  CompletableFuture<List<StockProducers.Producer>> readProducers(RemoteView view, long offset) {
    if (offset <= view.startOffset()) {
      return completedFuture(List.of());
    }
    return view.findSegmentEndingAt(offset)
        .map(segment ->
            reader
                .readIndex(segment, RemoteStore.IndexType.PRODUCER_SNAPSHOT)
                .thenApply(snapshot ->
                    StockProducers.parseFiles(snapshot, new byte[0])
                        .orElseThrow(() ->
                            reader.rejectIndex(segment, RemoteStore.IndexType.PRODUCER_SNAPSHOT))
                        .listProducers()))
        .orElseGet(() ->
            replaySpan(
                    view, new SegmentCatalog.Span(view.requireSpan(offset - 1).segment(), offset))
                .thenApply(ProducerReplay::listProducers));
  }

  /**
   * Returns the aborted transactions that have a batch in {@code span}. It does not use the log's
   * own list, which lacks those that began before a replica's local records if its state was
   * rebuilt.
   */
  CompletableFuture<AbortedTransactions> readAborts(
      RemoteView view, PartitionLog log, SegmentCatalog.Span span) {
    return cache.getValue(
        new AbortsKey(span.segment().id(), span.endOffset()),
        ABORTS,
        0,
        () ->
            readEndedAborts(view, span)
                .thenCompose(aborted ->
                    readOpenTransactions(view, span.endOffset())
                        .thenCompose(
                            open -> resolveTransactions(view, log, open, span.endOffset(), aborted))
                        .thenApply(_ -> aborted)));
  }

  CompletableFuture<List<OpenTransactions.Transaction>> readOpenTransactions(
      RemoteView view, long offset) {
    return readProducers(view, offset).thenApply(StockProducers::listOpenTransactions);
  }

  /**
   * Adds those of the {@code open} transactions at {@code offset} that a later marker aborts to
   * {@code aborted}.
   */
  private CompletableFuture<Void> resolveTransactions(
      RemoteView view,
      PartitionLog log,
      List<OpenTransactions.Transaction> open,
      long offset,
      AbortedTransactions aborted) {
    if (open.isEmpty()) {
      return completedFuture(null);
    }
    SegmentCatalog.Span next = offset >= log.getStartOffset() ? null : view.requireSpan(offset);
    if (next == null) {
      return AsyncLoop.submitCall(() -> scanLocalMarkers(log, open, offset, aborted), diskExecutor)
          .thenAccept(_ -> {});
    }
    return readEndedAborts(view, next)
        .thenCompose(later ->
            readOpenTransactions(view, next.endOffset())
                .thenCompose(stillOpen -> {
                  var remaining = new ArrayList<OpenTransactions.Transaction>();
                  for (OpenTransactions.Transaction transaction : open) {
                    if (stillOpen.stream()
                        .anyMatch(other ->
                            other.producerId() == transaction.producerId()
                                && other.firstOffset() < offset)) {
                      remaining.add(transaction);
                    } else if (later.spansOffsets(transaction.producerId(), offset - 1, offset)) {
                      aborted.addRange(
                          transaction.producerId(),
                          transaction.firstOffset(),
                          next.endOffset() - 1);
                    }
                  }
                  return resolveTransactions(view, log, remaining, next.endOffset(), aborted);
                }));
  }

  private static AbortedTransactions scanLocalMarkers(
      PartitionLog log,
      List<OpenTransactions.Transaction> open,
      long offset,
      AbortedTransactions aborted)
      throws IOException {
    var firstOffsets = new HashMap<Long, Long>();
    open.forEach(
        transaction -> firstOffsets.put(transaction.producerId(), transaction.firstOffset()));
    var batches = new BatchCursor(log, offset, log.getHighWatermark());
    while (!firstOffsets.isEmpty()) {
      ByteBuffer bytes = batches.next();
      if (bytes == null || log.getStartOffset() > offset) {
        throw new IOException(
            "%s has no committed marker after offset=%d for the producers %s"
                .formatted(log.getDirectory(), offset, firstOffsets.keySet()));
      }
      RecordBatch batch = RecordBatch.wrap(bytes);
      TransactionMarker marker = TransactionMarker.parse(batch);
      Long firstOffset = marker == null ? null : firstOffsets.remove(batch.producerId());
      if (marker != null && firstOffset != null && !marker.isCommit()) {
        aborted.addRange(batch.producerId(), firstOffset, batch.baseOffset());
      }
    }
    return aborted;
  }

  /** Returns the transactions that a marker in {@code span} aborts. */
  private CompletableFuture<AbortedTransactions> readEndedAborts(
      RemoteView view, SegmentCatalog.Span span) {
    RemoteSegment segment = span.segment();
    if (!segment.hasAborts()) {
      return completedFuture(new AbortedTransactions());
    }
    return store
        .fetchIndex(segment, RemoteStore.IndexType.TRANSACTION)
        // Before 4.0, stock's metadata does not tell a segment without this index from one that has
        // lost it.
        .thenCompose(index ->
            index
                .filter(bytes -> bytes.length > 0)
                .map(CompletableFuture::completedFuture)
                .orElseGet(
                    () -> replaySpan(view, span).thenApply(ProducerReplay::encodeTransactionIndex)))
        .thenApply(index -> {
          var aborted = new AbortedTransactions();
          StockProducers.parseFiles(StockProducers.encodeSnapshot(List.of()), index)
              .orElseThrow(() -> reader.rejectIndex(segment, RemoteStore.IndexType.TRANSACTION))
              .addAbortedRanges(aborted);
          aborted.removeByMarkerOffset(markerOffset -> markerOffset >= span.endOffset());
          return aborted;
        });
  }

  private CompletableFuture<ProducerReplay> replaySpan(RemoteView view, SegmentCatalog.Span span) {
    long baseOffset = Math.max(span.segment().baseOffset(), view.startOffset());
    return readProducers(view, baseOffset)
        .thenCompose(initial -> {
          var replay = new ProducerReplay(initial);
          return reader
              .scanBatches(
                  span,
                  baseOffset,
                  batch -> {
                    replay.addBatch(batch);
                    return true;
                  })
              .thenApply(_ -> replay);
        });
  }
}
