package io.towline.broker.tiered;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.metadata.TopicNames;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.List;

/** The settings of tiered storage. */
public final class TieredSettings {
  private static final String TOPIC_BASED_MANAGER =
      "org.apache.kafka.server.log.remote.metadata.storage.TopicBasedRemoteLogMetadataManager";

  public static final Setting<String> METADATA_MANAGER_CLASS =
      Setting.defineString(
          "remote.log.metadata.manager.class.name",
          TOPIC_BASED_MANAGER,
          "Only stock's topic-based manager is supported, whose records Towline reads and writes itself.");
  public static final Setting<String> METADATA_MANAGER_PREFIX =
      Setting.defineString(
          "remote.log.metadata.manager.impl.prefix",
          "rlmm.config.",
          "The prefix of the keys remote.log.metadata.topic.*, which apply when that topic is created.");
  public static final Setting<Integer> CUSTOM_METADATA_MAX_BYTES =
      Setting.defineInt(
          "remote.log.metadata.custom.metadata.max.bytes",
          128,
          0,
          "An upload fails if the store returns more custom metadata.");
  public static final Setting<Long> TASK_INTERVAL_MS =
      Setting.defineLong(
          "remote.log.manager.task.interval.ms",
          30_000L,
          1,
          "How often each tiered replica uploads, and applies its retention.");
  public static final Setting<Long> COPY_BYTES_PER_SECOND =
      Setting.defineLong(
          "remote.log.manager.copy.max.bytes.per.second",
          Long.MAX_VALUE,
          1,
          "The limit on this broker's uploads.");
  public static final Setting<Long> FETCH_BYTES_PER_SECOND =
      Setting.defineLong(
          "remote.log.manager.fetch.max.bytes.per.second",
          Long.MAX_VALUE,
          1,
          "The limit on the remote records that consumers read from this broker.");
  public static final Setting<Long> CACHE_BYTES =
      Setting.defineLong(
          "towline.remote.log.cache.bytes",
          null,
          1,
          "The heap for remote records and their indexes. The default is an eighth of the heap, at most 1 GiB.");
  public static final Setting<Integer> CHUNK_BYTES =
      Setting.defineInt(
          "towline.remote.log.chunk.bytes",
          // With its header, an array of 2 MiB would take a whole G1 region of 4 MiB.
          (2 << 20) - 64,
          RecordBatch.HEADER_BYTES,
          "The size of one read from the remote store.");

  private TieredSettings() {}

  /** Throws if {@code config} names a metadata manager that Towline cannot run. */
  static void requireTopicBasedMetadata(Config config) {
    if (!config.get(METADATA_MANAGER_CLASS).equals(TOPIC_BASED_MANAGER)) {
      throw config.createError(
          METADATA_MANAGER_CLASS,
          "Towline supports only " + TOPIC_BASED_MANAGER + ". Keep stock Kafka on this broker");
    }
  }

  /** Returns the metadata topic as stock creates it. */
  static CreateTopicsRequest.Topic describeMetadataTopic(Config config) {
    String prefix = config.get(METADATA_MANAGER_PREFIX) + "remote.log.metadata.topic.";
    return new CreateTopicsRequest.Topic(
        TopicNames.REMOTE_LOG_METADATA,
        config.get(Setting.defineInt(prefix + "num.partitions", 50, 1, "")),
        (short)
            Math.min(
                Short.MAX_VALUE,
                config.get(Setting.defineInt(prefix + "replication.factor", 3, 1, ""))),
        List.of(),
        List.of(
            new CreateTopicsRequest.ConfigEntry(
                "retention.ms",
                config.get(Setting.defineLong(prefix + "retention.ms", -1L, -1, "")).toString()),
            new CreateTopicsRequest.ConfigEntry("retention.bytes", "-1"),
            new CreateTopicsRequest.ConfigEntry("cleanup.policy", "delete"),
            new CreateTopicsRequest.ConfigEntry("remote.storage.enable", "false"),
            new CreateTopicsRequest.ConfigEntry(
                "min.insync.replicas",
                config.get(Setting.defineInt(prefix + "min.isr", 2, 1, "")).toString())));
  }
}
