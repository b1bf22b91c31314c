package io.towline.systemtests.differential;

import io.towline.config.Config;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

/** The requests that Towline handles differently from stock, to keep the minimum ISR's copies. */
final class MinIsrDifferences {
  private static final String KEY = TopicConfigs.MIN_INSYNC_REPLICAS.name();
  private static final EffectiveConfigs CONFIGS =
      new EffectiveConfigs(new Config("test", Map.of("node.id", "1", KEY, "2")));

  private MinIsrDifferences() {}

  /** Whether Towline may refuse to cancel the reassignment of {@code partition}. */
  static boolean lacksOriginalCopies(MetadataImage image, String topicName, Partition partition) {
    int[] adding = partition.addingReplicas();
    return adding.length > 0
        && IntStream.concat(IntStream.of(partition.isr()), IntStream.of(partition.elr()))
                .filter(id -> !BrokerIds.contains(adding, id))
                .count()
            < Math.min(getMinIsr(image, topicName), partition.replicas().length - adding.length);
  }

  /**
   * Stock clears the ELR also for a config change that keeps the effective minimum. Returns calls
   * that change and restore the minimum of those topics, after which Towline has cleared it too.
   */
  static List<Call> listElrClearingCalls(MetadataImage before, MetadataImage after) {
    var calls = new ArrayList<Call>();
    for (var topic : after.getTopics()) {
      String name = topic.name();
      if (!topic.equals(before.getTopic(name))
          && getMinIsr(before, name) == getMinIsr(after, name)) {
        calls.add(createMinIsrCall(name, Integer.toString(getMinIsr(after, name) == 1 ? 2 : 1)));
        calls.add(
            createMinIsrCall(name, after.configs().get(ConfigResource.ofTopic(name)).get(KEY)));
      }
    }
    return calls;
  }

  /**
   * Returns the topics with a leaderless partition if a minimum has changed or stock has cleared an
   * ELR. Towline then restores the ELRs of such partitions, and retries their elections.
   */
  static List<String> listRestoredTopics(MetadataImage before, MetadataImage after) {
    boolean hasChange =
        getMinIsr(before, "") != getMinIsr(after, "")
            || StreamSupport.stream(after.getTopics().spliterator(), false)
                .anyMatch(topic ->
                    !topic.equals(before.getTopic(topic.name()))
                        || getMinIsr(before, topic.name()) != getMinIsr(after, topic.name()));
    return after.getPartitions(PartitionCondition.LEADERLESS).stream()
        .filter(_ -> hasChange && after.features().isElrEnabled())
        .map(entry -> entry.topic().name())
        .distinct()
        .toList();
  }

  /** Whether adding replicas, which only stock counts in its cap, can lead to different ELRs. */
  static boolean hasDifferentCap(MetadataImage image, String topicName, Partition partition) {
    int addingCount = partition.addingReplicas().length;
    return image.features().isElrEnabled()
        && addingCount > 0
        && partition.replicas().length - addingCount < getMinIsr(image, topicName);
  }

  /** Deletes the topic's value if {@code value} is null. */
  private static Call createMinIsrCall(String topicName, String value) {
    var operation =
        new IncrementalAlterConfigsRequest.Operation(
            KEY,
            value == null
                ? IncrementalAlterConfigsRequest.DELETE
                : IncrementalAlterConfigsRequest.SET,
            value);
    var resource =
        new IncrementalAlterConfigsRequest.Resource(
            ConfigResource.TOPIC, topicName, List.of(operation));
    return new Call(new IncrementalAlterConfigsRequest(List.of(resource), false), 1, null);
  }

  private static int getMinIsr(MetadataImage image, String topicName) {
    return CONFIGS.getTopicValue(image, topicName, TopicConfigs.MIN_INSYNC_REPLICAS);
  }
}
