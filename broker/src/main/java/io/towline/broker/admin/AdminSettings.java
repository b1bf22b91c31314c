package io.towline.broker.admin;

import io.towline.config.Setting;

/** The keys for the APIs that a broker answers from metadata. */
public final class AdminSettings {
  public static final Setting<Boolean> AUTO_CREATE_TOPICS =
      Setting.defineBoolean(
          "auto.create.topics.enable",
          true,
          "Whether a Metadata request may create a topic that does not exist.");
  public static final Setting<Integer> MAX_PAGE_PARTITIONS =
      Setting.defineInt(
          "max.request.partition.size.limit",
          2000,
          1,
          "The number of partitions in one DescribeTopicPartitions response.");

  private AdminSettings() {}
}
