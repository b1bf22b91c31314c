package io.towline.metadata.config;

import static io.towline.protocol.ApiException.requireValidConfig;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ApiException;

/**
 * The checks in which stock's releases differ. A key's parser accepts what any supported release
 * does, so that stored values stay readable. A new value must also suit the newest registered
 * broker, because a stock broker cannot open a log with a value that its release refuses.
 */
final class ReleaseRules {
  private static final MetadataVersion LAST_OF_3_9 = MetadataVersion.V3_9_IV0;
  private static final MetadataVersion LAST_OF_4_0 = MetadataVersion.V4_0_IV3;
  private static final int MIN_SEGMENT_BYTES = 1 << 20;

  private ReleaseRules() {}

  /** Throws {@link ApiException} unless a topic may get the already parsed value. */
  static void validateTopicValue(MetadataView metadata, String name, String text) {
    if (TopicConfigs.REMOVED_KEYS.stream().anyMatch(key -> key.name().equals(name))) {
      requireValidConfig(
          hasOnlyBrokersUpTo(metadata, LAST_OF_3_9),
          name + " can be set only while every registered broker runs Kafka 3.9 or earlier.");
    } else if (name.equals(TopicConfigs.SEGMENT_BYTES.name())) {
      validateSegmentBytes(metadata, name, text, LAST_OF_4_0, "4.0");
    }
  }

  /** Throws {@link ApiException} unless brokers may get the already parsed value. */
  static void validateBrokerValue(MetadataView metadata, String name, String text) {
    if (name.equals("log.segment.bytes")) {
      validateSegmentBytes(metadata, name, text, LAST_OF_3_9, "3.9");
    }
  }

  /** Throws {@link ApiException} unless a subscription may get the already parsed value. */
  static void validateClientMetricsValue(MetadataView metadata, String name, String text) {
    if (name.equals("metrics") && ValueRules.splitList(text).contains("")) {
      requireValidConfig(
          hasOnlyBrokersUpTo(metadata, LAST_OF_4_0), "metrics must have no empty item.");
    } else if (name.equals("match") && text.isBlank()) {
      requireValidConfig(
          !hasOnlyBrokersUpTo(metadata, LAST_OF_3_9), "match must not be empty for Kafka 3.9.");
    }
  }

  private static void validateSegmentBytes(
      MetadataView metadata,
      String name,
      String text,
      MetadataVersion lastUnlimitedVersion,
      String releaseName) {
    int sizeBytes = TopicConfigs.SEGMENT_BYTES.parse(text);
    requireValidConfig(
        sizeBytes >= MIN_SEGMENT_BYTES || hasOnlyBrokersUpTo(metadata, lastUnlimitedVersion),
        "%s=%d must be at least %d unless every registered broker runs Kafka %s or earlier."
            .formatted(name, sizeBytes, MIN_SEGMENT_BYTES, releaseName));
  }

  private static boolean hasOnlyBrokersUpTo(MetadataView metadata, MetadataVersion version) {
    for (Broker broker : metadata.getBrokers()) {
      if (Feature.findRange(broker.features(), Feature.METADATA.featureName()).maxSupportedVersion()
          > version.level()) {
        return false;
      }
    }
    return metadata.getBrokers().size() > 0;
  }
}
