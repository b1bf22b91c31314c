package io.towline.broker.coordinator;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.coordinator.transaction.TransactionSettings;
import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest.ConfigEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates a coordinator's topic when it is first needed. Thread-safe. */
public record CoordinatorTopics(
    Config config,
    Supplier<MetadataImage> images,
    Consumer<CreateTopicsRequest.Topic> topicCreator) {
  /** Returns the internal topic {@code name}, or starts its creation and returns null. */
  public @Nullable Topic findOrCreateTopic(String name) {
    MetadataImage image = images.get();
    Topic topic = image.getTopic(name);
    if (topic == null) {
      // Under a stock controller, no replica would be added later.
      int safeReplicaCount =
          PeerCapabilities.hasOnlyTowlineControllers(image.cluster())
              ? image.cluster().getSafeReplicationFactor()
              : Cluster.SAFE_REPLICATION_FACTOR;
      topicCreator.accept(
          switch (name) {
            case TopicNames.CONSUMER_OFFSETS -> buildOffsetsTopic(safeReplicaCount);
            case TopicNames.TRANSACTION_STATE -> buildTransactionTopic(safeReplicaCount);
            default -> buildShareTopic(safeReplicaCount);
          });
    }
    return topic;
  }

  private CreateTopicsRequest.Topic buildOffsetsTopic(int safeReplicaCount) {
    int replicaCount = config.find(GroupSettings.TOPIC_REPLICATION_FACTOR).orElse(safeReplicaCount);
    return new CreateTopicsRequest.Topic(
        TopicNames.CONSUMER_OFFSETS,
        config.get(GroupSettings.TOPIC_PARTITION_COUNT),
        (short) replicaCount,
        List.of(),
        List.of(
            new ConfigEntry("cleanup.policy", "compact"),
            new ConfigEntry("compression.type", "producer"),
            new ConfigEntry(
                "segment.bytes", config.get(GroupSettings.TOPIC_SEGMENT_BYTES).toString())));
  }

  private CreateTopicsRequest.Topic buildTransactionTopic(int safeReplicaCount) {
    int replicaCount =
        config.find(TransactionSettings.TOPIC_REPLICATION_FACTOR).orElse(safeReplicaCount);
    return new CreateTopicsRequest.Topic(
        TopicNames.TRANSACTION_STATE,
        config.get(TransactionSettings.TOPIC_PARTITION_COUNT),
        (short) replicaCount,
        List.of(),
        addMinIsr(
            TransactionSettings.TOPIC_MIN_ISR,
            replicaCount,
            new ConfigEntry("cleanup.policy", "compact"),
            new ConfigEntry("compression.type", "uncompressed"),
            new ConfigEntry("unclean.leader.election.enable", "false"),
            new ConfigEntry(
                "segment.bytes", config.get(TransactionSettings.TOPIC_SEGMENT_BYTES).toString())));
  }

  /** Only the share coordinator deletes its records, whatever retention the brokers default to. */
  private CreateTopicsRequest.Topic buildShareTopic(int safeReplicaCount) {
    int replicaCount = config.find(ShareSettings.TOPIC_REPLICATION_FACTOR).orElse(safeReplicaCount);
    return new CreateTopicsRequest.Topic(
        TopicNames.SHARE_GROUP_STATE,
        config.get(ShareSettings.TOPIC_PARTITION_COUNT),
        (short) replicaCount,
        List.of(),
        addMinIsr(
            ShareSettings.TOPIC_MIN_ISR,
            replicaCount,
            new ConfigEntry("cleanup.policy", "delete"),
            new ConfigEntry("compression.type", "producer"),
            new ConfigEntry("retention.ms", "-1"),
            new ConfigEntry("retention.bytes", "-1"),
            new ConfigEntry(
                "segment.bytes", config.get(ShareSettings.TOPIC_SEGMENT_BYTES).toString())));
  }

  /** With 2 replicas, the default of 2 would stop the coordinator during every restart. */
  private List<ConfigEntry> addMinIsr(
      Setting<Integer> minIsr, int replicaCount, ConfigEntry... others) {
    var configs = new ArrayList<>(List.of(others));
    if (config.isSet(minIsr) || replicaCount >= Cluster.SAFE_REPLICATION_FACTOR) {
      configs.add(new ConfigEntry("min.insync.replicas", config.get(minIsr).toString()));
    }
    return configs;
  }
}
