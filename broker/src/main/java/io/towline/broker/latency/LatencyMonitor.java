package io.towline.broker.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.node.LeadershipLease;
import io.towline.node.TokenBucket;
import io.towline.protocol.extension.BrokerCondition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the followers, and the local disk, that are much slower than the typical follower. Every
 * threshold is relative, so a cluster that is slow everywhere has no outlier. Thread-safe. See
 * journal/decisions/controller/silent-and-slow-brokers.md.
 */
public final class LatencyMonitor {
  /** The period of {@link #checkLatencies}. */
  public static final long CHECK_INTERVAL_MS = 25;

  private static final Logger LOG = LoggerFactory.getLogger(LatencyMonitor.class);

  /** A longer gap between two checks means that this process was paused. */
  private static final long MAX_CHECK_GAP_MS = 125;

  private static final long ROUND_TRIP_UPDATE_INTERVAL_MS = 250;

  private static final int MIN_OVERDUE_LATENCY_MS = 60;

  /** Exceeds the 6 s for which a leader remembers that a broker was slow. */
  static final long RECOVERY_MS = 8_000;

  /** Shorter slowness of the typical follower comes from a burst, or a pause of this broker. */
  private static final long MIN_CLUSTER_SLOWNESS_MS = 1_000;

  /** A wait is overdue at this multiple of the typical follower's mean latency. */
  private static final int OVERDUE_RATIO = 3;

  /** A wait is a stall at this multiple of another replica's. */
  private static final int STALL_RATIO = 4;

  /**
   * It must also be this multiple of the typical mean latency, whose distribution has a long tail.
   */
  private static final int STALL_MEAN_RATIO = 20;

  /**
   * Moving leaderships costs more than an ISR change, so a local stall must last this much longer.
   */
  private static final int LOCAL_STALL_RATIO = 3;

  /** The ISR expansions for followers that return, each of which may also return a leadership. */
  private static final double REJOINS_PER_SECOND = 50;

  private static final double REJOIN_BURST_SECONDS = 0.5;

  private final int localId;

  @GuardedBy("itself")
  private final TokenBucket rejoinTokens;

  private final long minStallMs;
  private final LeadershipLease lease;
  private final IntFunction<@Nullable String> rackFinder;
  private final BrokerLatency localDisk;
  private final CpuContention cpuContention;
  private final Map<Integer, BrokerLatency> followers = new ConcurrentSkipListMap<>();

  /** The followers with recent samples, which are few of a large cluster's. */
  private final List<BrokerLatency> tracked = new ArrayList<>();

  private final Queue<BrokerLatency> newlyTracked = new ConcurrentLinkedQueue<>();

  /** It holds each leader with a waiting probe once, so idle partitions cost nothing. */
  private final Queue<BooleanSupplier> periodicChecks = new ConcurrentLinkedQueue<>();

  private volatile long lastCheckMs;
  private volatile long resumeMs;
  private volatile long overdueLatencyMs = MIN_OVERDUE_LATENCY_MS;
  private volatile long adaptiveStallMs;
  private volatile long localStallMs = Long.MIN_VALUE;
  private volatile boolean areAllDisksSlow;
  private long nextRoundTripUpdateMs = Long.MIN_VALUE;
  private long clusterFastMs;
  private long clusterSlowUntilMs = Long.MIN_VALUE;
  private BrokerCondition condition = BrokerCondition.NORMAL;

  /** Creates a monitor for which no wait below {@code minStallMs} is a stall; 0 disables it. */
  public LatencyMonitor(
      int localId,
      long minStallMs,
      LeadershipLease lease,
      BooleanSupplier contentionCheck,
      IntFunction<@Nullable String> rackFinder,
      long nowMs) {
    rejoinTokens =
        new TokenBucket(REJOINS_PER_SECOND, REJOIN_BURST_SECONDS, MILLISECONDS.toNanos(nowMs));
    this.localId = localId;
    this.minStallMs = minStallMs;
    this.lease = lease;
    this.rackFinder = rackFinder;
    localDisk = new BrokerLatency(localId, _ -> {}, nowMs);
    cpuContention = new CpuContention(contentionCheck, nowMs);
    lastCheckMs = nowMs;
    clusterFastMs = nowMs;
    resumeMs = nowMs;
  }

  public boolean isEnabled() {
    return minStallMs > 0;
  }

  /** Creates the probe of one replica on {@code brokerId}, which may be this broker. */
  public LatencyProbe createProbe(int brokerId) {
    return new LatencyProbe(
        this,
        brokerId == localId
            ? localDisk
            : followers.computeIfAbsent(
                brokerId, _ -> new BrokerLatency(brokerId, newlyTracked::add, lastCheckMs)));
  }

  /** Runs {@code check} at each interval, until it returns false. */
  public void addCheck(BooleanSupplier check) {
    periodicChecks.add(check);
  }

  /** Updates the thresholds and runs the periodicChecks. One thread calls it. */
  public void checkLatencies(long nowMs) {
    if (nowMs - lastCheckMs > MAX_CHECK_GAP_MS) {
      resumeMs = nowMs;
    }
    cpuContention.addSample(nowMs - lastCheckMs - CHECK_INTERVAL_MS, nowMs);
    lastCheckMs = nowMs;
    if (nowMs >= nextRoundTripUpdateMs) {
      nextRoundTripUpdateMs = nowMs + ROUND_TRIP_UPDATE_INTERVAL_MS;
      updateNetworkRoundTrips(nowMs);
    }
    compareBrokers(nowMs);
    for (int count = periodicChecks.size(); count > 0; count--) {
      BooleanSupplier check = periodicChecks.remove();
      if (check.getAsBoolean()) {
        periodicChecks.add(check);
      }
    }
    BrokerCondition next = computeCondition(nowMs);
    if (next != condition) {
      LOG.info("The condition of this broker changes from {} to {}", condition, next);
      condition = next;
      lease.setCondition(next);
    }
  }

  /** Returns the time since {@code startMs}, or since this process resumed from a later pause. */
  long getObservedMs(long startMs, long nowMs) {
    return nowMs - lastCheckMs > MAX_CHECK_GAP_MS
        ? 0
        : Math.max(0, nowMs - Math.max(startMs, resumeMs));
  }

  long getMinStallMs() {
    return minStallMs;
  }

  boolean isOverdue(long latencyMs) {
    return latencyMs > overdueLatencyMs;
  }

  boolean isStalled(long waitMs, long fastestLatencyMs) {
    // A saturated disk stalls for seconds whenever it has more to write than the others.
    return isEnabled()
        && !areAllDisksSlow
        && waitMs > Math.max(minStallMs, adaptiveStallMs)
        && waitMs / STALL_RATIO > fastestLatencyMs;
  }

  /** Returns whether a returning follower may join one more ISR, and counts that if so. */
  boolean tryAcquireRejoin(long nowMs) {
    long nowNanos = MILLISECONDS.toNanos(nowMs);
    synchronized (rejoinTokens) {
      boolean isAcquired = rejoinTokens.getDelayMs(nowNanos) == 0;
      if (isAcquired) {
        rejoinTokens.takeTokens(1, nowNanos);
      }
      return isAcquired;
    }
  }

  /** Returns whether this leader has producers, which a returning follower could delay. */
  boolean hasTraffic(long nowMs) {
    return isEnabled() && localDisk.hasRecentSample(nowMs);
  }

  void checkLocalWait(long waitMs, long fastestLatencyMs, long nowMs) {
    if (isStalled(waitMs / LOCAL_STALL_RATIO, fastestLatencyMs)) {
      localStallMs = nowMs;
    }
  }

  private BrokerCondition computeCondition(long nowMs) {
    if (localStallMs >= nowMs) {
      return BrokerCondition.SLOW_DISK;
    }
    if (cpuContention.isCpuBound(nowMs)) {
      return BrokerCondition.CPU_BOUND;
    }
    return localDisk.isSlow() ? BrokerCondition.SLOW_DISK : BrokerCondition.NORMAL;
  }

  /**
   * Estimates the distance of each follower: the shortest round trip of any follower in its rack,
   * and 0 in this broker's rack. One without a rack has only its own history.
   */
  private void updateNetworkRoundTrips(long nowMs) {
    var rackRoundTripsMs = new HashMap<String, Long>();
    String localRack = rackFinder.apply(localId);
    if (localRack != null) {
      rackRoundTripsMs.put(localRack, 0L);
    }
    followers.forEach((brokerId, follower) -> {
      String rack = rackFinder.apply(brokerId);
      if (rack != null && follower.hasRoundTrip() && follower.hasRecentSample(nowMs)) {
        rackRoundTripsMs.merge(rack, follower.getMinRoundTripMs(), Math::min);
      }
    });
    followers.forEach((brokerId, follower) -> {
      long rackMs = rackRoundTripsMs.getOrDefault(rackFinder.apply(brokerId), Long.MAX_VALUE);
      follower.setNetworkRoundTripMs(Math.min(rackMs, follower.getMinRoundTripMs()));
    });
  }

  private void compareBrokers(long nowMs) {
    while (!newlyTracked.isEmpty()) {
      tracked.add(newlyTracked.remove());
    }
    List<BrokerLatency> active =
        tracked.stream().filter(follower -> follower.hasRecentSample(nowMs)).toList();
    double meanMs = getTypicalValue(active.stream().mapToDouble(BrokerLatency::getMeanMs));
    double overdueMs =
        getTypicalValue(active.stream().mapToDouble(follower -> follower.getOverdueMs(nowMs)));
    overdueLatencyMs = Math.max(MIN_OVERDUE_LATENCY_MS, (long) (OVERDUE_RATIO * meanMs));
    adaptiveStallMs = (long) Math.max(STALL_MEAN_RATIO * meanMs, STALL_RATIO * overdueMs);
    boolean isClusterSlow = updateClusterSlowness(meanMs, nowMs);
    areAllDisksSlow =
        isClusterSlow && (areAllDisksSlow || localDisk.getMeanMs() > MIN_OVERDUE_LATENCY_MS);
    localDisk.updateSlowness(meanMs, overdueMs, isClusterSlow, nowMs);
    for (BrokerLatency follower : tracked) {
      if (follower.updateSlowness(meanMs, overdueMs, isClusterSlow, nowMs)) {
        LOG.info(
            "Follower {} is {}: it syncs a record in {} ms, and the typical follower in {} ms",
            follower.getBrokerId(),
            follower.isSlow() ? "slow" : "no longer slow",
            Math.round(follower.getMeanMs()),
            Math.round(meanMs));
      }
    }
    tracked.removeIf(follower -> follower.tryUntrack(nowMs));
  }

  /** Returns whether the typical follower is slow, or others may still be recovering with it. */
  private boolean updateClusterSlowness(double typicalMeanMs, long nowMs) {
    if (typicalMeanMs <= MIN_OVERDUE_LATENCY_MS) {
      clusterFastMs = nowMs;
      return nowMs < clusterSlowUntilMs;
    }
    if (nowMs - clusterFastMs > MIN_CLUSTER_SLOWNESS_MS) {
      clusterSlowUntilMs = nowMs + RECOVERY_MS;
    }
    return true;
  }

  /** Returns the lower tercile. The median would fail when one of two other racks is slow. */
  private static double getTypicalValue(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 3];
  }
}
