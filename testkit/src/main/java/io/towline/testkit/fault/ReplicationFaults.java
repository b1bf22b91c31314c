package io.towline.testkit.fault;

import io.towline.protocol.ApiKey;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.fault.ProxyNetwork.Impairment;
import io.towline.testkit.fault.ProxyNetwork.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Sequences of faults and of an operator's changes after which the leader and the controller could
 * disagree about who has every acknowledged record. Each acts on the partition that the producers
 * favor, and returns once all brokers have recovered.
 */
final class ReplicationFaults {
  /** Long enough for the producers to write, and for the brokers to apply a change. */
  private static final Duration WRITE_DURATION = Duration.ofSeconds(2);

  /** Long enough for a leader to remove a silent follower, or for an outdated replica to lead. */
  private static final Duration REACTION_DURATION = Duration.ofSeconds(6);

  /** Longer than a broker's session, and than the suspicion of one that has returned. */
  private static final Duration EXPIRY_DURATION = Duration.ofSeconds(12);

  private final NodeControl control;
  private final Cluster cluster;
  private final ProxyNetwork network;
  private final BusiestPartition partition;

  ReplicationFaults(NodeControl control) {
    this.control = control;
    cluster = control.cluster();
    network = control.network();
    partition = new BusiestPartition(cluster, control.history());
  }

  /** Lowers the minimum ISR while a deposed leader with uncommitted records is paused. */
  void lowerMinIsr() throws IOException {
    List<Node> replicas = partition.listReplicasFromLeader();
    Node leader = replicas.get(0);
    control.stopNodes(List.of(replicas.get(2)), Node::kill);
    Waits.sleep(WRITE_DURATION);
    replicas.get(1).pause();
    Waits.sleep(WRITE_DURATION);
    control.stopNodes(List.of(replicas.get(1)), Node::kill);
    Waits.sleep(WRITE_DURATION);
    leader.pause();
    control.startNodes(List.of(replicas.get(1)));
    Waits.sleep(EXPIRY_DURATION);
    partition.setMinIsr(1);
    Waits.sleep(WRITE_DURATION);
    leader.resume();
    Waits.sleep(WRITE_DURATION);
    control.startNodes(List.of(replicas.get(2)));
    restorePartition(replicas);
  }

  /** Raises the minimum ISR while the leader gets no metadata, and then removes a follower. */
  void raiseMinIsr() throws IOException {
    List<Node> replicas = partition.listReplicasFromLeader();
    Node leader = replicas.get(0);
    Node lagging = replicas.get(2);
    Set<Link> controllerLinks = ProxyNetwork.listLinks(leader, cluster.getControllers());
    Impairment metadataDelay = holdRequests(controllerLinks, ApiKey.FETCH);
    partition.setMinIsr(replicas.size());
    Impairment cut = cutLinks(lagging, List.of(leader));
    Waits.sleep(REACTION_DURATION);
    control.stopNodes(cluster.getBrokers(), Node::kill);
    List.of(metadataDelay, cut).forEach(network::removeImpairment);
    control.startNodes(List.of(lagging));
    Waits.sleep(REACTION_DURATION);
    control.startNodes(listBrokersExcept(List.of(lagging)));
    restorePartition(replicas);
  }

  /** Delivers the proposal to add a follower after that follower has fallen behind again. */
  void delayIsrExpansion() throws IOException {
    List<Node> replicas = partition.listReplicasFromLeader();
    Node leader = replicas.get(0);
    Node lagging = replicas.get(1);
    partition.reassign(replicas);
    Impairment firstCut = cutLinks(lagging, List.of(leader));
    Waits.sleep(REACTION_DURATION);
    Impairment proposalDelay =
        holdRequests(
            ProxyNetwork.listLinks(leader, cluster.getControllers()), ApiKey.ALTER_PARTITION);
    network.removeImpairment(firstCut);
    Waits.sleep(WRITE_DURATION);
    Impairment leaderCut = cutLinks(lagging, List.of(leader));
    Impairment controllerCut = cutLinks(lagging, cluster.getControllers());
    Waits.sleep(EXPIRY_DURATION);
    network.disconnectSenders(proposalDelay);
    Waits.sleep(WRITE_DURATION);
    network.removeImpairment(controllerCut);
    Waits.sleep(EXPIRY_DURATION);
    // A running leader would remove the follower again.
    leader.pause();
    network.removeImpairment(proposalDelay);
    Waits.sleep(WRITE_DURATION);
    control.stopNodes(List.of(leader), Node::kill);
    network.removeImpairment(leaderCut);
    control.startNodes(List.of(leader));
    restorePartition(replicas);
  }

  /** Cancels a reassignment whose new replica has the second copy, and wipes the first copy. */
  void cancelReassignment(DiskLosses diskLosses) throws IOException {
    List<Node> replicas = partition.listReplicasFromLeader();
    Node leader = replicas.get(0);
    Node spare = listBrokersExcept(replicas).getFirst();
    List<Node> stopped = List.of(replicas.get(1), spare);
    partition.reassign(replicas.subList(0, 2));
    Waits.sleep(WRITE_DURATION);
    control.stopNodes(stopped, Node::kill);
    partition.reassign(List.of(leader, replicas.get(2), spare));
    Waits.sleep(REACTION_DURATION);
    partition.requestCancellation();
    Waits.sleep(WRITE_DURATION);
    control.stopNodes(List.of(leader), Node::kill);
    diskLosses.replaceDisk(leader);
    control.startNodes(stopped);
    control.startNodes(List.of(leader));
    restorePartition(replicas);
  }

  /** Replaces a hung follower by a process on another disk and port, and then resumes it. */
  void replaceProcess() throws IOException {
    List<Node> replicas = partition.listReplicasFromLeader();
    Node original = replicas.get(2);
    Node replacement = cluster.formatReplacement(original);
    original.pause();
    // The replaced process may exit by itself.
    try (ChildProcess replaced = original.detachProcess()) {
      control.startNodes(List.of(replacement));
      try {
        control.waitForRecovery(replacement);
        replaced.sendSignal("CONT");
        Waits.sleep(REACTION_DURATION);
        // Only the replaced process could now acknowledge for this broker.
        replacement.pause();
        control.stopNodes(List.of(replicas.get(0)), Node::terminate);
        Waits.sleep(WRITE_DURATION);
        control.stopNodes(List.of(replicas.get(1)), Node::kill);
        replacement.resume();
        Waits.sleep(REACTION_DURATION);
        control.startNodes(replicas.subList(0, 2));
        waitForBrokers(listBrokersExcept(List.of(original)));
      } finally {
        control.stopNodes(List.of(replacement), Node::kill);
      }
    }
    control.stopNodes(List.of(original), _ -> {});
    DiskLosses.runShell(original, "rm -rf data witness");
    Files.move(replacement.getDataDirectory(), original.getDataDirectory());
    replacement.deleteMemoryWitnesses();
    DiskLosses.runShell(original, "rm -rf replacement/witness");
    control.startNodes(List.of(original));
    waitForBrokers(cluster.getBrokers());
  }

  private void restorePartition(List<Node> replicas) {
    partition.resetMinIsr();
    partition.reassign(replicas);
    waitForBrokers(cluster.getBrokers());
  }

  private void waitForBrokers(List<Node> brokers) {
    brokers.forEach(control::waitForRecovery);
  }

  private List<Node> listBrokersExcept(List<Node> excluded) {
    var brokers = new ArrayList<>(cluster.getBrokers());
    brokers.removeAll(excluded);
    return brokers;
  }

  private Impairment cutLinks(Node node, List<Node> peers) {
    var impairment = new Impairment(ProxyNetwork.listLinks(node, peers), Optional.empty());
    network.addImpairment(impairment);
    return impairment;
  }

  private Impairment holdRequests(Set<Link> links, ApiKey apiKey) {
    var impairment = new Impairment(links, Optional.empty(), Optional.of(apiKey));
    network.addImpairment(impairment);
    return impairment;
  }
}
