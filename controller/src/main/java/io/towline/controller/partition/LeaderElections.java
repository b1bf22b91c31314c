package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.election.Election;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.election.UnlistedReplicas;
import io.towline.controller.engine.CoalescedTask;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partition changes that follow from a change of a broker's state, and the periodic ones. */
public final class LeaderElections {
  static final int MAX_PARTITIONS_PER_STEP = 1_000;

  /** With more leaderless partitions, returning brokers share passes instead of scanning theirs. */
  private static final int MAX_LEADERLESS_COUNT_PER_BROKER = 1_000;

  /** A leader hands over within {@code replica.lag.time.max.ms}, whose default is half of this. */
  private static final long HANDOVER_TIMEOUT_MS = 60_000;

  private final ElectionRules rules;
  private final CoalescedTask missingLeaderTask;
  private final CoalescedTask idleHandoverTask;
  private @Nullable PartitionScan missingLeaderScan;
  private boolean isMissingLeaderScanRequested;

  public LeaderElections(ElectionRules rules, ControllerEngine engine) {
    this.rules = rules;
    missingLeaderTask =
        new CoalescedTask(
            engine, "elect missing leaders", Priority.FAILOVER, this::runMissingLeaderStep);
    // It shares the queue of the elections, so that a request does not expire while those wait.
    idleHandoverTask =
        new CoalescedTask(
            engine,
            "end handovers",
            Priority.BULK,
            changes -> {
              rules.getHandovers().removeIdleRequests(changes);
              return false;
            });
  }

  public static boolean leadsAnyPartition(MetadataView image, int brokerId) {
    return image.getPartitionsOfBroker(brokerId).stream()
        .anyMatch(entry -> entry.partition().leader() == brokerId);
  }

  /** Takes {@code brokerId} out of every ISR and replaces it as leader. */
  public void removeFromIsrs(ChangeSet changes, int brokerId) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      removeFromIsr(changes, entry, brokerId, /* hasBacklog= */ false);
    }
  }

  /**
   * Takes {@code brokerId} out of the ISR of {@code entry}, and returns the next state.
   *
   * @param hasBacklog whether the broker has an {@code acks=1} backlog in the topic. If the ISR is
   *     below its minimum or has only {@code brokerId}, the replicas outside it then wait for its
   *     last member. See {@link UnlistedReplicas#findBacklogBroker}.
   */
  public PartitionEntry removeFromIsr(
      ChangeSet changes, PartitionEntry entry, int brokerId, boolean hasBacklog) {
    if (!entry.partition().isInIsr(brokerId)) {
      return entry;
    }
    int[] isr = entry.partition().isr();
    var event =
        new PartitionEvent.ShrinkIsr(
            ReplicaLists.remove(isr, brokerId),
            new int[] {brokerId},
            hasBacklog
                && isr.length < Math.max(2, rules.getMinIsr(changes.getImage(), entry.topic())));
    return new PartitionEntry(
        entry.topic(), entry.index(), PartitionWriter.applyEvent(rules, changes, entry, event));
  }

  /**
   * Takes the brokers that match {@code isFailed} out of the ISR of {@code entry}, and elects none
   * of them.
   *
   * <p>An ISR whose members all match {@code isUnresponsive} goes below its minimum in one record,
   * so that all of them stay eligible. Removing them one by one would keep only the last {@code
   * min.insync.replicas}, and a broker that does not return is always among those.
   *
   * <p>The partition stays leaderless until a member sends a heartbeat, so that all of them count
   * in a log comparison. A leader may commit alone, and clears the {@code lastKnownElr}.
   */
  public void removeFailedBrokers(
      ChangeSet changes, PartitionEntry entry, IntPredicate isFailed, IntPredicate isUnresponsive) {
    int[] isr = entry.partition().isr();
    int[] failedIds = ReplicaLists.filter(isr, isFailed);
    if (failedIds.length == 0) {
      return;
    }
    // Leadership must not pass through a broker that is fenced a few steps later.
    int[] departingIds = ReplicaLists.filter(entry.partition().replicas(), isFailed);
    if (ReplicaLists.filter(isr, isUnresponsive).length == isr.length) {
      Arrays.stream(isr).forEach(rules.getUnresponsiveBrokerIds()::add);
      MetadataView image = changes.getImage();
      if (image.features().isElrEnabled() && rules.getMinIsr(image, entry.topic()) > 1) {
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.ShrinkIsr(BrokerIds.NONE, departingIds, /* hasBacklog= */ false));
        return;
      }
    }
    PartitionEntry current = entry;
    for (int brokerId : failedIds) {
      int[] remainingIds = ReplicaLists.remove(current.partition().isr(), brokerId);
      Partition next =
          PartitionWriter.applyEvent(
              rules,
              changes,
              current,
              new PartitionEvent.ShrinkIsr(remainingIds, departingIds, /* hasBacklog= */ false));
      current = new PartitionEntry(entry.topic(), entry.index(), next);
    }
  }

  /**
   * Takes a broker that may have lost records out of every ISR and every ELR.
   *
   * @param isLost whether a replica's log is known to be gone, by the id of its directory
   */
  public void removeFromIsrsAndElrs(ChangeSet changes, int brokerId, Predicate<Uuid> isLost) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {

      if (entry.partition().isInIsr(brokerId)
          || BrokerIds.contains(
              rules.getUnlistedReplicas(entry).getEligibleReplicas(entry.partition()), brokerId)) {
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.DistrustReplica(
                brokerId, isLost.test(entry.partition().getDirectory(brokerId))));
      }
    }
  }

  /** Takes the replicas of {@code brokerId} in {@code directoryIds} out of their ISRs. */
  public void removeOfflineReplicas(ChangeSet changes, int brokerId, List<Uuid> directoryIds) {
    for (PartitionEntry entry : changes.getImage().getPartitionsOfBroker(brokerId)) {
      if (entry.partition().isInIsr(brokerId)
          && directoryIds.contains(entry.partition().getDirectory(brokerId))) {
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.ShrinkIsr(
                ReplicaLists.remove(entry.partition().isr(), brokerId),
                new int[] {brokerId},
                /* hasBacklog= */ false));
      }
    }
  }

  /** Notes what {@code broker} reports, and runs the elections that have waited for it. */
  public void recordHeartbeat(ChangeSet changes, Broker broker, BrokerHeartbeatRequest request) {
    rules.getFullLeaders().recordHeartbeat(request, changes.getMonotonicMs());
    rules.getHandovers().recordHeartbeat(request);
    if (rules.getHandovers().hasIdleRequest(changes.getMonotonicMs())) {
      idleHandoverTask.submit();
    }
    boolean isDeferred = rules.getDeferredLeaderIds().remove(broker.id());
    isDeferred |= rules.getBacklogWaits().recordHeartbeat(broker.id(), changes.getMonotonicMs());
    if ((rules.getUnresponsiveBrokerIds().remove(broker.id()) || isDeferred)
        && !broker.isFenced()) {
      electAfterUnfencing(changes, broker.id());
    }
  }

  /**
   * Returns whether an election waits for the heartbeat of a broker that is active in {@code
   * image}.
   */
  public boolean hasDeferredElections(MetadataView image) {
    return image.getBrokers().stream()
        .filter(Broker::isActive)
        .map(Broker::id)
        .anyMatch(id ->
            rules.getDeferredLeaderIds().contains(id)
                || rules.getUnresponsiveBrokerIds().contains(id));
  }

  /** Elects for the leaderless partitions of a broker that has just been unfenced. */
  public void electAfterUnfencing(ChangeSet changes, int brokerId) {
    if (changes.getImage().countPartitions(PartitionCondition.LEADERLESS)
        > MAX_LEADERLESS_COUNT_PER_BROKER) {
      requestMissingLeaders();
      return;
    }
    for (PartitionEntry entry :
        changes.getImage().getPartitionsOfBroker(brokerId, PartitionCondition.LEADERLESS)) {
      PartitionWriter.applyEvent(
          rules, changes, entry, new PartitionEvent.Elect(Election.CONFIGURED));
    }
  }

  /**
   * Returns replicas of a leaderless partition that have every committed record, unless their disk
   * lost some.
   */
  public int[] getCompleteReplicas(MetadataView image, PartitionKey key, Partition partition) {
    return rules
        .getUnverifiedReplicas()
        .getReplicas(key, partition)
        .getCompleteReplicas(partition, image.features().isElrEnabled());
  }

  /** Returns whether {@code candidateId} must wait for a broker with an {@code acks=1} backlog. */
  public boolean awaitsBacklog(
      MetadataView image, PartitionKey key, Partition partition, int candidateId) {
    int backlogBrokerId =
        rules.getUnverifiedReplicas().getReplicas(key, partition).findBacklogBroker(partition);
    return image.features().isElrEnabled()
        && backlogBrokerId != Partition.NO_LEADER
        && !rules.hasBacklogWaitTimedOut(image, backlogBrokerId, candidateId);
  }

  /** Returns an upper bound of the last leader epoch in which {@code brokerId} was in the ISR. */
  public int getLastIsrEpoch(PartitionKey key, int brokerId) {
    return rules.getDepartures().getLastIsrEpoch(key, brokerId);
  }

  /** Returns an upper bound of the last leader epoch in which a leaderless partition committed. */
  public int findLastCommitEpoch(MetadataView image, PartitionKey key, Partition partition) {
    return rules
        .getDepartures()
        .findLastCommitEpoch(key, partition, getCompleteReplicas(image, key, partition));
  }

  /** Elects {@code brokerId}, whose log a comparison has shown to have every committed record. */
  public void electComparedReplica(ChangeSet changes, PartitionKey key, int brokerId) {
    Topic topic = requireNonNull(changes.getImage().getTopic(key.topicId()));
    var entry = new PartitionEntry(topic, key.index(), topic.requirePartition(key.index()));
    PartitionWriter.applyEvent(rules, changes, entry, new PartitionEvent.ElectCompared(brokerId));
  }

  /**
   * Begins a term as the active controller, in which no absent broker's election may clear a list
   * of complete replicas.
   */
  public void activate(MetadataView image) {
    rules.getHandovers().activate(image);
    rules.getBacklogWaits().activate(image);
    for (PartitionEntry entry : image.getPartitions(PartitionCondition.LEADERLESS)) {
      if (entry.partition().lastKnownElr().length < 2) {
        continue;
      }
      for (int brokerId : entry.partition().elr()) {
        Broker broker = image.getBroker(brokerId);
        if (broker != null
            && entry.partition().hasReplica(brokerId)
            && broker.canLeadReplica(entry.partition().getDirectory(brokerId))) {
          rules.getUnresponsiveBrokerIds().add(brokerId);
        }
      }
    }
  }

  /** Drops the state that describes uncommitted records. */
  public void deactivate() {
    missingLeaderScan = null;
    rules.getUnverifiedReplicas().clear();
    rules.getDepartures().removeTopics(_ -> true);
    rules.getUnresponsiveBrokerIds().clear();
    rules.getDeferredLeaderIds().clear();
    rules.getHandovers().clear();
  }

  /** Schedules a pass over the leaderless partitions. Requests share one that has not begun. */
  public void requestMissingLeaders() {
    isMissingLeaderScanRequested = true;
    missingLeaderTask.submit();
  }

  private boolean runMissingLeaderStep(ChangeSet changes) {
    if (missingLeaderScan == null) {
      missingLeaderScan = new PartitionScan(PartitionCondition.LEADERLESS, Election.CONFIGURED);
      isMissingLeaderScanRequested = false;
    }
    if (!missingLeaderScan.runStep(changes)) {
      missingLeaderScan = null;
    }
    return missingLeaderScan != null || isMissingLeaderScanRequested;
  }

  /** Returns a task that completes the reassignments that need no further replica. */
  public Task createReassignmentTask() {
    return new Task(
        "complete reassignments",
        Priority.BULK,
        new PartitionScan(PartitionCondition.REASSIGNING, Election.CLEAN)::runStep);
  }

  /** Returns a task that returns partitions to their first replica. */
  public Task createPreferredLeaderTask() {
    return new Task(
        "elect preferred leaders",
        Priority.BULK,
        new PartitionScan(PartitionCondition.NOT_ON_PREFERRED_LEADER, Election.PREFERRED)::runStep);
  }

  /**
   * One pass over the partitions that match a condition. It visits a partition again while its
   * leader has yet to hand over, which only a preferred election waits for.
   */
  private final class PartitionScan {
    private final PartitionCondition condition;
    private final Election election;
    private @Nullable LongIterator candidates;
    private LongArrayList waitingKeys = new LongArrayList();
    private long deadlineMs = Long.MAX_VALUE;

    PartitionScan(PartitionCondition condition, Election election) {
      this.condition = condition;
      this.election = election;
    }

    /** Returns whether candidates remain. */
    boolean runStep(ChangeSet changes) {
      MetadataView image = changes.getImage();
      if (candidates == null) {
        rules.getUnverifiedReplicas().removeTopics(topicId -> image.getTopic(topicId) == null);
        rules.getDepartures().removeTopics(topicId -> image.getTopic(topicId) == null);
        candidates = LongIterators.wrap(image.listPartitionKeys(condition));
      }
      for (int count = 0; count < MAX_PARTITIONS_PER_STEP && candidates.hasNext(); count++) {
        PartitionEntry entry = image.findEntry(candidates.nextLong());
        if (entry != null && condition.matches(entry.partition())) {
          var event = new PartitionEvent.Elect(election);
          if (PartitionWriter.applyElection(rules, changes, entry, event).awaitsHandover()) {
            waitingKeys.add(entry.getKey());
          }
        }
      }
      if (!candidates.hasNext()
          && !waitingKeys.isEmpty()
          && changes.getMonotonicMs() < deadlineMs) {
        deadlineMs = Math.min(deadlineMs, changes.getMonotonicMs() + HANDOVER_TIMEOUT_MS);
        candidates = waitingKeys.iterator();
        waitingKeys = new LongArrayList();
        changes.delayNextStep();
      }
      return candidates.hasNext();
    }
  }
}
