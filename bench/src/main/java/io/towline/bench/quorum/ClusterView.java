package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The cluster state that the committed log describes. Confined to the control loop. */
final class ClusterView {
  sealed interface Update {}

  /** A topic or configuration record, identified by {@link Change#key}. */
  record KeyedRecord(String key) implements Update {}

  record Fencing(int brokerId, boolean fenced) implements Update {}

  record NewPartition(Partition partition) implements Update {}

  /** A null component is unchanged. */
  record PartitionChange(
      Partition partition,
      int @Nullable [] isr,
      int @Nullable [] replicas,
      int leaderId,
      @Nullable Boolean reassigning)
      implements Update {}

  private static final int NO_LEADER_CHANGE = -2;

  final Map<String, List<Partition>> partitionsByTopicName = new HashMap<>();
  final BitSet unfencedBrokerIds = new BitSet();

  /** For each broker, the last batch that moved a partition leadership away from it. */
  final Map<Integer, Batch> lastLeadershipLoss = new HashMap<>();

  @Nullable Batch appliedBatch;
  long appliedOffset;
  long fenceCount;

  /** Receives each broker that leaves an ISR without a request of the leader. */
  ObjIntConsumer<Partition> isrRemovalListener = (_, _) -> {};

  /** Whether each batch gets the replica changes that {@link StockLoader} needs. */
  boolean recordsReplicaChanges;

  private final ChangeTracker tracker;

  ClusterView(ChangeTracker tracker) {
    this.tracker = tracker;
  }

  void applyUpdates(Batch batch, List<Update> updates, boolean endsBatch) {
    for (Update update : updates) {
      switch (update) {
        case PartitionChange change -> applyPartitionChange(change, batch);
        case NewPartition(Partition partition) -> addPartition(partition, batch);
        case KeyedRecord(String key) -> recordCommitByKey(key, batch);
        case Fencing(int brokerId, boolean fenced) -> setFenced(brokerId, fenced);
      }
    }
    if (endsBatch) {
      appliedBatch = batch;
      appliedOffset = batch.endOffset;
      batch.isInView = true;
    }
  }

  private void setFenced(int brokerId, boolean fenced) {
    if (fenced && unfencedBrokerIds.get(brokerId)) {
      fenceCount++;
    }
    unfencedBrokerIds.set(brokerId, !fenced);
  }

  private void recordCommitByKey(String key, Batch batch) {
    Change change = tracker.changesByKey.get(key);
    if (change != null) {
      tracker.recordCommit(change, batch);
    }
  }

  private void addPartition(Partition partition, Batch batch) {
    partitionsByTopicName
        .computeIfAbsent(partition.topicName, _ -> new ArrayList<>())
        .add(partition);
    recordReplicaChanges(batch, new int[0], partition.replicas);
    Change creation = tracker.changesByKey.get(partition.topicName);
    if (creation != null) {
      creation.batch = batch;
    }
  }

  private void recordReplicaChanges(Batch batch, int[] previousReplicas, int[] replicas) {
    if (!recordsReplicaChanges) {
      return;
    }
    for (int brokerId : replicas) {
      batch.recordReplicaChange(
          brokerId, Partition.containsBroker(previousReplicas, brokerId) ? 0 : 1);
    }
    for (int brokerId : previousReplicas) {
      if (!Partition.containsBroker(replicas, brokerId)) {
        batch.recordReplicaChange(brokerId, 1);
      }
    }
  }

  private void applyPartitionChange(PartitionChange update, Batch batch) {
    Partition partition = update.partition();
    int[] isr = update.isr() == null ? partition.isr : update.isr();
    int[] replicas = update.replicas() == null ? partition.replicas : update.replicas();
    if ((update.isr() != null || update.replicas() != null)
        && update.leaderId() == NO_LEADER_CHANGE
        && Arrays.equals(isr, partition.isr)
        && Arrays.equals(replicas, partition.replicas)) {
      tracker.recordEpochBump(partition, batch);
    }
    recordReplicaChanges(batch, partition.replicas, replicas);
    int[] previousIsr = partition.isr;
    partition.isr = isr;
    partition.replicas = replicas;
    partition.partitionEpoch++;
    if (update.reassigning() != null) {
      partition.reassigning = update.reassigning();
    }
    if (update.leaderId() != NO_LEADER_CHANGE) {
      if (update.leaderId() != partition.leaderId) {
        lastLeadershipLoss.put(partition.leaderId, batch);
      }
      partition.leaderId = update.leaderId();
      partition.leaderEpoch++;
    }
    Change change = partition.pendingChange;
    if (change != null && change.batch == null && partition.reflectsChange(change)) {
      tracker.recordCommit(change, batch);
      return;
    }
    for (int brokerId : previousIsr) {
      if (!Partition.containsBroker(isr, brokerId)) {
        isrRemovalListener.accept(partition, brokerId);
      }
    }
  }
}
