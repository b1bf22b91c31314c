package io.towline.storage.segment;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.CorruptLogException;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A cursor over the batches in a segment file, which reads ahead through a window. */
public final class SegmentScanner {
  private static final List<GapRange> ANY_GAPS = List.of(GapRange.createUnbounded(0));

  /** A damaged length can exceed the heap, so a larger batch is verified in chunks first. */
  private static final int MAX_UNVERIFIED_BYTES = 4 << 20;

  private static final int CHUNK_BYTES = 256 << 10;

  private final DiskFile file;
  private final Path path;
  private final long limit;
  private final int windowBytes;
  private ByteBuffer window = Batches.NONE;
  private int windowPosition;
  private long offset;
  private int position;
  private final List<GapRange> gapRanges;

  /** The ranges before this index end at or before the cursor. */
  private int rangeIndex;

  private int verifiedRangeIndex = -1;
  private int verifiedSizePosition = -1;
  private boolean usesPageCache = true;

  /** Starts at {@code start} and never reads past the byte position {@code limit}. */
  public SegmentScanner(DiskFile file, Path path, Boundary start, long limit, int windowBytes) {
    this(file, path, start, limit, windowBytes, ANY_GAPS);
  }

  /** The same, but accepts only the offset gaps that {@code gapRanges} confirm. */
  public SegmentScanner(
      DiskFile file,
      Path path,
      Boundary start,
      long limit,
      int windowBytes,
      List<GapRange> gapRanges) {
    this.gapRanges = gapRanges;
    this.file = file;
    this.path = path;
    this.limit = limit;
    this.windowBytes = windowBytes;
    offset = start.offset();
    position = start.position();
    windowPosition = position;
  }

  /** Set it to false for batches that no other reader is likely to need. */
  public void setUsesPageCache(boolean usesPageCache) {
    this.usesPageCache = usesPageCache;
  }

  public Boundary getBoundary() {
    return new Boundary(offset, position);
  }

  /** Moves past all complete batches, and returns the offset after the last. */
  public long skipToEnd() throws IOException {
    while (hasHeader()) {
      advance();
    }
    return offset;
  }

  /** Moves past all complete batches, and passes those with a valid checksum to {@code action}. */
  public void forEachValidBatch(Consumer<RecordBatch> action) throws IOException {
    for (RecordBatch batch = readValidBatch(); batch != null; batch = readValidBatch()) {
      action.accept(batch);
    }
  }

  /** Moves past the next valid batch and returns it, or null after the last. */
  public @Nullable RecordBatch readValidBatch() throws IOException {
    while (hasHeader()) {
      RecordBatch batch = hasTrustedSize() ? RecordBatch.wrap(peekBatch()) : null;
      advance();
      if (batch != null && batch.isValid()) {
        return batch;
      }
    }
    return null;
  }

  /**
   * Returns the gap ranges from the cursor to the limit. What follows {@code maxBytes} or an
   * invalid header is one range without a checksum.
   */
  public List<GapRange> scanGaps(int maxBytes) throws IOException {
    var gaps = new GapIndex();
    int startPosition = position;
    while (position - startPosition < maxBytes && hasHeader()) {
      gaps.addBatch(offset, position, window, position - windowPosition);
      advance();
    }
    gaps.closeRange();
    var ranges = new ArrayList<>(gaps.getRanges());
    if (position < limit) {
      ranges.add(new GapRange(offset, position, (int) limit, GapRange.NO_CHECKSUM));
    }
    return ranges;
  }

  /** Returns whether a plausible header is at the cursor, whose batch ends within the limit. */
  boolean hasHeader() throws IOException {
    ByteBuffer header = peek(Batches.HEADER_BYTES);
    return Batches.hasHeader(header, 0, limit - position)
        && Batches.getBaseOffset(header, 0) >= offset;
  }

  /** Returns whether the batch at the cursor may be allocated. Call {@link #hasHeader} first. */
  boolean hasTrustedSize() throws IOException {
    int sizeBytes = Batches.getSize(window, position - windowPosition);
    if (sizeBytes <= Math.max(MAX_UNVERIFIED_BYTES, window.limit() - (position - windowPosition))
        || position == verifiedSizePosition) {
      return true;
    }
    verifiedSizePosition = hasValidChecksum(position, sizeBytes) ? position : -1;
    return position == verifiedSizePosition;
  }

  /** Returns the whole batch at the cursor. Call {@link #hasHeader} first. */
  ByteBuffer peekBatch() throws IOException {
    if (!hasTrustedSize()) {
      throw createCorruptionError();
    }
    return peek(Batches.getSize(window, position - windowPosition));
  }

  private boolean hasValidChecksum(int batchPosition, int sizeBytes) throws IOException {
    var checksum = new CRC32C();
    ByteBuffer chunk = ByteBuffer.allocate(Math.min(sizeBytes, CHUNK_BYTES));
    for (long index = RecordBatch.ATTRIBUTES_INDEX; index < sizeBytes; index += CHUNK_BYTES) {
      chunk.clear().limit((int) Math.min(CHUNK_BYTES, sizeBytes - index));
      file.read(chunk, batchPosition + index);
      checksum.update(chunk.flip());
    }
    return (int) checksum.getValue()
        == file.read(batchPosition + RecordBatch.CHECKSUM_INDEX, Integer.BYTES).getInt(0);
  }

  /**
   * Checks the base offset of the batch at the cursor, which its checksum does not cover. A gap
   * before the batch is the result of compaction only if {@code gapRanges} confirm it and the batch
   * does not overlap the next one.
   *
   * @param isValidEnd checks the end offset of a batch that no other follows in this file
   */
  boolean hasValidOffsets(LongPredicate isValidEnd) throws IOException {
    if (!matchesGapRanges()) {
      return false;
    }
    if (Batches.getBaseOffset(peek(Batches.HEADER_BYTES), 0) == offset) {
      return true;
    }
    if (!hasTrustedSize()) {
      return false;
    }
    int sizeBytes = Batches.getSize(window, position - windowPosition);
    ByteBuffer bytes = peek(sizeBytes + Batches.HEADER_BYTES);
    long endOffset = Batches.getEndOffset(bytes, 0);
    return Batches.hasHeader(bytes, sizeBytes, limit - position - sizeBytes)
        ? endOffset <= Batches.getBaseOffset(bytes, sizeBytes)
        : isValidEnd.test(endOffset);
  }

  /** Checks the batch at the cursor against {@code gapRanges}. Call {@link #hasHeader} first. */
  private boolean matchesGapRanges() throws IOException {
    while (rangeIndex < gapRanges.size() && gapRanges.get(rangeIndex).endPosition() <= position) {
      rangeIndex++;
    }
    if (rangeIndex == gapRanges.size() || position < gapRanges.get(rangeIndex).startPosition()) {
      return Batches.getBaseOffset(window, position - windowPosition) == offset;
    }
    GapRange range = gapRanges.get(rangeIndex);
    if (range.hasChecksum() && rangeIndex != verifiedRangeIndex) {
      // A different startOffset means that a seek has skipped a batch whose offsets are damaged.
      if ((position == range.startPosition() && offset != range.startOffset())
          || !hasValidChecksum(range)) {
        return false;
      }
      verifiedRangeIndex = rangeIndex;
    }
    return true;
  }

  private boolean hasValidChecksum(GapRange range) throws IOException {
    var headers =
        new SegmentScanner(
            file, path, range.getStart(), Math.min(limit, range.endPosition()), windowBytes);
    long checksum = 0;
    while (headers.hasHeader()) {
      checksum +=
          GapRange.hashGap(
              headers.offset, Batches.getBaseOffset(headers.peek(Batches.HEADER_BYTES), 0));
      headers.advance();
    }
    return checksum == range.checksum();
  }

  /** Moves past the batch at the cursor. Call {@link #hasHeader} first. */
  void advance() {
    offset = Batches.getEndOffset(window, position - windowPosition);
    position += Batches.getSize(window, position - windowPosition);
  }

  /**
   * Moves to the batch that holds {@code targetOffset}, or the first after it, which must exist.
   */
  public void seek(long targetOffset) throws IOException {
    int previousPosition = position;
    while (true) {
      if (!hasHeader()) {
        throw createCorruptionError();
      }
      if (Batches.getEndOffset(window, position - windowPosition) > targetOffset) {
        break;
      }
      previousPosition = position;
      advance();
    }
    // Stock's index has no checksum, and a damaged entry may have pointed past targetOffset.
    if (offset == Boundary.UNKNOWN_OFFSET || !matchesGapRanges()) {
      throw createCorruptionError();
    }
    // A damaged length or last offset in the previous header looks like a gap left by compaction.
    if (previousPosition < position
        && Batches.getBaseOffset(window, position - windowPosition) > targetOffset
        && !hasValidChecksum(previousPosition, position - previousPosition)) {
      throw createCorruptionError();
    }
  }

  /**
   * Reads as {@code Log.read} does from the batch that {@link #seek} found, and moves past them.
   */
  public ByteBuffer read(
      long maxOffset,
      int maxBytes,
      boolean minOneBatch,
      EpochCache epochs,
      long segmentEndOffset,
      IntFunction<ByteBuffer> allocator)
      throws IOException {
    LongPredicate isValidEnd = endOffset -> endOffset <= segmentEndOffset;
    // A base offset that was raised past maxOffset would otherwise give empty results forever.
    if (!hasValidOffsets(isValidEnd)) {
      throw createCorruptionError();
    }
    int firstSize = Batches.getSize(window, position - windowPosition);
    if (firstSize > maxBytes && !minOneBatch) {
      return ByteBuffer.allocate(0);
    }
    if (!hasTrustedSize()) {
      throw createCorruptionError();
    }
    ByteBuffer bytes =
        allocator.apply((int) Math.min(Math.max(maxBytes, firstSize), limit - position));
    replaceWindow(bytes);
    int end = Batches.skipBatches(bytes, 0, maxOffset, Integer.MAX_VALUE);
    int index = 0;
    while (index < end
        && Batches.getBaseOffset(bytes, index) >= offset
        && Batches.hasValidChecksum(bytes, index)
        && hasValidOffsets(isValidEnd)
        && Batches.getEpoch(bytes, index)
            == epochs.getEpochAt(Batches.getEndOffset(bytes, index) - 1)) {
      index += Batches.getSize(bytes, index);
      advance();
    }
    // A last offset that was raised past maxOffset would also give empty results forever.
    if (index == 0
        && (end > 0 || (Batches.isComplete(bytes, 0) && !Batches.hasValidChecksum(bytes, 0)))) {
      throw createCorruptionError();
    }
    return bytes.slice(0, index);
  }

  /** Fills {@code target} with the bytes at the cursor, and continues with it as the window. */
  private void replaceWindow(ByteBuffer target) throws IOException {
    if (position - windowPosition + target.limit() <= window.limit()) {
      target.put(peek(target.limit()));
    } else {
      readAtCursor(target);
    }
    window = target.flip();
    windowPosition = position;
  }

  /** Returns {@code sizeBytes} bytes at the cursor, or fewer at the limit. */
  private ByteBuffer peek(int sizeBytes) throws IOException {
    int size = (int) Math.min(sizeBytes, limit - position);
    if (position - windowPosition + size > window.limit()) {
      windowPosition = position;
      ByteBuffer bytes =
          ByteBuffer.allocate((int) Math.min(Math.max(size, windowBytes), limit - position));
      readAtCursor(bytes);
      window = bytes.flip();
    }
    return window.slice(position - windowPosition, size);
  }

  private void readAtCursor(ByteBuffer target) throws IOException {
    if (usesPageCache) {
      file.read(target, position);
    } else {
      file.readUncached(target, position);
    }
  }

  private CorruptLogException createCorruptionError() {
    return new CorruptLogException(
        "%s has an invalid batch at position=%d, offset=%d".formatted(path, position, offset),
        path.resolveSibling(
            path.getFileName().toString().replace(Segment.SUFFIX, IndexFile.SUFFIX)));
  }
}
