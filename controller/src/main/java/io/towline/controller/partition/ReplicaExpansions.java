package io.towline.controller.partition;

import io.towline.config.Setting;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ExpandableTopics;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records which topics brokers expand, and keeps a broker's automatic request for more replicas
 * from replacing an operator's reassignment, which the broker's image may lack. See
 * journal/decisions/controller/replica-expansion.md.
 */
public final class ReplicaExpansions {
  private ReplicaExpansions() {}

  /** Lists the new topics {@code topicIds}, whose default factor the broker count has limited. */
  public static void addTopics(ChangeSet changes, List<Uuid> topicIds) {
    if (!topicIds.isEmpty() && hasTowlineBroker(changes.getImage())) {
      topicIds.forEach(topicId -> changes.append(ExpandableTopics.createRecord(topicId, true)));
    }
  }

  /** Unlists the deleted {@code topic}, so that a later topic of that name is expanded. */
  public static void removeTopic(ChangeSet changes, Topic topic) {
    if (ExpandableTopics.isListed(changes.getImage(), topic.id())) {
      changes.append(ExpandableTopics.createRecord(topic.id(), false));
    }
    var topicNames = new TreeSet<>(BrokerConfigs.listFixedReplicationTopics(changes.getImage()));
    if (topicNames.remove(topic.name())) {
      storeClusterDefault(changes, topicNames);
    }
  }

  /** Unlists a reassigned topic if it is fully expanded, or if {@code isFixed} by an operator. */
  static void unlistIfSettled(ChangeSet changes, String topicName, boolean isFixed) {
    Topic topic = changes.getImage().getTopic(topicName);
    if (topic != null
        && ExpandableTopics.isListed(changes.getImage(), topic.id())
        && (isFixed || !ExpandableTopics.lacksReplicas(topic))) {
      changes.append(ExpandableTopics.createRecord(topic.id(), false));
    }
  }

  /** Replaces the cluster default in which earlier builds listed the topics. */
  public static void migrateClusterDefault(ChangeSet changes) {
    MetadataView image = changes.getImage();
    String value =
        image.configs().get(ConfigResource.CLUSTER_DEFAULT).get(BrokerConfigs.EXPANDABLE_TOPIC_IDS);
    if (value != null) {
      addTopics(
          changes,
          Setting.parseList(value).stream()
              .flatMap(text -> Stream.ofNullable(ExpandableTopics.findTopic(image, text)))
              .map(Topic::id)
              .toList());
      changes.append(
          new ConfigRecord(ConfigResource.BROKER, "", BrokerConfigs.EXPANDABLE_TOPIC_IDS, null));
    }
  }

  /**
   * Moves the existing topics out of the cluster default that lists the fixed ones, because that
   * key breaks the kafka-configs of Kafka 3.9 on a stock broker.
   */
  public static void moveFixedTopics(ChangeSet changes) {
    var topicNames = new TreeSet<>(BrokerConfigs.listFixedReplicationTopics(changes.getImage()));
    List<Topic> topics =
        topicNames.stream()
            .flatMap(name -> Stream.ofNullable(changes.getImage().getTopic(name)))
            .toList();
    for (Topic topic : topics) {
      changes.append(ExpandableTopics.createFixedRecord(topic));
      topicNames.remove(topic.name());
    }
    if (!topics.isEmpty()) {
      storeClusterDefault(changes, topicNames);
    }
  }

  /** Whether an operator's {@code target}, or a cancellation if it is null, ends an expansion. */
  static boolean endsExpansion(MetadataView image, int @Nullable [] target) {
    return target == null || target.length < image.cluster().getSafeReplicationFactor();
  }

  /** Returns whether a broker has made the request. It forwards a client's inside an Envelope. */
  static boolean isExpansion(RequestContext context) {
    return !context.isForwarded()
        && EpochFence.parseEpoch(context.clientId()) != EpochFence.ANY_EPOCH;
  }

  /** Throws {@link ApiException} unless {@code target} only adds replicas to an idle partition. */
  static void validateExpansion(MetadataView image, PartitionEntry entry, int[] target) {
    Partition partition = entry.partition();
    if (partition.isReassigning()
        || target.length <= partition.replicas().length
        || !BrokerIds.containsAll(target, partition.replicas())
        || !isExpandable(image, entry.topic())) {
      throw new ApiException(
          ErrorCode.REASSIGNMENT_IN_PROGRESS,
          "Expanding replicas=%s to target=%s would replace another reassignment."
              .formatted(Arrays.toString(partition.replicas()), Arrays.toString(target)));
    }
  }

  /**
   * Ends the expansion of a coordinator's topic if an operator's {@code target} leaves a broker
   * unused.
   */
  static void recordReassignment(ChangeSet changes, Topic topic, int[] target) {
    String topicName = topic.name();
    MetadataView image = changes.getImage();
    if (!TopicNames.isInternal(topicName)
        || !endsExpansion(image, target)
        || !hasTowlineBroker(image)
        || ExpandableTopics.isFixed(image, topicName)) {
      return;
    }
    // On a stock broker the cluster default breaks the kafka-configs of Kafka 3.9.
    if (!PeerCapabilities.listStockBrokerIds(image).isEmpty()) {
      changes.append(ExpandableTopics.createFixedRecord(topic));
      return;
    }
    var topicNames = new TreeSet<>(BrokerConfigs.listFixedReplicationTopics(image));
    topicNames.add(topicName);
    storeClusterDefault(changes, topicNames);
  }

  private static void storeClusterDefault(ChangeSet changes, Set<String> topicNames) {
    changes.append(
        new ConfigRecord(
            ConfigResource.BROKER,
            "",
            BrokerConfigs.FIXED_REPLICATION_TOPICS,
            topicNames.isEmpty() ? null : String.join(",", topicNames)));
  }

  private static boolean isExpandable(MetadataView image, Topic topic) {
    return TopicNames.isInternal(topic.name())
        ? !ExpandableTopics.isFixed(image, topic.name())
        : ExpandableTopics.isListed(image, topic.id());
  }

  /** Only Towline brokers expand. */
  private static boolean hasTowlineBroker(MetadataView image) {
    return PeerCapabilities.listStockBrokerIds(image).size() < image.cluster().brokers().size();
  }
}
