package io.towline.broker.admin;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The topics that this process has created for clients with too few replicas. Thread-safe. */
final class UnderReplicatedTopics {
  /** A topic that is absent from this many images in a row was deleted, not merely delayed. */
  static final int MAX_ABSENCE_COUNT = 600;

  static final int MAX_TOPIC_COUNT = 10_000;

  private final Map<Uuid, Integer> absenceCounts = new ConcurrentHashMap<>();
  private final Map<Uuid, Topic> previousStates = new ConcurrentHashMap<>();

  static boolean lacksReplicas(Partition partition) {
    return partition.replicas().length < Cluster.SAFE_REPLICATION_FACTOR;
  }

  /** Tracks {@code topicId}, unless {@link #MAX_TOPIC_COUNT} topics are tracked already. */
  void addTopic(Uuid topicId) {
    if (absenceCounts.size() < MAX_TOPIC_COUNT) {
      absenceCounts.put(topicId, 0);
    }
  }

  /**
   * Returns the topics that lack replicas in {@code image}. It drops those that are expanded or
   * deleted, or from which a reassignment has removed a replica.
   */
  List<Topic> pollTopics(MetadataImage image) {
    var topics = new ArrayList<Topic>();
    for (Uuid topicId : List.copyOf(absenceCounts.keySet())) {
      Topic topic = image.getTopic(topicId);
      if (topic == null) {
        // The creation may not have reached this broker's image yet.
        absenceCounts.computeIfPresent(
            topicId, (_, count) -> count + 1 < MAX_ABSENCE_COUNT ? count + 1 : null);
      } else if (topic.partitions().streamValues().anyMatch(UnderReplicatedTopics::lacksReplicas)
          && keepsReplicas(previousStates.getOrDefault(topicId, topic), topic)) {
        previousStates.put(topicId, topic);
        absenceCounts.put(topicId, 0);
        topics.add(topic);
      } else {
        absenceCounts.remove(topicId);
      }
    }
    previousStates.keySet().retainAll(absenceCounts.keySet());
    return topics;
  }

  private static boolean keepsReplicas(Topic previous, Topic current) {
    return IntStream.range(0, previous.partitionCount())
        .allMatch(index ->
            BrokerIds.containsAll(
                current.requirePartition(index).replicas(),
                previous.requirePartition(index).replicas()));
  }
}
