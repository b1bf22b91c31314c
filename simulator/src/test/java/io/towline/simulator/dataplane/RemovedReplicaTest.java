package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No memory owner counts a removed replica, so nothing may keep it or its log reachable. */
class RemovedReplicaTest {
  private static final int RELEASE_TIMEOUT_MS = 5_000;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(2);
  private final List<WeakReference<Object>> references = new ArrayList<>();

  RemovedReplicaTest() throws IOException {
    cluster.writeAndCommit("a");
    cluster.fetchAsConsumer(1, 0);
  }

  @Test
  void releasesTheReplicasOfADeletedTopic() throws IOException {
    List.of(1, 2, 3).forEach(this::addReferences);

    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));

    assertUnreachable();
  }

  @Test
  void releasesAFollowerThatIsReassigned() throws IOException {
    addReferences(3);

    reassignPartition(1, 2);

    assertUnreachable();
  }

  @Test
  void releasesALeaderThatIsReassigned() throws IOException {
    addReferences(1);

    reassignPartition(2, 3);

    assertUnreachable();
  }

  private void reassignPartition(int... replicas) {
    cluster.applyRecord(
        cluster
            .buildChange()
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(replicas[0])
            .setDirectories(Collections.nCopies(replicas.length, DirectoryIds.UNASSIGNED))
            .build());
  }

  private void addReferences(int brokerId) {
    PartitionReplica replica = cluster.getBroker(brokerId).getReplica(0);
    references.add(new WeakReference<>(replica));
    references.add(new WeakReference<>(replica.getLog()));
  }

  private void assertUnreachable() throws IOException {
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      for (DataDirectory directory : cluster.getBroker(brokerId).getDirectories().getOnline()) {
        requireNonNull(directory.store()).removeDeletedFiles();
      }
    }
    cluster.runFor(RELEASE_TIMEOUT_MS);
    System.gc();
    assertThat(references).allMatch(reference -> reference.refersTo(null), "is collected");
  }
}
