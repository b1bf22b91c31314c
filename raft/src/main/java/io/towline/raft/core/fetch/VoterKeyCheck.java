package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.runtime.WarningTimer;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies that a Fetch under a static voter's id comes from that voter. A stock broker with the
 * same id sends an equal Fetch, except for its directory id, and does not sync its log. The leader
 * therefore names that directory id in a BeginQuorumEpoch to the voter's address, which answers
 * INVALID_VOTER_KEY unless the directory is its own.
 */
final class VoterKeyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(VoterKeyCheck.class);
  private static final int MAX_UNVERIFIED_KEY_COUNT = 64;
  private static final int RETRY_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private final Replica replica;
  private final WarningTimer warningTimer = new WarningTimer();

  /** By voter id, the directory id that its address has confirmed last. */
  private final Map<Integer, Uuid> verifiedDirectoryIds = new HashMap<>();

  /** Each key has its own tracker, so that a broker's key cannot delay the voter's. */
  private final Map<ReplicaKey, RequestTracker> requestsByKey = new HashMap<>();

  VoterKeyCheck(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /**
   * Returns whether {@code sender}, which matches {@code voterKey}, is known to be that voter.
   * Otherwise asks the voter's address, if a request is due. Only the leader may call it.
   */
  boolean verifySender(ReplicaKey voterKey, ReplicaKey sender) {
    // Only a controller sends UpdateRaftVoter, and it may have moved to an unknown address.
    Voter reported =
        replica.getRole() instanceof Leader leader
            ? leader.getReportedVoters().get(sender.nodeId())
            : null;
    if (reported != null && reported.key().equals(sender)) {
      verifiedDirectoryIds.put(sender.nodeId(), sender.directoryId());
    }
    if (voterKey.equals(sender)
        || sender.directoryId().equals(verifiedDirectoryIds.get(sender.nodeId()))) {
      return true;
    }
    if (requestsByKey.size() >= MAX_UNVERIFIED_KEY_COUNT) {
      requestsByKey.clear();
    }
    RequestTracker requests =
        requestsByKey.computeIfAbsent(
            sender, _ -> context.createTracker(OutboundRequest.Lane.CONTROL));
    Endpoint endpoint = context.findPeerEndpoint(sender.nodeId());
    if (endpoint != null && requests.isReady(sender.nodeId())) {
      requests.send(
          sender.nodeId(),
          endpoint,
          context.requests().buildBeginEpoch(sender, replica.getEpoch()),
          BeginQuorumEpochResponse.class,
          response -> handleResponse(sender, endpoint, requests, response),
          failure -> warnUnverified(sender, endpoint, failure.name()));
    }
    return false;
  }

  private void handleResponse(
      ReplicaKey sender,
      Endpoint endpoint,
      RequestTracker requests,
      BeginQuorumEpochResponse response) {
    BeginQuorumEpochResponse.Partition answer =
        MetadataPartition.findOnly(response.topics(), BeginQuorumEpochResponse.Topic::partitions);
    ErrorCode error = ErrorCode.forCode(answer == null ? response.errorCode() : answer.errorCode());
    if (answer != null && error == ErrorCode.NONE) {
      verifiedDirectoryIds.put(sender.nodeId(), sender.directoryId());
      requestsByKey.remove(sender);
    } else if (error == ErrorCode.FENCED_LEADER_EPOCH) {
      requests.backOff(sender.nodeId());
    } else {
      requests.delayNextRequest(sender.nodeId(), RETRY_INTERVAL_MS);
      warnUnverified(sender, endpoint, error.name());
    }
    replica.observeLeader(LeaderHint.read(response, context.config().listenerName()));
  }

  private void warnUnverified(ReplicaKey sender, Endpoint endpoint, String result) {
    if (warningTimer.tryAcquire(context.clock())) {
      LOG.warn(
          "A node with node.id={} and directory.id={} does not count toward the quorum: that voter's address {}:{} has not confirmed the directory id ({}). If it is a broker, change its node.id. If it is that voter, correct controller.quorum.voters.",
          sender.nodeId(),
          sender.directoryId(),
          endpoint.host(),
          endpoint.port(),
          result);
    }
  }
}
