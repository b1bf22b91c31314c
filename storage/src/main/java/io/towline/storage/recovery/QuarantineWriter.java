package io.towline.storage.recovery;

import io.towline.storage.batch.Batches;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.DamagedFiles;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.ZeroFillingFile;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.Segment;
import io.towline.storage.wal.WalRegion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects what a recovery cannot use in a stray directory, which it creates at the first file. */
public final class QuarantineWriter {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantineWriter.class);

  private final Disk disk;
  private final Path source;
  private @Nullable Path stray;

  /** Names the stray directory after {@code source}. */
  public QuarantineWriter(Disk disk, Path source) {
    this.disk = disk;
    this.source = source;
  }

  /** Saves the bytes of {@code segmentFiles} that the next flush of {@code log} would remove. */
  void saveRemovedBytes(PartitionLog log, List<Path> segmentFiles) throws IOException {
    Map<Path, Segment> kept =
        log.getSegments().copySegments().stream()
            .filter(segment -> segment.getFileBytes() >= 0)
            .collect(Collectors.toMap(Segment::getPath, segment -> segment));
    for (Path path : segmentFiles.reversed()) {
      Segment segment = kept.get(path);
      if (segment == null) {
        Path target = createPath(path.getFileName().toString());
        disk.rename(path, target);
        disk.syncDirectory(Disk.getParent(target));
      } else {
        saveTail(segment);
      }
    }
  }

  /** Saves the bytes of the file of {@code segment} that follow its valid batches. */
  public void saveTail(Segment segment) throws IOException {
    copyFile(
        segment.getPath(),
        segment.getSizeBytes(),
        "%020d.tail.log".formatted(segment.getEndOffset()));
  }

  /** Saves batches from the write-ahead log in the format of a segment. */
  void saveBatches(FileCache files, List<WalRegion> batches) throws IOException {
    if (!batches.isEmpty()) {
      Path target =
          createPath(
              "%020d.wal.log"
                  .formatted(Batches.getBaseOffset(batches.getFirst().readBytes(files), 0)));
      try (DiskFile output = disk.openForWrite(target)) {
        for (WalRegion region : batches) {
          output.write(region.readBytes(files), output.getSize());
        }
        output.sync();
      }
      disk.syncDirectory(Disk.getParent(target));
    }
  }

  /** Saves what is readable of {@code path}. */
  void saveDamagedFile(Path path) throws IOException {
    if (disk.exists(path)) {
      Path target = createPath(path.getFileName().toString());
      DamagedFiles.copyReadableBlocks(disk, path, target, Integer.MAX_VALUE);
      disk.syncDirectory(Disk.getParent(target));
    }
  }

  /** Saves the bytes of {@code path} from {@code startPosition} on, if there are any. */
  void copyFile(Path path, long startPosition, String name) throws IOException {
    try (DiskFile input = new ZeroFillingFile(disk.openForRead(path))) {
      long sizeBytes = input.getSize();
      if (sizeBytes <= startPosition) {
        return;
      }
      Path target = createPath(name);
      try (DiskFile output = disk.openForWrite(target)) {
        input.copyTo(startPosition, sizeBytes, output, 0);
        output.sync();
      }
      disk.syncDirectory(Disk.getParent(target));
    }
  }

  private Path createPath(String name) throws IOException {
    if (stray == null) {
      stray = DirectoryNames.createStray(disk, source);
      LOG.error("Keeping the part of {} that cannot be recovered in {}", source, stray);
    }
    return stray.resolve(name);
  }
}
