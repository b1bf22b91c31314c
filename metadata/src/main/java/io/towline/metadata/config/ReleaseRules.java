package io.towline.metadata.config;

import static io.towline.protocol.ApiException.requireValidConfig;

import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.feature.StockRelease;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The checks in which stock's releases differ. A key's parser accepts what any supported release
 * does, so that stored values stay readable. A new value must also suit the newest registered
 * broker, because a stock broker cannot open a log with a value that its release refuses. An enum
 * value must suit every registered node, because one that lacks it stores UNKNOWN.
 */
public final class ReleaseRules {
  private static final MetadataVersion LAST_OF_3_9 = StockRelease.V3_9.getMaxVersion();
  private static final MetadataVersion LAST_OF_4_0 = StockRelease.V4_0.getMaxVersion();
  private static final int MIN_SEGMENT_BYTES = 1 << 20;

  /** For each newer topic key, the highest level of the last release that lacks it. */
  private static final Map<String, MetadataVersion> LAST_VERSIONS_WITHOUT_KEY =
      Map.of(
          "internal.segment.bytes", LAST_OF_4_0,
          "max.decompressed.message.bytes", MetadataVersion.V4_1_IV1,
          "errors.deadletterqueue.group.enable", MetadataVersion.V4_3_IV0,
          "remote.copy.lag.bytes", MetadataVersion.V4_3_IV0,
          "remote.copy.lag.ms", MetadataVersion.V4_3_IV0);

  /** The newer group keys, by the highest level of the last release that lacks them. */
  private static final Map<MetadataVersion, Set<String>> NEWER_GROUP_KEYS =
      Map.of(
          LAST_OF_4_0,
          Set.of(
              "share.isolation.level",
              "streams.heartbeat.interval.ms",
              "streams.num.standby.replicas",
              "streams.session.timeout.ms"),
          MetadataVersion.V4_1_IV1,
          Set.of("streams.initial.rebalance.delay.ms"),
          MetadataVersion.V4_2_IV1,
          Set.of(
              "consumer.assignment.interval.ms",
              "consumer.assignor.offload.enable",
              "share.assignment.interval.ms",
              "share.assignor.offload.enable",
              "share.delivery.count.limit",
              "share.partition.max.record.locks",
              "share.renew.acknowledge.enable",
              "streams.assignment.interval.ms",
              "streams.assignor.offload.enable"),
          MetadataVersion.V4_3_IV0,
          Set.of(
              "errors.deadletterqueue.copy.record.enable",
              "errors.deadletterqueue.topic.name",
              "streams.acceptable.recovery.lag",
              "streams.assignor.name",
              "streams.num.warmup.replicas",
              "streams.rack.aware.assignment.tags",
              "streams.task.offset.interval.ms"));

  private ReleaseRules() {}

  /** Throws {@link ApiException} unless an ACL may have {@code operation}. */
  public static void validateAclOperation(MetadataView metadata, AclOperation operation) {
    requireOnAllNodes(
        metadata,
        release -> release.hasOperation(operation.code()),
        ErrorCode.INVALID_REQUEST,
        "the ACL operation " + operation);
  }

  /** Throws {@link ApiException} unless a group may get the key {@code name}. */
  static void validateGroupKey(MetadataView metadata, String name) {
    requireOnAllNodes(
        metadata,
        release -> release.hasResourceType(ConfigResource.GROUP),
        ErrorCode.INVALID_CONFIG,
        "group configs");
    NEWER_GROUP_KEYS.forEach((lastVersion, names) -> {
      if (names.contains(name)) {
        validateNewerKey(metadata, name, lastVersion);
      }
    });
  }

  /** Throws {@link ApiException} unless a topic may get the already parsed value. */
  static void validateTopicValue(MetadataView metadata, String name, String text) {
    MetadataVersion lastVersion = LAST_VERSIONS_WITHOUT_KEY.get(name);
    if (lastVersion != null) {
      validateNewerKey(metadata, name, lastVersion);
    }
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

  /**
   * A stock controller refuses every change of a resource that has a key which it does not know.
   */
  private static void validateNewerKey(
      MetadataView metadata, String name, MetadataVersion lastVersionWithoutKey) {
    requireValidConfig(
        !hasOnlyBrokersUpTo(metadata, lastVersionWithoutKey),
        "The release of no registered broker has the key %s.".formatted(name));
    for (RegisterControllerRecord controller : metadata.cluster().controllers()) {
      requireValidConfig(
          isNewerThan(controller.features(), lastVersionWithoutKey),
          describeLack("controller " + controller.controllerId(), "the key " + name));
    }
  }

  private static void requireOnAllNodes(
      MetadataView metadata, Predicate<StockRelease> hasValue, ErrorCode error, String subject) {
    for (StockRelease release : StockRelease.values()) {
      if (hasValue.test(release)) {
        continue;
      }
      for (Broker broker : metadata.getBrokers()) {
        if (!isNewerThan(broker.features(), release.getMaxVersion())) {
          throw new ApiException(error, describeLack("broker " + broker.id(), subject));
        }
      }
      for (RegisterControllerRecord controller : metadata.cluster().controllers()) {
        if (!isNewerThan(controller.features(), release.getMaxVersion())) {
          throw new ApiException(
              error, describeLack("controller " + controller.controllerId(), subject));
        }
      }
    }
  }

  private static String describeLack(String nodeName, String subject) {
    return "The release of the registered %s lacks %s. Swap or upgrade that node, or unregister it if it has been removed."
        .formatted(nodeName, subject);
  }

  private static boolean isNewerThan(List<SupportedFeature> features, MetadataVersion version) {
    return Feature.findRange(features, Feature.METADATA.featureName()).maxSupportedVersion()
        > version.level();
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
      if (isNewerThan(broker.features(), version)) {
        return false;
      }
    }
    return metadata.getBrokers().size() > 0;
  }
}
