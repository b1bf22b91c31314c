package io.towline.storage.recovery;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.recovery.RemovedRecords.Omission;
import io.towline.storage.recovery.RepairedSegment.Mode;
import io.towline.storage.segment.Segment;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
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
 * {@link CopiedRangeFilter} and {@link RemovedRecords} therefore remove such values. See
 * journal/decisions/storage/segment-repair.md.
 */
final class SegmentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

  /** No failure: if the repair of that segment fails, it logs the cause. */
  private static final String LATER_DAMAGE_PROBLEM = "a later segment must be repaired first";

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
    log.getRewrites().setImportingCompaction(false);
    return true;
  }

  private boolean repairFromAny(List<RemoteCopy> copies) throws IOException {
    var problems = new ArrayList<String>();
    List<Candidate> candidates = findCandidates(copies, problems);
    if (!candidates.isEmpty()) {
      // The result depends on what the log has compacted, so no pass may run.
      if (!log.getRewrites().getLock().tryLock()) {
        return false;
      }
      try {
        if (!sealSegment()) {
          // A pass that had read the segment before its damage has replaced it.
          return true;
        }
        RemoteCopy source = repairFromBest(candidates, problems);
        if (source != null) {
          LOG.info("Repaired {} from {}", segment.getPath(), source);
          return true;
        }
      } finally {
        log.getRewrites().getLock().unlock();
      }
    }
    if (!hasLoggedFailure && !problems.contains(LATER_DAMAGE_PROBLEM) && !isCanceled()) {
      LOG.error(
          "Cannot repair {} at offset={}, and will keep trying. Other replicas: {}",
          segment.getPath(),
          damagedOffset,
          problems);
      hasLoggedFailure = true;
    }
    return false;
  }

  /**
   * Returns first the replicas that have most of the damaged batch, and last those that lost it.
   */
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
                .thenComparing(batch -> FillerBatches.hasCompactionGap(damagedOffset, batch))
                .thenComparingLong(RecordBatch::baseOffset)
                .thenComparingInt(batch -> -batch.recordCount())));
    return candidates;
  }

  private boolean sealSegment() throws IOException {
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
    return true;
  }

  /** Returns the replica from which the segment was repaired, or null. */
  private @Nullable RemoteCopy repairFromBest(List<Candidate> candidates, List<String> problems)
      throws IOException {
    for (Candidate candidate : candidates) {
      if (restoreExactly(wrapCopy(candidate))) {
        return candidate.copy;
      }
    }
    if (log.getStateProvider().isCopyRunning()) {
      // The leader may have compacted successors that this log has yet to pass.
      problems.add("this replica must first complete its copy of the log");
      return null;
    }
    if (log.getPolicy().compacts() && hasDamage(getEndOffset(segment), log.getEndOffset())) {
      // Only the later batches show which tombstones and markers this log has removed.
      problems.add(LATER_DAMAGE_PROBLEM);
      return null;
    }
    record Fallback(Candidate candidate, RemovedRecords removed) {}

    var fallbacks = new ArrayList<Fallback>();
    boolean hasComparedAll = true;
    for (Candidate candidate : candidates) {
      RemoteCopy copy = wrapCopy(candidate);
      try {
        if (restoreFiltered(copy)) {
          return candidate.copy;
        }
        RemovedRecords removed =
            RemovedRecords.findRecords(disk, log, copy, getEndOffset(segment), this::isCanceled);
        Omission omission = findOmission(candidate, removed, candidates);
        if (removed.hasCopyLostRecords()) {
          problems.add(candidate.copy + ": it has lost records that this replica has");
        } else if (removed.hasDependentSegments()) {
          problems.add(
              candidate.copy
                  + ": its records for one damaged segment need a tombstone or marker in another");
        } else if (omission == Omission.LOSS
            || (omission == Omission.GAP && !candidate.copy.hasReliableGaps())) {
          problems.add(
              candidate.copy + ": it lacks records of a damaged segment that another replica has");
        } else if (omission == Omission.NONE && removed.getUnexplainedKeyCount() == 0) {
          return importCompaction(copy, removed) ? candidate.copy : null;
        } else if (candidate.copy.hasReliableGaps()) {
          fallbacks.add(new Fallback(candidate, removed));
        } else {
          problems.add(
              "%s: it has either deleted or lost %d keys, and is no in-sync Towline replica. To accept that while another replica is in sync, stop this broker and move %s out of log.dirs"
                  .formatted(candidate.copy, removed.getUnexplainedKeyCount(), log.getDirectory()));
        }
      } catch (UnusableCopyException | MalformedInputException e) {
        problems.add(candidate.copy + ": " + e.getMessage());
        hasComparedAll = false;
      }
    }
    if (fallbacks.isEmpty() || !hasComparedAll) {
      return null;
    }
    Fallback best =
        Collections.min(
            fallbacks,
            Comparator.comparingLong(fallback -> fallback.removed.getUnexplainedKeyCount()));
    try {
      return importCompaction(wrapCopy(best.candidate), best.removed) ? best.candidate.copy : null;
    } catch (UnusableCopyException | MalformedInputException e) {
      problems.add(best.candidate.copy + ": " + e.getMessage());
      return null;
    }
  }

  /**
   * The order of {@code candidates} reflects only one damaged batch, but an import replaces all
   * damaged offsets up to this segment's end. It must rank {@code candidate} by all of them.
   */
  private Omission findOmission(
      Candidate candidate, RemovedRecords removed, List<Candidate> candidates)
      throws UnusableCopyException {
    Omission worst = Omission.NONE;
    for (Candidate other : candidates) {
      if (!other.equals(candidate)) {
        worst = Collections.max(List.of(worst, removed.findOmission(wrapCopy(other))));
      }
    }
    return worst;
  }

  /** Restores the lost bytes, if {@code copy} provably has them. This reads no other segment. */
  private boolean restoreExactly(RemoteCopy copy) throws IOException {
    try {
      var content = new ExactSegment(disk, log, segment, createContent(segment, copy, Mode.EXACT));
      return createRewrite(segment).replaceSegments(content);
    } catch (UnusableCopyException | UnreadableLogException _) {
      return false;
    }
  }

  /** Returns false if {@code copy} has compacted a damaged offset. */
  private boolean restoreFiltered(RemoteCopy copy) throws IOException {
    RepairedSegment content = createContent(segment, copy, Mode.FILTERED);
    OutputCheck check =
        () -> {
          if (content.hasCopiedFiller()) {
            // The old file may have the only copy of the records that the filler replaces.
            saveSegment(new QuarantineWriter(disk, log.getDirectory()), segment);
          }
        };
    try {
      if (createRewrite(segment).replaceSegments(() -> readNextBatch(content, check))) {
        return true;
      }
    } catch (UnusableCopyException e) {
      if (content.isCopyCompacted()) {
        return false;
      }
      throw e;
    }
    throw new UnusableCopyException("the rewrite was postponed");
  }

  /**
   * Like a compaction, this proceeds from the oldest segment, and leaves a valid log after a crash
   * at any point. Each file is saved in a stray first, in case the copy has lost records. Earlier
   * damaged segments come from the same copy, since their lost records may depend on its gaps.
   */
  private boolean importCompaction(RemoteCopy copy, RemovedRecords removed) throws IOException {
    List<Segment> segments;
    synchronized (log) {
      segments = log.getSegments().copySegments();
    }
    var quarantine = new QuarantineWriter(disk, log.getDirectory());
    for (Segment replaced : segments.subList(0, segments.indexOf(segment) + 1)) {
      if (replaced != segment
          && !removed.affectsRange(replaced.getBaseOffset(), getEndOffset(replaced))) {
        continue;
      }
      RepairedSegment content = createContent(replaced, copy, Mode.COMPACTED);
      content.setRemovedRecords(removed);
      OutputCheck check =
          () -> {
            if (content.hasCopiedBatch()) {
              removed.requireUnchangedRanges();
            }
            saveSegment(quarantine, replaced);
            log.getRewrites().setImportingCompaction(true);
          };
      if (!createRewrite(replaced).importCompaction(() -> readNextBatch(content, check))) {
        return false;
      }
    }
    return true;
  }

  private void saveSegment(QuarantineWriter quarantine, Segment replaced) throws IOException {
    FreeSpace space = log.getSpace();
    if (space != null && !space.tryAllocate(SpaceUse.INTERNAL, getSizeBytes(replaced))) {
      throw new UnusableCopyException("a stray of " + replaced.getPath() + " does not fit");
    }
    quarantine.saveDamagedFile(replaced.getPath());
  }

  private RepairedSegment createContent(Segment replaced, RemoteCopy copy, Mode mode) {
    return new RepairedSegment(
        log, copy, mode, replaced.getBaseOffset(), getEndOffset(replaced), this::isCanceled);
  }

  private SegmentRewrite createRewrite(Segment replaced) {
    return new SegmentRewrite(log, List.of(replaced), truncationCount);
  }

  private static @Nullable ByteBuffer readNextBatch(RepairedSegment content, OutputCheck check)
      throws IOException {
    ByteBuffer batch = content.readNextBatch();
    if (batch == null) {
      check.checkOutput();
    }
    return batch;
  }

  /** Returns a copy whose reads fail once the repair is canceled. */
  private RemoteCopy wrapCopy(Candidate candidate) {
    return offset -> {
      if (isCanceled()) {
        throw new IOException("the repair was canceled");
      }
      return candidate.copy.read(offset);
    };
  }

  private boolean isCanceled() {
    synchronized (log) {
      return isStopping.getAsBoolean()
          || log.getRewrites().isCanceled()
          || truncationCount != log.getSegments().getTruncationCount();
    }
  }

  private boolean hasSpace() throws IOException {
    FreeSpace space = log.getSpace();
    int sizeBytes = getSizeBytes(segment);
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
    // The failed read may have extended far beyond its first offset.
    return hasDamage(damagedOffset, getEndOffset(segment));
  }

  /** A read that fails also queues the repair of its segment. */
  private boolean hasDamage(long startOffset, long endOffset) {
    try {
      var batches = new BatchCursor(log, startOffset, endOffset);
      for (ByteBuffer batch = batches.next(); batch != null && !isStopping.getAsBoolean(); ) {
        batch = batches.next();
      }
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private int getSizeBytes(Segment stored) {
    synchronized (log) {
      return stored.getSizeBytes();
    }
  }

  private long getEndOffset(Segment sealed) {
    synchronized (log) {
      return sealed.getEndOffset();
    }
  }
}
