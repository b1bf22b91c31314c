package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.check.Report;
import io.towline.testkit.fault.FaultKind;
import io.towline.testkit.fault.FaultRun;
import io.towline.testkit.fault.FaultRun.Variant;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One round of the fault harness: every kind of fault hits a controller and a broker. */
@NeedsCompiler
class RandomFaultTest {
  /** These take as long as all others together, so they have a run of their own. */
  private static final EnumSet<FaultKind> ROLLBACKS_AND_SLOW_NODES =
      EnumSet.of(
          FaultKind.ISOLATE_LEADER,
          FaultKind.SLOW_DISK,
          FaultKind.FLAP,
          FaultKind.REBOOT_AND_RESTORE_DISK,
          FaultKind.KILL_ALL_AND_RESTORE,
          FaultKind.REBOOT_ALL_AND_RESTORE);

  private static final Set<FaultKind> OTHER_FAULTS =
      EnumSet.complementOf(ROLLBACKS_AND_SLOW_NODES).stream()
          .filter(kind -> !kind.isBrokerSequence())
          .collect(Collectors.toSet());

  /** The faults that take no data from a node, since a stock broker does not sync. */
  private static final Set<FaultKind> CRASHES_AND_PARTITIONS =
      EnumSet.of(
          FaultKind.KILL,
          FaultKind.TERMINATE,
          FaultKind.KILL_ALL,
          FaultKind.PAUSE,
          FaultKind.PARTITION,
          FaultKind.PARTITION_PARTIAL,
          FaultKind.ISOLATE_LEADER);

  @TempDir Path directory;

  // Jepsen, Bufstream 0.1.0; Jepsen, Redpanda 21.10.1.
  @Test
  void keepsEveryGuaranteeUnderRandomFaults() throws Exception {
    verifyReport(createRun(5, 2, Variant.TRANSACTION_VERSION_1).injectFaults(OTHER_FAULTS, 1, 3));
  }

  @Test
  void keepsEveryGuaranteeOverTlsWhileVotersChange() throws Exception {
    Report report =
        createRun(5, 0, Variant.DYNAMIC_QUORUM, Variant.QUORUM_CHANGES, Variant.SECURITY)
            .injectFaults(OTHER_FAULTS, 1, 2);

    verifyReport(report);
    requireCounts(report, "leadership transfers", "voter removals", "voter additions");
  }

  @Test
  void keepsEveryGuaranteeWithThreeVotersUnderRollbacksAndSlowNodes() throws Exception {
    verifyReport(
        createRun(3, 0, Variant.FOLLOWER_READS).injectFaults(ROLLBACKS_AND_SLOW_NODES, 1, 1));
  }

  /** A stock 4.4.0 coordinator skips the marker of a leaderless partition (KAFKA-20734). */
  @ParameterizedTest
  @EnumSource(names = {"STOCK_BROKERS", "MIXED_BROKERS"})
  void keepsEveryGuaranteeWithStockBrokers(Variant brokers) throws Exception {
    Report report =
        createRun(3, 0, brokers, Variant.NO_TRANSACTIONS)
            .injectFaults(CRASHES_AND_PARTITIONS, 1, 4);

    verifyReportWithoutTransactions(report);
    // Stock leaders alone often delete no segment of the compacted topic within a run.
    if (brokers == Variant.MIXED_BROKERS) {
      requireCounts(report, "records of a compacted topic removed by retention");
    }
  }

  @Test
  void keepsEveryGuaranteeOfAShareGroup() throws Exception {
    Report report = createRun(3, 0, Variant.SHARE_GROUP).injectFaults(CRASHES_AND_PARTITIONS, 1, 8);

    assertThat(report.getViolatedRules()).as("%s%n%s", directory, report).isEmpty();
    requireCounts(
        report,
        "confirmed share acknowledgements",
        "share deliveries with a request time",
        "share redeliveries");
  }

  @Test
  void keepsEveryGuaranteeWhileTheMinimumIsrChanges() throws Exception {
    var kinds = Set.of(FaultKind.LOWER_MIN_ISR, FaultKind.RAISE_MIN_ISR);
    verifySequences(createRun(3, 0), kinds, 5);
  }

  @Test
  void keepsEveryGuaranteeWhileReplicasProcessesAndDirectoriesAreReplaced() throws Exception {
    var kinds =
        Set.of(
            FaultKind.CANCEL_REASSIGNMENT, FaultKind.REPLACE_PROCESS, FaultKind.REMOVE_DIRECTORY);
    verifySequences(createRun(3, 0, Variant.NO_ELR), kinds, 6);
  }

  @Test
  void keepsEveryGuaranteeWhileProposalsAreDelayedAndReplicasMove() throws Exception {
    var kinds = Set.of(FaultKind.DELAY_ISR_EXPANSION, FaultKind.MOVE_REPLICAS);
    verifySequences(createRun(3, 0, Variant.NO_SUSPICION), kinds, 7);
  }

  /** Runs {@code sequences} on the brokers, and kills the quorum's leader meanwhile. */
  private void verifySequences(FaultRun run, Set<FaultKind> sequences, long seed) throws Exception {
    var kinds = EnumSet.of(FaultKind.LOSE_RESPONSES);
    kinds.addAll(sequences);
    verifyReport(run.injectFaults(kinds, 1, seed));
  }

  private FaultRun createRun(int controllerCount, int stockControllerCount, Variant... variants) {
    return new FaultRun(
        directory, controllerCount, stockControllerCount, Set.of(variants), Optional.empty());
  }

  private void verifyReport(Report report) {
    verifyReportWithoutTransactions(report);
    requireCounts(
        report,
        "records of a compacted topic removed by retention",
        "fenced transactions",
        "transactional records removed by compaction");
  }

  private void verifyReportWithoutTransactions(Report report) {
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
