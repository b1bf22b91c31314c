package io.towline.raft.core.recovery;

import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.ProbeResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Rules out that a dynamic quorum of one or two has grown. All its members can be a restored
 * minority of the later quorum, so no survey of them shows that.
 */
final class SmallQuorumCheck {

  private final ReplicaContext context;
  private final Replica replica;
  private final QuorumIntersection coverage;
  private final Prober prober;
  private final int maxUnconfirmedCount;
  private final boolean isSmall;

  /** By request id, the bootstrap servers that have not confirmed the voter set. */
  private final Map<Integer, RaftEndpoint> unconfirmedServers = new TreeMap<>();

  /** The request ids of servers that answered with no confirmation and no other, later leader. */
  private final Set<Integer> undecidedIds = new TreeSet<>();

  SmallQuorumCheck(
      ReplicaContext context, Replica replica, QueryScope scope, QuorumIntersection coverage) {
    this.context = context;
    this.replica = replica;
    this.coverage = coverage;
    prober = new Prober(context, replica, scope);
    int voterCount = scope.listVoterSets().getLast().size();
    // This node commits no addition to two voters without the other one, but stock and 0.2.0 did.
    maxUnconfirmedCount = voterCount == 2 && context.log().hasCommitPoint() ? 1 : 0;
    isSmall =
        context.log().getVoterHistory().kraftVersion() > 0
            && voterCount <= 2
            && context.isVoter()
            && !replica.hasEmptyUnverifiedLog();
    // AdditionRules lets a sole voter add another only if its list is longer.
    List<RaftEndpoint> servers = context.config().bootstrapServers();
    if (isSmall && servers.size() > voterCount) {
      unconfirmedServers.putAll(scope.getOtherEndpoints());
      unconfirmedServers.values().retainAll(servers);
    }
  }

  /**
   * The absence timeout gives a leader outside {@code bootstrapServers} time to send
   * BeginQuorumEpoch.
   */
  boolean hasPassed() {
    return !isSmall
        || (replica.isLogIntact()
            && unconfirmedServers.size() <= maxUnconfirmedCount
            && coverage.hasAbsenceTimeoutExpired());
  }

  /**
   * Returns whether an intact sole voter has a reason to raise its epoch before {@link #hasPassed}.
   * A stock server confirms the voter set only in a later epoch. While any server is silent,
   * repeated starts could raise the epoch above that of a leader that this node must follow.
   */
  boolean needsLaterEpoch() {
    return replica.isLogIntact() && undecidedIds.containsAll(unconfirmedServers.keySet());
  }

  /** Asks the bootstrap servers for their voter sets, and returns what the node waits for. */
  String pollServers() {
    if (!replica.isLogIntact()) {
      return "waiting for a leader, because this node has lost data that may have added a voter; if no other controller can lead, run towline quorum recover";
    }
    if (unconfirmedServers.size() <= maxUnconfirmedCount) {
      return "waiting briefly for a leader outside the voters " + context.getVoterSet().listIds();
    }
    unconfirmedServers.forEach((requestId, server) ->
        prober.probeNode(requestId, server, answer -> recordAnswer(requestId, server, answer)));
    return "waiting for bootstrap servers %s to confirm the voters %s; if they cannot, %s"
        .formatted(
            unconfirmedServers.values().stream()
                .map(server -> server.host() + ":" + server.port())
                .toList(),
            context.getVoterSet().listIds(),
            RecoveryCommandMessage.getNextStep(replica));
  }

  void cancel() {
    prober.cancel();
  }

  private void recordAnswer(int requestId, RaftEndpoint server, ProbeResponse answer) {
    LogPosition logEnd = answer.logEnd();
    boolean hasNoLaterRecord =
        logEnd == null ? answer.isRecovering() : logEnd.compareTo(context.log().getEnd()) <= 0;
    // The scope adopts listed voters, which restarts the survey.
    if (hasNoLaterRecord || answer.listsVoters() || answer.hasVoterIds(context.getVoterSet())) {
      unconfirmedServers.remove(requestId);
      return;
    }
    int leaderId = answer.hint().leaderId();
    boolean isLaterEpoch = answer.hint().epoch() > context.log().getEnd().epoch();
    if (!isLaterEpoch || leaderId < 0 || leaderId == context.config().localId()) {
      undecidedIds.add(requestId);
    }
    if (logEnd == null && answer.senderId() < 0 && leaderId < 0 && isLaterEpoch) {
      prober.compareLogEnd(
          requestId, server, answer.hint().epoch(), () -> unconfirmedServers.remove(requestId));
    }
  }
}
