package io.towline.storage.recovery;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.PartitionMetadataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees space for the new copy of a log that lacked segments. It deletes a segment of that log's
 * stray only if an in-sync replica has the same bytes. One thread uses it at a time.
 */
public final class IncompleteStrays {
  private static final Logger LOG = LoggerFactory.getLogger(IncompleteStrays.class);

  /** A stray and its segments that are not compared yet; the last is next. */
  private record Stray(Path directory, Deque<Path> segments) {}

  private final Disk disk;
  private final Path directory;
  private final Function<Path, @Nullable PartitionLog> logFinder;
  private final Function<PartitionLog, List<RemoteCopy>> copyFinder;
  private final BooleanSupplier isCanceled;
  private final List<Stray> strays = new ArrayList<>();
  private volatile boolean isListingOutdated = true;

  /** {@code logFinder} returns the live log with a given directory. */
  public IncompleteStrays(
      Disk disk,
      Path directory,
      Function<Path, @Nullable PartitionLog> logFinder,
      Function<PartitionLog, List<RemoteCopy>> copyFinder,
      BooleanSupplier isCanceled) {
    this.disk = disk;
    this.directory = directory;
    this.logFinder = logFinder;
    this.copyFinder = copyFinder;
    this.isCanceled = isCanceled;
  }

  /** Reports that a log has become a stray. Any thread may call it. */
  public void markListingOutdated() {
    isListingOutdated = true;
  }

  /** Compares the next segment of each stray, and returns whether it has deleted one. */
  public boolean deleteRedundantSegment() throws IOException {
    if (isListingOutdated) {
      isListingOutdated = false;
      listStrays();
    }
    strays.removeIf(stray -> stray.segments.isEmpty());
    for (Stray stray : strays) {
      try {
        if (deleteLastIfRedundant(stray)) {
          return true;
        }
      } catch (IOException | MalformedInputException e) {
        // An operator may remove a stray at any time.
        LOG.warn("Keeping {}: {}", stray.segments.removeLast(), e.toString());
      }
    }
    return false;
  }

  private void listStrays() throws IOException {
    strays.clear();
    for (Path path : disk.list(directory)) {
      try {
        if (DirectoryNames.isStray(path)) {
          addIfIncomplete(path);
        }
      } catch (IOException | MalformedInputException e) {
        LOG.warn("Keeping {}: {}", path, e.toString());
      }
    }
  }

  private void addIfIncomplete(Path stray) throws IOException {
    var segments = new ArrayDeque<Path>();
    boolean isIncomplete = false;
    for (Path path : disk.list(stray)) {
      if (path.getFileName().toString().matches("\\d{20}\\.log")) {
        try (DiskFile file = disk.openForRead(path)) {
          if (isFiller(file)) {
            isIncomplete = true;
          } else if (file.getSize() > 0) {
            segments.add(path);
          }
        }
      }
    }
    if (isIncomplete) {
      strays.add(new Stray(stray, segments));
    }
  }

  private static boolean isFiller(DiskFile file) throws IOException {
    if (file.getSize() < RecordBatch.HEADER_BYTES) {
      return false;
    }
    ByteBuffer header = file.read(0, RecordBatch.HEADER_BYTES);
    return Batches.getSize(header, 0) == RecordBatch.HEADER_BYTES
        && FillerBatches.replacesLostRecords(RecordBatch.wrap(header));
  }

  /** It starts at the end, since the other replicas' retention removes the start first. */
  private boolean deleteLastIfRedundant(Stray stray) throws IOException {
    String name = stray.directory.getFileName().toString();
    PartitionLog log =
        logFinder.apply(
            directory.resolve(
                name.replaceFirst("\\.\\d+" + DirectoryNames.STRAY_SUFFIX + "$", "")));
    if (log == null
        || !PartitionMetadataFile.read(disk, stray.directory)
            .equals(Optional.of(log.getTopicId()))) {
      return false;
    }
    Path path = stray.segments.getLast();
    for (RemoteCopy copy : copyFinder.apply(log)) {
      if (!copy.hasReliableGaps()) {
        continue;
      }
      boolean isRedundant;
      try {
        isRedundant = hasSameBytes(path, copy);
      } catch (UnusableCopyException e) {
        LOG.debug("Cannot compare {} with {}: {}", path, copy, e.getMessage());
        continue;
      }
      if (isRedundant) {
        LOG.warn("Deleting {} for lack of space: {} is in sync, and has its batches", path, copy);
        disk.delete(
            path.resolveSibling(path.getFileName().toString().replace(".log", IndexFile.SUFFIX)));
        disk.deleteGradually(path);
      }
      stray.segments.removeLast();
      return isRedundant;
    }
    // No replica has answered, or retention has passed this segment. Another one is next.
    stray.segments.addFirst(stray.segments.removeLast());
    return false;
  }

  private boolean hasSameBytes(Path path, RemoteCopy copy)
      throws IOException, UnusableCopyException {
    try (DiskFile file = disk.openForRead(path)) {
      long sizeBytes = file.getSize();
      long offset = file.read(0, Long.BYTES).getLong();
      long position = 0;
      while (position < sizeBytes && !isCanceled.getAsBoolean()) {
        List<RecordBatch> batches = CopyCursor.readUnverified(copy, offset);
        if (batches.isEmpty()) {
          return false;
        }
        for (RecordBatch batch : batches) {
          ByteBuffer bytes = batch.toBuffer();
          if (position == sizeBytes) {
            break;
          }
          if (bytes.remaining() > sizeBytes - position
              || !bytes.equals(file.read(position, bytes.remaining()))) {
            return false;
          }
          position += bytes.remaining();
          offset = batch.endOffset();
        }
      }
      return position == sizeBytes;
    }
  }
}
