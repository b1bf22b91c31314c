package io.towline.metadata.config;

import io.towline.config.Setting;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Kinds of values that dynamic configs have beyond those of {@link Setting}. */
final class ValueRules {
  private ValueRules() {}

  static Setting<Integer> defineIntRange(
      String name, int defaultValue, int minimum, int maximum, String description) {
    return new Setting<>(
        name,
        Setting.Type.INT,
        Integer.toString(defaultValue),
        text -> (int) Setting.parseLong(text, minimum, maximum),
        description);
  }

  static Setting<String> defineChoice(String name, List<String> choices, String description) {
    return require(
        Setting.defineString(name, choices.getFirst(), description),
        choices::contains,
        "expected one of " + choices);
  }

  /** Defines a list that, unlike a static setting, keeps empty items. */
  static Setting<List<String>> defineList(String name, String defaultText, String description) {
    return new Setting<>(name, Setting.Type.LIST, defaultText, ValueRules::splitList, description);
  }

  /** Defines a list without empty items. Duplicates are dropped. */
  static Setting<List<String>> defineNameList(String name, String defaultText, String description) {
    return require(
            defineList(name, defaultText, description),
            items -> !items.contains(""),
            "expected no empty item")
        .map(items -> items.stream().distinct().toList());
  }

  static List<String> splitList(String text) {
    return text.isBlank()
        ? List.of()
        : Arrays.stream(text.split(",", -1)).map(String::strip).toList();
  }

  static <T> Setting<T> require(Setting<T> setting, Predicate<T> condition, String expectation) {
    return setting.map(value -> {
      if (!condition.test(value)) {
        throw new IllegalArgumentException(expectation);
      }
      return value;
    });
  }

  static ApiException createValueError(String name, String text, IllegalArgumentException cause) {
    // A response's message holds at most 32,767 bytes.
    String shownText = text.length() > 200 ? text.substring(0, 200) + "..." : text;
    return new ApiException(
        ErrorCode.INVALID_CONFIG,
        "Invalid value '%s' for %s: %s".formatted(shownText, name, cause.getMessage()));
  }
}
