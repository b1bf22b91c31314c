package io.towline.raft.core.recovery;

import io.towline.raft.LogPosition;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * Takes the log end of a leader as the log floor. Its high watermark is not enough: a match offset
 * that it remembers for this node can lie above that and commit later.
 */
final class LeaderCatchUp {
  private final ReplicaContext context;
  private final Replica replica;
  private final RequestTracker requests;
  private int followedEpoch = -1;

  /** The log end of a leader, read during this recovery. */
  private LogPosition leaderEnd = new LogPosition(0, -1);

  LeaderCatchUp(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    requests = context.createTracker(OutboundRequest.Lane.CONTROL);
  }

  /** A record of the leader's epoch proves that everything before it matches the leader's log. */
  boolean isComplete() {
    return leaderEnd.epoch() == replica.getEpoch()
        && context.log().getEnd().epoch() == leaderEnd.epoch()
        && context.log().getDurableOffset() >= leaderEnd.endOffset();
  }

  /** Asks the leader for its log end if that is unknown, and returns what the node waits for. */
  String pollLeader(Follower follower) {
    int leaderId = follower.getLeaderId();
    if (leaderEnd.epoch() == replica.getEpoch()) {
      return "fetching up to offset " + leaderEnd.endOffset() + " from leader " + leaderId;
    }
    if (followedEpoch != replica.getEpoch()) {
      followedEpoch = replica.getEpoch();
      requests.clearDelays();
    }
    if (requests.isReady(leaderId)) {
      QuorumDescription.requestDescription(
          context,
          requests,
          leaderId,
          context.getLeaderEndpoint(follower),
          description -> handleDescription(leaderId, description));
    }
    return "waiting for DescribeQuorum from leader " + leaderId;
  }

  private void handleDescription(int leaderId, @Nullable QuorumDescription description) {
    requests.delayNextRequest(leaderId, Prober.RETRY_INTERVAL_MS);

    if (description != null && description.findLeaderEndOffset() > 0) {
      leaderEnd = new LogPosition(description.findLeaderEndOffset(), description.epoch());
    }
  }
}
