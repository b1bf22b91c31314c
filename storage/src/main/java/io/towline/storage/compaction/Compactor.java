package io.towline.storage.compaction;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.AbortScan;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.FollowerOffsets;
import io.towline.storage.log.GapScan;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.log.TransactionOutcomes;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One compaction pass over one log. It rewrites runs of sealed segments, oldest first, and swaps
 * each in with one rename. Offsets never change.
 */
public final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** Covers a broker's restart, and bounds the growth of a log whose follower stays away. */
  private static final long MAX_FOLLOWER_WAIT_MS = TimeUnit.HOURS.toMillis(1);

  private final PartitionLog log;
  private final Disk disk;
  private final FollowerOffsets followers;
  private final LogPolicy policy;
  private final TransactionOutcomes transactions;
  private final long truncationCount;

  private final long nowMs;
  private final LongUnaryOperator expiryClock;

  /** The expiry time for the periods that a pass has started. */
  private final long expiryTimeMs;

  private final long bufferBytes;
  private final BooleanSupplier isCanceled;

  private final List<Segment> cleanable = new ArrayList<>();
  private CompactionProgress progress = CompactionProgress.NONE;
  private double dirtyRatio;
  private boolean hasMalformedBatch;

  /** Periods start at {@code nowMs}. Those that protect records end by {@code expiryClock}. */
  public Compactor(
      PartitionLog log,
      Disk disk,
      long nowMs,
      LongUnaryOperator expiryClock,
      long bufferBytes,
      BooleanSupplier isCanceled) {
    this.log = log;
    this.disk = disk;
    this.nowMs = nowMs;
    this.expiryClock = expiryClock;
    expiryTimeMs = expiryClock.applyAsLong(Long.MAX_VALUE);
    this.bufferBytes = bufferBytes;
    this.isCanceled = isCanceled;
    policy = log.getPolicy();
    followers = log.getStateProvider().getFollowerOffsets();
    // The count is read first, because a truncation can reopen a transaction.
    synchronized (log) {
      truncationCount = log.getSegments().getTruncationCount();
    }
    transactions = log.getStateProvider().getTransactionOutcomes();
  }

  /**
   * Completes the log's gap checksums, runs the pass if one is due, and returns whether that
   * completed.
   */
  public boolean compact(PolicyConfirmation confirmation) throws IOException {
    GapScan.completeChecksums(log, isCanceled);
    if (!selectSegments(confirmation.getCoveredEndOffset(log, truncationCount))
        || isCanceled.getAsBoolean()) {
      return false;
    }
    if (!confirmation.allowsPass(log, policy)) {
      return false;
    }
    // This moves the recovery point past the cleanable range, so no replay starts inside it.
    log.flushSegments();
    boolean removesTombstones = haveTombstonesExpired();
    log.getStateProvider().prepareCompaction();
    Map<Long, SequenceRun> sequenceRuns = log.getStateProvider().getSequenceRuns();
    var markers =
        new MarkerFilter(
            sequenceRuns,
            transactions.aborted(),
            followers.copiedOffset(),
            nowMs,
            expiryTimeMs,
            policy.deleteRetentionMs());
    try {
      long endOffset = cleanable.getLast().getEndOffset();
      // The ranges go to the log's state, since a concurrent read may hold the removed records.
      if (transactions.aborted().findUnverifiedOffset(0) < endOffset) {
        long maxBytes = log.getStateProvider().reserveAbortMemory();
        if (!AbortScan.verifyRange(
            log, transactions.aborted(), 0, endOffset, maxBytes, isCanceled)) {
          return false;
        }
        endOffset = Math.min(endOffset, transactions.aborted().findUnverifiedOffset(0));
      }
      KeyScan.Result keys =
          new KeyScan(
                  log,
                  disk,
                  transactions.aborted(),
                  progress.cleanOffset(),
                  endOffset,
                  bufferBytes,
                  isCanceled)
              .readKeys();
      long cleanOffset = keys.endOffset();
      var filter =
          new RecordFilter(
              keys.superseded(),
              removesTombstones ? progress.tombstoneOffset() : 0,
              sequenceRuns,
              transactions.aborted());
      filter.setLastVisibleOffset(getVisibleEndOffset() - 1);
      cleanable.removeIf(segment -> segment.getBaseOffset() >= cleanOffset);
      for (List<Segment> run : splitIntoRuns()) {
        if (!rewriteRun(run, filter, markers)) {
          return false;
        }
      }
      markers.removeAbortedRanges();
      return saveProgress(
          cleanOffset, removesTombstones, filter.hasKeptTombstone() || markers.hasExpiringMarker());
    } catch (MalformedInputException e) {
      hasMalformedBatch = true;
      LOG.warn("Cannot compact {}: {}", log.getDirectory(), e.getMessage());
      return false;
    } finally {
      log.getStateProvider().releaseAbortMemory();
    }
  }

  /** Returns the share of the cleanable bytes that {@link #compact} found not yet compacted. */
  public double getDirtyRatio() {
    return dirtyRatio;
  }

  public boolean hasMalformedBatch() {
    return hasMalformedBatch;
  }

  private boolean selectSegments(long maxEndOffset) throws IOException {
    var ages = new SegmentAges(expiryClock);
    if (policy.minCompactionLagMs() > 0) {
      ages.readFileTimes(log);
    }
    synchronized (log) {
      Segment last = log.getSegments().getLast();
      // A restart reopens the last segment that has a file, even if it was sealed and compacted.
      if (isOverdue(last) || last.getBaseOffset() < log.getCompaction().cleanOffset()) {
        log.roll();
      }
      progress = log.getCompaction();
      long totalBytes = 0;
      long dirtyBytes = 0;
      boolean isOverdue = false;
      for (Segment segment : log.getSegments().copySegments()) {
        if (segment == log.getSegments().getLast()
            || segment.getEndOffset() > Math.min(maxEndOffset, getVisibleEndOffset())
            || waitsForFollower(segment)
            || isWithinMinLag(segment, ages)) {
          break;
        }
        cleanable.add(segment);
        totalBytes += segment.getSizeBytes();
        if (segment.getEndOffset() > progress.cleanOffset()) {
          dirtyBytes += segment.getSizeBytes();
          // A pass that filled its buffer inside this segment is continued regardless of the ratio.
          isOverdue |= isOverdue(segment) || segment.getBaseOffset() < progress.cleanOffset();
        }
      }
      dirtyRatio = (double) dirtyBytes / Math.max(1, totalBytes);
      return !cleanable.isEmpty()
          && (isOverdue
              || haveTombstonesExpired()
              || (dirtyBytes > 0 && dirtyBytes >= policy.minDirtyRatio() * totalBytes));
    }
  }

  /** The file of a segment that an earlier pass has emptied can be newer than later records. */
  private boolean isWithinMinLag(Segment segment, SegmentAges ages) {
    return policy.minCompactionLagMs() > 0
        && (segment.getMaxTimestamp() >= 0 || segment.getEndOffset() > progress.cleanOffset())
        && ages.getAgeMs(segment) < policy.minCompactionLagMs();
  }

  private long getVisibleEndOffset() {
    return Math.min(transactions.lastStableOffset(), log.getHighWatermark());
  }

  private boolean isOverdue(Segment segment) {
    return segment.getSizeBytes() > 0
        && segment.getFirstTimestamp() >= 0
        && nowMs - segment.getFirstTimestamp() > policy.maxCompactionLagMs();
  }

  /** Compacting what a follower has yet to fetch would make it copy the whole log again. */
  private boolean waitsForFollower(Segment segment) {
    return segment.getEndOffset() > Math.max(followers.replicatedOffset(), progress.cleanOffset())
        && Math.abs(nowMs - segment.getMaxTimestamp())
            < Math.min(MAX_FOLLOWER_WAIT_MS, policy.deleteRetentionMs())
        && !isOverdue(segment);
  }

  private boolean haveTombstonesExpired() {
    return progress.tombstoneOffset() > 0
        && progress.tombstoneOffset() <= followers.copiedOffset()
        && expiryTimeMs - progress.tombstoneTimeMs() >= policy.deleteRetentionMs();
  }

  /** Groups consecutive segments that fit in one, so that small ones are merged. */
  private List<List<Segment>> splitIntoRuns() {
    var runs = new ArrayList<List<Segment>>();
    long runBytes = 0;
    for (Segment segment : cleanable) {
      runBytes += segment.getSizeBytes();
      if (runs.isEmpty()
          || runBytes > policy.segmentBytes()
          || segment.getEndOffset() - runs.getLast().getFirst().getBaseOffset()
              > Segment.MAX_OFFSET_COUNT
          || delaysRetention(runs.getLast(), segment)) {
        runs.add(new ArrayList<>());
        runBytes = segment.getSizeBytes();
      }
      runs.getLast().add(segment);
    }
    return runs;
  }

  /**
   * A segment expires with its newest record. Merging may therefore make it span no more time than
   * appending could, or each pass would renew the oldest records.
   */
  private boolean delaysRetention(List<Segment> run, Segment next) {
    long firstTimestamp = run.getFirst().getFirstTimestamp();
    return policy.deletes()
        && policy.retentionMs() >= 0
        && (next.getMaxTimestamp() < 0
            || next.getMaxTimestamp() - firstTimestamp > policy.segmentMs());
  }

  private boolean rewriteRun(List<Segment> run, RecordFilter filter, MarkerFilter markers)
      throws IOException {
    long baseOffset = run.getFirst().getBaseOffset();
    long endOffset = run.getLast().getEndOffset();
    filter.findLastEmptyBatches(new BatchCursor(log, baseOffset, endOffset), isCanceled);
    var batches = new BatchCursor(log, baseOffset, endOffset);
    return new SegmentRewrite(log, run, truncationCount)
        .replaceSegments(() -> readKeptBatch(batches, endOffset, filter, markers));
  }

  private @Nullable ByteBuffer readKeptBatch(
      BatchCursor batches, long endOffset, RecordFilter filter, MarkerFilter markers)
      throws IOException {
    for (ByteBuffer bytes = batches.next();
        bytes != null && !isCanceled.getAsBoolean();
        bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      // The last header stays, so that the segment still ends where the next one begins. So does
      // the first of each epoch: a replica that took the gap for the previous epoch would miss a
      // follower's divergence.
      boolean startsEpoch =
          log.getEpochs().getEpochAt(batch.baseOffset() - 1) != batch.leaderEpoch();
      // Without its filler, a replica that has a missing segment would take it for compacted.
      boolean keepsHeader =
          startsEpoch
              || batch.endOffset() == endOffset
              || FillerBatches.replacesMissingSegment(batch);
      ByteBuffer kept =
          batch.isControl()
              ? markers.filterBatch(batch, keepsHeader)
              : filter.filterBatch(batch, keepsHeader);
      if (kept != null) {
        markers.recordKeptBatch(batch);
        filter.recordKeptBatch(RecordBatch.wrap(kept));
        return kept;
      }
    }
    return null;
  }

  private boolean saveProgress(long cleanOffset, boolean removedTombstones, boolean keptTombstone) {
    synchronized (log) {
      if (truncationCount != log.getSegments().getTruncationCount()) {
        return false;
      }
      boolean isTimerRunning = progress.tombstoneOffset() > 0 && !removedTombstones;
      log.setCompaction(
          isTimerRunning
              ? new CompactionProgress(
                  cleanOffset, progress.tombstoneOffset(), progress.tombstoneTimeMs())
              : new CompactionProgress(cleanOffset, keptTombstone ? cleanOffset : 0, nowMs));
    }
    LOG.info("Compacted {} up to offset {}", log.getDirectory(), cleanOffset);
    return true;
  }
}
