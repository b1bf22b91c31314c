package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.Futures;
import io.towline.node.admin.StatusValues;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.raft.RaftListener;
import io.towline.simulator.engine.Connection;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedProcess;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.simulator.quorum.ReplicaHost;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a controller on each voter of a simulated quorum, and a broker on each observer. */
final class SimulatedCluster {
  static final String DATA_TOPIC_NAME = "data";

  /** Short, because the simulated network loses messages that TCP would retransmit. */
  static final int ATTEMPT_TIMEOUT_MS = 700;

  static final int CLIENT_TIMEOUT_MS = 1_200;

  private static final int CLIENT_MACHINE_ID = 1_000;

  private final Scheduler scheduler;
  private final UncaughtFailures failures;
  private final MetadataVersion metadataVersion;
  private final Map<String, String> settings;
  private final MetadataHistory history;
  private final QuorumCluster quorum;
  private final SimulatedProcess client;
  private final Map<Integer, SimulatedController> controllers = new TreeMap<>();
  private final Map<Integer, SimulatedBroker> brokers = new HashMap<>();
  private final Map<Integer, Uuid> directoryIds = new HashMap<>();
  private final Map<Integer, Boolean> fenceSupport = new HashMap<>();
  private final List<QuorumNode> brokerNodes;
  private final List<RecordTracker> trackers = new ArrayList<>();
  private final SimulatedStore store;
  private boolean hasTwoDirectories;
  private boolean hasRacks;

  SimulatedCluster(
      Scheduler scheduler,
      UncaughtFailures failures,
      ClusterSpec spec,
      MetadataVersion metadataVersion,
      Map<String, String> settings) {
    this.scheduler = scheduler;
    this.failures = failures;
    this.metadataVersion = metadataVersion;
    this.settings = settings;
    store = new SimulatedStore(scheduler);
    history = new MetadataHistory(scheduler);
    quorum = new QuorumCluster(scheduler, spec, this::createApplication);
    quorum.setWitnessInMemory(scheduler.getRandom().nextBoolean());
    client = quorum.getNetwork().addMachine(CLIENT_MACHINE_ID).startProcess();
    brokerNodes = quorum.getNodes().stream().filter(node -> !node.isController()).toList();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  UncaughtFailures getFailures() {
    return failures;
  }

  SimulatedStore getStore() {
    return store;
  }

  MetadataHistory getHistory() {
    return history;
  }

  QuorumCluster getQuorum() {
    return quorum;
  }

  List<QuorumNode> getBrokerNodes() {
    return brokerNodes;
  }

  /** Returns each controller's latest process, which may have ended. */
  Collection<SimulatedController> getControllers() {
    return controllers.values();
  }

  /** Returns the broker's running process, or null. */
  @Nullable SimulatedBroker findBroker(int brokerId) {
    return quorum.getNode(brokerId).findHost() == null ? null : brokers.get(brokerId);
  }

  @Nullable PartitionReplica findReplica(int brokerId, PartitionId id) {
    SimulatedBroker broker = findBroker(brokerId);
    return broker == null ? null : broker.findReplica(id);
  }

  /** Returns one tracker for each partition of the data topic. */
  List<RecordTracker> getTrackers() {
    return trackers;
  }

  /** Starts the trackers, once the data topic exists. */
  void openTrackers() {
    Topic topic = requireNonNull(history.getLatestImage().getTopic(DATA_TOPIC_NAME));
    IntStream.range(0, topic.partitionCount())
        .forEach(index -> trackers.add(new RecordTracker(new PartitionId(topic.id(), index))));
  }

  /** Returns the latest committed state of a tracker's partition. */
  Partition getPartition(RecordTracker tracker) {
    return requireNonNull(
        history.getLatestImage().getPartition(tracker.getId().topicId(), tracker.getId().index()));
  }

  /** Tells the controllers that the process of {@code nodeId} has ended, if it is a broker. */
  void reportExit(int nodeId) {
    Broker registration = history.getLatestImage().getBroker(nodeId);
    if (registration != null) {
      getControllers().forEach(controller -> controller.reportBrokerExit(registration));
    }
  }

  /** Must precede the start of the brokers. */
  void addSecondDirectories() {
    hasTwoDirectories = true;
  }

  boolean hasTwoDirectories() {
    return hasTwoDirectories;
  }

  Uuid getDirectoryId(int brokerId) {
    return directoryIds.computeIfAbsent(brokerId, _ -> Uuid.generate(scheduler.getRandom()));
  }

  /** Gives a broker's data directory a new id, as formatting does. */
  void replaceDirectoryId(int brokerId) {
    directoryIds.remove(brokerId);
  }

  /** Decides {@link #getOrDrawFenceSupport} for all controllers. It must precede their start. */
  void setFenceSupport(boolean isSupported) {
    quorum.getNodes().forEach(node -> fenceSupport.put(node.getId(), isSupported));
  }

  /** Returns false for a quarter of the controllers, which brokers must treat like stock ones. */
  boolean getOrDrawFenceSupport(int controllerId) {
    return fenceSupport.computeIfAbsent(controllerId, _ -> scheduler.getRandom().nextInt(4) > 0);
  }

  Config createConfig(QuorumNode node) {
    return new Config("simulation", settings)
        .withOverrides(Map.of(NodeSettings.NODE_ID.name(), Integer.toString(node.getId())))
        .withOverrides(hasRacks ? Map.of("broker.rack", RackFaults.getRack(node)) : Map.of());
  }

  /** Gives each broker that starts later the rack of {@link RackFaults#getRack}. */
  void assignRacks() {
    hasRacks = true;
  }

  ByteBuffer createBootstrapBatch() {
    return MetadataBatchBuilder.encode(
        BootstrapRecords.create(metadataVersion, Map.of(), List.of()), metadataVersion, 0);
  }

  /** Asks a random broker for the leader, so that deposed leaders keep getting requests. */
  QuorumNode pickLeader(PartitionId id) {
    QuorumNode metadataSource = scheduler.pickRandom(brokerNodes);
    SimulatedBroker broker = findBroker(metadataSource.getId());
    Partition partition =
        broker == null ? null : broker.getAppliedImage().getPartition(id.topicId(), id.index());
    return partition == null || !partition.hasLeader()
        ? metadataSource
        : quorum.getNode(partition.leader());
  }

  /** Sends a request from the clients' machine. The response is null after a connection failure. */
  <R extends Response> void sendRequest(
      QuorumNode node, Request<R> request, Consumer<@Nullable R> responseListener) {
    sendRequest(node, request, CLIENT_TIMEOUT_MS, responseListener);
  }

  <R extends Response> void sendRequest(
      QuorumNode node, Request<R> request, int timeoutMs, Consumer<@Nullable R> responseListener) {
    var sender = new SimulatedSender(connectClient(node), Runnable::run);
    Futures.handleResult(
        sender.send(request, timeoutMs), (response, _) -> responseListener.accept(response));
  }

  Connection connectClient(QuorumNode node) {
    return quorum.getNetwork().connect(client, node.getMachine().getHostName());
  }

  /** Runs until {@code condition} holds, and checks each leader's log after every step. */
  boolean runUntil(BooleanSupplier condition, long timeoutMs) {
    return scheduler.runUntil(
        () -> {
          failures.rethrow();
          for (RecordTracker tracker : trackers) {
            Partition partition = getPartition(tracker);
            if (partition.hasLeader()) {
              tracker.checkLeader(
                  partition.leaderEpoch(), findReplica(partition.leader(), tracker.getId()));
            } else {
              tracker.checkBlockedEpochs(partition);
            }
          }
          return condition.getAsBoolean();
        },
        timeoutMs);
  }

  private RaftListener createApplication(ReplicaHost host) {
    int nodeId = host.getNode().getId();
    var statusValues = new StatusValues();
    statusValues.addClock(nodeId, host.getNode().getMachine()::getWallClockMs);
    host.getServer()
        .addHandler(
            DescribeConfigsRequest.class,
            call ->
                call.sendResponse(
                    requireNonNull(
                        statusValues.describeValue(
                            (DescribeConfigsRequest) call.getRequest(), Messages.CALLER))));
    if (host.getNode().isController()) {
      var controller = new SimulatedController(host, this);
      controllers.put(nodeId, controller);
      return controller.getRaftListener();
    }
    var broker = new SimulatedBroker(host, this);
    brokers.put(nodeId, broker);
    return broker.getRaftListener();
  }
}
