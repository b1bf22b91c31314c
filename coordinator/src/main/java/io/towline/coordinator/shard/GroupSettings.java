package io.towline.coordinator.shard;

import io.towline.config.Setting;
import java.util.List;

/** The broker keys of the group coordinator. */
public final class GroupSettings {
  public static final Setting<Integer> MIN_SESSION_TIMEOUT_MS =
      Setting.defineInt(
          "group.min.session.timeout.ms",
          6_000,
          Integer.MIN_VALUE,
          "The shortest session timeout that a classic member may ask for.");
  public static final Setting<Integer> MAX_SESSION_TIMEOUT_MS =
      Setting.defineClampedInt(
          "group.max.session.timeout.ms",
          1_800_000,
          1,
          "The longest session timeout that a classic member may ask for.");
  public static final Setting<Integer> INITIAL_REBALANCE_DELAY_MS =
      Setting.defineInt(
              "group.initial.rebalance.delay.ms",
              3_000,
              Integer.MIN_VALUE,
              "How long an empty classic group waits for further members after one has joined.")
          .map(delayMs -> Math.max(delayMs, 0));
  public static final Setting<Integer> CLASSIC_MAX_SIZE =
      Setting.defineInt("group.max.size", 10_000, 1, "The most members of a classic group.");
  public static final Setting<Integer> CONSUMER_MAX_SIZE =
      Setting.defineInt(
          "group.consumer.max.size", 10_000, 1, "The most members of a KIP-848 group.");
  public static final Setting<Integer> STREAMS_MAX_SIZE =
      Setting.defineInt(
          "group.streams.max.size", 10_000, 1, "The most members of a streams group.");
  public static final Setting<Long> MEMORY_BYTES =
      Setting.defineLong(
          "towline.group.memory.bytes",
          null,
          1,
          "The estimated memory of a broker's groups and offsets at which new groups, members and offsets of non-members are refused. Existing members' subscriptions and assignments may grow up to twice this. A broker that leads a third of the partitions that it stores admits three quarters of this, and growth up to this. Default: an eighth of the heap.");
  public static final Setting<List<Assignor>> ASSIGNORS =
      Setting.defineList(
              "group.consumer.assignors",
              "uniform,range",
              "The assignors that KIP-848 members may choose. The first is the default.")
          .map(Assignor::parseNames);
  public static final Setting<Integer> OFFSET_METADATA_MAX_BYTES =
      Setting.defineClampedInt(
          "offset.metadata.max.bytes",
          4096,
          0,
          "The longest text that may accompany a committed offset.");
  public static final Setting<Integer> OFFSETS_RETENTION_MINUTES =
      Setting.defineInt(
          "offsets.retention.minutes",
          7 * 24 * 60,
          1,
          "How long an offset stays after its group stopped consuming the topic.");
  public static final Setting<Long> OFFSETS_RETENTION_CHECK_INTERVAL_MS =
      Setting.defineLong(
          "offsets.retention.check.interval.ms",
          600_000L,
          1,
          "The interval at which expired offsets and unused groups are deleted.");
  public static final Setting<Integer> COMMIT_TIMEOUT_MS =
      Setting.defineInt(
          "offsets.commit.timeout.ms",
          5_000,
          1,
          "How long a group's change may take to replicate.");
  public static final Setting<Integer> TOPIC_PARTITION_COUNT =
      Setting.defineInt(
          "offsets.topic.num.partitions",
          50,
          1,
          "The partitions with which __consumer_offsets is created.");
  public static final Setting<Integer> TOPIC_REPLICATION_FACTOR =
      new Setting<>(
          "offsets.topic.replication.factor",
          Setting.Type.SHORT,
          null,
          text -> (int) Setting.parseLong(text, 1, Short.MAX_VALUE),
          "The replicas with which __consumer_offsets is created. Default: one for each registered broker up to 3, and replicas are added as brokers join.");
  public static final Setting<Integer> TOPIC_SEGMENT_BYTES =
      Setting.defineInt(
              "offsets.topic.segment.bytes",
              100 << 20,
              1,
              "The segment size with which __consumer_offsets is created. A value below 1 MiB counts as 1 MiB.")
          .map(sizeBytes -> Math.max(sizeBytes, 1 << 20));

  private GroupSettings() {}
}
