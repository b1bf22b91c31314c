package io.towline.raft.core.fetch;

import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds a client's request that a leader would answer from its own state, until a majority has
 * followed that leader after the request arrived. A deposed leader therefore only answers that it
 * does not lead. See journal/decisions/quorum/quorum-leader-confirmation.md.
 */
public final class LeaderConfirmation {
  private record HeldRequest(InboundRequest inbound, Leader leader, long round) {}

  private final Replica replica;

  /** At most one for each connection, and only until check-quorum ends the leadership. */
  private final Deque<HeldRequest> heldRequests = new ArrayDeque<>();

  public LeaderConfirmation(Replica replica) {
    this.replica = replica;
  }

  /** Returns whether {@code inbound} must wait, in which case {@link #poll} releases it. */
  public boolean tryHoldRequest(InboundRequest inbound) {
    if (!needsConfirmation(inbound) || !(replica.getRole() instanceof Leader leader)) {
      return false;
    }
    heldRequests.add(new HeldRequest(inbound, leader, leader.beginConfirmationRound()));
    return true;
  }

  /** Passes on each request whose leader is confirmed or has resigned. */
  public void poll(Consumer<InboundRequest> handler) {
    for (HeldRequest held = heldRequests.peek(); held != null; held = heldRequests.peek()) {
      if (held.leader.equals(replica.getRole()) && held.leader.getConfirmedRound() < held.round) {
        return;
      }
      handler.accept(heldRequests.remove().inbound);
    }
  }

  /**
   * A replica's request is exempt: the confirmation can need a Fetch that it sends only after the
   * response, and it tolerates a stale response.
   */
  private static boolean needsConfirmation(InboundRequest inbound) {
    boolean isAnsweredLocally =
        switch (inbound.request()) {
          case DescribeQuorumRequest _, EndQuorumEpochRequest _, UpdateRaftVoterRequest _ -> true;
          case AddRaftVoterRequest addition -> !addition.ackWhenCommitted();
          default -> false;
        };
    return isAnsweredLocally && inbound.isFromClient();
  }
}
