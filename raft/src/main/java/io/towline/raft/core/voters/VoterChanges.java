package io.towline.raft.core.voters;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.ReplicaProgress;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.Listeners;
import io.towline.raft.core.wire.RequestChecks;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and removes voters, one at a time, so that the majorities of consecutive voter sets overlap.
 */
public final class VoterChanges {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanges.class);
  private static final String KRAFT_VERSION_FEATURE = "kraft.version";
  private static final long MAX_FETCH_AGE_MS = 3_600_000;

  /** The reason for refusing a change. */
  private record Refusal(ErrorCode error, String message) {}

  /** A change whose response is outstanding. */
  private static final class PendingChange {
    final InboundRequest inbound;
    final Leader leader;
    final long deadlineMs;
    long endOffset = Long.MAX_VALUE;

    /** The response once {@link #endOffset} has committed. */
    ErrorCode error = ErrorCode.NONE;

    @Nullable String message;

    PendingChange(InboundRequest inbound, Leader leader, long deadlineMs) {
      this.inbound = inbound;
      this.leader = leader;
      this.deadlineMs = deadlineMs;
    }
  }

  private final ReplicaContext context;
  private final RaftConfig config;
  private final Replica replica;
  private final ObserverRegistry observers;
  private @Nullable PendingChange pending;

  public VoterChanges(ReplicaContext context, Replica replica, ObserverRegistry observers) {
    this.context = context;
    this.replica = replica;
    this.observers = observers;
    config = context.config();
  }

  /** Returns why the leader cannot append a voter set now, or null if it can. */
  @Nullable String findBlockingReason(Leader leader) {
    if (pending != null || leader.getHandover() != null) {
      return "Another voter change or a handover is in progress";
    }
    // An earlier leader's uncommitted change may still win until this epoch has committed.
    if (leader.getHighWatermark() < 0) {
      return "The leader has not yet committed a record in its epoch";
    }
    return context.log().isVoterSetCommitted() ? null : "The latest voter set is not committed";
  }

  public void handleAdd(InboundRequest inbound, AddRaftVoterRequest request) {
    var key = new ReplicaKey(request.voterId(), request.voterDirectoryId());
    List<Endpoint> endpoints = Listeners.toEndpoints(request.listeners());
    Refusal refusal = checkChange(request.clusterId(), key, endpoints);
    if (refusal != null) {
      respond(inbound, refusal.error, refusal.message);
      return;
    }
    if (context.getVoterSet().find(key.nodeId()) != null) {
      String message = VoterChangeMessages.describeDuplicateVoter(key, context.getVoterSet());
      // An auto-joining node takes no response as final, and the commit may need its Fetch.
      if (request.ackWhenCommitted()) {
        refuseAfterCommit(inbound, ErrorCode.DUPLICATE_VOTER, message);
      } else {
        respond(inbound, ErrorCode.DUPLICATE_VOTER, message);
      }
      return;
    }
    PendingChange change = beginChange(inbound);
    // Each change has its own tracker: an expired one may still have a request in flight.
    context
        .createTracker(OutboundRequest.Lane.CONTROL)
        .send(
            key.nodeId(),
            requireNonNull(Endpoint.find(endpoints, config.listenerName())),
            ApiVersionsRequest.DEFAULT,
            ApiVersionsResponse.class,
            response -> continueAddition(change, request, response),
            failure -> abortAddition(change, key, "its ApiVersions request failed: " + failure));
  }

  public void handleRemove(InboundRequest inbound, RemoveRaftVoterRequest request) {
    var key = new ReplicaKey(request.voterId(), request.voterDirectoryId());
    VoterSet voterSet = context.getVoterSet();
    Refusal refusal = checkChange(request.clusterId(), key, null);
    if (refusal != null) {
      respond(inbound, refusal.error, refusal.message);
    } else if (!voterSet.contains(key) || voterSet.size() == 1) {
      String message = VoterChangeMessages.describeUnknownVoter(key, voterSet);
      refuseAfterCommit(inbound, ErrorCode.VOTER_NOT_FOUND, message);
    } else {
      LOG.info("Removing voter {}", key);
      appendVoterSet(beginChange(inbound), voterSet.without(key.nodeId()));
    }
  }

  /** Answers the pending change once it has committed, expired or lost its leader. */
  public void poll() {
    PendingChange change = pending;
    if (change == null) {
      return;
    }
    if (change.leader.getHighWatermark() >= change.endOffset) {
      completeChange(change, change.error, change.message);
    } else if (!change.leader.equals(replica.getRole())) {
      completeChange(change, ErrorCode.NOT_LEADER_OR_FOLLOWER, "");
    } else if (context.clock().hasExpired(change.deadlineMs)) {
      completeChange(change, ErrorCode.REQUEST_TIMED_OUT, "The voter change has not committed");
    }
  }

  /** Checks an addition, or a removal if {@code endpoints} is null. */
  private @Nullable Refusal checkChange(
      @Nullable String clusterId, ReplicaKey key, @Nullable List<Endpoint> endpoints) {
    if (RequestChecks.isOtherCluster(config, clusterId)) {
      String message = VoterChangeMessages.describeOtherCluster(clusterId, config.clusterId());
      return new Refusal(ErrorCode.INCONSISTENT_CLUSTER_ID, message);
    }
    if (!(replica.getRole() instanceof Leader leader)) {
      return new Refusal(ErrorCode.NOT_LEADER_OR_FOLLOWER, "");
    }
    if (!key.isComplete()) {
      return new Refusal(
          ErrorCode.INVALID_REQUEST, VoterChangeMessages.describeInvalidVoter(endpoints != null));
    }
    if (endpoints != null && Endpoint.find(endpoints, config.listenerName()) == null) {
      String message =
          VoterChangeMessages.describeMissingListener(endpoints, config.listenerName());
      return new Refusal(ErrorCode.INVALID_REQUEST, message);
    }
    String blockingReason = findBlockingReason(leader);
    if (blockingReason != null) {
      return new Refusal(ErrorCode.REQUEST_TIMED_OUT, blockingReason);
    }
    if (context.log().getVoterHistory().kraftVersion() == 0) {
      String message = VoterChangeMessages.describeStaticQuorum(endpoints != null);
      return new Refusal(ErrorCode.UNSUPPORTED_VERSION, message);
    }
    return null;
  }

  private void continueAddition(
      PendingChange change, AddRaftVoterRequest request, ApiVersionsResponse response) {
    var key = new ReplicaKey(request.voterId(), request.voterDirectoryId());
    short kraftVersion = context.log().getVoterHistory().kraftVersion();
    Optional<ApiVersionsResponse.SupportedFeature> range =
        response.supportedFeatures().stream()
            .filter(feature -> feature.name().equals(KRAFT_VERSION_FEATURE))
            .filter(f -> f.minVersion() <= kraftVersion && kraftVersion <= f.maxVersion())
            .findFirst();
    if (response.errorCode() != ErrorCode.NONE.code()) {
      abortAddition(change, key, "it answered " + ErrorCode.forCode(response.errorCode()));
    } else if (range.isEmpty()) {
      String reason = "it does not support kraft.version " + kraftVersion;
      completeChange(
          change,
          ErrorCode.INVALID_REQUEST,
          VoterChangeMessages.describeAbortedAddition(key, reason));
    } else if (!isCaughtUp(key)) {
      abortAddition(change, key, "it is lagging behind");
    } else if (change.equals(pending) && change.leader.equals(replica.getRole())) {
      LOG.info("Adding voter {}", key);
      List<Endpoint> endpoints = Listeners.toEndpoints(request.listeners());
      var voter = new Voter(key, endpoints, range.get().minVersion(), range.get().maxVersion());
      appendVoterSet(change, context.getVoterSet().with(voter));
      // An auto-joining node cannot fetch while it waits, and the commit may need its Fetch.
      if (!request.ackWhenCommitted()) {
        completeChange(change, ErrorCode.NONE, null);
      }
    }
  }

  private boolean isCaughtUp(ReplicaKey key) {
    ReplicaProgress progress = observers.find(replica.getEpoch(), key);
    return progress != null
        && progress.lastCaughtUpMs() >= 0
        && context.clock().getWallClockMs() - progress.lastFetchMs() < MAX_FETCH_AGE_MS;
  }

  private void abortAddition(PendingChange change, ReplicaKey key, String reason) {
    String message = VoterChangeMessages.describeAbortedAddition(key, reason);
    completeChange(change, ErrorCode.REQUEST_TIMED_OUT, message);
  }

  /**
   * A deposed leader's voter set may be outdated. It cannot commit the unchanged set again, so it
   * answers with a retriable error instead of this refusal.
   */
  private void refuseAfterCommit(InboundRequest inbound, ErrorCode error, String message) {
    PendingChange change = beginChange(inbound);
    change.error = error;
    change.message = message;
    appendVoterSet(change, context.getVoterSet());
  }

  private PendingChange beginChange(InboundRequest inbound) {
    long deadlineMs = context.clock().getNowMs() + config.timeouts().requestMs();
    pending = new PendingChange(inbound, (Leader) replica.getRole(), deadlineMs);
    return pending;
  }

  private void appendVoterSet(PendingChange change, VoterSet voterSet) {
    replica.appendControlRecords(change.leader, List.of(VoterRecords.toRecord(voterSet)));
    change.endOffset = context.log().getEnd().endOffset();
  }

  private void completeChange(PendingChange change, ErrorCode error, @Nullable String message) {
    if (change.equals(pending)) {
      pending = null;
      respond(change.inbound, error, message);
    }
  }

  private void respond(InboundRequest inbound, ErrorCode error, @Nullable String message) {
    Response response =
        inbound.request() instanceof AddRaftVoterRequest
            ? new AddRaftVoterResponse(0, error.code(), message)
            : new RemoveRaftVoterResponse(0, error.code(), message);
    context.outbox().respond(inbound, response);
  }
}
