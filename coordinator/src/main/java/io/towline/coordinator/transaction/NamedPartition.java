package io.towline.coordinator.transaction;

import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition as transactions identify it: by topic name. */
public record NamedPartition(String topic, int index) {
  /** Groups {@code partitions} into the per-topic structures of a message, sorted. */
  public static <T> List<T> groupByTopic(
      Collection<NamedPartition> partitions, BiFunction<String, int[], T> factory) {
    var indexesByTopic = new TreeMap<String, IntStream.Builder>();
    partitions.forEach(partition ->
        indexesByTopic
            .computeIfAbsent(partition.topic, _ -> IntStream.builder())
            .add(partition.index));
    var topics = new ArrayList<T>();
    indexesByTopic.forEach(
        (topic, indexes) -> topics.add(factory.apply(topic, indexes.build().sorted().toArray())));
    return topics;
  }

  public static Stream<NamedPartition> streamPartitions(String topic, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(index -> new NamedPartition(topic, index));
  }

  public @Nullable Partition findState(MetadataView metadata) {
    Topic found = metadata.getTopic(topic);
    return found == null || index < 0 ? null : found.getPartition(index);
  }
}
