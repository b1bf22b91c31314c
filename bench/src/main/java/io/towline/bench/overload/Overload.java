package io.towline.bench.overload;

import io.towline.bench.data.BrokerProcesses;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The {@code overload} command. It exits with 1 if a node exits, or a load or a record fails. */
public final class Overload {
  private Overload() {}

  public static void main(String[] arguments) throws Exception {
    var workload =
        new WorkloadProperties(
            "overload-defaults.properties",
            "(towline|stock)\\.set\\..+",
            Path.of(arguments[0]),
            List.of(arguments).subList(2, arguments.length));
    Path directory = Files.createDirectories(Path.of(arguments[1]).toAbsolutePath());
    try (var nodes = new BrokerProcesses(workload, workload.getString("system"), directory);
        var producer =
            new SteadyProducer(nodes.getCluster(), workload.getInt("records.per.second"))) {
      var loads = new Loads(workload, nodes.getCluster());
      if (workload.getInt("soak.minutes") > 0) {
        Soak.run(workload, nodes.getCluster(), loads, producer);
      } else {
        measureLoads(workload, nodes.getCluster(), loads, producer, directory);
      }
    }
  }

  private static void measureLoads(
      WorkloadProperties workload,
      Cluster cluster,
      Loads loads,
      SteadyProducer producer,
      Path directory)
      throws Exception {
    producer.measureLatencies(Duration.ofSeconds(workload.getInt("warmup.seconds")));
    System.out.println(
        "| Load | Quiet p99, ms | Loaded p99, ms | Ratio | Loaded maximum, ms | Load steps |\n|---|---|---|---|---|---|");
    for (String name : workload.getList("loads")) {
      try (Load load = loads.prepareLoad(name)) {
        SteadyProducer.Latencies quiet =
            producer.measureLatencies(Duration.ofSeconds(workload.getInt("quiet.seconds")));
        load.start();
        SteadyProducer.Latencies loaded =
            producer.measureLatencies(Duration.ofSeconds(workload.getInt("load.seconds")));
        cluster.requireNoCrash();
        System.out.printf(
            Locale.ROOT,
            "| %s | %.1f | %.1f | %.1f | %.0f | %d |%n",
            name,
            quiet.getQuantileMs(0.99),
            loaded.getQuantileMs(0.99),
            loaded.getQuantileMs(0.99) / quiet.getQuantileMs(0.99),
            loaded.getQuantileMs(1),
            load.getStepCount());
        quiet.writeTo(directory.resolve(name + "-quiet-ms.txt"));
        loaded.writeTo(directory.resolve(name + "-loaded-ms.txt"));
      }
    }
  }
}
