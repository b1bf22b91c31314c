package io.towline.systemtests.differential;

import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A model of which brokers have reported that they apply each topic's minimum ISR. */
final class AppliedMinIsrs {
  private static final String ALL_TOPICS = "";
  private static final EffectiveConfigs CONFIGS =
      new EffectiveConfigs(new Config("test", Map.of("node.id", "1", "min.insync.replicas", "2")));

  private final Map<Integer, Set<String>> unappliedTopicsByBrokerId = new HashMap<>();

  static int getMinIsr(MetadataImage image, String topicName) {
    return CONFIGS.getTopicValue(image, topicName, TopicConfigs.MIN_INSYNC_REPLICAS);
  }

  static boolean allowsUncleanElection(MetadataImage image, String topicName) {
    return CONFIGS.getTopicValue(image, topicName, TopicConfigs.UNCLEAN_LEADER_ELECTION_ENABLE);
  }

  boolean isLagging(int brokerId, String topicName) {
    Set<String> names = unappliedTopicsByBrokerId.getOrDefault(brokerId, Set.of());
    return names.contains(ALL_TOPICS) || names.contains(topicName);
  }

  void recordFailover(MetadataImage image) {
    recordChange(image, ALL_TOPICS);
  }

  void recordStep(ComparedStep step) {
    if (step.call.request() instanceof BrokerHeartbeatRequest request
        && step.expectedResponse instanceof BrokerHeartbeatResponse response
        && response.errorCode() == 0
        && request.currentMetadataOffset() >= 0) {
      unappliedTopicsByBrokerId.remove(request.brokerId());
    }
    MetadataImage after = step.stockImage;
    if (step.before.features().isElrEnabled() != after.features().isElrEnabled()
        || hasChangedMinIsr(step, ALL_TOPICS)) {
      recordChange(after, ALL_TOPICS);
    }
    for (Topic topic : step.before.getTopics()) {
      if (after.getTopic(topic.name()) == null) {
        unappliedTopicsByBrokerId.values().forEach(names -> names.remove(topic.name()));
      } else if (hasChangedMinIsr(step, topic.name())) {
        recordChange(after, topic.name());
      }
    }
  }

  static boolean hasChangedMinIsr(ComparedStep step, String topicName) {
    return step.before.features().isElrEnabled()
        && getMinIsr(step.before, topicName) != getMinIsr(step.stockImage, topicName);
  }

  private void recordChange(MetadataImage image, String topicName) {
    for (Broker broker : image.getBrokers()) {
      unappliedTopicsByBrokerId.computeIfAbsent(broker.id(), _ -> new HashSet<>()).add(topicName);
    }
  }
}
