package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.simulator.SeedRunner;
import io.towline.simulator.SeedSuite;
import io.towline.simulator.fault.FaultKind;
import org.junit.jupiter.api.Test;

class ClusterScenarioTest {
  private static final int SEED_COUNT = 400;

  @Test
  void keepsRecordsAndGivesNoWrongAnswerUnderRandomFaults() {
    SeedSuite.assertSeedsPass("cluster", new ClusterScenario(), SEED_COUNT)
        .assertReached(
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
            "broker suspected: UNRESPONSIVE",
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
  void keepsRecordsWhenAllBrokersLosePowerOneAfterAnother() {
    SeedSuite.assertSeedsPass("cascades", ClusterScenario.createWithCascades(), 80)
        .assertReached("cascading power loss", "blocked epoch recorded", "log comparison request");
  }

  @Test
  void keepsTransactionsAtomicUnderRandomFaults() {
    SeedSuite.assertSeedsPass("transactions", ClusterScenario.createWithTransactions(), 150)
        .assertReached(
            "transaction committed",
            "transaction aborted",
            "transaction failed: PRODUCER_FENCED",
            "transaction failed: INVALID_PRODUCER_EPOCH");
  }

  @Test
  void keepsTransactionsOfOneEpochAtomicUnderDelayedRequests() {
    SeedSuite.assertSeedsPass("shared-epochs", ClusterScenario.createWithSharedEpochs(), 60)
        .assertReached(
            "transaction committed",
            "transaction aborted",
            "EndTxnRequest delayed",
            "TxnOffsetCommitRequest delayed",
            "WriteTxnMarkersRequest delayed");
  }

  @Test
  void keepsDeletedKeysDeletedUnderCompactionMovesAndRandomFaults() {
    SeedSuite.assertSeedsPass("compaction", ClusterScenario.createWithCompaction(), 60)
        .assertReached("log compacted", "compacted replica checked", "move between directories");
  }

  @Test
  void keepsRecordsAndGivesNoWrongAnswerWithRelays() {
    SeedSuite.assertSeedsPass("relays", ClusterScenario.createWithRelays(), 80)
        .assertReached("records from a follower", "records from a relay", "admin answer checked");
  }

  @Test
  void keepsRecordsAndGivesNoWrongAnswerWhileRacksFail() {
    SeedSuite.assertSeedsPass("racks", ClusterScenario.createWithRacks(), 80)
        .assertReached("rack killed", "rack without power", "rack paused", "rack partitioned");
  }

  @Test
  void keepsRecordsWhileTheBalancerMovesThemUnderRandomFaults() {
    SeedSuite.assertSeedsPass("balancer", ClusterScenario.createWithBalancer(), 40)
        .assertReached("balancer move under faults", "record acknowledged");
  }

  @Test
  void keepsTieredRecordsAndLeavesNoObjectUnderRandomFaults() {
    SeedSuite.assertSeedsPass("tiered", ClusterScenario.createWithTieredStorage(), 60)
        .assertReached(
            "remote range read",
            "remote index read: TRANSACTION",
            "transaction index damaged",
            "timestamp search checked",
            "tiered records deleted",
            "store error",
            "object written after its timeout",
            "unfinished upload deleted");
  }

  @Test
  void processesEachRecordOfAShareGroupUnderRandomFaults() {
    SeedSuite.assertSeedsPass("share-groups", ClusterScenario.createWithShareGroup(), 80)
        .assertReached(
            "share acknowledgement confirmed",
            "share acknowledgement failed: INVALID_RECORD_STATE",
            "share acknowledgement failed: NOT_LEADER_OR_FOLLOWER",
            "share redelivery",
            "share offsets reset");
  }

  @Test
  void seedDeterminesTheWholeRun() {
    SeedRunner.Report first = SeedRunner.run(new ClusterScenario(), 0, 30, 2, 1);
    assertThat(SeedRunner.run(new ClusterScenario(), 0, 30, 2, 1)).isEqualTo(first);
  }
}
