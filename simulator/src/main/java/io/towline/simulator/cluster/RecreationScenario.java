package io.towline.simulator.cluster;

import static io.towline.simulator.cluster.ClusterProgress.waitUntil;
import static java.util.Objects.requireNonNull;

import io.towline.controller.cluster.ClusterSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.simulator.Scenario;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.StorageSettings;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Re-creates a topic and forwards changes under the faults that make a running process look
 * stopped, or outdated metadata look current. {@link RecreatedTopic} and {@link ForwardingClients}
 * have the checks. Once a fault ends, the name must become reusable.
 */
public final class RecreationScenario implements Scenario {
  private static final int FAULT_COUNT = 4;
  private static final int SESSION_TIMEOUT_MS = 3_000;
  private static final int MAX_ELECTION_COUNT = 5;

  private enum Fault {
    REJECTED_REPLICAS,
    REJECTED_CONTROLLER,
    LAG_WHILE_STOPPING,
    LAG_WHILE_RETURNING,
    KILLED_REPLICAS
  }

  @Override
  public void run(Scheduler scheduler, boolean isTracing) {
    try (var failures = new UncaughtFailures()) {
      var cluster =
          new SimulatedCluster(
              scheduler,
              failures,
              ClusterSpec.create(3).withObservers(Collections.nCopies(4, Implementation.TOWLINE)),
              MetadataVersion.LATEST,
              Map.of(
                  StorageSettings.SYNC_THREADS.name(),
                  "1",
                  ClusterSettings.SESSION_TIMEOUT_MS.name(),
                  Integer.toString(SESSION_TIMEOUT_MS)));
      cluster.setFenceSupport(scheduler.getRandom().nextBoolean());
      ClusterScenario.startCluster(cluster);
      var topic = new RecreatedTopic(cluster);
      topic.start();
      new ForwardingClients(cluster).start((int) scheduler.drawLogUniform(100, 1_000));
      var faults = new Faults(cluster, topic);
      faults.waitForRecovery();
      for (int count = 0; count < FAULT_COUNT; count++) {
        faults.runFault(scheduler.pickRandom(List.of(Fault.values())));
        faults.waitForRecovery();
      }
    }
  }

  private record Faults(SimulatedCluster cluster, RecreatedTopic topic) {
    void runFault(Fault fault) {
      Set<Integer> replicaIds =
          Arrays.stream(topic.getReplicaIds()).boxed().collect(Collectors.toSet());
      int leaderId = topic.getReplicaIds()[0];
      cluster.getScheduler().countEvent(fault.name());
      cluster.getScheduler().trace(() -> "fault: %s with replicas %s".formatted(fault, replicaIds));
      switch (fault) {
        case REJECTED_REPLICAS -> {
          getNetwork().reject(matchCrossing(replicaIds));
          replicaIds.forEach(id -> reportExit(id, /* isProven= */ false));
          topic.beginRecreation();
        }
        case REJECTED_CONTROLLER -> rejectControllerUntilReelection();
        case LAG_WHILE_STOPPING -> stopLaggingBroker(leaderId);
        case LAG_WHILE_RETURNING -> {
          holdMetadata(leaderId);
          SimulatedNetwork.BlockRule isolation =
              getNetwork().block(matchCrossing(Set.of(leaderId)));
          topic.beginRecreation();
          runUpTo(3 * SESSION_TIMEOUT_MS);
          getNetwork().unblock(isolation);
        }
        case KILLED_REPLICAS -> {
          replicaIds.forEach(id -> cluster.getQuorum().getNode(id).kill());
          replicaIds.forEach(id -> reportExit(id, /* isProven= */ true));
          topic.beginRecreation();
        }
      }
      runUpTo(2 * SESSION_TIMEOUT_MS);
      getNetwork().heal();
    }

    void waitForRecovery() {
      waitUntil(
          cluster,
          "every broker is active and the name is reused",
          () -> {
            cluster.getBrokerNodes().stream()
                .filter(node -> node.findHost() == null)
                .forEach(QuorumNode::start);
            return ClusterProgress.areBrokersActive(cluster) && topic.isRecreated();
          });
      cluster.runUntil(() -> false, SESSION_TIMEOUT_MS);
    }

    private void stopLaggingBroker(int brokerId) {
      holdMetadata(brokerId);
      Scheduler scheduler = cluster.getScheduler();
      SimulatedBroker broker = cluster.findBroker(brokerId);
      if (broker != null) {
        scheduler.scheduleMs(
            scheduler.getRandom().nextInt(500), () -> broker.beginShutdown(() -> {}));
      }
      runUpTo(300);
      topic.beginRecreation();
      cluster.runUntil(() -> false, 500);
    }

    /** The brokers' requests stay in the network until that controller leads again. */
    private void rejectControllerUntilReelection() {
      QuorumNode target = cluster.getQuorum().findLeader();
      if (target == null) {
        return;
      }
      Predicate<SimulatedNetwork.Message> isCrossing = matchCrossing(Set.of(target.getId()));
      getNetwork().reject(isCrossing.and(message -> !isBetweenControllers(message)));
      SimulatedNetwork.BlockRule isolation = getNetwork().reject(isCrossing);
      cluster.runUntil(() -> false, 2 * SESSION_TIMEOUT_MS);
      getNetwork().unblock(isolation);
      for (int count = 0; count < MAX_ELECTION_COUNT; count++) {
        cluster.runUntil(() -> false, 1_000);
        QuorumNode leader = cluster.getQuorum().findLeader();
        if (target.equals(leader)) {
          cluster.getScheduler().countEvent("rejected controller reelected");
          getNetwork().heal();
          return;
        } else if (leader != null) {
          leader.kill();
          cluster.runUntil(() -> false, 1_000);
          leader.start();
        }
      }
    }

    private void holdMetadata(int brokerId) {
      getNetwork()
          .block(message ->
              message.sourceId() == brokerId
                  && message.body() instanceof FetchRequest
                  && isController(message.destinationId()));
    }

    private void reportExit(int brokerId, boolean isProven) {
      Broker broker = requireNonNull(cluster.getHistory().getLatestImage().getBroker(brokerId));
      cluster.getControllers().forEach(target -> target.reportImminentExit(broker, isProven));
      cluster.reportExit(brokerId);
    }

    /** Matches the messages between {@code sideIds} and the other nodes. Clients reach all. */
    private Predicate<SimulatedNetwork.Message> matchCrossing(Set<Integer> sideIds) {
      Set<Integer> nodeIds =
          cluster.getQuorum().getNodes().stream()
              .map(QuorumNode::getId)
              .collect(Collectors.toSet());
      return message ->
          nodeIds.contains(message.sourceId())
              && nodeIds.contains(message.destinationId())
              && sideIds.contains(message.sourceId()) != sideIds.contains(message.destinationId());
    }

    private boolean isBetweenControllers(SimulatedNetwork.Message message) {
      return isController(message.sourceId()) && isController(message.destinationId());
    }

    private boolean isController(int nodeId) {
      return cluster.getQuorum().getNode(nodeId).isController();
    }

    private void runUpTo(int maxDurationMs) {
      cluster.runUntil(() -> false, cluster.getScheduler().getRandom().nextInt(maxDurationMs));
    }

    private SimulatedNetwork getNetwork() {
      return cluster.getQuorum().getNetwork();
    }
  }
}
