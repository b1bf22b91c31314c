package io.towline.storage.segment;

import io.towline.protocol.WireReader;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks a stray with its start offset, so that it is not taken for the log that it replaces when an
 * operator renames it back.
 */
public record StrayMarker(Disk disk, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(StrayMarker.class);

  static final String FILE_NAME = "towline-stray-start";

  public void writeFile(long startOffset) throws IOException {
    disk.replace(
        directory.resolve(FILE_NAME),
        ChecksummedFile.encode(writer -> writer.writeLong(startOffset)));
  }

  /** Marks a whole log that an earlier release has made a stray, if it is writable. */
  public void addIfAbsent() {
    try {
      if (disk.isDirectory(directory)
          && PartitionMetadataFile.read(disk, directory).isPresent()
          && !DirectoryNames.hasStockFiles(disk, directory)
          && readStartOffset().isEmpty()) {
        writeFile(0);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {} in {}: {}", FILE_NAME, directory, e.toString());
    }
  }

  /** Returns nothing if the directory has no marker, and 0 if the marker is damaged. */
  public OptionalLong readStartOffset() throws IOException {
    Path path = directory.resolve(FILE_NAME);
    return disk.exists(path)
        ? OptionalLong.of(ChecksummedFile.read(disk, path).map(WireReader::readLong).orElse(0L))
        : OptionalLong.empty();
  }

  public void deleteFile() throws IOException {
    if (disk.exists(directory.resolve(FILE_NAME))) {
      disk.delete(directory.resolve(FILE_NAME));
      disk.syncDirectory(directory);
    }
  }
}
