package io.towline.controller.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.raft.ReplicatedLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link AdmissionWindow}s of one leader epoch, and the brokers' offsets that move them. A bulk
 * write passes two stages, delivery and application, each with its own window so that they overlap.
 * See journal/decisions/delivery/busy-link.md.
 */
final class AdmissionControl {
  /** About 1,000 reassignments. Smaller batches compress worse and cost more replies. */
  static final long MIN_WINDOW_BYTES = 128 << 10;

  /** The slowest 10% of the brokers do not delay writes. With 50, half could lag without bound. */
  private static final int IGNORED_PERCENT = 10;

  /** Producers wait for some small changes, so this many brokers, up to half, cannot slow them. */
  private static final int MIN_IGNORED_BROKER_COUNT = 5;

  /** An election has a quarter of a reassignment's bytes, and costs a broker about as much. */
  private static final int MIN_BULK_RECORD_BYTES = 132;

  /** A stock broker needs at least this long for a bulk batch, and a Towline broker a third. */
  private static final int MIN_SLOW_APPLY_DELAY_MS = 100;

  private static final int MEDIAN_PERCENT = 50;

  /** With a second batch waiting, the faster brokers stay busy while the others apply the first. */
  private static final long MIN_UNAPPLIED_BYTES = 2 * MIN_WINDOW_BYTES;

  /**
   * The bulk records that brokers may lack whatever their delay is. It grows with the cluster,
   * because a broker's cost is that of its own replicas, until the replay of all records dominates.
   */
  private record Allowance(int recordsPerBroker, int maxRecordCount) {
    static final Allowance STOCK = new Allowance(20, Integer.MAX_VALUE);

    /** Its replay takes 15 to 55 ms, and it leaves half of a mass failover's backlog free. */
    static final Allowance TOWLINE = new Allowance(20, 10_000);

    long computeBytes(int brokerCount) {
      long recordCount = Math.min((long) recordsPerBroker * brokerCount, maxRecordCount);
      return Math.max(MIN_UNAPPLIED_BYTES, recordCount * MIN_BULK_RECORD_BYTES);
    }
  }

  /** Towline brokers get this fraction of the stock brokers' delay. */
  private static final int TOWLINE_BACKLOG_DIVISOR = 10;

  /**
   * A round of replies takes up to this part of the slow stock brokers' delay, which includes it.
   */
  private static final int DELAY_TO_ROUND_RATIO = 3;

  /** Below the 500 ms for which a fetch waits, so that no reply is sent without its records. */
  private static final int MAX_ROUND_MS = 300;

  /**
   * How far a zone's records may put the brokers behind, which a later failover must wait for. See
   * journal/decisions/controller/zone-return.md.
   */
  private static final int MASS_BACKLOG_MS = 500;

  /** The records that the median broker may lack whatever its delay is. */
  private static final int MASS_FAILOVER_BACKLOG = 20_000;

  /** The same for the slow Towline brokers. It admits a second step. */
  private static final int MASS_SHRINK_BACKLOG = 5_000;

  /** Reading this many observers' offsets takes up to 40 microseconds of the controller thread. */
  private static final int OBSERVERS_PER_CACHE_MS = 250;

  private final ReplicatedLog log;
  private final WritePipeline pipeline;
  private final CommitHistory commits;
  private final AdmissionWindow unfetchedSmall;
  private final AdmissionWindow unfetchedBulk;
  private final ApplyDelays stockDelays = new ApplyDelays();
  private final ApplyDelays towlineDelays = new ApplyDelays();

  /** A stock broker's backlog lasts seconds, so none is ignored. */
  private final AdmissionWindow unappliedByStock;

  /** See journal/decisions/controller/slow-broker-pacing.md for why this is not the median. */
  private final AdmissionWindow unappliedByTowline;

  private final List<AdmissionWindow> applyWindows;
  private long updateMs = Long.MIN_VALUE;
  private int replyIntervalMicros;

  /** Read from the log only if a window has writes. */
  private long @Nullable [] observerOffsets;

  private long observerOffsetsExpiryMs;

  AdmissionControl(Config config, ReplicatedLog log, WritePipeline pipeline) {
    this.log = log;
    this.pipeline = pipeline;
    commits = new CommitHistory(pipeline.getPendingEndOffset());
    int maxBacklogMs = config.get(EngineSettings.MAX_BACKLOG_MS);
    unfetchedSmall =
        new AdmissionWindow(
            MIN_WINDOW_BYTES,
            maxBacklogMs,
            _ -> {
              int ignoredPercent =
                  100 * MIN_IGNORED_BROKER_COUNT / Math.max(1, pipeline.getBrokerCount());
              return getFetchOffset(Math.clamp(ignoredPercent, IGNORED_PERCENT, MEDIAN_PERCENT));
            });
    unfetchedBulk =
        new AdmissionWindow(
            MIN_WINDOW_BYTES,
            config.get(EngineSettings.BULK_DELAY_MS),
            _ -> getFetchOffset(IGNORED_PERCENT));
    unappliedByStock = createApplyWindow(stockDelays, 0, maxBacklogMs);
    unappliedByTowline =
        createApplyWindow(towlineDelays, IGNORED_PERCENT, maxBacklogMs / TOWLINE_BACKLOG_DIVISOR);
    applyWindows = List.of(unappliedByStock, unappliedByTowline);
  }

  private AdmissionWindow createApplyWindow(
      ApplyDelays delays, int ignoredPercent, long maxBacklogMs) {
    return new AdmissionWindow(
        MIN_UNAPPLIED_BYTES,
        maxBacklogMs,
        nowMs ->
            Math.min(
                estimateAppliedOffset(delays, ignoredPercent, nowMs),
                getFetchOffset(IGNORED_PERCENT)));
  }

  private long estimateAppliedOffset(ApplyDelays delays, int ignoredPercent, long nowMs) {
    return commits.findOffset(nowMs - delays.getDelayMs(nowMs, ignoredPercent));
  }

  void recordCommit(long nowMs, long endOffset) {
    updateMs = Long.MIN_VALUE;
    commits.recordCommit(nowMs, endOffset);
  }

  /** Notes that an unfenced broker has applied the records below {@code appliedEndOffset}. */
  void recordHeartbeat(long nowMs, int brokerId, long appliedEndOffset) {
    // A broker that is further behind than the history is catching up, and gets a delay of 0.
    (pipeline.isTowlineBroker(brokerId) ? towlineDelays : stockDelays)
        .recordDelay(nowMs, brokerId, commits.findAgeMs(nowMs, appliedEndOffset));
  }

  /** Moves the windows to the brokers' offsets, once a millisecond and after each commit. */
  void updateWindows(long nowMs) {
    if (nowMs > updateMs) {
      updateMs = nowMs;
      if (nowMs >= observerOffsetsExpiryMs) {
        observerOffsets = null;
      }
      unfetchedBulk.releaseWrites(nowMs);
      updateAllowances();
      applyWindows.forEach(window -> window.releaseWrites(nowMs));
      if (!unfetchedSmall.hasCapacity()) {
        unfetchedSmall.releaseWrites(nowMs);
      }
      setReplyInterval(computeReplyIntervalMicros(nowMs));
    }
  }

  private void updateAllowances() {
    int brokerCount = pipeline.getBrokerCount();
    unappliedByStock.setMinBytes(Allowance.STOCK.computeBytes(brokerCount));
    unappliedByTowline.setMinBytes(Allowance.TOWLINE.computeBytes(brokerCount));
  }

  /** Removes the limit on the reply rate at the end of the epoch. */
  void close() {
    setReplyInterval(0);
  }

  /**
   * Each reply costs the leader packets and a stock broker a new image, whatever its size. So while
   * stock brokers lag behind bulk writes they get fewer replies, in rounds of up to 1 ms for each.
   */
  private int computeReplyIntervalMicros(long nowMs) {
    if (unappliedByStock.getOutstandingBytes() < MIN_WINDOW_BYTES) {
      return 0;
    }
    long roundMs =
        Math.min(
            stockDelays.getDelayMs(nowMs, 0) / DELAY_TO_ROUND_RATIO,
            Math.min(MAX_ROUND_MS, stockDelays.getBrokerCount()));
    return (int) (MILLISECONDS.toMicros(roundMs) / Math.max(1, pipeline.getBrokerCount()));
  }

  private void setReplyInterval(int intervalMicros) {
    if (intervalMicros != replyIntervalMicros) {
      replyIntervalMicros = intervalMicros;
      log.setObserverReplyInterval(intervalMicros);
      // A second batch keeps the link busy during a longer round.
      unfetchedBulk.setMinBytes(intervalMicros > 0 ? 2 * MIN_WINDOW_BYTES : MIN_WINDOW_BYTES);
    }
  }

  boolean canAdmitSmallChange() {
    return unfetchedSmall.hasCapacity();
  }

  boolean canAdmitBulkBatch() {
    // Bytes that are still being delivered are no backlog of the brokers.
    return unfetchedBulk.hasCapacity() && canApply(unfetchedBulk.getOutstandingBytes());
  }

  boolean canAdmitCompletions() {
    return canApply(0);
  }

  private boolean canApply(long exemptBytes) {
    return applyWindows.stream().allMatch(window -> window.hasCapacity(exemptBytes));
  }

  boolean hasSlowBrokers(long nowMs) {
    return stockDelays.getDelayMs(nowMs, 0) >= MIN_SLOW_APPLY_DELAY_MS
        || towlineDelays.getDelayMs(nowMs, IGNORED_PERCENT) >= MIN_SLOW_APPLY_DELAY_MS
        || unfetchedBulk.getLastRoundTripMs() >= MIN_SLOW_APPLY_DELAY_MS;
  }

  /** The median is a live broker even if a zone has just stopped fetching. */
  boolean canAdmitMassFailover(long nowMs) {
    return pipeline.getPendingEndOffset() - getFetchOffset(MEDIAN_PERCENT) < MASS_FAILOVER_BACKLOG
        && isMassBacklogShort(MEDIAN_PERCENT, MASS_FAILOVER_BACKLOG, nowMs);
  }

  /** A Towline leader removes a stalled follower itself, so no producer waits for these records. */
  boolean canAdmitMassShrink(long nowMs) {
    return isMassBacklogShort(IGNORED_PERCENT, MASS_SHRINK_BACKLOG, nowMs)
        && canAdmitMassFailover(nowMs);
  }

  /**
   * Returns whether the Towline brokers, without the slowest {@code ignoredPercent}, lack fewer
   * records than {@code minRecordCount}, or than they have applied in {@link #MASS_BACKLOG_MS}. A
   * fixed count would limit the rate by their delay, even if that is no backlog.
   */
  private boolean isMassBacklogShort(int ignoredPercent, long minRecordCount, long nowMs) {
    long appliedMs = nowMs - towlineDelays.getDelayMs(nowMs, ignoredPercent);
    long appliedOffset = commits.findOffset(appliedMs);
    long recentRecordCount = appliedOffset - commits.findOffset(appliedMs - MASS_BACKLOG_MS);
    return pipeline.getPendingEndOffset() - appliedOffset
        < Math.max(minRecordCount, recentRecordCount);
  }

  boolean hasUnfetchedBulkBatch() {
    return unfetchedBulk.getOutstandingBytes() > 0;
  }

  /** Behind relays, the leader sees only that a batch was applied, and not that it was fetched. */
  boolean hasUnappliedBulkBatch() {
    return unappliedByTowline.getOutstandingBytes() > 0;
  }

  void addSmallChange(long nowMs, long endOffset, long sizeBytes) {
    unfetchedSmall.addWrite(nowMs, endOffset, sizeBytes);
  }

  void addBulkBatch(long nowMs, long startOffset, long endOffset, long writtenBytes) {
    unfetchedBulk.addWrite(
        nowMs, endOffset, computeCostBytes(endOffset - startOffset, writtenBytes));
    addCompletions(nowMs, startOffset, endOffset, writtenBytes);
  }

  /** Counts completions outside a bulk batch. */
  void addCompletions(long nowMs, long startOffset, long endOffset, long writtenBytes) {
    long sizeBytes = computeCostBytes(endOffset - startOffset, writtenBytes);
    applyWindows.forEach(window -> window.addWrite(nowMs, endOffset, sizeBytes));
  }

  private static long computeCostBytes(long recordCount, long writtenBytes) {
    return Math.max(writtenBytes, recordCount * MIN_BULK_RECORD_BYTES);
  }

  /**
   * Returns the offset of the brokers that fetch from the leader, without the slowest {@code
   * ignoredPercent}. If relays serve all but a few brokers, those few do not count.
   */
  private long getFetchOffset(int ignoredPercent) {
    if (observerOffsets == null) {
      observerOffsets = log.getObserverOffsets();
      observerOffsetsExpiryMs = updateMs + observerOffsets.length / OBSERVERS_PER_CACHE_MS;
    }
    int count = observerOffsets.length;
    return count <= pipeline.getBrokerCount() * IGNORED_PERCENT / 100
        ? commits.getCommittedOffset()
        : Math.min(commits.getCommittedOffset(), observerOffsets[count * ignoredPercent / 100]);
  }
}
