package io.towline.raft.core.recovery;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.ProbeAnswer;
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
  private final SurveyScope scope;
  private final RequestTracker requests;
  private int lastLeaderId;

  Prober(ReplicaContext context, Replica replica, SurveyScope scope) {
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
  void probeVoters(IntPredicate isDue, BiConsumer<Integer, ProbeAnswer> onAnswer) {
    // A new leaderId means that voters have recovered, so they are probed again without delay.
    if (lastLeaderId != replica.getElection().leaderId()) {
      lastLeaderId = replica.getElection().leaderId();
      requests.clearDelays();
    }
    Map<Integer, Endpoint> targets =
        scope.isDynamic() ? scope.getOtherEndpoints() : new TreeMap<>();
    for (Voter voter : scope.getAllVoters().voters()) {
      Endpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && (scope.isDynamic() || isDue.test(voter.nodeId()))) {
        targets.put(voter.nodeId(), endpoint);
      }
    }
    targets.forEach((targetId, endpoint) ->
        probeNode(targetId, endpoint, answer -> attributeAnswer(targetId, answer, onAnswer)));
  }

  /** Sends a probe unless one is in flight or was answered within {@link #RETRY_INTERVAL_MS}. */
  void probeNode(int nodeId, Endpoint endpoint, Consumer<ProbeAnswer> onAnswer) {
    if (requests.isReady(nodeId)) {
      requests.send(
          nodeId,
          endpoint,
          scope.isDynamic()
              ? context.requests().buildProbeWithAddress()
              : context.requests().buildProbe(),
          FetchResponse.class,
          response -> handleResponse(nodeId, response, onAnswer),
          _ -> {});
    }
  }

  void cancel() {
    requests.cancel();
  }

  private void attributeAnswer(
      int targetId, ProbeAnswer answer, BiConsumer<Integer, ProbeAnswer> onAnswer) {
    int senderId = answer.senderId() < 0 ? targetId : answer.senderId();
    if (senderId < 0 || senderId == context.config().localId()) {
      return;
    }
    if (answer.senderId() < 0 || scope.getAllVoters().contains(answer.getSenderKey())) {
      onAnswer.accept(senderId, answer);
    } else if (senderId == targetId) {
      // Another directory has replaced the voter's at its address, and knows none of its promises.
      onAnswer.accept(senderId, answer.withoutHistory());
    }
  }

  private void handleResponse(int nodeId, FetchResponse response, Consumer<ProbeAnswer> onAnswer) {
    ProbeAnswer answer = ProbeAnswer.read(response, context.config().listenerName());
    if (answer == null) {
      requests.backOff(nodeId);
      return;
    }
    requests.delayNextRequest(nodeId, RETRY_INTERVAL_MS);
    scope.recordAnswer(answer);
    onAnswer.accept(answer);
    replica.observeLeader(answer.hint());
  }
}
