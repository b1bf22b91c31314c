package io.towline.coordinator.streams;

import io.towline.metadata.MetadataView;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.StreamsGroupDescribeResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse.Status;
import io.towline.protocol.message.streams.TaskIds;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A topology as the cluster's topics make it: its tasks, or why it cannot run. Immutable. */
final class ResolvedTopology {
  private static final int MAX_NAMED_COUNT = 3;

  private final Topology topology;
  private final Map<String, Integer> actualCounts = new HashMap<>();
  private final Map<String, Integer> partitionCounts = new HashMap<>();
  private final List<CreateTopicsRequest.Topic> missingTopics = new ArrayList<>();
  private final @Nullable Status problem;

  ResolvedTopology(Topology topology, MetadataView metadata) {
    this.topology = topology;
    topology.listTopicNames().stream()
        .map(metadata::getTopic)
        .filter(Objects::nonNull)
        .forEach(topic -> actualCounts.put(topic.name(), topic.partitionCount()));
    problem = resolveCounts();
  }

  /** Returns null if the topology can run. */
  @Nullable Status getProblem() {
    return problem;
  }

  /** Returns the internal topics to create. */
  List<CreateTopicsRequest.Topic> getMissingTopics() {
    return missingTopics;
  }

  long countTasks(boolean onlyStateful) {
    return streamRunnableParts(onlyStateful)
        .mapToLong(part -> Topologies.countTasks(part, partitionCounts))
        .sum();
  }

  /** The caller has reserved memory for {@link #countTasks} tasks. */
  List<StreamsTask> listTasks(boolean onlyStateful) {
    return streamRunnableParts(onlyStateful)
        .flatMap(part ->
            IntStream.range(0, Topologies.countTasks(part, partitionCounts))
                .mapToObj(partition -> new StreamsTask(part.subtopologyId(), partition)))
        .toList();
  }

  /** Returns the input partitions of {@code tasks}. */
  List<StreamsGroupHeartbeatResponse.Partitions> listPartitions(List<TaskIds> tasks) {
    var partitions = new ArrayList<StreamsGroupHeartbeatResponse.Partitions>();
    for (TaskIds ids : tasks) {
      topology.subtopologies().stream()
          .filter(part -> part.subtopologyId().equals(ids.subtopologyId()))
          .flatMap(part -> Topologies.listInputs(part).stream())
          .forEach(name ->
              partitions.add(
                  new StreamsGroupHeartbeatResponse.Partitions(
                      name,
                      Arrays.stream(ids.partitions())
                          .filter(index -> index < partitionCounts.getOrDefault(name, 0))
                          .toArray())));
    }
    return partitions;
  }

  StreamsGroupDescribeResponse.GroupTopology describe() {
    return new StreamsGroupDescribeResponse.GroupTopology(
        topology.epoch(),
        topology.subtopologies().stream()
            .map(part ->
                new StreamsGroupDescribeResponse.Subtopology(
                    part.subtopologyId(),
                    part.sourceTopics(),
                    part.repartitionSinkTopics(),
                    addCounts(part.stateChangelogTopics()),
                    addCounts(part.repartitionSourceTopics())))
            .toList());
  }

  private Stream<Topology.Subtopology> streamRunnableParts(boolean onlyStateful) {
    return topology.subtopologies().stream()
        .filter(
            part -> problem == null && !(onlyStateful && part.stateChangelogTopics().isEmpty()));
  }

  private List<InternalTopic> addCounts(List<InternalTopic> topics) {
    return topics.stream()
        .map(topic ->
            new InternalTopic(
                topic.name(),
                partitionCounts.getOrDefault(topic.name(), topic.partitions()),
                topic.replicationFactor(),
                topic.topicConfigs()))
        .toList();
  }

  private @Nullable Status resolveCounts() {
    List<String> missingNames =
        topology.subtopologies().stream()
            .flatMap(part -> part.sourceTopics().stream())
            .filter(name -> countPartitions(name) == 0)
            .distinct()
            .toList();
    if (!missingNames.isEmpty()) {
      return new Status(
          Status.MISSING_SOURCE_TOPICS,
          "Source topics %s are missing.".formatted(summarizeNames(missingNames)));
    }
    partitionCounts.putAll(Topologies.derivePartitionCounts(topology, this::countPartitions));
    // The count of an existing repartition topic stands, since stock's releases, the classic
    // protocol and Towline's releases derive different ones, and a source topic can grow.
    var bindingCounts = new HashMap<>(actualCounts);
    var fixedCounts = new HashSet<Integer>();
    for (Topology.Subtopology part : topology.subtopologies()) {
      for (InternalTopic topic : part.repartitionSourceTopics()) {
        if (topic.partitions() > 0) {
          bindingCounts.put(topic.name(), topic.partitions());
          fixedCounts.add(topic.partitions());
        }
        partitionCounts.compute(topic.name(), bindingCounts::getOrDefault);
      }
    }
    for (Topology.Subtopology part : topology.subtopologies()) {
      for (Topology.CopartitionGroup group : part.copartitionGroups()) {
        Status mismatch = copartitionTopics(listTopics(part, group), bindingCounts, fixedCounts);
        if (mismatch != null) {
          return mismatch;
        }
      }
    }
    for (Topology.Subtopology part : topology.subtopologies()) {
      part.stateChangelogTopics()
          .forEach(topic ->
              partitionCounts.putIfAbsent(
                  topic.name(), Topologies.countTasks(part, partitionCounts)));
    }
    return checkInternalTopics();
  }

  /**
   * Gives {@code names} one partition count, or returns why they cannot have one.
   *
   * @param bindingCounts the counts of the topics that exist, or that the application fixes
   * @param fixedCounts all counts that the application fixes, also outside {@code names}
   */
  private @Nullable Status copartitionTopics(
      List<String> names, Map<String, Integer> bindingCounts, Set<Integer> fixedCounts) {
    var countsByName = new TreeMap<String, Integer>();
    names.stream()
        .filter(bindingCounts::containsKey)
        .forEach(name -> countsByName.put(name, bindingCounts.get(name)));
    if (Set.copyOf(countsByName.values()).size() > 1) {
      return new Status(
          Status.INCORRECTLY_PARTITIONED_TOPICS,
          "Following topics do not have the same number of partitions: [%s]"
              .formatted(countsByName));
    }
    int count;
    if (!countsByName.isEmpty()) {
      count = countsByName.firstEntry().getValue();
    } else if (fixedCounts.size() == 1) {
      // Stock 4.4 accepts no other count, even if the fixed topic is not among these.
      count = fixedCounts.iterator().next();
    } else {
      count =
          names.stream().mapToInt(name -> partitionCounts.getOrDefault(name, 0)).max().orElse(0);
    }
    names.forEach(name -> partitionCounts.put(name, count));
    return null;
  }

  private static List<String> listTopics(
      Topology.Subtopology part, Topology.CopartitionGroup group) {
    return Stream.concat(
            group.sourceTopics().stream().map(index -> part.sourceTopics().get(index)),
            group.repartitionSourceTopics().stream()
                .map(index -> part.repartitionSourceTopics().get(index).name()))
        .toList();
  }

  private @Nullable Status checkInternalTopics() {
    var missingByName = new TreeMap<String, CreateTopicsRequest.Topic>();
    for (InternalTopic topic :
        topology.subtopologies().stream().flatMap(Topologies::streamInternalTopics).toList()) {
      int expectedCount = partitionCounts.getOrDefault(topic.name(), 0);
      int actualCount = countPartitions(topic.name());
      if (actualCount == 0) {
        missingByName.put(
            topic.name(),
            new CreateTopicsRequest.Topic(
                topic.name(),
                expectedCount,
                topic.replicationFactor() == 0 ? -1 : topic.replicationFactor(),
                List.of(),
                topic.topicConfigs().stream()
                    .map(
                        config -> new CreateTopicsRequest.ConfigEntry(config.key(), config.value()))
                    .toList()));
      } else if (actualCount != expectedCount) {
        return new Status(
            Status.INCORRECTLY_PARTITIONED_TOPICS,
            "Existing topic %s has different number of partitions: expected %d, found %d"
                .formatted(topic.name(), expectedCount, actualCount));
      }
    }
    missingTopics.addAll(missingByName.values());
    return missingTopics.isEmpty()
        ? null
        : new Status(
            Status.MISSING_INTERNAL_TOPICS,
            "Internal topics are missing: " + summarizeNames(List.copyOf(missingByName.keySet())));
  }

  private int countPartitions(String name) {
    return actualCounts.getOrDefault(name, 0);
  }

  private static String summarizeNames(List<String> names) {
    return String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMED_COUNT)))
        + (names.size() > MAX_NAMED_COUNT
            ? " and %d additional topics".formatted(names.size() - MAX_NAMED_COUNT)
            : "");
  }
}
