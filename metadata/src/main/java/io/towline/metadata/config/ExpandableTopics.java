package io.towline.metadata.config;

import io.towline.config.Setting;
import io.towline.metadata.Cluster;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the cluster default of {@link BrokerConfigs#EXPANDABLE_TOPIC_IDS}. */
public final class ExpandableTopics {
  private ExpandableTopics() {}

  /** Returns the listed topics that exist and still lack replicas. */
  public static List<Topic> listTopics(MetadataView image) {
    var topics = new ArrayList<Topic>();
    for (String text : Setting.parseList(getValue(image))) {
      Topic topic = findTopic(image, text);
      if (topic != null
          && topic.partitions().streamValues().anyMatch(ExpandableTopics::lacksReplicas)) {
        topics.add(topic);
      }
    }
    return topics;
  }

  public static String getValue(MetadataView image) {
    return image
        .configs()
        .get(ConfigResource.CLUSTER_DEFAULT)
        .getOrDefault(BrokerConfigs.EXPANDABLE_TOPIC_IDS, "");
  }

  public static boolean lacksReplicas(Partition partition) {
    return partition.replicas().length < Cluster.SAFE_REPLICATION_FACTOR;
  }

  private static @Nullable Topic findTopic(MetadataView image, String idText) {
    try {
      return image.getTopic(Uuid.parse(idText));
    } catch (IllegalArgumentException _) {
      // An operator can store any text.
      return null;
    }
  }
}
