package io.towline.controller.balance.plan;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The assignment that a plan is building, with each broker's resulting load. Partitions are the
 * numbers of a {@link PartitionTable}. Each has a run of slots, of which the first is its leader's.
 */
final class Placement {
  private static final int EMPTY = -1;

  final PartitionTable partitions;
  final BrokerTable brokers;

  /** Partitions without a leader or with a reassignment, which nothing moves. */
  final BitSet frozen = new BitSet();

  /** Partitions that balancing does not move: frozen, manual, or with an absent replica. */
  final BitSet pinned = new BitSet();

  private final int[] firstSlots;
  private final int[] slots;
  private final int[] initialSlots;

  /** A partition, a slot and its previous value for each change since {@link #createSavepoint}. */
  private final IntArrayList undoLog = new IntArrayList();

  private int savepointCount;
  private long changeCount;
  private Consumer<BrokerNode> loadListener = _ -> {};

  Placement(PlanInput input) {
    partitions = new PartitionTable(input);
    brokers = new BrokerTable(input);
    firstSlots = new int[partitions.getCount() + 1];
    for (int number = 0; number < partitions.getCount(); number++) {
      firstSlots[number + 1] = firstSlots[number] + partitions.maxReplicaCounts[number];
    }
    slots = new int[firstSlots[partitions.getCount()]];
    Arrays.fill(slots, EMPTY);
    for (int number : partitions.numbers) {
      addPartition(number, partitions.getPartition(number));
    }
    for (int number = 0; number < partitions.getCount(); number++) {
      for (int position = countReplicas(number) - 1; position >= 0; position--) {
        BrokerNode broker = getReplica(number, position);
        addLoads(broker, number, position == 0, 1);
        broker.partitions.add(number);
      }
    }
    pinned.or(partitions.manual);
    initialSlots = slots.clone();
  }

  /** Adds a partition that is being reassigned as it will be afterwards. */
  private void addPartition(int number, Partition partition) {
    if (!partition.hasLeader() || partition.isReassigning()) {
      frozen.set(number);
      pinned.set(number);
    }
    int slot = firstSlots[number];
    for (int brokerId : partition.replicas()) {
      if (!BrokerIds.contains(partition.removingReplicas(), brokerId)) {
        BrokerNode broker = brokers.getOrAddNode(brokerId);
        slots[slot++] = broker.index;
        // A replica that lags on a running broker catches up, for which its move then waits.
        if (!broker.isAvailable() && !partition.isInIsr(brokerId)) {
          pinned.set(number);
        }
        if (BrokerIds.contains(partition.addingReplicas(), brokerId)) {
          broker.headroomBytes -= partitions.sizesBytes[number];
        }
      }
    }
  }

  /** Returns whether the replicas or the leader differ from the image's. */
  boolean isMoved(int partition) {
    int firstSlot = firstSlots[partition];
    for (int slot = firstSlot; slot < firstSlots[partition + 1]; slot++) {
      if (slots[slot] != initialSlots[slot]
          && (slot == firstSlot
              || slots[slot] == EMPTY
              || !hadReplica(partition, brokers.all.get(slots[slot])))) {
        return true;
      }
    }
    return false;
  }

  /** Sets the callback for each broker whose load has changed. */
  void setLoadListener(Consumer<BrokerNode> listener) {
    loadListener = listener;
  }

  /** Returns a number that grows with every change that has not been rolled back. */
  long getChangeCount() {
    return changeCount;
  }

  long getWeight(int partition, Metric metric) {
    return switch (metric) {
      case BYTES -> partitions.sizesBytes[partition];
      case LEADER_TRAFFIC -> partitions.byteRates[partition];
      case REPLICAS, LEADERS -> 1;
    };
  }

  int countReplicas(int partition) {
    int end = firstSlots[partition + 1];
    while (end > firstSlots[partition] && slots[end - 1] == EMPTY) {
      end--;
    }
    return end - firstSlots[partition];
  }

  BrokerNode getReplica(int partition, int position) {
    return brokers.all.get(slots[firstSlots[partition] + position]);
  }

  boolean isLeader(int partition, BrokerNode broker) {
    return slots[firstSlots[partition]] == broker.index;
  }

  boolean hasReplica(int partition, BrokerNode broker) {
    return findSlot(slots, partition, broker) >= 0;
  }

  boolean hadReplica(int partition, BrokerNode broker) {
    return findSlot(initialSlots, partition, broker) >= 0;
  }

  int countReplicasInRack(int partition, int rackIndex) {
    int count = 0;
    for (int slot = firstSlots[partition]; slot < firstSlots[partition + 1]; slot++) {
      count += slots[slot] != EMPTY && brokers.all.get(slots[slot]).rackIndex == rackIndex ? 1 : 0;
    }
    return count;
  }

  int[] listBrokerIds(int partition) {
    int[] brokerIds = new int[countReplicas(partition)];
    Arrays.setAll(brokerIds, position -> getReplica(partition, position).id);
    return brokerIds;
  }

  /** Replaces the replica on {@code source}, with its leadership, or adds one if that is null. */
  void moveReplica(int partition, @Nullable BrokerNode source, BrokerNode destination) {
    int slot =
        source == null
            ? firstSlots[partition] + countReplicas(partition)
            : findSlot(slots, partition, source);
    setSlot(partition, slot, destination.index);
  }

  void removeReplica(int partition, BrokerNode broker) {
    int lastSlot = firstSlots[partition] + countReplicas(partition) - 1;
    for (int slot = findSlot(slots, partition, broker); slot < lastSlot; slot++) {
      setSlot(partition, slot, slots[slot + 1]);
    }
    setSlot(partition, lastSlot, EMPTY);
  }

  void setLeader(int partition, BrokerNode broker) {
    int leaderSlot = firstSlots[partition];
    setSlot(partition, findSlot(slots, partition, broker), slots[leaderSlot]);
    setSlot(partition, leaderSlot, broker.index);
  }

  /** Starts changes that {@link #releaseSavepoint} keeps or reverts. Savepoints nest. */
  int createSavepoint() {
    savepointCount++;
    return undoLog.size();
  }

  void releaseSavepoint(int savepoint, boolean keepsChanges) {
    while (!keepsChanges && undoLog.size() > savepoint) {
      int brokerIndex = undoLog.popInt();
      int slot = undoLog.popInt();
      writeSlot(undoLog.popInt(), slot, brokerIndex);
      changeCount--;
    }
    if (--savepointCount == 0) {
      undoLog.clear();
    }
  }

  private int findSlot(int[] values, int partition, BrokerNode broker) {
    for (int slot = firstSlots[partition]; slot < firstSlots[partition + 1]; slot++) {
      if (values[slot] == broker.index) {
        return slot;
      }
    }
    return -1;
  }

  private void setSlot(int partition, int slot, int brokerIndex) {
    if (savepointCount > 0) {
      undoLog.add(partition);
      undoLog.add(slot);
      undoLog.add(slots[slot]);
    }

    changeCount++;
    writeSlot(partition, slot, brokerIndex);
  }

  private void writeSlot(int partition, int slot, int brokerIndex) {
    updateBroker(partition, slot, -1);
    slots[slot] = brokerIndex;
    updateBroker(partition, slot, 1);
  }

  private void updateBroker(int partition, int slot, int sign) {
    if (slots[slot] == EMPTY) {
      return;
    }
    BrokerNode broker = brokers.all.get(slots[slot]);
    addLoads(broker, partition, slot == firstSlots[partition], sign);
    if (!hadReplica(partition, broker)) {
      broker.headroomBytes -= sign * partitions.sizesBytes[partition];
      if (sign > 0) {
        broker.partitions.add(partition);
      }
    }
    loadListener.accept(broker);
  }

  private void addLoads(BrokerNode broker, int partition, boolean isLeader, int sign) {
    broker.addLoad(Metric.BYTES, sign * partitions.sizesBytes[partition]);
    broker.addLoad(Metric.REPLICAS, sign);
    if (isLeader) {
      broker.addLoad(Metric.LEADER_TRAFFIC, sign * partitions.byteRates[partition]);
      broker.addLoad(Metric.LEADERS, sign);
    }
  }
}
