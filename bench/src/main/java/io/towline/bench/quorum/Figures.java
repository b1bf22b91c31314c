package io.towline.bench.quorum;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The named results of one phase, in insertion order. */
final class Figures {
  final Map<String, Object> values = new LinkedHashMap<>();

  static double toMillis(long nanos) {
    return nanos / 1e6;
  }

  static double toMebibytes(long sizeBytes) {
    return (double) sizeBytes / (1 << 20);
  }

  void put(String name, Object value) {
    values.put(name, value);
  }

  /**
   * Adds the median, the maximum and every sample. The median of an even count is the upper one.
   */
  void putSamples(String name, List<Double> samples) {
    List<Double> sorted = samples.stream().sorted().toList();
    if (!sorted.isEmpty()) {
      put(name + "_median", sorted.get(sorted.size() / 2));
      put(name + "_max", sorted.getLast());
      put(name + "_samples", samples);
    }
  }

  void putPercentiles(String name, Histogram micros) {
    boolean isEmpty = micros.getTotalCount() == 0;
    for (int percentile : List.of(50, 75, 90, 95, 99)) {
      put(
          name + "_p" + percentile + "_ms",
          isEmpty ? Double.NaN : micros.getValueAtPercentile(percentile) / 1e3);
    }
    put(name + "_max_ms", isEmpty ? Double.NaN : micros.getMaxValue() / 1e3);
  }

  /** Adds the commit and propagation latency of completed changes. */
  void putLatencies(String prefix, List<Change> changes) {
    var commitMicros = new Histogram(3);
    var propagationMicros = new Histogram(3);
    for (Change change : changes) {
      if (change.acknowledged) {
        commitMicros.recordValue((change.responseNanos - change.intendedNanos) / 1000);
        propagationMicros.recordValue(
            (change.getBatch().getLastVisibleNanos() - change.intendedNanos) / 1000);
      }
    }
    put(prefix + "sample_count", commitMicros.getTotalCount());
    put(prefix + "rejected_count", changes.size() - commitMicros.getTotalCount());
    putPercentiles(prefix + "commit", commitMicros);
    putPercentiles(prefix + "propagation", propagationMicros);
  }
}
