package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.NodeOverrides;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import java.util.Map;
import java.util.function.Consumer;

/** The timestamp limits that change when a broker leaves Kafka 3.9. */
public final class TimestampChecks {
  private static final String DIFFERENCE_KEY = "message.timestamp.difference.max.ms";
  private static final String BROKER_PREFIX = "log.";
  private static final String BEFORE_KEY = TopicConfigs.MESSAGE_TIMESTAMP_BEFORE_MAX_MS.name();
  private static final String AFTER_KEY = TopicConfigs.MESSAGE_TIMESTAMP_AFTER_MAX_MS.name();
  public static final String BROKER_AFTER_KEY = BROKER_PREFIX + AFTER_KEY;

  private TimestampChecks() {}

  /** Returns whether {@code broker} has registered with a release before Kafka 4.0. */
  public static boolean isKafka3(Broker broker) {
    return !Feature.isSupported(
        broker.features(), Feature.METADATA.featureName(), MetadataVersion.V4_0_IV0.level());
  }

  /** Reports nothing unless the node of {@code config} is registered as a 3.9 broker. */
  static void checkLimits(Config config, MetadataImage image, Findings findings) {
    checkLimits(config, image, findings::reportFailure, findings::reportWarning);
  }

  static void checkLimits(
      Config config, MetadataImage image, Consumer<String> failures, Consumer<String> warnings) {
    Broker broker = image.getBroker(config.get(NodeSettings.NODE_ID));
    if (broker == null || !isKafka3(broker)) {
      return;
    }
    Map<String, String> defaults =
        NodeOverrides.read(config, image)
            .resolveConfig(key -> key.startsWith(BROKER_PREFIX))
            .values();
    if (dependsOnDifference(defaults, BROKER_PREFIX)) {
      failures.accept(describeReplacement("this broker", BROKER_PREFIX));
    } else if (!defaults.containsKey(BROKER_AFTER_KEY)) {
      warnings.accept(
          "this broker keeps accepting timestamps over an hour ahead, but one with new directories refuses them; set %s on all brokers, to %d for no limit"
              .formatted(BROKER_AFTER_KEY, Long.MAX_VALUE));
    }
    for (Topic topic : image.getTopics()) {
      if (dependsOnDifference(image.configs().get(ConfigResource.ofTopic(topic.name())), "")) {
        failures.accept(describeReplacement("topic " + topic.name(), ""));
      }
    }
  }

  private static boolean dependsOnDifference(Map<String, String> values, String prefix) {
    String unlimited = Long.toString(Long.MAX_VALUE);
    return !values.getOrDefault(prefix + DIFFERENCE_KEY, unlimited).strip().equals(unlimited)
        && !(values.containsKey(prefix + BEFORE_KEY) && values.containsKey(prefix + AFTER_KEY));
  }

  private static String describeReplacement(String owner, String prefix) {
    return "%s has %s, which Towline ignores, as Kafka 4.0 does; also set %s and %s"
        .formatted(owner, prefix + DIFFERENCE_KEY, prefix + BEFORE_KEY, prefix + AFTER_KEY);
  }
}
