package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.check.Report;
import io.towline.testkit.fault.FaultRun;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One round of the fault harness: every kind of fault hits a controller and a broker. */
@NeedsCompiler
class RandomFaultTest {
  @TempDir Path directory;

  // Jepsen, Bufstream 0.1.0; Jepsen, Redpanda 21.10.1.
  @ParameterizedTest(name = "stockControllerCount={0}")
  @ValueSource(ints = {0, 2})
  void keepsEveryGuaranteeUnderRandomFaults(int stockControllerCount) throws Exception {
    verifyReport(
        new FaultRun(directory, stockControllerCount, Set.of(), 1, 1 + stockControllerCount)
            .execute());
  }

  @Test
  void keepsEveryGuaranteeOverTlsWhileVotersChange() throws Exception {
    Report report =
        new FaultRun(directory, 0, EnumSet.allOf(FaultRun.Variant.class), 1, 2).execute();
    verifyReport(report);
    requireCounts(report, "leadership transfers", "voter removals", "voter additions");
  }

  private void verifyReport(Report report) {
    assertThat(report.getViolatedRules()).as("%s%n%s", directory, report).isEmpty();
    requireCounts(
        report,
        "metadata batches compared between leaders",
        "records removed by compaction",
        "records removed by retention",
        "offset writes",
        "replicas writes");
  }

  private static void requireCounts(Report report, String... names) {
    assertThat(names).allSatisfy(name -> assertThat(report.getCount(name)).as(name).isPositive());
  }
}
