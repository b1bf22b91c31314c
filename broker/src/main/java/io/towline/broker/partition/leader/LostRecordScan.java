package io.towline.broker.partition.leader;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches a leader's log, on a disk thread, for the filler of lost records that a stock follower
 * may have. Stock keeps no stray when it discards its log. For any follower, it fails at damage,
 * and so queues a repair for which that follower may have the only copy.
 */
final class LostRecordScan {
  private static final Logger LOG = LoggerFactory.getLogger(LostRecordScan.class);

  /** Limits how long one task occupies a disk thread. */
  private static final int STEP_BYTES = 4 << 20;

  private final PartitionLog log;
  private final int followerId;
  private final boolean isStockFollower;
  private final long startOffset;
  private final long fetchOffset;
  private final Executor diskExecutor;
  private final BatchCursor batches;
  private long scannedOffset;
  private volatile boolean permitsNewCopy;
  private volatile boolean hasFailed;

  LostRecordScan(
      PartitionLog log,
      int followerId,
      boolean isStockFollower,
      long startOffset,
      long fetchOffset,
      Executor diskExecutor) {
    this.log = log;
    this.followerId = followerId;
    this.isStockFollower = isStockFollower;
    this.fetchOffset = fetchOffset;
    this.diskExecutor = diskExecutor;
    this.startOffset = startOffset;
    scannedOffset = startOffset;
    batches = new BatchCursor(log, startOffset, Long.MAX_VALUE);
  }

  void start() {
    diskExecutor.execute(this::scanNextBatches);
  }

  /**
   * Whether the result is, or will be, that for a scan of {@code current} from {@code firstOffset}
   * to {@code offset}.
   */
  boolean isValidFor(PartitionLog current, long firstOffset, long offset) {
    return !hasFailed
        && current.equals(log)
        && offset == fetchOffset
        && (permitsNewCopy ? startOffset <= firstOffset : startOffset == firstOffset);
  }

  /** Whether the scan has ended, and found no lost record below {@code fetchOffset}. */
  boolean permitsNewCopy() {
    return permitsNewCopy;
  }

  private void scanNextBatches() {
    try {
      for (long sizeBytes = 0; sizeBytes < STEP_BYTES; ) {
        ByteBuffer bytes = scannedOffset < fetchOffset ? batches.next() : null;
        if (bytes == null) {
          permitsNewCopy = true;
          return;
        }
        RecordBatch batch = RecordBatch.wrap(bytes);
        if (isStockFollower && FillerBatches.replacesLostRecords(batch)) {
          LOG.error(
              "Stock broker {} must copy {} again, but may have the only copy of records up to offset {}, and cannot replicate it. Stop that broker, move its directory of the partition out of log.dirs, and start it",
              followerId,
              log.getDirectory().getFileName(),
              Math.min(batch.endOffset(), fetchOffset) - 1);
          return;
        }
        scannedOffset = batch.endOffset();
        sizeBytes += bytes.remaining();
      }
      start();
    } catch (IOException e) {
      LOG.error("Cannot read {} at offset {}: {}", log.getDirectory(), scannedOffset, e.toString());
      hasFailed = true;
    }
  }
}
