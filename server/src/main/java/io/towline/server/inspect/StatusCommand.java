package io.towline.server.inspect;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.towline.controller.suspicion.Suspicion;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.extension.StatusKeys;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.client.StatusValueReader;
import io.towline.server.status.ClusterLoad;
import io.towline.server.status.ClusterStatus;
import io.towline.server.status.HealthTracker;
import io.towline.server.status.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code towline status}. */
@Command(
    name = "status",
    description = {
      "Shows the quorum's leader and voters, unhealthy brokers and partitions, the load, and moves.",
      "Works on stock and mixed quorums."
    },
    footer = {"", "Example:", "  towline status --bootstrap-controller controller-1:9093 --watch"})
public final class StatusCommand implements Callable<Integer> {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final int VOTER_TIMEOUT_MS = 700;
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  private static final Duration MEASUREMENT_TIMEOUT = Duration.ofSeconds(1);

  /** The JSON has the components of {@code status}, and {@code load}. */
  private record Report(@JsonUnwrapped ClusterStatus status, ClusterLoad load) {}

  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Option(names = "--json", description = "Print one line of JSON, with every broker.")
  private boolean printsJson;

  @Option(names = "--watch", description = "Repeat every second until Ctrl-C.")
  private boolean watches;

  @Override
  public Integer call() throws IOException {
    try (QuorumClient quorum = quorumOptions.connect()) {
      var topology = new TopologyReader(quorum);
      var health = new HealthTracker(quorumOptions.findNodeConfig());
      var loads = new LoadReader(quorum);
      if (!watches) {
        printStatus(readReport(quorum, topology, health, loads));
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
          Report report = readReport(quorum, topology, health, loads);
          notice.cancel(false);
          printStatus(report);
        } catch (RequestException e) {
          notice.cancel(false);
          printProblem(String.valueOf(e.getMessage()));
        }
        Retry.sleep(WATCH_INTERVAL);
      }
      return 0;
    }
  }

  private Report readReport(
      QuorumClient quorum, TopologyReader topology, HealthTracker health, LoadReader loads)
      throws IOException {
    MetadataImage image = topology.readImage();
    QuorumClient.Description description = quorum.describeQuorum();
    QuorumClient.Leader leader = description.leader();
    if (!ClusterStatus.hasMajority(description.partition())) {
      throw new RequestException(
          "Found no working quorum leader. Node %d, which led epoch %d, has no contact with a majority of the voters"
              .formatted(leader.id(), leader.epoch()));
    }
    var reader = new StatusValueReader(quorum.getClient());
    String reasons =
        reader.readValue(leader.address(), leader.id(), StatusKeys.SUSPECTED_BROKERS).join();
    ClusterStatus status =
        ClusterStatus.create(
            description.partition(),
            image,
            health.computeHealth(image),
            Suspicion.parseReasons(reasons)::get,
            readHandovers(reader, description)::get);
    return new Report(
        image.metadataVersion().supportsControllerRegistration()
            ? status
            : status.withVoterKinds(
                VoterKinds.readKinds(quorum.getClient(), description, VOTER_TIMEOUT_MS)),
        loads.readLoad(leader, watches ? Duration.ZERO : MEASUREMENT_TIMEOUT));
  }

  /** Asks every voter, because only a former leader knows why it handed over. */
  private static Map<Integer, String> readHandovers(
      StatusValueReader reader, QuorumClient.Description description) {
    var handovers = new ConcurrentHashMap<Integer, String>();
    var answers =
        description.partition().currentVoters().stream()
            .map(voter ->
                CompletableFuture.completedFuture(voter.replicaId())
                    .thenCompose(
                        id -> reader.readValue(description.getAddress(id), id, StatusKeys.HANDOVER))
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

  private synchronized void printStatus(Report report) {
    clearScreen();
    if (printsJson) {
      System.out.println(Json.format(report));
    } else {
      System.out.println(StatusText.formatStatus(report.status()));
      LoadText.formatLoad(report.load(), report.status().brokers().size())
          .forEach(System.out::println);
    }
  }

  private void clearScreen() {
    if (watches && !printsJson && CommandLine.Help.Ansi.AUTO.enabled()) {
      System.out.print(CLEAR_SCREEN);
    }
  }
}
