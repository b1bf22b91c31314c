package io.towline.controller.suspicion;

import io.towline.controller.engine.CoalescedTask;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.PartitionWriter;
import io.towline.controller.partition.SuspectPartitions;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.extension.BrokerCondition;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Returns the leaderships that were taken from suspected or fenced brokers. Producers resend the
 * batches in flight at an election, so each round returns only a part of each broker's.
 */
final class LeadershipReturns {
  private static final int ROUND_DIVISOR = 20;
  private static final int MIN_RETURNS_PER_ROUND = 4;
  private static final int MAX_VISITS_PER_STEP = 1_000;

  /** One broker's missing leaderships, by {@link PartitionEntry#getKey}. */
  private static final class Moved {
    /** The first replica at the time of the move. */
    final Long2IntMap preferredLeaderIds = new Long2IntOpenHashMap();

    /** The partitions that have changed since their last visit. */
    final LongLinkedOpenHashSet changedKeys = new LongLinkedOpenHashSet();

    boolean needsPreferredScan;
  }

  private final SuspectPartitions partitions;
  private final CoalescedTask task;
  private final Int2ObjectMap<Moved> movedByBrokerId = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<BrokerHealth> round = new ArrayDeque<>();

  /** The committed end offsets at the starts of the last two rounds. */
  private long lastEndOffset;

  private long previousEndOffset;

  LeadershipReturns(ControllerEngine engine, SuspectPartitions partitions) {
    this.partitions = partitions;
    task = new CoalescedTask(engine, "return leaderships", Priority.BULK, this::runStep);
  }

  void clear() {
    movedByBrokerId.clear();
    round.clear();
  }

  boolean isEmpty() {
    return movedByBrokerId.isEmpty();
  }

  int countLeaderships(int brokerId) {
    Moved moved = movedByBrokerId.get(brokerId);
    return moved == null ? 0 : moved.preferredLeaderIds.size();
  }

  /** Notes that {@code brokerId} is replaced as the leader of {@code entry}. */
  void addLeadership(int brokerId, PartitionEntry entry) {
    Moved moved = movedByBrokerId.computeIfAbsent(brokerId, _ -> new Moved());
    moved.preferredLeaderIds.put(entry.getKey(), entry.partition().replicas()[0]);
    if (entry.partition().isInIsr(brokerId)) {
      moved.changedKeys.add(entry.getKey());
    }
  }

  /** Also returns the partitions that prefer {@code brokerId}, as of its next round. */
  void addPreferredLeaderships(int brokerId) {
    movedByBrokerId.computeIfAbsent(brokerId, _ -> new Moved()).needsPreferredScan = true;
  }

  /** Notes a change of a partition that has a replica on {@code brokerId}. */
  void recordChange(int brokerId, PartitionEntry entry) {
    Moved moved = movedByBrokerId.get(brokerId);
    if (moved != null && moved.preferredLeaderIds.containsKey(entry.getKey())) {
      if (entry.partition().isInIsr(brokerId)) {
        moved.changedKeys.add(entry.getKey());
      } else {
        moved.changedKeys.remove(entry.getKey());
      }
    }
  }

  /** Starts a round for those of the active {@code brokers} that are ready, unless one runs. */
  void startRound(MetadataView committedImage, List<BrokerHealth> brokers) {
    movedByBrokerId.keySet().removeIf(brokerId -> committedImage.getBroker(brokerId) == null);
    if (!task.isQueued()) {
      round.clear();
      for (BrokerHealth health : brokers) {
        Moved moved = movedByBrokerId.get(health.brokerId);
        // A partition has no leader until its new one has applied the election.
        if (moved != null
            && (moved.needsPreferredScan || !moved.changedKeys.isEmpty())
            && health.appliedOffset >= previousEndOffset - 1) {
          round.add(health);
        }
      }
      if (!round.isEmpty()) {
        task.submit();
      }
    }
    previousEndOffset = lastEndOffset;
    lastEndOffset = committedImage.endOffset();
  }

  private boolean runStep(ChangeSet changes) {
    for (int visitCount = 0; visitCount < MAX_VISITS_PER_STEP && !round.isEmpty(); ) {
      BrokerHealth health = round.remove();
      Moved moved = movedByBrokerId.get(health.brokerId);
      if (moved != null
          && health.findSuspicion() == null
          && health.isSettled(changes.getMonotonicMs())) {
        visitCount += findPreferredLeaderships(changes.getImage(), health.brokerId, moved);
        visitCount += returnLeaderships(changes, health, moved);
        if (moved.preferredLeaderIds.isEmpty()) {
          movedByBrokerId.remove(health.brokerId);
        }
      }
    }
    return !round.isEmpty();
  }

  /** Returns the number of visited partitions. */
  private int findPreferredLeaderships(MetadataView image, int brokerId, Moved moved) {
    if (!moved.needsPreferredScan) {
      return 0;
    }
    moved.needsPreferredScan = false;
    moved.preferredLeaderIds.keySet().removeIf(key -> image.findEntry(key) == null);
    for (PartitionEntry entry :
        image.getPartitionsOfBroker(brokerId, PartitionCondition.NOT_ON_PREFERRED_LEADER)) {
      if (entry.partition().replicas()[0] == brokerId) {
        addLeadership(brokerId, entry);
      }
    }
    return Math.min(
        image.countPartitionsOfBroker(brokerId),
        image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER));
  }

  /** Returns the number of visited partitions. */
  private int returnLeaderships(ChangeSet changes, BrokerHealth health, Moved moved) {
    int remainingCount = MIN_RETURNS_PER_ROUND;
    if (health.condition != BrokerCondition.CPU_BOUND) {
      remainingCount += moved.preferredLeaderIds.size() / ROUND_DIVISOR;
    }
    int visitCount = 0;
    var waitingKeys = new LongArrayList();
    for (; !moved.changedKeys.isEmpty() && remainingCount > 0; visitCount++) {
      long key = moved.changedKeys.removeFirstLong();
      PartitionEntry entry = changes.getImage().findEntry(key);
      if (entry == null
          || isSuperseded(entry.partition(), health.brokerId, moved.preferredLeaderIds.get(key))) {
        moved.preferredLeaderIds.remove(key);
        continue;
      }
      PartitionWriter.Outcome outcome = partitions.tryElectLeader(changes, entry, health.brokerId);
      if (outcome != null && outcome.awaitsHandover()) {
        waitingKeys.add(key);
      } else if (outcome != null) {
        // A return that an exemption has prevented is left to the periodic election.
        moved.preferredLeaderIds.remove(key);
        remainingCount -= outcome.partition().leader() == entry.partition().leader() ? 0 : 1;
      }
    }
    moved.changedKeys.addAll(waitingKeys);
    return visitCount;
  }

  /** A return must not undo an operator's reassignment or election. */
  private static boolean isSuperseded(Partition partition, int brokerId, int preferredLeaderId) {
    return !partition.hasReplica(brokerId)
        || partition.replicas()[0] != preferredLeaderId
        || partition.hasPreferredLeader();
  }
}
