package io.towline.coordinator.consumer;

import io.towline.metadata.PartitionKey;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Converts between sets of partitions and their form in group messages. */
final class PartitionSets {
  private PartitionSets() {}

  static SortedSet<PartitionKey> flatten(List<TopicPartitions> topics) {
    var keys = new TreeSet<PartitionKey>();
    for (TopicPartitions topic : topics) {
      Arrays.stream(topic.partitions())
          .forEach(index -> keys.add(new PartitionKey(topic.topicId(), index)));
    }
    return keys;
  }

  static List<TopicPartitions> groupByTopic(Collection<PartitionKey> keys) {
    return keys.stream()
        .collect(Collectors.groupingBy(PartitionKey::topicId, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(topic ->
            new TopicPartitions(
                topic.getKey(), topic.getValue().stream().mapToInt(PartitionKey::index).toArray()))
        .toList();
  }
}
