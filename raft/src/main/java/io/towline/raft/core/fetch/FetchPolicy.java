package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.log.ForcedRecord;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.ProbeResponse;
import io.towline.raft.core.wire.RequestChecks;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers Fetch requests as a pure function of a {@link QuorumView}, on any thread. */
public final class FetchPolicy {
  private static final short ENDPOINTS_VERSION = 17;
  private static final int MAX_READ_BYTES = 8 << 20;

  /** A low estimate, so that a snapshot is offered only when the log is clearly larger. */
  private static final int ESTIMATED_RECORD_BYTES = 32;

  private static final long MIN_SNAPSHOT_SAVING_BYTES = 1 << 20;

  /** Pays for the write of a snapshot, and for its growth since the latest one. */
  private static final long MIN_NEW_SNAPSHOT_SAVING_BYTES = 16 << 20;

  private final RaftConfig config;

  public FetchPolicy(RaftConfig config) {
    this.config = config;
  }

  public static boolean isVoter(QuorumView view, ReplicaKey key) {
    return view.voterSet().contains(key);
  }

  /**
   * Returns whether an observer is in a later epoch than a working leader, although its log is a
   * prefix of this one. The consensus core must see such a request.
   */
  public boolean isObserverInLaterEpoch(QuorumView view, FetchCall call) {
    return call.epoch() > view.epoch()
        && call.kind() == FetchKind.REPLICA
        && view.isLeaderAvailable()
        && view.recoveryPhase() == RecoveryPhase.CURRENT
        && call.replicaKey().nodeId() >= 0
        && !isVoter(view, call.replicaKey())
        && isAddressed(call)
        && !isFromOtherHistory(view, call)
        && findDivergence(view.log(), call.position()) == null;
  }

  /** Returns whether {@code call} is for the metadata log of this cluster. */
  public boolean isAddressed(FetchCall call) {
    return RequestChecks.checkAddress(config, call.clusterId(), call.isMetadataPartition())
        == ErrorCode.NONE;
  }

  /** Returns about the size of the committed log from {@code offset}, which the tail may lack. */
  public static long estimateCommittedBytes(QuorumView view, long offset) {
    long tailBytes = view.log().tail().getSizeBytes(offset, view.highWatermark());
    return view.log().tail().contains(offset)
        ? tailBytes
        : Math.max(tailBytes, (view.highWatermark() - offset) * ESTIMATED_RECORD_BYTES);
  }

  public static boolean offersSnapshot(FetchResponse response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(partition -> !partition.snapshotId().equals(FetchResponse.SnapshotId.NONE));
  }

  /** Returns whether a snapshot can be cheaper than the next {@code recordCount} records. */
  static boolean canSnapshotBeCheaper(long recordCount) {
    return recordCount * ESTIMATED_RECORD_BYTES > MIN_SNAPSHOT_SAVING_BYTES;
  }

  /**
   * Returns whether a snapshot of the current state would be much cheaper for an observer than the
   * log that no snapshot covers yet.
   */
  public boolean needsNewSnapshot(QuorumView view, FetchCall call) {
    if (!acceptsEarlySnapshot(view, call) || call.replicaKey().nodeId() < 0) {
      return false;
    }
    SnapshotFile latest = view.log().findLatestSnapshot();
    long startOffset = Math.max(call.fetchOffset(), latest == null ? 0 : latest.id().endOffset());
    return (view.highWatermark() - startOffset) * ESTIMATED_RECORD_BYTES
        > (latest == null ? 0 : latest.sizeBytes()) + MIN_NEW_SNAPSHOT_SAVING_BYTES;
  }

  /**
   * Returns the empty response to an observer that waits for a new snapshot. A stock broker must
   * learn no high watermark from it: see {@link #prefersSnapshot}.
   */
  public FetchResponse buildWaitResponse(QuorumView view, FetchCall call) {
    long highWatermark = call.kind() == FetchKind.REPLICA ? -1 : view.highWatermark();
    return assembleResponse(view, call, ErrorCode.NONE, highWatermark, Records.EMPTY, null, null);
  }

  /** Returns the end of the records that {@code key} may read: observers get committed ones. */
  public long getReadLimit(QuorumView view, ReplicaKey key) {
    return config.isStrict() || isVoter(view, key) ? view.log().endOffset() : view.highWatermark();
  }

  /** Returns the size limit of the read for a {@link FetchDecision.Serve}. */
  public int getReadBytes(FetchCall call) {
    int maxBytes = Math.clamp(call.maxBytes(), 0, MAX_READ_BYTES);
    // Stock fills the limit with the start of one more batch.
    return config.isStrict() ? maxBytes + MAX_READ_BYTES : maxBytes;
  }

  /**
   * Decides on {@code call}.
   *
   * @param lastSentHighWatermark the high watermark of the previous response to this sender, or -1;
   *     used for versions in which the request does not carry it
   * @param canWait false once the request's deadline has passed
   */
  public FetchDecision decideResponse(
      QuorumView view, FetchCall call, long lastSentHighWatermark, boolean canWait) {
    ErrorCode addressError =
        RequestChecks.checkAddress(config, call.clusterId(), call.isMetadataPartition());
    if (addressError != ErrorCode.NONE) {
      return rejectRequest(addressError);
    }
    if (isFromOtherHistory(view, call)) {
      // This error has no epoch, so the sender keeps its leader and its log.
      return rejectRequest(ErrorCode.INCONSISTENT_VOTER_SET);
    }
    LogPosition position = call.position();
    if (!call.isWellFormed()) {
      return rejectPartition(view, call, ErrorCode.INVALID_REQUEST);
    }
    boolean isWaiting = canWait && call.maxWaitMs() > 0;
    ErrorCode leaderError = RequestChecks.checkLeader(view, call.epoch());
    if (leaderError != ErrorCode.NONE) {
      return decideOnNonLeader(view, call, leaderError, isWaiting);
    }
    if (call.replicaKey().nodeId() == config.localId()) {
      return rejectPartition(view, call, ErrorCode.UNKNOWN_SERVER_ERROR);
    }
    FetchResponse redirection = findRedirection(view, call);
    if (redirection != null) {
      return new FetchDecision.Reply(redirection, false);
    }
    long readLimit = getReadLimit(view, call.replicaKey());
    if (position.endOffset() < readLimit) {
      return new FetchDecision.Serve(readLimit);
    }
    long knownHighWatermark =
        call.version() >= FetchCall.HIGH_WATERMARK_VERSION
            ? call.highWatermark()
            : lastSentHighWatermark;
    return isWaiting && knownHighWatermark >= view.highWatermark()
        ? new FetchDecision.Park(true)
        : new FetchDecision.Reply(buildResponse(view, call, Records.EMPTY), true);
  }

  /** Returns a successful response with {@code records}, which are whole batches. */
  public FetchResponse buildResponse(QuorumView view, FetchCall call, Records records) {
    Records sent = records;
    if (config.isStrict()
        && records instanceof Records.Memory(ByteBuffer batches)
        && batches.remaining() > Math.max(call.maxBytes(), 0)) {
      int sizeBytes = Math.max(call.maxBytes(), RecordBatch.wrap(batches).sizeBytes());
      sent = new Records.Memory(batches.slice(batches.position(), sizeBytes));
    }
    return assembleResponse(view, call, ErrorCode.NONE, sent, null, null);
  }

  /** Returns whether the sender has committed other voters than this log has at that position. */
  private static boolean isFromOtherHistory(QuorumView view, FetchCall call) {
    CommittedVoters local = view.committedVoters();
    CommittedVoters remote = call.committedVoters();
    // After a forced recovery, the discarded history must learn of the chosen one.
    if (local == null
        || remote == null
        || local.keysHash() == remote.keysHash()
        || ForcedRecord.maySeparateEpochs(remote.end().epoch(), view.log().end().epoch())) {
      return false;
    }
    // A leader has every committed record up to its epoch.
    boolean coversEpoch =
        view.role() == RoleName.LEADER && view.voterHistory().offset() < local.end().endOffset();
    return (coversEpoch ? local.withEnd(new LogPosition(Long.MAX_VALUE, view.epoch())) : local)
        .contradicts(remote);
  }

  private FetchDecision decideOnNonLeader(
      QuorumView view, FetchCall call, ErrorCode error, boolean isWaiting) {
    if (call.isProbe()) {
      return answerProbe(view, call, error);
    }
    // An observer that is told no leader asks again at once, so it waits for the election here.
    if (isWaiting
        && !view.isLeaderAvailable()
        && !view.isElectionStalled()
        && !isVoter(view, call.replicaKey())) {
      return new FetchDecision.Park(false);
    }
    return rejectPartition(view, call, error);
  }

  private FetchDecision answerProbe(QuorumView view, FetchCall call, ErrorCode error) {
    if (view.recoveryPhase() == RecoveryPhase.VERIFYING) {
      return rejectRequest(ErrorCode.BROKER_NOT_AVAILABLE);
    }
    // A recovering node may have voted above view.epoch(), so its error code keeps the sender's
    // EpochBoundQuery from counting this answer as VoterReport.CURRENT.
    boolean isRecovering = view.recoveryPhase().isRecovering();
    ErrorCode reported = isRecovering ? ErrorCode.BROKER_NOT_AVAILABLE : error;
    FetchResponse response = assembleResponse(view, call, reported, Records.EMPTY, null, null);
    return new FetchDecision.Reply(
        ProbeResponse.describeSender(response, config.localKey(), view, call.listenerName()),
        false);
  }

  /** Returns the snapshot id or divergence that the sender needs, or null if it needs records. */
  @Nullable FetchResponse findRedirection(QuorumView view, FetchCall call) {
    LogView log = view.log();
    LogPosition position = call.position();
    SnapshotFile latest = log.findLatestSnapshot();
    if (latest != null
        && (needsSnapshot(log, position) || prefersSnapshot(view, call))
        && !mustTruncateFirst(log, position)) {
      // A snapshot that is not ahead of the sender is fatal to stock. Such a sender holds records
      // of an epoch that the committed log skips, so it truncates them first.
      return latest.id().compareTo(position) > 0
          ? assembleResponse(view, call, ErrorCode.NONE, Records.EMPTY, null, latest.id())
          : assembleResponse(view, call, ErrorCode.NONE, Records.EMPTY, latest.id(), null);
    }
    LogPosition divergence = findDivergence(log, position);
    if (divergence == null) {
      return null;
    }
    ErrorCode error =
        mayLoadDiscardedSnapshot(view, call, divergence)
            ? ErrorCode.INVALID_REQUEST
            : ErrorCode.NONE;
    return assembleResponse(view, call, error, Records.EMPTY, divergence, null);
  }

  /**
   * Returns whether a starting node holds records that a forced recovery has discarded. Stock would
   * truncate them, but load its snapshot of them and skip the new records at those offsets.
   * INVALID_REQUEST halts it instead, whereas Towline acts on the divergence in that response.
   */
  private static boolean mayLoadDiscardedSnapshot(
      QuorumView view, FetchCall call, LogPosition divergence) {
    return (call.version() < FetchCall.HIGH_WATERMARK_VERSION || call.reportsNoHighWatermark())
        && divergence.endOffset() < Math.min(call.fetchOffset(), view.log().endOffset())
        && ForcedRecord.isForcedEpoch(
            view.log().epochs().getEpochAt(divergence.endOffset()), divergence.epoch());
  }

  /** Returns where the epoch of {@code position} ends in {@code log}, or null if they agree. */
  private static @Nullable LogPosition findDivergence(LogView log, LogPosition position) {
    if (position.endOffset() == 0) {
      return null;
    }
    LogPosition epochEnd = log.findEpochEnd(position.epoch());
    return epochEnd.epoch() != position.epoch() || epochEnd.endOffset() < position.endOffset()
        ? epochEnd
        : null;
  }

  /**
   * Returns whether {@code log} shows that it lacks records of the sender. A snapshot would replace
   * them silently, whereas the sender refuses to truncate them if they are committed. After a
   * forced recovery, the snapshot is meant to replace them.
   */
  private boolean mustTruncateFirst(LogView log, LogPosition position) {
    List<EpochCache.Entry> epochs = log.epochs().entries();
    return !config.isStrict()
        && !epochs.isEmpty()
        && epochs.getFirst().epoch() <= position.epoch()
        && log.findEpochEnd(position.epoch()).endOffset() < position.endOffset()
        && !ForcedRecord.maySeparateEpochs(position.epoch(), log.end().epoch());
  }

  private boolean needsSnapshot(LogView log, LogPosition position) {
    if (!config.isStrict() && log.hasRecordBefore(position)) {
      return false;
    }
    int earliestEpoch = log.snapshots().getFirst().id().epoch();
    return position.endOffset() == 0
        || position.endOffset() < log.startOffset()
        || (position.endOffset() == log.startOffset() && position.epoch() != earliestEpoch)
        || position.epoch() < earliestEpoch;
  }

  /**
   * Returns whether a snapshot is cheaper for an observer than the log. Once true for a position it
   * stays true, because any retained snapshot suffices: records that arrive while a stock replica
   * has a download open are fatal to it.
   *
   * <p>A running stock broker that loads a snapshot keeps serving the replicas that it has lost
   * meanwhile. It has applied no metadata as long as it knows no high watermark, so only such a
   * sender qualifies. See journal/decisions/replication/stock-broker-safety.md.
   */
  private boolean prefersSnapshot(QuorumView view, FetchCall call) {
    if (!acceptsEarlySnapshot(view, call)) {
      return false;
    }
    for (SnapshotFile snapshot : view.log().snapshots()) {
      long logBytes = (snapshot.id().endOffset() - call.fetchOffset()) * ESTIMATED_RECORD_BYTES;
      if (call.fetchOffset() < snapshot.id().endOffset()
          && logBytes > snapshot.sizeBytes() + MIN_SNAPSHOT_SAVING_BYTES) {
        return true;
      }
    }
    return false;
  }

  private boolean acceptsEarlySnapshot(QuorumView view, FetchCall call) {
    return !config.isStrict() && call.reportsNoHighWatermark() && !isVoter(view, call.replicaKey());
  }

  private static FetchDecision rejectRequest(ErrorCode error) {
    return new FetchDecision.Reply(
        new FetchResponse(0, error.code(), 0, List.of(), List.of()), false);
  }

  /** Returns a reply with {@code error} and the leader of {@code view}. */
  public static FetchDecision.Reply rejectPartition(
      QuorumView view, FetchCall call, ErrorCode error) {
    return new FetchDecision.Reply(
        assembleResponse(view, call, error, Records.EMPTY, null, null), false);
  }

  private static FetchResponse assembleResponse(
      QuorumView view,
      FetchCall call,
      ErrorCode error,
      Records records,
      @Nullable LogPosition divergence,
      @Nullable LogPosition snapshotId) {
    long highWatermark = error == ErrorCode.NONE ? view.highWatermark() : -1;
    return assembleResponse(view, call, error, highWatermark, records, divergence, snapshotId);
  }

  private static FetchResponse assembleResponse(
      QuorumView view,
      FetchCall call,
      ErrorCode error,
      long highWatermark,
      Records records,
      @Nullable LogPosition divergence,
      @Nullable LogPosition snapshotId) {
    RaftEndpoint leader = RaftEndpoint.find(view.leaderEndpoints(), call.listenerName());
    // A follower may know only the first listener, and stock halts on a leader without an address.
    int leaderId = leader == null && view.role() != RoleName.LEADER ? -1 : view.leaderId();
    var partition =
        new FetchResponse.Partition(
            MetadataPartition.INDEX,
            error.code(),
            highWatermark,
            /* lastStableOffset= */ -1,
            view.log().startOffset(),
            List.of(),
            /* preferredReadReplica= */ -1,
            records,
            divergence == null
                ? FetchResponse.DivergingEpoch.NONE
                : new FetchResponse.DivergingEpoch(divergence.epoch(), divergence.endOffset()),
            new FetchResponse.CurrentLeader(leaderId, view.epoch()),
            snapshotId == null
                ? FetchResponse.SnapshotId.NONE
                : new FetchResponse.SnapshotId(snapshotId.endOffset(), snapshotId.epoch()));
    return new FetchResponse(
        0,
        ErrorCode.NONE.code(),
        0,
        List.of(new FetchResponse.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition))),
        leader == null || call.version() < ENDPOINTS_VERSION
            ? List.of()
            : List.of(
                new FetchResponse.NodeEndpoint(
                    view.leaderId(), leader.host(), leader.port(), null)));
  }
}
