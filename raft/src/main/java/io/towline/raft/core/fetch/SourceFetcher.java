package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.FetchSources;
import io.towline.raft.LogPosition;
import io.towline.raft.core.fetch.SourceChoice.Source;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches an observer's records from a relay or a follower, for as long as it follows one leader.
 *
 * <p>Invariant: only the leader truncates the local log. A source extends it by committed records,
 * after it has found the log's end among its own, or replaces it by a later snapshot.
 *
 * <p>The first working source is the primary. The next is the hedge, which reports only its high
 * watermark, and replaces a primary that stays behind it.
 */
final class SourceFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SourceFetcher.class);

  /**
   * Also the interval of the hedge's reports, so a failed primary delays a record by twice this.
   */
  private static final int MAX_LAG_MS = 50;

  /**
   * Applies to a primary that has replaced a slow one, and to the last working relay. Under
   * overload the brokers must not all move to the followers and then to the leader.
   */
  private static final int MAX_OVERLOAD_LAG_MS = 500;

  /**
   * Limits one response during a backlog. {@code ReplySizer} lets a response wait 300 ms behind
   * others, and enlarges it until it takes 500 to 1,000 ms on a slow link.
   */
  private static final int MAX_TRANSFER_MS = 400;

  private static final long NO_TARGET = -1;

  private final ReplicaContext context;
  private final ReplicaClock clock;
  private final RaftLog log;
  private final Replica replica;
  private final Follower follower;
  private final RaftEffects effects;
  private final SnapshotDownload download;
  private final LongSupplier reportedHighWatermark;
  private final SourceChoice choice;
  private FetchSources configured = FetchSources.NONE;

  /** Null while the leader serves this node. */
  private @Nullable Source primary;

  private boolean isDownloading;

  /**
   * Whether the leader has offered a snapshot, and no source has replaced or extended the log yet.
   */
  private boolean isCatchingUp;

  private boolean hasTakenOverCatchUp;

  /** Whether the latest records from a source left a larger backlog than there was before them. */
  private boolean isBacklogGrowing;

  /**
   * Another node's high watermark, which the primary must report soon after {@code targetStartMs}.
   */
  private long targetOffset = NO_TARGET;

  private long targetStartMs;

  SourceFetcher(
      ReplicaContext context,
      Replica replica,
      Follower follower,
      RaftEffects effects,
      SnapshotDownload download,
      LongSupplier reportedHighWatermark) {
    this.context = context;
    clock = context.clock();
    log = context.log();
    this.replica = replica;
    this.follower = follower;
    this.effects = effects;
    this.download = download;
    this.reportedHighWatermark = reportedHighWatermark;
    choice = new SourceChoice(context, follower.getLeaderId());
  }

  /**
   * Sends the requests that are due, and returns whether a source serves this node.
   *
   * @param canFetch false while the disk or the listener has a backlog
   */
  boolean poll(FetchSources sources, boolean canFetch) {
    configured = sources;
    choice.updateSources(sources);
    isCatchingUp = isCatchingUp && !isLogCommitted();
    if (choice.getSources().isEmpty() || !canUseSources()) {
      setPrimary(null);
      return false;
    }
    detectFailures(canFetch);
    // Snapshots with one id differ between nodes, so a download keeps its source.
    if (!isDownloading || primary == null || primary.hasFailed) {
      setPrimary(choice.findSource(null));
    }
    if (primary != null && canFetch && isReady(primary)) {
      sendFetch(primary);
    }
    Source hedge = choice.findSource(primary);
    for (Source source : choice.getSources()) {
      if (source.equals(hedge)) {
        if (targetOffset == NO_TARGET
            && isReady(source)
            && clock.hasExpired(source.requestMs + getMaxLagMs())) {
          requestHighWatermark(source, QuorumRequests.FETCH_MAX_WAIT_MS);
        }
        break;
      } else if (source.hasFailed && isReady(source) && isProbeDue(source)) {
        requestHighWatermark(source, 0);
      }
    }
    return primary != null;
  }

  /** Returns how often to ask the leader for its high watermark while a source serves this node. */
  int getLeaderCheckIntervalMs() {
    return choice.findSource(primary) == null ? getMaxLagMs() : QuorumRequests.FETCH_MAX_WAIT_MS;
  }

  /** Returns whether the primary must keep up with the leader's high watermark. */
  boolean isLeaderHedge() {
    return primary != null && (primary.isVoter || choice.findSource(primary) == null);
  }

  /**
   * Returns whether to ask the sources in place of downloading the leader's snapshot. That happens
   * once for each leader, so that failing sources cannot prevent the download.
   */
  boolean tryTakeOverCatchUp(FetchSources sources) {
    choice.updateSources(sources);
    isCatchingUp = !hasTakenOverCatchUp && choice.findSource(null) != null;
    hasTakenOverCatchUp = true;
    return isCatchingUp;
  }

  /** Records the high watermark of a node other than the primary. */
  void recordTarget(long highWatermark) {
    if (targetOffset == NO_TARGET) {
      targetOffset = highWatermark;
      targetStartMs = clock.getNowMs();
    }
  }

  /** The leader sees the log first in each epoch, and alone resolves an uncommitted suffix. */
  private boolean canUseSources() {
    return follower.hasFetched()
        && replica.getFetchKey().equals(context.config().localKey())
        && (isCatchingUp || isLogCommitted())
        && download.isActive() == isDownloading;
  }

  private boolean isLogCommitted() {
    return log.getEnd().endOffset() == log.getHighWatermark();
  }

  private void detectFailures(boolean canFetch) {
    int timeoutMs = Fetcher.OBSERVER_SUSPICION_MS;
    for (Source source : choice.getSources()) {
      if (!source.hasFailed && !isBehind()) {
        source.hasSlowTransfer = false;
      }
      // A change of source restarts a download, so only the request timeout ends one.
      if (!source.isRequestInFlight
          || source.hasFailed
          || (isDownloading && source.equals(primary))) {
        continue;
      }
      if (source.equals(primary)
          && canReplaceSlowTransfer()
          && clock.hasExpired(source.requestMs + MAX_TRANSFER_MS)
          && effects.isReceivingFetchResponse(source.nodeId, source.endpoint, timeoutMs)) {
        choice.recordSlowTransfer(source, "its response takes over " + MAX_TRANSFER_MS + " ms");
      } else if (clock.hasExpired(source.requestMs + timeoutMs)
          && !effects.isReceivingFetchResponse(source.nodeId, source.endpoint, timeoutMs)) {
        choice.recordDelay(source, "no response for " + timeoutMs + " ms");
      }
    }
    // A primary is not at fault while this node is slow to fetch what it has.
    if (primary == null
        || !canFetch
        || isBehind()
        || targetOffset <= Math.max(primary.highWatermark, log.getHighWatermark())) {
      targetOffset = NO_TARGET;
      return;
    }
    int maxLagMs = getMaxLagMs();
    // A relay lags whenever the followers' links are saturated, and its children would add to that.
    long startMs = isOnLastRelay() ? Math.max(targetStartMs, primary.advanceMs) : targetStartMs;
    if (clock.hasExpired(startMs + maxLagMs)) {
      choice.recordDelay(
          primary, "it lacks offset %d after %d ms".formatted(targetOffset - 1, maxLagMs));
    }
  }

  /**
   * Each change of source transfers a response twice. So during a backlog, a source with a slow
   * transfer is probed only while the primary's response is slow too, and with a backoff.
   */
  private boolean isProbeDue(Source source) {
    if (source.hasSlowTransfer && primary != null && isBehind()) {
      return primary.isRequestInFlight
          && clock.hasExpired(primary.requestMs + MAX_TRANSFER_MS)
          && clock.hasExpired(Math.max(source.nextProbeMs, choice.getNextBacklogProbeMs()));
    }
    return clock.hasExpired(source.nextProbeMs);
  }

  /** The leader takes over a backlog only if that grows, so that a returning zone spares it. */
  private boolean canReplaceSlowTransfer() {
    return isBehind() && (isBacklogGrowing || choice.findSource(primary) != null);
  }

  private int getMaxLagMs() {
    return primary != null && (isOnLastRelay() || choice.followsSlowSource(primary))
        ? MAX_OVERLOAD_LAG_MS
        : MAX_LAG_MS;
  }

  /** Returns whether the primary is a relay that only a voter can replace. */
  private boolean isOnLastRelay() {
    Source hedge = choice.findSource(primary);
    return primary != null && !primary.isVoter && (hedge == null || hedge.isVoter);
  }

  /** Returns whether this node lacks records that its primary or the leader has reported. */
  private boolean isBehind() {
    return isDownloading || countBacklogRecords() > 0;
  }

  private long countBacklogRecords() {
    return Math.max(0, follower.getLeaderHighWatermark() - log.getEnd().endOffset());
  }

  private void setPrimary(@Nullable Source source) {
    if (source == null || !source.equals(primary)) {
      if (source != null || primary != null) {
        LOG.info("Fetching metadata from {}", source == null ? "the leader" : source);
      }
      primary = source;
      targetOffset = NO_TARGET;
      if (isDownloading) {
        isDownloading = false;
        download.abortDownload();
      }
    }
  }

  private boolean isReady(Source source) {
    return follower.getFetches().isReady(source.nodeId);
  }

  private void sendFetch(Source source) {
    if (isDownloading) {
      sendRequest(
          source,
          download.buildRequest(context.config().localKey(), replica.getEpoch()),
          FetchSnapshotResponse.class,
          response -> handleSnapshotResponse(source, response));
      return;
    }
    LogPosition position = log.getEnd();
    FetchRequest request = buildFetch(source, reportedHighWatermark.getAsLong());
    sendRequest(
        source,
        FetchKind.COMMITTED.convertRequest(request, QuorumRequests.FETCH_MAX_WAIT_MS),
        FetchResponse.class,
        response -> handleRecords(source, position, response));
  }

  private void requestHighWatermark(Source source, int maxWaitMs) {
    long endOffset = log.getEnd().endOffset();
    sendRequest(
        source,
        FetchKind.HIGH_WATERMARK.convertRequest(
            buildFetch(source, log.getHighWatermark()), maxWaitMs),
        FetchResponse.class,
        response -> {
          if (acceptResponse(source, response) == null) {
            return;
          }
          if (!source.hasFailed) {
            recordTarget(source.highWatermark);
          } else if (source.highWatermark >= endOffset) {
            choice.recordRecovery(source);
            targetOffset = NO_TARGET;
          } else {
            choice.recordFailure(source, "it is behind this node");
          }
        });
  }

  private FetchRequest buildFetch(Source source, long highWatermark) {
    ReplicaKey key = context.config().localKey();
    return context
        .requests()
        .buildFetch(
            source.isVoter ? key : new ReplicaKey(key.nodeId(), configured.incarnationId()),
            replica.getEpoch(),
            log.getEnd(),
            highWatermark);
  }

  private <R extends Response> void sendRequest(
      Source source, Request<R> request, Class<R> responseType, Consumer<R> handler) {
    source.requestMs = clock.getNowMs();
    source.isRequestInFlight = true;
    follower
        .getFetches()
        .send(
            source.nodeId,
            source.endpoint,
            request,
            responseType,
            response -> {
              source.isRequestInFlight = false;
              handler.accept(response);
            },
            failure -> {
              source.isRequestInFlight = false;
              choice.recordFailure(source, "connection " + failure);
            });
  }

  /** A former primary's records count too, unless the leader's may be on their way. */
  private void handleRecords(Source source, LogPosition position, FetchResponse response) {
    FetchResponse.Partition partition = acceptResponse(source, response);
    if (partition == null || primary == null || isDownloading || !position.equals(log.getEnd())) {
      return;
    }
    long previousBacklogCount = countBacklogRecords();
    follower.setLeaderHighWatermark(partition.highWatermark());
    FetchResponse.SnapshotId id = partition.snapshotId();
    if (id.epoch() >= 0) {
      if (source.equals(primary)) {
        isDownloading = download.beginDownload(new LogPosition(id.endOffset(), id.epoch()));
        if (!isDownloading) {
          choice.recordFailure(source, "its snapshot is not ahead of this node");
        }
      }
    } else if (partition.records() != null && partition.records().sizeBytes() > 0) {
      try {
        log.appendAsFollower(replica.getEpoch(), partition.records().toBuffer());
        log.advanceHighWatermark(Math.min(partition.highWatermark(), log.getEnd().endOffset()));
        isBacklogGrowing = countBacklogRecords() > previousBacklogCount;
      } catch (MalformedInputException e) {
        choice.recordFailure(source, "its records are invalid: " + e.getMessage());
      }
    }
  }

  private void handleSnapshotResponse(Source source, FetchSnapshotResponse response) {
    if (!isDownloading || !source.equals(primary)) {
      return;
    }
    LeaderHint hint = LeaderHint.read(response, context.config().listenerName());
    FetchSnapshotResponse.Partition partition =
        hint == null ? null : response.topics().getFirst().partitions().getFirst();
    if (!acceptHint(source, hint, partition == null ? response.errorCode() : partition.errorCode())
        || partition == null) {
      return;
    }
    if (!download.addChunk(partition)) {
      choice.recordFailure(source, "its snapshot is invalid");
    }
    isDownloading = download.isActive();
  }

  /** Returns the partition of a success in the current epoch, or else null. */
  private FetchResponse.@Nullable Partition acceptResponse(Source source, FetchResponse response) {
    LeaderHint hint = LeaderHint.read(response, context.config().listenerName());
    FetchResponse.Partition partition =
        hint == null ? null : response.responses().getFirst().partitions().getFirst();
    if (!acceptHint(source, hint, partition == null ? response.errorCode() : partition.errorCode())
        || partition == null) {
      return null;
    }
    if (partition.highWatermark() > source.highWatermark) {
      source.highWatermark = partition.highWatermark();
      source.advanceMs = clock.getNowMs();
    }
    return partition;
  }

  private boolean acceptHint(Source source, @Nullable LeaderHint hint, short errorCode) {
    if (hint != null && hint.epoch() > replica.getEpoch()) {
      // A relay may reach the controllers on another listener than this node does.
      replica.observeLeader(
          source.isVoter ? hint : new LeaderHint(hint.epoch(), hint.leaderId(), List.of()));
      return false;
    }
    if (hint == null || errorCode != ErrorCode.NONE.code() || hint.epoch() != replica.getEpoch()) {
      boolean hasLostLeader =
          !source.hasFailed && errorCode == ErrorCode.NOT_LEADER_OR_FOLLOWER.code();
      choice.recordFailure(source, "it answered " + ErrorCode.forCode(errorCode));
      if (hasLostLeader && isReady(source)) {
        // Its wait expires about when a silent leader is replaced, and this node may suspect that
        // leader only much later. The source answers another waiting request with the successor.
        requestHighWatermark(source, QuorumRequests.FETCH_MAX_WAIT_MS);
      }
      return false;
    }
    return true;
  }
}
