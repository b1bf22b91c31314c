package io.towline.broker.manager;

import static java.util.Objects.requireNonNull;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.directory.LogDirsHandler;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.ResponseReader;
import io.towline.broker.latency.LatencyMonitor;
import io.towline.broker.partition.LeadershipListener;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ProducerMemory;
import io.towline.broker.partition.ReplicaCleanupGuard;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.SafetyChecks;
import io.towline.broker.partition.follower.FollowerReads;
import io.towline.broker.produce.MarkerHandler;
import io.towline.broker.produce.ProduceHandler;
import io.towline.broker.produce.TransactionVerifier;
import io.towline.broker.replication.FetchLimits;
import io.towline.broker.replication.PeerCopy;
import io.towline.broker.replication.Peers;
import io.towline.broker.replication.ProposalChannels;
import io.towline.broker.replication.ReplicaFetchers;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryOwner;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's replicas and the handlers that serve them. It owns no thread, socket or clock, so the
 * same code runs in a server and in a simulation.
 */
public final class DataPlane {
  private static final Logger LOG = LoggerFactory.getLogger(DataPlane.class);
  private static final long MAX_CHECK_INTERVAL_MS = 1_000;
  private static final long CONFIRMATION_INTERVAL_MS = 1_000;
  private static final long SESSION_EXPIRY_INTERVAL_MS = 60_000;
  private static final long PRODUCER_EXPIRY_INTERVAL_MS = 600_000;

  private final Config config;
  private final LocalBroker broker;
  private final Replicas replicas;
  private final LogDirectories directories;
  private final DynamicConfigs configs;
  private final ProduceHandler produceHandler;
  private final MarkerHandler markerHandler;
  private final FetchHandler fetchHandler;
  private final ReplicaRoles roles;
  private final Peers peers;
  private final Runnable directoryFailureListener;
  private final CompletableFuture<Void> firstImageApplied = new CompletableFuture<>();

  /** The wall clock minus the monotonic one, at its lowest, so that a step expires no producer. */
  private long minClockOffsetMs;

  /** {@code directoryFailureListener} runs when a directory has gone offline. */
  public DataPlane(
      Config config,
      LogDirectories directories,
      Environment environment,
      ProposalChannels proposalChannels,
      SafetyChecks checks,
      Runnable directoryFailureListener) {
    this.directoryFailureListener = directoryFailureListener;
    this.config = config;
    this.directories = directories;
    peers = environment.peers();
    configs = new DynamicConfigs(config);
    broker =
        new LocalBroker(
            config.get(NodeSettings.NODE_ID),
            environment.scheduler(),
            environment.diskExecutor(),
            config.get(ReplicaSettings.REPLICA_LAG_TIME_MAX_MS),
            config.get(ReplicaSettings.STALL_TIMEOUT_MS),
            environment.resources().getPool(MemoryOwner.LARGE_BATCHES).getLimitBytes(),
            environment.contentionCheck(),
            createFollowerReads(config),
            checks);
    replicas = new Replicas(broker, proposalChannels.urgent());
    produceHandler = new ProduceHandler(replicas);
    markerHandler = new MarkerHandler(replicas);
    fetchHandler =
        new FetchHandler(
            replicas,
            new ResponseReader(
                replicas,
                environment.diskExecutor(),
                environment.clientDiskExecutor(),
                config.get(ReplicaSettings.FETCH_MAX_BYTES)),
            config.get(ReplicaSettings.FETCH_SESSION_COUNT),
            config.get(ReplicaSettings.REPLICA_FETCH_WAIT_MAX_MS),
            environment.resources().getPool(MemoryOwner.FETCH_SESSIONS),
            environment.random());
    var limits =
        new FetchLimits(
            config.get(ReplicaSettings.REPLICA_FETCH_WAIT_MAX_MS),
            config.get(ReplicaSettings.REPLICA_FETCH_MAX_BYTES),
            config.get(ReplicaSettings.REPLICA_FETCH_RESPONSE_MAX_BYTES));
    roles =
        new ReplicaRoles(
            replicas,
            directories,
            configs,
            new ReplicaFetchers(
                broker,
                environment.peers(),
                environment.catchUpPeers(),
                proposalChannels.urgent(),
                limits),
            environment,
            proposalChannels,
            fetchHandler::expectFollower);
  }

  /**
   * Durably records this run's broker epoch. Metadata applies from that registration onward. A
   * directory that cannot record it goes offline.
   *
   * @throws IOException if no directory stays online
   */
  public void start(long brokerEpoch) throws IOException {
    // The first directory's write below switches all of them to brokerEpoch.
    for (DataDirectory directory : directories.getOnline().stream().skip(1).toList()) {
      try {
        requireNonNull(directory.store()).prepareBrokerEpoch(brokerEpoch);
      } catch (IOException e) {
        handleStartFailure(directory, e);
      }
    }
    for (DataDirectory directory : directories.getOnline()) {
      try {
        requireNonNull(directory.store()).saveBrokerEpoch(brokerEpoch);
      } catch (IOException e) {
        handleStartFailure(directory, e);
      }
    }
    for (DataDirectory directory : directories.getOnline()) {
      LogStore store = requireNonNull(directory.store());
      store.setCopyFinder(log -> PeerCopy.findCopies(broker, peers, log));
      store.setCleanupGuard(new ReplicaCleanupGuard(replicas));
      store.setFailureHandler(cause -> scheduleDirectoryFailure(directory, cause));
    }
    broker.setEpoch(brokerEpoch);
    Scheduler scheduler = broker.getScheduler();
    scheduler.repeat(
        () -> replicas.getAll().forEach(replica -> replica.getLeadership().checkIsrMembership()),
        Math.clamp(broker.getMaxLagMs() / 2, 1, MAX_CHECK_INTERVAL_MS));
    scheduler.repeat(replicas::confirmConsumedLeaders, CONFIRMATION_INTERVAL_MS);
    if (broker.getLatencies().isEnabled()) {
      scheduler.repeat(
          () -> broker.getLatencies().checkLatencies(scheduler.getNowMs()),
          LatencyMonitor.CHECK_INTERVAL_MS);
    }
    scheduler.repeat(fetchHandler::removeIdleSessions, SESSION_EXPIRY_INTERVAL_MS);
    scheduler.repeat(
        new ProducerMemory(replicas, directories.getProducerPool())::checkUsage,
        MAX_CHECK_INTERVAL_MS);
    minClockOffsetMs = broker.getScheduler().getWallClockMs() - broker.getScheduler().getNowMs();
    scheduler.repeat(
        this::expireProducers,
        Math.clamp(
            (long) config.get(ReplicaSettings.PRODUCER_ID_EXPIRATION_MS),
            MAX_CHECK_INTERVAL_MS,
            PRODUCER_EXPIRY_INTERVAL_MS));
  }

  /** Brings the replicas in line with {@code image}. Earlier images may be skipped. */
  public void applyMetadata(MetadataImage image) {
    roles.applyMetadata(image);
    if (!broker.getImage().equals(MetadataImage.EMPTY)) {
      firstImageApplied.complete(null);
    }
  }

  /** Registers {@code listener}, before the first metadata is applied. */
  public void addLeadershipListener(LeadershipListener listener) {
    roles.addListener(listener);
  }

  public Replicas getReplicas() {
    return replicas;
  }

  public Peers getPeers() {
    return peers;
  }

  public LogDirsHandler createLogDirsHandler() {
    return new LogDirsHandler(replicas, directories, roles.getMoves());
  }

  public ProduceHandler getProduceHandler() {
    return produceHandler;
  }

  public MarkerHandler getMarkerHandler() {
    return markerHandler;
  }

  public void setTransactionVerifier(TransactionVerifier verifier) {
    produceHandler.setTransactionVerifier(verifier);
  }

  public FetchHandler getFetchHandler() {
    return fetchHandler;
  }

  public List<PartitionStatus> listPartitions() {
    return replicas.getAll().stream()
        .map(replica ->
            PartitionStatus.describeReplica(
                replica,
                broker.getImage().getPartition(replica.getId().topicId(), replica.getId().index())))
        .toList();
  }

  public ReplicaStatus getStatus() {
    int leaderCount = 0;
    int underReplicatedCount = 0;
    int underMinIsrCount = 0;
    int atMinIsrCount = 0;
    int reassigningCount = 0;
    long logBytes = 0;
    long maxFollowerLag = 0;
    for (PartitionReplica replica : replicas.getAll()) {
      logBytes += replica.getLog().getSizeBytes();
      maxFollowerLag = Math.max(maxFollowerLag, replica.getFetches().getFollowerLag());
      Partition state =
          broker.getImage().getPartition(replica.getId().topicId(), replica.getId().index());
      if (state != null && replica.isLeader()) {
        leaderCount++;
        int minIsrSize = state.getLeaderMinIsr(replica.getPolicy().minInSyncReplicas());
        int addingCount = state.addingReplicas().length;
        underReplicatedCount += state.isr().length < state.replicas().length - addingCount ? 1 : 0;
        underMinIsrCount += state.isr().length < minIsrSize ? 1 : 0;
        atMinIsrCount += state.isr().length == minIsrSize ? 1 : 0;
        reassigningCount += addingCount + state.removingReplicas().length > 0 ? 1 : 0;
      }
    }
    return new ReplicaStatus(
        replicas.getAll().size(),
        leaderCount,
        underReplicatedCount,
        underMinIsrCount,
        atMinIsrCount,
        reassigningCount,
        directories.getAll().size() - directories.getOnline().size(),
        fetchHandler.getSessionCount(),
        logBytes,
        maxFollowerLag,
        broker.getTraffic().takeSnapshot(replicas.getAll()),
        directories.getOnline().stream()
            .map(directory -> requireNonNull(directory.store()).getStatus())
            .toList());
  }

  /** Stops replication and answers every waiting request. The stores stay open. */
  public void close() {
    roles.close();
  }

  private static FollowerReads createFollowerReads(Config config) {
    String className = config.get(ReplicaSettings.REPLICA_SELECTOR_CLASS);
    boolean isEnabled = className.equals(ReplicaSettings.RACK_AWARE_SELECTOR);
    if (!isEnabled && !className.isEmpty()) {
      LOG.warn(
          "Consumers read from leaders, because replica.selector.class={} is not {}",
          className,
          ReplicaSettings.RACK_AWARE_SELECTOR);
    }
    return new FollowerReads(isEnabled);
  }

  private void handleStartFailure(DataDirectory directory, IOException cause) throws IOException {
    directories.markOffline(directory);
    if (directories.getOnline().isEmpty()) {
      throw cause;
    }
    scheduleDirectoryFailure(directory, cause);
  }

  /** Only the metadata shows which replicas to report, and whether the broker may continue. */
  private void scheduleDirectoryFailure(DataDirectory directory, IOException cause) {
    var _ =
        firstImageApplied.thenRun(
            () -> broker.getScheduler().execute(() -> failDirectory(directory, cause)));
  }

  private void failDirectory(DataDirectory directory, IOException cause) {
    roles.closeDirectory(directory);
    // Exiting is the fastest way to have the controller move all leaders.
    if (directories.getOnline().isEmpty()
        || !broker.getImage().metadataVersion().supportsDirectoryAssignment()) {
      throw new UncheckedIOException(
          "Log directory %s failed, and the broker cannot run without it"
              .formatted(directory.path()),
          cause);
    }
    LOG.error("Log directory {} is offline: {}", directory.path(), cause.toString());
    directoryFailureListener.run();
    long timeoutMs = config.get(ReplicaSettings.LOG_DIR_FAILURE_TIMEOUT_MS);
    broker
        .getScheduler()
        .schedule(
            () -> {
              Broker registration = broker.getImage().getBroker(broker.getId());
              if (registration != null && registration.isDirectoryOnline(directory.id())) {
                throw new UncheckedIOException(
                    "The controller has not recorded the failure of %s within %d ms"
                        .formatted(directory.path(), timeoutMs),
                    cause);
              }
            },
            timeoutMs);
  }

  private void expireProducers() {
    long nowMs = broker.getScheduler().getNowMs();
    minClockOffsetMs = Math.min(minClockOffsetMs, broker.getScheduler().getWallClockMs() - nowMs);
    long beforeMs =
        Math.min(nowMs + minClockOffsetMs, broker.getRemoteClocks().getEarliestTimeMs())
            - configs.get(broker.getImage(), ReplicaSettings.PRODUCER_ID_EXPIRATION_MS);
    replicas.getAll().forEach(replica -> replica.expireProducers(beforeMs));
  }
}
