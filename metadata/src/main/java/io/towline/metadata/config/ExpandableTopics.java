package io.towline.metadata.config;

import io.towline.metadata.Cluster;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The topics whose default replication factor the broker count has limited. Each is a config key of
 * one of the {@value #SHARD_COUNT} highest broker ids. Stock keeps such keys, and no client sees or
 * changes the configs of an id that is not registered.
 */
public final class ExpandableTopics {
  private static final String KEY_PREFIX = "towline.expandable.";

  /** A change copies one resource's keys. */
  private static final int SHARD_COUNT = 256;

  /** Has a key for each coordinator's topic that {@link #createFixedRecord} has marked. */
  private static final ConfigResource FIXED_TOPICS = getResource(SHARD_COUNT);

  private static final String FIXED_KEY_PREFIX = "towline.fixed.";

  private ExpandableTopics() {}

  /** Returns whether the coordinator's topic {@code topicName} keeps its replica count. */
  public static boolean isFixed(MetadataView image, String topicName) {
    Topic topic = image.getTopic(topicName);
    String markedId = image.configs().get(FIXED_TOPICS).get(FIXED_KEY_PREFIX + topicName);
    return BrokerConfigs.listFixedReplicationTopics(image).contains(topicName)
        || (topic != null && topic.id().toString().equals(markedId));
  }

  /**
   * Returns a record that makes {@link #isFixed} true until {@code topic} is deleted, and that
   * 0.2.0 and clients ignore.
   */
  public static ConfigRecord createFixedRecord(Topic topic) {
    return new ConfigRecord(
        ConfigResource.BROKER,
        FIXED_TOPICS.name(),
        FIXED_KEY_PREFIX + topic.name(),
        topic.id().toString());
  }

  /** Returns the listed topics that exist and still lack replicas. */
  public static List<Topic> listTopics(MetadataView image) {
    var topics = new ArrayList<Topic>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (String key : image.configs().get(getResource(shard)).keySet()) {
        Topic topic = findTopic(image, key);
        if (topic != null && lacksReplicas(topic)) {
          topics.add(topic);
        }
      }
    }
    return topics;
  }

  public static boolean isListed(MetadataView image, Uuid topicId) {
    return image.configs().get(getResource(topicId)).containsKey(KEY_PREFIX + topicId);
  }

  /** Returns the record that lists or unlists {@code topicId}. */
  public static ConfigRecord createRecord(Uuid topicId, boolean isListed) {
    return new ConfigRecord(
        ConfigResource.BROKER,
        getResource(topicId).name(),
        KEY_PREFIX + topicId,
        isListed ? "true" : null);
  }

  public static boolean lacksReplicas(Topic topic) {
    return topic.partitions().streamValues().anyMatch(ExpandableTopics::lacksReplicas);
  }

  public static boolean lacksReplicas(Partition partition) {
    return partition.replicas().length < Cluster.SAFE_REPLICATION_FACTOR;
  }

  /** Returns the topic with the id in {@code key}, which may lack the prefix, or null. */
  public static @Nullable Topic findTopic(MetadataView image, String key) {
    try {
      return image.getTopic(Uuid.parse(key.replace(KEY_PREFIX, "")));
    } catch (IllegalArgumentException _) {
      // An operator can store any key for a broker that has such an id.
      return null;
    }
  }

  private static ConfigResource getResource(Uuid topicId) {
    return getResource(Math.floorMod(topicId.low(), SHARD_COUNT));
  }

  private static ConfigResource getResource(int shard) {
    return ConfigResource.ofBroker(Integer.MAX_VALUE - shard);
  }
}
