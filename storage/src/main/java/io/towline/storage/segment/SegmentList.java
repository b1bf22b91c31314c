package io.towline.storage.segment;

import io.towline.storage.EpochCache;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The logical content of a log: at least one segment, each starting where the previous one ends. It
 * performs no I/O. The owning log's monitor guards it; the volatile fields may be read without.
 */
public final class SegmentList {
  volatile long startOffset;
  volatile long endOffset;
  volatile EpochCache epochs;
  long truncationCount;

  /** The epoch of the record before the start offset, if it is known. */
  private int deletedEpoch = EpochCache.NO_EPOCH;

  private long cachedBytes;
  private final AtomicLong replacementCount = new AtomicLong();
  private final AtomicLong importedCompactionCount = new AtomicLong();
  private final Path directory;
  private final List<Segment> segments;

  /** Removed segments whose files remain, in the order in which to delete them. */
  private List<Segment> deletions = new ArrayList<>();

  /** Segments below the start offset whose files remain. */
  private final List<Segment> expired = new ArrayList<>();

  public SegmentList(Path directory, List<Segment> loaded, EpochCache epochs) {
    this.directory = directory;
    this.epochs = epochs;
    segments = new ArrayList<>(loaded);
    if (segments.isEmpty()) {
      segments.add(new Segment(directory, 0));
    }
    startOffset = segments.getFirst().baseOffset;
    endOffset = getLast().endOffset;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public EpochCache getEpochs() {
    return epochs;
  }

  /** Returns the epoch of the last record, which may have been deleted, if it is known. */
  public int getLastRecordEpoch() {
    return startOffset == endOffset ? deletedEpoch : epochs.getEpochAt(endOffset - 1);
  }

  public void setDeletedEpoch(int epoch) {
    deletedEpoch = epoch;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getTruncationCount() {
    return truncationCount;
  }

  /** Returns how often compaction, a repair or a restart has replaced segments. */
  public long getReplacementCount() {
    return replacementCount.get();
  }

  /**
   * Returns how often a repair has imported another replica's compaction. That ignores this log's
   * readers, so one that started at a lower count may miss a tombstone or a marker.
   */
  public long getImportedCompactionCount() {
    return importedCompactionCount.get();
  }

  public void countImportedCompactions(long count) {
    importedCompactionCount.addAndGet(count);
  }

  public Segment getLast() {
    return segments.getLast();
  }

  public List<Segment> copySegments() {
    return List.copyOf(segments);
  }

  public long getSizeBytes() {
    return segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
  }

  /** Returns the last segment that starts at or before {@code offset}, or else the first. */
  public Segment find(long offset) {
    int index = segments.size() - 1;
    while (index > 0 && segments.get(index).baseOffset > offset) {
      index--;
    }
    return segments.get(index);
  }

  public void append(ByteBuffer batches, int segmentBytes, long segmentMs, boolean isTransient) {
    EpochCache newEpochs = validate(batches);
    Segment last = getLast();
    if ((long) last.sizeBytes + batches.remaining() > segmentBytes
        || Batches.getEndOffset(batches, batches.position()) - last.baseOffset
            > Segment.MAX_OFFSET_COUNT
        || (last.firstTimestamp >= 0
            && Batches.getMaxTimestamp(batches, batches.position()) - last.firstTimestamp
                > segmentMs)) {
      roll();
      last = getLast();
    }
    cachedBytes -= last.cache.getHeapBytes();
    last.cache.append(batches, last.endOffset, last.sizeBytes, isTransient);
    cachedBytes += last.cache.getHeapBytes();
    for (int index = batches.position();
        index < batches.limit();
        index += Batches.getSize(batches, index)) {
      last.addBatch(batches, index);
    }
    last.needsSync = true;
    epochs = newEpochs;
    endOffset = last.endOffset;
  }

  public void roll() {
    if (getLast().sizeBytes > 0) {
      getLast().needsSync = true;
      addSegment(endOffset);
    }
  }

  /** Makes {@code end} in {@code segment} the end of the log. */
  public void truncate(Segment segment, Boundary end) {
    while (getLast() != segment) {
      deletions.add(releaseCache(segments.removeLast()));
    }
    cachedBytes -= segment.cache.getHeapBytes();
    segment.truncate(end);
    cachedBytes += segment.cache.getHeapBytes();
    truncationCount++;
    endOffset = end.offset();
    epochs = epochs.truncateFromEnd(endOffset);
  }

  public void restartAt(long offset) {
    segments.reversed().forEach(segment -> deletions.add(releaseCache(segment)));
    segments.clear();
    replacementCount.incrementAndGet();
    truncationCount++;
    addSegment(offset);
    startOffset = offset;
    endOffset = offset;
    epochs = EpochCache.EMPTY;
    deletedEpoch = EpochCache.NO_EPOCH;
  }

  public void deletePrefix(long offset) {
    if (offset == endOffset) {
      roll();
    }
    while (segments.size() > 1 && segments.getFirst().endOffset <= offset) {
      expired.add(releaseCache(segments.removeFirst()));
    }
    startOffset = offset;
    deletedEpoch = epochs.getEpochAt(offset - 1);
    epochs = epochs.truncateFromStart(offset);
  }

  /** Returns whether {@code run} is still a run of this log's segments, before the last one. */
  public boolean containsSealed(List<Segment> run) {
    int index = segments.indexOf(run.getFirst());
    return index >= 0
        && index + run.size() < segments.size()
        && segments.subList(index, index + run.size()).equals(run);
  }

  /** Replaces a run of segments with one that spans the same offsets. */
  public void replace(List<Segment> run, Segment replacement) {
    int index = segments.indexOf(run.getFirst());
    segments.subList(index + 1, index + run.size()).clear();
    segments.set(index, replacement);
    replacementCount.incrementAndGet();
    run.forEach(this::releaseCache);
  }

  public List<Segment> takeExpired() {
    List<Segment> taken = List.copyOf(expired);
    expired.clear();
    return taken;
  }

  public List<Segment> takeDeletions() {
    if (deletions.isEmpty()) {
      return List.of();
    }
    List<Segment> taken = deletions;
    deletions = new ArrayList<>();
    return taken;
  }

  /** Returns the segments that changed since the last sync began, which are always the last. */
  public List<Segment> getUnsynced() {
    int first = segments.size();
    while (first > 0 && segments.get(first - 1).needsSync) {
      first--;
    }
    return segments.subList(first, segments.size());
  }

  /** Hands the pending truncation and the unwritten bytes of {@code segment} to the writer. */
  public SegmentWriter.Write collectWrite(Segment segment, byte @Nullable [] indexContent) {
    segment.gaps.closeRange();
    int truncation = segment.pendingTruncation;
    segment.pendingTruncation = Segment.NO_TRUNCATION;
    return new SegmentWriter.Write(
        segment,
        truncation,
        segment.writtenBytes,
        segment.cache.sliceFrom(segment.writtenBytes),
        segment.sizeBytes,
        segment == getLast(),
        indexContent);
  }

  /** Drops written batches from memory down to {@code retainedBytes}; returns the bytes left. */
  public long evict(long retainedBytes) {
    cachedBytes = 0;
    for (int index = segments.size() - 1; index >= 0; index--) {
      Segment segment = segments.get(index);
      segment.cache.evict(segment.writtenBytes, Math.max(0, retainedBytes - cachedBytes));
      cachedBytes += segment.cache.getHeapBytes();
    }
    return cachedBytes;
  }

  /** Returns the heap that the cached batches take. */
  public long getCachedBytes() {
    return cachedBytes;
  }

  /** Empties the cache of {@code removed}, and returns that segment. */
  private Segment releaseCache(Segment removed) {
    cachedBytes -= removed.cache.getHeapBytes();
    removed.cache.truncate(0);
    return removed;
  }

  private void addSegment(long baseOffset) {
    var segment = new Segment(directory, baseOffset);
    segment.needsSync = true;
    segments.add(segment);
  }

  /** Returns the epochs that the log would have with {@code batches}. */
  private EpochCache validate(ByteBuffer batches) {
    EpochCache newEpochs = epochs;
    long nextOffset = endOffset;
    for (int index = batches.position();
        index < batches.limit();
        index += Batches.getSize(batches, index)) {
      if (!Batches.isComplete(batches, index)) {
        throw new IllegalArgumentException(
            "%s: the batch at index=%d is incomplete or not magic 2".formatted(directory, index));
      }
      long baseOffset = Batches.getBaseOffset(batches, index);
      if (baseOffset < nextOffset) {
        throw new IllegalArgumentException(
            "%s: baseOffset=%d is below endOffset=%d".formatted(directory, baseOffset, nextOffset));
      }
      newEpochs = newEpochs.assign(Batches.getEpoch(batches, index), baseOffset);
      nextOffset = Batches.getEndOffset(batches, index);
    }
    return newEpochs;
  }
}
