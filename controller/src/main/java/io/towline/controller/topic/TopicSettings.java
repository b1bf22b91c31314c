package io.towline.controller.topic;

import io.towline.config.Setting;

/** The keys of topic creation and deletion. The active controller's values decide. */
public final class TopicSettings {
  public static final Setting<Integer> NUM_PARTITIONS =
      Setting.defineInt(
          "num.partitions",
          1,
          1,
          "The partition count of a topic whose creator does not choose one.");
  public static final Setting<Integer> DEFAULT_REPLICATION_FACTOR =
      Setting.defineInt(
          "default.replication.factor",
          null,
          Integer.MIN_VALUE,
          "The replication factor of a topic whose creator does not choose one. Default: 3, or the broker count if that is lower. With a value below 1, every creator must choose one.");
  public static final Setting<Boolean> DELETE_TOPIC_ENABLE =
      Setting.defineBoolean("delete.topic.enable", true, "Whether topics can be deleted.");
  public static final Setting<Integer> QUOTA_WINDOW_COUNT =
      Setting.defineInt(
          "controller.quota.window.num",
          11,
          1,
          "The number of windows whose unused controller_mutation_rate a client may spend at once.");
  public static final Setting<Integer> QUOTA_WINDOW_SECONDS =
      Setting.defineInt(
          "controller.quota.window.size.seconds",
          1,
          1,
          "The length of each window of controller.quota.window.num.");

  private TopicSettings() {}
}
