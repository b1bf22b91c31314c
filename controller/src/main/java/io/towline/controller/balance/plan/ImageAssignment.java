package io.towline.controller.balance.plan;

import io.towline.controller.partition.Reassignments;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The image's assignment in flat arrays, by a partition's position in the image. Reading the image
 * in its own order, and then reordering these arrays, avoids a cache miss for each object.
 */
final class ImageAssignment {
  /** A slot for a replica that a higher replication factor will add. */
  static final int EMPTY = -1;

  /** The start of each partition's run of {@link #slots}, and the end of the last. */
  final int[] firstSlots;

  /** The broker indexes. A partition that is being reassigned has those of its target. */
  final IntArrayList slots;

  final int[] leaderIds;

  /** See {@link Placement#frozen}. */
  final BitSet frozen = new BitSet();

  /** See {@link Placement#retargeted}. */
  final BitSet retargeted = new BitSet();

  /** See {@link Placement#pinned}. */
  final BitSet pinned = new BitSet();

  private final BrokerTable brokers;

  ImageAssignment(PlanInput input, List<Topic> topics, BrokerTable brokers) {
    this.brokers = brokers;
    firstSlots = new int[input.image().partitionCount() + 1];
    slots = new IntArrayList(3 * input.image().partitionCount());
    leaderIds = new int[input.image().partitionCount()];
    int brokerCount = input.image().cluster().brokers().size();
    int position = 0;
    for (Topic topic : topics) {
      int factor = input.replicationFactors().getOrDefault(topic.id(), 0);
      IntPredicate isManual = input.manualPartitions().apply(topic);
      for (int index = 0; index < topic.partitionCount(); index++, position++) {
        Partition partition = topic.requirePartition(index);
        addReplicas(position, partition);
        if (frozen.get(position) && needsNewTarget(input.image(), topic, index, partition)) {
          frozen.clear(position);
          retargeted.set(position);
        }
        leaderIds[position] = partition.leader();
        int replicaCount = partition.replicas().length;
        firstSlots[position + 1] =
            firstSlots[position] + Math.clamp(factor, replicaCount, replicaCount + brokerCount);
        while (slots.size() < firstSlots[position + 1]) {
          slots.add(EMPTY);
        }
        if (isManual.test(index)) {
          pinned.set(position);
        }
      }
    }
  }

  private boolean needsNewTarget(MetadataView image, Topic topic, int index, Partition partition) {
    return partition.hasLeader()
        && Arrays.stream(Reassignments.getTarget(partition))
            .anyMatch(id -> !partition.isInIsr(id) && brokers.getOrAddNode(id).role.isEvacuated())
        && Move.isOwned(image, topic.id(), index, partition);
  }

  private void addReplicas(int position, Partition partition) {
    if (!partition.hasLeader() || partition.isReassigning()) {
      frozen.set(position);
      pinned.set(position);
    }
    for (int brokerId : partition.replicas()) {
      if (!BrokerIds.contains(partition.removingReplicas(), brokerId)) {
        BrokerNode broker = brokers.getOrAddNode(brokerId);
        slots.add(broker.index);
        // A replica that lags on a running broker catches up, for which its move then waits.
        if (!broker.isAvailable() && !partition.isInIsr(brokerId)) {
          pinned.set(position);
        }
      }
    }
  }
}
