package io.towline.testkit.fault;

import io.towline.testkit.check.Report;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import io.towline.testkit.load.Recorder;
import io.towline.testkit.load.Target;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code scripts/fault-harness}. */
@Command(
    name = "fault-harness",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = TrafficCommand.class,
    description =
        "Records what clients see under faults, and checks it. Exits with 1 on a violation.")
public final class HarnessCommand {
  private HarnessCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new HarnessCommand())
            .registerConverter(InetSocketAddress.class, HarnessCommand::parseAddress)
            .execute(arguments));
  }

  @Command(
      name = "run",
      description = "Starts a local cluster, injects faults and checks the history.")
  int runLocalCluster(
      @Parameters(paramLabel = "DIRECTORY", description = "A new directory for all files.")
          Path directory,
      @Option(names = "--rounds", defaultValue = "10", description = "How often each fault occurs.")
          int roundCount,
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--faults",
              split = ",",
              paramLabel = "FAULT",
              description = "Only these of ${COMPLETION-CANDIDATES}.")
          @Nullable Set<FaultKind> kinds,
      @Option(
              names = "--launcher",
              paramLabel = "FILE",
              description = "The bin/towline of another build to test.")
          @Nullable Path launcher,
      @Option(names = "--seed", defaultValue = "1", description = "Seeds the faults.") long seed)
      throws Exception {
    return printReport(
        cluster
            .createRun(directory, Optional.ofNullable(launcher))
            .injectFaults(
                Objects.requireNonNullElse(kinds, EnumSet.allOf(FaultKind.class)),
                roundCount,
                seed));
  }

  @Command(
      name = "upgrade",
      description = "Upgrades a local cluster node by node under load, and checks the history.")
  int upgradeLocalCluster(
      @Parameters(
              index = "0",
              paramLabel = "DIRECTORY",
              description = "A new directory for all files.")
          Path directory,
      @Option(
              names = "--from",
              required = true,
              paramLabel = "FILE",
              description = "The bin/towline of the earlier release.")
          Path launcher,
      @Option(
              names = "--brokers-first",
              description = "Upgrades the brokers before the controllers.")
          boolean startsWithBrokers,
      @Mixin ClusterOptions cluster)
      throws Exception {
    return printReport(
        cluster.createRun(directory, Optional.of(launcher)).upgradeNodes(startsWithBrokers));
  }

  @Command(
      name = "record",
      description = "Loads a new cluster until SIGINT or SIGTERM, then reads its final state.")
  void recordHistory(
      @Parameters(paramLabel = "HISTORY", description = "The file to create.") Path historyFile,
      @Option(names = "--controllers", required = true, split = ",", paramLabel = "ID=HOST:PORT")
          Map<Integer, InetSocketAddress> controllers,
      @Option(names = "--brokers", required = true, split = ",", paramLabel = "ID=HOST:PORT")
          Map<Integer, InetSocketAddress> brokers,
      @Option(names = "--stock-controller-ids", split = ",", paramLabel = "ID")
          @Nullable Set<Integer> stockControllerIds,
      @Option(names = "--stock-broker-ids", split = ",", paramLabel = "ID")
          @Nullable Set<Integer> stockBrokerIds,
      @Option(
              names = "--quorum-changes",
              description = "Transfers the leadership, and removes and adds dynamic voters.")
          boolean changesQuorum,
      @Option(
              names = "--command-config",
              paramLabel = "FILE",
              description = "A super user's client settings for SASL_SSL with PLAIN.")
          @Nullable Path securityFile)
      throws Exception {
    Map<String, String> securityProperties =
        securityFile == null
            ? Map.of()
            : Utils.propsToStringMap(Utils.loadProps(securityFile.toString()));
    var target =
        new Target(
            controllers,
            brokers,
            Objects.requireNonNullElse(stockControllerIds, Set.of()),
            Objects.requireNonNullElse(stockBrokerIds, Set.of()),
            securityProperties);
    var stopRequest = new CompletableFuture<Boolean>();
    var completion = new CompletableFuture<Boolean>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              stopRequest.complete(true);
              completion.join();
            }));
    try (var history = new HistoryWriter(historyFile);
        var recorder = new Recorder(target, changesQuorum, /* usesTransactions= */ true, history)) {
      System.out.println("Recording to " + historyFile);
      stopRequest.join();
      recorder.finishRecording();
    } finally {
      completion.complete(true);
    }
  }

  @Command(name = "check", description = "Checks a history against the guarantees.")
  int checkHistory(@Parameters(paramLabel = "HISTORY") Path historyFile) throws IOException {
    return printReport(Report.checkHistory(History.read(historyFile)));
  }

  private static int printReport(Report report) {
    System.out.println(report);
    return report.getViolatedRules().isEmpty() ? 0 : 1;
  }

  private static InetSocketAddress parseAddress(String text) {
    URI uri = URI.create("tcp://" + text);
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }
}
