package io.towline.server.metrics;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * The values that a cumulative measurement had during about the last minute.
 *
 * @param <T> the measurement
 */
final class RecentReadings<T> {
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  record Reading<T>(long timeNanos, T value) {}

  private final ArrayDeque<Reading<T>> readings = new ArrayDeque<>();

  RecentReadings(long timeNanos, T initialValue) {
    readings.add(new Reading<>(timeNanos, initialValue));
  }

  T getLatestValue() {
    return readings.getLast().value();
  }

  /** Records {@code value}, and returns the oldest reading of the window. */
  Reading<T> addReading(long nowNanos, T value) {
    while (readings.size() > 1 && nowNanos - readings.getFirst().timeNanos() > WINDOW_NANOS) {
      readings.removeFirst();
    }
    if (nowNanos - readings.getLast().timeNanos() >= MIN_INTERVAL_NANOS) {
      readings.add(new Reading<>(nowNanos, value));
    }
    return readings.getFirst();
  }
}
