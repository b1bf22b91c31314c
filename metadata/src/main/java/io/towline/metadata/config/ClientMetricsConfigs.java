package io.towline.metadata.config;

import static io.towline.protocol.ApiException.requireValidConfig;

import io.towline.config.Setting;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** The keys of a client metrics subscription. */
public final class ClientMetricsConfigs {
  public static final ConfigKeys KEYS = new ConfigKeys(ConfigSource.CLIENT_METRICS);

  private static final Set<String> SELECTORS =
      Set.of(
          "client_instance_id",
          "client_id",
          "client_software_name",
          "client_software_version",
          "client_source_address",
          "client_source_port");
  private static final int MIN_INTERVAL_MS = 100;
  private static final int MAX_INTERVAL_MS = 3_600_000;
  private static final ConfigKey<Integer> INTERVAL_MS =
      KEYS.add(
          Setting.defineInt(
              "interval.ms", 300_000, Integer.MIN_VALUE, "The time between a client's reports."));
  private static final ConfigKey<List<String>> MATCH =
      KEYS.add(
          ValueRules.defineNameList(
              "match", "", "The SELECTOR=REGEX conditions that a client must meet."));

  static {
    KEYS.add(
        ValueRules.defineList("metrics", "", "The prefixes of the metrics that clients report."));
  }

  private ClientMetricsConfigs() {}

  static void validate(Map<String, String> values) {
    for (String name : values.keySet()) {
      if (KEYS.find(name) == null) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST, "Unknown client metrics config name: " + name);
      }
    }
    KEYS.validateEach(values);
    String intervalText = values.get(INTERVAL_MS.name());
    if (intervalText != null) {
      int intervalMs = INTERVAL_MS.parse(intervalText);
      if (intervalMs < MIN_INTERVAL_MS || intervalMs > MAX_INTERVAL_MS) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST,
            "interval.ms=%d is outside the range %d to %d."
                .formatted(intervalMs, MIN_INTERVAL_MS, MAX_INTERVAL_MS));
      }
    }
    for (String condition : MATCH.parse(values.getOrDefault(MATCH.name(), ""))) {
      requireValidConfig(
          isValidCondition(condition),
          "Each item of match must be SELECTOR=REGEX with a selector from "
              + new TreeSet<>(SELECTORS));
    }
  }

  private static boolean isValidCondition(String condition) {
    String[] parts = condition.split("=", 0);
    if (parts.length != 2 || !SELECTORS.contains(parts[0].strip())) {
      return false;
    }
    try {
      Pattern.compile(parts[1].strip());
      return true;
    } catch (PatternSyntaxException e) {
      return false;
    }
  }
}
