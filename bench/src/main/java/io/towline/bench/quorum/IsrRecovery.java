package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts stopped brokers and returns them to their ISRs. Each leader proposes a broker as soon as
 * it sees that broker unfenced, whatever the state of the others.
 */
final class IsrRecovery {
  private static final int RETRY_BACKOFF_MS = 100;

  private final Simulation simulation;
  private final Map<Integer, List<Partition>> partitionsByFencedBroker = new HashMap<>();
  private int pendingCount;

  /** Finds the partitions of {@code brokers}; nothing is started yet. */
  IsrRecovery(Simulation simulation, List<Broker> brokers) {
    this.simulation = simulation;
    brokers.forEach(broker -> partitionsByFencedBroker.put(broker.id, new ArrayList<>()));
    // Outside a rebalance the replicas are constant, so the scan need not occupy the control loop.
    for (Partition partition : simulation.partitions) {
      for (int brokerId : partition.replicas) {
        List<Partition> partitions = partitionsByFencedBroker.get(brokerId);
        if (partitions != null) {
          partitions.add(partition);
        }
      }
    }
  }

  /** Starts the brokers, and returns once the last expansion is visible on the last broker. */
  void runUntilVisible() {
    simulation.controlLoop.run(
        () -> partitionsByFencedBroker.keySet().forEach(id -> simulation.getBroker(id).start()));
    simulation.waitUntil(
        "the restarted brokers are in their ISRs",
        () -> {
          expandForUnfencedBrokers();
          return partitionsByFencedBroker.isEmpty() && pendingCount == 0;
        });
    simulation.waitUntilVisible(simulation.log.getCommittedEndOffset());
  }

  /** Proposes a running broker that the controller has removed, as a real leader would. */
  void restoreLiveBroker(Partition partition, int brokerId) {
    if (simulation.isBrokerActive(brokerId)) {
      pendingCount++;
      scheduleRetry(partition, brokerId);
    }
  }

  private void expandForUnfencedBrokers() {
    for (var entries = partitionsByFencedBroker.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      int brokerId = entry.getKey();
      List<Partition> partitions = entry.getValue();
      if (simulation.isBrokerActive(brokerId)) {
        entries.remove();
        pendingCount += partitions.size();
        simulation.controlLoop.execute(
            () -> partitions.forEach(partition -> expandIsr(partition, brokerId)));
      }
    }
  }

  private void expandIsr(Partition partition, int brokerId) {
    if (Partition.containsBroker(partition.isr, brokerId)
        || !Partition.containsBroker(partition.replicas, brokerId)
        || simulation.getBroker(brokerId).state != Broker.State.RUNNING) {
      pendingCount--;
      return;
    }
    if (partition.pendingChange != null
        || partition.reassigning
        || !simulation.isBrokerActive(partition.leaderId)) {
      scheduleRetry(partition, brokerId);
      return;
    }
    int[] isr = Arrays.copyOf(partition.isr, partition.isr.length + 1);
    isr[isr.length - 1] = brokerId;
    Change change = partition.beginChange(Change.Kind.ALTER_PARTITION, isr, System.nanoTime());
    change.logListener = _ -> pendingCount--;
    change.responseListener =
        _ -> {
          if (change.rejected && change.batch == null) {
            scheduleRetry(partition, brokerId);
          }
        };
    simulation
        .getBroker(partition.leaderId)
        .submitChangeWhenVisible(simulation.view.appliedOffset, change);
  }

  private void scheduleRetry(Partition partition, int brokerId) {
    simulation.controlLoop.schedule(RETRY_BACKOFF_MS, () -> expandIsr(partition, brokerId));
  }
}
