package io.towline.simulator.stock;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.fetch.SnapshotDownload;
import io.towline.raft.core.log.CommitDelivery;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/** Stock's follower, which halts on every response that the real one halts on. */
final class StockFetcher {
  /** Stock retries at once; a pause keeps its request loops from dominating the simulation. */
  private static final int RETRY_MS = 50;

  private final StockState state;
  private final ReplicaContext context;
  private final RaftLog log;
  private final CommitDelivery delivery;
  private final SnapshotDownload download;
  private int generation;
  private boolean isInFlight;
  private boolean hasLeaderFailed;
  private long retryMs;

  StockFetcher(StockState state, CommitDelivery delivery) {
    this.state = state;
    this.delivery = delivery;
    context = state.context;
    log = state.log;
    download = new SnapshotDownload(context, delivery);
  }

  void poll() {
    if (generation != state.generation) {
      generation = state.generation;
      isInFlight = false;
      hasLeaderFailed = false;
      retryMs = 0;
      download.abortDownload();
    }
    boolean isFollower = state.role == RoleName.FOLLOWER;
    if ((!isFollower && state.role != RoleName.UNATTACHED)
        || isInFlight
        || log.hasPendingWrite()
        || !state.clock.hasExpired(retryMs)) {
      return;
    }
    // After a failure it asks a bootstrap server, which may be the leader, even in mid-download.
    boolean isToLeader = isFollower && !hasLeaderFailed;
    hasLeaderFailed = false;
    if (!isToLeader) {
      sendToBootstrapServer();
    } else if (!download.isActive()) {
      sendFetch(state.election.leaderId(), state.leaderEndpoints.getFirst());
    } else if (!delivery.isPaused()) {
      send(
          state.election.leaderId(),
          state.leaderEndpoints.getFirst(),
          download.buildRequest(state.config.localKey(), state.getEpoch()),
          FetchSnapshotResponse.class,
          this::handleSnapshotResponse);
    }
  }

  private void sendToBootstrapServer() {
    List<RaftEndpoint> servers = state.config.bootstrapServers();
    if (servers.isEmpty()) {
      servers = context.getVoterSet().voters().stream().map(v -> v.endpoints().getFirst()).toList();
    }
    int index = context.random().nextInt(servers.size());
    sendFetch(-2 - index, servers.get(index));
  }

  private void sendFetch(int nodeId, RaftEndpoint endpoint) {
    long highWatermark = state.isRelease4 ? log.getHighWatermark() : Long.MAX_VALUE;
    FetchRequest request =
        context
            .requests()
            .buildFetch(state.config.localKey(), state.getEpoch(), log.getEnd(), highWatermark);
    send(nodeId, endpoint, request, FetchResponse.class, this::handleFetchResponse);
  }

  private <R extends Response> void send(
      int nodeId, RaftEndpoint endpoint, Request<R> request, Class<R> type, Predicate<R> handler) {
    isInFlight = true;
    state.requests.send(
        nodeId,
        endpoint,
        request,
        type,
        response -> {
          isInFlight = false;
          if (handler.test(response)) {
            state.hasFetched = true;
            state.restartFetchTimer();
          } else {
            handleFailure(nodeId);
          }
        },
        _ -> handleFailure(nodeId));
  }

  private void handleFailure(int nodeId) {
    isInFlight = false;
    hasLeaderFailed = nodeId >= 0;
    retryMs = state.clock.getNowMs() + RETRY_MS;
  }

  private boolean handleFetchResponse(FetchResponse response) {
    LeaderHint hint = LeaderHint.read(response, state.config.listenerName());
    if (hint == null) {
      return false;
    }
    FetchResponse.Partition fetched = response.responses().getFirst().partitions().getFirst();
    if (!state.acceptResponse(hint, fetched.errorCode())) {
      return false;
    }
    FetchResponse.DivergingEpoch divergence = fetched.divergingEpoch();
    var snapshotId =
        new LogPosition(fetched.snapshotId().endOffset(), fetched.snapshotId().epoch());
    if (divergence.epoch() >= 0) {
      // Stock keeps no copy, which a later epoch would cause.
      log.truncateToLeader(
          log.getEnd().epoch(), new LogPosition(divergence.endOffset(), divergence.epoch()));
    } else if (snapshotId.epoch() >= 0) {
      if (!download.beginDownload(snapshotId)) {
        throw state.createFatalError(
            "snapshot %s is not above %s".formatted(snapshotId, log.getEnd()));
      }
    } else {
      appendRecords(requireNonNull(fetched.records()).toBuffer(), fetched.highWatermark());
    }
    return true;
  }

  private void appendRecords(ByteBuffer records, long leaderHighWatermark) {
    if (download.isActive() && records.hasRemaining()) {
      throw state.createFatalError("records during a snapshot download");
    }
    log.appendAsFollower(state.getEpoch(), records);
    long highWatermark = Math.min(leaderHighWatermark, log.getEnd().endOffset());
    if (highWatermark >= 0 && highWatermark < log.getHighWatermark()) {
      throw state.createFatalError(
          "high watermark %d after %d".formatted(highWatermark, log.getHighWatermark()));
    }
    log.advanceHighWatermark(highWatermark);
  }

  private boolean handleSnapshotResponse(FetchSnapshotResponse response) {
    LeaderHint hint = LeaderHint.read(response, state.config.listenerName());
    if (hint == null) {
      return false;
    }
    FetchSnapshotResponse.Partition chunk = response.topics().getFirst().partitions().getFirst();
    if (chunk.errorCode() == ErrorCode.SNAPSHOT_NOT_FOUND.code()) {
      download.abortDownload();
    }
    if (!state.acceptResponse(hint, chunk.errorCode())) {
      return false;
    }
    if (!download.addChunk(chunk)) {
      throw state.createFatalError("a chunk that does not continue the download");
    }
    return true;
  }
}
