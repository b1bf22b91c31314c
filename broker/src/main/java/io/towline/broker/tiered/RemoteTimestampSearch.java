package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.protocol.MemoryMeter;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.TimestampedOffset;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.remote.SparseIndexes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One search of a log's remote records by timestamp: the metadata and the time indexes narrow it,
 * and a scan decides.
 */
final class RemoteTimestampSearch {
  private final SegmentReader reader;
  private final RemoteView view;
  private final Executor executor;
  private final long timestamp;
  private volatile @Nullable TimestampedOffset match;

  /** {@code timestamp} may be {@link ListOffsetsRequest#MAX_TIMESTAMP}. */
  RemoteTimestampSearch(SegmentReader reader, RemoteView view, Executor executor, long timestamp) {
    this.reader = reader;
    this.view = view;
    this.executor = executor;
    this.timestamp = timestamp;
  }

  /** Searches the records below {@code endOffset}, and possibly a few later ones. */
  CompletableFuture<Optional<TimestampedOffset>> findRecord(long endOffset) {
    var spans = new ArrayList<>(view.requireSpans(view.startOffset(), endOffset));
    if (timestamp < 0) {
      // The sort is stable, so the first of several equal timestamps is found first.
      spans.sort(
          Comparator.comparingLong((SegmentCatalog.Span span) -> span.segment().maxTimestamp())
              .reversed());
    }
    return AsyncLoop.forEach(spans, this::searchSpan, executor)
        .thenApply(_ -> Optional.ofNullable(match));
  }

  private CompletableFuture<?> searchSpan(SegmentCatalog.Span span) {
    RemoteSegment segment = span.segment();
    TimestampedOffset best = match;
    boolean mayMatch =
        timestamp >= 0
            ? best == null && segment.maxTimestamp() >= timestamp
            : best == null
                || segment.maxTimestamp() > best.timestamp()
                || (segment.maxTimestamp() == best.timestamp()
                    && segment.baseOffset() < best.offset());
    if (!mayMatch) {
      return completedFuture(null);
    }
    // The greatest timestamp of a segment that the log has only in part may be in the other part.
    boolean isWhole =
        segment.baseOffset() >= view.startOffset() && segment.endOffset() == span.endOffset();
    long minTimestamp = timestamp >= 0 ? timestamp : isWhole ? segment.maxTimestamp() : 0;
    return findScanStart(segment, minTimestamp)
        .thenCompose(offset ->
            offset >= span.endOffset()
                ? completedFuture(null)
                : reader.scanBatches(
                    span,
                    Math.max(offset, view.startOffset()),
                    batch -> !searchBatch(batch, minTimestamp) || (timestamp < 0 && !isWhole)));
  }

  /**
   * Returns an offset below which every timestamp of {@code segment} is less than {@code
   * minTimestamp}. The time index has no checksum, so its entry counts only if its batch agrees.
   */
  private CompletableFuture<Long> findScanStart(RemoteSegment segment, long minTimestamp) {
    return reader
        .readIndex(segment, RemoteStore.IndexType.TIMESTAMP)
        .thenCompose(index -> {
          SparseIndexes.TimeEntry entry =
              SparseIndexes.findEntryBefore(index, minTimestamp).orElse(null);
          var startOffset = new AtomicLong(segment.baseOffset());
          if (entry == null
              || entry.relativeOffset() < 0
              || entry.relativeOffset() >= segment.endOffset() - segment.baseOffset()) {
            return completedFuture(startOffset.get());
          }
          return reader
              .scanBatches(
                  new SegmentCatalog.Span(segment, segment.endOffset()),
                  segment.baseOffset() + entry.relativeOffset(),
                  batch -> {
                    if (batch.maxTimestamp() == entry.timestamp()) {
                      startOffset.set(batch.baseOffset());
                    }
                    return false;
                  })
              .thenApply(_ -> startOffset.get());
        });
  }

  /** Returns whether {@code batch} has a record with at least {@code minTimestamp}. */
  private boolean searchBatch(RecordBatch batch, long minTimestamp) {
    return batch.maxTimestamp() >= minTimestamp
        && batch.scanRecords(
            RecordBatch.DEFAULT_MAX_DECOMPRESSED_BYTES,
            MemoryMeter.UNLIMITED,
            record -> {
              boolean isFound = false;
              while (record.next()) {
                if (record.offset() >= view.startOffset() && record.timestamp() >= minTimestamp) {
                  isFound = true;
                  offerRecord(
                      new TimestampedOffset(
                          record.timestamp(), record.offset(), batch.leaderEpoch()));
                }
              }
              return isFound;
            });
  }

  private void offerRecord(TimestampedOffset found) {
    TimestampedOffset best = match;
    if (best == null
        || (timestamp < 0
            && (found.timestamp() > best.timestamp()
                || (found.timestamp() == best.timestamp() && found.offset() < best.offset())))) {
      match = found;
    }
  }
}
