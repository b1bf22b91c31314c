package io.towline.raft.core.voters;

import io.towline.config.concurrent.Backoff;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.recovery.QuorumDescription;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a broker has a voter's id. A leader counts every Fetch under that id toward a
 * commit, although a broker does not sync its log, so such a broker must fetch anonymously.
 */
public final class ObserverIdCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ObserverIdCheck.class);
  private static final int MIN_RETRY_MS = 100;

  /** A leader denies every attempt if this node lacks {@code DESCRIBE} on the cluster. */
  private static final int MAX_RETRY_MS = 300_000;

  private final ReplicaContext context;
  private final Replica replica;
  private final RequestTracker requests;
  private final WarningTimer warningTimer = new WarningTimer();

  /** Whether a leader has listed the local id among its voters; null until one has answered. */
  private @Nullable Boolean isListedByLeader;

  private boolean hasRequestFailed;
  private boolean isFetchDelayed;
  private final Backoff backoff = new Backoff(MIN_RETRY_MS, MAX_RETRY_MS);

  public ObserverIdCheck(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    requests = context.createTracker(OutboundRequest.Lane.CONTROL);
  }

  /** Returns whether a broker with a local voter list awaits its first DescribeQuorum. */
  public boolean isFetchDelayed() {
    return isFetchDelayed;
  }

  /** Must run before each Fetch is built. */
  public void poll() {
    if (context.config().canVote()) {
      return;
    }
    VoterSet voterSet = context.getVoterSet();
    boolean isStatic = context.log().getVoterHistory().kraftVersion() == 0;
    boolean hasVoterId =
        voterSet.contains(context.config().localKey())
            || (isStatic && Objects.equals(isListedByLeader, true));
    // The log of a static quorum does not name its voters, and the local list may lack this node.
    boolean isUnknown = isStatic && isListedByLeader == null;
    // An empty log acknowledges nothing.
    boolean mayCount = isUnknown && context.log().getEnd().endOffset() > 0;
    replica.setAnonymous(hasVoterId || (mayCount && voterSet.size() == 0));
    isFetchDelayed = mayCount && voterSet.size() > 0 && !hasRequestFailed;
    Follower follower = replica.findAvailableLeader();
    if (isUnknown && follower != null && requests.isReady(follower.getLeaderId())) {
      QuorumDescription.requestDescription(
          context,
          requests,
          follower.getLeaderId(),
          context.getLeaderEndpoint(follower),
          description -> handleDescription(follower.getLeaderId(), description));
    }
    if (hasVoterId && replica.getView().isCaughtUp() && warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "node.id={} belongs to a voter, but process.roles lacks controller, so this node does not count toward the quorum. Remove that voter, restore the role or change node.id.",
          context.config().localId());
    }
  }

  private void handleDescription(int leaderId, @Nullable QuorumDescription description) {
    if (description == null) {
      hasRequestFailed = true;
      requests.delayNextRequest(leaderId, backoff.recordFailure());
    } else {
      isListedByLeader = description.hasVoter(context.config().localId());
    }
  }
}
