package io.towline.controller.partition;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Gives topics with two replicas a minimum ISR of 1 while no operator has chosen the cluster's
 * minimum, since they could not take {@code acks=all} writes during a restart with the default of
 * 2. Nor could a topic while a partition's only replica is copied. It is a topic override, so that
 * stock brokers and controllers use the same value. See journal/two-replica-topics.md.
 */
public final class TwoReplicaTopics {
  private static final String MIN_ISR = TopicConfigs.MIN_INSYNC_REPLICAS.name();
  private static final String LOWERED_MIN_ISR = "1";
  private static final int REPLICA_COUNT = 2;

  private TwoReplicaTopics() {}

  /** Appends the cluster default that turns this rule on. */
  public static void enableRule(ChangeSet changes) {
    changes.append(
        new ConfigRecord(
            ConfigResource.BROKER, "", BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE, "true"));
  }

  /**
   * Turns the rule off if an operator's {@code records} choose the cluster's minimum, and not it.
   */
  public static void handleConfigChanges(ChangeSet changes, List<ConfigRecord> records) {
    List<String> clusterKeys =
        records.stream()
            .filter(record ->
                record.resourceType() == ConfigResource.BROKER && record.resourceName().isEmpty())
            .map(ConfigRecord::name)
            .toList();
    if (clusterKeys.contains(MIN_ISR)
        && !clusterKeys.contains(BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE)
        && isEnabled(changes.getImage())) {
      changes.append(
          new ConfigRecord(
              ConfigResource.BROKER, "", BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE, null));
    }
  }

  /** Adds the minimum to the {@code overrides} of a new topic, unless they have one. */
  public static void addOverride(
      MetadataView image, int replicationFactor, Map<String, String> overrides) {
    if (replicationFactor == REPLICA_COUNT && isEnabled(image)) {
      overrides.putIfAbsent(MIN_ISR, LOWERED_MIN_ISR);
    }
  }

  /** Returns whether the highest target replica count among the topic's partitions is two. */
  static boolean hasTwoReplicas(MetadataView image, String topicName) {
    Topic topic = image.getTopic(topicName);
    return topic != null && getTargetReplicaCount(topic) == REPLICA_COUNT;
  }

  /** Returns whether {@code partition} has one replica besides those that are being added. */
  static boolean hasSingleOriginalReplica(Partition partition) {
    return partition.replicas().length - partition.addingReplicas().length == 1;
  }

  /**
   * Adds or removes the override after a reassignment has changed {@link #hasTwoReplicas}, or has
   * begun or ended for a partition with {@link #hasSingleOriginalReplica}.
   */
  static void updateOverride(ChangeSet changes, String topicName) {
    MetadataView image = changes.getImage();
    Topic topic = image.getTopic(topicName);
    if (topic == null || !isEnabled(image)) {
      return;
    }
    String override = image.configs().get(ConfigResource.ofTopic(topicName)).get(MIN_ISR);
    if (hasPartition(topic, TwoReplicaTopics::isCopyingSingleReplica)
        || hasTwoReplicas(image, topicName)) {
      if (override == null) {
        changes.append(new ConfigRecord(ConfigResource.TOPIC, topicName, MIN_ISR, LOWERED_MIN_ISR));
        if (hasPartition(topic, TwoReplicaTopics::canCommitWithoutElrMember)) {
          changes.append(new ClearElrRecord(topicName));
        }
      }
    } else if (LOWERED_MIN_ISR.equals(override) && getTargetReplicaCount(topic) > REPLICA_COUNT) {
      changes.append(new ConfigRecord(ConfigResource.TOPIC, topicName, MIN_ISR, null));
    }
  }

  /** Returns the highest target replica count among the partitions, or the first above two. */
  private static int getTargetReplicaCount(Topic topic) {
    int maxCount = 0;
    for (int index = 0; index < topic.partitionCount() && maxCount <= REPLICA_COUNT; index++) {
      Partition partition = topic.requirePartition(index);
      maxCount =
          Math.max(maxCount, partition.replicas().length - partition.removingReplicas().length);
    }
    return maxCount;
  }

  /** Brokers cap the minimum at a replica count that includes the replicas being added. */
  static boolean isCopyingSingleReplica(Partition partition) {
    return partition.isReassigning() && hasSingleOriginalReplica(partition);
  }

  /** Returns whether a minimum of 1 lets a leader commit records that an ELR member lacks. */
  private static boolean canCommitWithoutElrMember(Partition partition) {
    return partition.elr().length > 0 && partition.isr().length + partition.elr().length > 1;
  }

  private static boolean hasPartition(Topic topic, Predicate<Partition> predicate) {
    return IntStream.range(0, topic.partitionCount())
        .mapToObj(topic::requirePartition)
        .anyMatch(predicate);
  }

  private static boolean isEnabled(MetadataView image) {
    return Boolean.parseBoolean(
        image
            .configs()
            .get(ConfigResource.CLUSTER_DEFAULT)
            .getOrDefault(BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE, "")
            .strip());
  }
}
