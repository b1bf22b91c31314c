package io.towline.coordinator.sharestate;

import io.towline.config.Setting;

/** The broker keys of share groups, apart from the defaults and limits of group configs. */
public final class ShareSettings {
  public static final Setting<Integer> MAX_SIZE =
      Setting.defineInt("group.share.max.size", 200, 1, "The most members of a share group.");
  public static final Setting<Integer> MAX_SESSION_COUNT =
      Setting.defineInt(
          "group.share.max.share.sessions",
          2_000,
          1,
          "The most share sessions of a broker. A consumer has one at each leader of its partitions.");
  public static final Setting<Integer> TOPIC_PARTITION_COUNT =
      Setting.defineInt(
          "share.coordinator.state.topic.num.partitions",
          50,
          1,
          "The partitions with which __share_group_state is created.");
  public static final Setting<Integer> TOPIC_REPLICATION_FACTOR =
      new Setting<>(
          "share.coordinator.state.topic.replication.factor",
          Setting.Type.SHORT,
          null,
          text -> (int) Setting.parseLong(text, 1, Short.MAX_VALUE),
          "The replicas with which __share_group_state is created. Default: one for each registered broker up to 3, and replicas are added as brokers join.");
  public static final Setting<Integer> TOPIC_MIN_ISR =
      new Setting<>(
          "share.coordinator.state.topic.min.isr",
          Setting.Type.SHORT,
          "2",
          text -> (int) Setting.parseLong(text, 1, Short.MAX_VALUE),
          "The min.insync.replicas with which __share_group_state is created. The default applies from 3 replicas on.");
  public static final Setting<Integer> TOPIC_SEGMENT_BYTES =
      Setting.defineClampedInt(
          "share.coordinator.state.topic.segment.bytes",
          100 << 20,
          1 << 20,
          "The segment size with which __share_group_state is created.");
  public static final Setting<Integer> UPDATES_PER_SNAPSHOT =
      Setting.defineInt(
          "share.coordinator.snapshot.update.records.per.snapshot",
          500,
          0,
          "The most update records between two snapshots of a share partition.");
  public static final Setting<Integer> WRITE_TIMEOUT_MS =
      Setting.defineInt(
          "share.coordinator.write.timeout.ms",
          5_000,
          1,
          "How long a share partition's change may take to replicate.");
  public static final Setting<Integer> PRUNE_RECORD_COUNT =
      Setting.defineInt(
          "towline.share.state.prune.records",
          50_000,
          1,
          "The obsolete records at which a partition of __share_group_state is pruned, in addition to three for each share partition.");
  public static final Setting<Boolean> CREATES_DEAD_LETTER_TOPICS =
      Setting.defineBoolean(
          "errors.deadletterqueue.auto.create.topics.enable",
          false,
          "Whether a missing dead-letter topic is created.");
  public static final Setting<String> DEAD_LETTER_TOPIC_PREFIX =
      Setting.defineString(
          "errors.deadletterqueue.topic.name.prefix",
          "dlq.",
          "The prefix that the name of a dead-letter topic must have.");

  private ShareSettings() {}
}
