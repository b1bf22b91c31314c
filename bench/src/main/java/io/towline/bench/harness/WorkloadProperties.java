package io.towline.bench.harness;

import io.towline.config.Setting;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The keys of a run: defaults, then a workload file, then {@code KEY=VALUE} arguments. */
public class WorkloadProperties {
  private final Properties values = new Properties();

  /**
   * Reads the keys, and throws IllegalArgumentException for an unknown one.
   *
   * @param defaultsName the file in {@code bench/workloads} that lists every key
   * @param openKeyPattern matches the keys that are valid although that file lacks them
   */
  public WorkloadProperties(
      String defaultsName, String openKeyPattern, Path file, List<String> overrides)
      throws IOException {
    Path defaultsFile =
        Distribution.getRepositoryRoot().resolve("bench/workloads").resolve(defaultsName);
    values.load(new StringReader(Files.readString(defaultsFile)));
    Set<String> knownKeys = values.stringPropertyNames();
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException("Workload file " + file + " does not exist");
    }
    values.load(new StringReader(Files.readString(file)));
    for (String override : overrides) {
      String[] parts = override.split("=", 2);
      if (parts.length != 2) {
        throw new IllegalArgumentException("Argument '" + override + "' is not KEY=VALUE");
      }
      values.setProperty(parts[0], parts[1]);
    }
    for (String key : values.stringPropertyNames()) {
      if (!knownKeys.contains(key) && !key.matches(openKeyPattern)) {
        throw new IllegalArgumentException("Unknown key %s; see %s".formatted(key, defaultsFile));
      }
    }
  }

  public String getString(String key) {
    String value = values.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException("Key " + key + " is not set");
    }
    return value.strip();
  }

  public int getInt(String key) {
    return parseValue(key, Integer::valueOf, "an integer");
  }

  public double getDouble(String key) {
    return parseValue(key, Double::valueOf, "a number");
  }

  public boolean getBoolean(String key) {
    return parseValue(key, Setting::parseBoolean, "true or false");
  }

  public List<String> getList(String key) {
    return Setting.parseList(getString(key));
  }

  /** Returns the keys that start with {@code prefix}, without it, in alphabetical order. */
  public Map<String, String> getSection(String prefix) {
    var section = new TreeMap<String, String>();
    for (String key : values.stringPropertyNames()) {
      if (key.startsWith(prefix)) {
        section.put(key.substring(prefix.length()), getString(key));
      }
    }
    return section;
  }

  private <T> T parseValue(String key, Function<String, T> parser, String expected) {
    String value = getString(key);
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("%s=%s is not %s".formatted(key, value, expected), e);
    }
  }
}
