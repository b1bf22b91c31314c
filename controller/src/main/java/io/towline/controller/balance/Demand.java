package io.towline.controller.balance;

import io.towline.config.Config;
import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.plan.PlanInput;
import io.towline.controller.balance.plan.PlanInput.Goal;
import io.towline.controller.partition.PartitionSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.config.BalanceStore.Run;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.balance.BrokerRole;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The work that the metadata and the samples call for. It is computed in time proportional to the
 * broker count.
 *
 * @param isRepairing whether cordons, absences, racks and disks are acted on
 * @param evacuatedBrokerIds the draining and lost brokers that have replicas
 * @param fillingIds the available brokers whose disks need a repair
 * @param stoppedIds the brokers with replicas that are expected back, for which balancing waits
 */
record Demand(
    Run run,
    boolean isRepairing,
    Map<Integer, BrokerRole> roles,
    BrokerRole unregisteredRole,
    Map<Uuid, Integer> replicationFactors,
    Set<Integer> evacuatedBrokerIds,
    Set<Integer> fillingIds,
    Set<Integer> stoppedIds) {

  static final Demand NONE =
      new Demand(
          Run.NONE,
          false,
          Map.of(),
          BrokerRole.UNAVAILABLE,
          Map.of(),
          Set.of(),
          Set.of(),
          Set.of());

  /** With fewer replicas for each broker, an empty broker is no sign that it is new. */
  private static final int MIN_MEAN_REPLICA_COUNT = 2;

  static Demand compute(
      MetadataView image,
      Map<Integer, BrokerRole> roles,
      BrokerRole unregisteredRole,
      Map<Integer, BrokerLoad> loads,
      int maxDiskPercent) {
    boolean isRepairing = BrokerRoles.isRepairing(image);
    var evacuatedBrokerIds = new TreeSet<Integer>();
    var fillingIds = new TreeSet<Integer>();
    var stoppedIds = new TreeSet<Integer>();
    roles.forEach((brokerId, role) -> {
      if (image.countPartitionsOfBroker(brokerId) == 0) {
        return;
      }
      Broker broker = image.getBroker(brokerId);
      BrokerLoad load = loads.get(brokerId);
      if (role.isEvacuated()) {
        evacuatedBrokerIds.add(brokerId);
      } else if (broker == null || !broker.isActive()) {
        stoppedIds.add(brokerId);
      } else if (isRepairing
          && load != null
          && PlanInput.listOverflowingVolumes(load, maxDiskPercent).length > 0) {
        fillingIds.add(brokerId);
      }
    });
    return new Demand(
        BalanceStore.getRun(image),
        isRepairing,
        roles,
        unregisteredRole,
        BalanceStore.listReplicationFactors(image),
        evacuatedBrokerIds,
        fillingIds,
        stoppedIds);
  }

  boolean needsRepair() {
    return !evacuatedBrokerIds.isEmpty() || !fillingIds.isEmpty() || !replicationFactors.isEmpty();
  }

  boolean isBalancing() {
    return run != Run.NONE && stoppedIds.isEmpty();
  }

  boolean hasWork() {
    return needsRepair() || run != Run.NONE;
  }

  boolean isPlannable() {
    return needsRepair() || isBalancing();
  }

  Demand withoutBalancing() {
    return new Demand(
        Run.NONE,
        isRepairing,
        roles,
        unregisteredRole,
        replicationFactors,
        evacuatedBrokerIds,
        fillingIds,
        stoppedIds);
  }

  /** Returns whether a broker has become available with under half of the mean replica count. */
  boolean hasNewBroker(Demand previous, MetadataView image) {
    List<Integer> availableIds =
        roles.keySet().stream().filter(id -> roles.get(id) == BrokerRole.AVAILABLE).toList();
    double meanCount =
        availableIds.stream().mapToInt(image::countPartitionsOfBroker).average().orElse(0);
    return meanCount >= MIN_MEAN_REPLICA_COUNT
        && availableIds.stream()
            .anyMatch(id ->
                previous.roles.get(id) != BrokerRole.AVAILABLE
                    && image.countPartitionsOfBroker(id) < meanCount / 2);
  }

  boolean hasNewEvacuation(Demand previous) {
    return !previous.evacuatedBrokerIds.containsAll(evacuatedBrokerIds);
  }

  /** Returns whether moves that were planned for {@code previous} may be wrong or incomplete. */
  boolean outdatesPlanOf(Demand previous) {
    return run != previous.run
        || isRepairing != previous.isRepairing
        || isBalancing() != previous.isBalancing()
        || !previous.replicationFactors.entrySet().containsAll(replicationFactors.entrySet())
        || !previous.fillingIds.containsAll(fillingIds)
        || hasNewEvacuation(previous)
        || previous.evacuatedBrokerIds.stream()
            .anyMatch(id -> !roles.getOrDefault(id, BrokerRole.LOST).isEvacuated());
  }

  PlanInput createInput(
      MetadataImage image, Map<Integer, BrokerLoad> loads, BrokerSignals signals, Config config) {
    Set<Goal> goals = EnumSet.noneOf(Goal.class);
    if (isRepairing) {
      goals.add(Goal.REPAIR_DISKS);
    }
    if (isBalancing()) {
      goals.addAll(List.of(Goal.REPAIR_RACKS, Goal.BALANCE_REPLICAS));
      if (config.get(PartitionSettings.AUTO_LEADER_REBALANCE)) {
        goals.add(Goal.BALANCE_LEADERS);
      }
      if (run == Run.COMMAND) {
        goals.add(Goal.MIX_BROKER_KINDS);
      }
    }
    return new PlanInput(
        image,
        loads,
        roles,
        unregisteredRole,
        roles.keySet().stream()
            .filter(id -> signals.keepsLeaderships(image, id))
            .collect(Collectors.toSet()),
        replicationFactors,
        topic -> BalanceStore.getManualPartitions(image, topic.id()),
        goals,
        config.get(BalanceSettings.MAX_DISK_PERCENT));
  }
}
