package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse.ReplicaState;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.Listener;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.testkit.Waits;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Transfers the quorum's leadership, and in a dynamic quorum also removes one voter at a time and
 * adds it again. It is the only client that changes the voters, so it knows the answers to expect.
 */
final class QuorumChanger implements Client {
  private record Voter(int id, Uuid directoryId, List<Listener> listeners) {}

  /** A controller that claims to lead, which a deposed leader may also do. */
  private record Leader(NodeChannel channel, DescribeQuorumResponse description) {
    DescribeQuorumResponse.Partition getQuorum() {
      return description.topics().getFirst().partitions().getFirst();
    }
  }

  private static final String METADATA_TOPIC = "__cluster_metadata";
  private static final DescribeQuorumRequest DESCRIBE_REQUEST =
      new DescribeQuorumRequest(
          List.of(
              new DescribeQuorumRequest.Topic(
                  METADATA_TOPIC, List.of(new DescribeQuorumRequest.Partition(0)))));

  /** The leader id by which an EndQuorumEpoch request asks a Towline leader to hand over. */
  private static final int TRANSFER_LEADER_ID = -2;

  private static final int MAX_INTERVAL_MS = 3000;
  private static final int ADDITION_TIMEOUT_MS = 2000;

  private final Target target;
  private final HistoryWriter history;
  private final List<NodeChannel> channels = new ArrayList<>();

  /** The voter that is being removed, or added again if {@code isRemoved}. */
  private @Nullable Voter changedVoter;

  private boolean isRemoved;

  /** Whether an earlier attempt at the current change may have taken effect. */
  private boolean isOutcomeUnknown;

  QuorumChanger(Target target, HistoryWriter history) {
    this.target = target;
    this.history = history;
    target
        .controllers()
        .keySet()
        .forEach(id -> channels.add(target.createChannel(id, Target.REQUEST_TIMEOUT)));
  }

  @Override
  public void runStep() {
    var random = ThreadLocalRandom.current();
    Waits.sleep(Duration.ofMillis(random.nextInt(MAX_INTERVAL_MS)));
    findLeader()
        .ifPresent(leader -> {
          List<ReplicaState> voters = leader.getQuorum().currentVoters();
          ReplicaState drawn = voters.get(random.nextInt(voters.size()));
          if (random.nextInt(3) == 0) {
            transferLeadership(leader, drawn);
          } else if (changedVoter != null) {
            changeVoter(leader, changedVoter);
          } else if (!drawn.replicaDirectoryId().equals(Uuid.ZERO)) {
            changeVoter(leader, describeVoter(leader, drawn));
          }
        });
  }

  @Override
  public void close() {
    channels.forEach(NodeChannel::close);
  }

  /** Completes the current change, and waits until every controller is a voter. */
  void restoreVoters() {
    Waits.waitUntil(
        "every controller to be a voter",
        () -> {
          Leader leader = findLeader().orElseThrow();
          if (changedVoter != null) {
            changeVoter(leader, changedVoter);
            return false;
          }
          return leader.getQuorum().currentVoters().size() == target.controllers().size();
        });
  }

  private Optional<Leader> findLeader() {
    Collections.shuffle(channels);
    return channels.stream()
        .flatMap(channel ->
            channel.send(DESCRIBE_REQUEST, 2).map(reply -> new Leader(channel, reply)).stream())
        .filter(leader -> leader.description().errorCode() == ErrorCode.NONE.code())
        .filter(leader -> leader.getQuorum().errorCode() == ErrorCode.NONE.code())
        .findFirst();
  }

  private void transferLeadership(Leader leader, ReplicaState successor) {
    if (successor.replicaId() == leader.getQuorum().leaderId()) {
      return;
    }
    var partition =
        new EndQuorumEpochRequest.Partition(
            0,
            TRANSFER_LEADER_ID,
            leader.getQuorum().leaderEpoch(),
            new int[0],
            List.of(new EndQuorumEpochRequest.Candidate(successor.replicaId(), Uuid.ZERO)));
    var topic = new EndQuorumEpochRequest.Topic(METADATA_TOPIC, List.of(partition));
    // A stock leader refuses, and so does one whose epoch has ended.
    leader.channel().send(new EndQuorumEpochRequest(null, List.of(topic), List.of()), 1).stream()
        .flatMap(response -> response.topics().stream())
        .filter(result -> result.partitions().getFirst().errorCode() == ErrorCode.NONE.code())
        .forEach(_ -> history.appendAction("leadership transfers"));
  }

  private static Voter describeVoter(Leader leader, ReplicaState voter) {
    List<Listener> listeners =
        leader.description().nodes().stream()
            .filter(node -> node.nodeId() == voter.replicaId())
            .flatMap(node -> node.listeners().stream())
            .toList();
    return new Voter(voter.replicaId(), voter.replicaDirectoryId(), listeners);
  }

  private void changeVoter(Leader leader, Voter voter) {
    changedVoter = voter;
    ErrorCode error =
        sendChange(leader.channel(), voter)
            .map(ErrorCode::forCode)
            .orElse(ErrorCode.NETWORK_EXCEPTION);
    if (error.isRetriable()) {
      isOutcomeUnknown = true;
      return;
    }
    ErrorCode repetitionError = isRemoved ? ErrorCode.DUPLICATE_VOTER : ErrorCode.VOTER_NOT_FOUND;
    if (error != ErrorCode.NONE && !(error == repetitionError && isOutcomeUnknown)) {
      history.appendFailure(
          "change of %s with isRemoved=%b on node %d"
              .formatted(voter, isRemoved, leader.getQuorum().leaderId()),
          error);
    }
    history.appendAction(isRemoved ? "voter additions" : "voter removals");
    isOutcomeUnknown = false;
    isRemoved = !isRemoved;
    changedVoter = isRemoved ? voter : null;
  }

  private Optional<Short> sendChange(NodeChannel channel, Voter voter) {
    if (isRemoved) {
      var request =
          new AddRaftVoterRequest(
              null, ADDITION_TIMEOUT_MS, voter.id(), voter.directoryId(), voter.listeners(), true);
      return channel.send(request, 1).map(AddRaftVoterResponse::errorCode);
    }
    return channel
        .send(new RemoveRaftVoterRequest(null, voter.id(), voter.directoryId()), 0)
        .map(RemoveRaftVoterResponse::errorCode);
  }
}
