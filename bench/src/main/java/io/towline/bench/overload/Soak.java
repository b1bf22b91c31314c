package io.towline.bench.overload;

import io.towline.bench.harness.ProcessUsage;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.stream.Stream;

/** Runs all loads together, and prints each node's live heap over time as CSV. */
final class Soak {
  private static final double BYTES_PER_MIB = 1 << 20;

  private Soak() {}

  static void run(
      WorkloadProperties workload, Cluster cluster, Loads factory, SteadyProducer producer)
      throws Exception {
    var loads = new LinkedHashMap<String, Load>();
    for (String name : workload.getList("loads")) {
      loads.put(name, factory.prepareLoad(name));
    }
    loads.values().forEach(Load::start);
    System.out.println("minutes,node_id,live_heap_mib,resident_mib,open_files");
    long startNanos = System.nanoTime();
    double minutes = 0;
    while (minutes < workload.getInt("soak.minutes")) {
      producer.measureLatencies(Duration.ofSeconds(workload.getInt("soak.sample.seconds")));
      loads.values().forEach(Load::requireNoFailure);
      minutes = (double) (System.nanoTime() - startNanos) / 60e9;
      for (Node node : cluster.getNodes()) {
        Path histogram =
            node.getDirectory()
                .resolve(String.format(Locale.ROOT, "histogram-%05.1f.txt", minutes));
        System.out.printf(
            Locale.ROOT,
            "%.1f,%d,%.1f,%.0f,%d%n",
            minutes,
            node.getId(),
            (double) ProcessUsage.measureLiveHeapBytes(node.getPid(), histogram) / BYTES_PER_MIB,
            (double) ProcessUsage.getResidentBytes(node.getPid()) / BYTES_PER_MIB,
            countOpenFiles(node));
      }
    }
    for (Load load : loads.values()) {
      load.close();
    }
    loads.forEach((name, load) -> System.out.printf("# %s: %d steps%n", name, load.getStepCount()));
  }

  private static long countOpenFiles(Node node) throws IOException {
    try (Stream<Path> descriptors =
        Files.list(Path.of("/proc", Long.toString(node.getPid()), "fd"))) {
      return descriptors.count();
    }
  }
}
