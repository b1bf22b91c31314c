package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.relay.RelaySettings;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.StorageSettings;
import java.util.Collections;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relayed heartbeat does not show that its broker reaches the leader. */
final class RelayedHandoverTest {
  private static final int VOTER_COUNT = 3;
  private static final int BROKER_COUNT = 7;
  private static final int HANDOVER_TIMEOUT_MS = 4_000;

  private final UncaughtFailures failures = new UncaughtFailures();

  @AfterEach
  void restoreHandler() {
    failures.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "tree", "followers"})
  void leaderThatMostBrokersCannotReachHandsOver(String mode) {
    assertThat(isHandedOverAfterCut(mode)).isTrue();
  }

  /** Cuts the leader off from the brokers, except for one that relays heartbeats, if any does. */
  private boolean isHandedOverAfterCut(String mode) {
    var cluster =
        new SimulatedCluster(
            new Scheduler(1),
            failures,
            ClusterSpec.create(VOTER_COUNT)
                .withObservers(Collections.nCopies(BROKER_COUNT, Implementation.TOWLINE)),
            MetadataVersion.LATEST,
            Map.of(RelaySettings.DELIVERY.name(), mode, StorageSettings.SYNC_THREADS.name(), "1"));
    cluster.setFenceSupport(true);
    ClusterScenario.startCluster(cluster);
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    network.setLatencyUs(500);
    cluster.getQuorum().getNodes().forEach(node -> node.getMachine().setDiskLatencyUs(500));
    cluster.runUntil(() -> false, 3_000);
    int leaderId = requireNonNull(cluster.getQuorum().findLeader()).getId();
    var senderIds = new TreeSet<Integer>();
    network.addSendListener(message -> {
      if (message.destinationId() == leaderId
          && message.body() instanceof BrokerHeartbeatRequest request
          && request.brokerId() != message.sourceId()) {
        senderIds.add(message.sourceId());
      }
    });
    cluster.runUntil(() -> false, 500);
    assertThat(senderIds.isEmpty()).isEqualTo(mode.equals("direct"));
    int reachableId = senderIds.isEmpty() ? leaderId : senderIds.first();

    network.block(message -> {
      int brokerId = Math.max(message.sourceId(), message.destinationId());
      return Math.min(message.sourceId(), message.destinationId()) == leaderId
          && brokerId > VOTER_COUNT
          && brokerId != reachableId;
    });
    return cluster.runUntil(
        () -> {
          QuorumNode leader = cluster.getQuorum().findLeader();
          return leader != null && leader.getId() != leaderId;
        },
        HANDOVER_TIMEOUT_MS);
  }
}
