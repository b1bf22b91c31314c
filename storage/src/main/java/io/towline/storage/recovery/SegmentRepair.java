package io.towline.storage.recovery;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.batch.Boundary;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.recovery.RepairedSegment.Mode;
import io.towline.storage.segment.Segment;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a segment in which a read has failed, from its own valid batches and another replica's
 * copy of the rest. The log keeps its end and its role, so it serves all other offsets meanwhile.
 *
 * <p>Replicas compact independently, so a mix of two logs could hold a deleted value from one and
 * lack its tombstone because of the other. Unless the copied batches provably are the lost ones,
 * the result therefore lacks what <em>either</em> replica has compacted. See
 * journal/decisions/storage/segment-repair.md.
 */
final class SegmentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

  private final Disk disk;
  private final PartitionLog log;
  private final Segment segment;
  private final long damagedOffset;
  private final BooleanSupplier isStopping;

  /** The log's count when the running attempt began. */
  private long truncationCount;

  private boolean hasLoggedFailure;

  /** A replica that has supplied {@code batch} for the damaged offset. */
  private record Candidate(RemoteCopy copy, RecordBatch batch) {}

  /** Throws if the output, which is complete, must not replace its segment. */
  private interface OutputCheck {
    void checkOutput() throws IOException;
  }

  SegmentRepair(
      Disk disk,
      PartitionLog log,
      Segment segment,
      long damagedOffset,
      BooleanSupplier isStopping) {
    this.disk = disk;
    this.isStopping = isStopping;
    this.log = log;
    this.segment = segment;
    this.damagedOffset = damagedOffset;
  }

  /** Makes one attempt, and returns whether the segment is now valid or no longer in the log. */
  boolean attemptRepair(Function<PartitionLog, List<RemoteCopy>> copyFinder) throws IOException {
    synchronized (log) {
      truncationCount = log.getSegments().getTruncationCount();
    }
    if (isStillDamaged() && !(hasSpace() && repairFromAny(copyFinder.apply(log)))) {
      return false;
    }
    log.setImportingCompaction(false);
    return true;
  }

  private boolean repairFromAny(List<RemoteCopy> copies) throws IOException {
    var problems = new ArrayList<String>();
    for (Candidate candidate : findCandidates(copies, problems)) {
      // The result depends on what the log has compacted, so no pass may run.
      if (!log.getRewriteLock().tryLock()) {
        return false;
      }
      try {
        if (repairFrom(offset -> readUnlessCanceled(candidate.copy, offset))) {
          LOG.info("Repaired {} from {}", segment.getPath(), candidate.copy);
          return true;
        }
      } catch (UnusableCopyException | MalformedInputException e) {
        problems.add(candidate.copy + ": " + e.getMessage());
      } finally {
        log.getRewriteLock().unlock();
      }
    }
    if (!hasLoggedFailure && !isCanceled()) {
      LOG.error(
          "Cannot repair {} at offset={}, and will keep trying. Other replicas: {}",
          segment.getPath(),
          damagedOffset,
          problems);
      hasLoggedFailure = true;
    }
    return false;
  }

  /** Returns the replicas that still have the damaged batch first, and those that lost it last. */
  private List<Candidate> findCandidates(List<RemoteCopy> copies, List<String> problems) {
    var candidates = new ArrayList<Candidate>();
    for (RemoteCopy copy : copies) {
      try {
        candidates.add(new Candidate(copy, new CopyCursor(log, copy).findBatch(damagedOffset)));
      } catch (UnusableCopyException e) {
        problems.add(copy + ": " + e.getMessage());
      }
    }
    candidates.sort(
        Comparator.comparing(
            Candidate::batch,
            Comparator.comparing(FillerBatches::replacesLostRecords)
                .thenComparing(batch -> FillerBatches.hasCompactionGap(damagedOffset, batch))));
    return candidates;
  }

  private boolean repairFrom(RemoteCopy copy) throws IOException {
    synchronized (log) {
      if (log.getSegments().find(damagedOffset) != segment) {
        return false;
      }
      if (segment == log.getSegments().getLast()) {
        log.roll();
      }
    }
    // This moves the recovery point past the segment, so no replay starts inside it.
    log.flushSegments();
    if (!log.getPolicy().compacts() && restoreExactly(copy)) {
      return true;
    }
    if (log.getStateProvider().isCopyRunning()) {
      // The leader may have compacted successors that this log has yet to pass.
      throw new UnusableCopyException("this replica must first complete its copy of the log");
    }
    RepairedSegment content = createContent(segment, copy, Mode.FILTERED);
    try {
      return createRewrite(segment)
          .replaceSegments(() -> readNextBatch(segment, content, () -> {}));
    } catch (UnusableCopyException e) {
      if (!content.isCopyCompacted()) {
        throw e;
      }
    }
    return intersectPrefix(copy);
  }

  /**
   * Batches without a gap are the lost ones if they fill the lost bytes. This spares a log that was
   * never compacted the search for its gaps.
   */
  private boolean restoreExactly(RemoteCopy copy) throws IOException {
    RepairedSegment content = createContent(segment, copy, Mode.EXACT);
    try {
      long expectedBytes = countRetainedBytes();
      OutputCheck check =
          () -> {
            if (content.getOutputBytes() != expectedBytes) {
              throw new UnusableCopyException("its batches differ in size from the lost ones");
            }
          };
      return createRewrite(segment).replaceSegments(() -> readNextBatch(segment, content, check));
    } catch (UnusableCopyException | UnreadableLogException _) {
      return false;
    }
  }

  /** Returns the size of the segment's batches from the one that holds the start offset. */
  private long countRetainedBytes() throws IOException {
    long startOffset = log.getStartOffset();
    if (startOffset > segment.getBaseOffset()) {
      log.prepareTruncation(startOffset);
    }
    synchronized (log) {
      Boundary start =
          startOffset > segment.getBaseOffset() ? segment.findBatchStart(startOffset) : null;
      return segment.getSizeBytes() - (start == null ? 0L : start.position());
    }
  }

  /**
   * The copy may have removed a tombstone or a marker that was in the damaged range, so the log
   * must first lose what depended on it. Like a compaction, this proceeds from the oldest segment,
   * and leaves a valid log after a crash at any point.
   */
  private boolean intersectPrefix(RemoteCopy copy) throws IOException {
    record Step(Segment segment, long startOffset, long endOffset, long hash) {}

    List<Segment> segments;
    synchronized (log) {
      segments = log.getSegments().copySegments();
    }
    // The hashes prove that all segments are compared with one state of the copy.
    var steps = new ArrayList<Step>();
    var hashed = new CopyCursor(log, copy);
    for (Segment earlier : segments.subList(0, segments.indexOf(segment) + 1)) {
      long startOffset = Math.max(earlier.getBaseOffset(), log.getStartOffset());
      long endOffset = getEndOffset(earlier);
      steps.add(
          new Step(earlier, startOffset, endOffset, hashed.hashRange(startOffset, endOffset)));
    }
    log.setImportingCompaction(true);
    for (Step step : steps) {
      RepairedSegment content = createContent(step.segment, copy, Mode.INTERSECTED);
      OutputCheck check =
          () -> new CopyCursor(log, copy).requireHash(step.startOffset, step.endOffset, step.hash);
      if (!createRewrite(step.segment)
          .importCompaction(() -> readNextBatch(step.segment, content, check))) {
        return false;
      }
    }
    return true;
  }

  private RepairedSegment createContent(Segment replaced, RemoteCopy copy, Mode mode) {
    return new RepairedSegment(
        log, copy, mode, replaced.getBaseOffset(), getEndOffset(replaced), this::isCanceled);
  }

  private SegmentRewrite createRewrite(Segment replaced) {
    return new SegmentRewrite(log, List.of(replaced), truncationCount);
  }

  private @Nullable ByteBuffer readNextBatch(
      Segment replaced, RepairedSegment content, OutputCheck check) throws IOException {
    ByteBuffer batch = content.readNextBatch();
    if (batch == null) {
      check.checkOutput();
      if (content.hasCopiedFiller()) {
        // The old file may have the only copy of the records that the filler replaces.
        new QuarantineWriter(disk, log.getDirectory()).saveDamagedFile(replaced.getPath());
      }
    }
    return batch;
  }

  private ByteBuffer readUnlessCanceled(RemoteCopy copy, long offset) throws IOException {
    if (isCanceled()) {
      throw new IOException("the repair was canceled");
    }
    return copy.read(offset);
  }

  private boolean isCanceled() {
    synchronized (log) {
      return isStopping.getAsBoolean()
          || log.areRewritesCanceled()
          || truncationCount != log.getSegments().getTruncationCount();
    }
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
    try {
      log.read(damagedOffset, Long.MAX_VALUE, Log.SCAN_BYTES, true);
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private long getEndOffset(Segment sealed) {
    synchronized (log) {
      return sealed.getEndOffset();
    }
  }
}
