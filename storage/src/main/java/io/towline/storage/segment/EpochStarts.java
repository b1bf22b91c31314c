package io.towline.storage.segment;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Adds an empty batch where stock's compaction has removed the first batch of a leader epoch. Every
 * scan and every follower derives the epochs from the batches. If they took the gap for a part of
 * the previous epoch, they would miss a replica that diverged there.
 */
public final class EpochStarts {
  private static final int SEEK_WINDOW_BYTES = 16 << 10;

  private record Insertion(int position, ByteBuffer batch) {}

  private EpochStarts() {}

  /**
   * Atomically replaces the file of {@code segment} if it lacks the start of one of {@code epochs},
   * and deletes its indexes. Returns whether it did, after which the log must be loaded again.
   */
  public static boolean insertBatches(Disk disk, Segment segment, EpochCache epochs)
      throws IOException {
    // No epoch precedes epoch 0.
    List<EpochCache.Entry> entries =
        epochs.entries().stream()
            .filter(entry ->
                entry.epoch() > 0
                    && entry.startOffset() >= segment.baseOffset
                    && entry.startOffset() < segment.endOffset)
            .toList();
    if (entries.isEmpty()) {
      return false;
    }
    Path output = segment.getSibling(".log.cleaned");
    try (DiskFile input = disk.openForRead(segment.path)) {
      var insertions = new ArrayList<Insertion>();
      for (EpochCache.Entry entry : entries) {
        findInsertion(input, segment, entry).ifPresent(insertions::add);
      }
      if (insertions.isEmpty()) {
        return false;
      }
      disk.delete(output);
      try (DiskFile file = disk.openForWrite(output)) {
        writeSegment(input, insertions, file);
      }
    }
    disk.setModifiedTimeMs(output, disk.getModifiedTimeMs(segment.path));
    for (String suffix : List.of(IndexFile.SUFFIX, ".index", ".timeindex")) {
      disk.delete(segment.getSibling(suffix));
    }
    disk.syncDirectory(Disk.getParent(output));
    disk.rename(output, segment.path);
    disk.syncDirectory(Disk.getParent(output));
    return true;
  }

  private static Optional<Insertion> findInsertion(
      DiskFile file, Segment segment, EpochCache.Entry entry) throws IOException {
    long offset = entry.startOffset();
    var scanner =
        new SegmentScanner(
            file,
            segment.path,
            segment.findFloor(offset - 1),
            segment.sizeBytes,
            SEEK_WINDOW_BYTES);
    // The conditions on the neighbors keep a wrong entry or a damaged header from changing the log.
    for (; scanner.hasHeader() && scanner.hasTrustedSize(); scanner.advance()) {
      ByteBuffer batch = scanner.peekBatch();
      int epoch = Batches.getEpoch(batch, 0);
      if (!Batches.hasValidChecksum(batch, 0)) {
        break;
      }
      if (Batches.getBaseOffset(batch, 0) > offset && epoch >= entry.epoch()) {
        ByteBuffer inserted =
            FillerBatches.replacesLostRecords(RecordBatch.wrap(batch))
                ? EmptyBatches.create(offset, entry.epoch())
                : FillerBatches.createCompactedBatch(offset, entry.epoch());
        return Optional.of(new Insertion(scanner.getBoundary().position(), inserted));
      }
      if (Batches.getEndOffset(batch, 0) > offset || epoch > entry.epoch()) {
        break;
      }
    }
    return Optional.empty();
  }

  private static void writeSegment(DiskFile input, List<Insertion> insertions, DiskFile output)
      throws IOException {
    long position = 0;
    long insertedBytes = 0;
    for (Insertion insertion : insertions) {
      input.copyTo(position, insertion.position, output, position + insertedBytes);
      position = insertion.position;
      output.write(insertion.batch, position + insertedBytes);
      insertedBytes += Batches.HEADER_BYTES;
    }
    input.copyTo(position, input.getSize(), output, position + insertedBytes);
    output.sync();
  }
}
