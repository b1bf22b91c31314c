package io.towline.raft.fanout;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.towline.config.Config;
import io.towline.network.Exchange;
import io.towline.network.Network;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.MonotonicClock;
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
import io.towline.raft.core.wire.GenerationReport;
import io.towline.raft.disk.MetadataDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Answers observers' Fetch and FetchSnapshot requests without the Raft thread, and passes voters'
 * requests on to it. {@link FetchPolicy} and {@link SnapshotPolicy} decide what each reply says;
 * this package decides when and on which thread it is sent, and where its bytes come from.
 */
public final class FanOut {
  private static final int MAX_DEFAULT_THREAD_COUNT = 8;

  /** Observers that catch up get this fraction of the live observers' bytes in flight. */
  private static final int CATCH_UP_BUDGET_DIVISOR = 4;

  private static final long CLEANUP_PERIOD_MS = 1000;

  /** The Raft thread, as the fan-out sees it. */
  public interface VoterPath {
    EventLoop eventLoop();

    /** Passes a request to the consensus core. Thread-safe. */
    void submitRequest(Exchange<?, ?> exchange);

    /** Gives up the leadership of {@code epoch}. Thread-safe. */
    void resign(int epoch);
  }

  private final boolean isStrict;
  private final FetchPolicy fetchPolicy;
  private final SnapshotPolicy snapshotPolicy;
  private final VoterPath voterPath;
  private final MetadataDirectory directory;
  private final ObserverRegistry registry;
  private final FetchResponder responder;
  private final DamageResponse damageResponse;
  private final List<ObserverLoop> loops = new ArrayList<>();
  private final ObserverSessions sessions;
  private final List<CatchUpLoop> catchUpLoops = new ArrayList<>();
  private volatile QuorumView view;
  private boolean needsWake;

  /**
   * Starts the fan-out threads and as many catch-up threads, which end with {@code network}.
   *
   * @param snapshotRequester asks the state machine for a new snapshot, from any thread
   */
  public FanOut(
      Config config,
      RaftConfig raftConfig,
      QuorumView initialView,
      VoterPath voterPath,
      MetadataDirectory directory,
      ObserverRegistry registry,
      Network network,
      Runnable snapshotRequester) {
    isStrict = raftConfig.isStrict();
    fetchPolicy = new FetchPolicy(raftConfig);
    snapshotPolicy = new SnapshotPolicy(raftConfig);
    view = initialView;
    this.voterPath = voterPath;
    this.directory = directory;
    this.registry = registry;
    damageResponse = new DamageResponse(() -> view, voterPath, snapshotRequester);
    long inFlightBytes = config.get(QuorumSettings.OBSERVER_IN_FLIGHT_BYTES);
    int replyRate = config.get(QuorumSettings.OBSERVER_REPLY_RATE);
    responder =
        new FetchResponder(
            raftConfig,
            () -> view,
            voterPath,
            catchUpLoops,
            directory,
            new SnapshotRefresh(snapshotRequester));
    int threadCount =
        config
            .find(QuorumSettings.FAN_OUT_THREADS)
            .orElse(
                Math.clamp(
                    Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREAD_COUNT));
    sessions = new ObserverSessions(threadCount);
    directory.setOldestReadOffsetSupplier(sessions::getOldestFetchOffset);
    EventLoopGroup eventLoops = network.createEventLoops("raft-fan-out", threadCount);
    EventLoopGroup catchUpEventLoops = network.createEventLoops("raft-catch-up", threadCount);
    for (int index = 0; index < threadCount; index++) {
      catchUpLoops.add(
          new CatchUpLoop(
              catchUpEventLoops.next(),
              new SendBudget(inFlightBytes / CATCH_UP_BUDGET_DIVISOR / threadCount, replyRate),
              threadCount,
              damageResponse));
      loops.add(
          new ObserverLoop(
              eventLoops.next(),
              responder,
              new SendBudget(inFlightBytes / threadCount, replyRate)));
    }
    var _ =
        catchUpEventLoops.scheduleWithFixedDelay(
            () -> {
              sessions.closeStalledConnections();
              responder.releaseUnusedBuffers();
            },
            CLEANUP_PERIOD_MS,
            CLEANUP_PERIOD_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Adopts the core's new state, which new requests see at once. */
  public void publishView(QuorumView newView) {
    QuorumView previous = view;
    view = newView;
    boolean isLeader = newView.role() == RoleName.LEADER;
    if (newView.role() != previous.role()
        || newView.isLeaderAvailable() != previous.isLeaderAvailable()
        || newView.isElectionStalled() != previous.isElectionStalled()
        || !newView.election().equals(previous.election())
        || !newView.leaderEndpoints().equals(previous.leaderEndpoints())
        || newView.voterHistory().offset() != previous.voterHistory().offset()
        || (isLeader && newView.highWatermark() != previous.highWatermark())
        || (isLeader && !newView.log().snapshots().equals(previous.log().snapshots()))
        || (isLeader && isStrict && newView.log().endOffset() != previous.log().endOffset())) {
      needsWake = true;
    }
    if (!isLeader && previous.role() == RoleName.LEADER) {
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
      loops.forEach(ObserverLoop::wake);
    }
  }

  /** Implements {@link ReplicatedLog#getObserverOffset}. */
  public long getObserverOffset(int percentile) {
    return sessions.getFetchOffset(percentile);
  }

  public void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    FetchCall call =
        FetchCall.parse(exchange.request(), exchange.version(), exchange.listenerName());
    QuorumView current = view;
    if (FetchPolicy.isVoter(current, call.replicaKey())
        || fetchPolicy.isObserverInLaterEpoch(current, call)
        || (call.isProbe() && GenerationReport.read(exchange.request()) != null)) {
      handOverToVoterPath(exchange);
      return;
    }
    ObserverSession session = sessions.recordRequest(exchange);
    if (fetchPolicy.isAddressed(call)) {
      registry
          .getContacts()
          .recordRequest(call.replicaKey().nodeId(), call.epoch(), MonotonicClock.getMs());
    }
    FetchDecision decision =
        fetchPolicy.decideResponse(current, call, session.lastSentHighWatermark, true);
    boolean needsCatchUp =
        decision instanceof FetchDecision.Serve
            && responder.needsCatchUp(current, session, call.fetchOffset());
    if (decision.isValid()) {
      session.isLive = !needsCatchUp;
      session.isRestoring = session.isRestoring && needsCatchUp;
      registry.recordFetch(
          current.epoch(),
          call.replicaKey(),
          call.fetchOffset(),
          fetchPolicy.getReadLimit(current, call.replicaKey()),
          System.currentTimeMillis());
    }
    // Tools and surveying voters use a negative id, and must not pace writes or delay retention.
    session.fetchOffset =
        decision.isValid() && call.replicaKey().nodeId() >= 0 ? call.fetchOffset() : -1;
    ObserverLoop loop = loops.get(session.loopIndex);
    exchange
        .connection()
        .moveTo(needsCatchUp ? catchUpLoops.get(session.loopIndex).eventLoop() : loop.eventLoop());
    loop.submit(
        new PendingFetch(exchange, call, session, MonotonicClock.getMs() + call.maxWaitMs()));
  }

  public void handleFetchSnapshot(Exchange<FetchSnapshotRequest, FetchSnapshotResponse> exchange) {
    // A voter's download counts for check-quorum.
    if (view.voterSet().find(exchange.request().replicaId()) != null) {
      FetchSnapshotRequest request = exchange.request();
      if (snapshotPolicy.findError(view, request, exchange.listenerName()) == null) {
        directory
            .getSnapshotStore()
            .pinSnapshot(SnapshotPolicy.getSnapshotId(request), System.currentTimeMillis());
        catchUpLoops.getFirst().execute(() -> verifySnapshot(request));
      }
      handOverToVoterPath(exchange);
      return;
    }
    ObserverSession session = sessions.recordRequest(exchange);
    session.isLive = false;
    session.isRestoring = true;
    registry
        .getContacts()
        .recordRequest(exchange.request().replicaId(), view.epoch(), MonotonicClock.getMs());
    CatchUpLoop loop = catchUpLoops.get(session.loopIndex);
    exchange.connection().moveTo(loop.eventLoop());
    loop.submit(exchange, session, maxBytes -> sendSnapshotChunk(exchange, maxBytes));
  }

  public void close() {
    responder.releaseBuffers();
  }

  private void handOverToVoterPath(Exchange<?, ?> exchange) {
    exchange.connection().moveTo(voterPath.eventLoop());
    voterPath.submitRequest(exchange);
  }

  private int sendSnapshotChunk(
      Exchange<FetchSnapshotRequest, FetchSnapshotResponse> exchange, int maxBytes)
      throws IOException {
    QuorumView current = view;
    FetchSnapshotRequest request = exchange.request();
    FetchSnapshotResponse error =
        snapshotPolicy.findError(current, request, exchange.listenerName());
    if (error != null) {
      exchange.sendResponse(error);
      return 0;
    }
    verifySnapshot(request);
    Records chunk =
        directory
            .getSnapshotStore()
            .readChunk(
                SnapshotPolicy.getSnapshotId(request),
                SnapshotPolicy.getPartition(request).position(),
                Math.clamp(request.maxBytes(), 0, maxBytes),
                System.currentTimeMillis());
    exchange.sendResponse(
        snapshotPolicy.buildResponse(current, request, exchange.listenerName(), chunk));
    return chunk.sizeBytes();
  }

  private void verifySnapshot(FetchSnapshotRequest request) throws IOException {
    if (SnapshotPolicy.getPartition(request).position() == 0) {
      directory
          .getSnapshotStore()
          .verifySnapshot(SnapshotPolicy.getSnapshotId(request), MonotonicClock.getMs());
    }
  }
}
