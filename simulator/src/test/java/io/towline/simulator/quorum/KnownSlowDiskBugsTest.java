package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.raft.core.io.QuorumReplica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownSlowDiskBugsTest {
  private static final int SEED_COUNT = 10;
  private static final int TIMEOUT_MS = 30_000;

  // journal/bugs/quorum/Q-042-slow-disks-after-handover.md
  @Test
  void commitsAfterAHandoverWithSyncsOf2Seconds() {
    List<Integer> stalledSeeds = listStalledSeeds(2000);

    assertThatThrownBy(() -> assertThat(stalledSeeds).isEmpty()).isInstanceOf(AssertionError.class);
  }

  static List<Integer> listStalledSeeds(int syncMs) {
    return IntStream.range(0, SEED_COUNT)
        .filter(seed -> !commitsAfterHandover(seed, syncMs))
        .boxed()
        .toList();
  }

  private static boolean commitsAfterHandover(int seed, int syncMs) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3), seed);
    quorum.waitForConvergence();
    // The election state takes two syncs.
    quorum.cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyUs(2000L * syncMs));
    long commitOffset = quorum.getCommitOffset();

    quorum.getLeader().getHost().submit(QuorumReplica::beginShutdown);
    quorum.runFor(TIMEOUT_MS);

    return quorum.getCommitOffset() > commitOffset;
  }
}
