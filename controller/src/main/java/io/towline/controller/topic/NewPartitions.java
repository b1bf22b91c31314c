package io.towline.controller.topic;

import static java.util.Objects.requireNonNull;

import io.towline.controller.election.LeaderRanking;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.partition.ManualAssignments;
import io.towline.controller.partition.ReplicaTargets;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Chooses, checks and writes the partitions that one request adds. */
final class NewPartitions {

  /** {@code towline quorum recover} raises every leader epoch to at least this value. */
  private static final int MIN_RECOVERED_EPOCH = 1_000;

  private final ChangeSet changes;
  private final MetadataView image;
  private final ManualAssignments manualAssignments = new ManualAssignments();
  private final int candidateCount;

  /** Ever larger sets of brokers. The last has every broker that accepts replicas. */
  private final List<CandidateSet> candidateSets = new ArrayList<>();

  /** Brokers to choose from, and the most replicas that a topic may place on them alone. */
  private record CandidateSet(ReplicaPlacer placer, int maxFactor, long maxReplicaCount) {}

  NewPartitions(ChangeSet changes, PlacementAdvice advice) {
    this.changes = changes;
    image = changes.getImage();
    var candidates = new ArrayList<ReplicaPlacer.Candidate>();
    for (Broker broker : image.cluster().brokers()) {
      if (!broker.isFullyCordoned()) {
        candidates.add(new ReplicaPlacer.Candidate(broker.id(), broker.rack(), !broker.isActive()));
      }
    }
    candidateCount = candidates.size();
    addCandidateSet(candidates, Long.MAX_VALUE);
    List<ReplicaPlacer.Candidate> undrained = excludeBrokers(candidates, advice.drainedIds());
    List<ReplicaPlacer.Candidate> unfilled = excludeBrokers(undrained, advice.fillingIds());
    List<ReplicaPlacer.Candidate> unloaded = excludeBrokers(unfilled, advice.overloadedIds());
    if (undrained.size() < candidates.size()) {
      addCandidateSet(undrained, Long.MAX_VALUE);
    }
    if (unfilled.size() < undrained.size() && countRacks(unfilled) == countRacks(undrained)) {
      addCandidateSet(unfilled, Long.MAX_VALUE);
    }
    // If most brokers were avoided, a series of small topics would overload the others.
    if (unloaded.size() < unfilled.size()
        && 2 * unloaded.size() >= unfilled.size()
        && countRacks(unloaded) == countRacks(undrained)) {
      addCandidateSet(unloaded, 2L * unloaded.size());
    }
  }

  private void addCandidateSet(List<ReplicaPlacer.Candidate> candidates, long maxReplicaCount) {
    int maxFactor = (int) candidates.stream().filter(candidate -> !candidate.isFenced()).count();
    candidateSets.addFirst(
        new CandidateSet(
            new ReplicaPlacer(candidates, changes.getRandom()), maxFactor, maxReplicaCount));
  }

  private static List<ReplicaPlacer.Candidate> excludeBrokers(
      List<ReplicaPlacer.Candidate> candidates, Set<Integer> brokerIds) {
    return brokerIds.isEmpty()
        ? candidates
        : candidates.stream()
            .filter(candidate -> !brokerIds.contains(candidate.brokerId()))
            .toList();
  }

  private static long countRacks(List<ReplicaPlacer.Candidate> candidates) {
    return candidates.stream()
        .filter(candidate -> !candidate.isFenced())
        .map(candidate -> String.valueOf(candidate.rack()))
        .distinct()
        .count();
  }

  ManualAssignments getManualAssignments() {
    return manualAssignments;
  }

  /** Returns the cluster's safe replica count, or less if brokers are fully cordoned. */
  int getDefaultReplicationFactor() {
    return Math.clamp(candidateCount, 1, image.cluster().getSafeReplicationFactor());
  }

  /** Refuses a request before its partitions are allocated, if they cannot fit one batch. */
  static void checkRequestSize(long partitionCount) {
    if (partitionCount > ChangeSet.MAX_ATOMIC_RECORD_COUNT) {
      throw new ApiException(
          ErrorCode.POLICY_VIOLATION,
          "The request adds %d partitions, but the limit is %d. Split it."
              .formatted(partitionCount, ChangeSet.MAX_ATOMIC_RECORD_COUNT));
    }
  }

  List<int[]> placeReplicas(int partitionCount, int replicationFactor) {
    ReplicaPlacer placer =
        candidateSets.stream()
            .filter(set ->
                replicationFactor <= set.maxFactor()
                    && (long) partitionCount * replicationFactor <= set.maxReplicaCount())
            .findFirst()
            .orElse(candidateSets.getLast())
            .placer();
    var assignments = new ArrayList<int[]>(partitionCount);
    for (int index = 0; index < partitionCount; index++) {
      assignments.add(placer.placePartition(replicationFactor));
    }
    return assignments;
  }

  void checkManualAssignments(List<int[]> assignments, int replicationFactor) {
    for (int[] replicas : assignments) {
      ReplicaTargets.checkManualAssignment(image, replicas);
      if (replicas.length != replicationFactor) {
        throw ReplicaTargets.createError(
            "has a partition with %d replica(s), but the others have %d"
                .formatted(replicas.length, replicationFactor));
      }
      if (getActiveReplicas(replicas).length == 0) {
        throw ReplicaTargets.createError(
            "has a partition whose brokers are all fenced or shutting down");
      }
    }
  }

  void appendPartitions(Uuid topicId, int firstIndex, List<int[]> assignments, boolean isManual) {
    if (isManual) {
      manualAssignments.addPartitions(topicId, firstIndex, firstIndex + assignments.size());
    }
    Topic topic = requireNonNull(changes.getImage().getTopic(topicId));
    int index = firstIndex;
    int leaderEpoch = getInitialEpoch(topicId, firstIndex);
    for (int[] replicas : assignments) {
      int[] isr = getActiveReplicas(replicas);
      var directories = new ArrayList<Uuid>(replicas.length);
      for (int brokerId : replicas) {
        directories.add(DirectoryIds.getInitialDirectory(image.getBroker(brokerId)));
      }
      changes.append(
          new PartitionRecord(
              index++,
              topicId,
              replicas,
              isr,
              BrokerIds.NONE,
              BrokerIds.NONE,
              chooseLeader(topic, isr),
              Partition.RECOVERED,
              leaderEpoch,
              0,
              directories,
              null,
              null));
    }
  }

  private int chooseLeader(Topic topic, int[] isr) {
    for (int brokerId : isr) {
      if (!LeaderRanking.isStockCoordinator(image, topic, brokerId)) {
        return brokerId;
      }
    }
    return isr[0];
  }

  /**
   * After a recovery, an added partition may have existed before, and its stray may be served
   * again. A log refuses batches below its last epoch.
   */
  private int getInitialEpoch(Uuid topicId, int firstIndex) {
    Partition first = firstIndex == 0 ? null : image.getPartition(topicId, 0);
    return first != null && first.leaderEpoch() >= MIN_RECOVERED_EPOCH ? first.leaderEpoch() : 0;
  }

  private int[] getActiveReplicas(int[] replicas) {
    return ReplicaLists.filter(replicas, brokerId -> ReplicaTargets.isActive(image, brokerId));
  }
}
