package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.StorageSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedClockTest {
  private static final long CLOCK_ERROR_MS = TimeUnit.DAYS.toMillis(8);

  @ParameterizedTest
  @CsvSource({"false, false, 0", "true, false, 1", "false, true, 0", "true, true, 0"})
  void expiresRecordsOnlyIfAnotherHostAgreesAndTheClockHasNotStepped(
      boolean shiftsAllClocks, boolean isStep, long expectedStartOffset) {
    try (var failures = new UncaughtFailures()) {
      var scheduler = new Scheduler(1);
      ClusterSpec spec =
          ClusterSpec.create(1).withObservers(Collections.nCopies(3, Implementation.TOWLINE));
      var cluster =
          new SimulatedCluster(
              scheduler,
              failures,
              spec,
              MetadataVersion.LATEST,
              Map.of(StorageSettings.SYNC_THREADS.name(), "1"));
      List<QuorumNode> nodes = cluster.getQuorum().getNodes();
      if (!isStep) {
        nodes.forEach(node -> node.getMachine().shiftWallClock(CLOCK_ERROR_MS));
      }
      ClusterScenario.startCluster(cluster);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      scheduler.runFor(2_000);
      int leaderId = cluster.getPartition(tracker).leader();
      ControlledShutdownTest.produceWithAcksOne(cluster, tracker, leaderId);

      for (QuorumNode node : nodes) {
        boolean isFast = shiftsAllClocks || node.isController() || node.getId() == leaderId;
        if (isFast == isStep) {
          node.getMachine().shiftWallClock(isFast ? CLOCK_ERROR_MS : -CLOCK_ERROR_MS);
        }
      }
      scheduler.runFor(70_000);
      cluster.findBroker(leaderId).applyRetention();
      scheduler.runFor(5_000);

      assertThat(cluster.findReplica(leaderId, tracker.getId()).getLog().getStartOffset())
          .isEqualTo(expectedStartOffset);
    }
  }
}
