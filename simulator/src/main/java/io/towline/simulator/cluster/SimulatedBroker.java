package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.fetch.Fetcher;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.Environment;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.Replica;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.produce.Producer;
import io.towline.broker.replication.Peers;
import io.towline.config.Config;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.RequestMemory;
import io.towline.network.RequestSender;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.raft.RaftListener;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.Machine;
import io.towline.simulator.quorum.ReplicaHost;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The production data plane and log store in one simulated process. */
final class SimulatedBroker implements MetadataListener, Peers {
  static final Path DATA_DIRECTORY = Path.of("/data");
  static final String LISTENER_NAME = "PLAINTEXT";

  private static final int MAINTENANCE_INTERVAL_MS = 400;

  /** Work on the log store. */
  private interface StoreTask {
    void run(LogStore store) throws IOException;
  }

  private final ReplicaHost host;
  private final SimulatedCluster cluster;
  private final int brokerId;
  private final MetadataReplay replay;
  private final ProcessThread thread;
  private @Nullable LogStore store;
  private @Nullable DataPlane plane;
  private @Nullable BrokerMembership membership;
  private MetadataUpdate latestUpdate = MetadataUpdate.NONE;
  private MetadataImage appliedImage = MetadataImage.EMPTY;
  private long brokerEpoch = -1;
  private boolean isCommitScheduled;

  SimulatedBroker(ReplicaHost host, SimulatedCluster cluster) {
    this.host = host;
    this.cluster = cluster;
    brokerId = host.getNode().getId();
    replay = new MetadataReplay(host, cluster, this);
    thread = new ProcessThread(host, cluster.getFailures(), this::scheduleCommit);
    host.getServer()
        .addHandler(
            ProduceRequest.class,
            call ->
                thread.execute(() ->
                    requireNonNull(plane)
                        .getProduceHandler()
                        .handle(
                            (ProduceRequest) call.getRequest(),
                            new Producer(
                                Messages.CALLER,
                                call.getVersion(),
                                LISTENER_NAME,
                                thread,
                                () -> {},
                                call::sendResponse))));
    host.getServer()
        .addHandler(
            FetchRequest.class,
            call ->
                thread.execute(() ->
                    requireNonNull(plane)
                        .getFetchHandler()
                        .handle(
                            (FetchRequest) call.getRequest(),
                            new Fetcher(
                                Messages.CALLER,
                                call.getVersion(),
                                LISTENER_NAME,
                                thread,
                                RequestMemory.UNCOUNTED,
                                response ->
                                    call.sendResponse(
                                        Messages.copyResponse(
                                            (FetchRequest) call.getRequest(), response))))));
    thread.execute(this::recoverAndRegister);
  }

  RaftListener getRaftListener() {
    return replay;
  }

  MetadataImage getAppliedImage() {
    return appliedImage;
  }

  long getBrokerEpoch() {
    return brokerEpoch;
  }

  @Nullable Replica findReplica(PartitionId id) {
    return plane == null ? null : plane.getReplicas().find(id);
  }

  /**
   * Starts a controlled shutdown, at whose end the process closes its logs and runs {@code onExit}.
   */
  void beginShutdown(Runnable onExit) {
    thread.execute(() ->
        requireNonNull(membership)
            .requestShutdown(() -> {
              requireNonNull(plane).close();
              runOnStore(closing -> closing.close(brokerEpoch));
              host.getNode().kill();
              cluster.getScheduler().countEvent("controlled shutdown completed");
              onExit.run();
            }));
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    cluster.getHistory().checkImage(brokerId, update.image());
    latestUpdate = update;
    thread.execute(this::applyMetadata);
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

  private void recoverAndRegister() {
    Config config = cluster.createConfig(host.getNode());
    MemoryDisk disk = host.getNode().getMachine().getDisk();
    try {
      disk.createDirectories(DATA_DIRECTORY);
      store =
          LogStore.open(
              disk,
              getWitnessLocation(),
              cluster.getDirectoryId(brokerId),
              StoreConfig.from(config));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    store
        .getDamage()
        .forEach(damage -> cluster.getScheduler().trace(() -> brokerId + ": " + damage));
    var directory = new DataDirectory(cluster.getDirectoryId(brokerId), DATA_DIRECTORY, store);
    var directories = new LogDirectories(List.of(directory), thread.getWallClockMs());
    plane =
        new DataPlane(
            config,
            directories,
            new Environment(
                thread,
                thread,
                this,
                new SimulatedChannel(host, thread),
                cluster.getScheduler().getRandom(),
                new ResourceBudget(1 << 30, 1 << 30, 65_536)));
    membership = new BrokerMembership(host, thread, () -> appliedImage.endOffset() - 1);
    membership.register(directory.id(), directories.getPreviousBrokerEpoch(), this::startPlane);
    thread.repeat(
        () ->
            runOnStore(
                cluster
                    .getScheduler()
                    .pickRandom(
                        List.<StoreTask>of(
                            LogStore::commit, LogStore::writeBehind, LogStore::checkpoint))),
        MAINTENANCE_INTERVAL_MS);
  }

  /** Two of three brokers have the default location. */
  private WitnessLocation getWitnessLocation() {
    return brokerId % 3 == 0
        ? new WitnessLocation.OtherDevice(DATA_DIRECTORY, Path.of("/data-witness"))
        : new WitnessLocation.Memory(DATA_DIRECTORY, Machine.MEMORY_DIRECTORY, DATA_DIRECTORY);
  }

  private void startPlane(long epoch) {
    runOnStore(_ -> requireNonNull(plane).start(epoch));
    brokerEpoch = epoch;
    applyMetadata();
  }

  /** Applies nothing older than this run's registration, as the broker's lifecycle does. */
  private void applyMetadata() {
    MetadataImage image = latestUpdate.image();
    Broker registration = image.getBroker(brokerId);
    boolean hasStarted = appliedImage.endOffset() > 0;
    if (hasStarted
        || (latestUpdate.isCaughtUp()
            && registration != null
            && registration.epoch() == brokerEpoch)) {
      requireNonNull(plane).applyMetadata(image);
      appliedImage = image;
    }
  }

  private void scheduleCommit() {
    if (!isCommitScheduled
        && store != null
        && store.getLogs().stream()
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
      task.run(requireNonNull(store));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
