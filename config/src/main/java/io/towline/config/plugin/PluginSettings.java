package io.towline.config.plugin;

import io.towline.config.Setting;
import java.util.List;

/** The keys that name plug-in classes, apart from those of security. */
public final class PluginSettings {
  public static final Setting<Integer> TIMEOUT_MS =
      Setting.defineInt(
          "towline.plugin.timeout.ms",
          10_000,
          1,
          "The time after which a call of a plug-in is interrupted and its request fails.");

  public static final Setting<String> CREATE_TOPIC_POLICY =
      Setting.defineClass(
          "create.topic.policy.class.name",
          "A CreateTopicPolicy, which the active controller applies.");
  public static final Setting<String> ALTER_CONFIG_POLICY =
      Setting.defineClass(
          "alter.config.policy.class.name",
          "An AlterConfigPolicy, which the active controller applies.");
  public static final Setting<String> QUOTA_CALLBACK =
      Setting.defineClass(
          "client.quota.callback.class",
          "A ClientQuotaCallback, which replaces the lookup of client quotas.");
  public static final Setting<List<String>> METRIC_REPORTERS =
      Setting.defineList(
              "metric.reporters",
              "",
              "MetricsReporter classes. The MBeans exist with or without stock's JmxReporter.")
          .map(names ->
              names.stream()
                  .filter(name -> !name.equals("org.apache.kafka.common.metrics.JmxReporter"))
                  .toList());

  private PluginSettings() {}
}
