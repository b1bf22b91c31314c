package io.towline.broker.tiered;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.ProducerReplay;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.stock.StockProducers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
   * {@code aborted}. It reads the markers, because a stock replica that started from the store
   * leaves these transactions out of its indexes.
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
    if (offset >= log.getStartOffset()) {
      return AsyncLoop.submitCall(
              () -> scanLocalMarkers(log, createSearch(open, aborted), offset), diskExecutor)
          .thenAccept(_ -> {});
    }
    SegmentCatalog.Span next = view.requireSpan(offset);
    return readOpenTransactions(view, next.endOffset())
        .thenCompose(later -> {
          Map<Boolean, List<OpenTransactions.Transaction>> byStaysOpen =
              open.stream()
                  .collect(
                      Collectors.partitioningBy(transaction ->
                          later.stream()
                              .anyMatch(other ->
                                  other.producerId() == transaction.producerId()
                                      && other.firstOffset() < offset)));
          var search = createSearch(requireNonNull(byStaysOpen.get(false)), aborted);
          CompletableFuture<Void> scan =
              search.isComplete()
                  ? completedFuture(null)
                  : reader.scanBatches(next, offset, search);
          return scan.thenCompose(_ ->
              resolveTransactions(
                  view,
                  log,
                  Stream.concat(
                          requireNonNull(byStaysOpen.get(true)).stream(),
                          search.listOpen().stream())
                      .toList(),
                  next.endOffset(),
                  aborted));
        });
  }

  private static MarkerSearch createSearch(
      List<OpenTransactions.Transaction> open, AbortedTransactions aborted) {
    return new MarkerSearch(
        open,
        (transaction, markerOffset) ->
            aborted.addRange(transaction.producerId(), transaction.firstOffset(), markerOffset));
  }

  private static MarkerSearch scanLocalMarkers(PartitionLog log, MarkerSearch search, long offset)
      throws IOException {
    search.scanLog(log, offset);
    if (!search.isComplete()) {
      throw new IOException(
          "%s has no committed marker after offset=%d for %s"
              .formatted(log.getDirectory(), offset, search.listOpen()));
    }
    return search;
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
        // The format has no checksum, and only the batches can show that an entry is missing. So
        // they replace an index that the store does not prove intact.
        .exceptionally(_ -> Optional.empty())
        .thenCompose(index ->
            index
                .filter(bytes ->
                    bytes.length > 0
                        && store.matchesChecksum(segment, RemoteStore.IndexType.TRANSACTION, bytes))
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
