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
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
    READY,
    /** A load, a round trip or a read is in progress, after which records may be ready. */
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
  private final AtomicBoolean isChangeQueued = new AtomicBoolean();
  private @Nullable InFlightRecords records;
  private SharePolicy policy;
  private long policyOffset;
  private int leaderEpoch;
  private long timerDeadlineMs = Long.MAX_VALUE;
  private Runnable timerCancellation = () -> {};
  private long rangeBytes;

  /** The offsets that {@link #prepareDelivery} has last found readable. */
  private long readyOffset;

  private long readyMaxOffset;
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
    sync = new StateSync(context, key, leaderEpoch, this);
    buffer = new ReadAheadBuffer(context, replica, this::wakeFetches);
    deadLetters =
        new DeadLetterQueue(
            context,
            writer,
            key,
            replica,
            this::getPolicy,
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
      records = new InFlightRecords(this::getPolicy, startOffset, batches);
      sync.start(records);
      wakeFetches();
      return;
    }
    String offsetReset = getPolicy().offsetReset();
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
    boolean hasBatches = loadBatches(records);
    if (!hasBatches && !buffer.isReading()) {
      return Readiness.EMPTY;
    }
    sync.requestRoundAfter(sequence);
    return hasBatches && sync.isConfirmedAfter(sequence) ? Readiness.READY : Readiness.PREPARING;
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
            : log.readCached(readyOffset, readyMaxOffset, limit, true);
    boolean isComplete =
        cached != null
            && (cached.sizeBytes() == 0
                || RecordBatch.split(Batches.listBuffers(cached).getLast()).getLast().endOffset()
                    >= readyMaxOffset);
    return isComplete ? requireNonNull(cached).sizeBytes() : limit;
  }

  /** Call it directly after {@link Readiness#READY}. The result may have no records. */
  Delivery acquireRecords(Acquisition acquisition) {
    InFlightRecords current = requireNonNull(records);
    var buffers = new ArrayList<ByteBuffer>();
    var acquired = new ArrayList<AcquiredRecords>();
    long offset = readyOffset;
    for (ReadAheadBuffer.Entry entry : buffer.listBatches(offset)) {
      RecordBatch batch = entry.batch();
      if (offset < 0 || !acquisition.hasCapacityFor(batch.sizeBytes())) {
        break;
      }
      if (offset >= batch.endOffset()) {
        continue;
      }
      current.skipRange(
          offset, entry.isDeliverable() ? batch.baseOffset() - 1 : batch.lastOffset());
      if (entry.isDeliverable()) {
        current.acquireRange(
            Math.max(offset, batch.baseOffset()), batch.lastOffset(), acquisition, acquired);
      }
      if (!acquired.isEmpty() && acquired.getLast().lastOffset() >= batch.baseOffset()) {
        buffers.add(batch.toBuffer());
        acquisition.addBytes(batch.sizeBytes());
      }
      offset = current.findAvailableOffset();
    }
    buffer.releaseBefore(offset);
    storeChanges(current);
    armTimer(acquisition.getTimeMs() + getPolicy().lockDurationMs());
    Records delivered = Records.concatenate(buffers);
    context
        .replicas
        .getBroker()
        .getTraffic()
        .recordFetch(replica, /* isConsumer= */ true, ErrorCode.NONE, delivered.sizeBytes());
    return new Delivery(delivered, acquired);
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
    records.applyAcknowledgements(memberId, batches, context.scheduler.getNowMs());
    long sequence = context.takeSequence();
    commits.add(new Commit(sequence, callback));
    sync.requestRoundAfter(sequence);
    wakeFetches();
  }

  /** Releases the locks of a session that has ended. */
  void detachSession(ShareSession session) {
    sessions.remove(session);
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

  /** Returns whether the batch of the lowest available offset is in memory. */
  private boolean loadBatches(InFlightRecords current) {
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
    ReadBounds bounds = readBounds(offset);
    readyOffset = offset;
    readyMaxOffset = bounds.maxOffset();
    return offset < readyMaxOffset
        && buffer.loadBatches(offset, bounds, getPolicy().readsCommitted());
  }

  private ReadBounds readBounds(long offset) {
    var position =
        new FetchRequestBuilder.Partition().setPartition(id.index()).setFetchOffset(offset).build();
    ReadBounds bounds =
        replica
            .getReads()
            .startConsumerRead(
                position, getPolicy().readsCommitted(), /* acceptsFollower= */ false);
    if (bounds.error() == ErrorCode.NOT_LEADER_OR_FOLLOWER) {
      throw new ApiException(bounds.error());
    }
    return bounds;
  }

  private void wakeFetches() {
    if (fetches.isEmpty()) {
      return;
    }
    for (PendingShareFetch fetch : List.copyOf(fetches)) {
      if (!isClosed && records != null && records.findAvailableOffset() < 0) {
        return;
      }
      fetch.handleChange();
    }
  }

  private void changeRecords(Consumer<InFlightRecords> change) {
    if (records != null && !isClosed) {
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

  private SharePolicy getPolicy() {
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
