package io.towline.coordinator.streams;

import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.KeyValue;
import io.towline.protocol.message.streams.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Checks and queries a topology without regard to the cluster's topics. */
final class Topologies {
  /** Resolving the partition counts takes quadratic time in the worst case. */
  private static final int MAX_SUBTOPOLOGY_COUNT = 2_000;

  private static final Comparator<List<Short>> INDEX_ORDER =
      Comparator.comparing(indexes -> indexes.toArray(Short[]::new), Arrays::compare);

  private Topologies() {}

  static List<String> listInputs(Topology.Subtopology part) {
    return Stream.concat(
            part.sourceTopics().stream(),
            part.repartitionSourceTopics().stream().map(InternalTopic::name))
        .toList();
  }

  static Stream<InternalTopic> streamInternalTopics(Topology.Subtopology part) {
    return Stream.concat(
        part.repartitionSourceTopics().stream(), part.stateChangelogTopics().stream());
  }

  /** Throws {@link ApiException} unless partition counts follow from those of any source topics. */
  static void validate(Topology topology) {
    requireValid(
        topology.subtopologies().size() <= MAX_SUBTOPOLOGY_COUNT,
        "It has more than %d subtopologies.".formatted(MAX_SUBTOPOLOGY_COUNT));
    var ids = new HashSet<String>();
    for (Topology.Subtopology part : topology.subtopologies()) {
      ShardContext.checkLengths(part.subtopologyId());
      ApiException.requireValidRequest(
          part.sourceTopicRegex().isEmpty(),
          "Regular expressions for source topics are not supported yet.");
      requireValid(
          ids.add(part.subtopologyId()) && !listInputs(part).isEmpty(),
          "Subtopology %s is repeated or has no source.".formatted(part.subtopologyId()));
      requireValid(
          part.stateChangelogTopics().stream().allMatch(topic -> topic.partitions() == 0),
          "A changelog topic must have an undefined partition count.");
      requireValid(
          part.repartitionSourceTopics().stream().allMatch(topic -> topic.partitions() >= 0),
          "A repartition topic has a negative partition count.");
      for (Topology.CopartitionGroup group : part.copartitionGroups()) {
        requireValid(
            group.sourceTopics().stream()
                    .allMatch(index -> index >= 0 && index < part.sourceTopics().size())
                && group.repartitionSourceTopics().stream()
                    .allMatch(index -> index >= 0 && index < part.repartitionSourceTopics().size()),
            "A copartition group has an index of no source.");
      }
    }
    for (String name : topology.listTopicNames()) {
      requireValid(
          TopicNames.isValid(name) && !TopicNames.isInternal(name),
          "The topic name '%.300s' is invalid or internal to Kafka.".formatted(name));
    }
    var _ = derivePartitionCounts(topology, _ -> 1);
  }

  /**
   * Returns the partition counts of the source and repartition topics. Unless the application fixes
   * it, a repartition topic is as large as the largest known input of its first writer, as on
   * stock.
   */
  static Map<String, Integer> derivePartitionCounts(
      Topology topology, ToIntFunction<String> sourceCounts) {
    var counts = new HashMap<String, Integer>();
    for (Topology.Subtopology part : topology.subtopologies()) {
      part.sourceTopics().forEach(name -> counts.put(name, sourceCounts.applyAsInt(name)));
      part.repartitionSourceTopics().stream()
          .filter(topic -> topic.partitions() > 0)
          .forEach(topic -> counts.put(topic.name(), topic.partitions()));
    }
    // A subtopology that precedes a writer of its input ignores that input. Stock's order is that
    // of a HashMap by id, and it refuses the topics of any other order after a rollback.
    var partsById = new HashMap<String, Topology.Subtopology>();
    topology.subtopologies().forEach(part -> partsById.put(part.subtopologyId(), part));
    var waiting = new ArrayList<>(partsById.values());
    for (int waitingCount = -1; waitingCount != waiting.size(); ) {
      waitingCount = waiting.size();
      for (Iterator<Topology.Subtopology> parts = waiting.iterator(); parts.hasNext(); ) {
        Topology.Subtopology part = parts.next();
        int taskCount = countTasks(part, counts);
        if (taskCount > 0) {
          part.repartitionSinkTopics().forEach(name -> counts.putIfAbsent(name, taskCount));
          parts.remove();
        }
      }
    }
    requireValid(
        topology.subtopologies().stream()
            .allMatch(part -> counts.keySet().containsAll(listInputs(part))),
        "A repartition topic has no writer, or is part of a loop.");
    return counts;
  }

  static int countTasks(Topology.Subtopology part, Map<String, Integer> partitionCounts) {
    return listInputs(part).stream()
        .mapToInt(name -> partitionCounts.getOrDefault(name, 0))
        .max()
        .orElse(0);
  }

  /** Returns {@code topology} in an order that does not depend on the client that sent it. */
  static Topology normalize(Topology topology) {
    return new Topology(
        topology.epoch(),
        topology.subtopologies().stream()
            .sorted(Comparator.comparing(Topology.Subtopology::subtopologyId))
            .map(part ->
                new Topology.Subtopology(
                    part.subtopologyId(),
                    part.sourceTopics(),
                    part.sourceTopicRegex(),
                    sortConfigs(part.stateChangelogTopics()),
                    part.repartitionSinkTopics(),
                    sortConfigs(part.repartitionSourceTopics()),
                    sortCopartitionGroups(part.copartitionGroups())))
            .toList());
  }

  private static List<Topology.CopartitionGroup> sortCopartitionGroups(
      List<Topology.CopartitionGroup> groups) {
    return groups.stream()
        .map(group ->
            new Topology.CopartitionGroup(
                group.sourceTopics().stream().sorted().toList(),
                group.sourceTopicRegex().stream().sorted().toList(),
                group.repartitionSourceTopics().stream().sorted().toList()))
        .sorted(
            Comparator.comparing(Topology.CopartitionGroup::sourceTopics, INDEX_ORDER)
                .thenComparing(Topology.CopartitionGroup::repartitionSourceTopics, INDEX_ORDER))
        .toList();
  }

  private static List<InternalTopic> sortConfigs(List<InternalTopic> topics) {
    return topics.stream()
        .map(topic ->
            new InternalTopic(
                topic.name(),
                topic.partitions(),
                topic.replicationFactor(),
                topic.topicConfigs().stream().sorted(Comparator.comparing(KeyValue::key)).toList()))
        .toList();
  }

  private static void requireValid(boolean condition, String problem) {
    if (!condition) {
      throw new ApiException(ErrorCode.STREAMS_INVALID_TOPOLOGY, problem);
    }
  }
}
