package io.towline.broker.tiered;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Uuid;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.RemoteSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The remote segments of one partition, as a prefix of their metadata shows them. Thread-safe. */
final class SegmentCatalog {
  /**
   * The records of a log from some offset to {@code endOffset}, all of which {@code segment} has.
   */
  record Span(RemoteSegment segment, long endOffset) {}

  private final Map<Uuid, RemoteSegment> segments = new LinkedHashMap<>();

  /** The finished copies. A change of leader can make them overlap. */
  private final NavigableMap<Long, List<RemoteSegment>> finishedByEndOffset = new TreeMap<>();

  /** The last copy that was finished with each base offset, which is the one that stock reads. */
  private final Map<Long, RemoteSegment> latestByBaseOffset = new TreeMap<>();

  /** When this broker first saw each unfinished upload, on its monotonic clock. */
  private final Map<Uuid, Long> startTimesMs = new HashMap<>();

  /** The copies that were finished after a longer one with all of their offsets. */
  private final Set<Uuid> nestedIds = new LinkedHashSet<>();

  private final AbandonedUploads abandoned = new AbandonedUploads();
  private long maxOffsetCount;
  private long deletedEndOffset;

  /**
   * The offset in the metadata partition up to which this catalog is complete. Its reader owns it.
   */
  long metadataOffset;

  SegmentCatalog(long metadataOffset) {
    this.metadataOffset = metadataOffset;
  }

  synchronized void applyEvent(MetadataRecords.Event event, long nowMs) {
    RemoteSegment previous = segments.get(event.id().segmentId());
    switch (event) {
      case MetadataRecords.Addition(RemoteSegment segment) -> {
        if (previous == null && segment.state() == RemoteSegment.State.COPY_STARTED) {
          segments.put(segment.id().segmentId(), segment);
          startTimesMs.put(segment.id().segmentId(), nowMs);
        }
      }
      case MetadataRecords.Update update -> {
        if (previous != null && previous.state().allowsTransition(update.state())) {
          RemoteSegment next =
              previous.withState(
                  update.state(), update.brokerId(), update.timeMs(), update.customMetadata());
          replaceSegment(previous, next);
          if (previous.state() == RemoteSegment.State.COPY_STARTED
              && next.state() == RemoteSegment.State.DELETE_STARTED) {
            abandoned.addUpload(next, nowMs);
          }
        }
      }
    }
  }

  synchronized List<RemoteSegment> listSegments() {
    return List.copyOf(segments.values());
  }

  /**
   * Returns a lower bound on the age of an unfinished upload, which no other host's clock affects.
   */
  synchronized long getUploadAgeMs(RemoteSegment segment, long nowMs) {
    return nowMs - startTimesMs.getOrDefault(segment.id().segmentId(), nowMs);
  }

  synchronized boolean isEmpty() {
    return segments.isEmpty() && abandoned.isEmpty();
  }

  synchronized List<RemoteSegment> listLatestCopies() {
    return List.copyOf(latestByBaseOffset.values());
  }

  /** Returns the greatest end offset of the finished copies that have been deleted. */
  synchronized long getDeletedEndOffset() {
    return deletedEndOffset;
  }

  AbandonedUploads getAbandonedUploads() {
    return abandoned;
  }

  /** Returns the copies that were finished after a longer one with all of their offsets. */
  synchronized List<RemoteSegment> listNestedCopies() {
    return nestedIds.stream().map(id -> requireNonNull(segments.get(id))).toList();
  }

  /**
   * Returns the finished copies with all offsets of {@code segment} and later ones, the longest
   * last.
   */
  List<RemoteSegment> listEnclosingCopies(RemoteSegment segment) {
    return listCopiesAt(segment.endOffset()).stream()
        .filter(copy -> copy.baseOffset() <= segment.baseOffset())
        .toList();
  }

  synchronized RemoteSegment.State getState(RemoteSegment segment) {
    RemoteSegment current = segments.get(segment.id().segmentId());
    return current == null ? RemoteSegment.State.DELETE_FINISHED : current.state();
  }

  /**
   * Returns the finished copies that have a record at {@code offset}, of any lineage, the shortest
   * first.
   */
  synchronized List<RemoteSegment> listCopiesAt(long offset) {
    return finishedByEndOffset
        .subMap(offset, false, offset + maxOffsetCount, true)
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(segment -> segment.baseOffset() <= offset)
        .toList();
  }

  /** Returns the longest span from {@code offset} on of the log that has {@code history}. */
  Optional<Span> findSpan(long offset, EpochCache history) {
    return listCopiesAt(offset).stream()
        .map(segment -> new Span(segment, segment.findSharedEnd(offset, history)))
        .filter(span -> span.endOffset > offset)
        .max(Comparator.comparingLong(Span::endOffset));
  }

  /**
   * Returns consecutive spans from {@code offset} on, until one reaches {@code endOffset} or none
   * follows.
   */
  List<Span> listSpans(long offset, long endOffset, EpochCache history) {
    var spans = new ArrayList<Span>();
    for (long next = offset; next < endOffset; next = spans.getLast().endOffset) {
      Optional<Span> span = findSpan(next, history);
      if (span.isEmpty()) {
        break;
      }
      spans.add(span.get());
    }
    return spans;
  }

  /**
   * Returns the end of the longest copy that has the record at {@code offset} and no later record
   * of another lineage, or else {@code offset}. Stock reads a copy to its end, whatever its epochs.
   */
  long findCopyEnd(long offset, EpochCache history) {
    return listCopiesAt(offset).stream()
        .filter(segment -> segment.findSharedEnd(offset, history) == segment.endOffset())
        .mapToLong(RemoteSegment::endOffset)
        .reduce(offset, Math::max);
  }

  /** Returns the offset of the first local record of {@code log} that is to be uploaded. */
  long findTieredEnd(PartitionLog log) {
    EpochCache history = log.getEpochHistory();
    long endOffset = log.getEndOffset();
    long offset = log.getStartOffset();
    for (long previous = -1; previous < offset && offset < endOffset; ) {
      previous = offset;
      offset = findCopyEnd(offset, history);
    }
    return Math.min(offset, endOffset);
  }

  /**
   * Returns where a log that starts at {@code offset} continues, if a former leader has deleted the
   * copy of that record, or else {@code offset}. A copy that is merely unknown is never skipped.
   */
  synchronized long skipDeletedCopies(long offset, EpochCache history) {
    if (deletedEndOffset <= offset || findSpan(offset, history).isPresent()) {
      return offset;
    }
    return finishedByEndOffset.tailMap(offset, false).values().stream()
        .flatMap(List::stream)
        .mapToLong(RemoteSegment::baseOffset)
        .filter(baseOffset -> baseOffset > offset)
        .reduce(deletedEndOffset, Math::min);
  }

  /** Stock finds a copy by its epochs, so one that ends with an epoch hides nothing. */
  private boolean isEnclosedInItsLineage(RemoteSegment segment) {
    return listEnclosingCopies(segment).stream()
        .anyMatch(copy ->
            copy.findSharedEnd(segment.baseOffset(), segment.epochs()) > segment.endOffset());
  }

  private void replaceSegment(RemoteSegment previous, RemoteSegment next) {
    if (next.state() != RemoteSegment.State.COPY_STARTED) {
      startTimesMs.remove(next.id().segmentId());
    }
    if (previous.state() == RemoteSegment.State.COPY_FINISHED) {
      List<RemoteSegment> copies = requireNonNull(finishedByEndOffset.get(previous.endOffset()));
      copies.remove(previous);
      latestByBaseOffset.remove(previous.baseOffset(), previous);
      if (copies.isEmpty()) {
        finishedByEndOffset.remove(previous.endOffset());
      }
      if (next.state() == RemoteSegment.State.DELETE_STARTED) {
        boolean isWithdrawn =
            nestedIds.remove(next.id().segmentId()) && isEnclosedInItsLineage(next);
        deletedEndOffset =
            isWithdrawn ? deletedEndOffset : Math.max(deletedEndOffset, next.endOffset());
      }
    } else if (next.state() == RemoteSegment.State.COPY_FINISHED && isEnclosedInItsLineage(next)) {
      nestedIds.add(next.id().segmentId());
    }
    if (next.state() == RemoteSegment.State.COPY_FINISHED) {
      finishedByEndOffset.computeIfAbsent(next.endOffset(), _ -> new ArrayList<>(1)).add(next);
      latestByBaseOffset.put(next.baseOffset(), next);
      maxOffsetCount = Math.max(maxOffsetCount, next.endOffset() - next.baseOffset());
    }
    if (next.state() == RemoteSegment.State.DELETE_FINISHED) {
      segments.remove(next.id().segmentId());
    } else {
      segments.put(next.id().segmentId(), next);
    }
  }
}
