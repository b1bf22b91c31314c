package io.towline.broker.partition.follower;

import static java.util.Objects.requireNonNullElse;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.LogBounds;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.RemoteLogs;
import io.towline.broker.partition.ReplicaFetches;
import io.towline.broker.partition.ReplicaState;
import io.towline.broker.partition.ReplicaWatcher;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.WriteMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link PartitionReplica} does while it does not lead: it applies its leader's responses,
 * and serves committed records to the consumers in its rack. The replica's lock guards it.
 */
public final class FollowerRole {
  private final ReplicaState replica;
  private final LocalBroker broker;
  private int leaderId = -1;
  private int leaderEpoch = -1;

  /** Whether the leader's last response has shown this log to be a prefix of its own. */
  private volatile boolean matchesLeader;

  /** The log's end after this epoch's latest {@link LastRecordCheck}, or -1. */
  private long checkedEndOffset = -1;

  private @Nullable LastRecordCheck lastRecordCheck;
  private EpochMatch epochMatch = new EpochMatch(-1);
  private boolean hasServedConsumer;
  private volatile long lag;
  private volatile long leaderHighWatermark = -1;

  public FollowerRole(ReplicaState replica, LocalBroker broker) {
    this.replica = replica;
    this.broker = broker;
  }

  public void startEpoch(Partition state) {
    // A stock leader need not list an idle partition again after a change of only its epoch.
    matchesLeader =
        matchesLeader && state.leader() == leaderId && state.leaderEpoch() == leaderEpoch + 1;
    leaderId = state.leader();
    lag = 0;
    leaderHighWatermark = -1;
    checkedEndOffset = -1;
    lastRecordCheck = null;
    leaderEpoch = state.leaderEpoch();
    epochMatch = new EpochMatch(leaderEpoch);
  }

  public boolean matchesLeader() {
    return matchesLeader;
  }

  /** The high watermark of one leader epoch never falls, so the log stays below it. */
  public boolean isBehindLeader() {
    return matchesLeader && replica.getLog().getEndOffset() < leaderHighWatermark;
  }

  /** Needs no lock. */
  public long getLag() {
    return lag;
  }

  /** See {@link ReplicaFetches#applyFetch}. */
  public FetchOutcome applyFetch(FetchResponse.Partition response, List<RecordBatch> batches) {
    PartitionLog log = replica.getLog();
    RemoteLogs remoteLogs = broker.findRemoteLogs();
    if (response.errorCode() == ErrorCode.OFFSET_MOVED_TO_TIERED_STORAGE.code()
        && remoteLogs != null) {
      remoteLogs.rebuildFollower(replica.getId(), leaderId, leaderEpoch);
    }
    long highWatermark = log.getHighWatermark();
    if (!batches.isEmpty()) {
      log.prepareAppends(
          chooseWriteMode(batches.getLast().endOffset(), response.highWatermark()),
          requireNonNullElse(response.records(), Records.EMPTY).sizeBytes());
    }
    FetchOutcome outcome =
        replica
            .getReplicaLog()
            .getReplicator()
            .applyFetch(response, batches, leaderId, leaderEpoch, broker);
    matchesLeader =
        outcome instanceof FetchOutcome.Applied
            && response.errorCode() == ErrorCode.NONE.code()
            && response.divergingEpoch().endOffset() < 0;
    if (response.highWatermark() >= 0) {
      leaderHighWatermark = response.highWatermark();
      lag = Math.max(0, response.highWatermark() - log.getEndOffset());
    }
    if (hasServedConsumer && log.getHighWatermark() != highWatermark) {
      replica.notifyWatchers(ReplicaWatcher.Change.COMMITTED);
    }
    return outcome;
  }

  private WriteMode chooseWriteMode(long endOffset, long leaderHighWatermark) {
    if (endOffset < leaderHighWatermark) {
      return WriteMode.CATCH_UP;
    }
    return hasServedConsumer ? WriteMode.CACHED : WriteMode.UNCACHED;
  }

  /**
   * Returns whether a fetch at the log's end could commit records before the {@link MatchedEpoch}
   * is durable. A stock leader gets no {@link EpochMatch} query, so the value becomes unknown.
   */
  public boolean awaitsMatchedEpoch() {
    PartitionLog log = replica.getLog();
    MatchedEpoch matched = log.getMatchedEpoch().getValue();
    if (matched.isKnown() && matched.epoch() != leaderEpoch && broker.isStockBroker(leaderId)) {
      log.getMatchedEpoch().saveValue(MatchedEpoch.UNKNOWN);
    }
    return epochMatch.awaitsSync(log);
  }

  /**
   * Applies the response to {@code position} if that is an {@link EpochMatch} query, or returns
   * null.
   */
  public @Nullable FetchOutcome applyEpochQuery(
      FetchRequest.Partition position, FetchResponse.Partition response) {
    return EpochMatch.isQuery(position)
        ? epochMatch.applyAnswer(replica.getLog(), position, response)
        : null;
  }

  /**
   * Returns {@code endPosition}, or that of a {@link LastRecordCheck} or an {@link EpochMatch}
   * query which must precede it.
   */
  public FetchRequest.Partition choosePosition(FetchRequest.Partition endPosition) {
    // The position has a high watermark if a Towline leader is to make this check.
    boolean needsCheck =
        endPosition.highWatermark() < endPosition.fetchOffset()
            && endPosition.fetchOffset() != checkedEndOffset
            && endPosition.lastFetchedEpoch() < leaderEpoch
            && broker.isStockBroker(leaderId)
            && !isElectable();
    LastRecordCheck.Step step =
        lastRecordCheck == null ? LastRecordCheck.Step.FIRST_READ : lastRecordCheck.step();
    lastRecordCheck = needsCheck ? new LastRecordCheck(endPosition, step) : null;
    if (lastRecordCheck != null) {
      return lastRecordCheck.getPosition();
    }
    FetchRequest.Partition position = epochMatch.choosePosition(replica.getLog(), endPosition);
    return EpochMatch.isQuery(position) && broker.isStockBroker(leaderId) ? endPosition : position;
  }

  public boolean isStartingLastRecordCheck() {
    return lastRecordCheck != null && lastRecordCheck.step() == LastRecordCheck.Step.FIRST_READ;
  }

  public boolean isCheckingLastRecord() {
    return lastRecordCheck != null;
  }

  /**
   * Like {@link #applyFetch}. After a truncation, the next fetch meets the gap and starts a new
   * copy.
   */
  public boolean applyLastRecordCheck(
      FetchRequest.Partition position,
      FetchResponse.Partition response,
      List<RecordBatch> batches) {
    if (lastRecordCheck == null || !lastRecordCheck.getPosition().equals(position)) {
      return false;
    }
    LastRecordCheck.Result result = lastRecordCheck.evaluateResponse(response, batches);
    boolean isComplete =
        switch (result) {
          case UNKNOWN, PENDING -> false;
          case COMPARABLE -> true;
          case COMPACTED ->
              truncateLog(position.lastFetchedEpoch(), lastRecordCheck.getCheckedOffset());
        };
    if (isComplete) {
      checkedEndOffset = replica.getLog().getEndOffset();
      lastRecordCheck = null;
    } else if (result == LastRecordCheck.Result.PENDING) {
      lastRecordCheck = lastRecordCheck.createNextStep();
    }
    // A backoff would miss the short periods in which the leader is below its throttled rate.
    return isComplete || result == LastRecordCheck.Result.PENDING;
  }

  /** An electable replica has every record that compaction can remove, and must keep them. */
  private boolean isElectable() {
    Partition state =
        broker.getImage().getPartition(replica.getId().topicId(), replica.getId().index());
    return state == null
        || state.isInIsr(broker.getId())
        || BrokerIds.contains(state.elr(), broker.getId());
  }

  /** Returns false if the truncation must wait for a stray or a read. */
  private boolean truncateLog(int lastEpoch, long endOffset) {
    return applyFetch(
            new FetchResponseBuilder.Partition()
                .setHighWatermark(-1)
                .setDivergingEpoch(new FetchResponse.DivergingEpoch(lastEpoch, endOffset))
                .build(),
            List.of())
        instanceof FetchOutcome.Applied;
  }

  /**
   * Only a leader may refuse a position, because a consumer then resets it or reports data loss.
   */
  public ReadBounds startConsumerRead(FetchRequest.Partition position) {
    if (isCurrent()) {
      hasServedConsumer = true;
      ReadBounds bounds =
          LogBounds.computeReadBounds(
              replica.getReplicaLog(), position, leaderEpoch, /* isFollower= */ false);
      if (!bounds.isRefusal()) {
        return bounds;
      }
    }
    return ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  /** Ends the polls of the consumers if this replica may no longer receive new records. */
  public void checkConsumerPolls() {
    if (hasServedConsumer && !isCurrent()) {
      hasServedConsumer = false;
      replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    }
  }

  private boolean isCurrent() {
    long nowMs = broker.getScheduler().getNowMs();
    // Without a lease, this broker and the leader may both be cut off from a successor.
    return matchesLeader
        && broker.isInIsr(replica.getId(), broker.getId())
        && broker.getLease().isValid(nowMs)
        && broker.getFollowerReads().hasContact(leaderId, nowMs);
  }
}
