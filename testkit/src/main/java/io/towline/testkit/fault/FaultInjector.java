package io.towline.testkit.fault;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.history.Event.Fault;
import io.towline.testkit.history.HistoryWriter;
import io.towline.testkit.load.Recorder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;

/** Applies one fault at a time to the nodes of one role, and undoes it. */
final class FaultInjector {
  private static final int MAX_FAULT_MS = 4000;
  private static final int LONG_FAULT_MS = 10_000;
  private static final int MAX_GAP_MS = 2000;
  private static final int MAX_LINK_DELAY_MS = 600;

  private final Cluster cluster;
  private final boolean isControllerRole;
  private final List<Node> nodes;
  private final ProxyNetwork network;
  private final HistoryWriter history;
  private final Random random;

  FaultInjector(
      Cluster cluster, List<Node> nodes, ProxyNetwork network, HistoryWriter history, long seed) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.network = network;
    this.history = history;
    isControllerRole = nodes.equals(cluster.getControllers());
    random = new Random(seed);
  }

  /** Injects every kind of fault once, in random order. */
  void runRound() throws IOException {
    var kinds = new ArrayList<>(List.of(FaultKind.values()));
    if (!isControllerRole) {
      // A broker that crashes without its witness counts as a lost disk, and one at a time is
      // covered.
      kinds.remove(FaultKind.DELETE_WITNESSES);
    }
    Collections.shuffle(kinds, random);
    for (FaultKind kind : kinds) {
      Waits.sleep(Duration.ofMillis(random.nextInt(MAX_GAP_MS)));
      cluster.requireNoCrash();
      List<Node> faultedNodes = kind.hitsAllNodes() ? nodes : List.of(chooseFaultedNode(kind));
      long startMicros = history.getTimeMicros();
      try {
        injectFault(kind, faultedNodes);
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
    List<Node> eligible =
        nodes.stream()
            .filter(node -> !kind.losesData() || !node.getDistribution().isStock())
            .toList();
    Node drawn = eligible.get(random.nextInt(eligible.size()));
    boolean prefersLeader = random.nextInt(4) > 0;
    if (isControllerRole && prefersLeader) {
      Node leader = cluster.findLeader();
      return eligible.contains(leader) ? leader : drawn;
    }
    return drawn;
  }

  private void injectFault(FaultKind kind, List<Node> faultedNodes) throws IOException {
    Node faultedNode = faultedNodes.getFirst();
    // One fault in eight outlasts a broker's lease.
    var duration =
        Duration.ofMillis(random.nextInt(8) == 0 ? LONG_FAULT_MS : random.nextInt(MAX_FAULT_MS));
    var peers = new ArrayList<>(cluster.getNodes());
    peers.remove(faultedNode);
    switch (kind) {
      case KILL, KILL_ALL, TERMINATE -> {
        stopNodes(faultedNodes, kind == FaultKind.TERMINATE ? Node::terminate : Node::kill);
        Waits.sleep(duration.dividedBy(2));
        startNodes(faultedNodes);
      }
      case PAUSE -> {
        faultedNode.pause();
        Waits.sleep(duration);
        faultedNode.resume();
      }
      case PARTITION -> impairLinks(listLinks(faultedNode, peers), Optional.empty(), duration);
      case PARTITION_OUTBOUND, PARTITION_INBOUND -> {
        Set<ProxyNetwork.Link> links = listLinks(faultedNode, peers);
        links.removeIf(
            link -> link.sender().equals(faultedNode) != (kind == FaultKind.PARTITION_OUTBOUND));
        impairLinks(links, Optional.empty(), duration);
      }
      case PARTITION_PARTIAL -> {
        Collections.shuffle(peers, random);
        impairLinks(
            listLinks(faultedNode, peers.subList(0, peers.size() / 2)), Optional.empty(), duration);
      }
      case SLOW_LINK -> {
        var delay = Duration.ofMillis(random.nextInt(MAX_LINK_DELAY_MS));
        impairLinks(listLinks(faultedNode, peers), Optional.of(delay), duration);
      }
      case DISK_STALL -> {
        Path stallFile = Files.createFile(FaultShim.getStallFile(faultedNode));
        Waits.sleep(duration);
        Files.delete(stallFile);
      }
      case WIPE_DISK -> wipeDisk(faultedNode, faultedNodes);
      case KILL_ALL_AND_WIPE -> wipeDisk(faultedNode, nodes);
      case DELETE_WITNESSES -> deleteWitnesses();
      case RESTORE_DISK -> restoreDisk(faultedNode, duration);
    }
  }

  private void wipeDisk(Node node, List<Node> killedNodes) throws IOException {
    stopNodes(killedNodes, Node::kill);
    runShell(node, "rm -r data");
    if (!random.nextBoolean()) {
      node.deleteMemoryWitnesses();
    }
    node.formatStorage();
    startNodes(killedNodes);
    waitForRecovery(node);
  }

  private void deleteWitnesses() throws IOException {
    stopNodes(nodes, Node::kill);
    for (Node node : nodes) {
      node.deleteMemoryWitnesses();
    }
    startNodes(nodes);
    nodes.stream().filter(node -> !node.getDistribution().isStock()).forEach(this::waitForRecovery);
  }

  private void restoreDisk(Node node, Duration age) throws IOException {
    // After a reboot, nothing on the host shows that its whole volume was rolled back.
    boolean isRebooted = random.nextBoolean();
    stopNodes(List.of(node), random.nextBoolean() ? Node::kill : Node::terminate);
    runShell(node, "mkdir backup && cp -a data backup");
    startNodes(List.of(node));
    waitForRecovery(node);
    Waits.sleep(age.dividedBy(2));
    stopNodes(List.of(node), Node::kill);
    runShell(node, "rm -r data && mv backup/* . && rmdir backup");
    if (isRebooted) {
      node.deleteMemoryWitnesses();
    }
    startNodes(List.of(node));
    waitForRecovery(node);
  }

  /** The guarantees cover one lost disk at a time, so the next fault waits for this node. */
  private void waitForRecovery(Node node) {
    URI uri = URI.create("http://" + node.getHttpAddress() + "/ready");
    cluster.waitUntil(
        node + " to be ready",
        () -> {
          // Any status other than 200 throws.
          uri.toURL().openStream().close();
          return isControllerRole || isInSync(node);
        });
  }

  private boolean isInSync(Node broker) throws ExecutionException, InterruptedException {
    var options = new DescribeTopicsOptions().timeoutMs(MAX_FAULT_MS);
    return cluster
        .getAdmin()
        .describeTopics(Recorder.listReplicatedTopics(), options)
        .allTopicNames()
        .get()
        .values()
        .stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition ->
            partition.replicas().stream().anyMatch(replica -> replica.id() == broker.getId()))
        .allMatch(partition ->
            partition.isr().stream().anyMatch(replica -> replica.id() == broker.getId()));
  }

  private void stopNodes(List<Node> faultedNodes, Consumer<Node> stop) throws IOException {
    for (Node faultedNode : faultedNodes) {
      stop.accept(faultedNode);
      network.closeListeners(faultedNode);
    }
  }

  private void startNodes(List<Node> faultedNodes) throws IOException {
    faultedNodes.forEach(Node::start);
    // A signal that arrives before the launcher has started the JVM would not test the node.
    for (Node faultedNode : faultedNodes) {
      cluster.waitUntil(
          faultedNode + " to listen",
          () -> {
            new WireConnection(faultedNode).close();
            return true;
          });
      // A proxy that accepted earlier would make a dead broker look alive to a controller's probe.
      network.openListeners(faultedNode);
    }
  }

  private void impairLinks(
      Set<ProxyNetwork.Link> links, Optional<Duration> delay, Duration duration) {
    var impairment = new ProxyNetwork.Impairment(links, delay);
    network.addImpairment(impairment);
    Waits.sleep(duration);
    network.removeImpairment(impairment);
  }

  private static Set<ProxyNetwork.Link> listLinks(Node node, List<Node> peers) {
    return peers.stream()
        .flatMap(
            peer -> Stream.of(new ProxyNetwork.Link(node, peer), new ProxyNetwork.Link(peer, node)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static void runShell(Node node, String script) {
    ChildProcess.run(
            new ProcessBuilder("sh", "-c", script).directory(node.getDirectory().toFile()),
            node.getDirectory())
        .requireSuccess();
  }
}
