package io.towline.server.inspect;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.server.client.QuorumClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds the topic configs that a node's copy of the metadata has and the quorum lacks. A stock
 * snapshot can keep those of a deleted topic, and no later record removes them.
 */
final class OrphanedConfigs {
  /** The keys whose inherited value can lose records. */
  private static final Set<String> DURABILITY_KEYS =
      Set.of(
          "cleanup.policy",
          "delete.retention.ms",
          "min.compaction.lag.ms",
          "min.insync.replicas",
          "retention.bytes",
          "retention.ms",
          "unclean.leader.election.enable");

  record TopicKey(String topicName, String key) {}

  private OrphanedConfigs() {}

  static List<TopicKey> findKeys(MetadataImage stored, MetadataImage current) {
    var keys = new ArrayList<TopicKey>();
    // A quorum that is behind this copy may have lost records, which start-up reports.
    if (current.endOffset() < stored.endOffset()) {
      return keys;
    }
    for (ConfigResource resource : listTopics(stored)) {
      Topic topic = stored.getTopic(resource.name());
      // The replay of a topic's deletion removes all its configs.
      if (topic == null || current.getTopic(topic.id()) != null) {
        stored.configs().get(resource).keySet().stream()
            .filter(key -> !current.configs().get(resource).containsKey(key))
            .forEach(key -> keys.add(new TopicKey(resource.name(), key)));
      }
    }
    return keys;
  }

  static List<ConfigResource> listTopics(MetadataImage image) {
    return image.configs().byResource().keySet().stream()
        .filter(resource -> resource.type() == ConfigResource.TOPIC)
        .toList();
  }

  /** Describes what an operator must remove from a controller, which cannot discard its log. */
  static List<String> findControllerFailures(MetadataImage stored, QuorumClient quorum)
      throws IOException {
    if (listTopics(stored).isEmpty()) {
      return List.of();
    }
    return describeKeys(
        findKeys(stored, ImageReader.readRemote(quorum, stored.endOffset())), stored);
  }

  /**
   * Like {@link #findControllerFailures} for a stopped voter. A key is no proof if it comes from
   * the log, whose end may be uncommitted, or if the quorum has only a later state.
   */
  static List<String> findProvenFailures(StoredMetadata directory, QuorumClient quorum)
      throws IOException {
    MetadataImage snapshot = directory.loadSnapshot();
    if (listTopics(snapshot).isEmpty()) {
      return List.of();
    }
    MetadataImage stored = directory.replayUntilDamage();
    MetadataImage current = ImageReader.readRemote(quorum, stored.endOffset());
    if (current.endOffset() != stored.endOffset()) {
      return List.of();
    }
    return describeKeys(
        findKeys(stored, current).stream()
            .filter(key ->
                snapshot
                    .configs()
                    .get(ConfigResource.ofTopic(key.topicName()))
                    .containsKey(key.key()))
            .toList(),
        stored);
  }

  private static List<String> describeKeys(List<TopicKey> keys, MetadataImage stored) {
    return keys.stream()
        .filter(orphan -> DURABILITY_KEYS.contains(orphan.key()))
        .map(orphan ->
            "this node's metadata has %s for topic %s, which the quorum's lacks. While stock runs on it, %s"
                .formatted(
                    orphan.key(),
                    orphan.topicName(),
                    stored.getTopic(orphan.topicName()) == null
                        ? "create that topic and then delete it"
                        : "set that key with kafka-configs.sh and then delete it"))
        .toList();
  }
}
