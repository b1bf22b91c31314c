package io.towline.raft.core.election;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.ProbeResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Delays a vote in an epoch until a majority is known to have reached the epoch before. A recovery
 * without the candidate's answer relies on that to bound the votes that it has forgotten. A
 * pre-vote or a leader normally shows it, but a 3.9 voter raises its epoch alone.
 */
public final class CandidacyCheck {
  private static final int TIMEOUT_MS = 500;
  private static final int RETRY_INTERVAL_MS = 20;

  /** With fewer voters, the candidate and this node are a majority. */
  private static final int MIN_VOTER_COUNT = 4;

  private record HeldVote(
      InboundRequest inbound,
      int epoch,
      long deadlineMs,
      Set<Integer> confirmingIds,
      RequestTracker requests) {}

  private final ReplicaContext context;
  private final Replica replica;

  /** Receives each request, and whether it may be granted. */
  private final BiConsumer<InboundRequest, Boolean> voteHandler;

  /** By the id of a voter, the epoch of its last pre-vote. */
  private final Map<Integer, Integer> preVoteEpochs = new HashMap<>();

  private final Map<Integer, HeldVote> heldVotes = new HashMap<>();

  /** The latest epoch that is known to have had a leader. */
  private int electedEpoch;

  public CandidacyCheck(
      ReplicaContext context, Replica replica, BiConsumer<InboundRequest, Boolean> voteHandler) {
    this.context = context;
    this.replica = replica;
    this.voteHandler = voteHandler;
  }

  public void handleVote(InboundRequest inbound, VoteRequest request) {
    VoteRequest.Partition vote =
        MetadataPartition.findOnly(request.topics(), VoteRequest.Topic::partitions);
    if (vote == null
        || context.getVoterSet().size() < MIN_VOTER_COUNT
        || context.findPeerEndpoint(vote.replicaId()) == null) {
      voteHandler.accept(inbound, true);
      return;
    }
    int previousEpoch = vote.replicaEpoch() - 1;
    if (vote.preVote()) {
      preVoteEpochs.put(vote.replicaId(), vote.replicaEpoch());
    }
    if (vote.preVote()
        || previousEpoch <= Math.max(electedEpoch, vote.lastOffsetEpoch())
        || previousEpoch == preVoteEpochs.getOrDefault(vote.replicaId(), -1)
        || vote.replicaEpoch() < replica.getEpoch()) {
      voteHandler.accept(inbound, true);
      return;
    }
    var held =
        new HeldVote(
            inbound,
            vote.replicaEpoch(),
            context.clock().getNowMs() + TIMEOUT_MS,
            new HashSet<>(Set.of(context.config().localId(), vote.replicaId())),
            context.createTracker(OutboundRequest.Lane.CONTROL));
    HeldVote replaced = heldVotes.put(vote.replicaId(), held);
    if (replaced != null) {
      voteHandler.accept(replaced.inbound, false);
    }
  }

  public void poll() {
    if (replica.getElection().leaderId() >= 0) {
      electedEpoch = replica.getEpoch();
    }
    if (!heldVotes.isEmpty()) {
      heldVotes.values().removeIf(this::tryAnswer);
    }
  }

  private boolean tryAnswer(HeldVote held) {
    boolean isConfirmed = held.confirmingIds.size() >= context.getVoterSet().getMajoritySize();
    if (isConfirmed || context.clock().hasExpired(held.deadlineMs)) {
      voteHandler.accept(held.inbound, isConfirmed);
      return true;
    }
    for (Voter voter : context.getVoterSet().voters()) {
      int voterId = voter.nodeId();
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null
          && !held.confirmingIds.contains(voterId)
          && held.requests.isReady(voterId)) {
        held.requests.send(
            voterId,
            endpoint,
            context.requests().buildProbe(),
            FetchResponse.class,
            response -> handleResponse(held, voterId, response),
            _ -> {});
      }
    }
    return false;
  }

  private void handleResponse(HeldVote held, int voterId, FetchResponse response) {
    held.requests.delayNextRequest(voterId, RETRY_INTERVAL_MS);
    ProbeResponse answer = ProbeResponse.read(response, context.config().listenerName());
    if (answer != null
        && answer.hint().epoch() >= held.epoch - 1
        && (answer.senderId() < 0 || (answer.senderId() == voterId && answer.isEpochDurable()))) {
      held.confirmingIds.add(voterId);
    }
  }
}
