package io.towline.metadata.config;

import io.towline.config.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One key of a topic, group or client metrics resource.
 *
 * @param synonyms the broker keys that supply its default, in order of precedence
 * @param isInternal whether descriptions omit it unless it is set
 * @param <T> the parsed type
 */
public record ConfigKey<T>(Setting<T> setting, List<Synonym> synonyms, boolean isInternal) {
  /** A broker key whose value, multiplied by {@code unitFactor}, is the default of another key. */
  public record Synonym(String name, long unitFactor) {
    private static final Set<String> RETENTION_TIME_NAMES =
        Set.of("log.retention.ms", "log.retention.minutes", "log.retention.hours");

    /** Returns {@code text} in the other key's unit. A negative duration means no limit. */
    String convert(String text) {
      // Unlike one topic's retention, a default of 0 would delete every record of the cluster.
      if (RETENTION_TIME_NAMES.contains(name)) {
        long duration = Setting.parseLong(text.strip(), Long.MIN_VALUE, Long.MAX_VALUE);
        if (duration == 0) {
          throw new IllegalArgumentException("expected at least 1, or -1 for no limit");
        }
        if (duration < 0 && unitFactor == 1) {
          return "-1";
        }
      }
      if (unitFactor == 1) {
        return text;
      }
      long value = Setting.parseLong(text.strip(), Integer.MIN_VALUE, Integer.MAX_VALUE);
      return Long.toString(value < 0 ? -1 : value * unitFactor);
    }
  }

  static <T> ConfigKey<T> define(Setting<T> setting, String... synonymNames) {
    List<Synonym> synonyms =
        Arrays.stream(synonymNames).map(name -> new Synonym(name, getUnitFactor(name))).toList();
    return new ConfigKey<>(setting, synonyms, false);
  }

  public String name() {
    return setting.name();
  }

  /** Parses {@code text}, or throws {@link IllegalArgumentException} with the expectation. */
  public T parse(String text) {
    return setting.parser().apply(text.strip());
  }

  ConfigKey<T> markInternal() {
    return new ConfigKey<>(setting, synonyms, true);
  }

  private static long getUnitFactor(String name) {
    return name.endsWith(".hours")
        ? TimeUnit.HOURS.toMillis(1)
        : name.endsWith(".minutes") ? TimeUnit.MINUTES.toMillis(1) : 1;
  }
}
