package io.towline.server.inspect;

import io.towline.config.ConfigException;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.message.quorum.DescribeQuorumResponse.ReplicaState;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.QuorumClient.Description;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.exit.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code towline quorum safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description = {
      "Checks whether the cluster stays writable without a node.",
      "Exits with 0 if the other voters that are caught up form a majority and no partition falls below its minimum ISR. Exits with 4 if waiting cannot help, because a partition needs all of its replicas or the quorum all of its voters. Exits with 1 otherwise, or if the answer is unknown."
    },
    footer = {
      "",
      "Example:",
      "  towline quorum safe-to-stop 3 --config controller.properties && systemctl stop towline"
    })
public final class SafeToStopCommand implements Callable<Integer> {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_LISTED_PARTITIONS = 5;
  private static final int MIN_REDUNDANT_VOTER_COUNT = 3;

  /** The JVM uses 3 when it is out of heap. */
  private static final int EXIT_NEVER_SAFE = 4;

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
      int voterCount = start.partition().currentVoters().size();
      if (isVoter && voterCount < MIN_REDUNDANT_VOTER_COUNT) {
        System.out.printf(
            "Not safe to stop node %d, and waiting does not help. The quorum needs each of its %d voters.%n",
            nodeId, voterCount);
        return EXIT_NEVER_SAFE;
      }
      List<String> dependentPartitions;
      try {
        if (isVoter) {
          Retry.runUntilSuccess(
              FETCH_TIMEOUT, () -> requireMajority(start, quorum.describeQuorum()));
        }
        dependentPartitions = checkPartitions(quorum, start, image);
      } catch (RequestException e) {
        System.out.printf("Not safe to stop node %d. %s%n", nodeId, e.getMessage());
        return Failures.EXIT_FAILURE;
      }
      if (!dependentPartitions.isEmpty()) {
        System.out.printf(
            "Not safe to stop node %d, and waiting does not help. %s They need every replica: add one, or lower min.insync.replicas.%n",
            nodeId, describeRefusals(dependentPartitions));
        return EXIT_NEVER_SAFE;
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

  /**
   * Counts as replicas only the brokers that listen, and that fetch metadata after {@code start}.
   */
  private List<String> checkPartitions(QuorumClient quorum, Description start, MetadataImage image)
      throws IOException {
    List<Broker> peers =
        image.getPartitionsOfBroker(nodeId).stream()
            .flatMapToInt(entry -> IntStream.of(entry.partition().isr()))
            .filter(id -> id != nodeId)
            .distinct()
            .sorted()
            .mapToObj(image::getBroker)
            .filter(Objects::nonNull)
            .toList();
    Set<Integer> listeningIds =
        ListenerProbe.listListeningIds(peers, quorum.getClient()::isBrokerResponding);
    // A broker that has restarted and opened its listeners meanwhile has left its ISRs.
    MetadataImage laterImage = peers.isEmpty() ? image : ImageReader.readRemote(quorum);
    try {
      return Retry.runUntilSuccess(
          FETCH_TIMEOUT,
          () ->
              listDependentPartitions(
                  laterImage,
                  listFetchingIds(start, quorum.describeQuorum()).stream()
                      .filter(listeningIds::contains)
                      .collect(Collectors.toSet())));
    } catch (RequestException e) {
      List<Integer> unreachableIds =
          peers.stream().map(Broker::id).filter(id -> !listeningIds.contains(id)).toList();
      throw unreachableIds.isEmpty()
          ? e
          : new RequestException(
              "%s No advertised listener of brokers %s responds to this host, or their disks complete no write. If a listener requires SASL or a client certificate, pass a broker's file as --config."
                  .formatted(e.getMessage(), unreachableIds));
    }
  }

  /**
   * Returns the nodes that have fetched since {@code start}. A hung broker stays in its ISRs for a
   * while.
   */
  private static Set<Integer> listFetchingIds(Description start, Description current) {
    long startMs = start.getLeaderState().lastFetchTimestamp();
    return Stream.concat(
            current.partition().currentVoters().stream(), current.partition().observers().stream())
        .filter(replica -> replica.lastFetchTimestamp() > startMs)
        .map(ReplicaState::replicaId)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the partitions that need this broker although all of their replicas are in sync.
   *
   * @throws RequestException if a partition needs it while another replica is not in sync
   */
  private List<String> listDependentPartitions(MetadataImage image, Set<Integer> servingIds)
      throws RequestException {
    var minimumIsr = new MinimumIsr(image, quorumOptions.findNodeConfig());
    var dependentNames = new ArrayList<String>();
    var underReplicatedNames = new ArrayList<String>();
    for (var entry : image.getPartitionsOfBroker(nodeId)) {
      if (entry.partition().isInIsr(nodeId)) {
        int[] remainingIds =
            IntStream.of(entry.partition().isr())
                .filter(id -> id != nodeId && servingIds.contains(id))
                .toArray();
        if (!minimumIsr.isReachedBy(entry.topic().name(), remainingIds)) {
          boolean isFullyReplicated =
              remainingIds.length == entry.partition().replicas().length - 1;
          (isFullyReplicated ? dependentNames : underReplicatedNames)
              .add(entry.topic().name() + "-" + entry.index());
        }
      }
    }
    if (!underReplicatedNames.isEmpty()) {
      throw new RequestException(describeRefusals(underReplicatedNames));
    }
    return dependentNames;
  }

  private static String describeRefusals(List<String> names) {
    return "%,d partitions would refuse acks=all writes, such as %s."
        .formatted(names.size(), names.stream().limit(MAX_LISTED_PARTITIONS).toList());
  }
}
