package io.towline.controller.balance.plan;

import static io.towline.controller.balance.plan.ImageAssignment.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The assignment that a plan is building, with each broker's resulting load. Partitions are the
 * numbers of a {@link PartitionTable}. Each has a run of slots, of which the first is its leader's.
 */
final class Placement {
  final PartitionTable partitions;
  final BrokerTable brokers;

  /**
   * Partitions without a leader or with a reassignment that is not {@link #retargeted}, which
   * nothing moves.
   */
  final BitSet frozen = new BitSet();

  /** Partitions whose move waits for a lost or draining broker, and needs another target. */
  final BitSet retargeted = new BitSet();

  /**
   * Partitions that balancing does not move: reassigning, leaderless, manual, or with an absent
   * replica.
   */
  final BitSet pinned = new BitSet();

  private final int[] firstSlots;
  private final int[] slots;
  private final int[] initialSlots;

  /** By position in the image. */
  private final int[] leaderIds;

  /** A partition, a slot and its previous value for each change since {@link #createSavepoint}. */
  private final IntArrayList undoLog = new IntArrayList();

  private int savepointCount;
  private long changeCount;
  private Consumer<BrokerNode> loadListener = _ -> {};

  Placement(PlanInput input) {
    partitions = new PartitionTable(input);
    brokers = new BrokerTable(input);
    var assignment = new ImageAssignment(input, partitions.topics, brokers);
    firstSlots = new int[partitions.getCount() + 1];
    slots = new int[assignment.slots.size()];
    leaderIds = assignment.leaderIds;
    copySlots(assignment);
    for (int number = 0; number < partitions.getCount(); number++) {
      addPartition(number, assignment);
    }
    initialSlots = slots.clone();
  }

  /** The loops are short, so that the processor overlaps their cache misses. */
  private void copySlots(ImageAssignment assignment) {
    int[] sourceSlots = new int[partitions.getCount()];
    for (int number = 0; number < sourceSlots.length; number++) {
      int position = partitions.positions[number];
      sourceSlots[number] = assignment.firstSlots[position];
      firstSlots[number + 1] =
          firstSlots[number] + assignment.firstSlots[position + 1] - sourceSlots[number];
    }
    int[] values = assignment.slots.elements();
    for (int number = 0; number < sourceSlots.length; number++) {
      for (int slot = firstSlots[number]; slot < firstSlots[number + 1]; slot++) {
        slots[slot] = values[sourceSlots[number] + slot - firstSlots[number]];
      }
    }
  }

  private void addPartition(int number, ImageAssignment assignment) {
    for (int position = countReplicas(number) - 1; position >= 0; position--) {
      BrokerNode broker = getReplica(number, position);
      addLoads(broker, number, position == 0, 1);
      broker.partitions.add(number);
    }
    if (assignment.pinned.get(partitions.positions[number])) {
      pinned.set(number);
    }
    if (assignment.retargeted.get(partitions.positions[number])) {
      retargeted.set(number);
    }
    if (assignment.frozen.get(partitions.positions[number])) {
      frozen.set(number);
      for (int brokerId : partitions.getPartition(number).addingReplicas()) {
        brokers.getOrAddNode(brokerId).headroomBytes -= partitions.sizesBytes[number];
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
    return countReplicas(slots, partition);
  }

  private int countReplicas(int[] values, int partition) {
    int end = firstSlots[partition + 1];
    while (end > firstSlots[partition] && values[end - 1] == EMPTY) {
      end--;
    }
    return end - firstSlots[partition];
  }

  BrokerNode getReplica(int partition, int position) {
    return brokers.all.get(slots[firstSlots[partition] + position]);
  }

  /** Returns the leader in the image, which can differ from the first replica. */
  int getInitialLeaderId(int partition) {
    return leaderIds[partitions.positions[partition]];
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
    return listBrokerIds(slots, partition);
  }

  int[] listInitialBrokerIds(int partition) {
    return listBrokerIds(initialSlots, partition);
  }

  private int[] listBrokerIds(int[] values, int partition) {
    int[] brokerIds = new int[countReplicas(values, partition)];
    for (int position = 0; position < brokerIds.length; position++) {
      brokerIds[position] = brokers.all.get(values[firstSlots[partition] + position]).id;
    }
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
