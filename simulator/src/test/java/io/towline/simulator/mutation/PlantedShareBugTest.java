package io.towline.simulator.mutation;

import io.towline.simulator.cluster.ClusterScenario;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of share groups can fail: random seeds catch each of these bugs. */
class PlantedShareBugTest {
  /** Returns the first failure among the seeds, or an empty string. */
  public static final class SeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return PlantedBug.findFailure("share-groups", ClusterScenario.createWithShareGroup(), 1_000);
    }
  }

  @Test
  void catchesEveryPlantedBug(@TempDir Path directory) throws Exception {
    List<PlantedBug> bugs =
        List.of(
            new PlantedBug(
                "confirm an acknowledgement before it is stored",
                "Redelivery:|Two holders:",
                new Mutation(
                    "io.towline.broker.share.SharePartition",
                    "commits.add(new Commit(sequence, callback));",
                    "context.scheduler.execute(() -> callback.accept(ErrorCode.NONE));")),
            new PlantedBug(
                "archive a released record",
                "Skipped record:",
                new Mutation(
                    "io.towline.broker.share.InFlightRecords",
                    "recordChange(range, StateBatch.AVAILABLE);",
                    "recordChange(range, StateBatch.ARCHIVED);")));
    PlantedBug.assertCaught(bugs, SeedSearch.class, directory);
  }
}
