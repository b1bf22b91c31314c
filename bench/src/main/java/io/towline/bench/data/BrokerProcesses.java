package io.towline.bench.data;

import io.towline.bench.harness.ProcessUsage;
import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;

/** A cluster on this machine, with its brokers' CPU time and memory. Its data ends with it. */
public final class BrokerProcesses implements AutoCloseable {
  private final Cluster cluster;

  public BrokerProcesses(WorkloadProperties workload, String system, Path directory)
      throws IOException {
    Distribution distribution =
        switch (system) {
          case "towline", "baseline" -> Distribution.TOWLINE;
          case "stock" -> Distribution.STOCK_4_4;
          default ->
              throw new IllegalArgumentException(
                  "systems has %s, expected towline, baseline or stock".formatted(system));
        };
    var builder =
        new ClusterBuilder(directory)
            .addControllers(workload.getInt("controller.count"), distribution)
            .addBrokers(workload.getInt("broker.count"), distribution);
    workload.getSection(system + ".set.").forEach(builder::setProperty);
    cluster = builder.format();
    List<String> cpuLists = List.of(workload.getString("broker.cpus").split("\\s*;\\s*"));
    for (Node node : cluster.getNodes()) {
      int brokerIndex = cluster.getBrokers().indexOf(node);
      String cpuList =
          brokerIndex < 0
              ? workload.getString("controller.cpus")
              : cpuLists.get(brokerIndex % cpuLists.size());
      if (system.equals("baseline")) {
        node.setLauncher(Optional.of(Path.of(workload.getString("baseline.launcher"))));
      }
      node.setCommandEditor(command -> {
        command
            .environment()
            .put(
                distribution.isStock() ? "STOCK_JAVA_OPTS" : "TOWLINE_JAVA_OPTS",
                workload.getString(system + ".java.options"));
        if (!cpuList.isEmpty()) {
          command.command().addAll(0, List.of("taskset", "-c", cpuList));
        }
      });
      node.start();
    }
    cluster.waitUntilServing();
  }

  public Cluster getCluster() {
    return cluster;
  }

  String getBootstrapServers() {
    return cluster.getBootstrapServers();
  }

  /** Ends a broker with SIGKILL or SIGTERM, and waits for its exit. */
  void stop(int brokerId, boolean isKilled) {
    if (isKilled) {
      cluster.getNode(brokerId).kill();
    } else {
      cluster.getNode(brokerId).terminate();
    }
  }

  void start(int brokerId) {
    cluster.getNode(brokerId).start();
  }

  /** Returns the user and system time of all brokers. */
  double getCpuSeconds() {
    return cluster.getBrokers().stream()
        .mapToDouble(broker -> ProcessUsage.getCpuSeconds(broker.getPid()))
        .sum();
  }

  long getResidentBytes() {
    return cluster.getBrokers().stream()
        .mapToLong(broker -> ProcessUsage.getResidentBytes(broker.getPid()))
        .sum();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    for (Node node : cluster.getNodes()) {
      Utils.delete(node.getDataDirectory().toFile());
    }
  }
}
