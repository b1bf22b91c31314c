package io.towline.storage.recovery;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.compaction.RecordFilter;
import io.towline.storage.compaction.SupersededRecords;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.segment.Segment;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a segment in which a read has failed, from its own valid batches and other replicas'
 * copies of the rest. The log keeps its end and its role, so it serves all other offsets meanwhile.
 *
 * <p>Replicas compact independently, so a mix of two logs could hold a deleted value from one and
 * lack its tombstone because of the other. {@link #readDamagedRange} prevents that.
 */
final class SegmentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

  private final Disk disk;
  private final PartitionLog log;
  private final Segment segment;
  private final BooleanSupplier isCanceled;
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();

  /** The offset of the latest failed read. An attempt starts only if a copy of it is available. */
  private long damagedOffset;

  /** Where the batches that the running attempt has read end. */
  private long readOffset;

  /** A replica that has compacted the damaged range. It must supply all earlier batches too. */
  private @Nullable RemoteCopy compactedCopy;

  private boolean hasLoggedFailure;

  /** Whether the running attempt has read the filler of lost records. */
  private boolean hasReadFiller;

  /** Consecutive batches that {@code source} has supplied. */
  private record CopiedRange(RemoteCopy source, List<RecordBatch> batches) {}

  SegmentRepair(
      Disk disk,
      PartitionLog log,
      Segment segment,
      long damagedOffset,
      BooleanSupplier isCanceled) {
    this.disk = disk;
    this.isCanceled = isCanceled;
    this.log = log;
    this.segment = segment;
    this.damagedOffset = damagedOffset;
  }

  /** Makes one attempt, and returns whether the segment is now valid or no longer in the log. */
  boolean attemptRepair(Function<PartitionLog, List<RemoteCopy>> copyFinder) throws IOException {
    if (!isStillDamaged()) {
      return true;
    }
    if (!hasSpace()) {
      return false;
    }
    List<RemoteCopy> copies = copyFinder.apply(log);
    if (readCopy(copies, damagedOffset) == null) {
      return false;
    }
    compactedCopy = null;
    return rewriteSegment(copies) || rewritePrefix();
  }

  /**
   * Takes all segments up to the damaged one from {@code compactedCopy}, values before tombstones.
   */
  private boolean rewritePrefix() throws IOException {
    RemoteCopy source = compactedCopy;
    if (source == null) {
      return false;
    }
    List<Segment> segments;
    synchronized (log) {
      segments = log.getSegments().copySegments();
      log.setCompaction(CompactionProgress.NONE);
    }
    for (Segment earlier : segments.subList(0, segments.indexOf(segment) + 1)) {
      var repair = new SegmentRepair(disk, log, earlier, earlier.getBaseOffset(), isCanceled);
      repair.compactedCopy = source;
      if (!repair.rewriteSegment(List.of(source))) {
        return false;
      }
    }
    return true;
  }

  private boolean rewriteSegment(List<RemoteCopy> copies) throws IOException {
    SegmentRewrite rewrite;
    synchronized (log) {
      if (segment == log.getSegments().getLast()) {
        log.roll();
      }
      rewrite = new SegmentRewrite(log, List.of(segment), log.getSegments().getTruncationCount());
    }
    // This moves the recovery point past the segment, so no replay starts inside it.
    log.flushSegments();
    readOffset = segment.getBaseOffset();
    batches.clear();
    hasReadFiller = false;
    boolean isRepaired =
        rewrite.replaceSegments(() -> isCanceled.getAsBoolean() ? null : readNextBatch(copies));
    if (isRepaired) {
      LOG.info("Repaired {} from another replica", segment.getPath());
    }
    return isRepaired;
  }

  private boolean hasSpace() throws IOException {
    FreeSpace space = log.getSpace();
    int sizeBytes;
    synchronized (log) {
      sizeBytes = segment.getSizeBytes();
    }
    boolean hasSpace = space == null || space.hasSpace(SpaceUse.INTERNAL, sizeBytes);
    if (!hasSpace && !hasLoggedFailure) {
      LOG.error("Cannot repair {} until {} more bytes fit", segment.getPath(), sizeBytes);
      hasLoggedFailure = true;
    }
    return hasSpace;
  }

  private boolean isStillDamaged() {
    synchronized (log) {
      if (log.getSegments().find(damagedOffset) != segment) {
        return false;
      }
    }
    return readLocal(damagedOffset) == null;
  }

  private @Nullable ByteBuffer readNextBatch(List<RemoteCopy> copies) throws IOException {
    long endOffset = getSegmentEndOffset();
    if (readOffset >= endOffset) {
      if (hasReadFiller) {
        // The old file may have the only copy of the records that the filler replaces.
        Path path = segment.getPath();
        new QuarantineWriter(disk, log.getDirectory())
            .copyFile(path, 0, path.getFileName().toString());
      }
      return null;
    }
    if (batches.isEmpty()) {
      long offset = Math.max(readOffset, log.getStartOffset());
      if (compactedCopy != null) {
        batches.addAll(readBatches(compactedCopy, offset));
      } else {
        List<RecordBatch> local = readLocal(offset);
        batches.addAll(local == null ? readDamagedRange(copies, offset) : local);
      }
    }
    RecordBatch batch = batches.poll();
    if (batch == null || batch.baseOffset() < readOffset) {
      return null;
    }
    hasReadFiller |= FillerBatches.replacesLostRecords(batch);
    if (batch.baseOffset() >= endOffset) {
      // The copy's compaction has removed the rest, but a segment must end where the next begins.
      readOffset = endOffset;
      return FillerBatches.createCompactedBatch(
          endOffset - 1, log.getEpochs().getEpochAt(endOffset - 1));
    }
    readOffset = batch.endOffset();
    return batch.toBuffer();
  }

  /** Returns no batches if no copy has them, or if it has set {@code compactedCopy}. */
  private List<RecordBatch> readDamagedRange(List<RemoteCopy> copies, long offset) {
    damagedOffset = offset;
    CopiedRange range = readCopy(copies, offset);
    if (range == null) {
      return List.of();
    }
    long cleanOffset = log.getCompaction().cleanOffset();
    long baseOffset = range.batches.getFirst().baseOffset();
    long endOffset = range.batches.getLast().endOffset();
    if (baseOffset < cleanOffset) {
      return removeSupersededRecords(range, cleanOffset);
    }
    long recordCount = range.batches.stream().mapToLong(RecordBatch::recordCount).sum();
    if (recordCount < endOffset - Math.max(offset, cleanOffset)) {
      compactedCopy = range.source;
      return List.of();
    }
    if (range.batches.stream().noneMatch(RecordBatch::isTransactional)) {
      return range.batches;
    }
    var transactions = new CopiedTransactions(log, endOffset);
    return transactions.readOutcomes(from -> readBatches(range.source, from), offset, endOffset)
        ? range.batches.stream().map(transactions::filterBatch).toList()
        : List.of();
  }

  /** Compacts the part of {@code range} below {@code cleanOffset}, as the local log had. */
  private List<RecordBatch> removeSupersededRecords(CopiedRange range, long cleanOffset) {
    List<RecordBatch> clean =
        range.batches.stream().filter(batch -> batch.baseOffset() < cleanOffset).toList();
    var transactions = new CopiedTransactions(log, clean.getLast().endOffset());
    if (!transactions.readOutcomes(
        from -> readBatches(range.source, from), damagedOffset, cleanOffset)) {
      return List.of();
    }
    var superseded =
        new SupersededRecords(
            transactions.getAborted(), clean.stream().mapToInt(RecordBatch::recordCount).sum());
    clean.forEach(superseded::addBatch);
    for (long offset = clean.getLast().endOffset(); offset < cleanOffset; ) {
      List<RecordBatch> later = readBatches(range.source, offset);
      if (later.isEmpty()) {
        return List.of();
      }
      later.stream()
          .filter(batch -> batch.baseOffset() < cleanOffset)
          .forEach(superseded::updateKnownKeys);
      offset = later.getLast().endOffset();
    }
    var filter =
        new RecordFilter(
            superseded, 0, log.getStateProvider().getSequenceRuns(), transactions.getAborted());
    return clean.stream()
        .map(transactions::filterBatch)
        .map(batch ->
            RecordBatch.wrap(requireNonNull(filter.filterBatch(batch, /* keepsHeader= */ true))))
        .toList();
  }

  private List<RecordBatch> readBatches(RemoteCopy source, long offset) {
    CopiedRange range = isCanceled.getAsBoolean() ? null : readCopy(List.of(source), offset);
    return range == null ? List.of() : range.batches;
  }

  /** Returns null if the read fails. */
  private @Nullable List<RecordBatch> readLocal(long offset) {
    try {
      return RecordBatch.split(log.read(offset, getSegmentEndOffset(), Log.SCAN_BYTES, true));
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the batches from {@code offset} of the first copy that has them, or null. */
  private @Nullable CopiedRange readCopy(List<RemoteCopy> copies, long offset) {
    var problems = new ArrayList<String>();
    for (RemoteCopy copy : copies) {
      try {
        List<RecordBatch> matching =
            RecordBatch.split(copy.read(offset)).stream()
                .takeWhile(batch -> batch.endOffset() > offset && isInLog(batch))
                .toList();
        if (!matching.isEmpty()) {
          return new CopiedRange(copy, matching);
        }
        problems.add(copy + " has no matching batch");
      } catch (IOException | MalformedInputException e) {
        problems.add(copy + ": " + e.getMessage());
      }
    }
    if (!hasLoggedFailure) {
      LOG.error(
          "Cannot repair {} at offset={}, and will keep trying. Other replicas: {}",
          segment.getPath(),
          offset,
          problems);
      hasLoggedFailure = true;
    }
    return null;
  }

  /** Two logs that have the same leader epoch at {@code lastOffset} are equal up to that offset. */
  private boolean isInLog(RecordBatch batch) {
    return batch.isValid()
        && batch.endOffset() <= log.getEndOffset()
        && batch.leaderEpoch() == log.getEpochs().getEpochAt(batch.lastOffset());
  }

  private long getSegmentEndOffset() {
    synchronized (log) {
      return segment.getEndOffset();
    }
  }
}
