package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Draws small changes from a weighted mix and submits them. Submission is confined to the control
 * loop.
 */
final class ChangeSource {
  private static final int MAX_DRAW_COUNT = 1000;

  private final Simulation simulation;
  private final Random random;
  private final List<Change.Kind> weightedKinds;
  private final ZipfDistribution partitionDistribution;
  private final ZipfDistribution topicDistribution;
  private final int partitionsPerTopic;

  ChangeSource(Simulation simulation, String mixKey) {
    this.simulation = simulation;
    random = simulation.createRandom();
    weightedKinds = parseMix(simulation.workload, mixKey);
    double exponent = simulation.workload.getDouble("probe.zipf.exponent");
    partitionDistribution = new ZipfDistribution(simulation.partitions.size(), exponent);
    topicDistribution = new ZipfDistribution(simulation.topicNames.size(), exponent);
    partitionsPerTopic = simulation.workload.getInt("probe.topic.partitions");
  }

  static List<Change.Kind> parseMix(Workload workload, String mixKey) {
    var kinds = new ArrayList<Change.Kind>();
    for (String entry : workload.getList(mixKey)) {
      if (!entry.matches("(alter_partition|config|create_topic):\\d{1,4}")) {
        throw new IllegalArgumentException(
            mixKey + " entry '" + entry + "' is not (alter_partition|config|create_topic):WEIGHT");
      }
      String[] parts = entry.split(":", 2);
      for (int count = Integer.parseInt(parts[1]); count > 0; count--) {
        kinds.add(Change.Kind.valueOf(parts[0].toUpperCase(Locale.ROOT)));
      }
    }
    return kinds;
  }

  /**
   * Shrinks a full ISR by one follower or expands a partial one. Returns null if it can do neither.
   */
  static @Nullable Change toggleIsr(
      Simulation simulation, Partition partition, long intendedNanos) {
    if (partition.pendingChange != null
        || partition.reassigning
        || !simulation.isBrokerActive(partition.leaderId)) {
      return null;
    }
    int[] isr = getActiveReplicas(simulation, partition);
    if (isr.length < 2) {
      return null;
    }
    if (isr.length == partition.isr.length) {
      int removedId = isr[isr.length - 1] == partition.leaderId ? isr[0] : isr[isr.length - 1];
      isr = Arrays.stream(isr).filter(id -> id != removedId).toArray();
      if (Arrays.equals(isr, partition.isr)) {
        return null;
      }
    }
    Change change = partition.beginChange(Change.Kind.ALTER_PARTITION, isr, intendedNanos);
    simulation.getBroker(partition.leaderId).submitChange(change);
    return change;
  }

  static int[] getActiveReplicas(Simulation simulation, Partition partition) {
    var activeIds = new int[partition.replicas.length];
    int count = 0;
    for (int id : partition.replicas) {
      if (simulation.isBrokerActive(id)) {
        activeIds[count++] = id;
      }
    }
    return count == activeIds.length ? activeIds : Arrays.copyOf(activeIds, count);
  }

  Change submitChange(long intendedNanos) {
    Change.Kind kind = weightedKinds.get(random.nextInt(weightedKinds.size()));
    if (kind == Change.Kind.CREATE_TOPIC) {
      String name = "probe-" + simulation.tracker.changesByKey.size();
      return simulation
          .admin
          .createTopics(Map.of(name, partitionsPerTopic), intendedNanos, () -> {})
          .getFirst();
    }
    // A partition has one change in flight, so a busy partition is drawn again. If none is
    // available, a configuration change keeps the schedule.
    for (int drawCount = 0;
        kind == Change.Kind.ALTER_PARTITION && drawCount < MAX_DRAW_COUNT;
        drawCount++) {
      Change change =
          toggleIsr(
              simulation,
              simulation.partitions.get(partitionDistribution.sampleIndex(random)),
              intendedNanos);
      if (change != null) {
        return change;
      }
    }
    return simulation.admin.alterConfig(
        simulation.topicNames.get(topicDistribution.sampleIndex(random)), intendedNanos);
  }
}
