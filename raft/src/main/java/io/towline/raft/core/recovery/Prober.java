package io.towline.raft.core.recovery;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.ProbeAnswer;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Asks other nodes for their state, repeatedly, and adopts the epochs that they report. */
final class Prober {
  static final int RETRY_INTERVAL_MS = 100;
  private static final int FAILURE_BACKOFF_MS = 10;

  private final ReplicaContext context;
  private final Replica replica;
  private final BiConsumer<Integer, ProbeAnswer> onAnswer;
  private final RequestTracker requests;
  private int lastLeaderId;

  Prober(ReplicaContext context, Replica replica, BiConsumer<Integer, ProbeAnswer> onAnswer) {
    this.context = context;
    this.replica = replica;
    this.onAnswer = onAnswer;
    requests =
        new RequestTracker(
            context.outbox(), context.clock(), OutboundRequest.Lane.CONTROL, FAILURE_BACKOFF_MS);
    lastLeaderId = replica.getElection().leaderId();
  }

  /** Probes the other voters whose id satisfies {@code isDue}. */
  void probeVoters(IntPredicate isDue) {
    // A new leaderId means that voters have recovered, so they are probed again without delay.
    if (lastLeaderId != replica.getElection().leaderId()) {
      lastLeaderId = replica.getElection().leaderId();
      requests.clearDelays();
    }
    for (Voter voter : context.getVoterSet().voters()) {
      Endpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && isDue.test(voter.nodeId())) {
        probeNode(voter.nodeId(), endpoint);
      }
    }
  }

  /** Sends a probe unless one is in flight or was answered within {@link #RETRY_INTERVAL_MS}. */
  void probeNode(int nodeId, Endpoint endpoint) {
    if (requests.isReady(nodeId)) {
      requests.send(
          nodeId,
          endpoint,
          context.requests().buildProbe(),
          FetchResponse.class,
          response -> handleResponse(nodeId, response),
          _ -> {});
    }
  }

  void cancel() {
    requests.cancel();
  }

  private void handleResponse(int nodeId, FetchResponse response) {
    ProbeAnswer answer = ProbeAnswer.read(response, context.config().listenerName());
    if (answer == null) {
      requests.backOff(nodeId);
      return;
    }
    requests.delayNextRequest(nodeId, RETRY_INTERVAL_MS);
    onAnswer.accept(nodeId, answer);
    replica.observeLeader(answer.hint());
  }
}
