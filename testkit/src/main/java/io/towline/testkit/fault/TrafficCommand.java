package io.towline.testkit.fault;

import io.towline.testkit.ClientAccess;
import io.towline.testkit.SwapLoad;
import io.towline.testkit.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code scripts/fault-harness traffic}. */
@Command(
    name = "traffic",
    description =
        "Runs transactions, an idempotent producer and two groups, then checks every record.")
final class TrafficCommand implements Callable<Integer> {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  @Parameters(index = "0", paramLabel = "BOOTSTRAP_SERVERS")
  private String servers = "";

  @Parameters(
      index = "1",
      paramLabel = "STOP_FILE",
      description = "The traffic ends once it exists.")
  private Path stopFile = Path.of("");

  @Option(names = "--partitions", defaultValue = "12", description = "Of each of three topics.")
  private int partitionCount;

  private record RemoteCluster(String servers, Admin admin) implements ClientAccess {
    @Override
    public Admin getAdmin() {
      return admin;
    }

    @Override
    public Map<String, String> buildClientProperties(String user) {
      return Map.of("bootstrap.servers", servers);
    }
  }

  @Override
  public Integer call() throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        var load =
            new SwapLoad(
                new RemoteCluster(servers, admin),
                partitionCount,
                List.of("classic", "consumer"))) {
      while (!Files.exists(stopFile)) {
        Waits.sleep(REPORT_INTERVAL);
        load.waitForProgress();
        System.out.println(Instant.now() + " " + load.formatCounts());
      }
      load.stopProducers();
      load.verifyRecords();
      System.out.println("PASS: " + load.formatCounts());
    }
    return 0;
  }
}
