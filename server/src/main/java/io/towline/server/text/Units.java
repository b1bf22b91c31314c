package io.towline.server.text;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats quantities with their units. Sizes are decimal. */
public final class Units {
  private static final List<String> SIZE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

  private Units() {}

  public static String formatBytes(long sizeBytes) {
    double value = (double) sizeBytes;
    int unitIndex = 0;
    while (value >= 999.5 && unitIndex < SIZE_UNITS.size() - 1) {
      value /= 1000;
      unitIndex++;
    }
    return String.format(
        Locale.ROOT,
        unitIndex > 0 && value < 99.95 ? "%.1f %s" : "%.0f %s",
        value,
        SIZE_UNITS.get(unitIndex));
  }

  public static String formatRate(long bytesPerSecond) {
    return formatBytes(bytesPerSecond) + "/s";
  }

  public static String formatDuration(long durationMs) {
    Duration duration = Duration.ofSeconds(Math.ceilDiv(durationMs, 1000));
    if (duration.toHours() > 0) {
      return "%d h %d min".formatted(duration.toHours(), duration.toMinutesPart());
    }
    return (duration.toMinutes() > 0 ? duration.toMinutes() + " min " : "")
        + duration.toSecondsPart()
        + " s";
  }

  /** Returns {@code count} with {@code noun}, or with its plural. */
  public static String formatCount(long count, String noun) {
    return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
  }
}
