package io.towline.simulator.mutation;

import io.towline.controller.cluster.BrokerHeartbeatHandler;
import io.towline.controller.cluster.BrokerSessions;
import io.towline.controller.cluster.ControlledShutdowns;
import io.towline.simulator.cluster.RecreationScenario;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of re-creations can fail: random seeds catch each hint that counts as a proof. */
class PlantedProofBugTest {
  /** Returns the first failure among the seeds, or an empty string. */
  public static final class SeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return PlantedBug.findFailure("recreation", new RecreationScenario(), 300);
    }
  }

  @Test
  void catchesEveryPlantedBug(@TempDir Path directory) throws Exception {
    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "take a refusal for an exit",
                "Name reuse: broker",
                new Mutation(BrokerSessions.class, "|= isProven", "= true")),
            new PlantedBug(
                "take any release for a stop",
                "Name reuse: broker",
                new Mutation(
                    BrokerHeartbeatHandler.class,
                    "session.releaseLease();",
                    "session.releaseLease(); session.hasStopped = true;")),
            new PlantedBug(
                "release a leader that lacks its resignation",
                "Name reuse: broker",
                new Mutation(
                    ControlledShutdowns.class,
                    "session.appliedOffset < session.shutdownOffset",
                    "false")),
            new PlantedBug(
                "unfence a broker that lacks a deletion",
                "Name reuse: unfenced",
                new Mutation(BrokerSessions.class, "return minUnfencingOffset;", "return -1;")),
            new PlantedBug(
                "resend after a refusal alone",
                "At most once",
                new Mutation(
                    "io.towline.broker.forward.OutcomeCheck",
                    "(hasCopyEnded || isClosedByTarget)",
                    "true")));
    PlantedBug.assertCaught(bugs, SeedSearch.class, directory);
  }
}
