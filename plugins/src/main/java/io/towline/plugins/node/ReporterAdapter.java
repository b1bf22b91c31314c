package io.towline.plugins.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.yammer.metrics.core.Meter;
import com.yammer.metrics.core.MetricsRegistry;
import io.towline.config.Config;
import io.towline.config.plugin.PluginExecutor;
import io.towline.config.plugin.PluginSettings;
import io.towline.plugins.LatestValueFeed;
import io.towline.plugins.PluginClasses;
import io.towline.plugins.PluginMonitoring;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.management.MalformedObjectNameException;
import javax.management.ObjectName;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.Gauge;
import org.apache.kafka.common.metrics.JmxReporter;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;

/**
 * Runs an operator's {@link MetricsReporter}s. Each of the node's MBeans goes into the registry
 * that has it on stock: Yammer's if it has a {@code name} key, and otherwise Kafka's.
 */
final class ReporterAdapter implements AutoCloseable {
  private final Metrics metrics;
  private final PluginExecutor executor;
  private final LatestValueFeed<Map<String, Map<String, Object>>> feed;
  private final MetricsRegistry yammer;

  /** The tasks that remove each published MBean from its registry. It belongs to the feed. */
  private final Map<String, List<Runnable>> removals = new HashMap<>();

  private volatile Map<String, Map<String, Object>> beans = Map.of();

  ReporterAdapter(Config config, String clusterId, Metrics metrics) {
    this.metrics = metrics;
    executor = new PluginExecutor("reporter", 1, config);
    yammer =
        executor.start(
            config,
            PluginSettings.METRIC_REPORTERS,
            () -> {
              // Yammer's own exporter would replace the node's MBeans.
              KafkaYammerMetrics.INSTANCE.configure(Map.of(JmxReporter.EXCLUDE_CONFIG, ".*"));
              for (String className : config.get(PluginSettings.METRIC_REPORTERS)) {
                MetricsReporter reporter =
                    PluginClasses.loadClass(
                            config,
                            PluginSettings.METRIC_REPORTERS,
                            className,
                            MetricsReporter.class)
                        .getDeclaredConstructor()
                        .newInstance();
                reporter.configure(PluginClasses.copyProperties(config));
                reporter.contextChange(PluginMonitoring.createContext(config, clusterId));
                metrics.addReporter(reporter);
                if (reporter instanceof ClusterResourceListener listener) {
                  listener.onUpdate(new ClusterResource(clusterId));
                }
              }
              return KafkaYammerMetrics.defaultRegistry();
            });
    feed =
        new LatestValueFeed<>("reporter-updates", config, 0, (_, next) -> updateRegistries(next));
  }

  void publishMetrics(Map<String, Map<String, Object>> next) {
    beans = next;
    feed.publish(next);
  }

  @Override
  public void close() {
    feed.close();
    executor.closeAfter(metrics);
  }

  private void updateRegistries(Map<String, Map<String, Object>> next) {
    for (String name : List.copyOf(removals.keySet())) {
      if (!next.containsKey(name)) {
        requireNonNull(removals.remove(name)).forEach(Runnable::run);
      }
    }
    next.forEach((name, attributes) -> {
      ObjectName objectName = parseName(name);
      if (objectName.getKeyProperty("name") != null) {
        updateYammerMetric(name, objectName, attributes);
      } else {
        removals.computeIfAbsent(
            name,
            _ ->
                attributes.keySet().stream()
                    .map(attribute -> addKafkaMetric(name, objectName, attribute))
                    .toList());
      }
    });
  }

  private Runnable addKafkaMetric(String name, ObjectName objectName, String attribute) {
    var metricName =
        new MetricName(attribute, objectName.getKeyProperty("type"), "", readTags(objectName));
    Gauge<Object> gauge = (_, _) -> readAttribute(name, attribute);
    var _ = metrics.addMetricIfAbsent(metricName, null, gauge);
    return () -> metrics.removeMetric(metricName);
  }

  /** Yammer's histograms take only single samples, so the node's are left out. */
  private void updateYammerMetric(
      String name, ObjectName objectName, Map<String, Object> attributes) {
    var metricName =
        KafkaYammerMetrics.getMetricName(
            objectName.getDomain(),
            objectName.getKeyProperty("type"),
            objectName.getKeyProperty("name"),
            readTags(objectName));
    if (attributes.containsKey("OneMinuteRate")
        && attributes.get("Count") instanceof Number count) {
      Meter meter = yammer.newMeter(metricName, "events", SECONDS);
      meter.mark(count.longValue() - meter.count());
    } else if (attributes.containsKey("Value") && !removals.containsKey(name)) {
      var _ =
          yammer.newGauge(
              metricName,
              new com.yammer.metrics.core.Gauge<Object>() {
                @Override
                public Object value() {
                  return readAttribute(name, "Value");
                }
              });
    }
    removals.putIfAbsent(name, List.of(() -> yammer.removeMetric(metricName)));
  }

  private Object readAttribute(String name, String attribute) {
    return beans.getOrDefault(name, Map.of()).getOrDefault(attribute, Double.NaN);
  }

  @SuppressWarnings("NonApiType") // KafkaYammerMetrics takes this class.
  private static LinkedHashMap<String, String> readTags(ObjectName objectName) {
    var tags = new LinkedHashMap<String, String>();
    new TreeMap<>(objectName.getKeyPropertyList())
        .forEach((key, value) -> {
          if (!key.equals("type") && !key.equals("name")) {
            tags.put(key, value.startsWith("\"") ? ObjectName.unquote(value) : value);
          }
        });
    return tags;
  }

  private static ObjectName parseName(String name) {
    try {
      return new ObjectName(name);
    } catch (MalformedObjectNameException e) {
      throw new IllegalArgumentException(name, e);
    }
  }
}
