package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.BrokerCore;
import io.towline.broker.BrokerEnvironment;
import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.LifecycleEnvironment;
import io.towline.broker.manager.Environment;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.replication.Peers;
import io.towline.broker.tiered.TieredEnvironment;
import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.ConfigValidator;
import io.towline.network.Endpoint;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.SecurityProtocol;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.relay.MetadataRelay;
import io.towline.node.relay.RelaySettings;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.RelayLevel;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.RaftListener;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.Call;
import io.towline.simulator.engine.Machine;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.ReplicaHost;
import io.towline.storage.log.Log;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.LogStores;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Production's {@link BrokerCore} and log stores in one simulated process. */
final class SimulatedBroker implements MetadataListener, Peers {
  static final Path DATA_DIRECTORY = Path.of("/data");
  static final String LISTENER_NAME = "PLAINTEXT";

  private static final Path SECOND_DIRECTORY = Path.of("/data-2");
  private static final int MAINTENANCE_INTERVAL_MS = 400;
  private static final int RESTART_DELAY_MS = 250;

  /** Work on the log store. */
  private interface StoreTask {
    void run(LogStore store) throws IOException;
  }

  private final ReplicaHost host;
  private final SimulatedCluster cluster;
  private final int brokerId;
  private final MetadataReplay replay;
  private final ProcessThread thread;
  private final SimulatedRegistry registry;
  private final RelayLevel relayLevel;
  private final MetadataRelay metadataRelay;
  private final ResourceBudget resources = new ResourceBudget(1 << 30, 1 << 30, 65_536);
  private final List<LogStore> stores = new ArrayList<>();

  /** The metadata that arrives during recovery. A server starts its Raft node only afterwards. */
  private final List<Consumer<MetadataListener>> earlyEvents = new ArrayList<>();

  private @Nullable BrokerCore core;
  private MetadataImage receivedImage = MetadataImage.EMPTY;
  private boolean isServing;
  private boolean isStopping;
  private boolean isCommitScheduled;

  SimulatedBroker(ReplicaHost host, SimulatedCluster cluster) {
    this.host = host;
    this.cluster = cluster;
    brokerId = host.getNode().getId();
    replay = new MetadataReplay(host, cluster, this);
    thread = new ProcessThread(host, cluster.getFailures(), this::scheduleCommit);
    registry = new SimulatedRegistry(host, thread);
    Config config = cluster.createConfig(host.getNode());
    relayLevel = config.get(RelaySettings.DELIVERY).getRelayLevel();
    metadataRelay = new MetadataRelay(config, relayLevel, LISTENER_NAME, host);
    host.getServer().setRelayHandler(LISTENER_NAME, metadataRelay::handleFetch);
    host.getServer()
        .addHandler(CreateTopicsRequest.class, call -> forwardRequest(call.getRequest(), call));
    host.getServer()
        .addHandler(DeleteTopicsRequest.class, call -> forwardRequest(call.getRequest(), call));
    host.getServer().addHandler(DescribeQuorumRequest.class, this::relayHighWatermark);
    thread.execute(this::recoverAndRegister);
  }

  ResourceBudget getResources() {
    return resources;
  }

  RaftListener getRaftListener() {
    return replay;
  }

  MetadataImage getAppliedImage() {
    return core == null ? MetadataImage.EMPTY : core.getBroker().getImage();
  }

  MetadataImage getReceivedImage() {
    return receivedImage;
  }

  boolean hasLease() {
    return core != null && core.getBroker().getLease().isValid(thread.getNowMs());
  }

  long getBrokerEpoch() {
    return core == null ? -1 : core.getBroker().getEpoch();
  }

  @Nullable PartitionReplica findReplica(PartitionId id) {
    return core == null ? null : core.getDataPlane().getReplicas().find(id);
  }

  /**
   * Starts a controlled shutdown, at whose end the process closes its logs and runs {@code onExit}.
   */
  void beginShutdown(Runnable onExit) {
    if (isStopping) {
      return;
    }
    isStopping = true;
    thread.execute(() ->
        Futures.handleResult(
            requireNonNull(core).getLifecycle().stop(),
            (_, _) -> {
              requireNonNull(core).getDataPlane().close();
              runOnStore(closing -> closing.close(getBrokerEpoch()));
              host.getNode().kill();
              cluster.getScheduler().countEvent("controlled shutdown completed");
              onExit.run();
            }));
  }

  void compactLogs() {
    thread.execute(() ->
        runOnStore(store -> {
          store.getLogs().stream().filter(log -> log.getPolicy().compacts()).forEach(Log::roll);
          long passCount = store.getStatus().compactionCount();
          store.compact(thread.getWallClockMs());
          if (store.getStatus().compactionCount() > passCount) {
            cluster.getScheduler().countEvent("log compacted");
          }
          store.removeDeletedFiles();
        }));
  }

  void applyRetention() {
    thread.execute(() -> runOnStore(store -> store.applyRetention(thread.getWallClockMs())));
  }

  /** Starts to move a random replica to a random directory, which can also cancel a move. */
  void moveReplica() {
    thread.execute(() -> {
      List<PartitionReplica> replicas =
          requireNonNull(core).getDataPlane().getReplicas().getAll().stream()
              .sorted(Comparator.comparing(PartitionReplica::toString))
              .toList();
      if (replicas.isEmpty()) {
        return;
      }
      PartitionReplica replica = cluster.getScheduler().pickRandom(replicas);
      var topic =
          new AlterReplicaLogDirsRequest.Topic(
              replica.getTopic(), new int[] {replica.getId().index()});
      Path target = cluster.getScheduler().pickRandom(stores).getDirectory();
      var directory = new AlterReplicaLogDirsRequest.Directory(target.toString(), List.of(topic));
      cluster.getScheduler().countEvent("move between directories");
      cluster
          .getScheduler()
          .trace(() -> "move %s on %d to %s".formatted(replica, brokerId, target));
      var _ =
          requireNonNull(core)
              .getDataPlane()
              .createLogDirsHandler()
              .alterReplicaLogDirs(
                  new AlterReplicaLogDirsRequest(List.of(directory)), Messages.CALLER);
    });
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    cluster.getHistory().checkImage(brokerId, update.image());
    receivedImage = update.image();
    publishEvent(listener -> listener.handleUpdate(update));
    long brokerEpoch = getBrokerEpoch();
    Broker registration = update.image().getBroker(brokerId);
    if (brokerEpoch >= 0 && registration != null && registration.epoch() > brokerEpoch) {
      throw new AssertionError(
          "Epoch %d has replaced the registration of running broker %d in epoch %d"
              .formatted(registration.epoch(), brokerId, brokerEpoch));
    }
  }

  @Override
  public void handleReplay(List<RecordBatch> batches, MetadataImage latestImage) {
    publishEvent(listener -> listener.handleReplay(batches, latestImage));
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch, MetadataImage latestImage) {
    publishEvent(listener -> listener.handleLeaderChange(leaderId, epoch, latestImage));
  }

  @Override
  public Scheduler getScheduler(int peerId) {
    return thread;
  }

  @Override
  public RequestSender connect(Broker peer) {
    return new SimulatedSender(
        host.getCluster()
            .getNetwork()
            .connect(host.getProcess(), peer.endpoints().getFirst().host()),
        thread);
  }

  private void publishEvent(Consumer<MetadataListener> event) {
    if (core == null) {
      earlyEvents.add(event);
    } else {
      core.getMetadataListeners().forEach(event);
    }
  }

  private void recoverAndRegister() {
    Config config = cluster.createConfig(host.getNode());
    MemoryDisk disk = host.getNode().getMachine().getDisk();
    var directories =
        new LogDirectories(
            openDirectories(disk, config), thread.getWallClockMs(), new MemoryPool(Long.MAX_VALUE));
    var endpoint =
        new Endpoint(
            LISTENER_NAME,
            host.getNode().getMachine().getHostName(),
            9092,
            SecurityProtocol.PLAINTEXT);
    RandomGenerator random = cluster.getScheduler().getRandom();
    core =
        new BrokerCore(
            new BrokerEnvironment(
                config,
                QuorumCluster.CLUSTER_ID,
                directories,
                new Environment(
                    thread,
                    thread::execute,
                    thread::execute,
                    this,
                    this,
                    createChannel("data-plane"),
                    random,
                    resources,
                    () -> false),
                new LifecycleEnvironment(createLink(), disk, random, List.of(endpoint), relayLevel),
                createChannel("expansions"),
                createLink(),
                thread,
                _ -> thread,
                thread,
                this::getReceivedImage,
                this::getConfirmedLeaderId,
                this::getVoterAddresses,
                metadataRelay,
                new Host()));
    core.registerApis(registry);
    earlyEvents.forEach(this::publishEvent);
    earlyEvents.clear();
    Futures.handleResult(core.getLifecycle().start(), (_, failure) -> handleStartup(failure));
    thread.repeat(
        () ->
            runOnStore(
                cluster
                    .getScheduler()
                    .pickRandom(
                        List.<StoreTask>of(
                            LogStore::commit, LogStore::writeBehind, LogStore::checkpoint))),
        MAINTENANCE_INTERVAL_MS);
    thread.repeat(() -> runOnStore(LogStore::writeStrayCopies), MAINTENANCE_INTERVAL_MS);
  }

  private List<DataDirectory> openDirectories(MemoryDisk disk, Config config) {
    var locations = new LinkedHashMap<Uuid, WitnessLocation>();
    try {
      for (var entry : getDirectoryIds().entrySet()) {
        disk.createDirectories(entry.getKey());
        locations.put(entry.getValue(), getWitnessLocation(entry.getKey()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var opened = new ArrayList<DataDirectory>();
    LogStores.openAll(
            disk,
            locations,
            StoreConfig.from(config),
            (_, error) -> {
              throw new UncheckedIOException(error);
            })
        .forEach((directoryId, store) -> {
          stores.add(store);
          opened.add(new DataDirectory(directoryId, store.getDirectory(), store));
          store
              .getDamage()
              .forEach(damage -> cluster.getScheduler().trace(() -> brokerId + ": " + damage));
        });
    return opened;
  }

  private Map<Path, Uuid> getDirectoryIds() {
    Uuid firstId = cluster.getDirectoryId(brokerId);
    var ids = new LinkedHashMap<>(Map.of(DATA_DIRECTORY, firstId));
    if (cluster.hasTwoDirectories()) {
      ids.put(SECOND_DIRECTORY, new Uuid(firstId.high(), ~firstId.low()));
    }
    return ids;
  }

  /** Two of three brokers have the default location. */
  private WitnessLocation getWitnessLocation(Path directory) {
    return brokerId % 3 == 0
        ? new WitnessLocation.OtherDevice(directory, Path.of("/data-witness"))
        : new WitnessLocation.Memory(directory, Machine.MEMORY_DIRECTORY, directory);
  }

  private int getConfirmedLeaderId() {
    return host.getNode().hasView(_ -> true) ? host.getView().confirmedLeaderId() : -1;
  }

  private Map<Integer, InetSocketAddress> getVoterAddresses() {
    var addresses = new LinkedHashMap<Integer, InetSocketAddress>();
    for (Voter voter : host.getView().voterSet().voters()) {
      String hostName = host.getCluster().getNode(voter.nodeId()).getMachine().getHostName();
      addresses.put(voter.nodeId(), InetSocketAddress.createUnresolved(hostName, 0));
    }
    return addresses;
  }

  private ControllerChannel createChannel(String clientId) {
    return new ActiveControllerChannel(
        new SimulatedLink(host, thread), clientId, SimulatedCluster.ATTEMPT_TIMEOUT_MS);
  }

  private SimulatedLink createLink() {
    return new SimulatedLink(host, new ProcessThread(host, cluster.getFailures(), () -> {}));
  }

  private void handleStartup(@Nullable Throwable failure) {
    switch (failure) {
      case null -> {}
      case BrokerStartException _ when isStopping -> {}
      case BrokerStartException _ -> restartProcess("registration timed out");
      case IOException e -> throw new UncheckedIOException(e);
      default -> Futures.reportUncaught(failure);
    }
  }

  private void restartProcess(String event) {
    cluster.getScheduler().countEvent(event);
    host.getNode().kill();
    cluster.getScheduler().scheduleMs(RESTART_DELAY_MS, host.getNode()::start);
  }

  /** The simulated controller takes no DescribeQuorum in an envelope. */
  private void relayHighWatermark(Call call) {
    if (core == null) {
      // The thread's first task assembles the broker.
      thread.execute(() -> relayHighWatermark(call));
      return;
    }
    Futures.handleResult(
        requireNonNull(core).getForwarder().getReadIndex().queryOffset(),
        (offset, _) -> {
          var partition =
              new DescribeQuorumResponse.Partition(
                  0, (short) 0, "", -1, -1, requireNonNull(offset), List.of(), List.of());
          var topic =
              new DescribeQuorumResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(partition));
          call.sendResponse(new DescribeQuorumResponse((short) 0, "", List.of(topic), List.of()));
        });
  }

  private <R extends Response> void forwardRequest(Request<R> request, Call call) {
    if (!isServing) {
      return;
    }
    Futures.handleResult(
        requireNonNull(core)
            .getForwarder()
            .relayRequest(
                request, call.getVersion(), Messages.encodeRequestFrame(request), Messages.CALLER),
        (body, _) -> {
          if (body != null) {
            call.sendResponse(
                Api.forRequest(request).responseCodec().decode(body, call.getVersion()));
          }
        });
  }

  private final class Host implements BrokerEnvironment.Host {
    @Override
    public void requireAdmission(MetadataImage image) {
      // The check concerns stock brokers, and a simulated cluster has none.
    }

    @Override
    public WitnessLocation getWitnessLocation(Path logDirectory) {
      return SimulatedBroker.this.getWitnessLocation(logDirectory);
    }

    @Override
    public void startStore(LogStore store) {
      // The process's thread has done the stores' work since their recovery.
    }

    @Override
    public Optional<TieredEnvironment> createTieredEnvironment() {
      if (!ConfigValidator.supportsTieredTopics(cluster.createConfig(host.getNode()))) {
        return Optional.empty();
      }
      MemoryDisk disk = host.getNode().getMachine().getDisk();
      Supplier<ProcessThread> threads =
          () ->
              new ProcessThread(host, cluster.getFailures(), SimulatedBroker.this::scheduleCommit);
      return Optional.of(
          new TieredEnvironment(
              cluster.getStore().connect(threads.get(), disk), threads.get(), threads.get(), disk));
    }

    @Override
    public void openListeners() {
      isServing = true;
    }
  }

  private void scheduleCommit() {
    if (!isCommitScheduled
        && stores.stream()
            .flatMap(store -> store.getLogs().stream())
            .anyMatch(log -> log.getDurableEndOffset() < log.getEndOffset())) {
      isCommitScheduled = true;
      host.getProcess()
          .scheduleUs(
              host.getNode().getMachine().drawDiskDelayUs(),
              () ->
                  thread.execute(() -> {
                    isCommitScheduled = false;
                    runOnStore(LogStore::commit);
                  }));
    }
  }

  private void runOnStore(StoreTask task) {
    try {
      for (LogStore store : stores) {
        task.run(store);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
