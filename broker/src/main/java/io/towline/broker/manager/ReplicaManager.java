package io.towline.broker.manager;

import static java.util.Objects.requireNonNull;

import io.netty.util.AttributeKey;
import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.directory.LogDirsHandler;
import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.latency.ProcessorCounters;
import io.towline.broker.partition.DeletedProducers;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.EventLoopScheduler;
import io.towline.network.Exchange;
import io.towline.network.Network;
import io.towline.node.ControllerChannel;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DeleteRecordsResponse;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.storage.MetaProperties;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.LogStores;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a broker's {@link DataPlane} on real disks, threads and connections. */
public final class ReplicaManager implements Closeable {
  private static final AttributeKey<ConsumerConfirmations> CONFIRMATIONS =
      AttributeKey.valueOf(ReplicaManager.class, "confirmations");
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);
  private static final int DISK_THREAD_COUNT = 4;

  private final LogDirectories directories;
  private final DataPlane plane;

  private final ExecutorService diskExecutor = createDiskExecutor("disk-read-");
  private final ExecutorService clientDiskExecutor = createDiskExecutor("client-disk-read-");

  private ReplicaManager(
      Config config, LogDirectories directories, Network network, ControllerChannel controller) {
    this.directories = directories;
    var environment =
        new Environment(
            new EventLoopScheduler(network.clusterEventLoops().next()),
            diskExecutor,
            clientDiskExecutor,
            new NetworkPeers(network, config.get(NodeSettings.NODE_ID)),
            controller,
            new SecureRandom(),
            network.resources(),
            new ProcessorCounters(Path.of("/proc/stat"))::checkContention);
    plane = new DataPlane(config, directories, environment);
  }

  /**
   * Recovers the locked directories {@code identities}. One that cannot be read is offline.
   *
   * @throws IOException if all are offline
   */
  public static ReplicaManager open(
      Config config,
      Map<Path, MetaProperties> identities,
      Network network,
      ControllerChannel controller)
      throws IOException {
    var directories =
        new LogDirectories(
            openDirectories(config, identities, network.resources()),
            System.currentTimeMillis(),
            network.resources().getPool(MemoryOwner.PRODUCER_STATE));

    if (directories.getOnline().isEmpty()) {
      throw new IOException(
          "None of the log directories %s can be opened".formatted(identities.keySet()));
    }
    return new ReplicaManager(config, directories, network, controller);
  }

  public DataPlane getDataPlane() {
    return plane;
  }

  /** Returns the {@code previousBrokerEpoch} of the registration. */
  public long getPreviousBrokerEpoch() {
    return directories.getPreviousBrokerEpoch();
  }

  /** See {@link LogStore#setRetentionLimit}. */
  public void setRetentionLimit(LongSupplier maxTimeMs) {
    directories
        .getOnline()
        .forEach(directory -> requireNonNull(directory.store()).setRetentionLimit(maxTimeMs));
  }

  /** Returns the directories to register. */
  public List<Uuid> getOnlineDirectoryIds() {
    return directories.getOnline().stream().map(DataDirectory::id).toList();
  }

  /** Returns the directories that heartbeats report as failed. */
  public List<Uuid> getOfflineDirectoryIds() {
    return directories.getAll().stream()
        .filter(directory -> !directories.isOnline(directory))
        .map(DataDirectory::id)
        .toList();
  }

  public void registerApis(ApiRegistry registry) {
    var lookups = new OffsetLookups(plane.getReplicas());
    var admin = new ReplicaAdmin(plane.getReplicas());
    LogDirsHandler logDirs = plane.createLogDirsHandler();
    registry.register(ProduceRequest.class, new ProduceEndpoint(plane.getProduceHandler())::handle);
    registry.register(FetchRequest.class, this::handleFetch);
    registry.register(
        WriteTxnMarkersRequest.class,
        exchange -> plane.getMarkerHandler().handle(exchange, exchange.scheduler()));

    registry.register(
        ListOffsetsRequest.class,
        exchange -> {
          Executor executor =
              OffsetLookups.needsDisk(exchange.request())
                  ? clientDiskExecutor
                  : exchange.eventLoop();
          lookups.listOffsets(
              exchange.request(),
              exchange.version(),
              exchange.caller(),
              executor,
              exchange::sendResponse);
        });
    registry.register(
        OffsetForLeaderEpochRequest.class,
        exchange ->
            lookups.findEpochEnds(
                exchange.request(),
                exchange.caller(),
                exchange.eventLoop(),
                exchange::sendResponse));

    registry.register(
        DeleteRecordsRequest.class,
        exchange ->
            admin.deleteRecords(
                exchange.request(),
                exchange.caller(),
                exchange.scheduler(),
                response ->
                    clientDiskExecutor.execute(() -> respondOnceDurable(exchange, response))));
    registry.register(
        DescribeLogDirsRequest.class,
        exchange ->
            clientDiskExecutor.execute(() ->
                exchange.sendResponse(logDirs.describe(exchange.request(), exchange.caller()))));
    registry.register(
        AlterReplicaLogDirsRequest.class,
        exchange ->
            exchange.sendResponse(
                logDirs.alterReplicaLogDirs(exchange.request(), exchange.caller())));
    registry.register(
        DescribeProducersRequest.class,
        exchange ->
            admin.describeProducers(
                exchange.request(),
                exchange.caller(),
                exchange.eventLoop(),
                exchange::sendResponse));
  }

  /** Starts under the epoch of this run's registration, before any metadata is applied. */
  public void start(long brokerEpoch) throws IOException {
    plane.start(brokerEpoch);
    directories.getOnline().forEach(directory -> requireNonNull(directory.store()).start());
  }

  /** Applies {@code image}, unless it is older than one already applied. Thread-safe. */
  public void applyMetadata(MetadataImage image) {
    plane.applyMetadata(image);
  }

  /** Stops the replicas and syncs their logs. Call it before the network closes. */
  @Override
  public void close() throws IOException {
    plane.close();
    diskExecutor.shutdown();
    clientDiskExecutor.shutdown();
    long brokerEpoch = plane.getReplicas().getBroker().getEpoch();
    for (DataDirectory directory : directories.getAll()) {
      LogStore store = directory.store();
      if (store != null && directories.isOnline(directory)) {
        LogStores.releaseStore(
            store, brokerEpoch >= 0 ? brokerEpoch : store.getCleanShutdownEpoch().orElse(-1));
      } else if (store != null) {
        store.close();
      }
    }
  }

  /**
   * The queue is bounded by the connections, each of which has one read in progress at most. Tasks
   * that arrive after the shutdown are dropped.
   */
  private static ExecutorService createDiskExecutor(String namePrefix) {
    return new ThreadPoolExecutor(
        DISK_THREAD_COUNT,
        DISK_THREAD_COUNT,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {

    var fetcher =
        new FetchOrigin(
            exchange.caller(),
            exchange.version(),
            exchange.listenerName(),
            exchange.scheduler(),
            exchange.connection().getOrCreateAttribute(CONFIRMATIONS, ConsumerConfirmations::new),
            exchange.memory(),
            exchange::sendResponse);
    FetchHandler handler = plane.getFetchHandler();
    if (exchange.request().getSenderId() >= 0) {
      exchange
          .connection()
          .setNextRequestListener(
              () -> handler.interruptPoll(exchange.request(), exchange.caller()));
    }
    handler.handle(exchange.request(), fetcher);
  }

  /** Keeps a crash from bringing back records whose deletion was acknowledged. */
  private void respondOnceDurable(
      Exchange<DeleteRecordsRequest, DeleteRecordsResponse> exchange,
      DeleteRecordsResponse response) {
    try {
      for (DataDirectory directory : directories.getOnline()) {
        requireNonNull(directory.store()).commit();
      }
      exchange.sendResponse(response);
    } catch (IOException e) {
      LOG.warn("Cannot confirm a DeleteRecords request: {}", e.toString());
      exchange.closeConnection();
    }
  }

  private static List<DataDirectory> openDirectories(
      Config config, Map<Path, MetaProperties> identities, ResourceBudget budget)
      throws IOException {
    Map<Uuid, LogStore> stores =
        LogStores.acquireAll(
            config,
            identities,
            budget,
            () -> new DeletedProducers(System.currentTimeMillis()),
            (path, error) -> LOG.error("Log directory {} is offline: {}", path, error.toString()));
    var directories = new ArrayList<DataDirectory>();
    identities.forEach((path, identity) ->
        directories.add(
            new DataDirectory(identity.directoryId(), path, stores.get(identity.directoryId()))));
    return directories;
  }
}
