package io.towline.broker.partition;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.extension.MatchedEpoch;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a deposed leader from serving records that its successor has deleted. A leader serves
 * records only for a limited time after a confirmation began, and a successor's DeleteRecords
 * outwaits that time if a former leader may not have followed the deletion. The replica's lock
 * guards it. See journal/decisions/replication/read-lease.md.
 */
final class ReadLease {
  /** What the lease adds to the interval of {@link Replicas#confirmConsumedLeaders}. */
  private static final int SLACK_MS = 2_000;

  private static final int MIN_DURATION_MS = 3_000;
  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  private final LocalBroker broker;
  private int leaderEpoch;
  private int[] replicaIds = BrokerIds.NONE;
  private long confirmationMs = NEVER_MS;

  /** The latest time at which a former leader may have begun a confirmation that gave a lease. */
  private long formerConfirmationMs = NEVER_MS;

  private long replicaRemovalMs = NEVER_MS;

  /**
   * Whether another broker may have led since a follower last fetched. Epoch 0 has no former
   * leader.
   */
  private boolean lacksFirstFetch;

  /** The latest known epoch, and the last broker that is known to have led up to it. */
  private int lastEpoch;

  private int lastLeaderId = Partition.NO_LEADER;

  /** A replica that has led {@code recoveredEpoch} does not succeed another broker by a restart. */
  ReadLease(LocalBroker broker, MatchedEpoch recoveredEpoch) {
    this.broker = broker;
    if (recoveredEpoch.isLeader()) {
      lastEpoch = recoveredEpoch.epoch();
      lastLeaderId = broker.getId();
      lacksFirstFetch = recoveredEpoch.lacksFirstFetch();
    }
  }

  void applyMetadata(Partition state) {
    if (state.leaderEpoch() >= lastEpoch) {
      int leaderId = state.leader() == Partition.NO_LEADER ? lastLeaderId : state.leader();
      lacksFirstFetch |=
          state.leaderEpoch() > lastEpoch + 1
              || (state.leaderEpoch() > lastEpoch && leaderId != lastLeaderId);
      lastEpoch = state.leaderEpoch();
      lastLeaderId = leaderId;
    }
    if (state.leaderEpoch() != leaderEpoch) {
      leaderEpoch = state.leaderEpoch();
      confirmationMs = NEVER_MS;
      formerConfirmationMs = broker.getScheduler().getNowMs();
    }
    if (!Arrays.equals(replicaIds, state.replicas())) {
      if (!Arrays.stream(replicaIds).allMatch(id -> BrokerIds.contains(state.replicas(), id))) {
        replicaRemovalMs = broker.getScheduler().getNowMs();
      }
      replicaIds = state.replicas();
    }
  }

  /** Records that the current epoch had no successor at {@code startMs}. */
  void recordConfirmation(long startMs) {
    confirmationMs = Math.max(confirmationMs, startMs);
  }

  /**
   * Renews the lease although the quorum and one follower have not responded, since one failure
   * must not stop reads. That follower completes no deletion alone, by {@link
   * #mayHaveRenewingHolder}. A sole follower, or any under a {@code minIsrSize} of 1, must also
   * explain the quorum's failure.
   */
  void recordPartialConfirmation(long startMs, List<Integer> supporterIds, int minIsrSize) {
    int[] missingIds =
        Arrays.stream(replicaIds)
            .filter(id -> id != broker.getId() && !supporterIds.contains(id))
            .toArray();
    if (missingIds.length == 1
        && ((minIsrSize > 1 && replicaIds.length > 2) || mayBeRequiredVoter(missingIds[0]))) {
      recordConfirmation(startMs);
    }
  }

  boolean lacksFirstFetch() {
    return lacksFirstFetch;
  }

  void recordFirstFetch() {
    lacksFirstFetch = false;
    // Epoch 0 has no former leader.
    if (leaderEpoch > 0) {
      formerConfirmationMs = broker.getScheduler().getNowMs();
    }
  }

  boolean isValidIn(int epoch) {
    return epoch == leaderEpoch && isWithinDuration(confirmationMs);
  }

  /**
   * Returns whether a former leader may still serve deleted records.
   *
   * @param isFollowedByAll whether every assigned replica has followed the deletion
   */
  boolean mayHaveFormerHolder(boolean isFollowedByAll) {
    return mayHaveRenewingHolder()
        || (isWithinDuration(formerConfirmationMs)
            && (!isFollowedByAll || isWithinDuration(replicaRemovalMs)));
  }

  /**
   * Returns whether all other replicas may still run under a former leader, which then renews its
   * lease without this one, under whichever minimum ISR it knows.
   */
  boolean mayHaveRenewingHolder() {
    return lacksFirstFetch
        && replicaIds.length > 1
        && (replicaIds.length > 2 || mayBeRequiredVoter(broker.getId()))
        && Arrays.stream(replicaIds).allMatch(id -> id == broker.getId() || mayBeCutOff(id));
  }

  private boolean mayBeCutOff(int brokerId) {
    Broker registration = broker.getImage().getBroker(brokerId);
    return registration != null
        && registration.isFenced()
        && !registration.isInControlledShutdown();
  }

  /** Whether the quorum may have no majority without {@code nodeId}. */
  private boolean mayBeRequiredVoter(int nodeId) {
    var controllers = broker.getImage().cluster().controllers();
    // Controllers do not register below metadata.version 3.7.
    return controllers.size() == 0 || (controllers.size() <= 2 && controllers.get(nodeId) != null);
  }

  private boolean isWithinDuration(long startMs) {
    return broker.getScheduler().getNowMs() - startMs
        < Math.max(MIN_DURATION_MS, IdleTraffic.getIntervalMs(broker.getImage()) + SLACK_MS);
  }
}
