package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.FetchSources;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.log.CommitDelivery;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.QuorumRequests;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replicates the leader's log and snapshots, and suspects a leader that fails or falls silent. */
public final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

  private static final int EXPIRY_MARGIN_MS = 100;

  /** An observer's suspicion only makes it ask other nodes, so a false one costs little. */
  static final int OBSERVER_SUSPICION_MS = QuorumRequests.FETCH_MAX_WAIT_MS + 100;

  private static final long MAX_UNWRITTEN_BYTES = 32 << 20;

  /** Without an image, only the local snapshot shows that the catch-up can burden the leader. */
  private static final long MIN_LARGE_SNAPSHOT_BYTES = 1 << 20;

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftLog log;
  private final RaftEffects effects;
  private final CommitDelivery delivery;
  private final SnapshotDownload download;
  private @Nullable Follower lastFollower;
  private long lastObserverFetchMs = Long.MAX_VALUE;
  private FetchSources sources = FetchSources.NONE;

  /** Null without a leader, and on a controller. */
  private @Nullable SourceFetcher sourceFetcher;

  private boolean isLeaderFetchInFlight;
  private long lastLeaderCheckMs = Long.MIN_VALUE;

  public Fetcher(
      ReplicaContext context, Replica replica, CommitDelivery delivery, RaftEffects effects) {
    this.effects = effects;
    this.context = context;
    this.replica = replica;
    this.delivery = delivery;
    log = context.log();
    download = new SnapshotDownload(context, delivery);
  }

  public void setSources(FetchSources sources) {
    if (!context.config().canVote() && !context.config().isStrict()) {
      SnapshotFile snapshot = log.getView().findLatestSnapshot();
      boolean isLarge = snapshot != null && snapshot.sizeBytes() >= MIN_LARGE_SNAPSHOT_BYTES;
      this.sources = sources.isProvisional() && !isLarge ? FetchSources.NONE : sources;
      log.setRelay(sources.isRelay());
    }
  }

  public void poll() {
    Follower follower = replica.findFollower();
    // Snapshots with one id differ between nodes, so a download cannot outlive its leader.
    if (!Objects.equals(follower, lastFollower)) {
      lastFollower = follower;
      download.abortDownload();
      isLeaderFetchInFlight = false;
      sourceFetcher =
          follower == null || context.config().canVote()
              ? null
              : new SourceFetcher(
                  context, replica, follower, effects, download, () -> beginFetch(follower));
    }
    if (follower == null || follower.isLeaderResigned()) {
      return;
    }
    // The leader's response describes the log of its request, which no source may extend meanwhile.
    if (sourceFetcher != null
        && !isLeaderFetchInFlight
        && sourceFetcher.poll(sources, canFetch())) {
      checkLeader(follower, sourceFetcher);
    } else if (follower.getFetches().isReady(follower.getLeaderId()) && canFetch()) {
      isLeaderFetchInFlight = true;
      follower.recordRequest(context.clock().getNowMs());
      if (download.isActive()) {
        sendFetchSnapshot(follower);
      } else {
        sendFetch(follower);
      }
    }
    int timeoutMs = getSilenceTimeoutMs(follower);
    if (!follower.isLeaderSuspected()
        && context.clock().hasExpired(follower.getSilenceDeadlineMs(timeoutMs))
        && !isResponseInTransit(follower, timeoutMs)) {
      replica.suspectLeader(follower, "no response for " + timeoutMs + " ms");
    }
  }

  /**
   * A large response on a slow link gets the whole fetch timeout, as long as bytes keep arriving.
   * Then this node asks the other voters, since the leader may have changed. The transfer
   * continues.
   */
  private boolean isResponseInTransit(Follower follower, int silenceTimeoutMs) {
    return effects.isReceivingFetchResponse(
            follower.getLeaderId(), context.getLeaderEndpoint(follower), silenceTimeoutMs)
        && !context
            .clock()
            .hasExpired(follower.getSilenceDeadlineMs(context.config().timeouts().fetchMs()));
  }

  private boolean canFetch() {
    if (replica.getRecoveryPhase() == RecoveryPhase.VERIFYING) {
      return false;
    }
    if (download.isActive()) {
      return !delivery.isPaused() && download.getUnwrittenBytes() < MAX_UNWRITTEN_BYTES;
    }
    // The fetch offset acknowledges every record below it as durable.
    if (context.config().canVote()) {
      return !log.hasPendingWrite();
    }
    LogView view = log.getView();
    return view.tail().getSizeBytes(log.getDurableOffset(), view.endOffset()) < MAX_UNWRITTEN_BYTES;
  }

  private int getSilenceTimeoutMs(Follower follower) {
    RaftConfig.Timeouts timeouts = context.config().timeouts();
    if (!context.isVoter()) {
      return Math.min(OBSERVER_SUSPICION_MS, timeouts.fetchMs());
    }
    // A stock leader holds an idle Fetch for as long as the suspicion timeout.
    return follower.hasSeenIdleInterval()
        ? Math.min(timeouts.suspicionMs(), timeouts.fetchMs())
        : timeouts.fetchMs();
  }

  /**
   * Asks the leader for its high watermark, so that this node notices its failure or silence, and
   * the leader knows which brokers reach it.
   */
  private void checkLeader(Follower follower, SourceFetcher fetcher) {
    if (!follower.getFetches().isReady(follower.getLeaderId())
        || !context.clock().hasExpired(lastLeaderCheckMs + fetcher.getLeaderCheckIntervalMs())) {
      return;
    }
    // Otherwise the request does not wait, so that a commit wakes no child of a relay at the
    // leader.
    boolean isHedge = fetcher.isLeaderHedge();
    lastLeaderCheckMs = context.clock().getNowMs();
    follower.recordRequest(lastLeaderCheckMs);
    FetchRequest request =
        context
            .requests()
            .buildFetch(
                replica.getFetchKey(), replica.getEpoch(), log.getEnd(), log.getHighWatermark());
    follower
        .getFetches()
        .send(
            follower.getLeaderId(),
            context.getLeaderEndpoint(follower),
            FetchKind.HIGH_WATERMARK.convertRequest(request, isHedge ? request.maxWaitMs() : 0),
            FetchResponse.class,
            response -> {
              FetchResponse.Partition partition = acceptFetchResponse(follower, response);
              if (partition != null && isHedge) {
                fetcher.recordTarget(partition.highWatermark());
              }
            },
            failure -> handleFailure(follower, failure));
  }

  /** Returns the high watermark for a Fetch of records that is sent now. */
  private long beginFetch(Follower follower) {
    long nowMs = context.clock().getMonotonicMs();
    long highWatermark = getReportedHighWatermark(follower, nowMs);
    if (!context.isVoter()) {
      lastObserverFetchMs = nowMs;
    }
    return highWatermark;
  }

  private void sendFetch(Follower follower) {
    long nowMs = context.clock().getMonotonicMs();

    FetchRequest request =
        context
            .requests()
            .buildFetch(
                replica.getFetchKey(), replica.getEpoch(), log.getEnd(), beginFetch(follower));
    // A response before this time is not the expiry of the requested wait.
    long earlyUntilMs = nowMs + request.maxWaitMs() - EXPIRY_MARGIN_MS;
    follower
        .getFetches()
        .send(
            follower.getLeaderId(),
            context.getLeaderEndpoint(follower),
            request,
            FetchResponse.class,
            response -> handleFetchResponse(follower, response, earlyUntilMs),
            failure -> handleFailure(follower, failure));
  }

  /**
   * A leader offers a snapshot in place of its log only to a sender without a high watermark. This
   * node can load one at any time, so it reports none while it is an observer that may be far
   * behind. After a pause its {@code leaderHighWatermark} is stale, and the next compressed
   * response could hold 300,000 records.
   */
  private long getReportedHighWatermark(Follower follower, long nowMs) {
    if (context.isVoter()) {
      return log.getHighWatermark();
    }
    boolean wasPaused = nowMs - OBSERVER_SUSPICION_MS > lastObserverFetchMs;
    long lagRecordCount = follower.getLeaderHighWatermark() - log.getEnd().endOffset();
    return wasPaused || FetchPolicy.canSnapshotBeCheaper(lagRecordCount)
        ? -1
        : log.getHighWatermark();
  }

  private void sendFetchSnapshot(Follower follower) {
    follower
        .getFetches()
        .send(
            follower.getLeaderId(),
            context.getLeaderEndpoint(follower),
            download.buildRequest(replica.getFetchKey(), replica.getEpoch()),
            FetchSnapshotResponse.class,
            response -> handleSnapshotResponse(follower, response),
            failure -> handleFailure(follower, failure));
  }

  private void handleFailure(Follower follower, OutboundRequest.Failure failure) {
    isLeaderFetchInFlight = false;
    // A timeout may be this node's own pause; the silence timer judges that case.
    if (failure == OutboundRequest.Failure.REFUSED
        || failure == OutboundRequest.Failure.DISCONNECTED) {
      replica.suspectLeader(follower, "connection " + failure);
    }
  }

  /** Returns the partition of a success from the leader of the current epoch, or else null. */
  private FetchResponse.@Nullable Partition acceptFetchResponse(
      Follower follower, FetchResponse response) {
    LeaderHint hint = LeaderHint.read(response, context.config().listenerName());
    if (hint == null) {
      handleRequestError(follower, response.errorCode());
      return null;
    }
    FetchResponse.Partition partition = response.responses().getFirst().partitions().getFirst();
    FetchResponse.DivergingEpoch divergence = partition.divergingEpoch();
    // This error is meant for stock: see FetchPolicy.mayLoadDiscardedSnapshot.
    boolean isErrorIgnored =
        partition.errorCode() == ErrorCode.INVALID_REQUEST.code() && divergence.epoch() >= 0;
    short errorCode = isErrorIgnored ? ErrorCode.NONE.code() : partition.errorCode();
    return acceptResponse(follower, hint, errorCode) ? partition : null;
  }

  private void handleFetchResponse(Follower follower, FetchResponse response, long earlyUntilMs) {
    isLeaderFetchInFlight = false;
    FetchResponse.Partition partition = acceptFetchResponse(follower, response);
    if (partition == null) {
      return;
    }
    FetchResponse.DivergingEpoch divergence = partition.divergingEpoch();
    FetchResponse.SnapshotId snapshotId = partition.snapshotId();
    long previousHighWatermark = log.getHighWatermark();
    follower.setLeaderHighWatermark(partition.highWatermark());
    delivery.recordLeaderHighWatermark(partition.highWatermark());
    if (divergence.epoch() >= 0) {
      log.truncateToLeader(
          replica.getEpoch(), new LogPosition(divergence.endOffset(), divergence.epoch()));
    } else if (snapshotId.epoch() >= 0) {
      boolean isDelegated = sourceFetcher != null && sourceFetcher.tryTakeOverCatchUp(sources);
      if (!isDelegated
          && !download.beginDownload(new LogPosition(snapshotId.endOffset(), snapshotId.epoch()))) {
        follower.getFetches().backOff(follower.getLeaderId());
      }
    } else if (partition.records() != null && partition.records().sizeBytes() > 0) {
      appendRecords(follower, partition.records().toBuffer(), partition.highWatermark());
    } else {
      log.advanceHighWatermark(Math.min(partition.highWatermark(), log.getEnd().endOffset()));
      // Stock answers early only with records or a higher high watermark.
      if (previousHighWatermark >= 0
          && partition.highWatermark() == previousHighWatermark
          && context.clock().getMonotonicMs() < earlyUntilMs) {
        follower.recordIdleInterval();
      }
    }
  }

  private void appendRecords(Follower follower, ByteBuffer records, long leaderHighWatermark) {
    try {
      log.appendAsFollower(replica.getEpoch(), records);
    } catch (MalformedInputException e) {
      LOG.warn("Discarding records from leader {}: {}", follower.getLeaderId(), e.getMessage());
      follower
          .getFetches()
          .delayNextRequest(follower.getLeaderId(), QuorumRequests.FETCH_MAX_WAIT_MS);
      return;
    }
    log.advanceHighWatermark(Math.min(leaderHighWatermark, log.getEnd().endOffset()));
  }

  private void handleSnapshotResponse(Follower follower, FetchSnapshotResponse response) {
    isLeaderFetchInFlight = false;
    LeaderHint hint = LeaderHint.read(response, context.config().listenerName());
    if (hint == null) {
      // Stock reports a deleted snapshot or a lost leadership this way; a Fetch tells which.
      download.abortDownload();
      handleRequestError(follower, response.errorCode());
      return;
    }
    FetchSnapshotResponse.Partition partition =
        response.topics().getFirst().partitions().getFirst();
    if (!acceptResponse(follower, hint, partition.errorCode())) {
      download.abortDownload();
    } else if (!download.addChunk(partition)) {
      follower
          .getFetches()
          .delayNextRequest(follower.getLeaderId(), QuorumRequests.FETCH_MAX_WAIT_MS);
    }
  }

  private void handleRequestError(Follower follower, short errorCode) {
    follower.getFetches().backOff(follower.getLeaderId());
    replica.suspectLeader(follower, "it answered " + ErrorCode.forCode(errorCode));
  }

  /** Returns whether the response is a success from the leader of the current epoch. */
  private boolean acceptResponse(Follower follower, LeaderHint hint, short errorCode) {
    replica.observeLeader(hint);
    if (!follower.equals(replica.findFollower())) {
      return false;
    }
    if (errorCode == ErrorCode.NONE.code() && hint.epoch() == replica.getEpoch()) {
      replica.confirmLeader(follower);
      return true;
    }
    follower.getFetches().backOff(follower.getLeaderId());
    if (errorCode == ErrorCode.NOT_LEADER_OR_FOLLOWER.code() && !follower.isLeaderSuspected()) {
      replica.suspectLeader(follower, "it no longer leads");
      // The EndQuorumEpoch that names a successor uses another connection, and may arrive later.
      replica.getTimer().startDeferred(replica.getRank());
    }
    return false;
  }
}
