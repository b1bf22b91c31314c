package io.towline.bench.quorum;

import io.towline.bench.harness.WorkloadProperties;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shape of a run. {@code bench/workloads/quorum-defaults.properties} explains every key. */
final class Workload extends WorkloadProperties {
  Workload(Path file, List<String> overrides) throws IOException {
    super(
        "quorum-defaults.properties",
        "server\\.config\\..+|\\w+\\.((install|format|server)\\.command|extends|broker\\.stock\\.percent|(set|env)\\..+)",
        file,
        overrides);
  }

  /** Returns the system that a node runs. A single run has one entry in {@code systems}. */
  String getSystem(int nodeId) {
    return getList("stock.voter.ids").contains(Integer.toString(nodeId))
        ? "stock"
        : getList("systems").getFirst();
  }

  /** Returns the keys {@code SYSTEM.PREFIX*} of {@code system} and of the one that it extends. */
  Map<String, String> getSystemSection(String system, String prefix) {
    String parent = getSection(system + ".").getOrDefault("extends", system);
    var section = new TreeMap<>(getSection(parent + "." + prefix));
    section.putAll(getSection(system + "." + prefix));
    return section;
  }

  /** Returns the bash template {@code name} of {@code system}, with {@code {root}} substituted. */
  Optional<String> findCommand(String system, String name) {
    return Optional.ofNullable(getSystemSection(system, "").get(name))
        .map(template -> template.replace("{root}", quotePath(Distribution.getRepositoryRoot())));
  }

  static String quotePath(Path path) {
    return "'" + path.toString().replace("'", "'\\''") + "'";
  }

  int getStockBrokerPercent() {
    String key = "broker.stock.percent";
    String value =
        getSystemSection(getList("systems").getFirst(), "").getOrDefault(key, getString(key));
    if (!value.matches("100|\\d\\d?")) {
      throw new IllegalArgumentException("%s=%s is not within 0..100".formatted(key, value));
    }
    return Integer.parseInt(value);
  }

  /** Spreads the stock brokers evenly over the ids. */
  boolean isStockBroker(int brokerId) {
    int percent = getStockBrokerPercent();
    return brokerId * percent % 100 < percent;
  }

  @Nullable String getRack(int brokerId) {
    int rackCount = getInt("rack.count");
    return rackCount == 0 ? null : "zone-" + brokerId % rackCount;
  }
}
