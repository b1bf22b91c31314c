package io.towline.broker.latency;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.function.Consumer;

/** The recent latency of one broker, over all partitions that this broker leads. Thread-safe. */
final class BrokerLatency {

  /** A broker is slow once it has been overdue for about a third of the recent time. */
  private static final double SLOW_OVERDUE_MS = 900;

  private static final double RECOVERED_OVERDUE_MS = 200;

  /** How many times the typical broker's overdue time a slow one has. */
  private static final double SLOW_RATIO = 4;

  private static final double RECOVERED_RATIO = 2;

  /** How many times the typical broker's mean latency a broker has when it becomes slow. */
  private static final double SLOW_MEAN_RATIO = 5;

  /** The number of samples over which {@link #meanMs} is averaged. */
  private static final int MEAN_SAMPLE_COUNT = 8;

  /** A record waits up to one round trip for the next fetch, and one for its acknowledgement. */
  private static final int ROUND_TRIPS_PER_RECORD = 2;

  /** No distance explains a longer round trip. */
  private static final long MAX_NETWORK_ROUND_TRIP_MS = 400;

  /** After a longer wait, the controller has usually fenced the broker. */
  private static final long MIN_OUTAGE_MS = 8_000;

  /** The recent time in which some record waited for this broker for longer than it should. */
  @GuardedBy("this")
  private final RecentDuration overdue;

  @GuardedBy("this")
  private final MinimumLatency minRoundTrip = new MinimumLatency();

  private final int brokerId;
  private final Consumer<BrokerLatency> trackingListener;
  private final FollowerReturn followerReturn = new FollowerReturn();

  @GuardedBy("this")
  private double meanMs;

  @GuardedBy("this")
  private long countedUntilMs = Long.MIN_VALUE / 2;

  @GuardedBy("this")
  private long lastSampleMs = Long.MIN_VALUE / 2;

  /** When a wait that spanned an outage has last ended. */
  @GuardedBy("this")
  private long returnMs = Long.MIN_VALUE;

  /** Whether the monitor compares this broker with the others at each check. */
  @GuardedBy("this")
  private boolean isTracked;

  private volatile boolean isSlow;
  private volatile long networkRoundTripMs;

  /**
   * {@code trackingListener} runs at the first sample, and at the first after {@link #tryUntrack}.
   */
  BrokerLatency(int brokerId, Consumer<BrokerLatency> trackingListener, long nowMs) {
    this.brokerId = brokerId;
    this.trackingListener = trackingListener;
    overdue = new RecentDuration(nowMs);
  }

  int getBrokerId() {
    return brokerId;
  }

  /** Returns whether no comparison can matter before the next sample, and notes that if so. */
  synchronized boolean tryUntrack(long nowMs) {
    isTracked = isSlow || hasRecentSample(nowMs) || getOverdueMs(nowMs) > RECOVERED_OVERDUE_MS;
    return !isTracked;
  }

  boolean isSlow() {
    return isSlow;
  }

  synchronized void recordRemoval(long nowMs) {
    followerReturn.recordRemoval(lastSampleMs, nowMs);
  }

  FollowerReturn.Phase updateReturnPhase(long nowMs) {
    return followerReturn.updatePhase(
        !hasRecentSample(nowMs), getOverdueMs(nowMs) <= RECOVERED_OVERDUE_MS, nowMs);
  }

  /**
   * Returns whether a wait from {@code startMs} to {@code nowMs} began in an outage, and is no
   * sample. The end of an outage also discards the earlier samples, as if the broker had restarted.
   */
  synchronized boolean checkOutage(long startMs, long waitMs, long nowMs) {
    if (startMs >= returnMs && waitMs >= MIN_OUTAGE_MS) {
      returnMs = nowMs;
      meanMs = 0;
      overdue.clear();
      followerReturn.recordResumption(nowMs);
    }
    return startMs < returnMs;
  }

  /** Adds the time from an append until this broker's acknowledgement. */
  synchronized void addRoundTrip(long durationMs, long nowMs) {
    minRoundTrip.addSample(durationMs, nowMs);
  }

  synchronized boolean hasRoundTrip() {
    return minRoundTrip.hasSample();
  }

  synchronized long getMinRoundTripMs() {
    return minRoundTrip.getMs();
  }

  void setNetworkRoundTripMs(long roundTripMs) {
    networkRoundTripMs = Math.min(roundTripMs, MAX_NETWORK_ROUND_TRIP_MS);
  }

  /** Returns the part of {@code waitMs} that this broker's distance does not explain. */
  long getExcessMs(long waitMs) {
    return Math.max(0, waitMs - ROUND_TRIPS_PER_RECORD * networkRoundTripMs);
  }

  synchronized double getMeanMs() {
    return meanMs;
  }

  synchronized double getOverdueMs(long nowMs) {
    return overdue.getMs(nowMs);
  }

  synchronized boolean hasRecentSample(long nowMs) {
    return (double) (nowMs - lastSampleMs) < RecentDuration.DECAY_MS;
  }

  /** Adds a wait of {@code latencyMs} that has ended at {@code nowMs}. */
  synchronized void addSample(long latencyMs, boolean isOverdue, long nowMs) {
    if (!isTracked) {
      isTracked = true;
      trackingListener.accept(this);
    }
    meanMs += ((double) latencyMs - meanMs) / MEAN_SAMPLE_COUNT;
    // A wait that spans an outage must not hide that outage.
    lastSampleMs = Math.max(lastSampleMs, nowMs - latencyMs);
    if (isOverdue && nowMs > countedUntilMs) {
      // The waits of several partitions overlap, and each instant counts once.
      overdue.addMs(Math.min(latencyMs, nowMs - countedUntilMs), nowMs);
      countedUntilMs = nowMs;
    }
  }

  /**
   * Compares this broker with the typical one, and returns whether {@link #isSlow} has changed.
   *
   * @param isClusterSlow whether the typical broker is slow too, or was until recently
   */
  synchronized boolean updateSlowness(
      double typicalMeanMs, double typicalOverdueMs, boolean isClusterSlow, long nowMs) {
    boolean wasSlow = isSlow;
    if (wasSlow) {
      isSlow =
          getOverdueMs(nowMs) > Math.max(RECOVERED_OVERDUE_MS, RECOVERED_RATIO * typicalOverdueMs);
    } else {
      // Saturated disks differ severalfold from second to second, so none of them is an outlier.
      isSlow =
          !isClusterSlow
              && (double) getExcessMs(Math.round(meanMs)) > SLOW_MEAN_RATIO * typicalMeanMs
              && getOverdueMs(nowMs) > Math.max(SLOW_OVERDUE_MS, SLOW_RATIO * typicalOverdueMs);
    }
    return isSlow != wasSlow;
  }
}
