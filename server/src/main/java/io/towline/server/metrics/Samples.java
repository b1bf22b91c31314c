package io.towline.server.metrics;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The values of one collection, as Prometheus series and as MBean attributes. */
public final class Samples {
  private static final String PREFIX = "towline_";
  private static final double NANOS_PER_SECOND = 1e9;

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, Map<String, Object>> beans = new HashMap<>();

  /** A value that was added for Prometheus, and can also go under an MBean name. */
  final class Sample {
    private final Number value;

    private Sample(Number value) {
      this.value = value;
    }

    /** Exports the value as a gauge MBean. */
    void exportAs(String objectName) {
      exportAs(objectName, "Value");
    }

    void exportAs(String objectName, String attributeName) {
      addAttribute(objectName, attributeName, value);
    }
  }

  /** Adds a gauge. {@code labels} alternates names and values. */
  Sample addGauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(Labels.of(labels))
                .build());
    return new Sample(value);
  }

  /** Adds a counter, whose series gets the suffix {@code _total}. */
  Sample addCounter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(Labels.of(labels))
                .build());
    return new Sample(value);
  }

  /** Adds the median, 99th percentile and maximum in seconds, or NaN if there is no sample. */
  void addPercentiles(
      String name, String help, Histogram histogram, Duration unit, String... labels) {
    for (int percentile : List.of(50, 99, 100)) {
      double seconds =
          histogram.getValueAtPercentile(percentile) * (unit.toNanos() / NANOS_PER_SECOND);
      addGauge(
          name,
          help,
          histogram.getTotalCount() == 0 ? Double.NaN : seconds,
          Stream.concat(Stream.of(labels), Stream.of("percentile", Integer.toString(percentile)))
              .toArray(String[]::new));
    }
  }

  void addAttribute(String objectName, String attributeName, Object value) {
    beans.computeIfAbsent(objectName, _ -> new TreeMap<>()).put(attributeName, value);
  }

  /** Adds the attributes of one of stock's histogram MBeans, in milliseconds. */
  void addHistogramBean(String objectName, Histogram histogram, Duration unit, long totalCount) {
    double unitMs = unit.toNanos() / 1e6;
    for (String percentile : List.of("50", "75", "95", "98", "99", "99.9")) {
      addAttribute(
          objectName,
          percentile.replace(".", "") + "thPercentile",
          histogram.getValueAtPercentile(Double.parseDouble(percentile)) * unitMs);
    }
    addAttribute(objectName, "Count", totalCount);
    addAttribute(objectName, "Min", histogram.getMinValue() * unitMs);
    addAttribute(objectName, "Max", histogram.getMaxValue() * unitMs);
    addAttribute(objectName, "Mean", histogram.getMean() * unitMs);
    addAttribute(objectName, "StdDev", histogram.getStdDeviation() * unitMs);
  }

  /** Returns each MBean's attributes, by object name. */
  public Map<String, Map<String, Object>> getBeans() {
    return beans;
  }

  public MetricSnapshots toPrometheus() {
    var snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    return snapshots.build();
  }
}
