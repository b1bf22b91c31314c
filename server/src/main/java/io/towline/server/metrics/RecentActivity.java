package io.towline.server.metrics;

import io.towline.config.metrics.DurationCounts;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * Derives the last minute's rates and latencies from cumulative counts. It drops the readings of a
 * name that one collection has not used, such as a deleted topic's. For one thread at a time.
 */
final class RecentActivity {
  static final Duration HISTOGRAM_UNIT = Duration.ofNanos(1000);

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Map<String, RecentReadings<DurationCounts>> durations = new HashMap<>();
  private Map<String, RecentReadings<Long>> counts = new HashMap<>();
  private Map<String, RecentReadings<Long>> previousCounts = Map.of();
  private long nowNanos;
  private long previousNanos;

  RecentActivity(long startNanos) {
    nowNanos = startNanos;
  }

  void startCollection(long timeNanos) {
    previousCounts = counts;
    counts = new HashMap<>();
    previousNanos = nowNanos;
    nowNanos = timeNanos;
  }

  /** Returns the increase per second of the counter {@code name}, which is now {@code count}. */
  double computeRate(String name, long count) {
    RecentReadings<Long> readings = previousCounts.get(name);
    // A counter starts again when its topic is re-created.
    if (readings == null || count < readings.getLatestValue()) {
      readings = new RecentReadings<>(previousNanos, 0L);
    }
    counts.put(name, readings);
    RecentReadings.Reading<Long> oldest = readings.addReading(nowNanos, count);
    return (count - oldest.value()) * 1e9 / Math.max(1, nowNanos - oldest.timeNanos());
  }

  /** Does what {@link #computeRate} does for a counter that may be old when it first appears. */
  double computeRateSinceAppearance(String name, long count) {
    if (previousCounts.containsKey(name)) {
      return computeRate(name, count);
    }
    counts.put(name, new RecentReadings<>(nowNanos, count));
    return 0;
  }

  /** Returns the recent part of {@code total}. The set of all {@code name} values must be fixed. */
  Histogram computeHistogram(String name, DurationCounts total) {
    DurationCounts oldest =
        durations
            .computeIfAbsent(name, _ -> new RecentReadings<>(previousNanos, DurationCounts.EMPTY))
            .addReading(nowNanos, total)
            .value();
    Histogram histogram = createHistogram();
    total.minus(oldest).visitBuckets(histogram::recordValueWithCount);
    return histogram;
  }

  static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  /** Adds the attributes of one of stock's meter MBeans. */
  void addMeterBean(Samples samples, String objectName, long count) {
    samples.addAttribute(objectName, "Count", count);
    samples.addAttribute(objectName, "OneMinuteRate", computeRate(objectName, count));
  }
}
