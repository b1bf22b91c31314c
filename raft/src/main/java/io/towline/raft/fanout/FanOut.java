package io.towline.raft.fanout;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.AttributeKey;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.network.Network;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.MonotonicClock;
import io.towline.raft.ReplicatedLog;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.fetch.SnapshotPolicy;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.disk.MetadataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Answers observers' Fetch and FetchSnapshot requests without the Raft thread, and passes voters'
 * requests on to it. {@link FetchPolicy} and {@link SnapshotPolicy} decide what each reply says;
 * this class decides on which thread it is sent and where its bytes come from.
 */
public final class FanOut {
  private static final AttributeKey<ObserverSession> SESSION =
      AttributeKey.valueOf(FanOut.class, "session");

  private static final int MAX_CHUNK_BYTES = 8 << 20;

  /** The Raft thread, as the fan-out sees it. */
  public interface VoterPath {
    EventLoop eventLoop();

    /** Passes a request to the consensus core. Thread-safe. */
    void submitRequest(Exchange<?, ?> exchange);
  }

  private final boolean isStrict;
  private final FetchPolicy fetchPolicy;
  private final SnapshotPolicy snapshotPolicy;
  private final VoterPath voterPath;
  private final MetadataDirectory directory;
  private final ObserverRegistry registry;
  private final SharedWindow window = new SharedWindow();
  private final ObserverBacklog backlog = new ObserverBacklog();
  private final List<ObserverLoop> loops = new ArrayList<>();
  private final AtomicInteger sessionCount = new AtomicInteger();
  private final CatchUpLoop catchUpLoop;
  private volatile QuorumView view;

  /** Starts {@code threadCount} fan-out threads and the catch-up thread in {@code network}. */
  public FanOut(
      RaftConfig config,
      QuorumView initialView,
      VoterPath voterPath,
      MetadataDirectory directory,
      ObserverRegistry registry,
      Network network,
      int threadCount) {
    isStrict = config.isStrict();
    fetchPolicy = new FetchPolicy(config);
    snapshotPolicy = new SnapshotPolicy(config);
    view = initialView;
    this.voterPath = voterPath;
    this.directory = directory;
    this.registry = registry;
    EventLoopGroup eventLoops = network.createEventLoops("raft-fan-out", threadCount);
    for (int index = 0; index < threadCount; index++) {
      loops.add(new ObserverLoop(eventLoops.next(), this::tryAnswer));
    }
    catchUpLoop = new CatchUpLoop(network.createEventLoops("raft-catch-up", 1).next());
  }

  /** Adopts the core's new state, and wakes the parked fetches if it can concern them. */
  public void publishView(QuorumView newView) {
    QuorumView previous = view;
    view = newView;
    boolean isLeader = newView.role() == RoleName.LEADER;
    if (newView.role() != previous.role()
        || newView.isLeaderAvailable() != previous.isLeaderAvailable()
        || !newView.election().equals(previous.election())
        || !newView.leaderEndpoints().equals(previous.leaderEndpoints())
        || newView.voterHistory().offset() != previous.voterHistory().offset()
        || (isLeader && newView.highWatermark() != previous.highWatermark())
        || (isLeader && isStrict && newView.log().endOffset() != previous.log().endOffset())) {
      loops.forEach(ObserverLoop::wake);
    }
    if (!isLeader && previous.role() == RoleName.LEADER) {
      window.clear();
    }
  }

  /** Implements {@link ReplicatedLog#getObserverBacklogBytes}. */
  public long getBacklogBytes() {
    return backlog.getBacklogBytes(view);
  }

  public void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    FetchCall call =
        FetchCall.parse(exchange.request(), exchange.version(), exchange.listenerName());
    QuorumView current = view;
    if (FetchPolicy.isVoter(current, call.replicaKey())) {
      handOverToVoterPath(exchange);
      return;
    }
    ObserverSession session = getSession(exchange.connection());
    FetchDecision decision = fetchPolicy.decide(current, call, session.lastSentHighWatermark, true);
    if (decision.isValid()) {
      registry.recordFetch(
          current.epoch(),
          call.replicaKey(),
          call.fetchOffset(),
          fetchPolicy.getReadLimit(current, call.replicaKey()),
          System.currentTimeMillis());
    }
    boolean isOnDisk =
        decision instanceof FetchDecision.Serve
            && !current.log().tail().contains(call.fetchOffset());
    session.fetchOffset = decision.isValid() && !isOnDisk ? call.fetchOffset() : -1;
    session.answeredMs = Long.MAX_VALUE;
    exchange.connection().moveTo(isOnDisk ? catchUpLoop.eventLoop() : session.loop.eventLoop());
    session.loop.answerOrPark(
        new PendingFetch(exchange, call, session, MonotonicClock.getMs() + call.maxWaitMs()));
  }

  public void handleFetchSnapshot(Exchange<FetchSnapshotRequest, FetchSnapshotResponse> exchange) {
    FetchSnapshotRequest request = exchange.request();
    // A voter's download counts for check-quorum.
    if (view.voterSet().find(request.replicaId()) != null) {
      handOverToVoterPath(exchange);
      return;
    }
    exchange.connection().moveTo(catchUpLoop.eventLoop());
    catchUpLoop.submit(exchange, () -> sendSnapshotChunk(exchange));
  }

  public void close() {
    window.clear();
  }

  private void handOverToVoterPath(Exchange<?, ?> exchange) {
    exchange.connection().moveTo(voterPath.eventLoop());
    voterPath.submitRequest(exchange);
  }

  private ObserverSession getSession(Connection connection) {
    ObserverSession existing = connection.attributes().attr(SESSION).get();
    if (existing != null) {
      return existing;
    }
    var session =
        new ObserverSession(loops.get(Math.floorMod(sessionCount.getAndIncrement(), loops.size())));
    connection.attributes().attr(SESSION).set(session);
    backlog.add(session);
    connection.addCloseListener(() -> backlog.remove(session));
    return session;
  }

  private boolean tryAnswer(PendingFetch fetch, boolean canWait) {
    // One view decides and fills the whole reply, so it is consistent with one state.
    QuorumView current = view;
    if (FetchPolicy.isVoter(current, fetch.call().replicaKey())) {
      fetch.session().fetchOffset = -1;
      voterPath.submitRequest(fetch.exchange());
      return true;
    }
    FetchDecision decision =
        fetchPolicy.decide(current, fetch.call(), fetch.session().lastSentHighWatermark, canWait);
    switch (decision) {
      case FetchDecision.Park _ -> {}
      case FetchDecision.Reply reply ->
          sendResponse(fetch, reply.response(), reply.isValid() ? current.highWatermark() : -1);
      case FetchDecision.Serve serve -> sendRecords(fetch, current, serve.toOffset());
    }
    return !(decision instanceof FetchDecision.Park);
  }

  private void sendRecords(PendingFetch fetch, QuorumView current, long toOffset) {
    long fromOffset = fetch.call().fetchOffset();
    int maxBytes = fetchPolicy.getReadBytes(fetch.call());
    LogTail tail = current.log().tail();
    if (!tail.contains(fromOffset)) {
      // The disk can lose an uncommitted suffix before the read, so only committed bytes are read.
      long committedOffset = Math.min(toOffset, Math.max(current.highWatermark(), fromOffset));
      catchUpLoop.submit(
          fetch.exchange(),
          () ->
              sendBatches(
                  fetch, current, directory.readLog(fromOffset, committedOffset, maxBytes)));
      return;
    }
    SharedWindow.Slice slice =
        toOffset <= current.highWatermark()
            ? window.read(tail, fromOffset, toOffset, maxBytes)
            : null;
    if (slice == null) {
      sendBatches(fetch, current, tail.read(fromOffset, toOffset, maxBytes));
    } else {
      fetch.exchange().setWriteListener(slice.owner()::release);
      sendBatches(fetch, current, slice.batches());
    }
  }

  private void sendBatches(PendingFetch fetch, QuorumView current, ByteBuffer batches) {
    sendResponse(
        fetch,
        fetchPolicy.buildResponse(current, fetch.call(), new Records.Memory(batches)),
        current.highWatermark());
  }

  private static void sendResponse(PendingFetch fetch, FetchResponse response, long highWatermark) {
    ObserverSession session = fetch.session();
    session.lastSentHighWatermark = highWatermark;
    session.answeredMs = MonotonicClock.getMs();
    fetch.exchange().sendResponse(response);
  }

  private void sendSnapshotChunk(Exchange<FetchSnapshotRequest, FetchSnapshotResponse> exchange)
      throws IOException {
    QuorumView current = view;
    FetchSnapshotRequest request = exchange.request();
    FetchSnapshotResponse error =
        snapshotPolicy.findError(current, request, exchange.listenerName());
    if (error != null) {
      exchange.sendResponse(error);
      return;
    }
    Records chunk =
        directory
            .snapshots()
            .readChunk(
                SnapshotPolicy.getSnapshotId(request),
                SnapshotPolicy.getPartition(request).position(),
                Math.clamp(request.maxBytes(), 0, MAX_CHUNK_BYTES),
                System.currentTimeMillis());
    exchange.sendResponse(
        snapshotPolicy.buildResponse(current, request, exchange.listenerName(), chunk));
  }
}
