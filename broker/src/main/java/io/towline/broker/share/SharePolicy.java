package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.GroupConfigs;
import io.towline.metadata.feature.Feature;
import java.util.Map;
import java.util.function.Function;

/**
 * The configs of one share group.
 *
 * @param deadLetterTopic empty unless the group and the cluster's {@code share.version} enable it
 */
record SharePolicy(
    int lockDurationMs,
    int deliveryLimit,
    int maxLockCount,
    boolean readsCommitted,
    boolean allowsRenewal,
    String offsetReset,
    String deadLetterTopic,
    boolean copiesDeadLetters) {
  private static final int DEAD_LETTER_LEVEL = 2;

  static SharePolicy resolve(EffectiveConfigs configs, MetadataView metadata, String groupId) {
    Map<String, String> overrides =
        metadata.configs().get(new ConfigResource(ConfigResource.GROUP, groupId));
    Function<String, Object> values =
        name -> configs.getValue(metadata, overrides, requireNonNull(GroupConfigs.KEYS.find(name)));
    boolean hasDeadLetters =
        metadata.features().getLevel(Feature.SHARE.featureName()) >= DEAD_LETTER_LEVEL;
    return new SharePolicy(
        (Integer) values.apply("share.record.lock.duration.ms"),
        (Integer) values.apply("share.delivery.count.limit"),
        (Integer) values.apply("share.partition.max.record.locks"),
        values.apply("share.isolation.level").equals("read_committed"),
        (Boolean) values.apply("share.renew.acknowledge.enable"),
        (String) values.apply("share.auto.offset.reset"),
        hasDeadLetters ? (String) values.apply("errors.deadletterqueue.topic.name") : "",
        (Boolean) values.apply("errors.deadletterqueue.copy.record.enable"));
  }
}
