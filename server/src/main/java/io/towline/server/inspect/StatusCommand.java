package io.towline.server.inspect;

import io.towline.controller.suspicion.Suspicion;
import io.towline.raft.Handovers;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RemoteLogReader;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.client.StatusValueReader;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.ClusterStatus.BrokerStatus;
import io.towline.server.status.ClusterStatus.Lag;
import io.towline.server.status.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code towline status}. */
@Command(
    name = "status",
    description = {
      "Shows the quorum's leader and voters, and unhealthy brokers and partitions.",
      "Works on stock and mixed quorums."
    },
    footer = {"", "Example:", "  towline status --bootstrap-controller controller-1:9093 --watch"})
public final class StatusCommand implements Callable<Integer> {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_LISTED_BROKERS = 10;
  private static final int VOTER_TIMEOUT_MS = 700;
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Option(names = "--json", description = "Print one line of JSON, with every broker.")
  private boolean printsJson;

  @Option(names = "--watch", description = "Repeat every second until Ctrl-C.")
  private boolean watches;

  @Override
  public Integer call() throws IOException {
    try (QuorumClient quorum = quorumOptions.connect()) {
      var images = new ImageReader();
      var log = new RemoteLogReader(quorum, images);
      if (!watches) {
        printStatus(readStatus(quorum, log, images));
      }
      // checkError ends the loop when the reader of a pipe has gone.
      while (watches && !System.out.checkError()) {
        // A query waits several seconds for a leader, during which the last status is out of date.
        Future<?> notice =
            ForkJoinPool.commonPool()
                .schedule(
                    () -> printProblem("Waiting for the quorum leader."),
                    WATCH_INTERVAL.toMillis(),
                    TimeUnit.MILLISECONDS);
        try {
          ClusterStatus status = readStatus(quorum, log, images);
          notice.cancel(false);
          printStatus(status);
        } catch (RequestException e) {
          notice.cancel(false);
          printProblem(String.valueOf(e.getMessage()));
        }
        Retry.sleep(WATCH_INTERVAL);
      }
      return 0;
    }
  }

  private static ClusterStatus readStatus(
      QuorumClient quorum, RemoteLogReader log, ImageReader images) throws IOException {
    log.readToHighWatermark();
    QuorumClient.Description description = quorum.describeQuorum();
    QuorumClient.Leader leader = description.leader();
    if (!ClusterStatus.hasMajority(description.partition())) {
      throw new RequestException(
          "Found no working quorum leader. Node %d, which led epoch %d, has no contact with a majority of the voters"
              .formatted(leader.id(), leader.epoch()));
    }
    var reader = new StatusValueReader(quorum.getClient());
    String reasons = reader.readValue(leader.address(), leader.id(), Suspicion.STATUS_KEY).join();
    return ClusterStatus.create(
        description.partition(),
        images.getImage(),
        Suspicion.parseReasons(reasons)::get,
        readHandovers(reader, description)::get);
  }

  /** Asks every voter, because only a former leader knows why it handed over. */
  private static Map<Integer, String> readHandovers(
      StatusValueReader reader, QuorumClient.Description description) {
    var handovers = new ConcurrentHashMap<Integer, String>();
    var answers =
        description.partition().currentVoters().stream()
            .map(voter ->
                CompletableFuture.completedFuture(voter.replicaId())
                    .thenCompose(id ->
                        reader.readValue(description.getAddress(id), id, Handovers.STATUS_KEY))
                    .thenAccept(value -> {
                      if (!value.isEmpty()) {
                        handovers.put(voter.replicaId(), value);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    // A voter that is silent, or lacks the leader's listener, is left out.
    CompletableFuture.allOf(answers)
        .orTimeout(VOTER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    return handovers;
  }

  private synchronized void printProblem(String message) {
    clearScreen();
    System.err.println(message);
  }

  private synchronized void printStatus(ClusterStatus status) {
    clearScreen();
    System.out.println(printsJson ? Json.format(status) : formatText(status));
  }

  private void clearScreen() {
    if (watches && !printsJson && CommandLine.Help.Ansi.AUTO.enabled()) {
      System.out.print(CLEAR_SCREEN);
    }
  }

  static String formatText(ClusterStatus status) {
    var lines = new StringJoiner("\n");
    lines.add(
        "Leader %d, epoch %d, high watermark %,d, metadata.version %s"
            .formatted(
                status.leaderId(),
                status.epoch(),
                status.highWatermark(),
                status.metadataVersion()));
    lines.add("").add("VOTER  KIND     ROLE      BUILD   LAG");
    status
        .voters()
        .forEach(voter ->
            lines.add(
                "%-6d %-8s %-9s %-7s %s"
                    .formatted(
                        voter.id(),
                        voter.kind(),
                        voter.id() == status.leaderId() ? "leader" : "follower",
                        Objects.requireNonNullElse(voter.build(), "-"),
                        formatLag(voter.lag())
                            + (voter.handover() == null ? "" : "; " + voter.handover()))));
    List<BrokerStatus> unhealthy =
        status.brokers().stream().filter(BrokerStatus::hasProblem).toList();
    lines
        .add("")
        .add(
            "Brokers: %,d registered, %,d active and caught up"
                .formatted(status.brokers().size(), status.brokers().size() - unhealthy.size()));
    unhealthy.stream().limit(MAX_LISTED_BROKERS).forEach(broker -> lines.add(formatBroker(broker)));
    if (unhealthy.size() > MAX_LISTED_BROKERS) {
      lines.add(
          "  and %,d more; --json lists all".formatted(unhealthy.size() - MAX_LISTED_BROKERS));
    }
    status.brokers().stream()
        .collect(
            Collectors.groupingBy(
                broker -> broker.kind() + (broker.build() == null ? "" : " " + broker.build()),
                TreeMap::new,
                Collectors.toList()))
        .forEach((software, brokers) ->
            lines.add("Brokers on %s: %s".formatted(software, formatIds(brokers))));
    var partitions = status.partitions();
    lines.add(
        "Partitions: %,d in %,d topics, %,d offline, %,d under-replicated, %,d reassigning"
            .formatted(
                partitions.total(),
                partitions.topicCount(),
                partitions.offline(),
                partitions.underReplicated(),
                partitions.reassigning()));
    if (partitions.reassigning() > 0) {
      lines.add(
          "Reassignment: %,d partitions left, %,d new replicas still copying"
              .formatted(partitions.reassigning(), partitions.copyingReplicas()));
    }
    return lines.toString();
  }

  private static String formatIds(List<BrokerStatus> brokers) {
    int omittedCount = brokers.size() - MAX_LISTED_BROKERS;
    return brokers.stream()
        .limit(MAX_LISTED_BROKERS)
        .map(broker -> Integer.toString(broker.id()))
        .collect(
            Collectors.joining(
                ", ", "", omittedCount > 0 ? " and %,d more".formatted(omittedCount) : ""));
  }

  private static String formatBroker(BrokerStatus broker) {
    boolean isSuspected = broker.suspicion() != null;
    return "  %-6d %-14s %s%s"
        .formatted(
            broker.id(),
            isSuspected ? "suspected" : broker.state(),
            isSuspected ? broker.suspicion() : formatLag(broker.lag()),
            broker.offlineDirectories().isEmpty()
                ? ""
                : "; offline directories " + broker.offlineDirectories());
  }

  private static String formatLag(Lag lag) {
    if (lag.recordCount() < 0) {
      return "has not fetched from this leader";
    }
    String records = "%,d records".formatted(lag.recordCount());
    if (!lag.lagging()) {
      return records;
    }
    return records
        + (lag.timeMs() < 0
            ? ", catching up"
            : ", lagging for %,d s".formatted(lag.timeMs() / 1000));
  }
}
