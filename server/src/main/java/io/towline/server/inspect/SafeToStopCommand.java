package io.towline.server.inspect;

import io.towline.config.ConfigException;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.message.quorum.DescribeQuorumResponse.ReplicaState;
import io.towline.server.cli.Main;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.QuorumClient.Description;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code towline quorum safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description = {
      "Checks whether the cluster stays writable without a node.",
      "Exits with 0 if the other voters that are caught up form a majority and no partition falls below its minimum ISR. Exits with 1 otherwise, or if that cannot be determined."
    },
    footer = {
      "",
      "Example:",
      "  towline quorum safe-to-stop 3 --config controller.properties && systemctl stop towline"
    })
public final class SafeToStopCommand implements Callable<Integer> {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_LISTED_PARTITIONS = 5;

  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Parameters(paramLabel = "ID", description = "The id of a voter or a broker.")
  private int nodeId;

  @Override
  public Integer call() throws IOException {
    try (QuorumClient quorum = quorumOptions.connect()) {
      MetadataImage image = ImageReader.readRemote(quorum);
      Description start = quorum.describeQuorum();
      boolean isVoter =
          start.partition().currentVoters().stream().anyMatch(voter -> voter.replicaId() == nodeId);
      if (!isVoter && image.getBroker(nodeId) == null) {
        throw new ConfigException(
            "Node %d is neither a voter nor a registered broker.".formatted(nodeId));
      }
      try {
        if (isVoter) {
          Retry.runUntilSuccess(
              FETCH_TIMEOUT, () -> requireMajority(start, quorum.describeQuorum()));
        }
        requireRedundantReplicas(image);
      } catch (RequestException e) {
        System.out.printf("Not safe to stop node %d. %s%n", nodeId, e.getMessage());
        return Main.EXIT_FAILURE;
      }
      System.out.printf("Safe to stop node %d.%n", nodeId);
      return 0;
    }
  }

  /**
   * A voter that died a moment ago still looks caught up, so only fetches after {@code start}
   * count.
   */
  private List<Integer> requireMajority(Description start, Description current)
      throws RequestException {
    ReplicaState leaderAtStart = start.getLeaderState();
    List<ReplicaState> voters = current.partition().currentVoters();
    List<Integer> caughtUpIds =
        voters.stream()
            .filter(voter ->
                voter.replicaId() != nodeId
                    && voter.lastFetchTimestamp() > leaderAtStart.lastFetchTimestamp()
                    && voter.logEndOffset() >= leaderAtStart.logEndOffset())
            .map(ReplicaState::replicaId)
            .sorted()
            .toList();
    int majority = voters.size() / 2 + 1;
    if (caughtUpIds.size() < majority) {
      throw new RequestException(
          "The quorum needs %d of its %d voters, and the others that are caught up are %s."
              .formatted(majority, voters.size(), caughtUpIds));
    }
    return caughtUpIds;
  }

  private void requireRedundantReplicas(MetadataImage image) throws RequestException {
    var minimumIsr = new MinimumIsr(image, quorumOptions.findNodeConfig());
    var names = new ArrayList<String>();
    for (var entry : image.getPartitionsOfBroker(nodeId)) {
      if (entry.partition().isInIsr(nodeId)) {
        int[] remainingIds =
            IntStream.of(entry.partition().isr()).filter(id -> id != nodeId).toArray();
        if (!minimumIsr.isReachedBy(entry.topic().name(), remainingIds)) {
          names.add(entry.topic().name() + "-" + entry.index());
        }
      }
    }
    if (!names.isEmpty()) {
      throw new RequestException(
          "%,d partitions would refuse acks=all writes, such as %s."
              .formatted(names.size(), names.stream().limit(MAX_LISTED_PARTITIONS).toList()));
    }
  }
}
