package io.towline.raft.driver;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.network.ApiRegistry;
import io.towline.network.Client;
import io.towline.network.Exchange;
import io.towline.network.Network;
import io.towline.protocol.Api;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.FetchSources;
import io.towline.raft.Handovers;
import io.towline.raft.LatencyListener;
import io.towline.raft.LogPosition;
import io.towline.raft.MonotonicClock;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.RaftListener;
import io.towline.raft.RaftNode;
import io.towline.raft.RaftStatus;
import io.towline.raft.core.RaftCore;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.io.DirectRequest;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.QuorumRequests;
import io.towline.raft.disk.BootstrapSnapshot;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.raft.disk.MetadataDirectory;
import io.towline.raft.disk.MetadataPaths;
import io.towline.raft.fanout.DirectoryLogSource;
import io.towline.raft.fanout.FanOut;
import io.towline.raft.fanout.FanOutResources;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link RaftNode} of a process: the consensus core with its threads, sockets and files. */
public final class RaftDriver implements RaftNode {
  private final RaftConfig raftConfig;
  private final MetadataDirectory directory;
  private final ByteBuffer bootstrapBatches;
  private final ObserverRegistry observers = new ObserverRegistry();
  private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
  private final LatencyTracker latencies = new LatencyTracker();
  private final RaftThread raftThread;
  private final DiskThread diskThread;
  private final PeerConnections peers;
  private final FanOut fanOut;
  private final String relayListenerName;
  private volatile QuorumView view;
  private volatile long majorityContactMs = Long.MAX_VALUE;
  private volatile VoterListeners voterListeners = new VoterListeners(VoterSet.EMPTY, Map.of());

  /** Unlike the high watermark of {@link #view}, it does not fall when this node becomes leader. */
  private final AtomicLong maxHighWatermark = new AtomicLong();

  private final AtomicReference<Handovers> handovers = new AtomicReference<>(Handovers.NONE);
  private volatile @Nullable RaftListener stateMachine;

  private RaftDriver(
      Config config,
      RaftConfig raftConfig,
      MetadataDirectory directory,
      ByteBuffer bootstrapBatches,
      Network network) {
    this.raftConfig = raftConfig;
    this.directory = directory;
    this.bootstrapBatches = bootstrapBatches;
    StoredState stored = directory.storedState();
    view =
        new QuorumView(
            RoleName.UNATTACHED,
            new ElectionState(stored.election().epoch(), ElectionState.NO_LEADER, null),
            List.of(),
            /* isLeaderAvailable= */ false,
            /* hasLeaderContact= */ false,
            /* highWatermark= */ -1,
            stored.log(),
            VoterHistory.createStatic(raftConfig.staticVoters()),
            /* committedVoters= */ null,
            /* isCaughtUp= */ false,
            RecoveryPhase.VERIFYING,
            /* recoveryStatus= */ null,
            /* canReportLog= */ false,
            /* isEpochDurable= */ false,
            /* isElectionStalled= */ false);
    diskThread =
        new DiskThread(
            new DiskWorker(directory, stored, raftConfig.canVote()),
            raftConfig.canVote(),
            latencies,
            this::submitDiskResult);
    raftThread =
        new RaftThread(network.createEventLoops("raft", 1).next(), diskThread, this::wakeObservers);
    String clientId = ClientIds.formatQuorumReplica(raftConfig.localId());
    Client voterClient = network.createClient(NodeSettings.Role.CONTROLLER, clientId);
    Client relayClient =
        raftConfig.canVote()
            ? voterClient
            : network.createClient(NodeSettings.Role.BROKER, clientId);
    relayListenerName = network.listeners().getOutboundName(NodeSettings.Role.BROKER);
    peers =
        new PeerConnections(
            endpoint ->
                endpoint.listenerName().equals(relayListenerName) ? relayClient : voterClient,
            raftThread);

    fanOut =
        new FanOut(
            config,
            raftConfig,
            view,
            raftThread,
            new DirectoryLogSource(
                raftConfig, directory, this::requestSnapshot, raftThread::resign),
            observers,
            raftConfig.canVote()
                ? FanOutResources.startEventLoops(config, network)
                : FanOutResources.startEventLoops(network, 1));
  }

  /**
   * Opens the metadata directory, whose lock the caller holds. The node is a voter or an observer
   * according to {@code process.roles} and the voter set. Close it before {@code network}.
   *
   * @throws ConfigException if the settings or the directory need an operator's attention
   */
  public static RaftDriver open(Config config, MetaProperties identity, Network network)
      throws IOException {
    return open(config, identity, network, LocalDisk.INSTANCE);
  }

  /** Opens a node whose files are on {@code disk}. */
  public static RaftDriver open(Config config, MetaProperties identity, Network network, Disk disk)
      throws IOException {
    RaftConfig raftConfig = RaftConfigs.create(config, identity, network.listeners());
    DirectoryConfig directoryConfig = DirectoryConfig.create(config);
    ByteBuffer bootstrapBatches =
        BootstrapSnapshot.readDataBatches(disk, directoryConfig.metadataDirectory());
    return new RaftDriver(
        config,
        raftConfig,
        MetadataDirectory.open(disk, directoryConfig, raftConfig),
        bootstrapBatches,
        network);
  }

  @Override
  public void registerApis(ApiRegistry registry) {
    if (!raftConfig.canVote()) {
      throw new IllegalStateException("A node without the controller role serves no quorum API");
    }
    new QuorumApis(raftThread, fanOut).register(registry);
  }

  @Override
  public void start(RaftListener listener) {
    stateMachine = listener;
    raftThread.start(
        listener,
        () ->
            new RaftCore(
                raftConfig,
                directory.storedState(),
                new Effects(),
                listener,
                observers,
                ThreadLocalRandom.current().nextLong(),
                MonotonicClock.getMs(),
                System.currentTimeMillis()));
  }

  @Override
  public void append(int epoch, ByteBuffer batch) {
    raftThread.submit(replica -> replica.append(epoch, batch));
  }

  @Override
  public void resign(int epoch) {
    raftThread.resign(epoch);
  }

  @Override
  public void setFetchSources(FetchSources sources) {
    List<RaftEndpoint> relays =
        sources.relays().stream().map(FetchSources.Relay::endpoint).toList();
    raftThread.submit(replica -> {
      replica.setFetchSources(sources);
      // A broker changes its relays many times while a cluster starts.
      peers.closePeers(endpoint ->
          endpoint.listenerName().equals(relayListenerName) && !relays.contains(endpoint));
    });
  }

  @Override
  public void handleRelayFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    fanOut.handleFetch(exchange);
  }

  @Override
  public void recordObserverProgress(int nodeId, long endOffset) {
    fanOut.recordObserverProgress(nodeId, endOffset);
  }

  @Override
  public void setObserverReplyInterval(int intervalMicros) {
    fanOut.setObserverReplyInterval(intervalMicros);
  }

  @Override
  public long getMajoritySilenceMs() {
    long nowMs = MonotonicClock.getMs();
    return nowMs - Math.min(nowMs, majorityContactMs);
  }

  @Override
  public long[] getObserverOffsets() {
    return fanOut.getObserverOffsets();
  }

  @Override
  public void writeSnapshot(
      LogPosition snapshotId, long lastTimestampMs, Iterator<ByteBuffer> dataBatches)
      throws IOException {
    // The poll that delivered the snapshot's last record may not have published its voter set yet.
    raftThread.waitUntilPolled();
    QuorumView current = view;
    if (snapshotId.endOffset() > current.log().startOffset()) {
      directory
          .getSnapshotStore()
          .write(
              snapshotId,
              lastTimestampMs,
              current.voterHistory(),
              dataBatches,
              snapshot -> raftThread.submit(replica -> replica.handleSnapshotCreated(snapshot)));
    }
  }

  @Override
  public Optional<InetSocketAddress> getLeaderAddress() {
    QuorumView current = view;
    return Optional.ofNullable(
            raftConfig.findLeaderEndpoint(
                current.leaderId(), current.leaderEndpoints(), current.voterHistory()))
        .map(endpoint -> InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port()));
  }

  @Override
  public void addFinListener(IntConsumer listener) {
    peers.addFinListener(listener);
  }

  @Override
  public void addLeaderListener(Runnable listener) {
    leaderListeners.add(listener);
  }

  @Override
  public RaftStatus getStatus() {
    // Read before the view, so that it covers no record that the view has and a later one lacks.
    long maxHighWatermark = this.maxHighWatermark.get();
    QuorumView current = view;
    SnapshotFile snapshot = current.log().findLatestSnapshot();
    boolean isObserver =
        current.role() == RoleName.FOLLOWER && !FetchPolicy.isVoter(current, raftConfig.localKey());
    Map<Integer, List<Listener>> voters = getVoterListeners(current.voterSet());
    return new RaftStatus(
        isObserver ? "observer" : current.role().name().toLowerCase(Locale.ROOT),
        current.leaderId(),
        current.confirmedLeaderId(),
        current.epoch(),
        current.election().getVotedId(),
        current.highWatermark(),
        current.log().startOffset(),
        current.log().end(),
        snapshot == null ? MetadataPaths.BOOTSTRAP_ID : snapshot.id(),
        current
            .voterHistory()
            .truncateTo(
                Math.max(maxHighWatermark, snapshot == null ? 0 : snapshot.id().endOffset()))
            .kraftVersion(),
        voters,
        current.isCaughtUp(),
        current.recoveryStatus(),
        Objects.requireNonNull(handovers.get()));
  }

  private record VoterListeners(VoterSet voterSet, Map<Integer, List<Listener>> byNodeId) {}

  @SuppressWarnings("ReferenceEquality") // Views share the instance until the voters change.
  private Map<Integer, List<Listener>> getVoterListeners(VoterSet voterSet) {
    VoterListeners cached = voterListeners;
    if (cached.voterSet() != voterSet) {
      var byNodeId = new TreeMap<Integer, List<Listener>>();
      for (Voter voter : voterSet.voters()) {
        byNodeId.put(voter.nodeId(), EndpointCodec.toListeners(voter.endpoints()));
      }
      cached = new VoterListeners(voterSet, Collections.unmodifiableMap(byNodeId));
      voterListeners = cached;
    }
    return cached.byNodeId();
  }

  @Override
  public CompletableFuture<DescribeQuorumResponse.Partition> describeQuorum() {
    var result = new CompletableFuture<DescribeQuorumResponse.Partition>();
    var request =
        new DirectRequest(
            QuorumRequests.DESCRIBE_QUORUM,
            Api.forRequest(QuorumRequests.DESCRIBE_QUORUM).maxVersion(),
            raftConfig.listenerName(),
            response ->
                result.complete(
                    ((DescribeQuorumResponse) response)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()));
    raftThread.submit(replica -> replica.handleRequest(request));
    return result;
  }

  @Override
  public void setLatencyListener(LatencyListener listener) {
    latencies.setListener(listener);
  }

  @Override
  public ByteBuffer getBootstrapBatches() {
    return bootstrapBatches.duplicate();
  }

  @Override
  public void removeBootstrapBatches() throws IOException {
    directory.removeBootstrapBatches();
  }

  @Override
  public CompletableFuture<Void> upgradeKraftVersion(
      int epoch, short version, boolean validateOnly) {
    if (version != 1) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("kraft.version=%d, expected 1".formatted(version)));
    }
    var result = new CompletableFuture<Void>();
    raftThread.submit(replica -> {
      var _ =
          replica
              .upgradeKraftVersion(epoch, validateOnly)
              .handle((_, failure) ->
                  failure == null ? result.complete(null) : result.completeExceptionally(failure));
    });
    return result;
  }

  @Override
  public void supersedeDirectory(int nodeId) {
    raftThread.submit(replica -> replica.supersedeDirectory(nodeId));
  }

  @Override
  public void close() {
    raftThread.stop();
    peers.close();
    fanOut.close();
    try (directory) {
      diskThread.stop();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void submitDiskResult(DiskResult result) {
    raftThread.submit(replica -> replica.handleDiskResult(result));
  }

  private void requestSnapshot() {
    raftThread.submit(_ -> Objects.requireNonNull(stateMachine).handleSnapshotRequest());
  }

  private void wakeObservers() {
    fanOut.wakeObservers();
  }

  /** Carries out the core's effects, on the Raft thread. */
  private final class Effects implements RaftEffects {
    @Override
    public void sendRequest(OutboundRequest request) {
      peers.send(request);
    }

    @Override
    public boolean isReceivingFetchResponse(int nodeId, RaftEndpoint endpoint, int maxAgeMs) {
      return peers.isReceivingFetchResponse(nodeId, endpoint, maxAgeMs);
    }

    @Override
    public void submitDiskTask(DiskTask task) {
      diskThread.addTask(task);
      if (task instanceof DiskTask.Append append) {
        latencies.recordAppend(append.logEnd().endOffset());
      }
    }

    @Override
    public void reportHandover(Handovers.Cause cause, String reason) {
      handovers.updateAndGet(
          previous -> previous.withHandover(cause, reason, MonotonicClock.getMs()));
    }

    @Override
    public void publishMajorityContact(long contactMs) {
      majorityContactMs = contactMs;
    }

    @Override
    public void publishView(QuorumView newView) {
      QuorumView previous = view;
      view = newView;
      maxHighWatermark.accumulateAndGet(newView.highWatermark(), Math::max);
      fanOut.publishView(newView);
      latencies.recordView(newView);
      if (newView.leaderId() != previous.leaderId()
          || !newView.leaderEndpoints().equals(previous.leaderEndpoints())) {
        leaderListeners.forEach(Runnable::run);
      }
    }
  }
}
