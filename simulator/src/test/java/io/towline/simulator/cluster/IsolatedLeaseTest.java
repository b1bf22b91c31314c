package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionReplica;
import io.towline.controller.cluster.ClusterSettings;
import io.towline.controller.engine.EngineSettings;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.storage.StorageSettings;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader that is cut off concludes from its lease. */
class IsolatedLeaseTest {
  private static SimulatedCluster startCluster(UncaughtFailures failures, String key, int value) {
    var cluster =
        new SimulatedCluster(
            new Scheduler(1),
            failures,
            ClusterSpec.create(3).withObservers(Collections.nCopies(5, Implementation.TOWLINE)),
            MetadataVersion.LATEST,
            Map.of(key, Integer.toString(value), StorageSettings.SYNC_THREADS.name(), "1"));
    cluster.setFenceSupport(true);
    ClusterScenario.startCluster(cluster);
    cluster.getScheduler().runFor(12_000);
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 10_000})
  void leaseOfADeposedControllerEndsBeforeTheElection(int maxIdleMs) {
    try (var failures = new UncaughtFailures()) {
      SimulatedCluster cluster =
          startCluster(failures, EngineSettings.MAX_IDLE_INTERVAL_MS.name(), maxIdleMs);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      int leaderId = cluster.getPartition(tracker).leader();
      SimulatedBroker leader = requireNonNull(cluster.findBroker(leaderId));
      assertThat(leader.hasLease()).isTrue();

      int controllerId = requireNonNull(cluster.getQuorum().findLeader()).getId();
      cluster.getQuorum().getNetwork().partition(Set.of(controllerId, leaderId));

      assertThat(cluster.runUntil(() -> cluster.getPartition(tracker).leader() != leaderId, 20_000))
          .isTrue();
      assertThat(leader.hasLease()).isFalse();
    }
  }

  @Test
  void exemptLeaderRefusesNoClientDuringALongSession() {
    try (var failures = new UncaughtFailures()) {
      SimulatedCluster cluster =
          startCluster(failures, ClusterSettings.SESSION_TIMEOUT_MS.name(), 30_000);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      int leaderId = cluster.getPartition(tracker).leader();
      PartitionReplica replica = requireNonNull(cluster.findReplica(leaderId, tracker.getId()));
      ControlledShutdownTest.produceWithAcksOne(cluster, tracker, leaderId);
      PlannedOperationsTest.sendKafkajsRequest(cluster, cluster.getQuorum().getNode(leaderId));
      cluster.getScheduler().runFor(1_000);

      cluster.getQuorum().getNetwork().partition(Set.of(leaderId));

      assertThat(cluster.runUntil(replica.getLeadership()::isIsolatedLeader, 29_000)).isFalse();
      assertThat(cluster.getPartition(tracker).leader()).isEqualTo(leaderId);
      assertThat(cluster.runUntil(replica.getLeadership()::isIsolatedLeader, 5_000)).isTrue();
    }
  }
}
