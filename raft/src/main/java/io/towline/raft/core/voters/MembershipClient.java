package io.towline.raft.core.voters;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterResponse;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.EndpointCodec;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the leader to update, or with auto-join to add, the local node's entry in the voter set. */
public final class MembershipClient {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipClient.class);

  private final ReplicaContext context;
  private final RaftConfig config;
  private final Replica replica;
  private final RequestTracker requests;
  private final WarningTimer warningTimer = new WarningTimer();

  /**
   * The last epoch whose leader has only version 0 of AddRaftVoter, which answers at the commit.
   */
  private int oldLeaderEpoch = -1;

  /** The last epoch whose static leader has this node's report, or cannot take one. */
  private int reportedEpoch = -1;

  /** A voter that an operator removes stays out until it restarts (KAFKA-19850). */
  private boolean hasBeenVoter;

  public MembershipClient(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    config = context.config();
    requests = context.createTracker(OutboundRequest.Lane.CONTROL);
  }

  public void poll() {
    hasBeenVoter =
        hasBeenVoter
            || (context.isVoter()
                && context.log().isVoterSetCommitted()
                && replica.getView().isCaughtUp());
    if (!config.canVote()
        || !(replica.getRole() instanceof Follower follower)
        || !replica.getView().isCaughtUp()
        || replica.isShuttingDown()) {
      return;
    }
    boolean isDynamic = context.log().getVoterHistory().kraftVersion() > 0;
    if (context.isVoter()) {
      boolean isDue =
          isDynamic ? context.isLocalVoterOutdated() : reportedEpoch < replica.getEpoch();
      if (isDue && requests.isReady(follower.getLeaderId())) {
        sendUpdate(follower);
      }
    } else if (isDynamic
        && config.isAutoJoinEnabled()
        && !hasBeenVoter
        && requests.isReady(follower.getLeaderId())) {
      sendJoin(follower);
    }
  }

  private void sendUpdate(Follower follower) {
    int epoch = replica.getEpoch();
    Voter local = context.describeLocalVoter();
    var request =
        new UpdateRaftVoterRequest(
            config.clusterId(),
            epoch,
            config.localId(),
            config.localKey().directoryId(),
            EndpointCodec.toListeners(local.endpoints()),
            new UpdateRaftVoterRequest.VersionRange(
                local.minKraftVersion(), local.maxKraftVersion()));
    send(
        follower,
        request,
        UpdateRaftVoterResponse.class,
        response -> {
          if (response.errorCode() == ErrorCode.NONE.code()
              || response.errorCode() == ErrorCode.UNSUPPORTED_VERSION.code()) {
            reportedEpoch = epoch;
          }
        });
  }

  private void sendJoin(Follower follower) {
    Voter replaced = context.getVoterSet().find(config.localId());
    if (replaced != null) {
      var request =
          new RemoveRaftVoterRequest(
              config.clusterId(), config.localId(), replaced.key().directoryId());
      send(follower, request, RemoveRaftVoterResponse.class, _ -> {});
    } else {
      var request =
          new AddRaftVoterRequest(
              config.clusterId(),
              config.timeouts().requestMs(),
              config.localId(),
              config.localKey().directoryId(),
              EndpointCodec.toListeners(config.localEndpoints()),
              /* ackWhenCommitted= */ oldLeaderEpoch == replica.getEpoch());
      send(follower, request, AddRaftVoterResponse.class, this::reportRefusal);
    }
  }

  private void reportRefusal(AddRaftVoterResponse response) {
    if (response.errorCode() != ErrorCode.NONE.code() && warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "The leader has not added this node to the voters: {}: {}",
          ErrorCode.forCode(response.errorCode()),
          response.errorMessage());
    }
  }

  /** Sends at most one request to a leader in each fetch timeout, whatever the outcome. */
  private <R extends Response> void send(
      Follower follower, Request<R> request, Class<R> responseType, Consumer<R> onResponse) {
    int leaderId = follower.getLeaderId();
    int epoch = replica.getEpoch();
    int periodMs = config.timeouts().fetchMs();
    requests.send(
        leaderId,
        context.getLeaderEndpoint(follower),
        request,
        responseType,
        response -> {
          requests.delayNextRequest(leaderId, periodMs);
          onResponse.accept(response);
        },
        failure -> {
          requests.delayNextRequest(leaderId, periodMs);
          if (failure == OutboundRequest.Failure.UNSUPPORTED_VERSION) {
            oldLeaderEpoch = epoch;
          }
        });
  }
}
