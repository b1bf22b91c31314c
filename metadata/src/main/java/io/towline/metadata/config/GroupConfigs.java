package io.towline.metadata.config;

import static io.towline.config.Setting.defineBoolean;
import static io.towline.config.Setting.defineInt;
import static io.towline.metadata.config.ValueRules.require;
import static io.towline.protocol.ApiException.requireValidConfig;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.metadata.MetadataImage;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The keys of a group. The default of key {@code K} is the broker key {@code group.K}. */
public final class GroupConfigs {
  /**
   * The range of a key, which the controller's {@code group.TYPE.min.*} and {@code max} keys set.
   */
  private record Bounds(
      ConfigKey<Integer> key, Setting<Integer> minimum, Setting<Integer> maximum) {}

  public static final ConfigKeys KEYS = new ConfigKeys(ConfigSource.GROUP);

  private static final List<Bounds> BOUNDS = new ArrayList<>();
  private static final List<String> GROUP_TYPES = List.of("consumer", "share", "streams");
  private static final Setting<List<String>> STREAMS_ASSIGNORS =
      Setting.defineList(
          "group.streams.assignors", "sticky", "The values that streams.assignor.name may have.");

  static {
    for (String type : GROUP_TYPES) {
      addBounded(
          defineInt(
              type + ".session.timeout.ms",
              45_000,
              1,
              "The time without a heartbeat after which a member is removed."),
          45_000,
          60_000,
          false);
      addBounded(
          defineInt(
              type + ".heartbeat.interval.ms", 5_000, 1, "The time between a member's heartbeats."),
          5_000,
          15_000,
          false);
      addBounded(
          defineInt(
              type + ".assignment.interval.ms",
              1_000,
              0,
              "The shortest time between two assignments."),
          0,
          15_000,
          false);
      add(
          defineBoolean(
              type + ".assignor.offload.enable",
              true,
              "Whether assignment runs in the background."),
          true);
    }
    addBounded(
        defineInt(
            "share.record.lock.duration.ms",
            30_000,
            1_000,
            "How long a member holds an acquired record."),
        15_000,
        60_000,
        false);
    addBounded(
        defineInt("share.delivery.count.limit", 5, 2, "How often a record is delivered at most."),
        2,
        10,
        false);
    addBounded(
        defineInt(
            "share.partition.max.record.locks",
            2_000,
            100,
            "The most acquired records of one partition."),
        100,
        4_000,
        false);
    addBounded(
        defineInt("streams.num.standby.replicas", 0, 0, "The standby replicas of each task."),
        0,
        2,
        false);
    addBounded(
        defineInt("streams.num.warmup.replicas", 2, 0, "The most warm-up replicas at one time."),
        0,
        20,
        true);
    addBounded(
        defineInt(
            "streams.task.offset.interval.ms",
            60_000,
            1,
            "The time between a member's task offset reports."),
        15_000,
        Integer.MAX_VALUE,
        true);
    add(
        defineInt(
            "streams.initial.rebalance.delay.ms",
            3_000,
            0,
            "The delay of a new group's first assignment."),
        false);
    add(
        Setting.defineLong(
            "streams.acceptable.recovery.lag",
            10_000L,
            0,
            "The lag up to which a replica counts as caught up."),
        true);
    add(
        require(
            ValueRules.defineList(
                "streams.rack.aware.assignment.tags",
                "",
                "The client tags across which standby tasks are spread."),
            tags -> !tags.contains("") && Set.copyOf(tags).size() == tags.size(),
            "expected distinct tags"),
        false);
    KEYS.add(Setting.defineString("streams.assignor.name", "sticky", "The task assignor."));
    KEYS.add(
        require(
            Setting.defineString(
                "share.auto.offset.reset", "latest", "Where a new share partition starts."),
            GroupConfigs::isOffsetReset,
            "expected latest, earliest or by_duration:PnDTnHnMn.nS"));
    KEYS.add(
        ValueRules.defineChoice(
            "share.isolation.level",
            List.of("read_uncommitted", "read_committed"),
            "Whether aborted records are delivered."));
    KEYS.add(
        defineBoolean(
            "share.renew.acknowledge.enable", true, "Whether members may renew record locks."));
    KEYS.add(
        require(
            Setting.defineString("errors.deadletterqueue.topic.name", "", "The dead-letter topic."),
            name -> !name.startsWith("__"),
            "expected a name that does not start with __"));
    KEYS.add(
        defineBoolean(
            "errors.deadletterqueue.copy.record.enable",
            false,
            "Whether dead letters include the original record."));
  }

  private GroupConfigs() {}

  /** Returns the static keys that bound the values of group configs. */
  public static List<Setting<?>> getLimitSettings() {
    return Stream.<Setting<?>>concat(
            Stream.of(STREAMS_ASSIGNORS),
            BOUNDS.stream().flatMap(bounds -> Stream.of(bounds.minimum(), bounds.maximum())))
        .toList();
  }

  static void validate(Map<String, String> values, Config config, EffectiveConfigs defaults) {
    KEYS.validateEach(values);
    Map<String, Integer> numbers = new HashMap<>();
    for (Bounds bounds : BOUNDS) {
      String name = bounds.key().name();
      int value = defaults.getValue(MetadataImage.EMPTY, values, bounds.key());
      int minimum = config.get(bounds.minimum());
      int maximum = config.get(bounds.maximum());
      requireValidConfig(
          !values.containsKey(name) || (value >= minimum && value <= maximum),
          "%s=%d is outside the range %d to %d.".formatted(name, value, minimum, maximum));
      numbers.put(name, value);
    }
    for (String type : GROUP_TYPES) {
      requireValidConfig(
          numbers.getOrDefault(type + ".session.timeout.ms", 0)
              > numbers.getOrDefault(type + ".heartbeat.interval.ms", 0),
          "%s.session.timeout.ms must exceed %s.heartbeat.interval.ms.".formatted(type, type));
    }
    String assignor = values.get("streams.assignor.name");
    requireValidConfig(
        assignor == null || config.get(STREAMS_ASSIGNORS).contains(assignor.strip()),
        "streams.assignor.name must be one of " + config.get(STREAMS_ASSIGNORS));
  }

  private static <T> ConfigKey<T> add(Setting<T> setting, boolean isInternal) {
    ConfigKey<T> key = ConfigKey.define(setting, "group." + setting.name());
    return KEYS.add(isInternal ? key.markInternal() : key);
  }

  private static void addBounded(
      Setting<Integer> setting, int minimum, int maximum, boolean isInternal) {
    BOUNDS.add(
        new Bounds(
            add(setting, isInternal),
            defineLimit(setting, "min", minimum),
            defineLimit(setting, "max", maximum)));
  }

  private static Setting<Integer> defineLimit(
      Setting<Integer> setting, String side, int defaultValue) {
    String name = "group." + setting.name().replaceFirst("\\.(num\\.)?", "." + side + ".");
    return defineInt(
        name,
        defaultValue,
        0,
        "The %simum of the group config %s.".formatted(side, setting.name()));
  }

  private static boolean isOffsetReset(String text) {
    String prefix = "by_duration:";
    try {
      return text.startsWith(prefix)
          ? !Duration.parse(text.substring(prefix.length())).isNegative()
          : text.equals("latest") || text.equals("earliest");
    } catch (DateTimeParseException e) {
      return false;
    }
  }
}
