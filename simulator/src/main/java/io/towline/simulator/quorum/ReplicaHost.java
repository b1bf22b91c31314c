package io.towline.simulator.quorum;

import static java.util.Objects.requireNonNull;

import io.towline.network.Exchange;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.FetchSources;
import io.towline.raft.Handovers;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.RaftListener;
import io.towline.raft.RelayedLog;
import io.towline.raft.ReplicatedLog;
import io.towline.raft.core.RaftCore;
import io.towline.raft.core.fetch.RestartRequiredException;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.disk.MetadataDirectory;
import io.towline.raft.fanout.FanOut;
import io.towline.simulator.check.AuditedStore;
import io.towline.simulator.check.DeliveryChecker;
import io.towline.simulator.engine.Connection;
import io.towline.simulator.engine.Machine;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedProcess;
import io.towline.simulator.stock.StockReplica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The simulated counterpart of the driver: runs one replica in one process. */
public final class ReplicaHost implements RaftEffects, ReplicatedLog, RelayedLog {
  private static final int RESTART_DELAY_MS = 1000;

  private record Route(int nodeId, OutboundRequest.Lane lane, String hostName) {}

  private final List<Runnable> leaderListeners = new ArrayList<>();
  private final QuorumCluster cluster;
  private final QuorumNode node;
  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final RaftConfig config;
  private final MetadataDirectory directory;
  private final AuditedStore store;
  private final DiskWorker diskWorker;
  private final QuorumServer server;
  private final Map<Route, Connection> connections = new HashMap<>();
  private final Deque<Consumer<QuorumReplica>> inputs = new ArrayDeque<>();
  private List<DiskTask> diskTasks = new ArrayList<>();
  private @Nullable RaftListener application;
  private @Nullable DeliveryChecker delivery;
  private @Nullable QuorumReplica replica;
  private long majorityContactMs = Long.MAX_VALUE;
  private @Nullable QuorumView view;
  private @Nullable FanOut fanOut;
  private long timerDeadlineMs = Long.MAX_VALUE;
  private boolean isDiskBusy;
  private boolean isStepScheduled;
  private Set<Integer> slowSenderIds = Set.of();

  ReplicaHost(QuorumCluster cluster, QuorumNode node, SimulatedProcess process) throws IOException {
    this.cluster = cluster;
    this.node = node;
    this.process = process;
    scheduler = cluster.getScheduler();
    config = cluster.createRaftConfig(node);
    Machine machine = node.getMachine();
    directory = MetadataDirectory.open(machine.getDisk(), cluster.createDirectoryConfig(), config);
    StoredState stored = directory.storedState();
    if (node.getImplementation() == Implementation.TOWLINE) {
      cluster.getChecker().checkStoredState(node.getId(), stored);
    }
    store = new AuditedStore(directory, stored.log().end(), cluster.getChecker(), machine);
    diskWorker = new DiskWorker(store, stored, config.canVote());
    server = new QuorumServer(cluster, node, this::submit);
    process.setServer(server);
  }

  void start() {
    application = cluster.createApplication(this);
    delivery = new DeliveryChecker(cluster.getChecker(), node.getId(), application);
    StoredState stored = directory.storedState();
    long seed = scheduler.getRandom().nextLong();
    long nowMs = scheduler.getNowMs();
    long wallClockMs = node.getMachine().getWallClockMs();
    var observers = new ObserverRegistry();
    replica =
        node.getImplementation() == Implementation.TOWLINE
            ? new RaftCore(config, stored, this, delivery, observers, seed, nowMs, wallClockMs)
            : new StockReplica(
                config,
                stored,
                this,
                delivery,
                node.getImplementation() == Implementation.STOCK_4_4,
                seed,
                nowMs);
    runStep();
    if (node.getImplementation() == Implementation.TOWLINE
        && (!config.canVote() || cluster.usesFanOut())) {
      fanOut = SimulatedFanOut.createFanOut(this, config, directory, observers);
      server.setFanOut(fanOut);
      if (!config.canVote() && cluster.hasFixedRelayTree()) {
        setFetchSources(FixedRelayTree.chooseSources(cluster, node));
      }
    }
  }

  public QuorumCluster getCluster() {
    return cluster;
  }

  public QuorumNode getNode() {
    return node;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the server, to which an application can add its own APIs. */
  public QuorumServer getServer() {
    return server;
  }

  public RaftListener getApplication() {
    return requireNonNull(application);
  }

  public QuorumView getView() {
    return requireNonNull(view);
  }

  public long getDeliveredOffset() {
    return requireNonNull(delivery).getDeliveredOffset();
  }

  public AuditedStore getStore() {
    return store;
  }

  /** Passes an input to the replica. Some inputs wait a moment, so that several share a poll. */
  public void submit(Consumer<QuorumReplica> input) {
    inputs.add(input);
    if (isStepScheduled) {
      return;
    }
    if (process.isPaused() || scheduler.getRandom().nextInt(8) == 0) {
      isStepScheduled = true;
      process.scheduleUs(scheduler.getRandom().nextInt(200), this::runStep);
    } else {
      process.execute(this::runStep);
    }
  }

  @Override
  public void sendRequest(OutboundRequest outbound) {
    String hostName = outbound.endpoint().host();
    connections
        .computeIfAbsent(
            new Route(outbound.nodeId(), outbound.lane(), hostName),
            _ -> cluster.getNetwork().connect(process, hostName))
        .send(
            outbound.request(),
            outbound.timeoutMs(),
            response -> submit(current -> current.handleResponse(outbound, response)),
            failure -> submit(current -> current.handleFailure(outbound, failure)));
  }

  /** Makes a delayed response from {@code nodeIds} count as arriving, as on a slow link. */
  void setSlowSenders(Set<Integer> nodeIds) {
    slowSenderIds = nodeIds;
  }

  @Override
  public boolean isReceivingFetchResponse(int nodeId, RaftEndpoint endpoint, int maxAgeMs) {
    return slowSenderIds.contains(nodeId);
  }

  @Override
  public void submitDiskTask(DiskTask task) {
    diskTasks.add(task);
  }

  public void addLeaderListener(Runnable listener) {
    leaderListeners.add(listener);
  }

  @Override
  public void reportHandover(Handovers.Cause cause, String reason) {
    scheduler.countEvent("handover for " + cause);
    scheduler.trace(() -> node.getId() + ": handover: " + reason);
  }

  @Override
  public void publishView(QuorumView published) {
    QuorumView previous = view;
    view = published;
    if (previous == null
        || previous.role() != published.role()
        || previous.epoch() != published.epoch()) {
      scheduler.trace(
          () -> "%d: %s epoch=%d".formatted(node.getId(), published.role(), published.epoch()));
    }
    if (previous != null && previous.recoveryPhase() != published.recoveryPhase()) {
      scheduler.trace(() -> node.getId() + ": " + published.recoveryPhase());
    }
    cluster.getChecker().checkView(node.getId(), previous, published);
    if (fanOut != null) {
      fanOut.publishView(published);
    }
    if (previous == null || previous.leaderId() != published.leaderId()) {
      leaderListeners.forEach(Runnable::run);
    }
    if (previous != null && !previous.election().equals(published.election())) {
      cluster.handleElectionChange(node);
    }
  }

  @Override
  public void append(int epoch, ByteBuffer batch) {
    submit(current -> current.append(epoch, batch));
  }

  @Override
  public void resign(int epoch) {
    submit(current -> current.resign(epoch));
  }

  @Override
  public void setFetchSources(FetchSources sources) {
    // An application may call this before the replica exists.
    process.scheduleUs(0, () -> submit(current -> current.setFetchSources(sources)));
  }

  @Override
  public void handleRelayFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    requireNonNull(fanOut).handleFetch(exchange);
  }

  @Override
  public void recordObserverProgress(int nodeId, long endOffset) {
    if (fanOut != null) {
      fanOut.recordObserverProgress(nodeId, endOffset);
    }
  }

  @Override
  public void setObserverReplyInterval(int intervalMicros) {
    if (fanOut != null) {
      fanOut.setObserverReplyInterval(intervalMicros);
    }
  }

  @Override
  public void publishMajorityContact(long contactMs) {
    majorityContactMs = contactMs;
  }

  @Override
  public long getMajoritySilenceMs() {
    return scheduler.getNowMs() - Math.min(scheduler.getNowMs(), majorityContactMs);
  }

  @Override
  public long[] getObserverOffsets() {
    return fanOut == null ? new long[0] : fanOut.getObserverOffsets();
  }

  @Override
  public void writeSnapshot(
      LogPosition id, long lastTimestampMs, Iterator<ByteBuffer> dataBatches) {
    try {
      directory
          .getSnapshotStore()
          .write(
              id,
              lastTimestampMs,
              getView().voterHistory(),
              dataBatches,
              snapshot -> submit(current -> current.handleSnapshotCreated(snapshot)));
    } catch (IOException e) {
      node.halt(e);
    }
  }

  private void runStep() {
    QuorumReplica current = requireNonNull(replica);
    // An input that the application submits during this step waits for the next.
    isStepScheduled = true;
    current.setTime(scheduler.getNowMs(), node.getMachine().getWallClockMs());
    try {
      while (!inputs.isEmpty()) {
        inputs.remove().accept(current);
      }
    } catch (RestartRequiredException _) {
      node.kill();
      scheduler.scheduleMs(RESTART_DELAY_MS, node::start);
      return;
    }
    long deadlineMs = current.poll();
    server.checkResponses();
    if (fanOut != null) {
      fanOut.wakeObservers();
    }
    isStepScheduled = !inputs.isEmpty();
    if (isStepScheduled) {
      process.scheduleUs(0, this::runStep);
    }
    startDiskWork();
    if (current.isShutdownComplete()) {
      node.kill();
      cluster.handleExit(node);
    } else if (deadlineMs < timerDeadlineMs) {
      timerDeadlineMs = deadlineMs;
      process.scheduleMs(deadlineMs - scheduler.getNowMs(), () -> handleTimer(deadlineMs));
    }
  }

  private void handleTimer(long deadlineMs) {
    if (deadlineMs == timerDeadlineMs) {
      timerDeadlineMs = Long.MAX_VALUE;
      submit(_ -> {});
    }
  }

  private void startDiskWork() {
    if (!isDiskBusy && !diskTasks.isEmpty()) {
      isDiskBusy = true;
      List<DiskTask> group = diskTasks;
      diskTasks = new ArrayList<>();
      process.scheduleUs(node.getMachine().drawDiskDelayUs(), () -> finishDiskWork(group));
    }
  }

  private void finishDiskWork(List<DiskTask> group) {
    try {
      DiskResult result = diskWorker.execute(group);
      isDiskBusy = false;
      submit(current -> current.handleDiskResult(result));
    } catch (IOException e) {
      node.halt(e);
    }
  }
}
