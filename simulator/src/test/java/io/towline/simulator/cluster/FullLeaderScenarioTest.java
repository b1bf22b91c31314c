package io.towline.simulator.cluster;

import static io.towline.simulator.cluster.ControlledShutdownTest.produceWithAcksOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullLeaderScenarioTest {
  @Test
  void replacesAFullLeaderOnceItsIsrHasItsBacklog() throws IOException {
    try (var failures = new UncaughtFailures()) {
      var scheduler = new Scheduler(1);
      var cluster =
          new SimulatedCluster(
              scheduler,
              failures,
              ClusterSpec.create(1).withObservers(Collections.nCopies(3, Implementation.TOWLINE)),
              MetadataVersion.LATEST,
              Map.of("min.insync.replicas", "2", StorageSettings.SYNC_THREADS.name(), "1"));
      ClusterScenario.startCluster(cluster);
      scheduler.runFor(2_000);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      int leaderId = cluster.getPartition(tracker).leader();
      SimulatedNetwork network = cluster.getQuorum().getNetwork();
      SimulatedNetwork.BlockRule rule =
          network.block(message ->
              message.body() instanceof FetchRequest && message.destinationId() == leaderId);
      produceWithAcksOne(cluster, tracker, leaderId);
      produceWithAcksOne(cluster, tracker, leaderId);

      MemoryDisk disk = cluster.getQuorum().getNode(leaderId).getMachine().getDisk();
      long usedBytes = Long.MAX_VALUE - disk.getUsableBytes(Path.of("/"));
      disk.setCapacityBytes(usedBytes + usedBytes / 12);
      cluster.findReplica(leaderId, tracker.getId()).getStore().checkSpace();
      scheduler.runFor(2_000);
      assertThat(cluster.getPartition(tracker).leader()).isEqualTo(leaderId);
      network.unblock(rule);

      assertThat(cluster.runUntil(() -> cluster.getPartition(tracker).leader() != leaderId, 10_000))
          .isTrue();
      scheduler.runFor(500);
      int successorId = cluster.getPartition(tracker).leader();
      produceWithAcksOne(cluster, tracker, successorId);
      assertThat(cluster.findReplica(successorId, tracker.getId()).getLog().getEndOffset())
          .isEqualTo(3);
    }
  }
}
