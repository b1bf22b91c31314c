package io.towline.node.follower;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.log.SnapshotBatches;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.ReplicatedLog;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a snapshot is due and writes it on an executor. Time is read from the batches'
 * timestamps, so the decision depends only on the log.
 */
public final class SnapshotScheduler {
  /**
   * The latest snapshot that this process wrote.
   *
   * @param timestampMs the timestamp of the last batch that it covers
   * @param sizeBytes the size of its data batches
   */
  public record WrittenSnapshot(LogPosition id, long timestampMs, long sizeBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotScheduler.class);

  /** A smaller snapshot is cheap enough for all nodes to write at once. */
  private static final int MIN_STAGGERED_PARTITION_COUNT = 50_000;

  private static final long MAX_STAGGER_MS = 60_000;

  /** So many bytes within {@link #BURST_WINDOW_MS} are a burst, such as 1,000 moves. */
  private static final long MIN_BURST_BYTES = 128 << 10;

  private static final long BURST_WINDOW_MS = 1_000;

  /** Bursts come in series, so the stagger starts only this long after one. */
  private static final long QUIET_PERIOD_MS = 10_000;

  /** Bursts defer a snapshot until the uncovered log has this multiple of {@link #maxBytes}. */
  private static final int MAX_DEFERRAL_FACTOR = 8;

  /** Multiples of this fraction are evenly spread modulo 1. */
  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887;

  private static final long NOT_DUE = Long.MIN_VALUE;

  private final Config config;
  private final ReplicatedLog log;
  private final Executor executor;
  private final long maxBytes;
  private final long maxIntervalMs;
  private volatile boolean isWriting;
  private volatile @Nullable WrittenSnapshot latestSnapshot;
  private boolean hasUncoveredDowngrade;
  private long uncoveredBytes;
  private long dueTimestampMs = NOT_DUE;
  private long firstUncoveredTimestampMs;
  private long windowStartMs;
  private long windowBytes;
  private long burstTimestampMs = Long.MIN_VALUE / 2;

  public SnapshotScheduler(Config config, ReplicatedLog log, Executor executor) {
    this.config = config;
    this.log = log;
    this.executor = executor;
    this.maxBytes = config.get(SnapshotSettings.MAX_BYTES_BETWEEN_SNAPSHOTS);
    this.maxIntervalMs = config.get(SnapshotSettings.MAX_SNAPSHOT_INTERVAL_MS);
  }

  Optional<WrittenSnapshot> getLatestSnapshot() {
    return Optional.ofNullable(latestSnapshot);
  }

  /** Counts consecutive batches, which begin with {@code firstBatch}. */
  void countBatches(RecordBatch firstBatch, long uncompressedBytes) {
    if (uncoveredBytes == 0) {
      firstUncoveredTimestampMs = firstBatch.maxTimestamp();
      dueTimestampMs = NOT_DUE;
    }
    // maxBytes bounds the work of a replay, which compression does not reduce.
    uncoveredBytes += uncompressedBytes;
    if (Math.abs(firstBatch.maxTimestamp() - windowStartMs) >= BURST_WINDOW_MS) {
      windowStartMs = firstBatch.maxTimestamp();
      windowBytes = 0;
    }
    windowBytes += uncompressedBytes;
    if (windowBytes >= MIN_BURST_BYTES) {
      burstTimestampMs = firstBatch.maxTimestamp();
    }
  }

  /**
   * Makes a snapshot due at once. A stock controller exits at the record of a feature level that it
   * lacks, so a rollback needs a snapshot that covers the former level.
   */
  void handleDowngrade() {
    hasUncoveredDowngrade = true;
  }

  void handleSnapshotLoad() {
    hasUncoveredDowngrade = false;
    uncoveredBytes = 0;
  }

  /** Starts a snapshot of {@code image}, which ends with {@code lastBatch}, if one is due. */
  void startSnapshotIfDue(MetadataImage image, RecordBatch lastBatch) {
    if (hasUncoveredDowngrade) {
      startSnapshot(image, lastBatch);
    } else if (uncoveredBytes >= maxBytes
        || (maxIntervalMs > 0
            && lastBatch.maxTimestamp() - firstUncoveredTimestampMs >= maxIntervalMs)) {
      if (isDeferred(image, lastBatch.maxTimestamp())) {
        dueTimestampMs = NOT_DUE;
        return;
      }
      if (dueTimestampMs == NOT_DUE) {
        dueTimestampMs = lastBatch.maxTimestamp();
      }
      // The timestamps go back if the next leader's clock is behind.
      if (Math.abs(lastBatch.maxTimestamp() - dueTimestampMs) >= computeStaggerMs(image)) {
        startSnapshot(image, lastBatch);
      }
    }
  }

  /** A large snapshot would take processor time and memory bandwidth from the burst. */
  private boolean isDeferred(MetadataImage image, long timestampMs) {
    return image.partitionCount() >= MIN_STAGGERED_PARTITION_COUNT
        && uncoveredBytes / MAX_DEFERRAL_FACTOR < maxBytes
        && Math.abs(timestampMs - burstTimestampMs) < QUIET_PERIOD_MS;
  }

  /**
   * Returns this node's delay of a due snapshot. Without it, all nodes would write theirs at once
   * and repeatedly, in the middle of the failover or the rebalance that has filled the log.
   */
  private long computeStaggerMs(MetadataImage image) {
    return image.partitionCount() < MIN_STAGGERED_PARTITION_COUNT
        ? 0
        : (long)
            (MAX_STAGGER_MS
                * ((config.get(NodeSettings.NODE_ID) + 1.0) * GOLDEN_RATIO_FRACTION % 1));
  }

  /** Starts a snapshot of {@code image}, which ends with {@code lastBatch}, if that is possible. */
  void startSnapshot(MetadataImage image, RecordBatch lastBatch) {
    long timestampMs = lastBatch.maxTimestamp();
    // The stable image of an open transaction may end inside a batch, where no fetch can resume.
    if (uncoveredBytes == 0
        || isWriting
        || image.isInTransaction()
        || !image.features().isBootstrapped()) {
      return;
    }
    uncoveredBytes = 0;
    hasUncoveredDowngrade = false;
    isWriting = true;
    var id = new LogPosition(image.endOffset(), lastBatch.leaderEpoch());
    executor.execute(() -> writeSnapshot(image, id, timestampMs));
  }

  private void writeSnapshot(MetadataImage image, LogPosition id, long timestampMs) {
    var batches = new SnapshotBatches(image, timestampMs);
    try {
      log.writeSnapshot(id, timestampMs, batches);
      latestSnapshot = new WrittenSnapshot(id, timestampMs, batches.encodedBytes());
      LOG.info("Wrote snapshot {} with {} bytes of records", id, batches.encodedBytes());
    } catch (IOException e) {
      // The log still holds every record, so nothing is lost.
      LOG.error("Cannot write snapshot {}; trying again when the next one is due", id, e);
    } finally {
      isWriting = false;
    }
  }
}
