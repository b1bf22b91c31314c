package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs a simulated cluster until it has made the progress that a scenario expects. */
final class ClusterProgress {
  static final int PROGRESS_TIMEOUT_MS = 120_000;

  /** Enough that records which were in flight when the faults stopped do not count as recovery. */
  static final int MIN_RECOVERY_RECORD_COUNT = 5;

  private ClusterProgress() {}

  static void checkRecovery(SimulatedCluster cluster, List<DataClients> clients) {
    List<BooleanSupplier> progress = clients.stream().map(DataClients::expectProgress).toList();
    waitUntil(
        cluster,
        "every partition takes and serves new records",
        () -> progress.stream().allMatch(BooleanSupplier::getAsBoolean));
    clients.forEach(DataClients::stopProducing);
    waitUntil(
        cluster,
        "every replica is in sync",
        () ->
            areBrokersActive(cluster)
                && cluster.getTrackers().stream()
                    .allMatch(tracker -> isReplicated(cluster, tracker)));
    waitUntil(
        cluster,
        "no broker is suspected",
        () -> cluster.getControllers().stream().noneMatch(SimulatedController::suspectsAnyBroker));
    for (RecordTracker tracker : cluster.getTrackers()) {
      for (int brokerId : cluster.getPartition(tracker).replicas()) {
        tracker.checkReplica(requireNonNull(cluster.findReplica(brokerId, tracker.getId())));
      }
    }
  }

  static boolean areBrokersActive(SimulatedCluster cluster) {
    return cluster.getBrokerNodes().stream()
        .allMatch(node -> {
          Broker registration = cluster.getHistory().getLatestImage().getBroker(node.getId());
          SimulatedBroker broker = cluster.findBroker(node.getId());
          return registration != null
              && broker != null
              && registration.isActive()
              && registration.epoch() == broker.getBrokerEpoch();
        });
  }

  private static boolean isReplicated(SimulatedCluster cluster, RecordTracker tracker) {
    Partition partition = cluster.getPartition(tracker);
    return !partition.isReassigning()
        && Arrays.stream(partition.replicas())
            .allMatch(brokerId -> {
              PartitionReplica replica = cluster.findReplica(brokerId, tracker.getId());
              return partition.isInIsr(brokerId)
                  && replica != null
                  && replica.getLog().getEndOffset() >= tracker.getEndOffset();
            });
  }

  static void waitUntil(SimulatedCluster cluster, String description, BooleanSupplier condition) {
    if (!cluster.runUntil(condition, PROGRESS_TIMEOUT_MS)) {
      throw new IllegalStateException(
          "Progress: expected that %s within %d ms%n%s%n%s"
              .formatted(
                  description,
                  PROGRESS_TIMEOUT_MS,
                  cluster.getTrackers().stream().map(cluster::getPartition).toList(),
                  cluster.getQuorum().describeNodes()));
    }
  }
}
