package io.towline.server.inspect;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.disk.MetadataPaths;
import io.towline.server.cli.CommandException;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads the files of a metadata log while a node may be writing them. */
final class BatchFiles {
  private BatchFiles() {}

  /** Returns the segments of a node's directory or of its partition directory, oldest first. */
  static List<Path> listSegments(Path directory) throws IOException {
    Path nested = MetadataPaths.getPartitionDirectory(directory);
    return LocalDisk.INSTANCE.list(Files.isDirectory(nested) ? nested : directory).stream()
        .filter(file -> file.toString().endsWith(".log"))
        .toList();
  }

  /** Passes each complete batch of a segment or snapshot, and throws at the first damaged one. */
  static void forEachBatch(Path file, Consumer<RecordBatch> action) throws IOException {
    try (DiskFile content = LocalDisk.INSTANCE.openForRead(file)) {
      long sizeBytes = content.getSize();
      long position = 0;
      while (sizeBytes - position >= RecordBatch.HEADER_BYTES) {
        ByteBuffer header = content.read(position, RecordBatch.HEADER_BYTES);
        // Zeros are preallocated space.
        if (header.getInt(RecordBatch.LENGTH_INDEX) == 0) {
          return;
        }
        try {
          int batchSizeBytes = RecordBatch.wrap(header).sizeBytes();
          if (batchSizeBytes > sizeBytes - position) {
            System.err.printf("%s ends with an incomplete batch at byte %d.%n", file, position);
            return;
          }
          RecordBatch batch = RecordBatch.wrap(content.read(position, batchSizeBytes));
          batch.ensureValid();
          action.accept(batch);
          position += batchSizeBytes;
        } catch (MalformedInputException e) {
          throw new CommandException(
              "%s: invalid batch at byte %d: %s".formatted(file, position, e.getMessage()));
        }
      }
    }
  }
}
