package io.towline.raft.core.voters;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.ReplicaProgress;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.VoterProgress;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/** Answers DescribeQuorum. */
public final class QuorumDescriber {
  // Clients show these texts, and stock sends exactly these.
  private static final String UNKNOWN_PARTITION_MESSAGE =
      "This server does not host this topic-partition.";
  private static final String NOT_LEADER_MESSAGE =
      "For requests intended only for the leader, this error indicates that the broker is not the"
          + " current leader. For requests intended for any replica, this error indicates that the"
          + " broker is not a replica of the topic partition.";

  private final ReplicaContext context;
  private final Replica replica;
  private final ObserverRegistry observers;

  public QuorumDescriber(ReplicaContext context, Replica replica, ObserverRegistry observers) {
    this.context = context;
    this.replica = replica;
    this.observers = observers;
  }

  public DescribeQuorumResponse handleDescribe(
      DescribeQuorumRequest request, InboundRequest inbound) {
    DescribeQuorumRequest.Partition requested =
        MetadataPartition.findOnly(request.topics(), DescribeQuorumRequest.Topic::partitions);
    if (requested == null
        || !MetadataPartition.matches(
            request.topics().getFirst().topicName(), requested.partitionIndex())) {
      return rejectRequest(
          request, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION, UNKNOWN_PARTITION_MESSAGE, List.of());
    }
    if (!(replica.getRole() instanceof Leader leader)) {
      return rejectRequest(
          request,
          ErrorCode.NOT_LEADER_OR_FOLLOWER,
          NOT_LEADER_MESSAGE,
          inbound.needsVoterAddresses()
              ? describeNodes(context.getVoterSet().voters())
              : List.of());
    }
    // Stock lists voters in the iteration order of a hash map by id.
    var voters = new HashMap<Integer, Voter>();
    context.getVoterSet().voters().forEach(voter -> voters.put(voter.nodeId(), voter));
    var partition =
        new DescribeQuorumResponse.Partition(
            MetadataPartition.INDEX,
            ErrorCode.NONE.code(),
            "",
            context.config().localId(),
            replica.getEpoch(),
            leader.getHighWatermark(),
            voters.values().stream().map(voter -> describeVoter(leader, voter.key())).toList(),
            inbound.needsObservers() ? describeObservers() : List.of());
    return new DescribeQuorumResponse(
        ErrorCode.NONE.code(),
        "",
        List.of(new DescribeQuorumResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        describeNodes(voters.values()));
  }

  private static List<DescribeQuorumResponse.Node> describeNodes(Collection<Voter> voters) {
    return voters.stream()
        .map(voter ->
            new DescribeQuorumResponse.Node(
                voter.nodeId(), EndpointCodec.toListeners(voter.endpoints())))
        .toList();
  }

  private DescribeQuorumResponse.ReplicaState describeVoter(Leader leader, ReplicaKey key) {
    VoterProgress voter = leader.findVoter(key);
    return voter == null ? describeLeader(key) : toReplicaState(voter.getProgress());
  }

  private DescribeQuorumResponse.ReplicaState describeLeader(ReplicaKey key) {
    long nowMs = context.clock().getWallClockMs();
    return new DescribeQuorumResponse.ReplicaState(
        key.nodeId(), key.directoryId(), context.log().getEnd().endOffset(), nowMs, nowMs);
  }

  private List<DescribeQuorumResponse.ReplicaState> describeObservers() {
    var states = new ArrayList<DescribeQuorumResponse.ReplicaState>();
    long nowMs = context.clock().getWallClockMs();
    for (ReplicaProgress observer : observers.listObservers(replica.getEpoch(), nowMs)) {
      if (!context.getVoterSet().contains(observer.key())) {
        states.add(toReplicaState(observer));
      }
    }
    if (!context.isVoter()) {
      states.add(describeLeader(context.config().localKey()));
    }
    states.sort(
        Comparator.comparingInt(DescribeQuorumResponse.ReplicaState::replicaId)
            .thenComparing(DescribeQuorumResponse.ReplicaState::replicaDirectoryId));
    return states;
  }

  private static DescribeQuorumResponse.ReplicaState toReplicaState(ReplicaProgress progress) {
    return new DescribeQuorumResponse.ReplicaState(
        progress.key().nodeId(),
        progress.key().directoryId(),
        progress.endOffset(),
        progress.lastFetchMs(),
        progress.lastCaughtUpMs());
  }

  private static DescribeQuorumResponse rejectRequest(
      DescribeQuorumRequest request,
      ErrorCode error,
      String message,
      List<DescribeQuorumResponse.Node> nodes) {
    var topics = new ArrayList<DescribeQuorumResponse.Topic>();
    for (DescribeQuorumRequest.Topic topic : request.topics()) {
      List<DescribeQuorumResponse.Partition> partitions =
          topic.partitions().stream()
              .map(partition ->
                  new DescribeQuorumResponse.Partition(
                      partition.partitionIndex(),
                      error.code(),
                      message,
                      0,
                      0,
                      0,
                      List.of(),
                      List.of()))
              .toList();
      topics.add(new DescribeQuorumResponse.Topic(topic.topicName(), partitions));
    }
    return new DescribeQuorumResponse(ErrorCode.NONE.code(), "", topics, nodes);
  }
}
