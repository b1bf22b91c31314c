package io.towline.raft.fanout;

import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.Records;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.extension.GenerationReport;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.QuorumSettings;
import io.towline.raft.ReplicatedLog;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.fetch.SnapshotPolicy;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RoleName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers observers' Fetch and FetchSnapshot requests without the Raft thread, and passes voters'
 * requests on to it. The {@link CommittedLogSource} decides what each reply says; this package
 * decides when and on which thread it is sent, and shares its bytes among the observers.
 */
public final class FanOut {
  /** Observers that catch up get this fraction of the live observers' bytes in flight. */
  private static final int CATCH_UP_BUDGET_DIVISOR = 4;

  private static final long CLEANUP_PERIOD_MS = 1000;

  /** The Raft thread, as the fan-out sees it. */
  public interface VoterPath {
    /** Moves {@code connection} to the Raft thread. Call it from a handler. */
    void adoptConnection(Connection connection);

    /** Passes a request to the consensus core. Thread-safe. */
    void submitRequest(Exchange<?, ?> exchange);
  }

  private final boolean isStrict;
  private final RaftConfig raftConfig;
  private final FetchPolicy fetchPolicy;
  private final SnapshotPolicy snapshotPolicy;
  private final VoterPath voterPath;
  private final CommittedLogSource source;
  private final Scheduler clock;
  private final ObserverRegistry registry;
  private final FetchResponder responder;
  private final List<ObserverLoop> loops = new ArrayList<>();
  private final ObserverSessions sessions;
  private final List<CatchUpLoop> catchUpLoops = new ArrayList<>();
  private volatile QuorumView view;
  private boolean needsWake;

  public FanOut(
      Config config,
      RaftConfig raftConfig,
      QuorumView initialView,
      VoterPath voterPath,
      CommittedLogSource source,
      ObserverRegistry registry,
      FanOutResources resources) {
    isStrict = raftConfig.isStrict();
    this.raftConfig = raftConfig;
    fetchPolicy = new FetchPolicy(raftConfig);
    snapshotPolicy = new SnapshotPolicy(raftConfig);
    view = initialView;
    this.voterPath = voterPath;
    this.source = source;
    this.registry = registry;
    clock = resources.liveThreads().getFirst();
    long inFlightBytes = config.get(QuorumSettings.OBSERVER_IN_FLIGHT_BYTES);
    int replyRate = config.get(QuorumSettings.OBSERVER_REPLY_RATE);
    responder =
        new FetchResponder(
            raftConfig,
            () -> view,
            voterPath,
            catchUpLoops,
            source,
            clock,
            resources.bufferFactory());
    int threadCount = resources.liveThreads().size();
    sessions = new ObserverSessions(threadCount, clock);
    source.setOldestReadOffsetSupplier(sessions::getOldestFetchOffset);
    for (int index = 0; index < threadCount; index++) {
      catchUpLoops.add(
          new CatchUpLoop(
              resources.catchUpThreads().get(index),
              new SendBudget(inFlightBytes / CATCH_UP_BUDGET_DIVISOR / threadCount, replyRate),
              threadCount,
              damage -> source.handleDamage(view, damage)));
      loops.add(
          new ObserverLoop(
              resources.liveThreads().get(index),
              responder,
              new SendBudget(inFlightBytes / threadCount, replyRate)));
    }
    resources
        .catchUpThreads()
        .getFirst()
        .repeat(
            () -> {
              sessions.closeStalledConnections();
              responder.releaseUnusedBuffers();
            },
            CLEANUP_PERIOD_MS);
  }

  /** Adopts the core's new state, which new requests see at once. */
  public void publishView(QuorumView newView) {
    QuorumView previous = view;
    view = newView;
    boolean isServing = source.isServing(newView);
    boolean wasServing = source.isServing(previous);
    if (isServing != wasServing
        || newView.role() != previous.role()
        || newView.isLeaderAvailable() != previous.isLeaderAvailable()
        || newView.isElectionStalled() != previous.isElectionStalled()
        || !newView.election().equals(previous.election())
        || !newView.leaderEndpoints().equals(previous.leaderEndpoints())
        || newView.voterHistory().offset() != previous.voterHistory().offset()
        || (isServing && newView.highWatermark() != previous.highWatermark())
        || (isServing && !newView.log().snapshots().equals(previous.log().snapshots()))
        || (isServing && isStrict && newView.log().endOffset() != previous.log().endOffset())) {
      needsWake = true;
    }
    if (!isServing && wasServing) {
      responder.releaseBuffers();
    }
  }

  /**
   * Wakes the parked fetches if a published view can concern them. It is a separate step because
   * each wake-up delays the caller, whose responses to clients and voters go first.
   */
  public void wakeObservers() {
    if (needsWake) {
      needsWake = false;
      // A session that begins later reads the published view.
      if (!sessions.isEmpty()) {
        loops.forEach(ObserverLoop::wake);
      }
    }
  }

  /** Implements {@link ReplicatedLog#getObserverOffsets}. */
  public long[] getObserverOffsets() {
    return sessions.getFetchOffsets();
  }

  /** Implements {@link ReplicatedLog#recordObserverProgress}. */
  public void recordObserverProgress(int nodeId, long endOffset) {
    QuorumView current = view;
    if (current.role() == RoleName.LEADER) {
      registry.recordProgress(
          current.epoch(), nodeId, endOffset, current.highWatermark(), clock.getWallClockMs());
    }
  }

  /** Implements {@link ReplicatedLog#setObserverReplyInterval}. */
  public void setObserverReplyInterval(int intervalMicros) {
    loops.forEach(loop -> loop.setMinReplyInterval(intervalMicros * loops.size()));
  }

  public void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    // A broker knows the leader's address only on the listener that it uses itself.
    String listenerName =
        raftConfig.canVote() ? exchange.listenerName() : raftConfig.listenerName();
    FetchCall call = FetchCall.parse(exchange.request(), exchange.version(), listenerName);
    QuorumView current = view;
    if (FetchPolicy.isVoter(current, call.replicaKey())
        || fetchPolicy.isObserverInLaterEpoch(current, call)
        || (call.isProbe() && GenerationReport.read(exchange.request()) != null)) {
      handOverToVoterPath(exchange);
      return;
    }
    ObserverSession session = sessions.recordRequest(exchange);
    session.acceptsFollower |= call.kind() == FetchKind.COMMITTED && !isStrict;
    boolean isLeader = current.role() == RoleName.LEADER;
    // At a follower, a contact means that its sender cannot reach the leader.
    if (fetchPolicy.isAddressed(call) && (isLeader || call.kind() == FetchKind.REPLICA)) {
      registry
          .getContacts()
          .recordRequest(call.replicaKey().nodeId(), call.epoch(), clock.getNowMs());
    }
    FetchDecision decision = source.decideFetch(current, call, session.lastSentHighWatermark, true);
    boolean needsCatchUp =
        decision instanceof FetchDecision.Serve
            && responder.needsCatchUp(current, session, call.fetchOffset());
    if (decision.isValid()) {
      session.isLive = !needsCatchUp;
      session.isRestoring = session.isRestoring && needsCatchUp;
    }
    if (decision.isValid() && isLeader) {
      registry.recordFetch(
          current.epoch(),
          call.replicaKey(),
          call.fetchOffset(),
          fetchPolicy.getReadLimit(current, call.replicaKey()),
          clock.getWallClockMs());
    }
    // Tools and surveying voters use a negative id, and must not pace writes or delay retention.
    session.fetchOffset =
        decision.isValid()
                && call.replicaKey().nodeId() >= 0
                && call.kind() != FetchKind.HIGH_WATERMARK
            ? call.fetchOffset()
            : -1;
    ObserverLoop loop = loops.get(session.loopIndex);
    FanOutThread thread =
        needsCatchUp ? catchUpLoops.get(session.loopIndex).getThread() : loop.getThread();
    thread.adoptConnection(exchange.connection());
    loop.submit(new PendingFetch(exchange, call, session, clock.getNowMs() + call.maxWaitMs()));
  }

  public void handleFetchSnapshot(Exchange<FetchSnapshotRequest, FetchSnapshotResponse> exchange) {
    // A voter's download counts for check-quorum.
    if (view.voterSet().find(exchange.request().replicaId()) != null) {
      FetchSnapshotRequest request = exchange.request();
      if (source.findSnapshotError(view, request, exchange.listenerName(), false) == null) {
        source
            .getSnapshotStore()
            .pinSnapshot(SnapshotPolicy.getSnapshotId(request), clock.getWallClockMs());
        catchUpLoops.getFirst().execute(() -> verifySnapshot(request));
      }
      handOverToVoterPath(exchange);
      return;
    }
    ObserverSession session = sessions.recordRequest(exchange);
    session.isLive = false;
    session.isRestoring = true;
    if (!session.acceptsFollower) {
      registry
          .getContacts()
          .recordRequest(exchange.request().replicaId(), view.epoch(), clock.getNowMs());
    }
    CatchUpLoop loop = catchUpLoops.get(session.loopIndex);
    loop.getThread().adoptConnection(exchange.connection());
    loop.submit(exchange, session, maxBytes -> sendSnapshotChunk(exchange, session, maxBytes));
  }

  public void close() {
    responder.releaseBuffers();
  }

  private void handOverToVoterPath(Exchange<?, ?> exchange) {
    voterPath.adoptConnection(exchange.connection());
    voterPath.submitRequest(exchange);
  }

  private int sendSnapshotChunk(
      Exchange<FetchSnapshotRequest, FetchSnapshotResponse> exchange,
      ObserverSession session,
      int maxBytes)
      throws IOException {
    QuorumView current = view;
    FetchSnapshotRequest request = exchange.request();
    FetchSnapshotResponse error =
        source.findSnapshotError(
            current, request, exchange.listenerName(), session.acceptsFollower);
    if (error != null) {
      exchange.sendResponse(error);
      return 0;
    }
    verifySnapshot(request);
    Records chunk =
        source
            .getSnapshotStore()
            .readChunk(
                SnapshotPolicy.getSnapshotId(request),
                SnapshotPolicy.getPartition(request).position(),
                Math.clamp(request.maxBytes(), 0, maxBytes),
                clock.getWallClockMs());
    exchange.sendResponse(
        snapshotPolicy.buildResponse(current, request, exchange.listenerName(), chunk));
    return chunk.sizeBytes();
  }

  private void verifySnapshot(FetchSnapshotRequest request) throws IOException {
    if (SnapshotPolicy.getPartition(request).position() == 0) {
      source
          .getSnapshotStore()
          .verifySnapshot(SnapshotPolicy.getSnapshotId(request), clock.getNowMs());
    }
  }
}
