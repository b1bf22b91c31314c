package io.towline.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable key-value pairs of one properties file.
 *
 * @param source the file name that error messages show
 * @param prefixes key prefixes that take precedence over the plain key, most specific first
 */
public record Config(String source, Map<String, String> values, List<String> prefixes) {
  public Config {
    values = Map.copyOf(values);
  }

  public Config(String source, Map<String, String> values) {
    this(source, values, List.of());
  }

  /**
   * Returns a view in which {@code prefix + key} overrides {@code key}, as for {@code
   * listener.name.NAME.}.
   */
  public Config withPrefix(String prefix) {
    return new Config(source, values, Stream.concat(Stream.of(prefix), prefixes.stream()).toList());
  }

  /**
   * Returns this configuration with {@code overrides}, such as dynamic values, taking precedence.
   */
  public Config withOverrides(Map<String, String> overrides) {
    var merged = new HashMap<>(values);
    merged.putAll(overrides);
    return new Config(source, merged, prefixes);
  }

  public boolean isSet(Setting<?> setting) {
    return values.containsKey(resolveKey(setting));
  }

  /** Returns the value or the default, and throws {@link ConfigException} if there is neither. */
  public <T> T get(Setting<T> setting) {
    return find(setting)
        .orElseThrow(() ->
            new ConfigException(
                "%s: %s is required. %s".formatted(source, setting.name(), setting.description())));
  }

  /** Returns the value or the default, if any. */
  public <T> Optional<T> find(Setting<T> setting) {
    try {
      return Optional.ofNullable(getText(setting)).map(setting.parser());
    } catch (IllegalArgumentException e) {
      throw createError(setting, String.valueOf(e.getMessage()));
    }
  }

  /** Builds an error that names the file, the key and its value, followed by {@code problem}. */
  public ConfigException createError(Setting<?> setting, String problem) {
    return new ConfigException(describeProblem(setting, problem));
  }

  String describeProblem(Setting<?> setting, String problem) {
    String text =
        setting.type() == Setting.Type.PASSWORD
            ? "[hidden]"
            : Objects.toString(getText(setting), "");
    return "%s: %s=%s: %s".formatted(source, resolveKey(setting), text, problem);
  }

  /** Omits the values, which include passwords. */
  @Override
  public String toString() {
    return source;
  }

  private @Nullable String getText(Setting<?> setting) {
    String text = values.get(resolveKey(setting));
    return text == null ? setting.defaultText() : text.strip();
  }

  private String resolveKey(Setting<?> setting) {
    return prefixes.stream()
        .map(prefix -> prefix + setting.name())
        .filter(values::containsKey)
        .findFirst()
        .orElse(setting.name());
  }
}
