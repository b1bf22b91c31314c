package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Leadership;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownSoleVoterBugsTest {
  @TempDir Path directory;

  // journal/bug-Q-28-sole-voter-after-upgrade.md
  @Test
  void rebootedSoleVoterLeadsBesideAStockObserver() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addControllers(1, Distribution.STOCK_4_4)
            .enableDynamicQuorum()
            .start()) {
      Node voter = cluster.getNode(1);
      Leadership.moveTo(cluster, voter::equals);
      Waits.retryUntilSuccess(
          "the removal of voter 2",
          () -> {
            for (QuorumInfo.ReplicaState state : cluster.describeQuorum().voters()) {
              if (state.replicaId() == 2) {
                cluster.getAdmin().removeRaftVoter(2, state.replicaDirectoryId()).all().get();
              }
            }
            return true;
          });
      voter.terminate();
      voter.deleteMemoryWitnesses();
      voter.start();
      Waits.retryUntilSuccess("the node serves HTTP", () -> voter.fetchHttp("/live"));
      Thread.sleep(8_000);
      cluster.requireNoCrash();
      String metrics = voter.fetchHttp("/metrics").body();

      assertThatThrownBy(() -> assertThat(metrics).contains("towline_quorum_leader_id 1.0"))
          .isInstanceOf(AssertionError.class);
    }
  }
}
