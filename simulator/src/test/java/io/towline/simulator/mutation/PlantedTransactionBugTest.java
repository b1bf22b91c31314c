package io.towline.simulator.mutation;

import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.simulator.Scenario;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.cluster.ClusterScenario;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The transaction checks can fail: random seeds catch each of these bugs. */
class PlantedTransactionBugTest {
  /** Returns the first failure among the seeds, or an empty string. */
  public static final class SeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return PlantedBug.findFailure(
          "transactions", ClusterScenario.createWithTransactions(), 1_000);
    }
  }

  /** Skips the seeds in which two producers of one epoch first commit each other's records. */
  public static final class FencingSearch implements Supplier<String> {
    @Override
    public String get() {
      Scenario scenario =
          (scheduler, isTracing) -> {
            try {
              ClusterScenario.createWithTransactions().run(scheduler, isTracing);
            } catch (SafetyViolation e) {
              if (!String.valueOf(e.getMessage()).matches("(Aborted read|Atomicity):.*")) {
                throw e;
              }
            }
          };
      return PlantedBug.findFailure("transactions", scenario, 1_000);
    }
  }

  /** Searches the seeds whose requests arrive after their retries. */
  public static final class DelaySearch implements Supplier<String> {
    @Override
    public String get() {
      return PlantedBug.findFailure(
          "shared-epochs", ClusterScenario.createWithSharedEpochs(), 1_000);
    }
  }

  @Test
  void catchesEveryPlantedBugInTheOrderOfRequests(@TempDir Path directory) throws Exception {
    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "admit a request from an abandoned connection",
                "Aborted read:|Atomicity:",
                new Mutation(
                    RequestOrder.class, "latestMs != null && minSendTimeMs < latestMs", "false")),
            new PlantedBug(
                "admit a request from before the coordinator's election",
                "Aborted read:|Atomicity:",
                new Mutation(
                    RequestOrder.class, "origin.getMinSendTimeMs() < electionTimeMs", "false")),
            new PlantedBug(
                "admit every marker",
                "Aborted read:|Atomicity:",
                new Mutation(
                    "io.towline.broker.produce.MarkerHandler",
                    "arrival == null || marker.endsEarlierEpoch()",
                    "true")));
    PlantedBug.assertCaught(bugs, DelaySearch.class, directory);
  }

  @Test
  void catchesAPlantedFencingBug(@TempDir Path directory) throws Exception {
    var bug =
        new PlantedBug(
            "give a new producer the epoch of the old one",
            "Fencing:",
            new Mutation(
                TransactionShard.class,
                "isRepeated && id.producer.epoch() < Short.MAX_VALUE",
                "true"));
    PlantedBug.assertCaught(List.of(bug), FencingSearch.class, directory);
  }

  @Test
  void catchesEveryPlantedCoordinatorBug(@TempDir Path directory) throws Exception {
    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "abort a prepared commit after a failover",
                "Atomicity:",
                new Mutation(
                    TransactionShard.class,
                    "id.restoreValue(value);",
                    "id.restoreValue(value); if (id.state.isPrepared()) { id.state = TransactionState.PREPARE_ABORT; }")),
            new PlantedBug(
                "commit a transaction that timed out",
                "Aborted read:",
                new Mutation(
                    TransactionShard.class,
                    "abortAndFence(id, getFeatureLevel() >= EPOCH_BUMP_VERSION ? id.producer : null);",
                    "prepareOutcome(id, true, (short) 0, id.producer.incrementEpoch());")),
            new PlantedBug(
                "load pending offsets as committed",
                "Aborted read:|Atomicity:",
                new Mutation(
                    LatestRecords.class, "else if (batch.isTransactional())", "else if (false)")),
            new PlantedBug(
                "skip the missing markers after a failover",
                "no transaction hangs|Atomicity:|Aborted read:",
                new Mutation(
                    TransactionShard.class,
                    "id.restoreValue(value);",
                    "id.restoreValue(value); if (id.state.isPrepared()) { id.partitions.clear(); }")),
            new PlantedBug(
                "never time out",
                "no transaction hangs",
                new Mutation(
                    TransactionShard.class,
                    "getRemainingMs(getTransactionAgeMs(id), id.timeoutMs)",
                    "Integer.MAX_VALUE")));
    PlantedBug.assertCaught(bugs, SeedSearch.class, directory);
  }

  @Test
  void catchesEveryPlantedPartitionBug(@TempDir Path directory) throws Exception {
    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "serve open transactions",
                "Aborted read:|Atomicity:",
                new Mutation(
                    "io.towline.broker.partition.ReadBounds",
                    "maxOffset <= lastStableOffset",
                    "true")),
            new PlantedBug(
                "keep a transaction closed after the truncation of its marker",
                "Aborted read:|Atomicity:",
                new Mutation(
                    "io.towline.broker.producer.PartitionTransactions",
                    "List<Open> remaining = listOpenAt(endOffset);",
                    "ending.removeIf(entry -> entry.markerOffset >= endOffset); List<Open> remaining = listOpenAt(endOffset);")),
            new PlantedBug(
                "ignore a failed verification",
                "no transaction hangs|Aborted read:|Atomicity:",
                new Mutation(
                    "io.towline.broker.produce.TransactionalAppends",
                    "if (verificationError != ErrorCode.NONE)",
                    "if (false)")));
    PlantedBug.assertCaught(bugs, SeedSearch.class, directory);
  }
}
