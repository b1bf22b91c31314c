package io.towline.server.metrics;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/** The rate at which a counter grew over about the last minute. */
final class RecentRate {
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

  private record Reading(long timeNanos, long count) {}

  private final ArrayDeque<Reading> readings =
      new ArrayDeque<>(List.of(new Reading(System.nanoTime(), 0)));

  /** Records the counter's current value, and returns its increase per second. */
  double update(long count) {
    var latest = new Reading(System.nanoTime(), count);
    while (readings.size() > 1 && latest.timeNanos - readings.getFirst().timeNanos > WINDOW_NANOS) {
      readings.removeFirst();
    }
    Reading oldest = readings.getFirst();
    readings.add(latest);
    return (count - oldest.count) * 1e9 / Math.max(1, latest.timeNanos - oldest.timeNanos);
  }
}
