package io.towline.raft.core.voters;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.LeaderChangeMessage;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.ReplicaProgress;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.EndpointCodec;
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

  /** The content of the response to a change. */
  private record Outcome(ErrorCode error, @Nullable String message) {
    static final Outcome SUCCESS = new Outcome(ErrorCode.NONE, null);
    static final Outcome NOT_LEADER = new Outcome(ErrorCode.NOT_LEADER_OR_FOLLOWER, "");
    static final Outcome UNCOMMITTED =
        new Outcome(ErrorCode.REQUEST_TIMED_OUT, "The voter change has not committed");
  }

  /** A change whose response is outstanding. */
  private static final class PendingChange {
    final InboundRequest inbound;
    final Leader leader;
    final long deadlineMs;
    long endOffset = Long.MAX_VALUE;

    /** The response once {@link #endOffset} has committed. */
    Outcome outcome = Outcome.SUCCESS;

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
    List<RaftEndpoint> endpoints = EndpointCodec.toEndpoints(request.listeners());
    PendingChange change = admitChange(inbound, request.clusterId(), key, endpoints);
    if (change == null) {
      return;
    }
    // Each change has its own tracker: an expired one may still have a request in flight.
    context
        .createTracker(OutboundRequest.Lane.CONTROL)
        .send(
            key.nodeId(),
            requireNonNull(RaftEndpoint.find(endpoints, config.listenerName())),
            ApiVersionsRequest.DEFAULT,
            ApiVersionsResponse.class,
            response -> continueAddition(change, request, response),
            failure -> abortAddition(change, key, "its ApiVersions request failed: " + failure));
  }

  public void handleRemove(InboundRequest inbound, RemoveRaftVoterRequest request) {
    var key = new ReplicaKey(request.voterId(), request.voterDirectoryId());
    PendingChange change = admitChange(inbound, request.clusterId(), key, null);
    if (change != null) {
      LOG.info("Removing voter {}", key);
      appendVoterSet(change, context.getVoterSet().without(key.nodeId()));
    }
  }

  /** Answers the pending change once it has committed, expired or lost its leader. */
  public void poll() {
    PendingChange change = pending;
    if (change == null) {
      return;
    }
    if (change.leader.getHighWatermark() >= change.endOffset) {
      completeChange(change, change.outcome);
    } else if (!change.leader.equals(replica.getRole())) {
      // Clients resend after NOT_LEADER_OR_FOLLOWER, and the next leader may commit an appended
      // change.
      boolean mayCommit =
          change.endOffset != Long.MAX_VALUE && change.outcome.equals(Outcome.SUCCESS);
      completeChange(change, mayCommit ? Outcome.UNCOMMITTED : Outcome.NOT_LEADER);
    } else if (context.clock().hasExpired(change.deadlineMs)) {
      completeChange(change, Outcome.UNCOMMITTED);
    }
  }

  /**
   * Begins an addition, or a removal if {@code endpoints} is null.
   *
   * @return null if the change is refused
   */
  private @Nullable PendingChange admitChange(
      InboundRequest inbound,
      @Nullable String clusterId,
      ReplicaKey key,
      @Nullable List<RaftEndpoint> endpoints) {
    Outcome refusal = checkRequest(clusterId, key, endpoints);
    if (refusal != null) {
      respond(inbound, refusal);
      return null;
    }
    long deadlineMs = context.clock().getNowMs() + config.timeouts().requestMs();
    var change = new PendingChange(inbound, (Leader) replica.getRole(), deadlineMs);
    pending = change;
    Outcome conflict = findConflict(key, endpoints != null);
    if (conflict != null) {
      refuseAfterCommit(change, conflict);
      return null;
    }
    return change;
  }

  /** Returns a refusal that is retriable or holds in every state of the log, or null. */
  private @Nullable Outcome checkRequest(
      @Nullable String clusterId, ReplicaKey key, @Nullable List<RaftEndpoint> endpoints) {
    if (RequestChecks.isOtherCluster(config, clusterId)) {
      String message = VoterChangeMessages.describeOtherCluster(clusterId, config.clusterId());
      return new Outcome(ErrorCode.INCONSISTENT_CLUSTER_ID, message);
    }
    if (!(replica.getRole() instanceof Leader leader)) {
      return Outcome.NOT_LEADER;
    }
    if (!key.isComplete()) {
      return new Outcome(
          ErrorCode.INVALID_REQUEST, VoterChangeMessages.describeInvalidVoter(endpoints != null));
    }
    if (endpoints != null && RaftEndpoint.find(endpoints, config.listenerName()) == null) {
      String message =
          VoterChangeMessages.describeMissingListener(endpoints, config.listenerName());
      return new Outcome(ErrorCode.INVALID_REQUEST, message);
    }
    String blockingReason = findBlockingReason(leader);
    return blockingReason == null ? null : new Outcome(ErrorCode.REQUEST_TIMED_OUT, blockingReason);
  }

  /** Returns a refusal that depends on the local log, or null. */
  private @Nullable Outcome findConflict(ReplicaKey key, boolean isAddition) {
    VoterSet voterSet = context.getVoterSet();
    if (context.log().getVoterHistory().kraftVersion() == 0) {
      String message = VoterChangeMessages.describeStaticQuorum(isAddition);
      return new Outcome(ErrorCode.UNSUPPORTED_VERSION, message);
    }
    if (isAddition && voterSet.find(key.nodeId()) != null) {
      String message = VoterChangeMessages.describeDuplicateVoter(key, voterSet);
      return new Outcome(ErrorCode.DUPLICATE_VOTER, message);
    }
    String configError = isAddition ? AdditionRules.findConfigError(context) : null;
    if (configError != null) {
      return new Outcome(
          ErrorCode.INVALID_REQUEST, VoterChangeMessages.describeAbortedAddition(key, configError));
    }
    if (!isAddition && (!voterSet.contains(key) || voterSet.size() == 1)) {
      String message = VoterChangeMessages.describeUnknownVoter(key, voterSet);
      return new Outcome(ErrorCode.VOTER_NOT_FOUND, message);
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
    List<Integer> laggingIds =
        AdditionRules.listLaggingVoterIds(change.leader, context.log().getVoterHistory());
    if (response.errorCode() != ErrorCode.NONE.code()) {
      abortAddition(change, key, "it answered " + ErrorCode.forCode(response.errorCode()));
    } else if (range.isEmpty()) {
      String reason = "it does not support kraft.version " + kraftVersion;
      completeChange(
          change,
          new Outcome(
              ErrorCode.INVALID_REQUEST, VoterChangeMessages.describeAbortedAddition(key, reason)));
    } else if (!isCaughtUp(key)) {
      abortAddition(change, key, "it is lagging behind");
    } else if (!laggingIds.isEmpty()) {
      abortAddition(
          change,
          key,
          "voters %s have not fetched the current voter set. Start or remove them."
              .formatted(laggingIds));
    } else if (change.equals(pending) && change.leader.equals(replica.getRole())) {
      LOG.info("Adding voter {}", key);
      List<RaftEndpoint> endpoints = EndpointCodec.toEndpoints(request.listeners());
      var voter = new Voter(key, endpoints, range.get().minVersion(), range.get().maxVersion());
      appendVoterSet(change, context.getVoterSet().with(voter));
      if (!waitsForCommit(change)) {
        completeChange(change, Outcome.SUCCESS);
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
    completeChange(change, new Outcome(ErrorCode.REQUEST_TIMED_OUT, message));
  }

  /**
   * A deposed leader's log may be outdated. It cannot commit another record, so it answers with a
   * retriable error instead of {@code conflict}.
   */
  private void refuseAfterCommit(PendingChange change, Outcome conflict) {
    change.outcome = conflict;
    if (waitsForCommit(change)) {
      // LeaderChange is valid at every kraft.version, and no replica derives state from it.
      appendRecord(
          change, new LeaderChangeMessage((short) 0, config.localId(), List.of(), List.of()));
    } else {
      completeChange(change, conflict);
    }
  }

  /**
   * An auto-joining node cannot fetch while it waits, and the commit may need its Fetch. It takes
   * no response as final.
   */
  private static boolean waitsForCommit(PendingChange change) {
    return !(change.inbound.request() instanceof AddRaftVoterRequest addition)
        || addition.ackWhenCommitted();
  }

  private void appendVoterSet(PendingChange change, VoterSet voterSet) {
    appendRecord(change, VoterRecords.toRecord(voterSet));
  }

  private void appendRecord(PendingChange change, ControlRecord record) {
    replica.appendControlRecords(change.leader, List.of(record));
    change.endOffset = context.log().getEnd().endOffset();
  }

  private void completeChange(PendingChange change, Outcome outcome) {
    if (change.equals(pending)) {
      pending = null;
      respond(change.inbound, outcome);
    }
  }

  private void respond(InboundRequest inbound, Outcome outcome) {
    Response response =
        inbound.request() instanceof AddRaftVoterRequest
            ? new AddRaftVoterResponse(0, outcome.error.code(), outcome.message)
            : new RemoveRaftVoterResponse(0, outcome.error.code(), outcome.message);
    context.outbox().respond(inbound, response);
  }
}
