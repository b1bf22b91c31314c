package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One burst: moves one replica of each of many partitions. When a partition's leader sees the
 * reassignment, it adds the new replica to the ISR, which completes it.
 */
final class Rebalance {
  private static final int PARTITIONS_PER_PLANNING_TASK = 500;

  private final Simulation simulation;
  private final List<Change> reassignments = new ArrayList<>();
  private final ArrayDeque<Consumer<Runnable>> requests = new ArrayDeque<>();
  private int completedCount;
  private @Nullable Batch lastBatch;

  /** Selects and reserves the partitions, uniformly at random; nothing is sent yet. */
  Rebalance(Simulation simulation) {
    this.simulation = simulation;
    Random random = simulation.createRandom();
    var candidates = new ArrayList<>(simulation.partitions);
    Collections.shuffle(candidates, random);
    int moveCount = simulation.workload.getInt("burst.record.count") / 2;
    var iterator = candidates.iterator();
    while (reassignments.size() < moveCount && iterator.hasNext()) {
      simulation.controlLoop.run(() -> {
        for (int index = 0;
            index < PARTITIONS_PER_PLANNING_TASK
                && reassignments.size() < moveCount
                && iterator.hasNext();
            index++) {
          planMove(iterator.next(), random);
        }
      });
    }
    if (reassignments.size() < moveCount) {
      throw new IllegalStateException(
          "The burst needs %d idle partitions, found %d"
              .formatted(moveCount, reassignments.size()));
    }
    reassignments.sort(Comparator.comparing(change -> change.getPartition().topicName));
    int chunkSize = simulation.workload.getInt("burst.partitions.per.request");
    for (int start = 0; start < moveCount; start += chunkSize) {
      List<Change> chunk = reassignments.subList(start, Math.min(moveCount, start + chunkSize));
      requests.add(simulation.admin.prepareReassignment(chunk));
    }
  }

  /**
   * Runs the burst and returns the time at which its last record was visible on the last broker.
   */
  long runUntilVisible(int concurrency) {
    for (int index = 0; index < concurrency; index++) {
      simulation.controlLoop.execute(this::sendNextRequest);
    }
    simulation.waitUntil(
        "all reassignments are complete", () -> completedCount == reassignments.size());
    return simulation.waitForVisibleNanos(requireNonNull(lastBatch));
  }

  private void planMove(Partition partition, Random random) {
    if (partition.pendingChange != null
        || partition.reassigning
        || !simulation.isBrokerActive(partition.leaderId)) {
      return;
    }

    int movedIndex = random.nextInt(partition.replicas.length);
    // A replica stays in its rack, if every rack has a broker without the partition.
    int rackCount = simulation.workload.getInt("rack.count");
    boolean keepsRack =
        rackCount > 0 && simulation.brokers.size() / rackCount > partition.replicas.length;
    int targetId;
    do {
      targetId = simulation.brokers.get(random.nextInt(simulation.brokers.size())).id;
    } while (Partition.containsBroker(partition.replicas, targetId)
        || (keepsRack && (targetId - partition.replicas[movedIndex]) % rackCount != 0));
    int[] targetReplicas = partition.replicas.clone();
    targetReplicas[movedIndex] = targetId;
    Change change = partition.beginChange(Change.Kind.REASSIGNMENT, targetReplicas, 0);
    Broker target = simulation.getBroker(targetId);
    change.logListener = _ -> startCopy(partition, target, change.getBatch().endOffset);
    change.responseListener =
        _ -> {
          if (change.rejected) {
            simulation.checks.reportViolation(
                "%s was rejected: %s".formatted(change, simulation.tracker.rejectionCounts));
          }
        };
    reassignments.add(change);
  }

  private void sendNextRequest() {
    if (!requests.isEmpty()) {
      requests.removeFirst().accept(this::sendNextRequest);
    }
  }

  private void startCopy(Partition partition, Broker target, long requiredOffset) {
    if (!simulation.view.recordsReplicaChanges) {
      submitCompletion(partition, requiredOffset);
      return;
    }
    target.runWhenApplied(
        requiredOffset,
        () ->
            simulation.controlLoop.schedule(
                target.getFirstFetchDelayMs(partition.leaderId),
                () -> submitCompletion(partition, requiredOffset)));
  }

  private void submitCompletion(Partition partition, long requiredOffset) {
    if (!simulation.isBrokerActive(partition.leaderId)
        || ChangeSource.getActiveReplicas(simulation, partition).length
            < partition.replicas.length) {
      retryCompletion(partition);
      return;
    }
    Change change =
        partition.beginChange(Change.Kind.ALTER_PARTITION, partition.replicas, System.nanoTime());
    change.logListener =
        _ -> {
          if (partition.reassigning) {
            simulation.checks.reportViolation(
                "%s did not complete the reassignment".formatted(change));
          }
          lastBatch = change.batch;
          completedCount++;
        };
    change.responseListener =
        _ -> {
          if (change.rejected && change.batch == null) {
            retryCompletion(partition);
          }
        };
    simulation.getBroker(partition.leaderId).submitChangeWhenVisible(requiredOffset, change);
  }

  /** Reached only if an election or a fenced broker disturbs the burst. */
  private void retryCompletion(Partition partition) {
    simulation.controlLoop.schedule(
        100,
        () -> {
          if (partition.reassigning) {
            submitCompletion(partition, simulation.view.appliedOffset);
          } else {
            lastBatch = simulation.view.appliedBatch;
            completedCount++;
          }
        });
  }
}
