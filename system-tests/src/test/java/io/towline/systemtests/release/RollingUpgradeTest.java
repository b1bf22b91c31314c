package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.systemtests.fault.NeedsCompiler;
import io.towline.testkit.check.Report;
import io.towline.testkit.fault.FaultRun;
import io.towline.testkit.fault.FaultRun.Variant;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades a cluster of the previous release one node at a time, under the harness's load. */
@NeedsCompiler
class RollingUpgradeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false, DYNAMIC_QUORUM", "true, TRANSACTION_VERSION_1"})
  void keepsEveryGuarantee(boolean startsWithBrokers, Variant variant) throws Exception {
    Path launcher = EarlierReleases.requireLauncher("0.4.0");
    Report report =
        new FaultRun(directory, 3, 0, Set.of(variant), Optional.of(launcher))
            .upgradeNodes(startsWithBrokers);

    assertThat(report.getViolatedRules()).as("%s%n%s", directory, report).isEmpty();
    assertThat(report.getCount("faults: upgrade")).isEqualTo(7);
    assertThat(report.getCount("transactions that took effect")).isPositive();
  }
}
