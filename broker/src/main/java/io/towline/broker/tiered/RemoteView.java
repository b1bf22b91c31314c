package io.towline.broker.tiered;

import io.towline.metadata.TopicNames;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.RemoteSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The remote segments that have the records of one log, by its leader epochs at one instant. */
record RemoteView(SegmentCatalog catalog, EpochCache history, long startOffset) {
  static RemoteView of(SegmentCatalog catalog, PartitionLog log) {
    synchronized (log) {
      return new RemoteView(catalog, log.getEpochHistory(), log.getLogStartOffset());
    }
  }

  Optional<SegmentCatalog.Span> findSpan(long offset) {
    return catalog.findSpan(offset, history);
  }

  SegmentCatalog.Span requireSpan(long offset) {
    return findSpan(offset).orElseThrow(() -> describeMissingOffset(offset));
  }

  /** Returns consecutive spans from {@code offset} to at least {@code endOffset}, or throws. */
  List<SegmentCatalog.Span> requireSpans(long offset, long endOffset) {
    List<SegmentCatalog.Span> spans = catalog.listSpans(offset, endOffset, history);
    long reachedOffset = spans.isEmpty() ? offset : spans.getLast().endOffset();
    if (reachedOffset < endOffset) {
      throw describeMissingOffset(reachedOffset);
    }
    return spans;
  }

  /**
   * Returns this log's part of a copy that starts below {@code endOffset}, ends in another lineage,
   * and is the latest with its start offset.
   */
  Optional<SegmentCatalog.Span> findDivergedCopy(long endOffset) {
    for (RemoteSegment copy : catalog.listLatestCopies()) {
      long offset = Math.max(copy.baseOffset(), startOffset);
      long sharedEnd = copy.findSharedEnd(offset, history);
      if (offset < endOffset && offset < sharedEnd && sharedEnd < copy.endOffset()) {
        return Optional.of(new SegmentCatalog.Span(copy, sharedEnd));
      }
    }
    return Optional.empty();
  }

  /** Returns a segment whose snapshot is the state of this log at {@code offset}. */
  Optional<RemoteSegment> findSegmentEndingAt(long offset) {
    return catalog.listCopiesAt(offset - 1).stream()
        .filter(segment ->
            segment.endOffset() == offset && segment.findSharedEnd(offset - 1, history) == offset)
        .findFirst();
  }

  private UncheckedIOException describeMissingOffset(long offset) {
    return new UncheckedIOException(
        new IOException(
            "%s lists no segment with offset=%d in leader epoch %d"
                .formatted(TopicNames.REMOTE_LOG_METADATA, offset, history.getEpochAt(offset))));
  }
}
