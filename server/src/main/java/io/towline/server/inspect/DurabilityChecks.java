package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.PeerCapabilities;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds settings under which an acknowledged {@code acks=all} record may not survive one broker's
 * failure.
 */
final class DurabilityChecks {
  private static final int MAX_LISTED_TOPICS = 5;

  private DurabilityChecks() {}

  static List<String> findDurabilityRisks(Config config, MetadataImage image) {
    var configs = new EffectiveConfigs(config);
    var risks = new ArrayList<String>();
    if ("1".equals(config.values().get("default.replication.factor"))) {
      risks.add("default.replication.factor=1 keeps one copy of new topics; use 3");
    }
    if (configs.getValue(image, Map.of(), TopicConfigs.MIN_INSYNC_REPLICAS) < 2) {
      risks.add(
          "The default min.insync.replicas is 1, so a leader may acknowledge alone; set the cluster default to 2");
    }
    if (configs.getValue(image, Map.of(), TopicConfigs.UNCLEAN_LEADER_ELECTION_ENABLE)) {
      risks.add(
          "The default unclean.leader.election.enable is true, so a replica that lacks records may lead; set it to false");
    }
    if (image.features().isBootstrapped() && !image.features().isElrEnabled()) {
      risks.add(
          "eligible.leader.replicas.version is 0, so a stock broker that was the last in-sync replica leads again even if it lost data; set the cluster default of min.insync.replicas, which then replaces the value in the brokers' files, and upgrade the feature to 1");
    }
    List<Integer> stockIds = listStockCoordinatorIds(image);
    if (!stockIds.isEmpty()) {
      risks.add(
          "%,d stock brokers can coordinate transactions, such as broker %d. Stock 4.3 and 4.4.0 skip the marker of a partition without a leader (KAFKA-20734), and all can lose a decision in two elections (KAFKA-21349); reassign __transaction_state to Towline brokers"
              .formatted(stockIds.size(), stockIds.getFirst()));
    }
    addTopics(
        risks,
        image,
        "have a partition with one replica",
        topic ->
            IntStream.range(0, topic.partitionCount())
                .anyMatch(index -> topic.requirePartition(index).replicas().length < 2));
    addTopics(
        risks,
        image,
        "have min.insync.replicas=1",
        topic -> configs.getTopicValue(image, topic.name(), TopicConfigs.MIN_INSYNC_REPLICAS) < 2);
    addTopics(
        risks,
        image,
        "allow unclean elections",
        topic ->
            configs.getTopicValue(
                image, topic.name(), TopicConfigs.UNCLEAN_LEADER_ELECTION_ENABLE));
    return risks;
  }

  private static List<Integer> listStockCoordinatorIds(MetadataImage image) {
    Topic topic = image.getTopic(TopicNames.TRANSACTION_STATE);
    return PeerCapabilities.listStockBrokerIds(image).stream()
        .filter(brokerId ->
            topic != null
                && IntStream.range(0, topic.partitionCount())
                    .anyMatch(index -> topic.requirePartition(index).hasReplica(brokerId)))
        .toList();
  }

  private static void addTopics(
      List<String> risks, MetadataImage image, String problem, Predicate<Topic> condition) {
    var names = new ArrayList<String>();
    for (Topic topic : image.getTopics()) {
      if (condition.test(topic)) {
        names.add(topic.name());
      }
    }
    if (!names.isEmpty()) {
      risks.add(
          "%,d topics %s, such as %s"
              .formatted(names.size(), problem, names.stream().limit(MAX_LISTED_TOPICS).toList()));
    }
  }
}
