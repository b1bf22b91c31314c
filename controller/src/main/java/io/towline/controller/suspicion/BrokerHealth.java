package io.towline.controller.suspicion;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.BrokerCondition;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The evidence about one broker process, and its suspicion. Only the controller thread uses it. */
final class BrokerHealth {
  /** A leader adds a follower back within this time if it had only paused. */
  private static final long MIN_REMOVAL_AGE_MS = 1_000;

  /** Replaces {@link #MIN_REMOVAL_AGE_MS} after a burst of replica changes. */
  private static final long MIN_REMOVAL_AGE_AFTER_BURST_MS = 15_000;

  private static final long MAX_REMOVAL_AGE_MS = 20_000;

  /**
   * Leaders repeat a refused proposal well within this time for each suspect. All suspects share a
   * leader's limited number of pending proposals.
   */
  private static final long MAX_PROPOSAL_AGE_MS = 3_000;

  private static final long MIN_READMISSION_DELAY_MS = 4_000;
  private static final long MAX_READMISSION_DELAY_MS = 64_000;

  /** After this long without a suspicion, the readmission delay starts at its minimum again. */
  private static final long DELAY_RESET_MS = 300_000;

  /** A broker that still joins ISRs is copying its backlog, and would be a slow leader. */
  private static final long SETTLING_AFTER_ADDITION_MS = 500;

  /** Bounds the time from one removal of a slow follower to the next. */
  private static final long SETTLING_AFTER_REMOVAL_MS = 3_000;

  private static final long MIN_SCAN_INTERVAL_MS = 250;

  /** Limits the scans of a suspect, which recur for as long as other ISR members change. */
  private static final int REPLICAS_PER_MS = 2;

  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  final int brokerId;
  final long brokerEpoch;
  final @Nullable String rack;

  /** When each leader removed this broker from an ISR, unless it has proposed to add it since. */
  private final Int2LongLinkedOpenHashMap removalTimesMs = new Int2LongLinkedOpenHashMap(0);

  /** When each leader last proposed to add this suspect to an ISR. */
  private final Int2LongLinkedOpenHashMap proposalTimesMs = new Int2LongLinkedOpenHashMap(0);

  long heartbeatMs;

  /** {@link #heartbeatMs} by {@link ControllerHealth#getRunningMs}. */
  long heartbeatRunningMs;

  long leaseEndMs;

  /** The last heartbeat that {@link LateHeartbeats} has counted, and the longest recent gap. */
  long lateHeartbeatMs = NEVER_MS;

  long longestGapMs;

  /** Whether the broker may hold a long lease from a controller that suspects no one. */
  boolean mayHoldLongLease;

  /** Whether its last heartbeat asked not to be suspected, or null before the first one. */
  @Nullable Boolean isExempt;

  /** Whether the broker has been fenced or has restarted since its last heartbeat. */
  boolean isFenced;

  BrokerCondition condition = BrokerCondition.NORMAL;

  /** A lease requires this applied offset, before which the broker may have lost leaderships. */
  long minLeaseOffset;

  /** The last offset that a heartbeat has reported as applied. */
  long appliedOffset = -1;

  /** The state for which {@link SuspectExclusion} has scheduled its changes. */
  Responsiveness sweptState = Responsiveness.NORMAL;

  /** Whether a partition of this broker has changed since {@link #scanPartitions}. */
  boolean hasChangedPartitions = true;

  long scanMs = NEVER_MS;

  /** No leadership returns before this, because its ISR memberships are still changing. */
  private long settledMs = NEVER_MS;

  /** The leaders of the partitions whose ISR this broker could be in but was not, at the scan. */
  private IntSet excludingLeaderIds = IntSets.emptySet();

  private @Nullable Suspicion suspicion;
  private long suspectScanIntervalMs = MIN_SCAN_INTERVAL_MS;
  private long reportMs = NEVER_MS;
  private long readmissionDelayMs;

  BrokerHealth(Broker broker) {
    brokerId = broker.id();
    brokerEpoch = broker.epoch();
    rack = broker.rack();
  }

  /** Returns false for a null {@code rackName}. */
  boolean isInRack(@Nullable String rackName) {
    return rackName != null && rackName.equals(rack);
  }

  /** Returns whether a check may have to act on anything but the time of the last heartbeat. */
  boolean hasEvidence(long nowMs) {
    return suspicion != null
        || sweptState != Responsiveness.NORMAL
        || condition != BrokerCondition.NORMAL
        || getRecentGapMs(nowMs) > 0
        || !removalTimesMs.isEmpty();
  }

  /** Returns {@link #longestGapMs} if the last late heartbeat is recent, or else 0. */
  long getRecentGapMs(long nowMs) {
    return nowMs - lateHeartbeatMs < ClusterOverload.RECOVERY_MS ? longestGapMs : 0;
  }

  @Nullable Suspicion findSuspicion() {
    return suspicion;
  }

  Responsiveness getResponsiveness() {
    return suspicion == null ? Responsiveness.NORMAL : suspicion.responsiveness();
  }

  long getReadmissionDelayMs() {
    return readmissionDelayMs;
  }

  /** Discards the removals and proposals that have exceeded their maximum age. */
  void expireReports(int suspectCount, long nowMs) {
    removeEntriesBefore(removalTimesMs, nowMs - MAX_REMOVAL_AGE_MS);
    long maxProposalAgeMs =
        Math.clamp(
            MAX_PROPOSAL_AGE_MS * suspectCount, MAX_PROPOSAL_AGE_MS, MAX_READMISSION_DELAY_MS);
    removeEntriesBefore(proposalTimesMs, nowMs - maxProposalAgeMs);
  }

  private static void removeEntriesBefore(Int2LongLinkedOpenHashMap ascendingTimesMs, long minMs) {
    while (!ascendingTimesMs.isEmpty()
        && ascendingTimesMs.get(ascendingTimesMs.firstIntKey()) < minMs) {
      ascendingTimesMs.removeFirstLong();
    }
  }

  void recordRemoval(int leaderId, long nowMs) {
    removalTimesMs.putIfAbsent(leaderId, nowMs);
    settledMs = nowMs + SETTLING_AFTER_REMOVAL_MS;
  }

  void recordRejoin(long nowMs) {
    settledMs = Math.max(settledMs, nowMs + SETTLING_AFTER_ADDITION_MS);
  }

  boolean isSettled(long nowMs) {
    return nowMs >= settledMs;
  }

  void recordProposedAddition(int leaderId, long nowMs) {
    removalTimesMs.remove(leaderId);
    if (suspicion != null) {
      proposalTimesMs.putAndMoveToLast(leaderId, nowMs);
    }
  }

  /**
   * Returns whether the broker itself, or at least {@code minRemovalCount} leaders, find it slow.
   */
  boolean hasSlownessReport(int minRemovalCount) {
    return condition == BrokerCondition.SLOW_DISK || removalTimesMs.size() >= minRemovalCount;
  }

  /** Returns the leaders whose removal is old enough for them to have proposed the broker again. */
  List<Integer> listExcludingLeaders(boolean isAfterBurst, long nowMs) {
    long minAgeMs = isAfterBurst ? MIN_REMOVAL_AGE_AFTER_BURST_MS : MIN_REMOVAL_AGE_MS;
    return removalTimesMs
        .keySet()
        .intStream()
        .filter(leaderId -> nowMs - removalTimesMs.get(leaderId) >= minAgeMs)
        .sorted()
        .boxed()
        .toList();
  }

  /** Returns whether a decision about this broker may depend on {@link #scanPartitions}. */
  boolean needsScan(int minRemovalCount, long nowMs) {
    return hasChangedPartitions
        && nowMs - scanMs >= (suspicion == null ? MIN_SCAN_INTERVAL_MS : suspectScanIntervalMs)
        && (suspicion == null ? removalTimesMs.size() >= minRemovalCount : hasPassedDelay(nowMs));
  }

  /** Returns whether the last scan is recent enough for a decision. */
  boolean isScanned(long nowMs) {
    return !hasChangedPartitions || nowMs - scanMs < MIN_REMOVAL_AGE_MS;
  }

  /** Also discards the removals whose leader cannot revert them, since the partition has moved. */
  void scanPartitions(MetadataView image, long nowMs) {
    excludingLeaderIds = listLeadersWithoutBroker(image);
    removalTimesMs.keySet().retainAll(excludingLeaderIds);
    hasChangedPartitions = false;
    scanMs = nowMs;
    suspectScanIntervalMs =
        Math.max(MIN_SCAN_INTERVAL_MS, image.countPartitionsOfBroker(brokerId) / REPLICAS_PER_MS);
  }

  /** Starts or continues a suspicion. The readmission delay counts from the last call. */
  void setSuspicion(Suspicion next, long nowMs) {
    if (suspicion == null) {
      readmissionDelayMs =
          nowMs - reportMs > DELAY_RESET_MS
              ? MIN_READMISSION_DELAY_MS
              : Math.min(2 * readmissionDelayMs, MAX_READMISSION_DELAY_MS);
    }
    suspicion = next;
    reportMs = nowMs;
    if (next.responsiveness() == Responsiveness.UNRESPONSIVE) {
      proposalTimesMs.clear();
    }
  }

  /** Ends the suspicion if its delay has passed and the leaders agree. Returns whether it did. */
  boolean tryReadmit(long nowMs) {
    if (!hasPassedDelay(nowMs) || !isScanned(nowMs) || !isProposedByMostLeaders()) {
      return false;
    }
    endSuspicion();
    return true;
  }

  /**
   * Notes a fence, which ends a first suspicion for silence: the broker returns like a restarted
   * one. A broker that fails repeatedly still waits for its readmission.
   */
  void recordFence() {
    isFenced = true;
    if (getResponsiveness() == Responsiveness.UNRESPONSIVE
        && readmissionDelayMs == MIN_READMISSION_DELAY_MS) {
      endSuspicion();
    }
  }

  void endSuspicion() {
    suspicion = null;
    removalTimesMs.clear();
    proposalTimesMs.clear();
  }

  private boolean hasPassedDelay(long nowMs) {
    return nowMs - reportMs >= readmissionDelayMs;
  }

  /** A leader proposes a follower only once it has caught up and is no longer slow. */
  private boolean isProposedByMostLeaders() {
    return 4 * excludingLeaderIds.intStream().filter(proposalTimesMs::containsKey).count()
        >= 3L * excludingLeaderIds.size();
  }

  private IntSet listLeadersWithoutBroker(MetadataView image) {
    var leaderIds = new IntOpenHashSet();
    for (PartitionEntry entry : image.getPartitionsOfBroker(brokerId)) {
      Partition partition = entry.partition();
      // A replica that a reassignment adds may be throttled for hours.
      if (partition.hasLeader()
          && !partition.isInIsr(brokerId)
          && !BrokerIds.contains(partition.addingReplicas(), brokerId)
          && isOnline(image, partition)) {
        leaderIds.add(partition.leader());
      }
    }
    return leaderIds;
  }

  private boolean isOnline(MetadataView image, Partition partition) {
    var broker = image.getBroker(brokerId);
    return broker != null && broker.isDirectoryOnline(partition.getDirectory(brokerId));
  }
}
