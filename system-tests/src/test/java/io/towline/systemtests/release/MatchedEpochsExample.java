package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.wal.WalEntry;
import io.towline.systemtests.replica.DivergedLogs;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import java.nio.file.Path;

/**
 * Matched epochs in a write-ahead log, of which the last leader's has the mark for a missing first
 * fetch. The logs have diverged, and the controller has not seen the last election.
 */
final class MatchedEpochsExample implements FormatExample {
  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return new BlockedEpochsExample().describeCluster(directory);
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    DivergedLogs.createTopic(cluster);
    Node leader = cluster.getNode(103);
    cluster.waitUntil("broker 103 to lead", () -> DivergedLogs.readMatchedEpoch(leader).isLeader());
    Node controller = cluster.getControllers().getFirst();
    controller.terminate();
    controller.start();
    cluster.waitUntilCaughtUp();
    leader.kill();
    cluster.waitUntil(
        "the partition to be offline", () -> controller.readMetric("offline_partitions") == 1);
    controller.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    assertThat(BlockedEpochsExample.readLastKnownElr(cluster)).doesNotHaveDuplicates();
    assertThat(StoredData.readWalAppends(cluster.getNode(103)))
        .filteredOn(append -> append.version() == WalEntry.MATCHED_EPOCH_VERSION)
        .map(append -> MatchedEpoch.decodeStoredValue(append.batches().slice().getLong()))
        .last()
        .isEqualTo(new MatchedEpoch(2, /* isLeader= */ true, /* lacksFirstFetch= */ true));
  }

  /** Without the epochs, the partition would wait for an unclean election. */
  @Override
  public void assertBehavior(Cluster cluster) {
    cluster.getNodes().forEach(Node::start);
    ExampleRecords.waitForFullIsr(cluster);

    assertThat(ReleasedData.readRecords(cluster, DivergedLogs.TOPIC))
        .hasSize(DivergedLogs.FIRST_TAIL_END)
        .noneMatch(record -> record.endsWith(DivergedLogs.SECOND_TAIL));
  }
}
