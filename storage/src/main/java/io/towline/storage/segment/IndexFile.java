package io.towline.storage.segment;

import io.towline.protocol.WireReader;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Optional;

/**
 * Saves what a scan of a segment's synced prefix would compute, so that a restart skips the scan.
 * The file is never synced: if it is lost or torn, the segment is scanned.
 */
public final class IndexFile {
  static final String SUFFIX = ".towline-index";

  /** Scanning fewer bytes than this costs about as much as reading an index file. */
  public static final int MIN_UNINDEXED_BYTES = 128 << 10;

  private IndexFile() {}

  public static byte[] encode(Segment segment, EpochCache epochs) {
    var entries = epochs.truncateFromStart(segment.baseOffset).truncateFromEnd(segment.endOffset);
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
    });
  }

  public static void write(Disk disk, Segment segment, byte[] content) throws IOException {
    ChecksummedFile.writeUnsynced(disk, segment.getSibling(SUFFIX), content);
  }

  /** Fills a new {@code segment} and returns its epochs, unless the file is unusable. */
  static Optional<EpochCache> load(Disk disk, Segment segment) throws IOException {
    WireReader reader = ChecksummedFile.read(disk, segment.getSibling(SUFFIX)).orElse(null);
    if (reader == null) {
      return Optional.empty();
    }
    int sizeBytes = reader.readInt();
    if (sizeBytes > segment.fileBytes) {
      return Optional.empty();
    }
    segment.sizeBytes = sizeBytes;
    segment.indexedBytes = sizeBytes;
    segment.endOffset = reader.readLong();
    segment.firstTimestamp = reader.readLong();
    segment.maxTimestamp = reader.readLong();
    segment.index.read(reader);
    var entries = new ArrayList<EpochCache.Entry>();
    for (int count = reader.readInt(); count > 0; count--) {
      entries.add(new EpochCache.Entry(reader.readInt(), reader.readLong()));
    }
    return Optional.of(new EpochCache(entries));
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
