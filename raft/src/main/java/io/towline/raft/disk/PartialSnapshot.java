package io.towline.raft.disk;

import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.SnapshotFooterRecord;
import io.towline.protocol.control.SnapshotHeaderRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/** A snapshot file under construction. It gets its final name only once it is durable. */
final class PartialSnapshot implements Closeable {
  static final String SUFFIX = ".checkpoint.part";

  /** A sync of the log can wait for all of this file's dirty pages, so their number stays small. */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final Disk disk;
  private final Path partitionDirectory;
  private final LogPosition id;
  private final Path path;
  private final DiskFile file;
  private long sizeBytes;
  private long syncedBytes;

  /** Creates an empty file. Concurrent writers must have different values of {@code writerName}. */
  PartialSnapshot(Disk disk, Path partitionDirectory, LogPosition id, String writerName)
      throws IOException {
    this.disk = disk;
    this.partitionDirectory = partitionDirectory;
    this.id = id;
    // Stock parses the leading digits of this name when it cleans up after a crash.
    path =
        partitionDirectory.resolve(
            String.format(
                Locale.ROOT, "%020d-%010d-%s%s", id.endOffset(), id.epoch(), writerName, SUFFIX));
    disk.delete(path);
    file = disk.openForWrite(path);
  }

  LogPosition id() {
    return id;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  void append(ByteBuffer bytes) throws IOException {
    file.write(bytes, sizeBytes);
    sizeBytes += bytes.remaining();
    if (sizeBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedBytes = sizeBytes;
    }
  }

  /** Writes a whole snapshot: the header and {@code voterRecords}, the data, and the footer. */
  void appendContent(
      long lastTimestampMs, List<ControlRecord> voterRecords, Iterator<ByteBuffer> dataBatches)
      throws IOException {
    var header = new ArrayList<ControlRecord>();
    header.add(new SnapshotHeaderRecord((short) 0, lastTimestampMs));
    header.addAll(voterRecords);
    append(ControlRecords.buildBatch(0, id.epoch(), lastTimestampMs, header));
    long nextOffset = header.size();
    while (dataBatches.hasNext()) {
      ByteBuffer batches = dataBatches.next();
      for (RecordBatch batch : RecordBatch.split(batches)) {
        batch.setBaseOffset(nextOffset);
        batch.setLeaderEpoch(id.epoch());
        nextOffset = batch.endOffset();
      }
      append(batches);
    }
    append(
        ControlRecords.buildBatch(
            nextOffset, id.epoch(), lastTimestampMs, List.of(new SnapshotFooterRecord((short) 0))));
  }

  void publish() throws IOException {
    file.sync();
    disk.rename(path, MetadataPaths.getSnapshotPath(partitionDirectory, id));
    disk.syncDirectory(partitionDirectory);
  }

  /** Closes the file, and deletes it unless it was published. */
  @Override
  public void close() throws IOException {
    file.close();
    disk.delete(path);
  }
}
