package io.towline.metadata.config;

import static io.towline.config.Setting.defineBoolean;
import static io.towline.config.Setting.defineInt;
import static io.towline.config.Setting.defineLong;
import static io.towline.metadata.config.ValueRules.defineChoice;
import static io.towline.metadata.config.ValueRules.defineIntRange;
import static io.towline.metadata.config.ValueRules.require;

import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.TopicNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The keys of a topic, each followed by the broker keys that supply its default. */
public final class TopicConfigs {
  public static final ConfigKeys KEYS = new ConfigKeys(ConfigSource.TOPIC);

  private static final long WEEK_MS = TimeUnit.DAYS.toMillis(7);
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
  private static final Pattern THROTTLED_REPLICA = Pattern.compile("(\\d+:\\d+)?");

  /** The default is 2, not stock's 1, so that an acknowledged record is on a second broker. */
  public static final ConfigKey<Integer> MIN_INSYNC_REPLICAS =
      KEYS.add(
          defineInt(
              "min.insync.replicas",
              2,
              1,
              "The fewest in-sync replicas with which acks=all writes succeed, capped by the replication factor."),
          "min.insync.replicas");

  public static final ConfigKey<Boolean> UNCLEAN_LEADER_ELECTION_ENABLE =
      KEYS.add(
          defineBoolean(
              "unclean.leader.election.enable",
              false,
              "Whether a replica that may lack acknowledged records can become leader."),
          "unclean.leader.election.enable");
  public static final ConfigKey<Integer> SEGMENT_BYTES =
      KEYS.add(
          defineInt("segment.bytes", 1 << 30, 14, "The size at which a new segment starts."),
          "log.segment.bytes");
  public static final ConfigKey<Integer> INTERNAL_SEGMENT_BYTES =
      KEYS.add(
          ConfigKey.define(
                  defineInt(
                      "internal.segment.bytes",
                      null,
                      Integer.MIN_VALUE,
                      "Replaces segment.bytes, without its minimum. Meant for tests."))
              .markInternal());
  public static final ConfigKey<Long> SEGMENT_MS =
      KEYS.add(
          defineLong("segment.ms", WEEK_MS, 1, "The age at which a new segment starts."),
          "log.roll.ms",
          "log.roll.hours");
  public static final ConfigKey<Integer> SEGMENT_INDEX_BYTES;
  public static final ConfigKey<Integer> INDEX_INTERVAL_BYTES;
  public static final ConfigKey<Long> RETENTION_BYTES =
      KEYS.add(
          defineLong(
              "retention.bytes",
              -1L,
              Long.MIN_VALUE,
              "The size of a partition above which old segments are deleted; -1 for no limit."),
          "log.retention.bytes");
  public static final ConfigKey<Long> RETENTION_MS =
      KEYS.add(
          defineLong(
              "retention.ms",
              WEEK_MS,
              -1,
              "The age at which segments are deleted; -1 for no limit."),
          "log.retention.ms",
          "log.retention.minutes",
          "log.retention.hours");
  public static final ConfigKey<Boolean> ACCEPTS_DEAD_LETTERS =
      KEYS.add(
          defineBoolean(
              "errors.deadletterqueue.group.enable",
              false,
              "Whether share groups may use the topic as a dead-letter queue."));
  public static final ConfigKey<Integer> MAX_MESSAGE_BYTES =
      KEYS.add(
          defineInt(
              "max.message.bytes", 1_048_588, 0, "The largest record batch, as it is stored."),
          "message.max.bytes");
  public static final ConfigKey<Integer> MAX_DECOMPRESSED_MESSAGE_BYTES =
      KEYS.add(
          defineIntRange(
              "max.decompressed.message.bytes",
              MAX_ARRAY_LENGTH,
              1,
              MAX_ARRAY_LENGTH,
              "The size limit after decompression. A Towline broker accepts at most 128 MiB."),
          "max.decompressed.message.bytes");
  public static final ConfigKey<List<String>> CLEANUP_POLICY =
      KEYS.add(
          require(
              ValueRules.defineNameList(
                  "cleanup.policy",
                  "delete",
                  "How old records are removed: delete, compact, both or neither."),
              List.of("compact", "delete")::containsAll,
              "expected a list of compact and delete"),
          "log.cleanup.policy");
  public static final ConfigKey<Long> DELETE_RETENTION_MS =
      KEYS.add(
          defineLong(
              "delete.retention.ms",
              TimeUnit.DAYS.toMillis(1),
              0,
              "How long compaction keeps a tombstone."),
          "log.cleaner.delete.retention.ms");
  public static final ConfigKey<Long> MIN_COMPACTION_LAG_MS =
      KEYS.add(
          defineLong(
              "min.compaction.lag.ms", 0L, 0, "The age below which a record is not compacted."),
          "log.cleaner.min.compaction.lag.ms");
  public static final ConfigKey<Long> MAX_COMPACTION_LAG_MS =
      KEYS.add(
          defineLong(
              "max.compaction.lag.ms",
              Long.MAX_VALUE,
              1,
              "The age at which a record makes its partition due for compaction."),
          "log.cleaner.max.compaction.lag.ms");
  public static final ConfigKey<Double> MIN_CLEANABLE_DIRTY_RATIO =
      KEYS.add(
          require(
              new Setting<>(
                  "min.cleanable.dirty.ratio",
                  Setting.Type.DOUBLE,
                  "0.5",
                  Double::valueOf,
                  "The uncompacted fraction at which a partition is due for compaction."),
              // Stock's range check accepts NaN.
              ratio -> ratio.isNaN() || (ratio >= 0 && ratio <= 1),
              "expected a number from 0 to 1"),
          "log.cleaner.min.cleanable.ratio");
  public static final ConfigKey<String> COMPRESSION_TYPE =
      KEYS.add(
          defineChoice(
              "compression.type",
              List.of("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"),
              "The codec of stored batches; producer keeps them as they arrive."),
          "compression.type");
  public static final ConfigKey<String> MESSAGE_TIMESTAMP_TYPE =
      KEYS.add(
          defineChoice(
              "message.timestamp.type",
              List.of("CreateTime", "LogAppendTime"),
              "Whether the producer's or the broker's clock sets record timestamps."),
          "log.message.timestamp.type");
  public static final ConfigKey<Long> MESSAGE_TIMESTAMP_BEFORE_MAX_MS =
      KEYS.add(
          defineLong(
              "message.timestamp.before.max.ms",
              Long.MAX_VALUE,
              0,
              "How far a record's timestamp may be behind the broker's clock."),
          "log.message.timestamp.before.max.ms");
  public static final ConfigKey<Long> MESSAGE_TIMESTAMP_AFTER_MAX_MS =
      KEYS.add(
          defineLong(
              "message.timestamp.after.max.ms",
              TimeUnit.HOURS.toMillis(1),
              0,
              "How far a record's timestamp may be ahead of the broker's clock."),
          "log.message.timestamp.after.max.ms");
  public static final ConfigKey<List<String>> LEADER_THROTTLED_REPLICAS =
      KEYS.add(defineThrottledReplicas("leader"));
  public static final ConfigKey<List<String>> FOLLOWER_THROTTLED_REPLICAS =
      KEYS.add(defineThrottledReplicas("follower"));
  public static final ConfigKey<Boolean> REMOTE_STORAGE_ENABLE =
      KEYS.add(
          defineBoolean(
              "remote.storage.enable", false, "Whether leaders copy segments to tiered storage."));

  public static final ConfigKey<Long> LOCAL_RETENTION_MS =
      KEYS.add(
          defineLong(
              "local.retention.ms",
              -2L,
              -2,
              "With tiered storage, the local retention time; -2 for retention.ms."),
          "log.local.retention.ms");
  public static final ConfigKey<Long> LOCAL_RETENTION_BYTES =
      KEYS.add(
          defineLong(
              "local.retention.bytes",
              -2L,
              -2,
              "With tiered storage, the local retention size; -2 for retention.bytes."),
          "log.local.retention.bytes");
  public static final ConfigKey<Long> REMOTE_COPY_LAG_MS =
      KEYS.add(
          defineLong(
              "remote.copy.lag.ms",
              0L,
              -1,
              "With tiered storage, the age at which a segment is copied."),
          "log.remote.copy.lag.ms");
  public static final ConfigKey<Long> REMOTE_COPY_LAG_BYTES =
      KEYS.add(
          defineLong(
              "remote.copy.lag.bytes",
              -1L,
              -1,
              "With tiered storage, the newer bytes after which a segment is copied."),
          "log.remote.copy.lag.bytes");
  public static final ConfigKey<Boolean> REMOTE_LOG_COPY_DISABLE =
      KEYS.add(
          defineBoolean("remote.log.copy.disable", false, "Whether tiered storage is read-only."));
  public static final ConfigKey<Boolean> REMOTE_LOG_DELETE_ON_DISABLE =
      KEYS.add(
          defineBoolean(
              "remote.log.delete.on.disable",
              false,
              "Whether turning tiered storage off deletes the copied segments."));

  /** The keys that Kafka 4.0 removed. */
  static final List<ConfigKey<?>> REMOVED_KEYS =
      List.of(
          addRemovedKey(
              defineBoolean(
                  "message.downconversion.enable",
                  true,
                  "On 3.9 brokers, whether old consumers get converted batches.")),
          addRemovedKey(
              require(
                  Setting.defineString(
                      "message.format.version",
                      "3.0-IV1",
                      "Accepted for 3.9 brokers, which always write the latest format."),
                  FormatVersions::isKnown,
                  "expected a Kafka version from 0.8.0 to 4.0-IV1")),
          addRemovedKey(
              defineLong(
                  "message.timestamp.difference.max.ms",
                  Long.MAX_VALUE,
                  0,
                  "On 3.9 brokers, how far a record's timestamp may be from the broker's clock.")));

  // Keys that the controller validates and stores for stock brokers.
  static {
    KEYS.add(
        defineLong(
            "segment.jitter.ms",
            0L,
            0,
            "On stock brokers, the largest random reduction of segment.ms."),
        "log.roll.jitter.ms",
        "log.roll.jitter.hours");
    SEGMENT_INDEX_BYTES =
        KEYS.add(
            defineInt(
                "segment.index.bytes",
                10 << 20,
                4,
                "On stock brokers, the size limit of a segment's index."),
            "log.index.size.max.bytes");
    INDEX_INTERVAL_BYTES =
        KEYS.add(
            defineInt(
                "index.interval.bytes",
                4096,
                0,
                "On stock brokers, the log bytes between index entries."),
            "log.index.interval.bytes");
    KEYS.add(
        defineLong(
            "flush.messages",
            Long.MAX_VALUE,
            1,
            "On stock brokers, the records between two syncs."),
        "log.flush.interval.messages");
    KEYS.add(
        defineLong("flush.ms", Long.MAX_VALUE, 0, "On stock brokers, the time between two syncs."),
        "log.flush.interval.ms",
        "log.flush.scheduler.interval.ms");
    KEYS.add(
        defineLong(
            "file.delete.delay.ms",
            60_000L,
            0,
            "On stock brokers, the delay before a segment's files are removed."),
        "log.segment.delete.delay.ms");
    KEYS.add(
        defineBoolean(
            "preallocate", false, "On stock brokers, whether new segments get their full size."),
        "log.preallocate");
    KEYS.add(
        require(
            defineIntRange(
                "compression.gzip.level", -1, -1, 9, "On stock brokers, the gzip level."),
            level -> level != 0,
            "expected 1 to 9, or -1"),
        "compression.gzip.level");
    KEYS.add(
        defineIntRange("compression.lz4.level", 9, 1, 17, "On stock brokers, the lz4 level."),
        "compression.lz4.level");
    KEYS.add(
        defineIntRange(
            "compression.zstd.level", 3, -131_072, 22, "On stock brokers, the zstd level."),
        "compression.zstd.level");
  }

  private TopicConfigs() {}

  public static boolean isTiered(MetadataView metadata, String topicName) {
    return isTiered(getAppliedOverrides(metadata, topicName));
  }

  /**
   * Returns the overrides that a broker applies. As on stock, they lack {@code
   * remote.storage.enable} for the topics from which brokers load their own state.
   */
  public static Map<String, String> getAppliedOverrides(MetadataView metadata, String topicName) {
    Map<String, String> overrides = metadata.configs().get(ConfigResource.ofTopic(topicName));
    if (!TopicNames.isInternal(topicName) && !topicName.equals(TopicNames.REMOTE_LOG_METADATA)) {
      return overrides;
    }
    var applied = new HashMap<>(overrides);
    applied.remove(REMOTE_STORAGE_ENABLE.name());
    return applied;
  }

  /**
   * Returns whether a topic with {@code overrides} uses tiered storage, which has no broker
   * default.
   */
  public static boolean isTiered(Map<String, String> overrides) {
    return Boolean.parseBoolean(overrides.getOrDefault(REMOTE_STORAGE_ENABLE.name(), "").strip());
  }

  private static <T> ConfigKey<T> addRemovedKey(Setting<T> setting) {
    return KEYS.add(ConfigKey.define(setting, "log." + setting.name()).markInternal());
  }

  private static Setting<List<String>> defineThrottledReplicas(String side) {
    return require(
        ValueRules.defineList(
            side + ".replication.throttled.replicas",
            "",
            "The replicas whose replication is throttled on the %s.".formatted(side)),
        items ->
            String.join("", items).equals("*")
                || items.stream().allMatch(THROTTLED_REPLICA.asMatchPredicate()),
        "expected * or a list of PARTITION:BROKER");
  }
}
