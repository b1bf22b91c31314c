package io.towline.controller.suspicion;

import io.towline.controller.engine.CoalescedTask;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.BrokerSweeps;
import io.towline.controller.partition.SuspectPartitions;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionEntry;
import io.towline.node.Responsiveness;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Keeps the suspects whose leases have ended out of leaderships and ISRs. It visits a partition
 * only when that partition, its minimum ISR or the state of one of its brokers has changed.
 */
final class SuspectExclusion implements BrokerSweeps.Visitor {
  private static final int MAX_VISITS_PER_STEP = 1_000;

  private final SuspectPartitions partitions;
  private final LeadershipReturns returns;
  private final BrokerSweeps sweeps;
  private final CoalescedTask changeTask;
  private final IntPredicate isExcluded = this::isReplaceable;
  private Int2ObjectMap<BrokerHealth> excludedBrokers = new Int2ObjectOpenHashMap<>();

  /** The partitions that another operation has left with a suspect to exclude. */
  private final LongLinkedOpenHashSet changedKeys = new LongLinkedOpenHashSet();

  SuspectExclusion(
      ControllerEngine engine, SuspectPartitions partitions, LeadershipReturns returns) {
    this.partitions = partitions;
    this.returns = returns;
    sweeps = new BrokerSweeps(engine, "exclude suspects", this);
    changeTask =
        new CoalescedTask(engine, "exclude suspects again", Priority.FAILOVER, this::visitChanges);
  }

  void clear() {
    excludedBrokers.clear();
    changedKeys.clear();
    sweeps.clear();
  }

  /**
   * Schedules what follows from the states of the active brokers since the last call.
   *
   * @param brokers at least those that are late or suspected, or were suspected at the last call
   * @param lateMs brokers whose last heartbeats are this close have failed together
   */
  void updateBrokers(List<BrokerHealth> brokers, long lateMs, long nowMs) {
    Int2ObjectMap<BrokerHealth> previous = excludedBrokers;
    excludedBrokers = new Int2ObjectOpenHashMap<>(previous.size());
    for (BrokerHealth health : brokers) {
      if (health.findSuspicion() != null && nowMs > health.leaseEndMs) {
        excludedBrokers.put(health.brokerId, health);
      }
    }
    for (BrokerHealth health : brokers) {
      Responsiveness state = health.getResponsiveness();
      if (isReplaceable(health.brokerId)
          && (!previous.containsKey(health.brokerId) || health.sweptState.isBetterThan(state))) {
        if (brokers.stream()
            .anyMatch(other ->
                other.brokerId != health.brokerId
                    && nowMs - other.heartbeatMs > lateMs
                    && Math.abs(other.heartbeatMs - health.heartbeatMs) < lateMs)) {
          sweeps.addGroupMember(health.brokerId);
        } else {
          sweeps.addFailedBroker(health.brokerId);
        }
      } else if (state.isBetterThan(health.sweptState) && !excludedBrokers.isEmpty()) {
        // Its partitions may no longer need another suspect.
        sweeps.addSweep(health.brokerId);
      }
      health.sweptState = state;
    }
    sweeps.submitTasks();
    if (!changedKeys.isEmpty()) {
      changeTask.submit();
    }
  }

  BrokerSweeps getSweeps() {
    return sweeps;
  }

  boolean isEmpty() {
    return excludedBrokers.isEmpty();
  }

  /** Notes that {@code entry} or its minimum ISR has changed. */
  void recordChange(MetadataView image, PartitionEntry entry) {
    if (!isEmpty() && partitions.planExclusion(image, entry, isExcluded) != null) {
      changedKeys.add(entry.getKey());
    }
  }

  /** Notes a change that may concern every partition. */
  void recordClusterChange() {
    excludedBrokers.keySet().forEach(sweeps::addSweep);
  }

  @Override
  public boolean isFailed(MetadataView image, int brokerId) {
    return isReplaceable(brokerId);
  }

  private boolean isReplaceable(int brokerId) {
    BrokerHealth health = excludedBrokers.get(brokerId);
    return health != null && health.findSuspicion() != null;
  }

  @Override
  public void visitPartition(ChangeSet changes, PartitionEntry entry) {
    int leaderId = entry.partition().leader();
    if (partitions.excludeSuspects(changes, entry, isExcluded).leader() != leaderId
        && isReplaceable(leaderId)) {
      excludedBrokers.get(leaderId).minLeaseOffset = changes.getImage().endOffset() - 1;
      returns.addLeadership(leaderId, entry);
    }
  }

  @Override
  public void handleBroker(ChangeSet changes, int brokerId) {
    changes
        .getImage()
        .getPartitionsOfBroker(brokerId)
        .forEach(entry -> visitPartition(changes, entry));
  }

  private boolean visitChanges(ChangeSet changes) {
    for (int count = 0; count < MAX_VISITS_PER_STEP && !changedKeys.isEmpty(); count++) {
      PartitionEntry entry = changes.getImage().findEntry(changedKeys.removeFirstLong());
      if (entry != null) {
        visitPartition(changes, entry);
      }
    }
    if (changedKeys.isEmpty()) {
      changedKeys.trim();
    }
    return !changedKeys.isEmpty();
  }
}
