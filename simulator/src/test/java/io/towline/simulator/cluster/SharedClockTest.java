package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.storage.StorageSettings;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedClockTest {
  private static final long CLOCK_ERROR_MS = TimeUnit.DAYS.toMillis(8);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresRecordsOnlyIfAnotherHostAgreesWithTheLeaderAndTheController(boolean shiftsAllClocks) {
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
      ClusterScenario.startCluster(cluster);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      scheduler.runFor(2_000);
      int leaderId = cluster.getPartition(tracker).leader();
      ControlledShutdownTest.produceWithAcksOne(cluster, tracker, leaderId);

      cluster.getQuorum().getNodes().stream()
          .filter(node -> shiftsAllClocks || node.isController() || node.getId() == leaderId)
          .forEach(node -> node.getMachine().shiftWallClock(CLOCK_ERROR_MS));
      scheduler.runFor(70_000);
      cluster.findBroker(leaderId).applyRetention();
      scheduler.runFor(5_000);

      assertThat(cluster.findReplica(leaderId, tracker.getId()).getLog().getStartOffset())
          .isEqualTo(shiftsAllClocks ? 1 : 0);
    }
  }
}
