package io.towline.testkit.fault;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.fault.ProxyNetwork.Impairment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * The faults that take data from the nodes of one role. The guarantees cover one lost disk at a
 * time, so each returns once the affected nodes have recovered.
 */
final class DiskLosses {
  /** Long enough for the other nodes to acknowledge records that a copy lacks. */
  private static final Duration MIN_COPY_AGE = Duration.ofSeconds(1);

  /** Long enough for outdated nodes to elect one of them, if they wrongly can. */
  private static final Duration INTACT_START_DELAY = Duration.ofSeconds(3);

  /** A paused process still completes the system calls that it has started. */
  private static final Duration PAUSE_DELAY = Duration.ofMillis(100);

  private final NodeControl control;
  private final List<Node> nodes;
  private final Random random;

  DiskLosses(NodeControl control, List<Node> nodes, Random random) {
    this.control = control;
    this.nodes = nodes;
    this.random = random;
  }

  void wipeDisk(Node node, List<Node> killedNodes) throws IOException {
    control.stopNodes(killedNodes, Node::kill);
    replaceDisk(node);
    control.startNodes(killedNodes);
    control.waitForRecovery(node);
  }

  void replaceDisk(Node stoppedNode) throws IOException {
    runShell(stoppedNode, "rm -r data");
    if (!random.nextBoolean()) {
      stoppedNode.deleteMemoryWitnesses();
    }
    stoppedNode.formatStorage();
  }

  void deleteWitnesses() throws IOException {
    control.stopNodes(nodes, Node::kill);
    rebootHosts(nodes);
    control.startNodes(nodes);
    nodes.forEach(control::waitForRecovery);
  }

  void restoreOneNode(Node node, Duration copyAge, boolean isRebooted) throws IOException {
    copyVolume(node);
    Waits.sleep(copyAge);
    control.stopNodes(List.of(node), Node::kill);
    restoreVolume(node);
    rebootHosts(isRebooted ? List.of(node) : List.of());
    control.startNodes(List.of(node));
    control.waitForRecovery(node);
  }

  /**
   * Kills all nodes, restores the volume of {@code node}, and starts it before the intact ones. A
   * voter starts with a minority that was cut off since the copy, so that they are a majority.
   */
  void restoreDuringOutage(Node node, boolean isRebooted) throws IOException {
    var others = new ArrayList<>(nodes);
    others.remove(node);
    Collections.shuffle(others, random);
    var outdatedNodes = new ArrayList<Node>();
    if (control.isController(node)) {
      Node leader = control.cluster().findLeader();
      others.stream()
          .filter(other -> !other.equals(leader))
          .limit(nodes.size() / 2)
          .forEach(outdatedNodes::add);
      others.removeAll(outdatedNodes);
    }
    copyVolume(node);
    var partition =
        new Impairment(
            outdatedNodes.stream()
                .flatMap(lagging -> ProxyNetwork.listLinks(lagging, nodes).stream())
                .collect(Collectors.toSet()),
            Optional.empty());
    control.network().addImpairment(partition);
    Waits.sleep(MIN_COPY_AGE);
    control.stopNodes(nodes, Node::kill);
    control.network().removeImpairment(partition);
    restoreVolume(node);
    rebootHosts(isRebooted ? nodes : List.of());
    outdatedNodes.add(node);
    control.startNodes(outdatedNodes);
    Waits.sleep(INTACT_START_DELAY);
    control.startNodes(others);
    nodes.forEach(control::waitForRecovery);
  }

  /** Copies the volume of the running node, or that of a crashed or cleanly stopped one. */
  private void copyVolume(Node node) throws IOException {
    String script = "mkdir -p backup witness && cp -a data witness backup";
    if (random.nextBoolean()) {
      node.pause();
      Waits.sleep(PAUSE_DELAY);
      runShell(node, script);
      node.resume();
    } else {
      control.stopNodes(List.of(node), random.nextBoolean() ? Node::kill : Node::terminate);
      runShell(node, script);
      control.startNodes(List.of(node));
    }
    control.waitForRecovery(node);
  }

  private static void restoreVolume(Node node) {
    runShell(node, "rm -r data witness && mv backup/* . && rmdir backup");
  }

  private static void rebootHosts(List<Node> stoppedNodes) throws IOException {
    for (Node node : stoppedNodes) {
      node.deleteMemoryWitnesses();
    }
  }

  static void runShell(Node node, String script) {
    ChildProcess.run(
            new ProcessBuilder("sh", "-c", script).directory(node.getDirectory().toFile()),
            node.getDirectory())
        .requireSuccess();
  }
}
