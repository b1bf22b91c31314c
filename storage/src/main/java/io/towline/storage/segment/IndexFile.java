package io.towline.storage.segment;

import io.towline.protocol.WireReader;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves what a scan of a segment's synced prefix would compute, so that a restart skips the scan.
 * The file is never synced: if it is lost or torn, the segment is scanned.
 */
public final class IndexFile {
  public static final String SUFFIX = ".towline-index";

  /** Scanning fewer bytes than this costs about as much as reading an index file. */
  public static final int MIN_UNINDEXED_BYTES = 128 << 10;

  /** A {@code sizeBytes} above any segment's size, which makes release 0.1.0 scan too. */
  private static final int SCAN_REQUESTED = Integer.MAX_VALUE;

  /** The epochs of the batches that need no scan, and the ranges that a scan must confirm. */
  record Loaded(EpochCache epochs, List<GapRange> gapRanges) {
    static final Loaded NONE = new Loaded(EpochCache.EMPTY, List.of());

    /** Returns {@code gapRanges} and a range for the batches that were appended later. */
    List<GapRange> listExpectedRanges() {
      var ranges = new ArrayList<>(gapRanges);
      ranges.add(GapRange.createUnbounded(ranges.isEmpty() ? 0 : ranges.getLast().endPosition()));
      return ranges;
    }
  }

  private IndexFile() {}

  public static byte[] encode(Segment segment, EpochCache epochs) {
    var entries = epochs.truncateFromStart(segment.baseOffset).truncateFromEnd(segment.endOffset);
    segment.gaps.closeRange();
    return ChecksummedFile.encode(writer -> {
      writer.writeInt(segment.sizeBytes);
      writer.writeLong(segment.endOffset);
      writer.writeLong(segment.firstTimestamp);
      writer.writeLong(segment.maxTimestamp);
      segment.index.write(writer);
      writer.writeInt(entries.entries().size());
      for (EpochCache.Entry entry : entries.entries()) {
        writer.writeInt(entry.epoch());
        writer.writeLong(entry.startOffset());
      }
      writer.writeInt(segment.gaps.getRanges().size());
      for (GapRange range : segment.gaps.getRanges()) {
        writer.writeLong(range.startOffset());
        writer.writeInt(range.startPosition());
        writer.writeInt(range.endPosition());
        writer.writeLong(range.checksum());
      }
    });
  }

  public static void write(Disk disk, Segment segment, byte[] content) throws IOException {
    synchronized (segment.indexFileLock) {
      ChecksummedFile.writeUnsynced(disk, segment.getSibling(SUFFIX), content);
    }
  }

  /** Returns null if the file is absent, damaged or unreadable. */
  public static @Nullable SegmentIndex readEntries(Disk disk, Segment segment) {
    WireReader reader;
    synchronized (segment.indexFileLock) {
      try {
        reader = ChecksummedFile.read(disk, segment.getSibling(SUFFIX)).orElse(null);
      } catch (IOException _) {
        return null;
      }
    }
    if (reader == null) {
      return null;
    }
    reader.skipBytes(Integer.BYTES + 3 * Long.BYTES);
    var index = new SegmentIndex(segment.baseOffset);
    index.read(reader);
    return index;
  }

  /** Fills a new {@code segment}, unless the file is unusable or the segment is to be scanned. */
  static Loaded load(Disk disk, Segment segment) throws IOException {
    WireReader reader = ChecksummedFile.read(disk, segment.getSibling(SUFFIX)).orElse(null);
    if (reader == null) {
      return Loaded.NONE;
    }
    int sizeBytes = reader.readInt();
    ByteBuffer body = reader.readSlice(reader.remaining());
    List<GapRange> ranges =
        readGapRanges(new WireReader(body.duplicate()), segment.baseOffset, sizeBytes);
    if (sizeBytes > segment.fileBytes) {
      return sizeBytes == SCAN_REQUESTED ? new Loaded(EpochCache.EMPTY, ranges) : Loaded.NONE;
    }
    segment.indexedBytes = sizeBytes;
    if (sizeBytes < MIN_UNINDEXED_BYTES && ranges.stream().allMatch(GapRange::hasChecksum)) {
      // Damage that the producers' replay found instead would take the log directory offline.
      return new Loaded(EpochCache.EMPTY, ranges);
    }
    segment.sizeBytes = sizeBytes;
    segment.gaps.setRanges(ranges);
    return new Loaded(readSummary(new WireReader(body), segment), ranges);
  }

  /** Reads the fields between the covered bytes and the gap ranges, and returns the epochs. */
  private static EpochCache readSummary(WireReader reader, Segment segment) {
    segment.endOffset = reader.readLong();
    segment.firstTimestamp = reader.readLong();
    segment.maxTimestamp = reader.readLong();
    segment.index.read(reader);
    var entries = new ArrayList<EpochCache.Entry>();
    for (int count = reader.readInt(); count > 0; count--) {
      entries.add(new EpochCache.Entry(reader.readInt(), reader.readLong()));
    }
    return new EpochCache(entries);
  }

  /** Skips the fields of {@link #readSummary}, after which a file of release 0.1.0 ends. */
  private static List<GapRange> readGapRanges(WireReader reader, long baseOffset, int sizeBytes) {
    reader.skipBytes(3 * Long.BYTES);
    SegmentIndex.skipEntries(reader);
    reader.skipBytes(reader.readInt() * (Integer.BYTES + Long.BYTES));
    if (reader.remaining() == 0) {
      return createUnscannedRanges(baseOffset, sizeBytes);
    }
    var ranges = new ArrayList<GapRange>();
    for (int count = reader.readInt(); count > 0; count--) {
      ranges.add(
          new GapRange(reader.readLong(), reader.readInt(), reader.readInt(), reader.readLong()));
    }
    return ranges;
  }

  static List<GapRange> createUnscannedRanges(long baseOffset, int sizeBytes) {
    return List.of(new GapRange(baseOffset, 0, sizeBytes, GapRange.NO_CHECKSUM));
  }

  /**
   * Durably makes the next start scan the segment. Unlike a deletion, it keeps the gap checksums.
   */
  public static void requestScan(Disk disk, Path path) throws IOException {
    WireReader reader = disk.exists(path) ? ChecksummedFile.read(disk, path).orElse(null) : null;
    if (reader != null) {
      reader.skipBytes(Integer.BYTES);
      ByteBuffer body = reader.readSlice(reader.remaining());
      byte[] content =
          ChecksummedFile.encode(writer -> {
            writer.writeInt(SCAN_REQUESTED);
            writer.writeRaw(body);
          });
      try (DiskFile file = disk.openForWrite(path)) {
        file.write(ByteBuffer.wrap(content), 0);
        file.sync();
      }
    }
  }

  /** Durably deletes the file, as must happen before the bytes that it describes change. */
  public static void delete(Disk disk, Segment segment) throws IOException {
    if (segment.indexedBytes > 0) {
      disk.delete(segment.getSibling(SUFFIX));
      disk.syncDirectory(Disk.getParent(segment.path));
      segment.indexedBytes = 0;
    }
  }
}
