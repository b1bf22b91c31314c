package io.towline.simulator.mutation;

import io.towline.simulator.cluster.GroupStateScenario;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of the order of group state can fail: random seeds catch each of these bugs. */
class PlantedGroupStateBugTest {
  private static final String SHARD = "io.towline.coordinator.sharestate.ShareStateShard";

  /** Returns the first failure among the seeds, or an empty string. */
  public static final class SeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return PlantedBug.findFailure("group-states", new GroupStateScenario(), 1_000);
    }
  }

  @Test
  void catchesEveryPlantedBug(@TempDir Path directory) throws Exception {
    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "discard state for a delayed request",
                "Redelivery:|Skipped record:|expected a delivery",
                new Mutation(
                    SHARD,
                    "if (!sender.equals(entry.orderedSender)) {\n      entry.orderedSender = sender;",
                    "if (false) {")),
            new PlantedBug(
                "repeat the epochs of a deleted group",
                "Redelivery:|Skipped record:",
                new Mutation(
                    "io.towline.coordinator.share.ShareGroup",
                    "context.getHost().getLogEndOffset() % INITIAL_EPOCH_MODULUS",
                    "0"),
                new Mutation(SHARD, " || state.leaderEpoch() < 0", "")),
            new PlantedBug(
                "admit a delayed streams heartbeat",
                "(Two owners|Evicted member): STREAMS",
                new Mutation(
                    "io.towline.coordinator.streams.StreamsGroups",
                    "member.heartbeatOrder.recordHeartbeat(context, origin);",
                    "")));
    PlantedBug.assertCaught(bugs, SeedSearch.class, directory);
  }
}
