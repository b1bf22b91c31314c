package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.systemtests.differential.MetadataFiles;
import io.towline.testkit.AdminWorkload;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.fault.FaultShim;
import io.towline.testkit.fault.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@NeedsCompiler
class StalledDiskTest {
  /** Longer than a broker's lease. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(10);

  @Test
  void stalledLeaderStopsNoCommitAndFencesNoBroker(@TempDir Path directory) throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE);
    try (Cluster cluster = builder.format();
        var _ = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic("led", 1, (short) 1));
      Node stalled = cluster.findLeader();

      try (var changes = AdminWorkload.start(cluster, Security.NODE_USER)) {
        Files.createFile(FaultShim.getStallFile(stalled));
        Waits.sleep(STALL_DURATION);
        changes.waitForProgress(4);
        assertThat(cluster.findLeader()).isNotEqualTo(stalled);
        Files.delete(FaultShim.getStallFile(stalled));
        cluster.waitUntilCaughtUp();
        changes.stopAndVerify();
      }

      // Fencing the only broker would have raised the epoch of every partition.
      assertThat(MetadataFiles.replayLog(cluster.findLeader(), Long.MAX_VALUE))
          .filteredOn(record -> record.startsWith("PartitionRecord"))
          .isNotEmpty()
          .allMatch(record -> record.contains("partitionEpoch=0,"));
    }
  }
}
