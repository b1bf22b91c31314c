package io.towline.simulator.cluster;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.engine.SimulatedProcess;
import io.towline.simulator.quorum.QuorumNode;
import java.util.List;
import java.util.stream.Collectors;

/** Makes all nodes of one rack fail together, its controllers included. */
final class RackFaults {
  private static final int RACK_COUNT = 3;

  /** Beyond the longest session timeout, so that a rack is suspected and then fenced. */
  private static final long MAX_DURATION_MS = 5_000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private boolean isStopped;

  RackFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  static String getRack(QuorumNode node) {
    return "rack-" + node.getId() % RACK_COUNT;
  }

  void start(int meanIntervalMs) {
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(2 * meanIntervalMs),
        () -> {
          if (!isStopped) {
            injectFault(getRack(scheduler.pickRandom(cluster.getBrokerNodes())));
            start(meanIntervalMs);
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  private void injectFault(String rack) {
    List<QuorumNode> nodes =
        cluster.getQuorum().getNodes().stream().filter(node -> getRack(node).equals(rack)).toList();
    long durationMs = scheduler.drawLogUniform(300, MAX_DURATION_MS);
    switch (scheduler.getRandom().nextInt(4)) {
      case 0 -> {
        recordFault("rack killed", rack);
        nodes.forEach(QuorumNode::kill);
        nodes.forEach(node -> cluster.reportExit(node.getId()));
        scheduleStarts(nodes, durationMs);
      }
      case 1 -> {
        recordFault("rack without power", rack);
        nodes.forEach(QuorumNode::losePower);
        scheduleStarts(nodes, durationMs);
      }
      case 2 -> {
        recordFault("rack paused", rack);
        for (QuorumNode node : nodes) {
          SimulatedProcess process = node.getMachine().findProcess();
          if (process != null && !process.isPaused()) {
            process.pause();
            scheduler.scheduleMs(durationMs, process::resume);
          }
        }
      }
      default -> {
        recordFault("rack partitioned", rack);
        SimulatedNetwork network = cluster.getQuorum().getNetwork();
        SimulatedNetwork.BlockRule rule =
            network.partition(nodes.stream().map(QuorumNode::getId).collect(Collectors.toSet()));
        scheduler.scheduleMs(durationMs, () -> network.unblock(rule));
      }
    }
  }

  private void scheduleStarts(List<QuorumNode> nodes, long delayMs) {
    for (QuorumNode node : nodes) {
      scheduler.scheduleMs(delayMs + scheduler.getRandom().nextInt(300), node::start);
    }
  }

  private void recordFault(String name, String rack) {
    scheduler.countEvent(name);
    scheduler.trace(() -> "fault: %s: %s".formatted(name, rack));
  }
}
