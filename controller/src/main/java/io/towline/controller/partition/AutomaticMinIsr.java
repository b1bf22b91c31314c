package io.towline.controller.partition;

import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the {@code min.insync.replicas=1} that release 0.2.0 gave a topic, once that topic grows
 * to three replicas. The value is stored as {@value #MARKED_VALUE}, which every release parses as
 * 1, so that it differs from one that an operator sets after the upgrade.
 */
public final class AutomaticMinIsr {
  private static final String KEY = TopicConfigs.MIN_INSYNC_REPLICAS.name();
  private static final String MARKED_VALUE = "01";
  private static final int MAX_REPLICA_COUNT = 2;
  private static final int MAX_TOPICS_PER_STEP = 1_000;

  private final MinIsrChanges minIsrChanges;

  public AutomaticMinIsr(MinIsrChanges minIsrChanges) {
    this.minIsrChanges = minIsrChanges;
  }

  /**
   * Returns a task that marks the values of 0.2.0, and then deletes the cluster default that
   * enabled its rule. It also deletes the marked values of topics that another controller has
   * grown.
   */
  public Task createTask(MetadataView image) {
    Iterator<Topic> topics = image.getTopics().iterator();
    return new Task(
        "review automatic minimum ISRs", Priority.NORMAL, changes -> runStep(changes, topics));
  }

  /** Handles an accepted reassignment of a partition of {@code topicName} to {@code target}. */
  void handleReassignment(ChangeSet changes, String topicName, int[] target) {
    if (target.length > MAX_REPLICA_COUNT
        && MARKED_VALUE.equals(findValue(changes.getImage(), topicName))) {
      minIsrChanges.appendConfigRecords(changes, List.of(createRecord(topicName, null)));
    }
  }

  private boolean runStep(ChangeSet changes, Iterator<Topic> topics) {
    MetadataView image = changes.getImage();
    String ruleKey = BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE;
    String rule = image.configs().get(ConfigResource.CLUSTER_DEFAULT).get(ruleKey);
    boolean isRuleEnabled = rule != null && Boolean.parseBoolean(rule.strip());
    var records = new ArrayList<ConfigRecord>();
    for (int count = 0; count < MAX_TOPICS_PER_STEP && topics.hasNext(); count++) {
      Topic topic = image.getTopic(topics.next().id());
      if (topic == null) {
        continue;
      }
      String value = findValue(image, topic.name());
      if (MARKED_VALUE.equals(value)
          || (isRuleEnabled && Objects.equals(value, "1") && isCoveredByRule(topic))) {
        String next = getTargetReplicaCount(topic) > MAX_REPLICA_COUNT ? null : MARKED_VALUE;
        if (!Objects.equals(next, value)) {
          records.add(createRecord(topic.name(), next));
        }
      }
    }
    boolean hasMore = topics.hasNext();
    if (rule != null && !hasMore) {
      records.add(new ConfigRecord(ConfigResource.BROKER, "", ruleKey, null));
    }
    minIsrChanges.appendConfigRecords(changes, records);
    return hasMore;
  }

  /** The rule covered topics with two replicas, and those whose only replica was being copied. */
  private static boolean isCoveredByRule(Topic topic) {
    return getTargetReplicaCount(topic) == MAX_REPLICA_COUNT
        || topic.partitions().streamValues().anyMatch(AutomaticMinIsr::isCopyingSingleReplica);
  }

  private static boolean isCopyingSingleReplica(Partition partition) {
    return partition.isReassigning()
        && partition.replicas().length - partition.addingReplicas().length == 1;
  }

  private static int getTargetReplicaCount(Topic topic) {
    return topic
        .partitions()
        .streamValues()
        .mapToInt(partition -> partition.replicas().length - partition.removingReplicas().length)
        .max()
        .orElse(0);
  }

  private static @Nullable String findValue(MetadataView image, String topicName) {
    return image.configs().get(ConfigResource.ofTopic(topicName)).get(KEY);
  }

  private static ConfigRecord createRecord(String topicName, @Nullable String value) {
    return new ConfigRecord(ConfigResource.TOPIC, topicName, KEY, value);
  }
}
