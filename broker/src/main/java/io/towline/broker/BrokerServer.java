package io.towline.broker;

import io.netty.channel.EventLoop;
import io.towline.broker.activity.ActivityMeter;
import io.towline.broker.admin.AdminApis;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.latency.ProcessorCounters;
import io.towline.broker.lifecycle.BrokerLifecycle;
import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.LifecycleEnvironment;
import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.broker.manager.Environment;
import io.towline.broker.manager.PartitionStatus;
import io.towline.broker.manager.ReplicaStatus;
import io.towline.broker.quota.ClientQuotas;
import io.towline.broker.quota.QuotaStatus;
import io.towline.broker.tiered.TieredEnvironment;
import io.towline.broker.transaction.SuccessorLookup;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.config.PluginRuntime;
import io.towline.coordinator.GroupCounts;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.ConfigValidator;
import io.towline.network.Authorizer;
import io.towline.network.EventLoopScheduler;
import io.towline.network.MetadataPriority;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ControllerChannel;
import io.towline.node.NetworkQuorumLink;
import io.towline.node.admin.LocalAdminApis;
import io.towline.node.follower.MetadataPublisher;
import io.towline.node.plugin.QuotaCallback;
import io.towline.node.relay.MetadataRelay;
import io.towline.node.relay.RelaySettings;
import io.towline.protocol.extension.RelayLevel;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftNode;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.store.LogStore;
import io.towline.storage.witness.WitnessLocation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link BrokerCore} on real threads, disks and listeners, with the admin APIs and quotas.
 */
public final class BrokerServer implements Closeable {
  /** After a controlled shutdown, clients get this long to learn their new leaders from here. */
  private static final int REDIRECTION_PERIOD_MS = 200;

  private static final int LOADER_THREAD_COUNT = 2;

  private final LogDirectories directories;
  private final ControllerChannel dataPlaneChannel;
  private final ControllerChannel expansionChannel;
  private final Server server;
  private final CompletableFuture<?> authorizerStartup;
  private final BrokerCore core;
  private final AdminApis admin;
  private final ClientQuotas quotas;
  private final ActivityMeter activityMeter;
  private final @Nullable RemoteStore remoteStore;
  private final DiskThreads diskExecutor = new DiskThreads("disk-read-");
  private final DiskThreads clientDiskExecutor = new DiskThreads("client-disk-read-");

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
  @SuppressWarnings("ThreadPriorityCheck") // The worker would inherit the replay thread's priority.
  public BrokerServer(
      Config config,
      Map<Path, MetaProperties> identities,
      Network network,
      RaftNode raft,
      MetadataPublisher publisher,
      Authorizer authorizer,
      @Nullable QuotaCallback quotaCallback,
      LocalAdminApis localAdmin)
      throws IOException {
    String clusterId = identities.values().iterator().next().clusterId();
    int brokerId = config.get(NodeSettings.NODE_ID);
    var dataPlaneLink = new NetworkQuorumLink(network, raft, network.clusterEventLoops().next());
    dataPlaneChannel = new ActiveControllerChannel(dataPlaneLink, Integer.toString(brokerId));
    expansionChannel = new ActiveControllerChannel(dataPlaneLink, Integer.toString(brokerId));
    remoteStore =
        ConfigValidator.supportsTieredTopics(config)
            ? PluginRuntime.loadAdapter(RemoteStore.Factory.class).createStore(config)
            : null;
    directories = LocalDirectories.openAll(config, identities, network.resources());
    server = network.createServer(Role.BROKER, authorizer);
    // A plug-in may need any one listener, and an unfenced broker, to prepare the other listeners.
    authorizerStartup =
        CompletableFuture.anyOf(
            network.listeners().getBound(Role.BROKER).stream()
                .map(endpoint -> authorizer.getStartup(endpoint.listenerName()))
                .toArray(CompletableFuture<?>[]::new));
    Function<String, EventLoop> eventLoops = name -> network.createEventLoops(name, 1).next();
    EventLoop heartbeatLoop = eventLoops.apply("broker-heartbeat");
    heartbeatLoop.execute(MetadataPriority::applyToCurrentThread);
    // On a thread of its own, so that no response waits behind produce traffic.
    EventLoop forwarderLoop = eventLoops.apply("forwarder");
    forwarderLoop.execute(MetadataPriority::applyToCurrentThread);
    RelayLevel relayLevel = RelaySettings.getRelayLevel(config, network.listeners());
    core =
        new BrokerCore(
            new BrokerEnvironment(
                config,
                clusterId,
                directories,
                new Environment(
                    new EventLoopScheduler(network.clusterEventLoops().next()),
                    diskExecutor,
                    clientDiskExecutor,
                    NetworkPeers.createForSessions(network, brokerId),
                    NetworkPeers.createForCatchUp(network, brokerId),
                    dataPlaneChannel,
                    new SecureRandom(),
                    network.resources(),
                    new ProcessorCounters(Path.of("/proc/stat"))::checkContention),
                new LifecycleEnvironment(
                    new NetworkQuorumLink(network, raft, heartbeatLoop),
                    LocalDisk.INSTANCE,
                    new SecureRandom(),
                    network.listeners().getAdvertised(Role.BROKER),
                    relayLevel),
                expansionChannel,
                new NetworkQuorumLink(network, raft, forwarderLoop),
                // The worker ends with the process, because the publisher outlives this server.
                Executors.newSingleThreadExecutor(
                    Thread.ofPlatform()
                        .name("broker-metadata")
                        .priority(Thread.NORM_PRIORITY)
                        .daemon()
                        .factory()),
                eventLoops.andThen(EventLoopScheduler::new),
                this::executeOnLoader,
                publisher::getImage,
                () -> raft.getStatus().confirmedLeaderId(),
                dataPlaneLink::getVoterAddresses,
                new MetadataRelay(
                    config, relayLevel, network.listeners().getOutboundName(Role.BROKER), raft),
                new Host(config, network, server, Optional.ofNullable(remoteStore))));
    admin =
        new AdminApis(
            config,
            clusterId,
            network,
            raft,
            publisher::getImage,
            core.getForwarder(),
            core.getTopicCreator(),
            localAdmin,
            directories);
    quotas = new ClientQuotas(config, server, publisher::getImage, quotaCallback);
    activityMeter = core.createActivityMeter(brokerId, MonotonicClock::getMs);
    core.registerApis(quotas);
    var successors = new SuccessorLookup(core.getDataPlane());
    core.getDataPlane().getReplicas().setConfirmationListener(successors::queryPeers);
    admin.registerApis(quotas, server::getApiVersions, successors);
    core.getMetadataListeners().forEach(publisher::addListener);
  }

  /** Registers, catches up and blocks until the broker is unfenced. {@link #close} aborts it. */
  public void start() throws IOException, InterruptedException {
    try {
      core.getLifecycle().start(authorizerStartup).get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  public BrokerLifecycle.State getState() {
    return core.getLifecycle().getState();
  }

  public ActivityMeter getActivityMeter() {
    return activityMeter;
  }

  public QuotaStatus getQuotaStatus() {
    return quotas.getStatus();
  }

  public CompletableFuture<GroupCounts> countGroups() {
    return core.countGroups();
  }

  public List<PartitionStatus> listPartitions() {
    return core.getDataPlane().listPartitions();
  }

  public ReplicaStatus getReplicaStatus() {
    return core.getDataPlane().getStatus();
  }

  /** Shuts down in a controlled way and syncs every log. Call it before the Raft node closes. */
  @Override
  public void close() throws IOException {
    boolean wasServing = getState() == BrokerLifecycle.State.RUNNING;
    core.getLifecycle().stop().join();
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
    expansionChannel.close();
    core.getDataPlane().close();
    if (remoteStore != null) {
      remoteStore.close();
    }
    diskExecutor.shutdown();
    clientDiskExecutor.shutdown();
    LocalDirectories.closeAll(directories, core.getBroker().getEpoch());
  }

  private void executeOnLoader(Runnable task) {
    if (!loaderThreads.isShutdown()) {
      loaderThreads.execute(task);
    }
  }

  private record Host(
      Config config, Network network, Server server, Optional<RemoteStore> remoteStore)
      implements BrokerEnvironment.Host {
    @Override
    public void requireAdmission(MetadataImage image) throws BrokerStartException {
      StockFeatureCheck.requireAdmission(image, config);
    }

    @Override
    public WitnessLocation getWitnessLocation(Path logDirectory) throws IOException {
      return WitnessLocation.choose(config, logDirectory);
    }

    @Override
    public void startStore(LogStore store) {
      store.start();
    }

    @Override
    public Optional<TieredEnvironment> createTieredEnvironment() {
      // Its threads end with the process, since the shutdown must not wait for the store.
      return remoteStore.map(store ->
          new TieredEnvironment(
              store,
              new EventLoopScheduler(network.createEventLoops("tiered", 1).next()),
              DiskThreads.createPool("tiered-scan-"),
              LocalDisk.INSTANCE));
    }

    @Override
    public void openListeners() {
      server.start();
    }
  }
}
