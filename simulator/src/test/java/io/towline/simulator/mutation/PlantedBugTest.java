package io.towline.simulator.mutation;

import io.towline.raft.core.RaftCore;
import io.towline.raft.core.election.Leadership;
import io.towline.raft.core.election.VoteHandler;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.fetch.Fetcher;
import io.towline.raft.core.fetch.RelayPolicy;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.recovery.Recovery;
import io.towline.raft.core.state.Leader;
import io.towline.simulator.DiskLossScenario;
import io.towline.simulator.QuorumScenario;
import io.towline.simulator.Scenario;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.quorum.ForgottenAcknowledgementTest;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks can fail: random seeds catch each of these bugs in a copy of the production code. */
class PlantedBugTest {
  private static final int MAX_SEED_COUNT = 30_000;

  private static final List<PlantedBug> BUGS =
      List.of(
          new PlantedBug(
              "acknowledge before fsync",
              "Durable: .* voters have synced",
              new Mutation(Fetcher.class, "return !log.hasPendingWrite();", "return true;")),
          new PlantedBug(
              "count the leader before its fsync",
              "Durable: .* voters have synced",
              new Mutation(
                  Leadership.class,
                  "updateHighWatermark(log.getDurableOffset(),",
                  "updateHighWatermark(log.getEnd().endOffset(),")),
          new PlantedBug(
              "commit an old epoch",
              "Durable: .* committed",
              new Mutation(Leader.class, "majorityOffset > epochStartOffset &&", "")),
          new PlantedBug(
              "count a removed leader",
              "Durable: .* voters have synced",
              new Mutation(
                  Leader.class, "new long[voterSet.size()]", "new long[otherVoters.size() + 1]")),
          new PlantedBug(
              "vote twice",
              "One leader",
              new Mutation(
                  VoteHandler.class,
                  "return election.votedKey().matches(candidate);",
                  "return logComparison >= 0;")),
          new PlantedBug(
              "send before the vote is durable",
              "One leader",
              new Mutation(
                  "io.towline.raft.core.state.ElectionWriter",
                  ".outbox().persist(task)",
                  ".disk().submit(task)")),
          new PlantedBug(
              "vote for a shorter log",
              "Durable: .* lacks the committed",
              new Mutation(
                  VoteHandler.class, "candidateEnd.compareTo(context.log().getEnd())", "0")),
          new PlantedBug(
              "skip truncation",
              "Durable|Prefix",
              new Mutation(
                  FetchPolicy.class,
                  "epochEnd.epoch() != position.epoch() || epochEnd.endOffset() < position.endOffset()",
                  "position.endOffset() > log.endOffset()")),
          new PlantedBug(
              "serve observers past the high watermark",
              "Prefix: .* past the commit point",
              new Mutation(
                  FetchPolicy.class,
                  "? view.log().endOffset() : view.highWatermark()",
                  "? view.log().endOffset() : view.log().endOffset()")),
          new PlantedBug(
              "deliver uncommitted records",
              "Prefix: .* past the commit point",
              new Mutation(
                  Fetcher.class,
                  "Math.min(leaderHighWatermark, log.getEnd().endOffset())",
                  "log.getEnd().endOffset()")),
          new PlantedBug(
              "vote on an empty disk",
              "Durable|One leader|Cannot truncate",
              new Mutation(Recovery.class, "WitnessCheck.findRecoveryReason(stored)", "null")),
          new PlantedBug(
              "drop one append and accept the next",
              "Durable: append",
              new Mutation(
                  Leadership.class,
                  "&& leader.getHandover() == null",
                  "&& (leader.getHandover() == null || !log.hasPendingWrite())")),
          new PlantedBug(
              "lead before replaying the log",
              "Prefix: .* told to lead",
              new Mutation(
                  RaftCore.class,
                  "delivery.getDeliveredOffset() > leader.getEpochStartOffset()",
                  "true")),
          new PlantedBug(
              "send stock a lower high watermark",
              "Fatal to stock .* high watermark",
              new Mutation(
                  "io.towline.raft.core.state.QuorumViews",
                  "highWatermark = leader.getHighWatermark();",
                  "highWatermark = Math.max(highWatermark, leader.getHighWatermark());")));

  /** The {@code quorum} scenario needs from 10,000 to over a million seeds for each of these. */
  private static final List<PlantedBug> DISK_LOSS_BUGS =
      List.of(
          new PlantedBug(
              "elect with a reformatted majority",
              "Durable: .* lacks the committed",
              new Mutation(
                  "io.towline.raft.core.recovery.QuorumIntersection",
                  "return isLossInMinority(answers, voterSet);",
                  "return true;")),
          new PlantedBug(
              "acknowledge before the witness is synced",
              "Durable: .* lacks the committed",
              new Mutation("io.towline.raft.disk.WitnessFile", "opened.sync();", "")),
          new PlantedBug(
              "trust a restored volume",
              "Durable: .* lacks the committed",
              new Mutation(
                  WitnessCheck.class,
                  "return \"the directory has no valid witness\";",
                  "return stored.log().endOffset() == 0 ? \"empty\" : null;")));

  public static final class SeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return findSafetyViolation("quorum", new QuorumScenario());
    }
  }

  public static final class RelaySeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return findSafetyViolation("quorum-relays", QuorumScenario.createWithRelays());
    }
  }

  public static final class DiskLossSeedSearch implements Supplier<String> {
    @Override
    public String get() {
      return findSafetyViolation("disk-loss", new DiskLossScenario());
    }
  }

  @Test
  void catchesEveryPlantedBug(@TempDir Path directory) throws Exception {
    PlantedBug.assertCaught(BUGS, SeedSearch.class, directory);
  }

  @Test
  void relayScenarioCatchesUncommittedRecordsFromASource(@TempDir Path directory) throws Exception {
    var bug =
        new PlantedBug(
            "serve above the high watermark",
            "Prefix: ",
            new Mutation(
                RelayPolicy.class, "Serve(view.highWatermark())", "Serve(view.log().endOffset())"));
    PlantedBug.assertCaught(List.of(bug), RelaySeedSearch.class, directory);
  }

  @Test
  void diskLossScenarioCatchesRareBugs(@TempDir Path directory) throws Exception {
    PlantedBug.assertCaught(DISK_LOSS_BUGS, DiskLossSeedSearch.class, directory);
  }

  /** The {@code disk-loss} scenario forms this history in about one seed of 10,000. */
  @Test
  void scriptedHistoryCatchesLogEndFromTheEpochFloor(@TempDir Path directory) throws Exception {
    var bug =
        new PlantedBug(
            "trust a log end from the epoch floor",
            "Durable: .* lacks the committed",
            new Mutation(
                "io.towline.raft.core.recovery.LogBoundQuery",
                "if (epoch > epochFloor)",
                "if (true)"));
    PlantedBug.assertCaught(List.of(bug), ForgottenAcknowledgementTest.History.class, directory);
  }

  /** Returns the first safety violation among the seeds, or an empty string. */
  private static String findSafetyViolation(String scenarioName, Scenario scenario) {
    Scenario safetyOnly =
        (scheduler, isTracing) -> {
          try {
            scenario.run(scheduler, isTracing);
          } catch (IllegalStateException e) {
            // A bug may also stall or halt a node, which shows less than a broken promise does.
            if (e instanceof SafetyViolation) {
              throw e;
            }
          }
        };
    return PlantedBug.findFailure(scenarioName, safetyOnly, MAX_SEED_COUNT);
  }
}
