package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.ReplicaWatcher;
import io.towline.coordinator.record.ShareKey;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.message.share.StateBatch;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.PartitionLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's consumption of one partition that this broker leads. It connects the {@link
 * InFlightRecords} to the log, the coordinator, the lock timer and the waiting fetches.
 */
final class SharePartition implements StateSync.Listener, ReplicaWatcher {
  static final int FIXED_BYTES = 2_048;

  private static final int RANGE_BYTES = 128;
  private static final long START_RETRY_DELAY_MS = 100;

  /** What a fetch can do now. */
  enum Readiness {
    /** Records are available and confirmed, so the fetch may load their batches. */
    READY,
    /** A load or a round trip is in progress, after which records may be ready. */
    PREPARING,
    /** The coordinator does not answer. */
    UNAVAILABLE,
    EMPTY
  }

  /** Batches, and the offsets in them that are locked for a member. */
  record Delivery(Records records, List<AcquiredRecords> acquired) {}

  private record Commit(long sequence, Consumer<ErrorCode> callback) {}

  final PartitionId id;

  /** The sessions that have fetched from it. It is unloaded without any. */
  final Set<ShareSession> sessions = new LinkedHashSet<>();

  /** In the order of their arrival. */
  final Set<PendingShareFetch> fetches = new LinkedHashSet<>();

  private final ShareContext context;
  private final ShareKey key;
  private final PartitionReplica replica;
  private final Consumer<SharePartition> closeListener;
  private final StateSync sync;
  private final ReadAheadBuffer buffer;
  private final DeadLetterQueue deadLetters;
  private final Deque<Commit> commits = new ArrayDeque<>();
  private final TimedOutAcknowledgements timedOut = new TimedOutAcknowledgements();
  private final AtomicBoolean isChangeQueued = new AtomicBoolean();
  private @Nullable InFlightRecords records;

  /** Changes only at the start of an operation, so that all its steps see the same configs. */
  private SharePolicy policy;

  private long policyOffset;
  private int leaderEpoch;
  private long timerDeadlineMs = Long.MAX_VALUE;
  private Runnable timerCancellation = () -> {};
  private long rangeBytes;

  /** The offsets that {@link #prepareDelivery} has last found readable. */
  private long readyOffset;

  private @Nullable ReadBounds readyBounds;
  private boolean isClosed;

  /** The caller has reserved {@link #FIXED_BYTES}. */
  SharePartition(
      ShareContext context,
      DeadLetterWriter writer,
      ShareKey key,
      PartitionReplica replica,
      int leaderEpoch,
      Consumer<SharePartition> closeListener) {
    this.context = context;
    this.key = key;
    this.replica = replica;
    this.leaderEpoch = leaderEpoch;
    this.closeListener = closeListener;
    id = replica.getId();
    policyOffset = context.getImage().endOffset();
    policy = context.resolvePolicy(key.groupId());
    sync = new StateSync(context, key, replica, leaderEpoch, this);
    buffer = new ReadAheadBuffer(context, replica, this::wakeFetches);
    deadLetters =
        new DeadLetterQueue(
            context,
            writer,
            key,
            replica,
            this::refreshPolicy,
            letter -> changeRecords(current -> current.completeDeadLetter(letter)));
  }

  void open() {
    replica.addWatcher(this);
    handleChange(Change.STATE);
    sync.loadState();
  }

  ShareKey getKey() {
    return key;
  }

  @Override
  public void handleLoad(long startOffset, List<StateBatch> batches) {
    if (isClosed) {
      return;
    }
    if (startOffset >= 0) {
      records = new InFlightRecords(() -> policy, startOffset, batches);
      sync.start(records);
      wakeFetches();
      return;
    }
    String offsetReset = refreshPolicy().offsetReset();
    Futures.handleResult(
        StartOffsets.findStartOffset(context, replica, offsetReset),
        (found, _) ->
            context.scheduler.schedule(
                () -> handleLoad(found == null ? -1 : found, batches),
                found == null ? START_RETRY_DELAY_MS : 0));
  }

  /**
   * Prepares a delivery to a request that arrived at {@code sequence}. It needs a later round trip,
   * since a successor may have had the records acknowledged before that request was sent.
   *
   * @throws ApiException if this broker does not lead
   */
  Readiness prepareDelivery(long sequence) {
    if (isClosed) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    if (sync.isFailing()) {
      return Readiness.UNAVAILABLE;
    }
    if (records == null) {
      return Readiness.PREPARING;
    }
    refreshPolicy();
    if (!findReadyOffsets(records)) {
      sync.requestRoundIfDue();
      return Readiness.EMPTY;
    }
    sync.requestRoundAfter(sequence);
    return sync.isConfirmedAfter(sequence) ? Readiness.READY : Readiness.PREPARING;
  }

  /** Returns whether the next records need {@link DeliveryIsolation}. */
  boolean needsIsolation() {
    return !isClosed && !sync.isFailing() && records != null && records.needsIsolation();
  }

  boolean hasLocksOf(String memberId) {
    return !isClosed && records != null && records.hasLocksOf(memberId);
  }

  ReadAheadBuffer getBuffer() {
    return buffer;
  }

  /** Call it directly after {@link Readiness#READY}, with the buffer pinned. */
  ReadAheadBuffer.State loadBatches() {
    return buffer.loadBatches(readyOffset, requireNonNull(readyBounds), policy.readsCommitted());
  }

  /** Returns how many records the batches of {@link #loadBatches} can deliver at most. */
  long estimateReadyCount() {
    long endOffset = buffer.getEndOffset() > 0 ? buffer.getEndOffset() : getReadyMaxOffset();
    return Math.min(endOffset - readyOffset, requireNonNull(records).countFreeLocks());
  }

  /** Detects a reset or deletion before {@code sequence}, even if there is nothing to deliver. */
  void verifyState(long sequence) {
    sync.requestRoundAfter(sequence);
  }

  /** Returns the size of the next batches, or {@code limit} if further ones are in the log. */
  long estimateReadyBytes(int limit) {
    PartitionLog log = replica.getLog();
    Records cached =
        readyOffset < log.getStartOffset()
            ? null
            : log.readCached(readyOffset, getReadyMaxOffset(), limit, true);
    boolean isComplete =
        cached != null
            && (cached.sizeBytes() == 0
                || RecordBatch.split(Batches.listBuffers(cached).getLast()).getLast().endOffset()
                    >= getReadyMaxOffset());
    return isComplete ? requireNonNull(cached).sizeBytes() : limit;
  }

  /** Call it directly after the batches are loaded. The result may have no records. */
  Delivery acquireRecords(Acquisition acquisition) {
    InFlightRecords current = requireNonNull(records);
    Delivery delivery =
        acquisition.acquireBatches(
            current, buffer.listBatches(readyOffset), readyOffset, getReadyMaxOffset());
    buffer.releaseBefore(current.findAvailableOffset());
    storeChanges(current);
    armTimer(acquisition.getTimeMs() + policy.lockDurationMs());
    context
        .replicas
        .getBroker()
        .getTraffic()
        .recordFetch(
            replica, /* isConsumer= */ true, ErrorCode.NONE, delivery.records().sizeBytes());
    return delivery;
  }

  /**
   * Applies valid {@code batches}, and calls back once they are stored or this leader is fenced.
   *
   * @throws ApiException if the member lacks a lock
   */
  void acknowledgeRecords(
      String memberId, List<AcknowledgementBatch> batches, Consumer<ErrorCode> callback) {
    if (records == null) {
      throw new ApiException(
          ErrorCode.INVALID_RECORD_STATE,
          "The partition's locks were lost when it was loaded again.");
    }
    refreshPolicy();
    boolean isRetry = timedOut.removeRequest(memberId, batches);
    // The first attempt has ended every lock but the renewed ones, which may have expired since.
    records.applyAcknowledgements(
        memberId,
        isRetry && !records.holdsAllLocks(memberId, batches)
            ? TimedOutAcknowledgements.extractRenewals(batches)
            : batches,
        context.scheduler.getNowMs());
    long sequence = context.takeSequence();
    commits.add(new Commit(sequence, callback));
    sync.requestRoundAfter(sequence);
    wakeFetches();
  }

  /** Lets the member repeat {@code batches}, which are applied but were answered with an error. */
  void expectRetry(String memberId, List<AcknowledgementBatch> batches) {
    if (sessions.stream().anyMatch(session -> session.memberId.equals(memberId))) {
      timedOut.addRequest(memberId, batches);
    }
  }

  /** Releases the locks of a session that has ended. */
  void detachSession(ShareSession session) {
    sessions.remove(session);
    timedOut.removeMember(session.memberId);
    changeRecords(current -> current.releaseLocksOf(session.memberId));
    closeIfUnused();
  }

  @Override
  public void handleRound(List<DeadLetter> letters) {
    deadLetters.addLetters(letters);
    long currentBytes = (long) RANGE_BYTES * requireNonNull(records).getRangeCount();
    context.pool.forceReserve(currentBytes - rangeBytes);
    rangeBytes = currentBytes;
    // Those that have waited for locks go before the members whose acknowledgements freed them.
    wakeFetches();
    while (!commits.isEmpty() && sync.isConfirmedAfter(commits.getFirst().sequence)) {
      commits.removeFirst().callback.accept(ErrorCode.NONE);
    }
    closeIfUnused();
  }

  @Override
  public void handleFencing() {
    close();
  }

  @Override
  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  @Override
  public void handleChange(Change change) {
    if (change != Change.APPENDED && isChangeQueued.compareAndSet(false, true)) {
      context.scheduler.execute(this::checkLeadership);
    }
  }

  /** The locks outlast a new leader epoch that directly follows this broker's. */
  private void checkLeadership() {
    isChangeQueued.set(false);
    int currentEpoch = replica.getLeaderEpoch();
    if (!replica.isLeader() || currentEpoch > leaderEpoch + 1) {
      close();
    } else {
      leaderEpoch = currentEpoch;
      wakeFetches();
    }
  }

  /** Returns whether the group may read the lowest available offset. */
  private boolean findReadyOffsets(InFlightRecords current) {
    long offset = current.findAvailableOffset();
    long logStartOffset = replica.getLog().getLogStartOffset();
    if (offset >= 0 && offset < logStartOffset) {
      current.skipRange(offset, logStartOffset - 1);
      storeChanges(current);
      offset = current.findAvailableOffset();
    }
    if (offset < 0) {
      return false;
    }
    readyBounds = readBounds(offset);
    readyOffset = offset;
    return offset < getReadyMaxOffset();
  }

  private long getReadyMaxOffset() {
    return requireNonNull(readyBounds).maxOffset();
  }

  private ReadBounds readBounds(long offset) {
    var position =
        new FetchRequestBuilder.Partition().setPartition(id.index()).setFetchOffset(offset).build();
    ReadBounds bounds =
        replica
            .getReads()
            .startConsumerRead(position, policy.readsCommitted(), /* acceptsFollower= */ false);
    if (bounds.error() == ErrorCode.NOT_LEADER_OR_FOLLOWER) {
      throw new ApiException(bounds.error());
    }
    return bounds;
  }

  private void wakeFetches() {
    if (fetches.isEmpty()) {
      return;
    }
    refreshPolicy();
    for (PendingShareFetch fetch : List.copyOf(fetches)) {
      if (isClosed
          || records == null
          || records.findAvailableOffset() >= 0
          || fetch.hasPinned(this)) {
        fetch.handleChange();
      }
    }
  }

  private void changeRecords(Consumer<InFlightRecords> change) {
    if (records != null && !isClosed) {
      refreshPolicy();
      change.accept(records);
      storeChanges(records);
      wakeFetches();
    }
  }

  private void storeChanges(InFlightRecords current) {
    if (current.hasChanges()) {
      sync.requestRoundAfter(context.takeSequence());
    }
  }

  private void armTimer(long deadlineMs) {
    if (deadlineMs < timerDeadlineMs) {
      timerCancellation.run();
      timerDeadlineMs = deadlineMs;
      timerCancellation =
          context.scheduler.schedule(
              this::expireLocks, Math.max(0, deadlineMs - context.scheduler.getNowMs()));
    }
  }

  private void expireLocks() {
    timerDeadlineMs = Long.MAX_VALUE;
    changeRecords(current -> {
      current.expireLocks(context.scheduler.getNowMs());
      armTimer(current.findNextDeadlineMs());
    });
  }

  private SharePolicy refreshPolicy() {
    long imageOffset = context.getImage().endOffset();
    if (imageOffset != policyOffset) {
      policyOffset = imageOffset;
      policy = context.resolvePolicy(key.groupId());
    }
    return policy;
  }

  private void closeIfUnused() {
    if (sessions.isEmpty() && sync.isIdle() && (records == null || records.isIdle())) {
      close();
    }
  }

  private void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    replica.removeWatcher(this);
    timerCancellation.run();
    sync.close();
    buffer.close();
    deadLetters.close();
    context.pool.release(FIXED_BYTES + rangeBytes);
    sessions.forEach(session -> session.attached.remove(this));
    closeListener.accept(this);
    while (!commits.isEmpty()) {
      commits.removeFirst().callback.accept(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    wakeFetches();
  }
}
