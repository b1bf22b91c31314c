package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Partition;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.relay.RelaySettings;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.engine.SimulatedNetwork.Message;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.StorageSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults of the relay of one broker, the child, which leads a partition. */
final class UpstreamRelayTest {
  private static final int BROKER_COUNT = 8;
  private static final int HEARTBEAT_DELAY_MS = 120;
  private static final int MAX_FAULT_DELAY_MS = 200;

  enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    CUT_FROM_LEADER,
    SLOW_LINK
  }

  private record SentMessage(long timeMs, Message message) {}

  private final UncaughtFailures failures = new UncaughtFailures();
  private final List<SentMessage> messages = new ArrayList<>();
  private long seed;
  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private RecordTracker tracker;
  private int leaderId;
  private int childId;
  private QuorumNode relay;

  @AfterEach
  void restoreHandler() {
    failures.close();
  }

  @Test
  void relaysSendTheHeartbeatsOfTheirChildrenInOneRound() {
    startCluster("tree");
    messages.clear();
    runFor(10 * HEARTBEAT_DELAY_MS);

    List<SentMessage> heartbeats = listHeartbeats(message -> message.destinationId() == leaderId);
    assertThat(heartbeats).hasSizeBetween(9 * BROKER_COUNT, 11 * BROKER_COUNT);
    assertThat(heartbeats.stream().map(sent -> sent.message().sourceId()).distinct()).hasSize(2);
    List<SentMessage> arrivals =
        listHeartbeats(message -> message.destinationId() == relay.getId());
    int roundCount = 1;
    for (int index = 1; index < arrivals.size(); index++) {
      roundCount += arrivals.get(index).timeMs() - arrivals.get(index - 1).timeMs() > 10 ? 1 : 0;
    }
    assertThat(arrivals).hasSizeGreaterThan(20);
    assertThat(roundCount).isLessThan(arrivals.size() / 2);
  }

  @ParameterizedTest
  @CsvSource({
    "tree,KILL",
    "tree,POWER_LOSS",
    "tree,PAUSE",
    "tree,ISOLATION",
    "tree,CUT_FROM_LEADER",
    "tree,SLOW_LINK",
    "followers,KILL",
    "followers,PAUSE",
    "followers,CUT_FROM_LEADER"
  })
  void childKeepsItsLeaseAndIsNotSuspected(String mode, Fault fault) {
    startCluster(mode);
    messages.clear();
    injectFault(fault);

    assertThat(cluster.runUntil(() -> !hasLease() || isChildSuspected(), 15_000)).isFalse();
    List<SentMessage> heartbeats =
        listHeartbeats(message ->
            message.destinationId() == leaderId
                && message.sourceId() != relay.getId()
                && ((BrokerHeartbeatRequest) message.body()).brokerId() == childId);
    for (int index = 1; index < heartbeats.size(); index++) {
      assertThat(heartbeats.get(index).timeMs() - heartbeats.get(index - 1).timeMs())
          .isLessThan(HEARTBEAT_DELAY_MS + MAX_FAULT_DELAY_MS);
    }
    assertThat(heartbeats).hasSizeGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void isrShrinksAndExpandsBehindAFailedRelay(Fault fault) {
    startCluster("tree");
    new DataClients(cluster, tracker, 20).start();
    int followerId =
        Arrays.stream(getPartition().isr())
            .filter(id -> id != childId && id != relay.getId())
            .findFirst()
            .orElseThrow();
    // The relay fails as the proposal leaves for it.
    var proposalTimesMs = new ArrayList<Long>();
    network.addSendListener(message -> {
      if (proposalTimesMs.isEmpty()
          && message.body() instanceof AlterPartitionRequest request
          && request.topics().getFirst().partitions().getFirst().partitionEpoch() >= 0
          && message.sourceId() == childId
          && message.destinationId() == relay.getId()) {
        proposalTimesMs.add(scheduler.getNowMs());
        scheduler.scheduleUs(0, () -> injectFault(fault));
      }
    });
    SimulatedNetwork.BlockRule rule =
        network.block(message ->
            message.body() instanceof FetchRequest
                && message.sourceId() == followerId
                && message.destinationId() == childId);

    assertThat(cluster.runUntil(() -> !getPartition().isInIsr(followerId), 60_000)).isTrue();
    assertThat(scheduler.getNowMs() - proposalTimesMs.getFirst()).isLessThan(MAX_FAULT_DELAY_MS);
    network.unblock(rule);
    assertThat(cluster.runUntil(() -> getPartition().isInIsr(followerId), 60_000)).isTrue();
  }

  @Test
  void childThatWasPausedSkipsItsSecondRelay() {
    startCluster("tree");
    injectFault(Fault.PAUSE);
    messages.clear();
    Predicate<Message> isFromChild = message -> message.sourceId() == childId;
    assertThat(cluster.runUntil(() -> !listHeartbeats(isFromChild).isEmpty(), 1_000)).isTrue();
    var process = cluster.getQuorum().getNode(childId).getHost().getProcess();
    process.pause();
    runFor(MAX_FAULT_DELAY_MS);
    process.resume();
    runFor(1);

    assertThat(listHeartbeats(isFromChild).get(1).message().destinationId()).isEqualTo(leaderId);
  }

  @Test
  void suspectsASilentChildWithinTheTimeout() {
    startCluster("tree");
    cluster.getQuorum().getNode(childId).losePower();

    // One period of the controller's check follows the timeout of 600 ms.
    assertThat(cluster.runUntil(this::isChildSuspected, 600 + 30 + 10)).isTrue();
  }

  @Test
  void childThatReachesOnlyItsRelayLosesItsLeadership() {
    startCluster("tree");
    network.block(message -> message.sourceId() == childId && message.destinationId() == leaderId);

    assertThat(cluster.runUntil(() -> getPartition().leader() != childId, 3_000)).isTrue();
    assertThat(hasLease()).isFalse();
  }

  @Test
  void delayedResponseGivesNoLeaseToAReplacedLeader() {
    startCluster("tree");
    SimulatedNetwork.BlockRule responses =
        network.block(message ->
            message.body() instanceof BrokerHeartbeatResponse
                && message.destinationId() == childId);
    runFor(HEARTBEAT_DELAY_MS);
    network.block(message -> message.sourceId() == childId);
    assertThat(cluster.runUntil(() -> getPartition().leader() != childId, 5_000)).isTrue();
    assertThat(hasLease()).isFalse();

    network.unblock(responses);
    assertThat(cluster.runUntil(this::hasLease, 5_000)).isFalse();
  }

  @Test
  void delayedHeartbeatDoesNotUnfenceAChildThatHasExited() {
    startCluster("tree");
    SimulatedNetwork.BlockRule heartbeats =
        network.block(message ->
            message.body() instanceof BrokerHeartbeatRequest
                && message.sourceId() == childId
                && message.destinationId() == relay.getId());
    runFor(HEARTBEAT_DELAY_MS);
    cluster.getQuorum().getNode(childId).kill();
    var registration = cluster.getHistory().getLatestImage().getBroker(childId);
    cluster.getControllers().forEach(controller -> controller.reportBrokerExit(registration));
    assertThat(cluster.runUntil(this::isChildFenced, 1_000)).isTrue();

    messages.clear();
    network.unblock(heartbeats);
    assertThat(cluster.runUntil(() -> !isChildFenced(), 3_000)).isFalse();
    assertThat(
            listHeartbeats(
                message -> ((BrokerHeartbeatRequest) message.body()).brokerId() == childId))
        .anyMatch(sent -> sent.message().sourceId() == relay.getId());
  }

  @Test
  void relayOfADeposedLeaderForwardsNothingOfALaterEpoch() {
    startCluster("tree");
    Set<Integer> staleIds = Set.of(leaderId, relay.getId());
    // Only the child's heartbeats and their responses cross the partition.
    network.block(message ->
        staleIds.contains(message.sourceId()) != staleIds.contains(message.destinationId())
            && !(message.body() instanceof BrokerHeartbeatRequest && message.sourceId() == childId)
            && !(message.body() instanceof BrokerHeartbeatResponse
                && message.destinationId() == childId));
    QuorumNode child = cluster.getQuorum().getNode(childId);
    assertThat(
            cluster.runUntil(
                () -> child.hasView(view -> view.leaderId() >= 0 && view.leaderId() != leaderId),
                30_000))
        .isTrue();
    runFor(HEARTBEAT_DELAY_MS);
    messages.clear();
    runFor(3_000);

    assertThat(listHeartbeats(message -> message.destinationId() == leaderId))
        .noneMatch(sent -> ((BrokerHeartbeatRequest) sent.message().body()).brokerId() == childId);
    assertThat(hasLease()).isTrue();
  }

  @Test
  void sendsDirectlyToAControllerOfAnotherKind() {
    startQuorum("tree", /* isTowline= */ false);
    messages.clear();
    runFor(3_000);

    assertThat(listHeartbeats(_ -> true))
        .isNotEmpty()
        .allMatch(sent -> sent.message().destinationId() == leaderId);
  }

  private void startQuorum(String mode, boolean isTowline) {
    scheduler = new Scheduler(++seed);
    messages.clear();
    cluster =
        new SimulatedCluster(
            scheduler,
            failures,
            ClusterSpec.create(3)
                .withObservers(Collections.nCopies(BROKER_COUNT, Implementation.TOWLINE)),
            MetadataVersion.LATEST,
            Map.of(
                RelaySettings.DELIVERY.name(),
                mode,
                "min.insync.replicas",
                "2",
                StorageSettings.SYNC_THREADS.name(),
                "1"));
    cluster.setFenceSupport(isTowline);
    ClusterScenario.startCluster(cluster);
    network = cluster.getQuorum().getNetwork();
    network.setLatencyUs(500);
    cluster.getQuorum().getNodes().forEach(node -> node.getMachine().setDiskLatencyUs(500));
    network.addSendListener(
        message -> messages.add(new SentMessage(scheduler.getNowMs(), message)));
    runFor(3_000);
    leaderId = requireNonNull(cluster.getQuorum().findLeader()).getId();
  }

  private void startCluster(String mode) {
    startQuorum(mode, /* isTowline= */ true);
    for (RecordTracker candidate : cluster.getTrackers()) {
      int brokerId = cluster.getPartition(candidate).leader();
      int relayId =
          listHeartbeats(
                  message -> message.sourceId() == brokerId && message.destinationId() != leaderId)
              .getLast()
              .message()
              .destinationId();
      if (relayId != brokerId) {
        tracker = candidate;
        childId = brokerId;
        relay = cluster.getQuorum().getNode(relayId);
        return;
      }
    }
    // Only relays lead partitions with this seed.
    startCluster(mode);
  }

  private void injectFault(Fault fault) {
    Set<Integer> linkIds = Set.of(relay.getId(), leaderId);
    switch (fault) {
      case KILL -> relay.kill();
      case POWER_LOSS -> relay.losePower();
      case PAUSE -> relay.getHost().getProcess().pause();
      case ISOLATION -> network.partition(Set.of(relay.getId()));
      case CUT_FROM_LEADER ->
          network.block(message ->
              message.sourceId() != message.destinationId()
                  && linkIds.containsAll(List.of(message.sourceId(), message.destinationId())));
      case SLOW_LINK -> relay.getMachine().addLinkDelayUs(400_000);
    }
  }

  private List<SentMessage> listHeartbeats(Predicate<Message> filter) {
    return messages.stream()
        .filter(sent ->
            sent.message().body() instanceof BrokerHeartbeatRequest && filter.test(sent.message()))
        .toList();
  }

  private void runFor(long durationMs) {
    cluster.runUntil(() -> false, durationMs);
  }

  private Partition getPartition() {
    return cluster.getPartition(tracker);
  }

  private boolean hasLease() {
    return requireNonNull(cluster.findBroker(childId)).hasLease();
  }

  private boolean isChildSuspected() {
    return cluster.getControllers().stream().anyMatch(node -> node.suspectsBroker(childId));
  }

  private boolean isChildFenced() {
    return requireNonNull(cluster.getHistory().getLatestImage().getBroker(childId)).isFenced();
  }
}
