package io.towline.broker;

import io.towline.broker.admin.AdminApis;
import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.CoordinatorLookup;
import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.forward.Forwarder;
import io.towline.broker.group.GroupApis;
import io.towline.broker.lifecycle.BrokerLifecycle;
import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.ControllerClock;
import io.towline.broker.lifecycle.LifecycleEnvironment;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.ReplicaManager;
import io.towline.broker.produce.ProducerIdAllocator;
import io.towline.broker.quota.ClientQuotas;
import io.towline.broker.quota.QuotaStatus;
import io.towline.broker.transaction.BrokerClusterAccess;
import io.towline.broker.transaction.SuccessorLookup;
import io.towline.broker.transaction.TransactionApis;
import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.config.resource.MemoryOwner;
import io.towline.coordinator.GroupCounts;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Authorizer;
import io.towline.network.EventLoopScheduler;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.node.LeadershipLease;
import io.towline.node.NetworkQuorumLink;
import io.towline.node.admin.LocalAdminApis;
import io.towline.node.follower.MetadataPublisher;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.raft.RaftNode;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The broker role of a process: its partitions, its listeners and its cluster membership. */
public final class BrokerServer implements Closeable {
  /** After a controlled shutdown, clients get this long to learn their new leaders from here. */
  private static final int REDIRECTION_PERIOD_MS = 200;

  private static final int LOADER_THREAD_COUNT = 2;

  private final Map<Path, MetaProperties> identities;
  private final ControllerChannel dataPlaneChannel;
  private final ReplicaManager replicas;
  private final Server server;
  private final AdminApis admin;
  private final ClientQuotas quotas;
  private final GroupApis groups;
  private final List<CoordinatorListings<?>> listings = new ArrayList<>();
  private final BrokerLifecycle lifecycle;

  /** Reads coordinators' partitions after an election. Its queue holds about one task for each. */
  private final ExecutorService loaderThreads =
      Executors.newFixedThreadPool(
          LOADER_THREAD_COUNT,
          Thread.ofPlatform().name("coordinator-loader-", 0).daemon().factory());

  /**
   * Recovers the log directories, and accepts no connection yet.
   *
   * @param identities the locked log directories
   */
  public BrokerServer(
      Config config,
      Map<Path, MetaProperties> identities,
      Network network,
      RaftNode raft,
      MetadataPublisher publisher,
      Authorizer authorizer,
      LocalAdminApis localAdmin)
      throws IOException {
    this.identities = identities;
    MetaProperties identity = identities.values().iterator().next();
    // The worker ends with the process, because the publisher outlives this server.
    var applier =
        new MetadataApplier(
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("broker-metadata").daemon().factory()));
    dataPlaneChannel =
        new ActiveControllerChannel(
            new NetworkQuorumLink(network, raft, network.clusterEventLoops().next()),
            Integer.toString(identity.nodeId()));
    replicas = ReplicaManager.open(config, identities, network, dataPlaneChannel);
    server = network.createServer(Role.BROKER, authorizer);
    // On a thread of its own, so that no controller's response waits behind produce traffic.
    var forwarder =
        new Forwarder(
            new NetworkQuorumLink(network, raft, network.createEventLoops("forwarder", 1).next()),
            identity.nodeId(),
            applier);
    publisher.addListener(forwarder.getLogListener());
    replicas.getDataPlane().getReplicas().getBroker().setMetadataCheck(forwarder::confirmCommitted);
    admin =
        new AdminApis(
            config,
            identity.clusterId(),
            network,
            raft,
            publisher::getImage,
            forwarder,
            localAdmin);
    var environment =
        new LifecycleEnvironment(
            new NetworkQuorumLink(
                network, raft, network.createEventLoops("broker-heartbeat", 1).next()),
            LocalDisk.INSTANCE,
            new SecureRandom(),
            network.listeners().getAdvertised(Role.BROKER));
    lifecycle =
        new BrokerLifecycle(
            config,
            identity.clusterId(),
            environment,
            applier,
            new Member(identity.nodeId(), network));
    replicas.getDataPlane().setDirectoryFailureListener(lifecycle::triggerHeartbeat);

    quotas = new ClientQuotas(config, server, publisher::getImage);
    var recorder = new ExemptionRecorder(quotas, replicas.getDataPlane().getReplicas().getBroker());
    replicas.registerApis(recorder);
    admin.registerApis(
        quotas, server::getApiVersions, new SuccessorLookup(replicas.getDataPlane()));
    groups = startCoordinators(config, network, recorder, publisher::getImage, forwarder);
    var controllerClock =
        new ControllerClock(
            replicas.getDataPlane().getReplicas().getBroker().getScheduler()::getNowMs,
            () -> {
              int leaderId = raft.getStatus().confirmedLeaderId();
              return leaderId >= 0 && leaderId != identity.nodeId();
            });
    replicas.setRetentionLimit(controllerClock::getTimeMs);
    replicas
        .getDataPlane()
        .getReplicas()
        .getBroker()
        .setControllerClock(controllerClock::getTimeMs);
    publisher.addListener(controllerClock);
    publisher.addListener(applier);
    publisher.addListener(update -> groups.handleMetadata(update.image()));
    listings.forEach(
        listing -> publisher.addListener(update -> listing.handleMetadata(update.image())));
  }

  private GroupApis startCoordinators(
      Config config,
      Network network,
      ApiRegistry registry,
      Supplier<MetadataImage> images,
      Forwarder forwarder) {
    DataPlane plane = replicas.getDataPlane();
    var lookup =
        new CoordinatorLookup(config, images, plane, admin.getTopicCreator()::createInternal);
    registry.register(FindCoordinatorRequest.class, lookup::handle);

    CoordinatorThread transactionThread =
        createCoordinatorThread("transaction-coordinator", network, images);
    var producerIds = new ProducerIdAllocator(plane.getReplicas().getBroker(), dataPlaneChannel);
    var clusterAccess =
        new BrokerClusterAccess(
            plane, transactionThread, producerIds, forwarder::queryHighWatermark);
    plane
        .getProduceHandler()
        .setDeletedTopicCheck(clusterAccess.createDeletedTopicCheck(transactionThread));
    var transactions =
        new TransactionApis(
            config,
            transactionThread,
            network.resources().getPool(MemoryOwner.TRANSACTION_STATE),
            plane,
            clusterAccess);
    transactions.registerApis(registry, producerIds, lookup);

    var groupApis =
        new GroupApis(
            config,
            createCoordinatorThread("group-coordinator", network, images),
            network.resources().getPool(MemoryOwner.GROUP_STATE),
            plane,
            transactions.getVerifier(),
            clusterAccess,
            forwarder::waitForCommitted);
    groupApis.registerApis(registry);
    listings.add(groupApis.getListings());
    listings.add(transactions.registerListing(registry, forwarder::waitForCommitted));
    listings.forEach(plane::addLeadershipListener);
    return groupApis;
  }

  private CoordinatorThread createCoordinatorThread(
      String name, Network network, Supplier<MetadataImage> images) {
    return new CoordinatorThread(
        new EventLoopScheduler(network.createEventLoops(name, 1).next()),
        task -> {
          if (!loaderThreads.isShutdown()) {
            loaderThreads.execute(task);
          }
        },
        new SecureRandom(),
        images,
        replicas.getDataPlane().getReplicas().getBroker()::getControllerClockMs);
  }

  /** Registers, catches up and blocks until the broker is unfenced. {@link #close} aborts it. */
  public void start() throws IOException, InterruptedException {
    try {
      lifecycle.start().get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  public BrokerLifecycle.State getState() {
    return lifecycle.getState();
  }

  public QuotaStatus getQuotaStatus() {
    return quotas.getStatus();
  }

  public CompletableFuture<GroupCounts> countGroups() {
    return groups.countGroups();
  }

  public ReplicaManager getReplicaManager() {
    return replicas;
  }

  /** Shuts down in a controlled way and syncs every log. Call it before the Raft node closes. */
  @Override
  public void close() throws IOException {
    boolean wasServing = lifecycle.getState() == BrokerLifecycle.State.RUNNING;
    lifecycle.stop().join();
    try {
      Thread.sleep(wasServing ? REDIRECTION_PERIOD_MS : 0);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    server.close();
    admin.close();
    // An interrupt would close the segment file that a loader is reading.
    loaderThreads.shutdown();
    dataPlaneChannel.close();
    replicas.close();
  }

  private final class Member implements BrokerLifecycle.Member {
    private final int brokerId;
    private final Network network;

    Member(int brokerId, Network network) {
      this.brokerId = brokerId;
      this.network = network;
    }

    @Override
    public void requireAdmission(MetadataImage image) throws BrokerStartException {
      StockFeatureCheck.requireAdmission(image, brokerId, network);
    }

    @Override
    public Map<Path, Uuid> getDirectoryIds() {
      List<Uuid> online = replicas.getOnlineDirectoryIds();
      return identities.entrySet().stream()
          .filter(directory -> online.contains(directory.getValue().directoryId()))
          .collect(
              Collectors.toMap(Map.Entry::getKey, directory -> directory.getValue().directoryId()));
    }

    @Override
    public List<Uuid> getOfflineDirectoryIds() {
      return replicas.getOfflineDirectoryIds();
    }

    @Override
    public LeadershipLease getLease() {
      return replicas.getDataPlane().getReplicas().getBroker().getLease();
    }

    @Override
    public List<Uuid> beginShutdown() {
      return replicas.getDataPlane().getReplicas().beginShutdown();
    }

    @Override
    public boolean isReplicatingBacklog() {
      return replicas.getDataPlane().getReplicas().isReplicatingBacklog();
    }

    @Override
    public long getPreviousEpoch() {
      return replicas.getPreviousBrokerEpoch();
    }

    @Override
    public void start(long brokerEpoch) throws IOException {
      replicas.start(brokerEpoch);
    }

    @Override
    public void applyMetadata(MetadataImage image) {
      replicas.applyMetadata(image);
    }

    @Override
    public void startServing() {
      listings.forEach(CoordinatorListings::recordServingStart);
      server.start();
    }
  }
}
