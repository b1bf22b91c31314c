package io.towline.simulator.cluster;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Cuts the power of all brokers one after another, each while it leads one partition. Random links
 * between them are down meanwhile, so successive leaders leave diverged tails on unverified disks.
 */
final class CascadingFaults {
  private static final long MIN_STEP_MS = 40;
  private static final long MAX_STEP_MS = 600;
  private static final int MAX_INTERVAL_MS = 3_000;

  private record Link(int sourceId, int destinationId) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Set<Link> blockedLinks = new HashSet<>();
  private boolean isStopped;

  CascadingFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  void start() {
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    network.block(
        message -> blockedLinks.contains(new Link(message.sourceId(), message.destinationId())));
    scheduleCascade();
  }

  void stop() {
    isStopped = true;
  }

  private void scheduleCascade() {
    scheduler.scheduleMs(
        MAX_STEP_MS + scheduler.getRandom().nextInt(MAX_INTERVAL_MS),
        () -> {
          if (!isStopped) {
            blockRandomLinks();
            scheduleStep(
                scheduler.pickRandom(cluster.getTrackers()),
                new ArrayList<>(cluster.getBrokerNodes()));
          }
        });
  }

  private void blockRandomLinks() {
    for (QuorumNode source : cluster.getBrokerNodes()) {
      for (QuorumNode destination : cluster.getBrokerNodes()) {
        if (!source.equals(destination) && scheduler.getRandom().nextInt(3) == 0) {
          blockedLinks.add(new Link(source.getId(), destination.getId()));
        }
      }
    }
  }

  private void scheduleStep(RecordTracker tracker, List<QuorumNode> remainingNodes) {
    scheduler.scheduleMs(drawStepMs(), () -> failNextBroker(tracker, remainingNodes));
  }

  private void failNextBroker(RecordTracker tracker, List<QuorumNode> remainingNodes) {
    if (isStopped || remainingNodes.isEmpty()) {
      scheduler.countEvent("cascading power loss");
      blockedLinks.clear();
      cluster.getBrokerNodes().forEach(node -> scheduler.scheduleMs(drawStepMs(), node::start));
      scheduleCascade();
      return;
    }
    int leaderId = cluster.getPartition(tracker).leader();
    QuorumNode node =
        remainingNodes.stream()
            .filter(candidate -> candidate.getId() == leaderId)
            .findFirst()
            .orElseGet(() -> scheduler.pickRandom(remainingNodes));
    remainingNodes.remove(node);
    scheduler.trace(() -> "fault: cascading power loss on " + node.getId());
    node.losePower();
    cluster.reportExit(node.getId());
    scheduleStep(tracker, remainingNodes);
  }

  private long drawStepMs() {
    return scheduler.drawLogUniform(MIN_STEP_MS, MAX_STEP_MS);
  }
}
