package io.towline.bench.data;

import static java.util.Objects.requireNonNull;

import io.towline.config.Setting;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;

/** The shape of a run. {@code bench/workloads/data-defaults.properties} explains every key. */
record Workload(Properties values) {
  /**
   * Reads {@code files} in order, and then {@code KEY=VALUE} overrides. The first file has every
   * key.
   */
  static Workload load(List<Path> files, List<String> overrides) throws IOException {
    var values = new Properties();
    values.load(new StringReader(Files.readString(files.getFirst())));
    Set<String> knownKeys = values.stringPropertyNames();
    for (Path file : files) {
      values.load(new StringReader(Files.readString(file)));
    }
    values.load(new StringReader(String.join("\n", overrides)));
    for (String key : values.stringPropertyNames()) {
      if (!knownKeys.contains(key) && !key.matches("(towline|stock|client)\\.set\\..+")) {
        throw new IllegalArgumentException(
            "Unknown key %s; see %s".formatted(key, files.getFirst()));
      }
    }
    return new Workload(values);
  }

  String getString(String key) {
    return requireNonNull(values.getProperty(key), key).strip();
  }

  int getInt(String key) {
    return Integer.parseInt(getString(key));
  }

  double getDouble(String key) {
    return Double.parseDouble(getString(key));
  }

  boolean getBoolean(String key) {
    return Setting.parseBoolean(getString(key));
  }

  List<String> getList(String key) {
    return Setting.parseList(getString(key));
  }

  /** Returns the keys that start with {@code prefix}, without it. */
  Map<String, String> getSection(String prefix) {
    return values.stringPropertyNames().stream()
        .filter(key -> key.startsWith(prefix))
        .collect(Collectors.toMap(key -> key.substring(prefix.length()), this::getString));
  }

  /** Returns the number of active producers in each step. */
  List<Integer> getSteps() {
    return getList("producer.counts").stream().map(Integer::valueOf).toList();
  }

  int getPartitionCount() {
    return getInt("topic.count") * getInt("partitions.per.topic");
  }
}
