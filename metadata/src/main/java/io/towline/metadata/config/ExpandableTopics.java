package io.towline.metadata.config;

import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The topics whose default replication factor the broker count has limited. */
public final class ExpandableTopics {
  /** Has a key for each listed topic id. */
  private static final ExtensionStore LISTED_TOPICS =
      ExtensionStore.createSharded("towline.expandable.", topicId -> Uuid.parse(topicId).low());

  /** The ids of the coordinators' topics that {@link #createFixedRecord} has marked, by name. */
  private static final ExtensionStore FIXED_TOPICS =
      ExtensionStore.createUnsharded("towline.fixed.");

  private ExpandableTopics() {}

  /** Returns whether the coordinator's topic {@code topicName} keeps its replica count. */
  public static boolean isFixed(MetadataView image, String topicName) {
    Topic topic = image.getTopic(topicName);
    String markedId = FIXED_TOPICS.findValue(image, topicName);
    return BrokerConfigs.listFixedReplicationTopics(image).contains(topicName)
        || (topic != null && topic.id().toString().equals(markedId));
  }

  /**
   * Returns a record that makes {@link #isFixed} true until {@code topic} is deleted, and that
   * 0.2.0 and clients ignore.
   */
  public static ConfigRecord createFixedRecord(Topic topic) {
    return FIXED_TOPICS.createRecord(topic.name(), topic.id().toString());
  }

  /** Returns the listed topics that exist and still lack replicas. */
  public static List<Topic> listTopics(MetadataView image) {
    return LISTED_TOPICS
        .streamEntries(image)
        .flatMap(entry -> Stream.ofNullable(findTopic(image, entry.getKey())))
        .filter(ExpandableTopics::lacksReplicas)
        .toList();
  }

  public static boolean isListed(MetadataView image, Uuid topicId) {
    return LISTED_TOPICS.findValue(image, topicId.toString()) != null;
  }

  /** Returns the record that lists or unlists {@code topicId}. */
  public static ConfigRecord createRecord(Uuid topicId, boolean isListed) {
    return LISTED_TOPICS.createRecord(topicId.toString(), isListed ? "true" : null);
  }

  public static boolean lacksReplicas(Topic topic) {
    return topic.partitions().streamValues().anyMatch(ExpandableTopics::lacksReplicas);
  }

  public static boolean lacksReplicas(Partition partition) {
    return partition.replicas().length < Cluster.SAFE_REPLICATION_FACTOR;
  }

  /** Returns the topic with {@code topicId}, or null if that is unknown or malformed. */
  public static @Nullable Topic findTopic(MetadataView image, String topicId) {
    try {
      return image.getTopic(Uuid.parse(topicId));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
