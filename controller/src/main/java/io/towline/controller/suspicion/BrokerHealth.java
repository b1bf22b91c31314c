package io.towline.controller.suspicion;

import io.towline.controller.partition.SuspectPartitions.MovedLeadership;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.BrokerCondition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The evidence about one broker process, and its suspicion. Only the controller thread uses it. */
final class BrokerHealth {
  /** A leader adds a follower back within this time if it had only paused. */
  private static final long MIN_REMOVAL_AGE_MS = 1_000;

  /** Replaces {@link #MIN_REMOVAL_AGE_MS} after a burst of replica changes. */
  private static final long MIN_REMOVAL_AGE_AFTER_BURST_MS = 15_000;

  private static final long MAX_REMOVAL_AGE_MS = 20_000;

  /** Leaders repeat a refused proposal well within this time. */
  private static final long MAX_PROPOSAL_AGE_MS = 3_000;

  private static final long MIN_READMISSION_DELAY_MS = 4_000;
  private static final long MAX_READMISSION_DELAY_MS = 64_000;

  /** After this long without a suspicion, the readmission delay starts at its minimum again. */
  private static final long DELAY_RESET_MS = 300_000;

  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  final int brokerId;
  final long brokerEpoch;
  final Set<MovedLeadership> movedLeaderships;

  /** When each leader removed this broker from an ISR, unless it has proposed to add it since. */
  private final Map<Integer, Long> removalTimesMs = new TreeMap<>();

  /** When each leader last proposed to add this suspect to an ISR. */
  private final Map<Integer, Long> proposalTimesMs = new TreeMap<>();

  long heartbeatMs;
  long leaseEndMs;

  /** Whether the broker may hold a long lease from a controller that suspects no one. */
  boolean mayHoldLongLease;

  /** Whether its last heartbeat asked not to be suspected, or null before the first one. */
  @Nullable Boolean isExempt;

  /** Whether the broker has been fenced or has restarted since its last heartbeat. */
  boolean isFenced;

  BrokerCondition condition = BrokerCondition.NORMAL;

  /** A lease requires this applied offset, before which the broker may have lost leaderships. */
  long minLeaseOffset;

  private @Nullable Suspicion suspicion;
  private long evidenceMs = NEVER_MS;
  private long readmissionDelayMs;

  BrokerHealth(int brokerId, long brokerEpoch, Set<MovedLeadership> movedLeaderships) {
    this.brokerId = brokerId;
    this.brokerEpoch = brokerEpoch;
    this.movedLeaderships = movedLeaderships;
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
  void expireEvidence(long nowMs) {
    removalTimesMs.values().removeIf(removalMs -> nowMs - removalMs > MAX_REMOVAL_AGE_MS);
    proposalTimesMs.values().removeIf(proposalMs -> nowMs - proposalMs > MAX_PROPOSAL_AGE_MS);
  }

  void recordRemoval(int leaderId, long nowMs) {
    removalTimesMs.putIfAbsent(leaderId, nowMs);
  }

  void recordProposedAddition(int leaderId, long nowMs) {
    removalTimesMs.remove(leaderId);
    if (suspicion != null) {
      proposalTimesMs.put(leaderId, nowMs);
    }
  }

  /**
   * Returns whether the broker itself, or at least {@code minRemovalCount} leaders, find it slow.
   */
  boolean hasSlownessEvidence(int minRemovalCount) {
    return condition == BrokerCondition.SLOW_DISK || removalTimesMs.size() >= minRemovalCount;
  }

  /** Returns the leaders whose removal is old enough for them to have proposed the broker again. */
  List<Integer> listExcludingLeaders(boolean isAfterBurst, long nowMs) {
    long minAgeMs = isAfterBurst ? MIN_REMOVAL_AGE_AFTER_BURST_MS : MIN_REMOVAL_AGE_MS;
    return removalTimesMs.entrySet().stream()
        .filter(removal -> nowMs - removal.getValue() >= minAgeMs)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Discards the removals whose leader can no longer revert them, since the partition has moved.
   */
  void discardObsoleteRemovals(MetadataView image) {
    removalTimesMs.keySet().retainAll(listLeadersWithoutBroker(image));
  }

  /** Starts or continues a suspicion. The readmission delay counts from the last call. */
  void setSuspicion(Suspicion next, long nowMs) {
    if (suspicion == null) {
      readmissionDelayMs =
          nowMs - evidenceMs > DELAY_RESET_MS
              ? MIN_READMISSION_DELAY_MS
              : Math.min(2 * readmissionDelayMs, MAX_READMISSION_DELAY_MS);
    }
    suspicion = next;
    evidenceMs = nowMs;
  }

  /** Ends the suspicion if its delay has passed and the leaders agree. Returns whether it did. */
  boolean tryReadmit(MetadataView image, long nowMs) {
    if (nowMs - evidenceMs < readmissionDelayMs || !isProposedByMostLeaders(image)) {
      return false;
    }
    suspicion = null;
    removalTimesMs.clear();
    proposalTimesMs.clear();
    return true;
  }

  /** A leader proposes a follower only once it has caught up and is no longer slow. */
  private boolean isProposedByMostLeaders(MetadataView image) {
    Set<Integer> leaderIds = listLeadersWithoutBroker(image);
    return 4 * leaderIds.stream().filter(proposalTimesMs::containsKey).count()
        >= 3L * leaderIds.size();
  }

  /** Returns the leaders of the partitions whose ISR this broker could be in, but is not. */
  private Set<Integer> listLeadersWithoutBroker(MetadataView image) {
    var leaderIds = new HashSet<Integer>();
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
