package io.towline.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.search.RecoverySearch;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short exhaustive search, and proof that it can fail. {@code scripts/simulate} runs longer. */
class RecoverySearchTest {
  private static final RecoverySearch.Bound BOUND = new RecoverySearch.Bound(2, 0);
  private static final String PACKAGE = "io.towline.raft.core.recovery.";

  private static final List<PlantedBug> BUGS =
      List.of(
          new PlantedBug(
              "trust a restored volume",
              "Log floor",
              new Mutation(
                  WitnessCheck.class,
                  "return \"the directory has no valid witness\";",
                  "return stored.log().endOffset() == 0 ? \"empty\" : null;")),
          new PlantedBug(
              "ignore the log end of the witness",
              "Log floor",
              new Mutation(WitnessCheck.class, "witness.logEnd().compareTo(logEnd) > 0", "false")),
          new PlantedBug(
              "acknowledge during the survey",
              "Epoch floor",
              new Mutation(
                  RecoveryPhase.class,
                  "this == CATCHING_UP || this == CURRENT",
                  "this != VERIFYING")),
          new PlantedBug(
              "take a bare majority for all voters",
              "Log floor|Epoch floor",
              new Mutation(
                  PACKAGE + "QuorumIntersection",
                  "listIdsBelow(answers, VoterReport.NO_HISTORY, voterSet).isEmpty()",
                  "listIdsBelow(answers, VoterReport.NO_HISTORY, voterSet).size() <= 1")),
          new PlantedBug(
              "catch up to the high watermark only",
              "Log floor",
              new Mutation(
                  PACKAGE + "LeaderCatchUp",
                  "new LogPosition(description.findLeaderEndOffset(), description.epoch())",
                  "new LogPosition(description.partition().highWatermark(), description.epoch())")),
          new PlantedBug(
              "recover below the log floor",
              "Log floor",
              new Mutation(
                  PACKAGE + "LogBoundQuery",
                  "&& context.log().getEnd().compareTo(floor) >= 0",
                  "")));

  public static final class Search implements Supplier<String> {
    @Override
    public String get() {
      try {
        RecoverySearch.run(BOUND);
        return "";
      } catch (SafetyViolation e) {
        return e.getMessage().replaceAll("\\s+", " ");
      }
    }
  }

  @Test
  void findsNoViolation() {
    assertThat(RecoverySearch.run(BOUND).quorumStateCount()).isGreaterThan(50_000);
    assertThat(RecoverySearch.run(new RecoverySearch.Bound(1, 1)).quorumStateCount())
        .isGreaterThan(2000);
  }

  @Test
  void catchesEveryPlantedBug(@TempDir Path directory) throws Exception {
    PlantedBug.assertCaught(BUGS, Search.class, directory);
  }
}
