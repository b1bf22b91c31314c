package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** journal/bugs/quorum/Q-061-sole-voter-restored-without-recovery.md */
class OutdatedLeaderEpochTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker broker = cluster.getBroker(1);

  OutdatedLeaderEpochTest() throws IOException {}

  @Test
  void leadsInNoEpochBelowThatOfItsLog() throws IOException {
    cluster.electLeader(1, 1, 2, 3);
    cluster.electLeader(1, 1, 2, 3);
    cluster.writeAndCommit("kept");
    broker.shutDown();
    restoreFirstEpoch();
    cluster.start(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    broker.getReplica(0).getStore().applyRetention(Long.MAX_VALUE);
    cluster.runFor(5 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(broker.readLog()).containsExactly("kept");
    assertThat(cluster.awaitError(broker.produce(-1, Batches.createBatch("refused"))))
        .isEqualTo(ErrorCode.NOT_LEADER_OR_FOLLOWER);

    cluster.electLeader(1, 1);
    cluster.electLeader(1, 1);
    cluster.electLeader(1, 1);
    assertThat(cluster.writeAndCommit("next")).isOne();
  }

  @Test
  void compactsNothingInAnEpochBelowThatOfItsLog() throws IOException {
    cluster.electLeader(1, 1, 2, 3);
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v"));
    }
    broker.shutDown();
    cluster.setTopicConfig("cleanup.policy", "compact");
    restoreFirstEpoch();
    cluster.start(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);

    broker.compactLog(Duration.ofDays(2));

    assertThat(broker.readLog()).containsExactly("v", "v", "v");
  }

  private void restoreFirstEpoch() {
    cluster.applyRecord(
        new PartitionRecordBuilder()
            .setTopicId(cluster.getTopicId())
            .setPartitionId(0)
            .setReplicas(new int[] {1})
            .setIsr(new int[] {1})
            .setLeader(1)
            .setLeaderEpoch(0)
            .setPartitionEpoch(cluster.getPartition().partitionEpoch() + 1)
            .setDirectories(Collections.singletonList(broker.getDirectoryId(0)))
            .build());
  }
}
