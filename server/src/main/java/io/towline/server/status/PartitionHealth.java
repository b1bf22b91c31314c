package io.towline.server.status;

import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The problems of the partitions of one topic, or of several.
 *
 * @param underMinIsrCount partitions with a leader that refuses {@code acks=all}
 * @param blockedReassignmentCount reassignments that wait for a broker that is not active
 * @param unhealthyCount partitions with any {@link Problem}
 * @param examples the worst {@link #MAX_EXAMPLE_COUNT} of those, with internal topics last
 * @param offlineDirectories by broker id, the failed directories that have replicas
 */
public record PartitionHealth(
    int underReplicatedCount,
    int underMinIsrCount,
    int copyingReplicaCount,
    int blockedReassignmentCount,
    int unhealthyCount,
    List<UnhealthyPartition> examples,
    Map<Integer, Set<Uuid>> offlineDirectories,
    List<String> topicsWithMinIsrOne) {
  static final int MAX_EXAMPLE_COUNT = 20;
  public static final PartitionHealth HEALTHY =
      new PartitionHealth(0, 0, 0, 0, 0, List.of(), Map.of(), List.of());

  private static final String MIN_ISR_KEY = TopicConfigs.MIN_INSYNC_REPLICAS.name();
  private static final Comparator<UnhealthyPartition> WORST_FIRST =
      Comparator.comparing(UnhealthyPartition::problem)
          .thenComparing(partition -> TopicNames.isInternal(partition.topic()))
          .thenComparing(UnhealthyPartition::topic)
          .thenComparingInt(UnhealthyPartition::index);

  /** What is wrong with a partition, the worst first. */
  public enum Problem {
    OFFLINE,
    UNDER_MIN_ISR,
    REASSIGNMENT_BLOCKED,
    UNDER_REPLICATED
  }

  /** A partition with its worst problem, and the brokers of the replicas outside its ISR. */
  public record UnhealthyPartition(
      String topic, int index, Problem problem, List<Integer> missingBrokerIds) {}

  public PartitionHealth withoutNames() {
    return new PartitionHealth(
        underReplicatedCount,
        underMinIsrCount,
        copyingReplicaCount,
        blockedReassignmentCount,
        unhealthyCount,
        List.of(),
        offlineDirectories,
        List.of());
  }

  /** Inspects {@code topic}, whose {@code min.insync.replicas} is {@code minIsr}. */
  static PartitionHealth inspectTopic(MetadataImage image, Topic topic, int minIsr) {
    int underReplicatedCount = 0;
    int underMinIsrCount = 0;
    int copyingCount = 0;
    int blockedCount = 0;
    var examples = new ArrayList<UnhealthyPartition>();
    var directories = new HashMap<Integer, Set<Uuid>>();
    for (int index = 0; index < topic.partitionCount(); index++) {
      if (topic.partitions().isFullyReplicated(index)) {
        continue;
      }
      Partition partition = topic.requirePartition(index);
      boolean isUnderReplicated =
          partition.isr().length < partition.replicas().length - partition.addingReplicas().length;
      boolean isUnderMinIsr =
          partition.hasLeader() && partition.isr().length < partition.getLeaderMinIsr(minIsr);
      boolean isBlocked = false;
      for (int brokerId : partition.addingReplicas()) {
        if (!partition.isInIsr(brokerId)) {
          Broker broker = image.getBroker(brokerId);
          copyingCount++;
          isBlocked |= broker == null || !broker.isActive() || !partition.hasLeader();
        }
      }
      underReplicatedCount += isUnderReplicated ? 1 : 0;
      underMinIsrCount += isUnderMinIsr ? 1 : 0;
      blockedCount += isBlocked ? 1 : 0;
      addOfflineDirectories(image, partition, directories);
      Problem problem = selectProblem(partition, isUnderMinIsr, isBlocked, isUnderReplicated);
      if (problem != null) {
        examples.add(
            new UnhealthyPartition(
                topic.name(),
                index,
                problem,
                IntStream.of(partition.replicas())
                    .filter(id -> !partition.hasLeader() || !partition.isInIsr(id))
                    .boxed()
                    .toList()));
      }
    }
    boolean setsMinIsrOne =
        minIsr == 1
            && image.configs().get(ConfigResource.ofTopic(topic.name())).containsKey(MIN_ISR_KEY)
            && topic
                .partitions()
                .streamValues()
                .anyMatch(partition -> partition.replicas().length > 1);
    return new PartitionHealth(
        underReplicatedCount,
        underMinIsrCount,
        copyingCount,
        blockedCount,
        examples.size(),
        examples.stream().sorted(WORST_FIRST).limit(MAX_EXAMPLE_COUNT).toList(),
        directories,
        setsMinIsrOne ? List.of(topic.name()) : List.of());
  }

  static PartitionHealth merge(Collection<PartitionHealth> parts) {
    var directories = new HashMap<Integer, Set<Uuid>>();
    var examples = new TreeSet<>(WORST_FIRST);
    for (PartitionHealth part : parts) {
      part.offlineDirectories()
          .forEach((id, ids) -> directories.computeIfAbsent(id, _ -> new TreeSet<>()).addAll(ids));
      examples.addAll(part.examples());
      while (examples.size() > MAX_EXAMPLE_COUNT) {
        examples.removeLast();
      }
    }
    return new PartitionHealth(
        computeSum(parts, PartitionHealth::underReplicatedCount),
        computeSum(parts, PartitionHealth::underMinIsrCount),
        computeSum(parts, PartitionHealth::copyingReplicaCount),
        computeSum(parts, PartitionHealth::blockedReassignmentCount),
        computeSum(parts, PartitionHealth::unhealthyCount),
        List.copyOf(examples),
        directories,
        parts.stream().flatMap(part -> part.topicsWithMinIsrOne().stream()).sorted().toList());
  }

  private static int computeSum(
      Collection<PartitionHealth> parts, ToIntFunction<PartitionHealth> count) {
    return parts.stream().mapToInt(count).sum();
  }

  private static @Nullable Problem selectProblem(
      Partition partition, boolean isUnderMinIsr, boolean isBlocked, boolean isUnderReplicated) {
    if (!partition.hasLeader()) {
      return Problem.OFFLINE;
    } else if (isUnderMinIsr) {
      return Problem.UNDER_MIN_ISR;
    } else if (isBlocked) {
      return Problem.REASSIGNMENT_BLOCKED;
    }
    return isUnderReplicated ? Problem.UNDER_REPLICATED : null;
  }

  private static void addOfflineDirectories(
      MetadataImage image, Partition partition, Map<Integer, Set<Uuid>> directoriesByBroker) {
    for (int slot = 0; slot < partition.directories().size(); slot++) {
      Broker broker = image.getBroker(partition.replicas()[slot]);
      Uuid directoryId = partition.directories().get(slot);
      if (broker != null && !broker.isDirectoryOnline(directoryId)) {
        directoriesByBroker.computeIfAbsent(broker.id(), _ -> new TreeSet<>()).add(directoryId);
      }
    }
  }
}
