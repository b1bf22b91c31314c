package io.towline.raft.core.handover;

import io.towline.protocol.extension.HealthReport;
import io.towline.raft.core.election.Leadership;
import io.towline.raft.core.io.ObserverContacts;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leadership over if the leader is the cause of a delay.
 *
 * <p>A leader cannot tell its own slow link from a slow network. While it sees delays it probes the
 * voters, which then probe each other and report the result. A healthy quorum sends no probes. See
 * journal/decisions/quorum/slow-quorum-leader.md.
 */
public final class LeaderHealth {
  private static final int CHECK_INTERVAL_MS = 100;

  /**
   * At this rate, a loss of 5% delays a probe in nearly every interval of a {@link DelayWindow}.
   */
  private static final int PROBE_INTERVAL_MS = 5;

  /** A leader probes until a majority has answered without a delay for this long. */
  private static final int LEADER_MEASUREMENT_MS = 5000;

  /** A follower probes for this long after the leader's last probe. */
  private static final int FOLLOWER_MEASUREMENT_MS = 2000;

  /** A stock observer that gets no response asks another voter every 2 to 4 s. */
  private static final int MAX_OBSERVER_REQUEST_AGE_MS = 4000;

  /** Covers a TCP retransmission, because a successor that lacks a record loses its election. */
  private static final int HANDOVER_TIMEOUT_MS = 500;

  private final ReplicaContext context;
  private final Replica replica;
  private final Leadership leadership;
  private final ObserverContacts contacts;
  private final RaftEffects effects;
  private final RequestTracker probes;
  private final HandoverBackoff backoff = new HandoverBackoff();

  private @Nullable DelayMeasurement measurement;
  private @Nullable SuccessorChoice choice;
  private long nextCheckMs;
  private long followerMeasurementEndMs;

  public LeaderHealth(
      ReplicaContext context,
      Replica replica,
      Leadership leadership,
      ObserverContacts contacts,
      RaftEffects effects) {
    this.context = context;
    this.replica = replica;
    this.leadership = leadership;
    this.contacts = contacts;
    this.effects = effects;
    probes = context.createTracker(OutboundRequest.Lane.HEALTH);
  }

  /** Handles the health probe of the voter {@code sender}. */
  public void handleReport(ReplicaKey sender, HealthReport report) {
    if (choice != null) {
      choice.recordReport(sender.nodeId(), report);
    } else if (sender.nodeId() == replica.getElection().leaderId()) {
      followerMeasurementEndMs = context.clock().getNowMs() + FOLLOWER_MEASUREMENT_MS;
      nextCheckMs = measurement == null ? 0 : nextCheckMs;
    }
  }

  public void poll() {
    long nowMs = context.clock().getNowMs();
    if (nowMs >= nextCheckMs) {
      nextCheckMs = nowMs + CHECK_INTERVAL_MS;
      contacts.expireContacts(context.clock().getMonotonicMs());
      if (replica.getRole() instanceof Leader leader) {
        checkAsLeader(leader, nowMs);
      } else {
        choice = null;
        checkAsFollower(nowMs);
      }
    }
    // Without a measurement, the polls that other timers cause are frequent enough.
    if (measurement != null) {
      context.clock().schedulePoll(nextCheckMs);
    }
  }

  private void checkAsLeader(Leader leader, long nowMs) {
    if (leader.getLastMajorityDelayMs() > nowMs - LEADER_MEASUREMENT_MS) {
      continueMeasurement(nowMs + PROBE_INTERVAL_MS)
          .probeVoters(HealthReport.NONE, PROBE_INTERVAL_MS);
    } else {
      measurement = null;
    }
    if (choice == null || choice.getEpoch() != replica.getEpoch()) {
      choice = new SuccessorChoice(context, leader, replica.getEpoch(), contacts);
    }
    SuccessorChoice.Decision decision =
        choice.decideHandover(measurement == null ? 0 : measurement.getLowerBoundMs()).orElse(null);
    if (decision != null && leader.getHandover() == null && backoff.canHandOver(nowMs)) {
      backoff.recordHandover(nowMs);
      effects.reportHandover(decision.cause(), decision.reason());
      leadership.beginHandover(
          leader, decision.successorId(), HANDOVER_TIMEOUT_MS, decision.reason());
    }
  }

  private void checkAsFollower(long nowMs) {
    Follower follower = replica.findFollower();
    if (follower == null || !context.isVoter()) {
      measurement = null;
      return;
    }
    // hasSeenIdleInterval() is false under a stock leader, which ignores observerCount.
    long sinceMs = context.clock().getMonotonicMs() - MAX_OBSERVER_REQUEST_AGE_MS;
    int observerCount =
        follower.hasSeenIdleInterval() ? contacts.countObservers(replica.getEpoch(), sinceMs) : 0;
    boolean isRequested = nowMs < followerMeasurementEndMs;
    if (!replica.canCampaign() || (!isRequested && observerCount == 0)) {
      measurement = null;
      return;
    }
    int intervalMs = isRequested ? PROBE_INTERVAL_MS : CHECK_INTERVAL_MS;
    DelayMeasurement current = continueMeasurement(nowMs + intervalMs);
    boolean isOffering = backoff.canReplaceSlowLeader(nowMs) && replica.getView().isCaughtUp();
    current.probeVoters(
        new HealthReport(isOffering ? current.getUpperBoundMs() : -1, observerCount), intervalMs);
  }

  private DelayMeasurement continueMeasurement(long nextProbeMs) {
    nextCheckMs = nextProbeMs;
    if (measurement == null) {
      measurement = new DelayMeasurement(context, probes);
    }
    return measurement;
  }
}
