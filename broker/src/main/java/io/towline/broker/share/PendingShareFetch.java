package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * A ShareFetch that waits for records. It locks them only at the moment of its response, and loads
 * the batches of only as many partitions as can fill that.
 */
final class PendingShareFetch {
  /** How long even a request without a wait lets a partition load, confirm or read. */
  private static final long PREPARATION_TIMEOUT_MS = 1_000;

  /** How long ready partitions wait for the round trips of others, to share a response. */
  private static final long GATHER_TIMEOUT_MS = 10;

  /** A check visits every partition, so with more than these, changes share one. */
  private static final int MAX_IMMEDIATE_PARTITION_COUNT = 16;

  /** One pass over the partitions, in the order of their turns. */
  private final class Check {
    final List<SharePartition> ready = new ArrayList<>();
    final List<SharePartition> unavailable = new ArrayList<>();

    /** A partition before all ready ones is being prepared. It keeps its turn. */
    boolean awaitsFirst;

    boolean awaitsOthers;

    /** A partition has records that are not loaded, so the fetch does not wait for minBytes. */
    boolean isPartial;

    boolean isRefused;
    private long remainingCount = Math.max(1, request.maxRecords());
    private long remainingBytes =
        Math.max(1, Math.min(request.maxBytes(), context.readAheadPool.getMaxFetchBytes()));

    void visitPartition(SharePartition partition) {
      SharePartition.Readiness readiness = preparePartition(partition);
      switch (readiness) {
        case READY, PREPARING -> {
          if (remainingCount <= 0 || remainingBytes <= 0) {
            isPartial = true;
          } else if (readiness == SharePartition.Readiness.READY) {
            loadPartition(partition);
          } else {
            recordWait();
          }
        }
        case UNAVAILABLE -> unavailable.add(partition);
        case EMPTY -> {}
      }
    }

    private void loadPartition(SharePartition partition) {
      ReadAheadBuffer buffer = partition.getBuffer();
      pinned.add(partition);
      buffer.getReservation().pin();
      ReadAheadBuffer.State state = partition.loadBatches();
      switch (state) {
        case LOADED -> ready.add(partition);
        case READING -> {
          recordWait();
          isPartial = true;
        }
        case REFUSED -> {
          isRefused = true;
          isPartial = true;
        }
      }
      // A read that an earlier fetch has left may be stalled, and must not displace the others.
      if (state != ReadAheadBuffer.State.REFUSED && !buffer.isReadingSince(arrivalSequence)) {
        remainingCount -= partition.estimateReadyCount();
        remainingBytes -= buffer.getReservation().getSizeBytes();
      }
    }

    private void recordWait() {
      awaitsFirst |= ready.isEmpty();
      awaitsOthers |= !ready.isEmpty();
    }
  }

  private final ShareContext context;
  private final ShareSession session;
  private final ShareFetchRequest request;
  private final IntSupplier maxBytesSource;
  private final PartitionResults results;
  private final Runnable responder;
  private final long arrivalSequence;
  private final long startMs;
  private final List<SharePartition> partitions = new ArrayList<>();

  /** The partitions whose batches it loads, which must not be evicted before the next check. */
  private final Set<SharePartition> pinned = new LinkedHashSet<>();

  private final Runnable memoryWaiter = this::handleChange;
  private Runnable timerCancellation = () -> {};
  private long timerDeadlineMs = Long.MIN_VALUE;
  private long gatherEndMs = Long.MAX_VALUE;
  private boolean isCheckQueued;
  private boolean isRedirected;

  /** False while isolation withholds its records, so that the next request has the same turn. */
  private boolean endsTurn;

  private boolean isDone;

  PendingShareFetch(
      ShareContext context,
      ShareSession session,
      ShareFetchRequest request,
      long arrivalSequence,
      IntSupplier maxBytesSource,
      PartitionResults results,
      Runnable responder) {
    this.context = context;
    this.session = session;
    this.request = request;
    this.arrivalSequence = arrivalSequence;
    this.maxBytesSource = maxBytesSource;
    this.results = results;
    this.responder = responder;
    startMs = context.scheduler.getNowMs();
  }

  void start(Function<PartitionId, SharePartition> partitionGetter) {
    var namedIds = new HashSet<PartitionId>();
    for (AcknowledgedTopic topic : request.topics()) {
      topic
          .partitions()
          .forEach(named -> namedIds.add(new PartitionId(topic.topicId(), named.partitionIndex())));
    }
    for (PartitionId id : session.partitionIds) {
      try {
        partitions.add(partitionGetter.apply(id));
        // A former member's session may have kept the partition loaded while the group was empty.
        if (namedIds.contains(id)) {
          partitions.getLast().verifyState(arrivalSequence);
        }
      } catch (ApiException e) {
        recordError(id, e);
      }
    }
    session.pendingFetch = this;
    tryComplete();
    if (!isDone) {
      partitions.forEach(partition -> partition.fetches.add(this));
    }
  }

  boolean hasPinned(SharePartition partition) {
    return pinned.contains(partition);
  }

  /** Follows a change of one of its partitions. */
  void handleChange() {
    if (partitions.size() <= MAX_IMMEDIATE_PARTITION_COUNT) {
      tryComplete();
    } else if (!isCheckQueued) {
      isCheckQueued = true;
      context.scheduler.execute(() -> {
        isCheckQueued = false;
        tryComplete();
      });
    }
  }

  /** Responds if records are ready, the client must go elsewhere, or the wait has ended. */
  private void tryComplete() {
    if (isDone) {
      return;
    }
    long nowMs = context.scheduler.getNowMs();
    DeliveryIsolation.Selection selection =
        session.isolation.selectPartitions(partitions, this::hasRecords);
    endsTurn = selection.mode() == DeliveryIsolation.Mode.ORDINARY;
    boolean allowsIsolation = selection.mode() == DeliveryIsolation.Mode.ISOLATING;
    long waitEndMs =
        startMs
            + (selection.mode() == DeliveryIsolation.Mode.DEFERRED
                ? Math.min(request.maxWaitMs(), DeliveryIsolation.RETRY_DELAY_MS)
                : request.maxWaitMs());
    long preparationEndMs = startMs + Math.max(request.maxWaitMs(), PREPARATION_TIMEOUT_MS);
    boolean hadPins = unpinPartitions();
    var check = new Check();
    selection.partitions().forEach(check::visitPartition);
    List<SharePartition> ready = check.ready;
    boolean isPreparing =
        (check.awaitsFirst || selection.mode() == DeliveryIsolation.Mode.ACQUIRING)
            && nowMs < preparationEndMs;
    boolean isGathering = check.awaitsOthers && nowMs < gatherEndMs;
    if (check.isRefused) {
      context.readAheadPool.addWaiter(memoryWaiter);
      // It delivers what it has, since waiting with pinned batches could block the other fetches.
      isPreparing |= ready.isEmpty() && nowMs < preparationEndMs;
    }
    if (isGathering) {
      gatherEndMs = Math.min(gatherEndMs, nowMs + GATHER_TIMEOUT_MS);
      isPreparing = true;
    }
    // A redirect also waits for the round trips, or one moved partition would starve the others.
    boolean isOver = !isPreparing && (isRedirected || nowMs >= waitEndMs);
    if ((isOver || (!isPreparing && (check.isPartial || allowsIsolation || hasMinBytes(ready))))
        && (acquireRecords(ready, allowsIsolation, nowMs) || isOver)) {
      check.unavailable.forEach(partition ->
          results.setFetchError(
              partition.id,
              new ApiException(
                  ErrorCode.REPLICA_NOT_AVAILABLE,
                  "The partition's share coordinator is unavailable.")));
      complete();
      return;
    }
    // The wait for minBytes can be long, so it pins nothing.
    if (!isPreparing) {
      hadPins |= unpinPartitions();
    }
    if (hadPins && pinned.isEmpty() && !check.isRefused) {
      context.readAheadPool.reclaimMemory();
    }
    long deadlineMs = isGathering ? gatherEndMs : nowMs < waitEndMs ? waitEndMs : preparationEndMs;
    if (deadlineMs != timerDeadlineMs) {
      timerCancellation.run();
      timerDeadlineMs = deadlineMs;
      timerCancellation = context.scheduler.schedule(this::handleTimer, deadlineMs - nowMs);
    }
  }

  void complete() {
    if (!isDone) {
      isDone = true;
      timerCancellation.run();
      partitions.forEach(partition -> partition.fetches.remove(this));
      unpinPartitions();
      context.readAheadPool.removeWaiter(memoryWaiter);
      context.readAheadPool.reclaimMemory();
      if (endsTurn && !session.partitionIds.isEmpty()) {
        // The next request starts at the next partition, so that a busy one starves no other.
        session.partitionIds.addLast(session.partitionIds.getFirst());
      }
      session.pendingFetch = null;
      session.isolation.handleFetchEnd();
      responder.run();
    }
  }

  /** Returns whether any was pinned. */
  private boolean unpinPartitions() {
    boolean hasPins = !pinned.isEmpty();
    pinned.forEach(partition -> partition.getBuffer().getReservation().unpin());
    pinned.clear();
    return hasPins;
  }

  private void handleTimer() {
    timerDeadlineMs = Long.MIN_VALUE;
    tryComplete();
  }

  private SharePartition.Readiness preparePartition(SharePartition partition) {
    try {
      return partition.prepareDelivery(arrivalSequence);
    } catch (ApiException e) {
      recordError(partition.id, e);
      return SharePartition.Readiness.EMPTY;
    }
  }

  private boolean hasRecords(SharePartition partition) {
    return switch (preparePartition(partition)) {
      case READY, PREPARING -> true;
      case EMPTY, UNAVAILABLE -> false;
    };
  }

  private boolean hasMinBytes(List<SharePartition> ready) {
    int minBytes = Math.min(request.minBytes(), request.maxBytes());
    return !ready.isEmpty()
        && (minBytes <= RecordBatch.HEADER_BYTES
            || ready.stream().mapToLong(partition -> partition.estimateReadyBytes(minBytes)).sum()
                >= minBytes);
  }

  private boolean acquireRecords(List<SharePartition> ready, boolean allowsIsolation, long nowMs) {
    if (ready.isEmpty()) {
      return false;
    }
    var acquisition =
        new Acquisition(
            session.memberId,
            nowMs,
            request.maxRecords(),
            maxBytesSource.getAsInt(),
            request.shareAcquireMode() == ShareFetchRequest.RECORD_LIMIT_MODE);
    if (!allowsIsolation) {
      acquisition.forbidIsolation();
    }
    for (SharePartition partition : ready) {
      if (!acquisition.isFull()) {
        SharePartition.Delivery delivery = partition.acquireRecords(acquisition);
        if (!delivery.acquired().isEmpty()) {
          results.setDelivery(partition.id, delivery);
          endsTurn = true;
          if (acquisition.isIsolated()) {
            session.isolation.recordDelivery(partition);
          }
        }
      }
    }
    return acquisition.hasRecords();
  }

  /** Other errors wait like an empty partition, so that the client does not repeat them at once. */
  private void recordError(PartitionId id, ApiException refusal) {
    results.setFetchError(id, refusal);
    isRedirected |= refusal.error() == ErrorCode.NOT_LEADER_OR_FOLLOWER;
  }
}
