package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Makes leaders and the controller disagree: it changes the minimum ISR and delays single messages.
 */
final class ReplicationFaults {
  private static final long MAX_DELAY_MS = 4_000;
  private static final int DEFAULT_MIN_ISR = 2;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final int lowestMinIsr;
  private boolean isStopped;

  /** A minimum ISR of 1 is safe only unless {@code losesDisks}. */
  ReplicationFaults(SimulatedCluster cluster, boolean losesDisks) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    lowestMinIsr = losesDisks ? DEFAULT_MIN_ISR : 1;
  }

  void start(int meanIntervalMs) {
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(2 * meanIntervalMs),
        () -> {
          if (!isStopped) {
            injectFault(scheduler.pickRandom(cluster.getBrokerNodes()).getId());
            start(meanIntervalMs);
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  private void injectFault(int brokerId) {
    switch (scheduler.getRandom().nextInt(4)) {
      case 0 -> changeMinIsr();
      case 1 -> {
        delayMessages(
            "metadata delayed",
            message ->
                message.body() instanceof FetchResponse
                    && message.destinationId() == brokerId
                    && isController(message.sourceId()));
        changeMinIsr();
      }
      case 2 -> {
        var isDelayed = new AtomicBoolean();
        delayMessages(
            "AlterPartition delayed",
            message ->
                message.body() instanceof AlterPartitionRequest request
                    && request.topics().getFirst().partitions().getFirst().partitionEpoch() >= 0
                    && !isDelayed.getAndSet(true));
      }
      default -> {
        // If the broker restarts meanwhile, these arrive as the fetches of a replaced process.
        long brokerEpoch =
            requireNonNull(cluster.getHistory().getLatestImage().getBroker(brokerId)).epoch();
        delayMessages(
            "follower fetches delayed",
            message ->
                message.body() instanceof FetchRequest request
                    && message.sourceId() == brokerId
                    && request.replicaState().replicaEpoch() == brokerEpoch);
      }
    }
  }

  private void changeMinIsr() {
    int value = scheduler.getRandom().nextInt(lowestMinIsr, 4);
    scheduler.countEvent("minimum ISR changed");
    scheduler.trace(() -> "fault: min.insync.replicas=" + value);
    cluster.getControllers().forEach(controller -> controller.setMinIsr(value));
  }

  private void delayMessages(String eventName, Predicate<SimulatedNetwork.Message> matcher) {
    scheduler.countEvent(eventName);
    scheduler.trace(() -> "fault: " + eventName);
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    SimulatedNetwork.BlockRule rule = network.block(matcher);
    scheduler.scheduleMs(scheduler.drawLogUniform(300, MAX_DELAY_MS), () -> network.unblock(rule));
  }

  private boolean isController(int nodeId) {
    return cluster.getQuorum().getNode(nodeId).isController();
  }
}
