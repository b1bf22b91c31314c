package io.towline.bench.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SummaryTest {
  @Test
  void comparesMediansAndListsEveryRun(@TempDir Path directory) throws IOException {
    var runs = new LinkedHashMap<String, List<Map<String, Double>>>();
    runs.put("stock", List.of(Map.of("gap", 900.0), Map.of("gap", 100.0), Map.of("gap", 200.0)));
    runs.put("towline", List.of(Map.of("gap", 10.0, "other", 1.0), Map.of(), Map.of("gap", 30.0)));

    new Summary(runs).write(directory, "gap");

    assertThat(directory.resolve("summary.md"))
        .content()
        .contains("| gap | 200 (100, 200, 900) | 20.00 (10.00, 30.00) | 10.00 |")
        .doesNotContain("other");
    assertThat(directory.resolve("summary.csv")).content().contains("other,towline,1.00");
  }
}
