package io.towline.simulator.mutation;

import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.partition.ReplicaFetches;
import io.towline.broker.partition.leader.LeaderRole;
import io.towline.broker.produce.ProduceHandler;
import io.towline.controller.cluster.BrokerRegistrationHandler;
import io.towline.controller.election.PartitionTransition;
import io.towline.controller.engine.ControllerEngine;
import io.towline.simulator.Scenario;
import io.towline.simulator.cluster.ClusterScenario;
import io.towline.storage.recovery.StoreRecovery;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The whole-cluster checks can fail: random seeds catch each of these controller and broker bugs.
 */
class PlantedClusterBugTest {
  private static final int MAX_SEED_COUNT = 5_000;

  /** Returns the first failure other than a stall among the seeds, or an empty string. */
  public static final class SeedSearch implements Supplier<String> {
    @Override
    public String get() {
      Scenario scenario =
          (scheduler, isTracing) -> {
            try {
              new ClusterScenario().run(scheduler, isTracing);
            } catch (IllegalStateException e) {
              // A bug may first stall a partition, which does not show that its check can fail.
              if (!String.valueOf(e.getMessage()).startsWith("Progress:")) {
                throw e;
              }
            }
          };
      return PlantedBug.findFailure("cluster", scenario, MAX_SEED_COUNT);
    }
  }

  @Test
  void catchesEveryPlantedBug(@TempDir Path directory) throws Exception {

    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "answer without confirming leadership",
                "Wrong answer",
                new Mutation(ControllerEngine.class, "changes.needsConfirmation()", "false")),
            new PlantedBug(
                "answer before the commit",
                "Wrong answer",
                new Mutation(
                    ControllerEngine.class,
                    "active.addWaiter(new WritePipeline.Waiter(operation, null));",
                    "operation.complete(0);")),
            new PlantedBug(
                "resend a change that may have been applied",
                "At most once",
                new Mutation(
                    "io.towline.broker.forward.OutcomeCheck",
                    "anyMatch(writeSet::intersects)",
                    "anyMatch(_ -> false)")),
            new PlantedBug(
                "resend before a later epoch has committed",
                "At most once",
                new Mutation(
                    "io.towline.broker.forward.OutcomeCheck",
                    "return isLogComplete ?",
                    "return true ?")),
            new PlantedBug(
                "answer NOT_CONTROLLER to an appended change",
                "At most once",
                new Mutation(
                    "io.towline.controller.engine.DeposedWrites",
                    "< pipeline.getAppendedBatchCount()",
                    "< 0")),
            new PlantedBug(
                "trust a broker that lost its disk",
                "Records:",
                new Mutation(
                    BrokerRegistrationHandler.class, "if (isCleanRestart) {", "if (true) {")),
            new PlantedBug(
                "keep every former ISR member eligible",
                "Records:",
                new Mutation(
                    Class.forName("io.towline.controller.election.PartitionDraft"),
                    "&& isr.length < getMinIsr(replicas, adding);",
                    ";"),
                new Mutation(
                    Class.forName("io.towline.controller.election.Eligibility"),
                    "next.getMinIsr(current.replicas(), current.addingReplicas())",
                    "Integer.MAX_VALUE")),
            new PlantedBug(
                "elect after the first answer of a log comparison",
                "Records:",
                new Mutation(
                    Class.forName("io.towline.controller.comparison.PartitionComparison"),
                    "completeCount >= MIN_COMPLETE_REPLICA_COUNT",
                    "completeCount >= 1")),
            new PlantedBug(
                "trust a volume after a reboot",
                "Records:",
                new Mutation(StoreRecovery.class, "witness.isTrusted()", "true")),
            new PlantedBug(
                "elect outside the ISR",
                "Records:",
                new Mutation(
                    Class.forName("io.towline.controller.election.LeaderChoice"),
                    "election == Election.UNCLEAN",
                    "true")),
            new PlantedBug(
                "complete a reassignment at once",
                "Records:|inconsistent",
                new Mutation(
                    PartitionTransition.class,
                    "if (isComplete && !awaitsLeader) {",
                    "if (true) {")),
            new PlantedBug(
                "commit below the minimum ISR",
                "Records:",
                new Mutation(LeaderRole.class, "!isBelowMinIsr() &&", ""),
                new Mutation(
                    LeaderRole.class, "request.waitsForReplicas() && isBelowMinIsr()", "false")),
            new PlantedBug(
                "list offsets without confirming leadership",
                "outdated answer gave end offset",
                new Mutation(
                    OffsetLookups.class,
                    "confirmed.requireLeader(replica, leader.leaderEpoch());",
                    "")),
            new PlantedBug(
                "refuse a sequence without confirming leadership",
                "outdated answer refused value",
                new Mutation(
                    ProduceHandler.class, "confirmed.contains(replica, leaderEpoch)", "true")),
            new PlantedBug(
                "fetch before the follower's fsync",
                "Records:",
                new Mutation(
                    ReplicaFetches.class,
                    "current.getDurableEndOffset() < current.getEndOffset()",
                    "false")),
            new PlantedBug(
                "acknowledge without the followers",
                "Records:",
                new Mutation(
                    LeaderRole.class,
                    "leadership.getReplicatedOffset(getLog().getDurableEndOffset())",
                    "getLog().getDurableEndOffset()")));
    PlantedBug.assertCaught(bugs, SeedSearch.class, directory);
  }
}
