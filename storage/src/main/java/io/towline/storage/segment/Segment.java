package io.towline.storage.segment;

import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import io.towline.storage.cache.TailCache;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory state of one segment, which runs ahead of its file. The owning log's monitor guards
 * it, except for the fields that {@link SegmentWriter} owns.
 */
public final class Segment {
  /** Stock stores offsets relative to their segment's base offset, in 32 bits with a sign. */
  public static final long MAX_OFFSET_COUNT = 1L << 31;

  static final String SUFFIX = ".log";
  static final int NO_TRUNCATION = Integer.MAX_VALUE;
  static final int OFFSET_DIGIT_COUNT = 20;
  private static final int READ_HINT_COUNT = 4;

  final long baseOffset;
  final Path path;
  final GapIndex gaps = new GapIndex();
  final TailCache cache = new TailCache();

  /** Held while the index file is written or read, since it is overwritten in place. */
  final Object indexFileLock = new Object();

  SegmentIndex index;
  long endOffset;
  int sizeBytes;
  long firstTimestamp = Batches.NO_TIMESTAMP;

  /** After a truncation this is only an upper bound. */
  long maxTimestamp = Batches.NO_TIMESTAMP;

  /** The size of the prefix that the file holds. */
  int writtenBytes;

  /** The size to which the file must be cut before the next write. */
  int pendingTruncation = NO_TRUNCATION;

  /** Whether the segment changed since the last sync began. */
  boolean needsSync;

  /** Owned by the writer: the file's size with preallocation, or -1 before it is created. */
  long fileBytes = -1;

  /** Owned by the writer: the size of the prefix that the index file describes. */
  int indexedBytes;

  /** Owned by the writer: where the recovered bytes begin that no sync is known to cover. */
  int unverifiedPosition = NO_TRUNCATION;

  /** Where recent file reads ended, since sequential readers continue there. */
  private final @Nullable Boundary[] readHints = new Boundary[READ_HINT_COUNT];

  private int nextHintIndex;

  /** The start of the batch that holds {@code locatedOffset}, as last read from the file. */
  private @Nullable Boundary locatedStart;

  private long locatedOffset;

  /** When retention first saw this segment with records. It replaces a missing first timestamp. */
  private long firstCheckTimeMs = Batches.NO_TIMESTAMP;

  public Segment(Path directory, long baseOffset) {
    this.baseOffset = baseOffset;
    endOffset = baseOffset;
    index = new SegmentIndex(baseOffset);
    // String.format would take a third of the time that a new replica costs.
    String digits = Long.toUnsignedString(baseOffset);
    path = directory.resolve("0".repeat(OFFSET_DIGIT_COUNT - digits.length()) + digits + SUFFIX);
  }

  public long getBaseOffset() {
    return baseOffset;
  }

  public TailCache getCache() {
    return cache;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getFileBytes() {
    return fileBytes;
  }

  public long getFirstTimestamp() {
    return firstTimestamp;
  }

  public GapIndex getGaps() {
    return gaps;
  }

  public SegmentIndex getIndex() {
    return index;
  }

  public int getIndexedBytes() {
    return indexedBytes;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public Path getPath() {
    return path;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public int getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the path of the file with this segment's base offset and {@code suffix}. */
  public Path getSibling(String suffix) {
    return path.resolveSibling(
        path.getFileName().toString().substring(0, OFFSET_DIGIT_COUNT) + suffix);
  }

  /** Accounts for the batch at {@code batchIndex}, which follows the segment's end. */
  public void addBatch(ByteBuffer bytes, int batchIndex) {
    index.offer(endOffset, sizeBytes, maxTimestamp);
    gaps.addBatch(endOffset, sizeBytes, bytes, batchIndex);
    long timestamp = Batches.getMaxTimestamp(bytes, batchIndex);
    if (sizeBytes == 0) {
      firstTimestamp = timestamp;
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    endOffset = Batches.getEndOffset(bytes, batchIndex);
    sizeBytes += Batches.getSize(bytes, batchIndex);
  }

  void truncate(Boundary end) {
    endOffset = end.offset();
    sizeBytes = end.position();
    writtenBytes = Math.min(writtenBytes, sizeBytes);
    pendingTruncation = Math.min(pendingTruncation, sizeBytes);
    needsSync = true;
    index.truncate(endOffset);
    gaps.truncate(sizeBytes);
    cache.truncate(sizeBytes);
    Arrays.fill(readHints, null);
    locatedStart = null;
  }

  /** Returns the last known boundary at or before {@code offset}. */
  public Boundary findFloor(long offset) {
    Boundary floor = index.findFloor(offset);
    for (Boundary hint : readHints) {
      if (hint != null && hint.offset() <= offset && hint.position() > floor.position()) {
        floor = hint;
      }
    }
    return floor;
  }

  /** Returns the start of the batch that holds {@code offset}, or null if only the file has it. */
  public @Nullable Boundary findBatchStart(long offset) {
    if (cache.contains(offset)) {
      return cache.findBoundary(offset);
    }
    return offset == locatedOffset ? locatedStart : null;
  }

  public void saveBatchStart(long offset, Boundary start) {
    locatedOffset = offset;
    locatedStart = start;
  }

  /** Returns the {@code nowMs} of the first call. */
  public long recordRetentionCheck(long nowMs) {
    if (firstCheckTimeMs == Batches.NO_TIMESTAMP) {
      firstCheckTimeMs = nowMs;
    }
    return firstCheckTimeMs;
  }

  public void addReadHint(Boundary boundary) {
    readHints[nextHintIndex] = boundary;
    nextHintIndex = (nextHintIndex + 1) % READ_HINT_COUNT;
  }

  public boolean needsSync() {
    return needsSync;
  }

  public void setNeedsSync(boolean needsSync) {
    this.needsSync = needsSync;
  }

  public boolean hasPendingTruncation() {
    return pendingTruncation != NO_TRUNCATION;
  }

  public void markWrittenUpTo(int endPosition) {
    // A concurrent truncation invalidates what was written beyond it.
    writtenBytes = Math.min(endPosition, pendingTruncation);
  }

  public void markSyncedUpTo(int endPosition) {
    needsSync &= sizeBytes != endPosition;
  }

  /** Returns whether the index file lacks enough bytes, or a gap checksum, to be written again. */
  public boolean isIndexOutdated() {
    // A filler has no record, and an operator may overwrite it with the segment that was missing.
    return sizeBytes - indexedBytes >= IndexFile.MIN_UNINDEXED_BYTES
        || (sizeBytes > Batches.HEADER_BYTES && gaps.hasUnsavedRange(indexedBytes));
  }

  /** Frees the entries that the index file holds. The caller excludes the writer. */
  public void unloadIndex() {
    // The file is about to be deleted, and describes the bytes before the truncation.
    if (pendingTruncation >= indexedBytes) {
      index.unloadEntries(indexedBytes);
    }
  }

  /** Restores the unloaded entries from the result of {@link IndexFile#readEntries}. */
  public void loadIndex(SegmentIndex stored) {
    index = index.mergeInto(stored);
  }

  /** Records that an index file for the whole segment is being written. */
  public void markIndexed() {
    indexedBytes = sizeBytes;
    gaps.markSaved();
  }

  /** Records that a new file holds exactly the batches of this segment. */
  public void markFileComplete() {
    writtenBytes = sizeBytes;
    fileBytes = sizeBytes;
    gaps.closeRange();
  }
}
