package io.towline.bench.quorum;

import io.towline.bench.harness.WorkloadProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shape of a run. {@code bench/workloads/quorum-defaults.properties} explains every key. */
final class Workload extends WorkloadProperties {
  Workload(Path file, List<String> overrides) throws IOException {
    super(
        "quorum-defaults.properties",
        "server\\.config\\..+|\\w+\\.((format|server)\\.command|(set|env)\\..+)",
        file,
        overrides);
  }

  /** Returns the system that a node runs. A single run has one entry in {@code systems}. */
  String getSystem(int nodeId) {
    return getList("stock.voter.ids").contains(Integer.toString(nodeId))
        ? "stock"
        : getList("systems").getFirst();
  }

  @Nullable String getRack(int brokerId) {
    int rackCount = getInt("rack.count");
    return rackCount == 0 ? null : "zone-" + brokerId % rackCount;
  }
}
