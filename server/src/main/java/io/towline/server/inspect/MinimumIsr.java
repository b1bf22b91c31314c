package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.server.client.RequestException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code min.insync.replicas} that the brokers apply, as far as a tool can know it. */
final class MinimumIsr {
  private static final String KEY = TopicConfigs.MIN_INSYNC_REPLICAS.name();

  private final MetadataImage image;

  /** The values of a broker's file, which stands for all; empty if none is known. */
  private final Map<String, String> fileValues;

  private final Map<Integer, EffectiveConfigs> configsByBrokerId = new HashMap<>();

  MinimumIsr(MetadataImage image, @Nullable Config nodeConfig) {
    this.image = image;
    fileValues =
        nodeConfig != null
                && nodeConfig.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)
            ? nodeConfig.values()
            : Map.of();
  }

  /**
   * Returns whether the ISR {@code brokerIds} accepts {@code acks=all} under each of its members.
   */
  boolean isReachedBy(String topicName, int[] brokerIds) throws RequestException {
    if (fileValues.isEmpty()
        && !image.configs().get(ConfigResource.CLUSTER_DEFAULT).containsKey(KEY)
        && !image.configs().get(ConfigResource.ofTopic(topicName)).containsKey(KEY)) {
      throw new RequestException(
          "The %s of topic %s is only in the brokers' files. Pass one of them as --config, or set the cluster default."
              .formatted(KEY, topicName));
    }
    return brokerIds.length > 0
        && IntStream.of(brokerIds).allMatch(id -> brokerIds.length >= getValue(topicName, id));
  }

  private int getValue(String topicName, int brokerId) {
    return configsByBrokerId
        .computeIfAbsent(brokerId, this::createConfigs)
        .getTopicValue(image, topicName, TopicConfigs.MIN_INSYNC_REPLICAS);
  }

  private EffectiveConfigs createConfigs(int brokerId) {
    var values = new HashMap<>(fileValues);
    values.put(NodeSettings.NODE_ID.name(), Integer.toString(brokerId));
    return new EffectiveConfigs(new Config("--config", values));
  }
}
