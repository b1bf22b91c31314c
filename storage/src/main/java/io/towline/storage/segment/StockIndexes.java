package io.towline.storage.segment;

import io.towline.storage.CorruptLogException;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Derives a segment's {@link IndexFile} from the indexes of a stock broker that shut down cleanly.
 * An entry of {@code .index} is the int32 last offset of an append and its int32 position. One of
 * {@code .timeindex} is an int64 greatest timestamp so far and its int32 offset. Offsets are
 * relative to the segment's.
 */
public final class StockIndexes {
  private static final int OFFSET_ENTRY_BYTES = 8;
  private static final int TIME_ENTRY_BYTES = 12;
  private static final int WINDOW_BYTES = 4 << 10;

  private StockIndexes() {}

  /**
   * Writes the index file of a new {@code segment}, up to the last batch that stock has indexed.
   * Writes nothing if stock's files are missing or malformed, or if they or {@code epochs} disagree
   * with that batch or the first. The segment is then scanned.
   *
   * @param logStartOffset stock keeps no epochs below this offset
   * @return the number of bytes that the file covers
   */
  public static int convertIndexes(
      Disk disk, Segment segment, EpochCache epochs, long logStartOffset) throws IOException {
    Path offsetIndex = segment.getSibling(".index");
    Path timeIndex = segment.getSibling(".timeindex");
    try (DiskFile file = disk.openForRead(segment.path)) {
      if (file.getSize() >= IndexFile.MIN_UNINDEXED_BYTES
          && epochs.getEpochAt(Math.max(logStartOffset, segment.baseOffset)) != EpochCache.NO_EPOCH
          && disk.exists(offsetIndex)
          && disk.exists(timeIndex)
          && readEntries(segment, disk.readAll(offsetIndex), disk.readAll(timeIndex))
          && segment.sizeBytes < file.getSize()
          && readFirstBatch(segment, file, epochs, logStartOffset)
          && readLastBatch(segment, file, epochs)) {
        segment.gaps.setRanges(
            IndexFile.createUnscannedRanges(segment.baseOffset, segment.sizeBytes));
        IndexFile.write(disk, segment, IndexFile.encode(segment, epochs));
        return segment.sizeBytes;
      }
      return 0;
    }
  }

  /**
   * Returns the end offset of {@code segment}. It reads from the last batch that stock has indexed.
   * Returns {@code Long.MAX_VALUE} if a header is invalid, since no later segment is then loaded.
   */
  public static long readEndOffset(Disk disk, Segment segment) throws IOException {
    int position = 0;
    if (disk.exists(segment.getSibling(".index"))) {
      try (DiskFile index = disk.openForRead(segment.getSibling(".index"))) {
        if (index.getSize() >= OFFSET_ENTRY_BYTES) {
          position = index.read(index.getSize() - Integer.BYTES, Integer.BYTES).getInt(0);
        }
      }
    }
    try (DiskFile file = disk.openForRead(segment.path)) {
      long endOffset =
          position > 0 && position < file.getSize()
              ? scanHeaders(segment, file, position)
              : Long.MAX_VALUE;
      return endOffset == Long.MAX_VALUE ? scanHeaders(segment, file, 0) : endOffset;
    }
  }

  private static long scanHeaders(Segment segment, DiskFile file, int position) throws IOException {
    var start = new Boundary(segment.baseOffset, position);
    var scanner = new SegmentScanner(file, segment.path, start, file.getSize(), WINDOW_BYTES);
    long endOffset = scanner.skipToEnd();
    return scanner.getBoundary().position() == file.getSize() ? endOffset : Long.MAX_VALUE;
  }

  /**
   * Returns whether the {@code .timeindex} of {@code segment} ends with its {@code maxTimestamp},
   * as it does once stock has rolled it. A segment without timestamps has no entry.
   */
  public static boolean matchesTimeIndex(Disk disk, Segment segment, long maxTimestamp)
      throws IOException {
    Path path = segment.getSibling(".timeindex");
    if (!disk.exists(path)) {
      return false;
    }
    try (DiskFile file = disk.openForRead(path)) {
      long position = file.getSize() - TIME_ENTRY_BYTES;
      return position < 0
          ? maxTimestamp < 0
          : file.read(position, Long.BYTES).getLong(0) == maxTimestamp;
    }
  }

  /** Leaves the last entry in the segment's {@code endOffset} and {@code sizeBytes}. */
  private static boolean readEntries(Segment segment, byte[] offsetIndex, byte[] timeIndex) {
    if (offsetIndex.length == 0
        || offsetIndex.length % OFFSET_ENTRY_BYTES != 0
        || timeIndex.length % TIME_ENTRY_BYTES != 0) {
      return false;
    }
    var times = ByteBuffer.wrap(timeIndex);
    for (var offsets = ByteBuffer.wrap(offsetIndex); offsets.hasRemaining(); ) {
      int relativeOffset = offsets.getInt();
      int position = offsets.getInt();
      if (segment.baseOffset + relativeOffset < segment.endOffset
          || position <= segment.sizeBytes) {
        return false;
      }
      while (times.hasRemaining()
          && times.getInt(times.position() + Long.BYTES) <= relativeOffset) {
        long timestamp = times.getLong();
        if (timestamp <= segment.maxTimestamp || times.getInt() < 0) {
          return false;
        }
        segment.maxTimestamp = timestamp;
      }
      segment.endOffset = segment.baseOffset + relativeOffset + 1;
      segment.sizeBytes = position;
      segment.index.offerEarlierPosition(segment.endOffset, position, segment.maxTimestamp);
    }
    // Only the entries that stock adds when it closes the segment follow the last indexed batch.
    long relativeEndOffset = segment.endOffset - segment.baseOffset;
    for (int index = times.position(); index < times.limit(); index += TIME_ENTRY_BYTES) {
      if (times.getInt(index + Long.BYTES) < relativeEndOffset) {
        return false;
      }
    }
    return true;
  }

  private static boolean readFirstBatch(
      Segment segment, DiskFile file, EpochCache epochs, long logStartOffset) throws IOException {
    ByteBuffer header = file.read(0, Batches.HEADER_BYTES);
    long lastOffset = Batches.getEndOffset(header, 0) - 1;
    segment.firstTimestamp = Batches.getMaxTimestamp(header, 0);
    return Batches.hasHeader(header, 0, file.getSize())
        && (lastOffset < logStartOffset
            || Batches.getEpoch(header, 0) == epochs.getEpochAt(lastOffset));
  }

  /** Moves {@code sizeBytes} past the batch that ends at the segment's {@code endOffset}. */
  private static boolean readLastBatch(Segment segment, DiskFile file, EpochCache epochs)
      throws IOException {
    var start = new Boundary(segment.baseOffset, segment.sizeBytes);
    var scanner = new SegmentScanner(file, segment.path, start, file.getSize(), WINDOW_BYTES);
    ByteBuffer batch;
    try {
      scanner.seek(segment.endOffset - 1);
      batch =
          scanner.read(
              segment.endOffset,
              0,
              /* minOneBatch= */ true,
              epochs,
              segment.endOffset,
              ByteBuffer::allocate);
    } catch (CorruptLogException _) {
      return false;
    }
    segment.sizeBytes = scanner.getBoundary().position();
    return scanner.getBoundary().offset() == segment.endOffset
        && Batches.getMaxTimestamp(batch, 0) <= segment.maxTimestamp;
  }
}
