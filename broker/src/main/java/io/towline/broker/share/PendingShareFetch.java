package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** A ShareFetch that waits for records. It locks them only at the moment of its response. */
final class PendingShareFetch {
  /** How long even a request without a wait lets a partition load, confirm or read. */
  private static final long PREPARATION_TIMEOUT_MS = 1_000;

  /** How long ready partitions wait for the round trips of others, to share a response. */
  private static final long GATHER_TIMEOUT_MS = 10;

  /** A check visits every partition, so with more than these, changes share one. */
  private static final int MAX_IMMEDIATE_PARTITION_COUNT = 16;

  private final ShareContext context;
  private final ShareSession session;
  private final ShareFetchRequest request;
  private final IntSupplier maxBytesSource;
  private final PartitionResults results;
  private final Runnable responder;
  private final long arrivalSequence;
  private final long startMs;
  private final List<SharePartition> partitions = new ArrayList<>();
  private Runnable timerCancellation = () -> {};
  private long timerDeadlineMs = Long.MIN_VALUE;
  private long gatherEndMs = Long.MAX_VALUE;
  private boolean isCheckQueued;
  private boolean isRedirected;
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
    if (!session.partitionIds.isEmpty()) {
      // Each request starts at the next partition, so that a busy one starves no other.
      session.partitionIds.addLast(session.partitionIds.getFirst());
    }
    session.pendingFetch = this;
    tryComplete();
    if (!isDone) {
      partitions.forEach(partition -> partition.fetches.add(this));
    }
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
    long waitEndMs = startMs + request.maxWaitMs();
    long preparationEndMs = startMs + Math.max(request.maxWaitMs(), PREPARATION_TIMEOUT_MS);
    var ready = new ArrayList<SharePartition>();
    var unavailable = new ArrayList<SharePartition>();
    boolean isPreparing = false;
    boolean isGathering = false;
    for (SharePartition partition : partitions) {
      switch (preparePartition(partition)) {
        case READY -> ready.add(partition);
        // A partition before all ready ones keeps its turn.
        case PREPARING -> {
          isPreparing |= ready.isEmpty() && nowMs < preparationEndMs;
          isGathering |= !ready.isEmpty() && nowMs < gatherEndMs;
        }
        case UNAVAILABLE -> unavailable.add(partition);
        case EMPTY -> {}
      }
    }
    if (isGathering) {
      gatherEndMs = Math.min(gatherEndMs, nowMs + GATHER_TIMEOUT_MS);
      isPreparing = true;
    }
    // A redirect also waits for the round trips, or one moved partition would starve the others.
    boolean isOver = !isPreparing && (isRedirected || nowMs >= waitEndMs);
    if ((isOver || (!isPreparing && hasMinBytes(ready)))
        && (acquireRecords(ready, nowMs) || isOver)) {
      unavailable.forEach(partition ->
          results.setFetchError(
              partition.id,
              new ApiException(
                  ErrorCode.REPLICA_NOT_AVAILABLE,
                  "The partition's share coordinator is unavailable.")));
      complete();
      return;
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
      session.pendingFetch = null;
      responder.run();
    }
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

  private boolean hasMinBytes(List<SharePartition> ready) {
    int minBytes = Math.min(request.minBytes(), request.maxBytes());
    return !ready.isEmpty()
        && (minBytes <= RecordBatch.HEADER_BYTES
            || ready.stream().mapToLong(partition -> partition.estimateReadyBytes(minBytes)).sum()
                >= minBytes);
  }

  private boolean acquireRecords(List<SharePartition> ready, long nowMs) {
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
    for (SharePartition partition : ready) {
      if (!acquisition.isFull()) {
        SharePartition.Delivery delivery = partition.acquireRecords(acquisition);
        if (!delivery.acquired().isEmpty()) {
          results.setDelivery(partition.id, delivery);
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
