package io.towline.server.inspect;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.raft.LogPosition;
import io.towline.server.client.QuorumClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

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
  static List<String> findControllerFailures(StoredMetadata directory, QuorumClient quorum)
      throws IOException {
    return compareCommonPrefix(directory, quorum, /* acceptsLaterState= */ true);
  }

  /**
   * Like {@link #findControllerFailures}, but finds nothing if the quorum has only a later state.
   */
  static List<String> findProvenFailures(StoredMetadata directory, QuorumClient quorum)
      throws IOException {
    return compareCommonPrefix(directory, quorum, /* acceptsLaterState= */ false);
  }

  /** The end of the stored log may be uncommitted, and the quorum may have other records there. */
  private static List<String> compareCommonPrefix(
      StoredMetadata directory, QuorumClient quorum, boolean acceptsLaterState) throws IOException {
    // Only a snapshot has orphans.
    if (listTopics(directory.loadSnapshot()).isEmpty()) {
      return List.of();
    }
    Predicate<LogPosition> isStored = directory.readHistory();
    ImageReader remote = ImageReader.readRemotePrefix(quorum, isStored);
    if (!acceptsLaterState && !isStored.test(remote.getPosition())) {
      return List.of();
    }
    MetadataImage stored = directory.replayUntilOffset(remote.getPosition().endOffset());
    return describeKeys(findKeys(stored, remote.getImage()), stored);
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
