package io.towline.testkit.fault;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.fault.ProxyNetwork.Impairment;
import io.towline.testkit.fault.ProxyNetwork.Link;
import io.towline.testkit.history.Event.Fault;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** Applies one fault at a time to the nodes of one role, and undoes it. */
final class FaultInjector {
  private static final int MAX_FAULT_MS = 4000;
  private static final int LONG_FAULT_MS = 10_000;
  private static final int MAX_GAP_MS = 2000;
  private static final int MAX_LINK_DELAY_MS = 600;
  private static final int MIN_SYNC_DELAY_MS = 20;
  private static final int MAX_SYNC_DELAY_MS = 500;
  private static final int FLAP_COUNT = 4;
  private static final int MAX_FLAP_PHASE_MS = 1200;
  private static final List<FaultKind> FLAPPING_KINDS =
      List.of(FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.DISK_STALL);

  /** Stock's fetch timeout and an election, and time to write to the successor. */
  private static final Duration CONTROLLER_ISOLATION = Duration.ofSeconds(4);

  /** A broker's lease, and time to write to the successor. */
  private static final Duration BROKER_ISOLATION = Duration.ofSeconds(13);

  /** Long enough for the client of each broker to send a change. */
  private static final Duration RESPONSE_HOLD = Duration.ofMillis(400);

  private final Cluster cluster;
  private final NodeControl control;
  private final boolean isControllerRole;
  private final List<Node> nodes;
  private final HistoryWriter history;
  private final Random random;
  private final DiskLosses diskLosses;
  private final ReplicationFaults replicationFaults;
  private final DirectoryChanges directoryChanges;
  private final BusiestPartition busiestPartition;

  FaultInjector(NodeControl control, List<Node> nodes, HistoryWriter history, long seed) {
    this.control = control;
    this.nodes = nodes;
    this.history = history;
    cluster = control.cluster();
    isControllerRole = nodes.equals(cluster.getControllers());
    random = new Random(seed);
    diskLosses = new DiskLosses(control, nodes, random);
    replicationFaults = new ReplicationFaults(control);
    directoryChanges = new DirectoryChanges(control, random);
    busiestPartition = new BusiestPartition(cluster, history);
  }

  /** Injects each of {@code enabledKinds} once, in random order. */
  void runRound(Set<FaultKind> enabledKinds) throws IOException {
    var kinds = new ArrayList<>(List.of(FaultKind.values()));
    kinds.removeIf(
        kind -> !enabledKinds.contains(kind) || !(isControllerRole || kind.appliesToBrokers()));
    if (isControllerRole
        || cluster.getNodes().stream().anyMatch(node -> node.getDistribution().isStock())) {
      kinds.removeIf(FaultKind::isBrokerSequence);
    }
    Collections.shuffle(kinds, random);
    for (FaultKind kind : kinds) {
      Waits.sleep(Duration.ofMillis(random.nextInt(MAX_GAP_MS)));
      cluster.requireNoCrash();
      List<Node> faultedNodes = kind.hitsAllNodes() ? nodes : List.of(chooseFaultedNode(kind));
      long startMicros = history.getTimeMicros();
      try {
        injectFault(kind, faultedNodes, drawDuration());
      } finally {
        history.append(
            new Fault(
                (isControllerRole ? "controller " : "broker ") + kind,
                faultedNodes.stream().map(Node::getId).toList(),
                startMicros,
                history.getTimeMicros()));
      }
    }
  }

  private Node chooseFaultedNode(FaultKind kind) {
    if (kind == FaultKind.ISOLATE_LEADER || kind == FaultKind.LOSE_RESPONSES) {
      return isControllerRole ? cluster.findLeader() : busiestPartition.findLeader();
    }
    List<Node> eligible =
        nodes.stream()
            .filter(
                node -> !isControllerRole || !kind.losesData() || !node.getDistribution().isStock())
            .toList();
    Node drawn = eligible.get(random.nextInt(eligible.size()));
    boolean prefersLeader = random.nextInt(4) > 0;
    if (isControllerRole && prefersLeader) {
      Node leader = cluster.findLeader();
      return eligible.contains(leader) ? leader : drawn;
    }
    return drawn;
  }

  /** One fault in eight outlasts a broker's lease. */
  private Duration drawDuration() {
    return Duration.ofMillis(random.nextInt(8) == 0 ? LONG_FAULT_MS : random.nextInt(MAX_FAULT_MS));
  }

  private void injectFault(FaultKind kind, List<Node> faultedNodes, Duration duration)
      throws IOException {
    Node faultedNode = faultedNodes.getFirst();
    var peers = new ArrayList<>(cluster.getNodes());
    peers.remove(faultedNode);
    switch (kind) {
      case KILL, KILL_ALL, TERMINATE -> {
        control.stopNodes(faultedNodes, kind == FaultKind.TERMINATE ? Node::terminate : Node::kill);
        Waits.sleep(duration.dividedBy(2));
        control.startNodes(faultedNodes);
      }
      case PAUSE -> {
        faultedNode.pause();
        Waits.sleep(duration);
        faultedNode.resume();
      }
      case PARTITION ->
          impairLinks(ProxyNetwork.listLinks(faultedNode, peers), Optional.empty(), duration);
      case PARTITION_OUTBOUND, PARTITION_INBOUND -> {
        Set<Link> links = ProxyNetwork.listLinks(faultedNode, peers);
        links.removeIf(
            link -> link.sender().equals(faultedNode) != (kind == FaultKind.PARTITION_OUTBOUND));
        impairLinks(links, Optional.empty(), duration);
      }
      case PARTITION_PARTIAL -> {
        Collections.shuffle(peers, random);
        impairLinks(
            ProxyNetwork.listLinks(faultedNode, peers.subList(0, peers.size() / 2)),
            Optional.empty(),
            duration);
      }
      case SLOW_LINK -> {
        var delay = Duration.ofMillis(random.nextInt(MAX_LINK_DELAY_MS));
        impairLinks(ProxyNetwork.listLinks(faultedNode, peers), Optional.of(delay), duration);
      }
      case DISK_STALL -> {
        Path stallFile = Files.createFile(FaultShim.getStallFile(faultedNode));
        Waits.sleep(duration);
        Files.delete(stallFile);
      }
      case SLOW_DISK -> {
        int delayMs = random.nextInt(MIN_SYNC_DELAY_MS, MAX_SYNC_DELAY_MS);
        Path delayFile =
            Files.writeString(FaultShim.getDelayFile(faultedNode), Integer.toString(delayMs));
        Waits.sleep(duration);
        Files.delete(delayFile);
      }
      case FLAP -> flapNode(faultedNode);
      case ISOLATE_LEADER ->
          injectFault(
              FaultKind.PARTITION,
              faultedNodes,
              isControllerRole ? CONTROLLER_ISOLATION : BROKER_ISOLATION);
      case LOSE_RESPONSES -> loseResponses(faultedNode);
      case WIPE_DISK -> diskLosses.wipeDisk(faultedNode, faultedNodes);
      case KILL_ALL_AND_WIPE -> diskLosses.wipeDisk(faultedNode, nodes);
      case DELETE_WITNESSES -> diskLosses.deleteWitnesses();
      case RESTORE_DISK, REBOOT_AND_RESTORE_DISK ->
          diskLosses.restoreOneNode(
              faultedNode, duration.dividedBy(2), kind == FaultKind.REBOOT_AND_RESTORE_DISK);
      case KILL_ALL_AND_RESTORE, REBOOT_ALL_AND_RESTORE ->
          diskLosses.restoreDuringOutage(faultedNode, kind == FaultKind.REBOOT_ALL_AND_RESTORE);
      case LOWER_MIN_ISR -> replicationFaults.lowerMinIsr();
      case RAISE_MIN_ISR -> replicationFaults.raiseMinIsr();
      case DELAY_ISR_EXPANSION -> replicationFaults.delayIsrExpansion();
      case CANCEL_REASSIGNMENT -> replicationFaults.cancelReassignment(diskLosses);
      case REPLACE_PROCESS -> replicationFaults.replaceProcess();
      case MOVE_REPLICAS -> directoryChanges.moveReplicas(busiestPartition.findLeader());
      case REMOVE_DIRECTORY -> directoryChanges.removeDirectory(busiestPartition.findLeader());
    }
  }

  private void flapNode(Node node) throws IOException {
    FaultKind kind = FLAPPING_KINDS.get(random.nextInt(FLAPPING_KINDS.size()));
    for (int index = 0; index < FLAP_COUNT; index++) {
      injectFault(kind, List.of(node), Duration.ofMillis(random.nextInt(MAX_FLAP_PHASE_MS)));
      Waits.sleep(Duration.ofMillis(random.nextInt(MAX_FLAP_PHASE_MS)));
    }
  }

  private void loseResponses(Node leader) throws IOException {
    Set<Link> links = ProxyNetwork.listLinks(leader, cluster.getBrokers());
    links.removeIf(link -> !link.sender().equals(leader));
    var impairment = new Impairment(links, Optional.empty());
    control.network().addImpairment(impairment);
    Waits.sleep(RESPONSE_HOLD);
    control.stopNodes(List.of(leader), Node::kill);
    control.network().discardHeldBytes(impairment);
    control.startNodes(List.of(leader));
  }

  private void impairLinks(Set<Link> links, Optional<Duration> delay, Duration duration) {
    var impairment = new Impairment(links, delay);
    control.network().addImpairment(impairment);
    Waits.sleep(duration);
    control.network().removeImpairment(impairment);
  }
}
