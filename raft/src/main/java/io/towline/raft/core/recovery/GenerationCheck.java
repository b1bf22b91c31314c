package io.towline.raft.core.recovery;

import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.Generations;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.ProbeResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter that matches its witness out of elections until a majority, itself included, knows
 * no later generation of it. A recovery on another directory has reached a voter of every majority.
 */
final class GenerationCheck {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationCheck.class);
  private static final int CANDIDATE_TIMEOUT_MS = 4000;

  private final ReplicaContext context;
  private final Replica replica;
  private final WarningTimer warningTimer = new WarningTimer();
  private final Set<Integer> confirmingIds = new HashSet<>();

  /** Also has the recovering voters, which may have lost a generation that they had stored. */
  private final Set<Integer> answeredIds = new HashSet<>();

  /** On the lane of {@link StartupCheck}, so that each voter answers this check first. */
  private final RequestTracker requests;

  /** By id, the deadline of each candidate that has not since confirmed the local voter set. */
  private final Map<Integer, Long> candidateDeadlinesMs = new HashMap<>();

  /** Whether an operator has trusted this directory, or has chosen a candidate's log. */
  private boolean hasOperatorApproval;

  GenerationCheck(ReplicaContext context, Replica replica, boolean isTrusted) {
    this.context = context;
    this.replica = replica;
    hasOperatorApproval = isTrusted;
    requests = context.createTracker(OutboundRequest.Lane.FETCH);
    confirmingIds.add(context.config().localId());
    answeredIds.add(context.config().localId());
    replica.setGenerationConfirmed(false);
  }

  /** Returns whether the check has ended. A later answer can still begin a recovery. */
  boolean poll() {
    VoterSet voterSet = context.getVoterSet();
    boolean mayHaveOldVoters =
        candidateDeadlinesMs.values().stream().anyMatch(context.clock()::hasExpired);
    if (replica.getRecoveryPhase().isRecovering()
        || (mayHaveOldVoters && hasOperatorApproval)
        || (voterSet.size() > 0 && answeredIds.containsAll(voterSet.listIds()))
        || voterSet.listIds().stream().filter(confirmingIds::contains).count()
            >= voterSet.getMajoritySize()) {
      replica.setGenerationConfirmed(true);
      if (!replica.getRecoveryPhase().isRecovering() && context.isVoter() && voterSet.size() > 1) {
        context.generations().advanceLocalGeneration(() -> announceGeneration(voterSet));
      }
      return true;
    }
    if (mayHaveOldVoters && warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "Not voting: of voters {}, only {} have confirmed that this node has not run on another directory. Start the others. If the voters or their addresses changed while this node was down, and this is its latest directory, stop it and run towline quorum trust",
          voterSet.listIds(),
          confirmingIds);
    }
    for (Voter voter : voterSet.voters()) {
      int voterId = voter.nodeId();
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      boolean isDue = !confirmingIds.contains(voterId) || candidateDeadlinesMs.containsKey(voterId);
      if (endpoint != null && isDue && requests.isReady(voterId)) {
        long generation = context.generations().getLocalGeneration();
        requests.send(
            voterId,
            endpoint,
            context.requests().buildRecoveryProbe(generation, /* hasAddress= */ false),
            FetchResponse.class,
            response -> handleResponse(voterId, generation, response),
            _ -> {});
      }
    }
    return false;
  }

  /**
   * Notes that a candidate needs this node's vote. An old dynamic log may lack the address of every
   * running voter, and only a leader can replace it. With an operator's approval the check then has
   * a timeout, unless the candidate answers a probe and has the same voters.
   */
  void handleVoteRequest(VoteRequest.Partition vote) {
    hasOperatorApproval |= vote.replicaDirectoryId().equals(ReservedValues.FORCED_LOG_DIRECTORY_ID);
    requests.clearDelays();
    if (context.log().getVoterHistory().kraftVersion() > 0 || !context.isVoter()) {
      candidateDeadlinesMs.putIfAbsent(
          vote.replicaId(), context.clock().getNowMs() + CANDIDATE_TIMEOUT_MS);
    }
  }

  /**
   * Supersedes every copy of this directory, in case this one is a copy that has skipped its
   * recovery. It awaits no answer, since a restart must not need all voters. An absent voter learns
   * the generation from the answers to its own check.
   */
  private void announceGeneration(VoterSet voterSet) {
    Generations generations = context.generations();
    RequestTracker announcements = context.createTracker(OutboundRequest.Lane.FETCH);
    for (Voter voter : voterSet.voters()) {
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && voter.nodeId() != context.config().localId()) {
        announcements.send(
            voter.nodeId(),
            endpoint,
            context
                .requests()
                .buildRecoveryProbe(generations.getLocalGeneration(), /* hasAddress= */ false),
            FetchResponse.class,
            _ -> {},
            _ -> {});
      }
    }
  }

  private void handleResponse(int targetId, long sentGeneration, FetchResponse response) {
    ProbeResponse answer = ProbeResponse.read(response, context.config().listenerName());
    if (answer == null) {
      requests.backOff(targetId);
      return;
    }
    requests.delayNextRequest(targetId, Prober.RETRY_INTERVAL_MS);
    context.recordGenerations(answer);
    int senderId = answer.senderId() < 0 ? targetId : answer.senderId();
    long localGeneration = context.generations().getLocalGeneration();
    if (answer.receiverGeneration() <= sentGeneration
        || answer.receiverGeneration() == localGeneration) {
      answeredIds.add(senderId);
      if (answer.hasVoterIds(context.getVoterSet())) {
        candidateDeadlinesMs.remove(senderId);
      }
      if (!answer.isRecovering()) {
        confirmingIds.add(senderId);
      }
    } else if (!replica.getRecoveryPhase().isRecovering()) {
      replica.beginRecovery(
          "node %d knows generation %d of this node, which has run on another directory since this one's generation %d"
              .formatted(senderId, answer.receiverGeneration(), sentGeneration),
          Witness.Status.INCOMPLETE);
    }
  }
}
