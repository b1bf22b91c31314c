package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Broker 1 restarts without its second directory, which holds its replica. */
class RemovedDirectoryTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker broker = cluster.getBroker(1);

  RemovedDirectoryTest() throws IOException {}

  @Test
  void registersAsUncleanOnce() throws IOException {
    stopAndRemoveDirectory(1, 2, 3);
    broker.start(10);
    assertThat(broker.getDirectories().getPreviousBrokerEpoch()).isEqualTo(-1);
    broker.shutDown();
    broker.start(11);
    assertThat(broker.getDirectories().getPreviousBrokerEpoch()).isEqualTo(10);
  }

  @Test
  void keepsTheEmptyReplicaOfflineWhileItIsTheLastIsrMember() throws IOException {
    stopAndRemoveDirectory(1, 2, 3);
    cluster.start(1);
    assertAssignedDirectory(1);
    cluster.electLeader(2, 2);
    assertAssignedDirectory(0);
  }

  @Test
  void bringsASingleReplicaBackWhileItIsInTheElr() throws IOException {
    stopAndRemoveDirectory(1);
    cluster.applyRecord(
        cluster.buildChange().setIsr(new int[0]).setEligibleLeaderReplicas(new int[] {1}).build());
    cluster.start(1);
    assertAssignedDirectory(0);
  }

  @Test
  void bringsAnEligibleReplicaBackOnceItHasCopiedTheLog() throws IOException {
    stopAndRemoveDirectory(1, 2, 3);
    cluster.applyRecord(
        cluster
            .buildChange()
            .setLeader(2)
            .setIsr(new int[] {2})
            .setEligibleLeaderReplicas(new int[] {1})
            .build());
    cluster.start(1);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(cluster.getPartition().isr()).contains(1);
    assertAssignedDirectory(0);
  }

  private void stopAndRemoveDirectory(int... replicas) throws IOException {
    cluster.createTopic(1, replicas);
    broker.startMove(1);
    cluster.writeAndCommit("a");
    assertAssignedDirectory(1);
    broker.shutDown();
    cluster.electLeader(-1, 1);
    broker.paths = broker.paths.subList(0, 1);
  }

  private void assertAssignedDirectory(int directoryIndex) {
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().getDirectory(1))
        .isEqualTo(broker.getDirectoryId(directoryIndex));
  }
}
