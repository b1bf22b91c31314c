package io.towline.bench.data;

import io.towline.bench.harness.WorkloadProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The shape of a run. {@code bench/workloads/data-defaults.properties} explains every key. */
final class Workload extends WorkloadProperties {
  private final Path file;
  private final List<String> overrides;

  Workload(Path file, List<String> overrides) throws IOException {
    super(
        "data-defaults.properties", "(towline|baseline|stock|client)\\.set\\..+", file, overrides);
    this.file = file;
    this.overrides = overrides;
  }

  Workload withOverrides(String... furtherOverrides) throws IOException {
    return new Workload(
        file, Stream.concat(overrides.stream(), Stream.of(furtherOverrides)).toList());
  }

  /** Returns the number of active producers in each step. */
  List<Integer> getSteps() {
    return getList("producer.counts").stream().map(Integer::valueOf).toList();
  }

  int getPartitionCount() {
    return getInt("topic.count") * getInt("partitions.per.topic");
  }
}
