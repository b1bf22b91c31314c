package io.towline.raft.core.recovery;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.ProbeResponse;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Asks other nodes for their state, repeatedly, and adopts the epochs that they report. */
final class Prober {
  static final int RETRY_INTERVAL_MS = 100;
  private static final int FAILURE_BACKOFF_MS = 10;

  private final ReplicaContext context;
  private final Replica replica;
  private final QueryScope scope;
  private final RequestTracker requests;

  /** By voter, the last unnamed answer that its address has confirmed as its own. */
  private final Map<ReplicaKey, ProbeResponse> confirmedAnswers = new HashMap<>();

  private int lastLeaderId;

  Prober(ReplicaContext context, Replica replica, QueryScope scope) {
    this.context = context;
    this.replica = replica;
    this.scope = scope;
    requests =
        new RequestTracker(
            context.outbox(), context.clock(), OutboundRequest.Lane.CONTROL, FAILURE_BACKOFF_MS);
    lastLeaderId = replica.getElection().leaderId();
  }

  /**
   * Probes the other voters whose id satisfies {@code isDue}. In a dynamic quorum, any voter may
   * have moved to any known address, so it probes them all.
   *
   * @param onAnswer receives each answer with the id of the node that sent it
   */
  void probeVoters(IntPredicate isDue, BiConsumer<Integer, ProbeResponse> onAnswer) {
    // A new leaderId means that voters have recovered, so they are probed again without delay.
    if (lastLeaderId != replica.getElection().leaderId()) {
      lastLeaderId = replica.getElection().leaderId();
      requests.clearDelays();
    }
    Map<Integer, RaftEndpoint> targets =
        scope.isDynamic() ? scope.getOtherEndpoints() : new TreeMap<>();
    for (Voter voter : scope.getAllVoters().voters()) {
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && (scope.isDynamic() || isDue.test(voter.nodeId()))) {
        targets.put(voter.nodeId(), endpoint);
      }
    }
    targets.forEach((targetId, endpoint) ->
        probeNode(
            targetId, endpoint, answer -> attributeAnswer(targetId, endpoint, answer, onAnswer)));
  }

  /** Sends a probe unless one is in flight or was answered within {@link #RETRY_INTERVAL_MS}. */
  void probeNode(int nodeId, RaftEndpoint endpoint, Consumer<ProbeResponse> onAnswer) {
    if (requests.isReady(nodeId)) {
      requests.send(
          nodeId,
          endpoint,
          context
              .requests()
              .buildRecoveryProbe(context.generations().getLocalGeneration(), scope.isDynamic()),
          FetchResponse.class,
          response -> handleResponse(nodeId, response, onAnswer),
          _ -> {});
    }
  }

  /**
   * Runs {@code onNoLaterRecord} if the node at {@code endpoint} grants a Vote for the local log.
   * Stock does not report its log end in any other way.
   *
   * @param epoch that node's own epoch
   */
  void compareLogEnd(int requestId, RaftEndpoint endpoint, int epoch, Runnable onNoLaterRecord) {
    sendKeyCheck(
        requestId,
        QuorumRequests.ANONYMOUS,
        endpoint,
        epoch,
        context.log().getEnd(),
        /* isPreVote= */ true,
        result -> {
          if (result.voteGranted()) {
            onNoLaterRecord.run();
          }
        });
  }

  void cancel() {
    requests.cancel();
  }

  private void attributeAnswer(
      int targetId,
      RaftEndpoint endpoint,
      ProbeResponse answer,
      BiConsumer<Integer, ProbeResponse> onAnswer) {
    int senderId = answer.senderId() < 0 ? targetId : answer.senderId();
    if (senderId < 0 || senderId == context.config().localId()) {
      return;
    }
    if (answer.senderId() < 0) {
      Voter voter = scope.getAllVoters().find(targetId);
      if (voter != null) {
        attributeUnnamedAnswer(voter.key(), endpoint, answer, onAnswer);
      }
    } else if (scope.getAllVoters().contains(answer.getSenderKey())) {
      onAnswer.accept(senderId, answer);
    } else if (senderId == targetId) {
      // Another directory has replaced the voter's at its address, and knows none of its promises.
      onAnswer.accept(senderId, answer.withoutHistory());
    }
  }

  /** Stock and releases up to 0.2.0 do not name themselves, but they check the key in a Vote. */
  private void attributeUnnamedAnswer(
      ReplicaKey voter,
      RaftEndpoint endpoint,
      ProbeResponse answer,
      BiConsumer<Integer, ProbeResponse> onAnswer) {
    if (answer.equals(confirmedAnswers.get(voter))) {
      onAnswer.accept(voter.nodeId(), answer);
      return;
    }
    sendKeyCheck(
        voter.nodeId(),
        voter,
        endpoint,
        answer.hint().epoch(),
        LogPosition.ORIGIN,
        /* isPreVote= */ true,
        result -> {
          ErrorCode error = ErrorCode.forCode(result.errorCode());
          if (error == ErrorCode.NONE) {
            confirmedAnswers.put(voter, answer);
            onAnswer.accept(voter.nodeId(), answer);
          } else if (error == ErrorCode.INVALID_VOTER_KEY && voter.isComplete()) {
            var anyDirectory = new ReplicaKey(voter.nodeId(), Uuid.ZERO);
            attributeUnnamedAnswer(anyDirectory, endpoint, answer.withoutHistory(), onAnswer);
          }
        });
  }

  private void sendKeyCheck(
      int requestId,
      ReplicaKey voter,
      RaftEndpoint endpoint,
      int epoch,
      LogPosition logEnd,
      boolean isPreVote,
      Consumer<VoteResponse.Partition> onResult) {
    requests.send(
        requestId,
        endpoint,
        context.requests().buildKeyCheck(voter, epoch, logEnd, isPreVote),
        VoteResponse.class,
        response -> {
          VoteResponse.Partition result =
              MetadataPartition.findOnly(response.topics(), VoteResponse.Topic::partitions);
          if (result != null) {
            onResult.accept(result);
          }
        },
        failure -> {
          if (isPreVote && failure == OutboundRequest.Failure.UNSUPPORTED_VERSION) {
            sendKeyCheck(
                requestId, voter, endpoint, epoch, logEnd, /* isPreVote= */ false, onResult);
          }
        });
  }

  private void handleResponse(
      int nodeId, FetchResponse response, Consumer<ProbeResponse> onAnswer) {
    ProbeResponse answer = ProbeResponse.read(response, context.config().listenerName());
    if (answer == null) {
      requests.backOff(nodeId);
      return;
    }
    requests.delayNextRequest(nodeId, RETRY_INTERVAL_MS);
    context.recordGenerations(answer);
    scope.recordAnswer(answer);
    onAnswer.accept(answer);
    replica.observeLeader(answer.hint());
  }
}
