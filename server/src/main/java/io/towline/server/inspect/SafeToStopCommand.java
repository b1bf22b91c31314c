package io.towline.server.inspect;

import io.towline.config.ConfigException;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.message.quorum.DescribeQuorumResponse.ReplicaState;
import io.towline.server.client.DenialException;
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
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code towline quorum safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description = {
      "Checks whether the cluster stays writable without some nodes, or without a whole rack.",
      "Exits with 0 if the other voters that are caught up form a majority and no partition falls below its minimum ISR. Exits with 4 if waiting cannot help, because a partition needs all of its replicas or the quorum all of its voters. Exits with 2 if the arguments, the login or the permissions are refused. Exits with 1 otherwise, or if the answer is unknown."
    },
    footer = {
      "",
      "Examples:",
      "  towline quorum safe-to-stop 3 --config controller.properties && systemctl stop towline",
      "  towline quorum safe-to-stop --rack us-east-1a --config broker.properties"
    })
public final class SafeToStopCommand implements Callable<Integer> {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_LISTED_PARTITIONS = 5;
  private static final int MIN_REDUNDANT_VOTER_COUNT = 3;

  /** The JVM uses 3 when it is out of heap. */
  private static final int EXIT_NEVER_SAFE = 4;

  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Parameters(paramLabel = "ID", description = "The ids of voters or brokers that stop together.")
  private List<Integer> requestedIds = new ArrayList<>();

  @Option(
      names = "--rack",
      paramLabel = "RACK",
      description =
          "Also stop every broker with this broker.rack. Controllers have no rack, so add their ids.")
  private @Nullable String rack;

  private final Set<Integer> nodeIds = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    if (requestedIds.isEmpty() && rack == null) {
      throw new ConfigException("Name the nodes to stop with their ids, or with --rack RACK.");
    }
    try (QuorumClient quorum = quorumOptions.connect()) {
      MetadataImage image = new TopologyReader(quorum).readImage();
      Description start = quorum.describeQuorum();
      List<Integer> voterIds =
          start.partition().currentVoters().stream().map(ReplicaState::replicaId).toList();
      String subject = selectNodes(image, voterIds);
      long remainingVoterCount = voterIds.stream().filter(id -> !nodeIds.contains(id)).count();
      boolean isVoter = remainingVoterCount < voterIds.size();
      if (remainingVoterCount <= voterIds.size() / 2) {
        System.out.printf(
            "Not safe to stop %s, and waiting does not help. The quorum needs %s of its %d voters.%n",
            subject,
            voterIds.size() < MIN_REDUNDANT_VOTER_COUNT ? "each" : voterIds.size() / 2 + 1,
            voterIds.size());
        return EXIT_NEVER_SAFE;
      }
      List<String> dependentPartitions;
      try {
        if (isVoter) {
          Retry.runUntilSuccess(
              FETCH_TIMEOUT, () -> requireMajority(start, quorum.describeQuorum()));
        }
        dependentPartitions = checkPartitions(quorum, start, image);
      } catch (DenialException e) {
        throw e;
      } catch (RequestException e) {
        System.out.printf("Not safe to stop %s. %s%n", subject, e.getMessage());
        return Failures.EXIT_FAILURE;
      }
      if (!dependentPartitions.isEmpty()) {
        System.out.printf(
            "Not safe to stop %s, and waiting does not help. %s %s, or lower min.insync.replicas.%n",
            subject,
            describeRefusals(dependentPartitions),
            nodeIds.size() == 1
                ? "They need every replica: add one"
                : "They have too few replicas on other brokers: stop fewer at once, spread the replicas over racks");
        return EXIT_NEVER_SAFE;
      }
      System.out.printf("Safe to stop %s.%n", subject);
      return 0;
    } catch (DenialException e) {
      // Scripts repeat the command while it exits with 1.
      throw new ConfigException(
          "%s. Waiting does not help: correct the login or its ACLs.".formatted(e.getMessage()));
    }
  }

  /** Fills {@link #nodeIds}, and returns their description. */
  private String selectNodes(MetadataImage image, List<Integer> voterIds) {
    for (int nodeId : requestedIds) {
      if (!voterIds.contains(nodeId) && image.getBroker(nodeId) == null) {
        throw new ConfigException(
            "Node %d is neither a voter nor a registered broker.".formatted(nodeId));
      }
    }
    nodeIds.addAll(requestedIds);
    if (rack != null) {
      List<Integer> brokerIds =
          image.getBrokers().stream()
              .filter(broker -> Objects.equals(rack, broker.rack()))
              .map(Broker::id)
              .toList();
      if (brokerIds.isEmpty()) {
        throw new ConfigException(
            "--rack=%s: no registered broker has that rack. The racks are %s."
                .formatted(
                    rack,
                    image.getBrokers().stream()
                        .map(Broker::rack)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toCollection(TreeSet::new))));
      }
      nodeIds.addAll(brokerIds);
    }
    return nodeIds.stream()
        .map(String::valueOf)
        .collect(Collectors.joining(" ", nodeIds.size() == 1 ? "node " : "nodes ", ""));
  }

  private Stream<PartitionEntry> streamAffectedPartitions(MetadataImage image) {
    return LongStream.of(
            image.listPartitionKeys(nodeIds.stream().mapToInt(Integer::intValue).toArray()))
        .distinct()
        .mapToObj(image::findEntry)
        .filter(Objects::nonNull)
        .filter(entry -> IntStream.of(entry.partition().replicas()).anyMatch(nodeIds::contains));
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
                !nodeIds.contains(voter.replicaId())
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
        streamAffectedPartitions(image)
            .flatMapToInt(entry -> IntStream.of(entry.partition().isr()))
            .filter(id -> !nodeIds.contains(id))
            .distinct()
            .sorted()
            .mapToObj(image::getBroker)
            .filter(Objects::nonNull)
            .toList();
    Set<Integer> listeningIds =
        ListenerProbe.listListeningIds(peers, quorum.getClient()::isBrokerResponding);
    // A broker that has restarted and opened its listeners meanwhile has left its ISRs.
    MetadataImage laterImage = peers.isEmpty() ? image : new TopologyReader(quorum).readImage();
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
      throw unreachableIds.isEmpty() || e instanceof DenialException
          ? e
          : new RequestException(
              "%s No advertised listener of brokers %s responds to this host, or their disks complete no write or are below their reserve of free space; their logs say which. If a listener requires SASL or a client certificate, pass a broker's file as --config."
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
   * Returns the partitions that need the stopping brokers although all other replicas are in sync.
   *
   * @throws RequestException if a partition needs them while another replica is not in sync
   */
  private List<String> listDependentPartitions(MetadataImage image, Set<Integer> servingIds)
      throws RequestException {
    var minimumIsr = new MinimumIsr(image, quorumOptions.findNodeConfig());
    var dependentNames = new ArrayList<String>();
    var underReplicatedNames = new ArrayList<String>();
    for (var entry : streamAffectedPartitions(image).toList()) {
      if (IntStream.of(entry.partition().isr()).anyMatch(nodeIds::contains)) {
        int[] remainingIds =
            IntStream.of(entry.partition().isr())
                .filter(id -> !nodeIds.contains(id) && servingIds.contains(id))
                .toArray();
        if (!minimumIsr.isReachedBy(entry.topic().name(), remainingIds)) {
          boolean isFullyReplicated =
              remainingIds.length
                  == IntStream.of(entry.partition().replicas())
                      .filter(id -> !nodeIds.contains(id))
                      .count();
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
