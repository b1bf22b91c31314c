package io.towline.server.metrics;

import io.towline.config.Setting;

/** The keys of the MBeans. */
public final class MetricSettings {
  public static final Setting<Boolean> PARTITION_BEANS =
      Setting.defineBoolean(
          "towline.jmx.partition.metrics",
          null,
          "Whether each replica has MBeans, which cost memory and time in proportion to their number. By default it has from the first read of any MBean on, or if metric.reporters is set.");

  private MetricSettings() {}
}
