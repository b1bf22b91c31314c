package io.towline.raft.disk;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.core.log.SnapshotFraming;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads a snapshot file batch by batch, verifying it. */
public final class SnapshotReader {
  private SnapshotReader() {}

  /**
   * Passes every batch of the file at {@code path}, control batches included, to {@code consumer}.
   *
   * @throws MalformedInputException if a checksum is wrong, or the header or the footer is missing
   */
  public static void forEachBatch(Disk disk, Path path, Consumer<RecordBatch> consumer)
      throws IOException {
    try (DiskFile file = disk.openForRead(path)) {
      long sizeBytes = file.getSize();
      RecordBatch batch = readFirstBatch(file);
      consumer.accept(batch);
      for (long position = batch.sizeBytes(); position < sizeBytes; position += batch.sizeBytes()) {
        batch = readBatch(file, position, sizeBytes);
        consumer.accept(batch);
      }
      SnapshotFraming.requireFooter(batch);
    }
  }

  /** Returns the first batch of {@code file}, which holds the header and any voter set. */
  static RecordBatch readFirstBatch(DiskFile file) throws IOException {
    RecordBatch batch = readBatch(file, 0, file.getSize());
    SnapshotFraming.requireHeader(batch);
    return batch;
  }

  private static RecordBatch readBatch(DiskFile file, long position, long fileSizeBytes)
      throws IOException {
    long remainingBytes = fileSizeBytes - position;
    int sizeBytes =
        RecordBatch.wrap(
                file.read(position, (int) Math.min(remainingBytes, RecordBatch.HEADER_BYTES)))
            .sizeBytes();
    RecordBatch batch =
        RecordBatch.wrap(file.read(position, (int) Math.min(remainingBytes, sizeBytes)));
    batch.ensureValid();
    return batch;
  }
}
