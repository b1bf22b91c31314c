package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.simulator.SeedRunner;
import io.towline.simulator.SimulatorCommand;
import io.towline.simulator.fault.FaultKind;
import org.junit.jupiter.api.Test;

class ClusterScenarioTest {
  private static final int SEED_COUNT = 400;

  @Test
  void keepsRecordsAndGivesNoWrongAnswerUnderRandomFaults() {
    SeedRunner.Report report = SeedRunner.run(new ClusterScenario(), 0, SEED_COUNT, 4, 1);
    assertThat(report.failures())
        .map(failure -> SimulatorCommand.describeFailure("cluster", failure))
        .isEmpty();
    assertThat(report.counters())
        .containsKeys(
            "record acknowledged",
            "admin answer checked",
            "forwarded change confirmed",
            "forwarded change timed out",
            "partition leader elected from the ELR",
            "reassignment ended",
            "minimum ISR changed",
            "metadata delayed",
            "AlterPartition delayed",
            "follower fetches delayed",
            "SLOW_DISK",
            "SLOW_LINK",
            "flapping machine",
            "broker suspected: SILENT",
            "broker suspected: SLOW",
            "controlled shutdown completed",
            "data directory wiped",
            "data directory restored",
            "whole volume restored with a reboot",
            "power loss on all brokers with a lost disk",
            "log comparison request",
            FaultKind.POWER_LOSS_ON_ALL.name());
  }

  @Test
  void keepsTransactionsAtomicUnderRandomFaults() {
    SeedRunner.Report report =
        SeedRunner.run(ClusterScenario.createWithTransactions(), 0, 150, 4, 1);
    assertThat(report.failures())
        .map(failure -> SimulatorCommand.describeFailure("transactions", failure))
        .isEmpty();
    assertThat(report.counters())
        .containsKeys(
            "transaction committed",
            "transaction aborted",
            "transaction failed: PRODUCER_FENCED",
            "transaction failed: INVALID_PRODUCER_EPOCH");
  }

  @Test
  void keepsTransactionsOfOneEpochAtomicUnderDelayedRequests() {
    SeedRunner.Report report =
        SeedRunner.run(ClusterScenario.createWithSharedEpochs(), 0, 60, 4, 1);
    assertThat(report.failures())
        .map(failure -> SimulatorCommand.describeFailure("shared-epochs", failure))
        .isEmpty();
    assertThat(report.counters())
        .containsKeys(
            "transaction committed",
            "transaction aborted",
            "EndTxnRequest delayed",
            "TxnOffsetCommitRequest delayed",
            "WriteTxnMarkersRequest delayed");
  }

  @Test
  void keepsDeletedKeysDeletedUnderCompactionMovesAndRandomFaults() {
    SeedRunner.Report report = SeedRunner.run(ClusterScenario.createWithCompaction(), 0, 60, 4, 1);
    assertThat(report.failures())
        .map(failure -> SimulatorCommand.describeFailure("compaction", failure))
        .isEmpty();
    assertThat(report.counters())
        .containsKeys("log compacted", "compacted replica checked", "move between directories");
  }

  @Test
  void seedDeterminesTheWholeRun() {
    SeedRunner.Report first = SeedRunner.run(new ClusterScenario(), 0, 30, 2, 1);
    assertThat(SeedRunner.run(new ClusterScenario(), 0, 30, 2, 1)).isEqualTo(first);
  }
}
