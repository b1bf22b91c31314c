package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ConfigKey;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * A stock broker that rejects its dynamic configs, for whatever reason, uses the values of another
 * source. This check requires that no such source removes records that the effective values keep.
 */
final class RetentionCheck {
  /** {@code isSafe} takes a source's value and the effective value of {@code key}. */
  private record Rule<T>(ConfigKey<T> key, BiPredicate<T, T> isSafe) {}

  private static final List<Rule<?>> RULES =
      List.of(
          new Rule<>(TopicConfigs.RETENTION_MS, RetentionCheck::isAtLeast),
          new Rule<>(TopicConfigs.RETENTION_BYTES, RetentionCheck::isAtLeast),
          new Rule<>(TopicConfigs.DELETE_RETENTION_MS, RetentionCheck::isAtLeast),
          new Rule<>(TopicConfigs.MIN_COMPACTION_LAG_MS, RetentionCheck::isAtLeast),
          // Stock does not start with a file whose minimum lag exceeds its maximum.
          new Rule<>(TopicConfigs.MAX_COMPACTION_LAG_MS, RetentionCheck::isAtLeast),
          new Rule<>(
              TopicConfigs.CLEANUP_POLICY, (value, effective) -> effective.containsAll(value)),
          // The timestamp type determines the age of new records.
          new Rule<>(TopicConfigs.MESSAGE_TIMESTAMP_TYPE, String::equals));

  private final EffectiveConfigs configs;
  private final ConfigResource brokerResource;
  private final MetadataImage image;
  private final List<String> failures = new ArrayList<>();

  private RetentionCheck(Config file, MetadataImage image) {
    configs = new EffectiveConfigs(file);
    brokerResource = ConfigResource.ofBroker(file.get(NodeSettings.NODE_ID));
    this.image = image;
  }

  /**
   * Describes each unsafe source of the broker with the properties {@code file}, and its remedy.
   *
   * @param snapshot the state with which stock starts, or an empty image if it loads none
   */
  static List<String> listFailures(Config file, MetadataImage snapshot, MetadataImage image) {
    var check = new RetentionCheck(file, image);
    check.checkSources(snapshot);
    return check.failures;
  }

  private void checkSources(MetadataImage snapshot) {
    addFailure(
        RULES.stream().flatMap(rule -> findUnsafeValue(rule, MetadataImage.EMPTY)),
        "Kafka would remove records by the properties file if it ignored the dynamic broker configs. Copy these values into the file");
    addFailure(
        findUnsafeValues(image.configs().get(ConfigResource.CLUSTER_DEFAULT)),
        "Kafka would remove records by the cluster defaults if it ignored this broker's own values. Make these the cluster defaults");
    addFailure(
        Stream.of(ConfigResource.CLUSTER_DEFAULT, brokerResource)
            .flatMap(resource -> findUnsafeValues(snapshot.configs().get(resource))),
        "Kafka 4.4 could remove records by this broker's metadata snapshot. Run Towline with metadata.log.max.snapshot.interval.ms=1000 until it has caught up and logs a snapshot, which then has these values");
    if (BrokerConfigs.isRetentionPaused(image)) {
      failures.add(
          "Kafka would remove records despite %s=true. Correct the topics' retention, and delete that cluster default"
              .formatted(BrokerConfigs.RETENTION_PAUSED));
    }
  }

  private void addFailure(Stream<String> unsafeValues, String message) {
    List<String> values = unsafeValues.distinct().toList();
    if (!values.isEmpty()) {
      failures.add(message + ": " + String.join(" ", values));
    }
  }

  /** Checks only the keys that {@code dynamicValues} sets, since the others are the file's. */
  private Stream<String> findUnsafeValues(Map<String, String> dynamicValues) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    dynamicValues.forEach(
        (name, value) -> builder.replay(new ConfigRecord(ConfigResource.BROKER, "", name, value)));
    MetadataImage source = builder.build();
    return RULES.stream()
        .filter(rule -> dynamicValues.containsKey(getBrokerKey(rule)))
        .flatMap(rule -> findUnsafeValue(rule, source));
  }

  /** Returns {@code KEY=VALUE} with the effective value, if that of {@code source} is unsafe. */
  private <T> Stream<String> findUnsafeValue(Rule<T> rule, MetadataImage source) {
    T effective = configs.getValue(image, Map.of(), rule.key());
    if (rule.isSafe().test(configs.getValue(source, Map.of(), rule.key()), effective)) {
      return Stream.empty();
    }
    String text =
        effective instanceof List<?> items
            ? String.join(",", items.stream().map(String::valueOf).distinct().toList())
            : String.valueOf(effective);
    return Stream.of(getBrokerKey(rule) + "=" + text);
  }

  private static String getBrokerKey(Rule<?> rule) {
    return rule.key().synonyms().getFirst().name();
  }

  /** A negative limit is unlimited. */
  private static boolean isAtLeast(long limit, long effectiveLimit) {
    return limit < 0 || (effectiveLimit >= 0 && limit >= effectiveLimit);
  }
}
