package io.towline.bench.quorum;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Creates the topics, whose sizes follow a power law. */
final class LoadPhase {
  private final Simulation simulation;
  private final ArrayDeque<Map<String, Integer>> requests = new ArrayDeque<>();
  private final List<Change> changes = new ArrayList<>();

  private LoadPhase(Simulation simulation) {
    this.simulation = simulation;
  }

  static void runPhase(Simulation simulation, Figures figures) {
    new LoadPhase(simulation).createTopics(figures);
  }

  static int[] computeTopicSizes(Workload workload) {
    int topicCount = workload.getInt("topic.count");
    int partitionCount = workload.getInt("partition.count");
    int maxSize = workload.getInt("topic.max.partitions");
    if (topicCount < 1
        || partitionCount < topicCount
        || partitionCount > (long) topicCount * maxSize) {
      throw new IllegalArgumentException(
          "partition.count=%d does not fit topic.count=%d topics of 1..%d partitions"
              .formatted(partitionCount, topicCount, maxSize));
    }
    double exponent = workload.getDouble("topic.size.exponent");
    double weightSum = 0;
    for (int rank = 1; rank <= topicCount; rank++) {
      weightSum += Math.pow(rank, -exponent);
    }
    var sizes = new int[topicCount];
    int remaining = partitionCount;
    for (int index = 0; index < topicCount; index++) {
      double share = Math.pow(index + 1, -exponent) / weightSum;
      sizes[index] = Math.min(maxSize, 1 + (int) (share * (partitionCount - topicCount)));
      remaining -= sizes[index];
    }
    for (int index = 0; remaining > 0; index = (index + 1) % topicCount) {
      if (sizes[index] < maxSize) {
        sizes[index]++;
        remaining--;
      }
    }
    return sizes;
  }

  private void createTopics(Figures figures) {
    Workload workload = simulation.workload;
    int requestPartitionCount = 0;
    int requestLimit = workload.getInt("load.partitions.per.request");
    int[] sizes = computeTopicSizes(workload);
    for (int finalSize : sizes) {
      int size = Math.min(finalSize, requestLimit);
      if (requests.isEmpty() || requestPartitionCount + size > requestLimit) {
        requests.add(new LinkedHashMap<>());
        requestPartitionCount = 0;
      }
      String name = "shipment-tracking-" + simulation.topicNames.size();
      simulation.topicNames.add(name);
      requests.getLast().put(name, size);
      requestPartitionCount += size;
    }
    long startNanos = System.nanoTime();
    for (int index = 0; index < workload.getInt("load.concurrency"); index++) {
      simulation.controlLoop.execute(this::sendNextRequest);
    }
    simulation.waitUntil("all CreateTopics requests are sent", requests::isEmpty);
    simulation.waitUntilComplete(changes);
    long committedNanos =
        changes.stream().mapToLong(change -> change.responseNanos).max().orElseThrow();
    for (int index = 0; index < sizes.length && sizes[index] > requestLimit; index++) {
      growTopic(simulation.topicNames.get(index), sizes[index], requestLimit);
      committedNanos = System.nanoTime();
    }
    simulation.verifyLog();
    simulation.controlLoop.run(() -> {
      for (String name : simulation.topicNames) {
        simulation.partitions.addAll(
            simulation.view.partitionsByTopicName.getOrDefault(name, List.of()));
      }
    });
    if (simulation.partitions.size() != workload.getInt("partition.count")
        || changes.stream().anyMatch(change -> change.rejected)) {
      throw new IllegalStateException(
          "Topic creation failed: partitionCount=%d, rejections=%s"
              .formatted(simulation.partitions.size(), simulation.tracker.rejectionCounts));
    }
    Collections.shuffle(simulation.partitions, simulation.createRandom());
    Collections.shuffle(simulation.topicNames, simulation.createRandom());
    figures.put("committed_ms", Figures.toMillis(committedNanos - startNanos));
    figures.put(
        "visible_ms",
        Figures.toMillis(
            changes.stream()
                    .mapToLong(change -> change.getBatch().getLastVisibleNanos())
                    .max()
                    .orElseThrow()
                - startNanos));
  }

  /** A controller limits the partitions of one request, so a larger topic grows in steps. */
  private void growTopic(String name, int finalSize, int stepSize) {
    for (int size = stepSize; size < finalSize; size += stepSize) {
      int nextSize = Math.min(finalSize, size + stepSize);
      short errorCode =
          simulation.waitForResult(
              "topic " + name + " has grown",
              simulation.controlLoop.call(() -> simulation.admin.growTopic(name, nextSize)));
      if (errorCode != 0) {
        throw new IllegalStateException(
            "Growing %s to %d partitions failed: errorCode=%d"
                .formatted(name, nextSize, errorCode));
      }
    }
  }

  private void sendNextRequest() {
    if (!requests.isEmpty()) {
      changes.addAll(
          simulation.admin.createTopics(
              requests.removeFirst(), System.nanoTime(), this::sendNextRequest));
    }
  }
}
