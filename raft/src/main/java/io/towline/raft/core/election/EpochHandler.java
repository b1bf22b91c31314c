package io.towline.raft.core.election;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.EpochResponses;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.RequestChecks;
import java.util.Arrays;
import java.util.List;

/** Answers BeginQuorumEpoch and EndQuorumEpoch. */
public final class EpochHandler {
  private final ReplicaContext context;
  private final RaftConfig config;
  private final Replica replica;
  private final Leadership leadership;
  private final ForkCheck forkCheck;

  public EpochHandler(
      ReplicaContext context, Replica replica, Leadership leadership, ForkCheck forkCheck) {
    this.context = context;
    this.replica = replica;
    this.leadership = leadership;
    this.forkCheck = forkCheck;
    config = context.config();
  }

  public BeginQuorumEpochResponse handleBegin(
      BeginQuorumEpochRequest request, String listenerName) {
    BeginQuorumEpochRequest.Partition begin =
        MetadataPartition.findOnly(request.topics(), BeginQuorumEpochRequest.Topic::partitions);
    boolean isAddressed =
        begin != null
            && MetadataPartition.matches(
                request.topics().getFirst().topicName(), begin.partitionIndex());
    ErrorCode error = RequestChecks.checkAddress(config, request.clusterId(), isAddressed);
    if (begin == null || error != ErrorCode.NONE) {
      return new BeginQuorumEpochResponse(error.code(), List.of(), List.of());
    }
    if (config.localKey().equals(new ReplicaKey(request.voterId(), begin.voterDirectoryId()))
        && !forkCheck.checkLeader(begin.leaderId(), begin.leaderEpoch())) {
      // This error has no epoch, so the sender keeps its leadership.
      return new BeginQuorumEpochResponse(
          ErrorCode.BROKER_NOT_AVAILABLE.code(), List.of(), List.of());
    }
    error = adoptLeader(begin.leaderEpoch(), begin.leaderId(), request.leaderEndpoints());
    if (error == ErrorCode.NONE) {
      replica.resumeFollowing();
      error = RequestChecks.checkVoterKey(config, request.voterId(), begin.voterDirectoryId());
    }
    return EpochResponses.buildBegin(replica.getView(), error, listenerName);
  }

  public EndQuorumEpochResponse handleEnd(EndQuorumEpochRequest request, String listenerName) {
    EndQuorumEpochRequest.Partition end =
        MetadataPartition.findOnly(request.topics(), EndQuorumEpochRequest.Topic::partitions);
    boolean isAddressed =
        end != null
            && MetadataPartition.matches(
                request.topics().getFirst().topicName(), end.partitionIndex());
    ErrorCode error = RequestChecks.checkAddress(config, request.clusterId(), isAddressed);
    if (end == null || error != ErrorCode.NONE) {
      return new EndQuorumEpochResponse(error.code(), List.of(), List.of());
    }
    List<ReplicaKey> successors = listSuccessors(end);
    boolean isTransfer = end.leaderId() == ReservedValues.TRANSFER_LEADER_ID;
    if (!isTransfer && !forkCheck.checkResignedLeader(end.leaderEpoch())) {
      return new EndQuorumEpochResponse(
          ErrorCode.BROKER_NOT_AVAILABLE.code(), List.of(), List.of());
    }
    error =
        isTransfer
            ? leadership.beginTransfer(
                end.leaderEpoch(), successors.isEmpty() ? -1 : successors.getFirst().nodeId())
            : adoptLeader(end.leaderEpoch(), end.leaderId(), request.leaderEndpoints());
    // The response describes the epoch that ended, even if this node campaigns at once.
    QuorumView view = replica.getView();
    if (error == ErrorCode.NONE && !isTransfer) {
      handleResignation(end.leaderId(), successors);
    }
    return EpochResponses.buildEnd(view, error, listenerName);
  }

  private ErrorCode adoptLeader(int epoch, int leaderId, List<Listener> listeners) {
    ErrorCode error = RequestChecks.checkSender(replica.getEpoch(), epoch, leaderId);
    if (error != ErrorCode.NONE) {
      return error;
    }
    if (leaderId == config.localId()) {
      return ErrorCode.INVALID_REQUEST;
    }
    replica.observeLeader(new LeaderHint(epoch, leaderId, EndpointCodec.toEndpoints(listeners)));
    return ErrorCode.NONE;
  }

  private void handleResignation(int leaderId, List<ReplicaKey> successors) {
    Follower follower = replica.findFollower();
    if (follower == null || follower.getLeaderId() != leaderId || follower.isLeaderResigned()) {
      return;
    }
    if (successors.isEmpty()) {
      replica.suspectLeader(follower, "it has restarted");
    } else if (successors.getFirst().matches(context.config().localKey())
        && replica.canCampaign()) {
      // The leader is gone for certain, so a pre-vote would protect nothing. Stock followers
      // would also deny it (KAFKA-20895).
      replica.becomeCandidate("named as successor by leader " + leaderId);
    } else if (replica.getRole() instanceof Follower) {
      replica.getTimer().startDeferred(replica.getRank());
    }
    follower.setLeaderResigned();
  }

  private static List<ReplicaKey> listSuccessors(EndQuorumEpochRequest.Partition end) {
    if (end.preferredCandidates().isEmpty()) {
      return Arrays.stream(end.preferredSuccessors())
          .mapToObj(id -> new ReplicaKey(id, Uuid.ZERO))
          .toList();
    }
    return end.preferredCandidates().stream()
        .map(candidate -> new ReplicaKey(candidate.candidateId(), candidate.candidateDirectoryId()))
        .toList();
  }
}
