package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Leadership;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A dynamic quorum that has shrunk to one voter, whose former peer still runs. */
class SoleVoterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"STOCK_4_4", "STOCK_3_9"})
  void rebootedSoleVoterLeadsBesideAStockObserver(Distribution observer) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addControllers(1, observer)
            .enableDynamicQuorum()
            .addFormatArguments("--release-version", "3.9")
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
      for (Runnable stop : List.<Runnable>of(voter::terminate, voter::kill, voter::kill)) {
        stop.run();
        voter.deleteMemoryWitnesses();
        voter.start();

        cluster.waitUntilCaughtUp();
      }
      assertThat(cluster.findLeader()).isEqualTo(voter);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }
}
