package io.towline.broker.partition;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ConfigKey;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.LogPolicy;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A topic's effective configuration on one broker.
 *
 * @param segmentBytes the configured size, which bounds a batch; {@code logPolicy} can roll earlier
 * @param compression the codec of stored batches, or null to keep the producer's
 * @param leaderThrottled by partition index, whether this broker's leader is throttled
 * @param followerThrottled by partition index, whether this broker's follower is throttled
 */
public record TopicPolicy(
    int segmentBytes,
    LogPolicy logPolicy,
    int minInSyncReplicas,
    boolean allowsUncleanElection,
    int maxBatchBytes,
    int maxDecompressedBytes,
    @Nullable Compression compression,
    boolean usesLogAppendTime,
    long timestampBeforeMaxMs,
    long timestampAfterMaxMs,
    IntPredicate leaderThrottled,
    IntPredicate followerThrottled,
    TieredPolicy tiered) {

  /** Resolves the policy of a topic that has {@code overrides}, on broker {@code brokerId}. */
  public static TopicPolicy resolve(
      EffectiveConfigs configs, MetadataImage image, Map<String, String> overrides, int brokerId) {
    var values = new Values(configs, image, overrides);
    List<String> cleanupPolicy = values.get(TopicConfigs.CLEANUP_POLICY);
    String compression = values.get(TopicConfigs.COMPRESSION_TYPE);
    boolean isPaused = BrokerConfigs.isRetentionPaused(image);
    return new TopicPolicy(
        getSegmentBytes(values),
        new LogPolicy(
            computeSegmentBytes(values),
            values.get(TopicConfigs.SEGMENT_MS),
            cleanupPolicy.contains("delete"),
            isPaused ? -1 : values.get(TopicConfigs.RETENTION_MS),
            isPaused ? -1 : values.get(TopicConfigs.RETENTION_BYTES),
            cleanupPolicy.contains("compact"),
            values.get(TopicConfigs.DELETE_RETENTION_MS),
            isPaused ? Long.MAX_VALUE : values.get(TopicConfigs.MIN_COMPACTION_LAG_MS),
            values.get(TopicConfigs.MAX_COMPACTION_LAG_MS),
            values.get(TopicConfigs.MIN_CLEANABLE_DIRTY_RATIO)),
        values.get(TopicConfigs.MIN_INSYNC_REPLICAS),
        values.get(TopicConfigs.UNCLEAN_LEADER_ELECTION_ENABLE),
        values.get(TopicConfigs.MAX_MESSAGE_BYTES),
        Math.min(
            values.get(TopicConfigs.MAX_DECOMPRESSED_MESSAGE_BYTES),
            RecordBatch.DEFAULT_MAX_DECOMPRESSED_BYTES),
        switch (compression) {
          case "producer" -> null;
          case "uncompressed" -> Compression.NONE;
          default -> Compression.valueOf(compression.toUpperCase(Locale.ROOT));
        },
        values.get(TopicConfigs.MESSAGE_TIMESTAMP_TYPE).equals("LogAppendTime"),
        values.get(TopicConfigs.MESSAGE_TIMESTAMP_BEFORE_MAX_MS),
        values.get(TopicConfigs.MESSAGE_TIMESTAMP_AFTER_MAX_MS),
        parseThrottledReplicas(values.get(TopicConfigs.LEADER_THROTTLED_REPLICAS), brokerId),
        parseThrottledReplicas(values.get(TopicConfigs.FOLLOWER_THROTTLED_REPLICAS), brokerId),
        resolveTieredPolicy(values, isPaused));
  }

  private static TieredPolicy resolveTieredPolicy(Values values, boolean isPaused) {
    boolean isEnabled = values.get(TopicConfigs.REMOTE_STORAGE_ENABLE);
    // A local limit of -2 stands for the total one, and a lag of -1 for the local limit.
    long localMs =
        values.getUnless(
            TopicConfigs.LOCAL_RETENTION_MS, -2, values.get(TopicConfigs.RETENTION_MS));
    long localBytes =
        values.getUnless(
            TopicConfigs.LOCAL_RETENTION_BYTES, -2, values.get(TopicConfigs.RETENTION_BYTES));
    return new TieredPolicy(
        isEnabled,
        isEnabled && !values.get(TopicConfigs.REMOTE_LOG_COPY_DISABLE),
        !isEnabled && !isPaused && values.get(TopicConfigs.REMOTE_LOG_DELETE_ON_DISABLE),
        localMs,
        localBytes,
        values.getUnless(TopicConfigs.REMOTE_COPY_LAG_MS, -1, localMs),
        values.getUnless(TopicConfigs.REMOTE_COPY_LAG_BYTES, -1, localBytes));
  }

  private static int getSegmentBytes(Values values) {
    return values.get(
        values.overrides.containsKey(TopicConfigs.INTERNAL_SEGMENT_BYTES.name())
            ? TopicConfigs.INTERNAL_SEGMENT_BYTES
            : TopicConfigs.SEGMENT_BYTES);
  }

  private static int computeSegmentBytes(Values values) {
    return Math.min(computeIndexableBytes(values), getSegmentBytes(values));
  }

  /** Returns the size of the largest segment of {@code topicName} that stock can index. */
  public static int computeIndexableBytes(
      EffectiveConfigs configs, MetadataImage image, String topicName) {
    return computeIndexableBytes(
        new Values(configs, image, image.configs().get(ConfigResource.ofTopic(topicName))));
  }

  /** After a rollback, stock exits on a segment that needs more index entries than fit. */
  private static int computeIndexableBytes(Values values) {
    // An entry of the time index has a timestamp and an offset, and the last one is reserved.
    long entryCount =
        values.get(TopicConfigs.SEGMENT_INDEX_BYTES) / (Long.BYTES + Integer.BYTES) - 1L;
    int intervalBytes =
        Math.max(RecordBatch.HEADER_BYTES, values.get(TopicConfigs.INDEX_INTERVAL_BYTES));
    return Math.clamp(entryCount * intervalBytes, 1, Integer.MAX_VALUE);
  }

  private static IntPredicate parseThrottledReplicas(List<String> items, int brokerId) {
    Set<String> replicas = Set.copyOf(items);
    return replicas.contains("*")
        ? _ -> true
        : index -> !replicas.isEmpty() && replicas.contains(index + ":" + brokerId);
  }

  private record Values(
      EffectiveConfigs configs, MetadataImage image, Map<String, String> overrides) {
    <T> T get(ConfigKey<T> key) {
      return configs.getValue(image, overrides, key);
    }

    long getUnless(ConfigKey<Long> key, long placeholder, long replacement) {
      long value = get(key);
      return value == placeholder ? replacement : value;
    }
  }
}
