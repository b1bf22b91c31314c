package io.towline.simulator.quorum;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.RaftListener;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.simulator.check.QuorumChecker;
import io.towline.simulator.engine.Machine;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.engine.SimulatedProcess;
import io.towline.storage.log.LogConfig;
import io.towline.storage.witness.WitnessLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A simulated quorum with its checker. Nodes are formatted but not started. */
public final class QuorumCluster {
  public static final String CLUSTER_ID = "U2ltdWxhdGVkQ2x1c3RlcgA";
  public static final String LISTENER_NAME = "CONTROLLER";

  /** The id of the machine from which tools send requests. */
  public static final int CLIENT_ID = 0;

  private static final int SEGMENT_BYTES = 4096;
  private static final int CLIENT_TIMEOUT_MS = 5000;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final ClusterSpec spec;
  private final QuorumChecker checker;
  private final Function<ReplicaHost, RaftListener> applicationFactory;
  private final List<QuorumNode> nodes = new ArrayList<>();
  private final VoterSet initialVoters;
  private final SimulatedProcess client;
  private Consumer<QuorumNode> exitListener = _ -> {};
  private Consumer<QuorumNode> electionListener = _ -> {};
  private boolean isWitnessInMemory;
  private boolean usesFanOut = true;
  private boolean hasFixedRelayTree;

  /** Creates the nodes. {@code applicationFactory} builds the state machine of each process. */
  public QuorumCluster(
      Scheduler scheduler,
      ClusterSpec spec,
      Function<ReplicaHost, RaftListener> applicationFactory) {
    this.scheduler = scheduler;
    this.spec = spec;
    this.applicationFactory = applicationFactory;
    network = new SimulatedNetwork(scheduler);
    checker = new QuorumChecker(scheduler);
    client = network.addMachine(CLIENT_ID).startProcess();
    for (Implementation implementation : spec.listImplementations()) {
      nodes.add(new QuorumNode(this, network.addMachine(nodes.size() + 1), implementation));
    }
    initialVoters =
        new VoterSet(nodes.stream().limit(spec.voters().size()).map(this::toVoter).toList());
    nodes.forEach(node -> node.format(true));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Makes the consensus core answer observers itself, in the nodes that start from now on. */
  public void disableFanOut() {
    usesFanOut = false;
  }

  /** Makes the observers that start from now on use a {@link FixedRelayTree}. */
  public void enableFixedRelayTree() {
    hasFixedRelayTree = true;
  }

  boolean hasFixedRelayTree() {
    return hasFixedRelayTree;
  }

  boolean usesFanOut() {
    return usesFanOut;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public QuorumChecker getChecker() {
    return checker;
  }

  public List<QuorumNode> getNodes() {
    return nodes;
  }

  public QuorumNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  /** Sets whether a power loss erases the voters' witnesses. Otherwise they are on a device. */
  public void setWitnessInMemory(boolean isWitnessInMemory) {
    this.isWitnessInMemory = isWitnessInMemory;
  }

  public boolean isWitnessInMemory() {
    return isWitnessInMemory;
  }

  public void startAll() {
    nodes.forEach(QuorumNode::start);
  }

  /** Returns the running leader of the latest epoch that has had one, or null. */
  public @Nullable QuorumNode findLeader() {
    for (QuorumNode node : nodes) {
      if (node.hasView(
          view ->
              view.role() == RoleName.LEADER && view.epoch() == checker.getLatestLeaderEpoch())) {
        return node;
      }
    }
    return null;
  }

  /** Returns whether every node runs, has recovered and has delivered {@code offset}. */
  public boolean hasConverged(long offset) {
    for (QuorumNode node : nodes) {
      ReplicaHost host = node.findHost();
      if (host == null
          || host.getDeliveredOffset() < offset
          || host.getView().recoveryPhase() != RecoveryPhase.CURRENT
          || host.getView().recoveryStatus() != null) {
        return false;
      }
    }
    return true;
  }

  /** Sends a request as a tool would. {@code onResponse} does not run if the request fails. */
  public void sendRequest(QuorumNode node, Request<?> request, Consumer<Response> onResponse) {
    network
        .connect(client, node.getMachine().getHostName())
        .send(request, CLIENT_TIMEOUT_MS, onResponse, _ -> {});
  }

  /** Sets who is told when a process ends by itself: after a shutdown or an I/O error. */
  public void setExitListener(Consumer<QuorumNode> exitListener) {
    this.exitListener = exitListener;
  }

  /** Sets who is told when a node changes its epoch, vote or leader. */
  public void setElectionListener(Consumer<QuorumNode> electionListener) {
    this.electionListener = electionListener;
  }

  /** Returns the state of every node, for a failure report. */
  public String describeNodes() {
    return nodes.stream().map(QuorumCluster::describeNode).collect(Collectors.joining("\n"));
  }

  public VoterSet getInitialVoters() {
    return initialVoters;
  }

  Machine getClientMachine() {
    return client.getMachine();
  }

  void handleExit(QuorumNode node) {
    exitListener.accept(node);
  }

  void handleElectionChange(QuorumNode node) {
    electionListener.accept(node);
  }

  RaftListener createApplication(ReplicaHost host) {
    return applicationFactory.apply(host);
  }

  RaftConfig createRaftConfig(QuorumNode node) {
    List<RaftEndpoint> controllers =
        nodes.stream().filter(QuorumNode::isController).map(QuorumNode::getEndpoint).toList();
    return new RaftConfig(
        CLUSTER_ID,
        node.getKey(),
        node.isController() ? List.of(node.getEndpoint()) : List.of(),
        LISTENER_NAME,
        spec.isDynamic() ? VoterSet.EMPTY : initialVoters,
        node.hasBootstrapServers() && (spec.isDynamic() || spec.spareCount() > 0)
            ? controllers
            : List.of(),
        node.isController(),
        spec.isAutoJoinEnabled(),
        spec.isStrict() || node.getImplementation() != Implementation.TOWLINE,
        spec.fetchMaxBytes(),
        spec.fetchMaxBytes(),
        spec.tailMaxBytes(),
        node.getTimeouts());
  }

  DirectoryConfig createDirectoryConfig() {
    return new DirectoryConfig(
        isWitnessInMemory
            ? new WitnessLocation.Memory(
                QuorumNode.METADATA_DIRECTORY,
                QuorumNode.MEMORY_WITNESS_DIRECTORY,
                QuorumNode.WITNESS_DIRECTORY)
            : new WitnessLocation.OtherDevice(
                QuorumNode.METADATA_DIRECTORY, QuorumNode.WITNESS_DIRECTORY),
        new LogConfig(SEGMENT_BYTES, Long.MAX_VALUE, 1024, 0),
        spec.retentionBytes(),
        -1);
  }

  private Voter toVoter(QuorumNode node) {
    return spec.isDynamic()
        ? new Voter(node.getKey(), List.of(node.getEndpoint()), (short) 0, (short) 1)
        : Voter.createStatic(node.getId(), node.getEndpoint());
  }

  private static String describeNode(QuorumNode node) {
    ReplicaHost host = node.findHost();
    if (host == null) {
      return node.getId() + ": down";
    }
    QuorumView view = host.getView();
    return "%d: %s %s epoch=%d leader=%d logEnd=%s delivered=%d voters=%s %s %s"
        .formatted(
            node.getId(),
            node.getImplementation(),
            view.role(),
            view.epoch(),
            view.leaderId(),
            view.log().end(),
            host.getDeliveredOffset(),
            view.voterSet().voters().stream().map(Voter::nodeId).toList(),
            view.recoveryPhase(),
            Objects.toString(view.recoveryStatus(), ""));
  }
}
