package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.metadata.Partition;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The moves that a hard rule demands: evacuations, changes of the replication factor, rack
 * violations and filling disks. The largest partitions go first, each to the least loaded broker.
 */
final class Repairs {
  final Map<MoveReason, Integer> blockedCounts = new EnumMap<>(MoveReason.class);

  /** Each partition's most urgent reason, or null if no repair moves it. */
  final @Nullable MoveReason[] reasons;

  private final PlanInput input;
  private final Placement placement;
  private final BrokerRanking byteRanking;
  private final BrokerRanking countRanking;

  /** A smaller partition goes to the broker with the fewest replicas, whatever its bytes. */
  private final double minRelevantSizeBytes;

  Repairs(PlanInput input, Placement placement) {
    this.input = input;
    this.placement = placement;
    reasons = new MoveReason[placement.partitions.getCount()];
    byteRanking = new BrokerRanking(placement.brokers, Metric.BYTES, _ -> true);
    countRanking = new BrokerRanking(placement.brokers, Metric.REPLICAS, _ -> true);
    long totalBytes = placement.brokers.all.stream().mapToLong(b -> b.getLoad(Metric.BYTES)).sum();
    minRelevantSizeBytes = Math.max(1 << 16, totalBytes / 30.0 / Math.max(1, reasons.length));
    placement.setLoadListener(broker -> {
      byteRanking.handleLoadChange(broker);
      countRanking.handleLoadChange(broker);
    });
  }

  void planMoves() {
    boolean repairsRacks = input.goals().contains(PlanInput.Goal.REPAIR_RACKS);
    for (int partition = 0; partition < reasons.length; partition++) {
      if (!input.replicationFactors().isEmpty()) {
        changeReplicationFactor(partition);
      }
      evacuateReplicas(partition);
      if (repairsRacks) {
        repairRacks(partition);
      }
    }
    if (input.goals().contains(PlanInput.Goal.REPAIR_DISKS)) {
      placement.brokers.available.forEach(this::repairDisks);
    }
  }

  private void changeReplicationFactor(int partition) {
    Integer factor = input.replicationFactors().get(placement.partitions.getTopic(partition).id());
    if (factor == null || factor == placement.countReplicas(partition)) {
      return;
    }
    int savepoint = placement.createSavepoint();
    while (placement.countReplicas(partition) > factor) {
      placement.removeReplica(partition, findLeastUsefulReplica(partition));
    }
    boolean isPlaced = true;
    while (isPlaced && placement.countReplicas(partition) < factor) {
      isPlaced = tryMove(partition, null, MoveReason.REPLICATION_FACTOR);
    }
    finishRepair(partition, savepoint, isPlaced, MoveReason.REPLICATION_FACTOR);
  }

  private BrokerNode findLeastUsefulReplica(int partition) {
    Partition state = placement.partitions.getPartition(partition);
    return IntStream.range(0, placement.countReplicas(partition))
        .mapToObj(position -> placement.getReplica(partition, position))
        .max(
            Comparator.<BrokerNode, Boolean>comparing(
                    broker -> !isOnlyReplicaOfRack(partition, broker))
                .thenComparing(broker -> !state.isInIsr(broker.id))
                .thenComparing(broker -> broker.role.isEvacuated())
                .thenComparingInt(
                    broker -> placement.countReplicasInRack(partition, broker.rackIndex))
                .thenComparing(broker -> broker.id != state.leader())
                .thenComparingLong(broker -> broker.getLoad(Metric.BYTES))
                .thenComparingLong(broker -> broker.getLoad(Metric.REPLICAS)))
        .orElseThrow();
  }

  /** Returns whether the removal of {@code broker} would vacate a rack that retains brokers. */
  private boolean isOnlyReplicaOfRack(int partition, BrokerNode broker) {
    return broker.rackIndex != BrokerNode.NO_RACK
        && placement.brokers.rackSizes[broker.rackIndex] > 0
        && placement.countReplicasInRack(partition, broker.rackIndex) == 1;
  }

  /** Replaces the lagging replicas first, since an in-sync one cannot leave while one lags. */
  private void evacuateReplicas(int partition) {
    if (placement.retargeted.get(partition)) {
      retargetMove(partition);
      return;
    }
    for (int pass = 0; pass < 2; pass++) {
      for (int position = placement.countReplicas(partition) - 1; position >= 0; position--) {
        BrokerNode source = placement.getReplica(partition, position);
        if (source.role.isEvacuated()
            && placement.partitions.getPartition(partition).isInIsr(source.id) == (pass == 1)) {
          repairReplica(partition, source, getEvacuationReason(source));
        }
      }
    }
  }

  /** Replaces all evacuated brokers of a move's target at once, since it waits for each of them. */
  private void retargetMove(int partition) {
    int savepoint = placement.createSavepoint();
    boolean isPlaced = true;
    MoveReason reason = MoveReason.DRAIN;
    for (int position = placement.countReplicas(partition) - 1; position >= 0; position--) {
      BrokerNode source = placement.getReplica(partition, position);
      if (source.role.isEvacuated()) {
        isPlaced &= tryMove(partition, source, getEvacuationReason(source));
        reason = source.role == BrokerRole.LOST ? MoveReason.REBUILD : reason;
      }
    }
    finishRepair(partition, savepoint, isPlaced, reason);
  }

  private static MoveReason getEvacuationReason(BrokerNode source) {
    return source.role == BrokerRole.LOST ? MoveReason.REBUILD : MoveReason.DRAIN;
  }

  private void repairRacks(int partition) {
    for (int position = placement.countReplicas(partition) - 1; position > 0; position--) {
      BrokerNode source = placement.getReplica(partition, position);
      if (source.isAvailable()
          && placement.countReplicasInRack(partition, source.rackIndex) > 1
          && countFewestRackReplicas(partition, source) == 0) {
        repairReplica(partition, source, MoveReason.RACK);
      }
    }
  }

  private void repairDisks(BrokerNode source) {
    BrokerLoad load = input.loads().get(source.id);
    if (load == null) {
      return;
    }
    boolean isRelieved = true;
    for (int volumeIndex : PlanInput.listOverflowingVolumes(load, input.maxDiskPercent())) {
      isRelieved &= relieveVolume(source, load, volumeIndex);
    }
    if (!isRelieved) {
      blockedCounts.merge(MoveReason.DISK, 1, Integer::sum);
    }
  }

  /** Moves replicas off a volume until it is at the limit for balancing, or returns false. */
  private boolean relieveVolume(BrokerNode source, BrokerLoad load, int volumeIndex) {
    long[] sizesBytes = placement.partitions.sizesBytes;
    int[] partitions =
        PartitionTable.sortDescending(
            source
                .partitions
                .intStream()
                .distinct()
                .filter(partition ->
                    sizesBytes[partition] > 0
                        && placement.hasReplica(partition, source)
                        && load.findVolumeIndex(placement.partitions.getKey(partition))
                            == volumeIndex)
                .mapToLong(
                    partition -> PartitionTable.createSortKey(sizesBytes[partition], partition))
                .toArray());
    // The sample includes the replicas that are already leaving.
    long maxBytes =
        load.sumSizesBytes(volumeIndex)
            + load.volumes().getHeadroomBytes(volumeIndex, input.maxDiskPercent());
    long excessBytes =
        Arrays.stream(partitions).mapToLong(partition -> sizesBytes[partition]).sum()
            - Math.max(0, maxBytes);
    // The first pass takes no replica that is larger than the remainder; the second, the smallest.
    for (int step = 0; step < 2 * partitions.length; step++) {
      boolean isFirstPass = step < partitions.length;
      int partition = partitions[isFirstPass ? step : 2 * partitions.length - 1 - step];
      if (excessBytes >= (isFirstPass ? sizesBytes[partition] : 1)
          && placement.hasReplica(partition, source)) {
        int savepoint = placement.createSavepoint();
        if (keepIfValid(
            partition, savepoint, tryMove(partition, source, MoveReason.DISK), MoveReason.DISK)) {
          excessBytes -= sizesBytes[partition];
        }
      }
    }
    return excessBytes <= 0;
  }

  private void repairReplica(int partition, BrokerNode source, MoveReason reason) {
    int savepoint = placement.createSavepoint();
    finishRepair(partition, savepoint, tryMove(partition, source, reason), reason);
  }

  private void finishRepair(int partition, int savepoint, boolean isPlaced, MoveReason reason) {
    if (!keepIfValid(partition, savepoint, isPlaced, reason)) {
      blockedCounts.merge(reason, 1, Integer::sum);
    }
  }

  private boolean keepIfValid(int partition, int savepoint, boolean isPlaced, MoveReason reason) {
    boolean isValid =
        isPlaced
            && !placement.frozen.get(partition)
            && Move.canComplete(
                placement.partitions.getPartition(partition), placement.listBrokerIds(partition));
    placement.releaseSavepoint(savepoint, isValid);
    MoveReason previous = reasons[partition];
    if (isValid && (previous == null || reason.compareTo(previous) < 0)) {
      reasons[partition] = reason;
    }
    return isValid;
  }

  /** Moves the replica on {@code source}, or adds one if that is null. Prefers the same kind. */
  private boolean tryMove(int partition, @Nullable BrokerNode source, MoveReason reason) {
    if (tryMoveToRacks(partition, source, reason, createRackFilter(partition, source, reason))) {
      return true;
    } else if (source == null
        || source.rackIndex == BrokerNode.NO_RACK
        || (reason != MoveReason.DRAIN && reason != MoveReason.DISK)) {
      return false;
    }
    // A move that cannot improve the spread over the racks only has to preserve it.
    int maxCount = countOtherReplicas(partition, source, source.rackIndex);
    return maxCount > 0
        && tryMoveToRacks(
            partition,
            source,
            reason,
            rackIndex -> countOtherReplicas(partition, source, rackIndex) <= maxCount);
  }

  private boolean tryMoveToRacks(
      int partition, @Nullable BrokerNode source, MoveReason reason, IntPredicate acceptsRack) {
    long sizeBytes = placement.partitions.sizesBytes[partition];
    boolean usesReserve = reason == MoveReason.REBUILD || reason == MoveReason.DRAIN;

    BrokerRanking ranking = sizeBytes < minRelevantSizeBytes ? countRanking : byteRanking;
    for (boolean mixesKinds : List.of(false, true)) {
      BrokerNode destination =
          ranking.findLeastLoaded(
              Double.MAX_VALUE,
              acceptsRack,
              broker ->
                  (mixesKinds || source == null || broker.isTowline == source.isTowline)
                      && broker.hasSpace(sizeBytes, usesReserve)
                      && !placement.hasReplica(partition, broker));
      if (destination != null) {
        placement.moveReplica(partition, source, destination);
        return true;
      }
    }
    return false;
  }

  private IntPredicate createRackFilter(
      int partition, @Nullable BrokerNode source, MoveReason reason) {
    if (reason == MoveReason.REBUILD && source != null && source.rackIndex != BrokerNode.NO_RACK) {
      return rackIndex -> rackIndex == source.rackIndex;
    }
    int maxCount = countFewestRackReplicas(partition, source);
    return rackIndex -> countOtherReplicas(partition, source, rackIndex) <= maxCount;
  }

  /**
   * Returns the fewest replicas, apart from that on {@code source}, in a rack that has a broker for
   * another. A rack whose brokers are only stopped or full counts, so that the move waits for it.
   */
  private int countFewestRackReplicas(int partition, @Nullable BrokerNode source) {
    int[] rackSizes = placement.brokers.rackSizes;
    int fewestCount = Integer.MAX_VALUE;
    for (int rackIndex = 0; rackIndex < rackSizes.length && fewestCount > 0; rackIndex++) {
      int count = countOtherReplicas(partition, source, rackIndex);
      if (count < rackSizes[rackIndex]) {
        fewestCount = Math.min(fewestCount, count);
      }
    }
    return fewestCount;
  }

  private int countOtherReplicas(int partition, @Nullable BrokerNode source, int rackIndex) {
    int count = 0;
    for (int position = placement.countReplicas(partition) - 1; position >= 0; position--) {
      BrokerNode broker = placement.getReplica(partition, position);
      count += broker.rackIndex == rackIndex && !broker.equals(source) ? 1 : 0;
    }
    return count;
  }
}
