package io.towline.storage.recovery;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.SegmentRewrite;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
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
 */
final class SegmentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

  private final PartitionLog log;
  private final Segment segment;
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();

  /** The offset of the latest failed read. An attempt starts only if a copy of it is available. */
  private long damagedOffset;

  /** Where the batches that the running attempt has read end. */
  private long readOffset;

  private boolean hasLoggedFailure;

  SegmentRepair(PartitionLog log, Segment segment, long damagedOffset) {
    this.log = log;
    this.segment = segment;
    this.damagedOffset = damagedOffset;
  }

  /** Makes one attempt, and returns whether the segment is now valid or no longer in the log. */
  boolean attemptRepair(
      Function<PartitionLog, List<RemoteCopy>> copyFinder, BooleanSupplier isCanceled)
      throws IOException {
    if (!isStillDamaged()) {
      return true;
    }
    List<RemoteCopy> copies = copyFinder.apply(log);
    if (readCopy(copies, damagedOffset).isEmpty()) {
      return false;
    }
    SegmentRewrite rewrite;
    synchronized (log) {
      if (segment == log.getSegments().getLast()) {
        log.roll();
      }
      rewrite = new SegmentRewrite(log, List.of(segment), log.getSegments().getTruncationCount());
      // Another replica may have compacted less.
      log.setCompaction(log.getCompaction().truncate(segment.getBaseOffset()));
    }
    // This moves the recovery point past the segment, so no replay starts inside it.
    log.flushSegments();
    readOffset = segment.getBaseOffset();
    batches.clear();
    boolean isRepaired =
        rewrite.replaceSegments(() -> isCanceled.getAsBoolean() ? null : readNextBatch(copies));
    if (isRepaired) {
      LOG.info("Repaired {} from another replica", segment.getPath());
    }
    return isRepaired;
  }

  private boolean isStillDamaged() {
    synchronized (log) {
      if (log.getSegments().find(damagedOffset) != segment) {
        return false;
      }
    }
    return readLocal(damagedOffset) == null;
  }

  private @Nullable ByteBuffer readNextBatch(List<RemoteCopy> copies) {
    long endOffset = getSegmentEndOffset();
    if (readOffset >= endOffset) {
      return null;
    }
    if (batches.isEmpty()) {
      long offset = Math.max(readOffset, log.getStartOffset());
      List<RecordBatch> local = readLocal(offset);
      if (local == null) {
        damagedOffset = offset;
      }
      batches.addAll(local == null ? readCopy(copies, offset) : local);
    }
    RecordBatch batch = batches.poll();
    if (batch == null || batch.baseOffset() < readOffset) {
      return null;
    }
    if (batch.baseOffset() >= endOffset) {
      // The copy's compaction has removed the rest, but a segment must end where the next begins.
      readOffset = endOffset;
      return EmptyBatches.create(endOffset - 1, log.getEpochs().getEpochAt(endOffset - 1));
    }
    readOffset = batch.endOffset();
    return batch.toBuffer();
  }

  /** Returns null if the read fails. */
  private @Nullable List<RecordBatch> readLocal(long offset) {
    try {
      return RecordBatch.split(log.read(offset, getSegmentEndOffset(), Log.SCAN_BYTES, true));
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the batches from {@code offset} of the first copy that has them, or none. */
  private List<RecordBatch> readCopy(List<RemoteCopy> copies, long offset) {
    var problems = new ArrayList<String>();
    for (RemoteCopy copy : copies) {
      try {
        List<RecordBatch> matching =
            RecordBatch.split(copy.read(offset)).stream()
                .takeWhile(batch -> batch.endOffset() > offset && isInLog(batch))
                .toList();
        if (!matching.isEmpty()) {
          return matching;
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
    return List.of();
  }

  /** Two logs with one epoch at one offset are equal up to there. */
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
