package io.towline.server.cli;

import io.towline.config.ConfigException;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.QuorumClient.Description;
import io.towline.server.client.QuorumClient.Leader;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.exit.CommandException;
import io.towline.server.inspect.ImageReader;
import io.towline.server.inspect.QuorumOptions;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.PartitionHealth;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code towline quorum transfer}. */
@Command(
    name = "transfer",
    description = {
      "Moves the quorum's leadership to another voter, without a restart.",
      "A Towline leader hands over to any voter. A stock leader cannot be asked to, so a Towline voter starts an election against it, which it may lose under load. From stock to stock, restart the leader."
    },
    footer = {"", "Example:", "  towline quorum transfer 2 --config controller.properties"})
final class TransferCommand implements Callable<Integer> {
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description = "The new leader. Default: the voter that is furthest ahead.")
  private @Nullable Integer requestedId;

  @Override
  public Integer call() throws IOException {
    try (QuorumClient quorum = quorumOptions.connect()) {
      MetadataImage image = ImageReader.readRemote(quorum);
      Description description = quorum.describeQuorum();
      int targetId = requestedId != null ? requestedId : selectSuccessor(description);
      for (int attempt = 0; description.leader().id() != targetId; attempt++) {
        if (attempt == MAX_ATTEMPTS) {
          throw new CommandException(
              "Node %d lost %d elections; node %d leads."
                  .formatted(targetId, MAX_ATTEMPTS, description.leader().id()));
        }
        requestTransfer(
            quorum,
            description,
            findHealthyVoter(
                ClusterStatus.create(description.partition(), image, PartitionHealth.HEALTHY),
                targetId));
        description = waitForNextEpoch(quorum, description.leader());
      }
      System.out.printf("Node %d leads epoch %d.%n", targetId, description.leader().epoch());
      return 0;
    }
  }

  private static int selectSuccessor(Description description) {
    return description.partition().currentVoters().stream()
        .filter(voter -> voter.replicaId() != description.leader().id())
        .max(Comparator.comparingLong(DescribeQuorumResponse.ReplicaState::logEndOffset))
        .orElseThrow(() -> new CommandException("The quorum has no other voter."))
        .replicaId();
  }

  private static ClusterStatus.Voter findHealthyVoter(ClusterStatus status, int id) {
    ClusterStatus.Voter target =
        status.voters().stream()
            .filter(voter -> voter.id() == id)
            .findFirst()
            .orElseThrow(() -> new ConfigException("Node %d is not a voter.".formatted(id)));
    if (target.lag().lagging()) {
      throw new CommandException("Voter %d is down or not caught up.".formatted(id));
    }
    return target;
  }

  private static void requestTransfer(
      QuorumClient quorum, Description description, ClusterStatus.Voter target) throws IOException {
    Leader leader = description.leader();
    short errorCode =
        sendEndEpoch(
            quorum,
            leader.address(),
            ReservedValues.TRANSFER_LEADER_ID,
            leader.epoch(),
            target.id());
    // Stock refuses a negative leader id and changes nothing.
    if (errorCode == ErrorCode.INVALID_REQUEST.code()) {
      if (target.kind().equals("stock")) {
        throw new CommandException(
            "Leader %d and voter %d both run stock Kafka, which moves leadership only when the leader stops."
                .formatted(leader.id(), target.id()));
      }
      // The request has no cluster id, and another cluster's node would adopt its epoch.
      quorum.requireFollower(description.getAddress(target.id()), leader);
      // A named successor asks for binding votes at once, and those depose the leader.
      errorCode =
          sendEndEpoch(
              quorum,
              description.getAddress(target.id()),
              leader.id(),
              leader.epoch(),
              target.id());
    }
    RequestException.requireSuccess("The transfer", errorCode);
  }

  private static short sendEndEpoch(
      QuorumClient quorum, InetSocketAddress address, int leaderId, int epoch, int successorId)
      throws IOException {
    var partition =
        new EndQuorumEpochRequest.Partition(
            0,
            leaderId,
            epoch,
            new int[] {successorId},
            List.of(new EndQuorumEpochRequest.Candidate(successorId, Uuid.ZERO)));
    EndQuorumEpochResponse response =
        quorum
            .getClient()
            .send(
                address,
                new EndQuorumEpochRequest(
                    null,
                    List.of(
                        new EndQuorumEpochRequest.Topic(
                            MetadataPartition.TOPIC_NAME, List.of(partition))),
                    List.of()));
    RequestException.requireSuccess("The transfer", response.errorCode());
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  private static Description waitForNextEpoch(QuorumClient quorum, Leader previous)
      throws IOException {
    return Retry.runUntilSuccess(
        ELECTION_TIMEOUT,
        () -> {
          Description description = quorum.describeQuorum();
          if (description.leader().epoch() <= previous.epoch()) {
            throw new RequestException(
                "Node %d still leads epoch %d.".formatted(previous.id(), previous.epoch()));
          }
          return description;
        });
  }
}
