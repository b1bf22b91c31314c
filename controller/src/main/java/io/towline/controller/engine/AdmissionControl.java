package io.towline.controller.engine;

import io.towline.config.Config;
import io.towline.raft.ReplicatedLog;

/** The {@link AdmissionWindow}s of one leader epoch, and the brokers' offsets that move them. */
final class AdmissionControl {
  /** About 1,000 reassignments. Smaller batches compress worse and cost more replies. */
  static final long MIN_WINDOW_BYTES = 128 << 10;

  /** The slowest 10% of the brokers do not delay writes. With 50, half could lag without bound. */
  private static final int BULK_PERCENTILE = 90;

  /** Producers wait for some small changes, so this many brokers, up to half, cannot slow them. */
  private static final int MIN_IGNORED_BROKER_COUNT = 5;

  /** An election has a quarter of a reassignment's bytes, and costs a broker about as much. */
  private static final int MIN_BULK_RECORD_BYTES = 132;

  /** A stock broker needs at least this long for a bulk batch, and a Towline broker a third. */
  private static final int MIN_SLOW_APPLY_DELAY_MS = 100;

  private final ApplyDelays applyDelays;
  private final AdmissionWindow unfetchedSmall;
  private final AdmissionWindow unfetchedBulk;
  private final AdmissionWindow unappliedBulk;
  private long committedOffset;

  private long updateMs = Long.MIN_VALUE;

  AdmissionControl(Config config, ReplicatedLog log, WritePipeline pipeline) {
    committedOffset = pipeline.getPendingEndOffset();
    applyDelays = new ApplyDelays(committedOffset);
    int maxBacklogMs = config.get(EngineSettings.MAX_BACKLOG_MS);
    unfetchedSmall =
        new AdmissionWindow(
            MIN_WINDOW_BYTES,
            maxBacklogMs,
            _ -> {
              int ignoredPercent =
                  100 * MIN_IGNORED_BROKER_COUNT / Math.max(1, pipeline.getBrokerCount());
              return getFetchedOffset(log, Math.clamp(100L - ignoredPercent, 50, BULK_PERCENTILE));
            });
    unfetchedBulk =
        new AdmissionWindow(
            MIN_WINDOW_BYTES,
            config.get(EngineSettings.BULK_DELAY_MS),
            _ -> getFetchedOffset(log, BULK_PERCENTILE));
    // With a second batch waiting, the faster brokers stay busy while the slowest applies the
    // first.
    unappliedBulk =
        new AdmissionWindow(
            2 * MIN_WINDOW_BYTES,
            maxBacklogMs,
            nowMs ->
                Math.min(
                    applyDelays.getAppliedOffset(nowMs), getFetchedOffset(log, BULK_PERCENTILE)));
  }

  void recordCommit(long nowMs, long endOffset) {
    committedOffset = endOffset;
    updateMs = Long.MIN_VALUE;

    applyDelays.recordCommit(nowMs, endOffset);
  }

  void recordHeartbeat(long nowMs, int brokerId, long appliedEndOffset) {
    applyDelays.recordHeartbeat(nowMs, brokerId, appliedEndOffset);
  }

  /** Reads the brokers' offsets. That inspects every broker, so it happens once a millisecond. */
  void updateWindows(long nowMs) {
    if (nowMs > updateMs) {
      updateMs = nowMs;
      unfetchedBulk.releaseWrites(nowMs);
      unappliedBulk.releaseWrites(nowMs);
      if (!unfetchedSmall.hasCapacity()) {
        unfetchedSmall.releaseWrites(nowMs);
      }
    }
  }

  boolean canAdmitSmallChange() {
    return unfetchedSmall.hasCapacity();
  }

  boolean canAdmitBulkBatch() {
    return unfetchedBulk.hasCapacity() && unappliedBulk.hasCapacity();
  }

  boolean canAdmitCompletions() {
    return unappliedBulk.hasCapacity();
  }

  boolean hasSlowBrokers(long nowMs) {
    return applyDelays.getDelayMs(nowMs) >= MIN_SLOW_APPLY_DELAY_MS;
  }

  boolean hasUnfetchedBulkBatch() {
    return !unfetchedBulk.isEmpty();
  }

  void addSmallChange(long nowMs, long endOffset, long sizeBytes) {
    unfetchedSmall.addWrite(nowMs, endOffset, sizeBytes);
  }

  void addBulkBatch(long nowMs, long startOffset, long endOffset, long writtenBytes) {
    long sizeBytes = computeCostBytes(endOffset - startOffset, writtenBytes);
    unfetchedBulk.addWrite(nowMs, endOffset, sizeBytes);
    unappliedBulk.addWrite(nowMs, endOffset, sizeBytes);
  }

  /** Counts completions outside a bulk batch. */
  void addCompletions(long nowMs, long startOffset, long endOffset, long writtenBytes) {
    if (endOffset > startOffset) {
      unfetchedBulk.addRoundTripSample(nowMs, endOffset);
    }
    unappliedBulk.addWrite(
        nowMs, endOffset, computeCostBytes(endOffset - startOffset, writtenBytes));
  }

  private static long computeCostBytes(long recordCount, long writtenBytes) {
    return Math.max(writtenBytes, recordCount * MIN_BULK_RECORD_BYTES);
  }

  private long getFetchedOffset(ReplicatedLog log, int percentile) {
    return Math.min(committedOffset, log.getObserverOffset(percentile));
  }
}
