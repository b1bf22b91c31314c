package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.VoterProgress;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies that a Fetch under a static voter's id comes from that voter. A stock broker with the
 * same id sends an equal Fetch, except for its directory id, and does not sync its log. The leader
 * therefore names that directory id in a BeginQuorumEpoch to the voter's address, which answers
 * INVALID_VOTER_KEY unless the directory is its own. The result lasts until the epoch ends or the
 * sender restarts.
 */
final class VoterKeyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(VoterKeyCheck.class);
  private static final int MAX_UNVERIFIED_KEY_COUNT = 64;
  private static final int RETRY_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private final Replica replica;
  private final WarningTimer warningTimer = new WarningTimer();

  /** Each key has its own tracker, so that a broker's key cannot delay the voter's. */
  private final Map<ReplicaKey, RequestTracker> requestsByKey = new HashMap<>();

  /** By key, the connection of its last Fetch. */
  private final Map<ReplicaKey, @Nullable Object> connectionsByKey = new HashMap<>();

  /** The keys to which the voter's address has answered INVALID_VOTER_KEY. */
  private final Set<ReplicaKey> refusedKeys = new HashSet<>();

  VoterKeyCheck(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /**
   * Revokes the verification of a sender that may have restarted, because it may now be a broker on
   * the voter's directory. A new process uses a new connection, and has no high watermark.
   */
  void recordFetch(FetchCall call, @Nullable Object connection) {
    ReplicaKey sender = call.replicaKey();
    VoterProgress voter =
        replica.getRole() instanceof Leader leader ? leader.findVoter(sender) : null;
    if (voter == null || voter.getKey().equals(sender)) {
      return;
    }
    if (connectionsByKey.size() >= MAX_UNVERIFIED_KEY_COUNT) {
      connectionsByKey.clear();
    }
    Object previous = connectionsByKey.put(sender, connection);
    if (!Objects.equals(previous, connection) && !call.reportsHighWatermark()) {
      voter.revokeVerification(sender);
      RequestTracker requests = requestsByKey.remove(sender);
      if (requests != null) {
        requests.cancel();
      }
    }
  }

  /**
   * Returns whether {@code sender}, which matches {@code voter}, is known to be that voter.
   * Otherwise asks the voter's address, if a request is due. Only the leader may call it.
   */
  boolean verifySender(VoterProgress voter, ReplicaKey sender) {
    if (voter.isVerified(sender)) {
      return true;
    }
    if (requestsByKey.size() >= MAX_UNVERIFIED_KEY_COUNT) {
      requestsByKey.clear();
    }
    RequestTracker requests =
        requestsByKey.computeIfAbsent(
            sender, _ -> context.createTracker(OutboundRequest.Lane.CONTROL));
    RaftEndpoint endpoint = context.findPeerEndpoint(sender.nodeId());
    if (endpoint != null && requests.isReady(sender.nodeId())) {
      requests.send(
          sender.nodeId(),
          endpoint,
          context.requests().buildBeginEpoch(sender, replica.getEpoch()),
          BeginQuorumEpochResponse.class,
          response -> handleResponse(voter, sender, endpoint, requests, response),
          failure -> warnUnverified(voter, sender, endpoint, failure.name()));
    }
    return isTrustedByReport(voter, sender);
  }

  /** Only a controller sends UpdateRaftVoter, and it may have moved to an unknown address. */
  private boolean isTrustedByReport(VoterProgress voter, ReplicaKey sender) {
    return voter.isReported(sender) && !refusedKeys.contains(sender);
  }

  private void handleResponse(
      VoterProgress voter,
      ReplicaKey sender,
      RaftEndpoint endpoint,
      RequestTracker requests,
      BeginQuorumEpochResponse response) {
    BeginQuorumEpochResponse.Partition answer =
        MetadataPartition.findOnly(response.topics(), BeginQuorumEpochResponse.Topic::partitions);
    ErrorCode error = ErrorCode.forCode(answer == null ? response.errorCode() : answer.errorCode());
    if (answer != null && error == ErrorCode.NONE) {
      voter.setVerifiedKey(sender);
      refusedKeys.remove(sender);
      requestsByKey.remove(sender);
    } else if (error == ErrorCode.FENCED_LEADER_EPOCH) {
      requests.backOff(sender.nodeId());
    } else {
      requests.delayNextRequest(sender.nodeId(), RETRY_INTERVAL_MS);
      if (error == ErrorCode.INVALID_VOTER_KEY) {
        recordRefusal(voter, sender);
      }
      warnUnverified(voter, sender, endpoint, error.name());
    }
    replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
  }

  private void recordRefusal(VoterProgress voter, ReplicaKey sender) {
    if (refusedKeys.size() >= MAX_UNVERIFIED_KEY_COUNT) {
      refusedKeys.clear();
    }
    refusedKeys.add(sender);
    if (voter.isLastSender(sender)) {
      voter.recordInvalidFetch();
    }
  }

  private void warnUnverified(
      VoterProgress voter, ReplicaKey sender, RaftEndpoint endpoint, String result) {
    if (!isTrustedByReport(voter, sender) && warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "A node with node.id={} and directory.id={} does not count toward the quorum: that voter's address {}:{} has not confirmed the directory id ({}). If it is another node, change its node.id. If it is that voter, correct controller.quorum.voters.",
          sender.nodeId(),
          sender.directoryId(),
          endpoint.host(),
          endpoint.port(),
          result);
    }
  }
}
