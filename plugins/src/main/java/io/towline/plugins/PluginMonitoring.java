package io.towline.plugins;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.JmxReporter;
import org.apache.kafka.common.metrics.KafkaMetricsContext;
import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.MetricsContext;
import org.apache.kafka.common.utils.Time;

/** The registry of the metrics that plug-ins publish themselves. */
public final class PluginMonitoring {
  private PluginMonitoring() {}

  /**
   * Returns a registry that exports the plug-ins' own metrics as MBeans. Those of the node exist
   * already.
   */
  public static Metrics createRegistry(Config config, String clusterId) {
    var jmx = new JmxReporter();
    jmx.configure(Map.of(JmxReporter.INCLUDE_CONFIG, "kafka.server:type=plugins,.*"));
    return new Metrics(
        new MetricConfig(),
        new ArrayList<>(List.of(jmx)),
        Time.SYSTEM,
        createContext(config, clusterId));
  }

  public static MetricsContext createContext(Config config, String clusterId) {
    var labels =
        new HashMap<String, Object>(
            Map.of(
                "kafka.cluster.id",
                clusterId,
                "kafka.node.id",
                config.get(NodeSettings.NODE_ID).toString()));
    String prefix = "metrics.context.";
    config
        .values()
        .forEach((key, value) -> {
          if (key.startsWith(prefix)) {
            labels.put(key.substring(prefix.length()), value);
          }
        });
    return new KafkaMetricsContext("kafka.server", labels);
  }

  /** Lets {@code plugin} register metrics if it is {@code Monitorable}, and returns it. */
  public static <T> T attachMetrics(
      T plugin, Metrics metrics, Setting<String> setting, Config config) {
    boolean isBroker = config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER);
    return Plugin.wrapInstance(
            plugin, metrics, setting.name(), "role", isBroker ? "broker" : "controller")
        .get();
  }
}
