package io.towline.simulator.cluster;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.simulator.engine.Scheduler;
import java.util.List;
import java.util.Set;

/** Gives the balancer random commands. At most one broker is drained at a time. */
final class BalanceOperator {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private int drainedId;
  private boolean isStopped;

  BalanceOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    drainedId = scheduler.pickRandom(cluster.getBrokerNodes()).getId();
  }

  void start() {
    Set<Integer> drainedIds =
        BalanceStore.listDrainedBrokerIds(cluster.getHistory().getLatestImage());
    if (!isStopped && drainedIds.isEmpty()) {
      drainedId = scheduler.pickRandom(cluster.getBrokerNodes()).getId();
    }
    // A delayed command can have drained another broker.
    var undrain =
        new BalanceCommand.Undrain(drainedIds.stream().filter(id -> id != drainedId).toList());
    if (!undrain.brokerIds().isEmpty()) {
      cluster.getControllers().forEach(controller -> controller.submitCommand(undrain));
    }
    var drain = new BalanceCommand.Drain(List.of(drainedId));
    BalanceCommand command =
        isStopped
            ? scheduler.pickRandom(
                List.of(
                    drain,
                    new BalanceCommand.SetReplicationFactor(SimulatedCluster.DATA_TOPIC_NAME, 3)))
            : scheduler.pickRandom(
                List.of(
                    drain,
                    drain,
                    new BalanceCommand.Undrain(List.of(drainedId)),
                    new BalanceCommand.Start(true),
                    new BalanceCommand.Start(true),
                    new BalanceCommand.SetReplicationFactor(
                        SimulatedCluster.DATA_TOPIC_NAME,
                        scheduler
                            .getRandom()
                            .nextInt(3, Math.min(5, cluster.getBrokerNodes().size()))),
                    new BalanceCommand.Cancel()));
    cluster.getControllers().forEach(controller -> controller.submitCommand(command));
    if (!isStopped && !BalanceStore.listMoves(cluster.getHistory().getLatestImage()).isEmpty()) {
      scheduler.countEvent("balancer move under faults");
    }
    scheduler.scheduleMs(scheduler.drawLogUniform(300, 3_000), this::start);
  }

  /** From now on, only the drain is requested, and a replication factor that allows it. */
  void stop() {
    isStopped = true;
  }

  /** Returns whether the drain is complete, and the balancer has nothing left to do. */
  boolean isComplete() {
    MetadataImage image = cluster.getHistory().getLatestImage();
    return BalanceStore.listDrainedBrokerIds(image).contains(drainedId)
        && image.countPartitionsOfBroker(drainedId) == 0
        && image.countPartitions(PartitionCondition.REASSIGNING) == 0
        && BalanceStore.getRun(image) == BalanceStore.Run.NONE
        && BalanceStore.listReplicationFactors(image).isEmpty()
        && BalanceStore.listMoves(image).isEmpty();
  }
}
