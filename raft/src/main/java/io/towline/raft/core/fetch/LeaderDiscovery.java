package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.Role;
import io.towline.raft.core.wire.LeaderHint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks voters and bootstrap servers in turn for the leader while none is available. A silent or
 * waiting peer does not delay the next, and only the leader hint of a response is used.
 */
public final class LeaderDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderDiscovery.class);
  private static final int INTERVAL_MS = 100;
  private static final int FIRST_RETRY_MS = 2;

  /**
   * The delay before the next voter is asked. It is short because the first one may have failed
   * together with the leader.
   */
  private static final int FIRST_RESPONSE_WAIT_MS = 10;

  private record Target(int nodeId, RaftEndpoint endpoint) {}

  private final ReplicaContext context;
  private final Replica replica;
  private final RequestTracker requests;
  private int targetIndex;
  private int retryMs = FIRST_RETRY_MS;
  private long nextRequestMs;
  private final WarningTimer warningTimer = new WarningTimer();

  public LeaderDiscovery(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    requests = context.createTracker(OutboundRequest.Lane.FETCH);
    targetIndex = context.random().nextInt(Short.MAX_VALUE);
  }

  public void poll() {
    if (!isNeeded()) {
      retryMs = FIRST_RETRY_MS;
      return;
    }
    if (!context.clock().hasExpired(nextRequestMs)) {
      return;
    }
    List<Target> targets = listTargets();
    for (int count = 0; count < targets.size(); count++) {
      targetIndex = (targetIndex + 1) % targets.size();
      Target target = targets.get(targetIndex);
      if (requests.isReady(target.nodeId)) {
        sendFetch(target);
        nextRequestMs = context.clock().getNowMs() + Math.max(retryMs, FIRST_RESPONSE_WAIT_MS);
        context.clock().schedulePoll(nextRequestMs);
        return;
      }
    }
  }

  private boolean isNeeded() {
    // The Fetch may reach the leader, which takes it as an acknowledgement.
    if (replica.getRecoveryPhase() == RecoveryPhase.VERIFYING
        || (context.config().canVote() && context.log().hasPendingWrite())) {
      return false;
    }
    return switch (replica.getRole()) {
      case Role.Unattached _ -> true;
      case Follower follower -> follower.isLeaderSuspected();
      // A leader that has removed itself gets no BeginQuorumEpoch from its successor.
      case Role.Resigned _ -> !replica.canCampaign();
      case Role.Prospective _, Role.Candidate _, Leader _ -> false;
    };
  }

  private List<Target> listTargets() {
    var targets = new ArrayList<Target>();
    var knownEndpoints = new HashSet<>(context.config().localEndpoints());
    Follower follower = replica.findFollower();
    if (follower != null && !follower.isLeaderResigned()) {
      knownEndpoints.add(context.getLeaderEndpoint(follower));
    }
    for (Voter voter : context.getVoterSet().voters()) {
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && knownEndpoints.add(endpoint)) {
        targets.add(new Target(voter.nodeId(), endpoint));
      }
    }
    List<RaftEndpoint> servers = context.config().bootstrapServers();
    for (int index = 0; index < servers.size(); index++) {
      if (knownEndpoints.add(servers.get(index))) {
        targets.add(new Target(OutboundRequest.FIRST_BOOTSTRAP_ID - index, servers.get(index)));
      }
    }
    return targets;
  }

  private void sendFetch(Target target) {
    RaftLog log = context.log();
    requests.send(
        target.nodeId,
        target.endpoint,
        context
            .requests()
            .buildFetch(
                replica.getFetchKey(), replica.getEpoch(), log.getEnd(), log.getHighWatermark()),
        FetchResponse.class,
        response -> handleResponse(target, response),
        _ -> nextRequestMs = 0);
  }

  private void handleResponse(Target target, FetchResponse response) {
    LeaderHint hint = LeaderHint.read(response, context.config().listenerName());
    // The peer may have been an instant from noticing the same failure.
    nextRequestMs = Math.min(nextRequestMs, context.clock().getNowMs() + retryMs);
    retryMs = Math.min(2 * retryMs, INTERVAL_MS);
    if (hint != null) {
      replica.observeLeader(hint);
    } else if (warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "{} refuses Fetch with {} (local cluster.id={})",
          target.endpoint,
          ErrorCode.forCode(response.errorCode()),
          context.config().clusterId());
    }
  }
}
