package io.towline.config;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One configuration key. Each module declares its keys as public static fields of classes named
 * {@code *Settings}.
 *
 * @param defaultText the value used when the key is absent, or null if there is none
 * @param parser throws {@link IllegalArgumentException} with the expectation, such as "expected
 *     true or false"
 * @param <T> the parsed type
 */
public record Setting<T>(
    String name,
    Type type,
    @Nullable String defaultText,
    Function<String, T> parser,
    String description) {
  private static final String DURATION_RULE = " Zero or less selects the default.";

  /** Value types, in the order of their DescribeConfigs codes. */
  public enum Type {
    UNKNOWN,
    BOOLEAN,
    STRING,
    INT,
    SHORT,
    LONG,
    DOUBLE,
    LIST,
    CLASS,
    PASSWORD
  }

  public static Setting<Boolean> defineBoolean(
      String name, @Nullable Boolean defaultValue, String description) {
    return new Setting<>(
        name,
        Type.BOOLEAN,
        defaultValue == null ? null : defaultValue.toString(),
        Setting::parseBoolean,
        description);
  }

  public static Setting<Integer> defineInt(
      String name, @Nullable Integer defaultValue, int minimum, String description) {
    return new Setting<>(
        name,
        Type.INT,
        Objects.toString(defaultValue, null),
        text -> (int) parseLong(text, minimum, Integer.MAX_VALUE),
        description);
  }

  /** Defines a key for which stock accepts values below {@code minimum}. */
  public static Setting<Integer> defineClampedInt(
      String name, @Nullable Integer defaultValue, int minimum, String description) {
    String rule = " A value below %d counts as %d.".formatted(minimum, minimum);
    return defineInt(name, defaultValue, Integer.MIN_VALUE, description + rule)
        .map(value -> Math.max(minimum, value));
  }

  /**
   * Defines a duration for which stock accepts zero. No node can work with that, but a stock node
   * whose role does not use the key starts with it.
   */
  public static Setting<Integer> defineDuration(String name, int defaultMs, String description) {
    return defineDuration(name, defaultMs, Integer.MIN_VALUE, description);
  }

  /** Defines such a duration, and refuses values below {@code minimumMs}. */
  public static Setting<Integer> defineDuration(
      String name, int defaultMs, int minimumMs, String description) {
    String rule = minimumMs < 0 ? DURATION_RULE : " Zero selects the default.";
    return defineInt(name, defaultMs, minimumMs, description + rule)
        .map(valueMs -> valueMs > 0 ? valueMs : defaultMs);
  }

  /** See {@link #defineDuration}. */
  public static Setting<Long> defineLongDuration(String name, long defaultMs, String description) {
    return defineLong(name, defaultMs, Long.MIN_VALUE, description + DURATION_RULE)
        .map(valueMs -> valueMs > 0 ? valueMs : defaultMs);
  }

  public static Setting<Long> defineLong(
      String name, @Nullable Long defaultValue, long minimum, String description) {
    return new Setting<>(
        name,
        Type.LONG,
        Objects.toString(defaultValue, null),
        text -> parseLong(text, minimum, Long.MAX_VALUE),
        description);
  }

  public static Setting<String> defineString(
      String name, @Nullable String defaultValue, String description) {
    return new Setting<>(name, Type.STRING, defaultValue, text -> text, description);
  }

  /** Defines the name of a plug-in's class. An empty one selects no plug-in. */
  public static Setting<String> defineClass(String name, String description) {
    return new Setting<>(name, Type.CLASS, "", text -> text, description);
  }

  /** Defines a string that no message, log line or response may show. */
  public static Setting<String> definePassword(String name, String description) {
    return new Setting<>(name, Type.PASSWORD, null, text -> text, description);
  }

  /** Defines a comma-separated list. */
  public static Setting<List<String>> defineList(
      String name, @Nullable String defaultText, String description) {
    return new Setting<>(name, Type.LIST, defaultText, Setting::parseList, description);
  }

  /**
   * Returns this setting with a further conversion, which may throw {@link
   * IllegalArgumentException}.
   */
  public <U> Setting<U> map(Function<T, U> converter) {
    return new Setting<>(name, type, defaultText, parser.andThen(converter), description);
  }

  public static List<String> parseList(String text) {
    return Arrays.stream(text.split(","))
        .map(String::strip)
        .filter(item -> !item.isEmpty())
        .toList();
  }

  public static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return Boolean.parseBoolean(text);
  }

  public static long parseLong(String text, long minimum, long maximum) {
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected an integer", e);
    }
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "expected an integer from %d to %d".formatted(minimum, maximum));
    }
    return value;
  }
}
