package io.towline.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.raft.core.election.Campaign;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.simulator.quorum.ScriptedQuorum;
import io.towline.simulator.quorum.Workload;
import io.towline.testkit.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter that returns from a pause of 8 s forces no election, and the test can see one. */
class StalledVoterTest {
  private static final int PAUSE_MS = 8000;
  private static final int PAUSE_COUNT = 20;

  /** Makes timers count the time of a pause, so that they expire on waking. */
  private static final Mutation NO_PAUSE_AWARENESS =
      new Mutation(ReplicaClock.class, "(lateMs > PAUSE_THRESHOLD_MS ? lateMs : 0)", "0");

  private static final Mutation NO_PRE_VOTE =
      new Mutation(
          Campaign.class, "replica.becomeProspective();", "replica.becomeCandidate(\"timeout\");");

  /** Pauses followers of five voters under load, and returns by how much the epoch rose. */
  public static final class FollowerPauses implements Supplier<Integer> {
    @Override
    public Integer get() {
      var quorum = new ScriptedQuorum(ClusterSpec.create(5));
      Workload.start(quorum.cluster, 20, 0);
      int firstEpoch = quorum.getEpoch();
      for (int count = 0; count < PAUSE_COUNT; count++) {
        quorum.pause(quorum.getFollowers().get(count % 4), PAUSE_MS);
        quorum.runFor(3000);
        quorum.commitRecord();
      }
      return quorum.getEpoch() - firstEpoch;
    }
  }

  @Test
  void pausedFollowersCauseNoElection() {
    assertThat(new FollowerPauses().get()).isZero();
  }

  @Test
  void preVoteAlonePreventsElections(@TempDir Path directory) throws Exception {
    assertThat(
            MutantLoader.runMutated(directory, List.of(NO_PAUSE_AWARENESS), FollowerPauses.class))
        .isZero();
  }

  @Test
  void samePausesCauseElectionsWithoutPreVote(@TempDir Path directory) throws Exception {
    int epochCount =
        MutantLoader.runMutated(
            directory, List.of(NO_PAUSE_AWARENESS, NO_PRE_VOTE), FollowerPauses.class);

    System.out.println("Epoch changes without pre-vote: " + epochCount);
    assertThat(epochCount).isPositive();
  }

  @Test
  void pausedLeaderCausesExactlyOneElectionAndCommitsNothingStale() {
    for (int seed = 0; seed < PAUSE_COUNT; seed++) {
      var quorum = new ScriptedQuorum(ClusterSpec.create(5), seed);
      Workload.start(quorum.cluster, 20, 0);
      quorum.runFor(500);
      QuorumNode leader = quorum.getLeader();
      int epoch = quorum.getEpoch();
      leader.getHost().getProcess().pause();
      quorum.runFor(PAUSE_MS);
      long staleOffset = leader.getView().log().endOffset();

      quorum.appendRecord(leader);
      leader.getHost().getProcess().resume();
      quorum.runFor(3000);
      quorum.commitRecord();

      assertThat(quorum.getEpoch()).isEqualTo(epoch + 1);
      assertThat(leader.getView().log().findEpochEnd(epoch).endOffset())
          .isLessThanOrEqualTo(staleOffset);
    }
  }
}
