package io.towline.broker.partition;

import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.ErrorCode;
import java.lang.ref.WeakReference;
import java.util.concurrent.Executor;

/** What waits for one replica's records to become durable or committed. Its lock guards this. */
public final class ReplicaWaiters {
  private final PartitionReplica lock;
  private final LocalBroker broker;
  private final OffsetWaiters durabilityWaiters = new OffsetWaiters();
  private final OffsetWaiters commitWaiters = new OffsetWaiters();
  private final OffsetWaiters oneWayWaiters = new OffsetWaiters();
  private final DeadlineTimer timer = createTimer(new WeakReference<>(this));

  /** The end of the completed {@code acks=0} appends, until {@link #completeDurable} reaches it. */
  private long oneWayEndOffset = Long.MAX_VALUE;

  ReplicaWaiters(PartitionReplica lock, LocalBroker broker) {
    this.lock = lock;
    this.broker = broker;
  }

  /** The timer must not keep a removed replica reachable until a producer's request timeout. */
  private static DeadlineTimer createTimer(WeakReference<ReplicaWaiters> reference) {
    return new DeadlineTimer(() -> {
      ReplicaWaiters waiters = reference.get();
      if (waiters != null) {
        waiters.expireWaiters();
      }
    });
  }

  /** Answers {@code request} once its watermark reaches {@code endOffset}, or at its timeout. */
  public void addAppend(AppendRequest request, long endOffset, Scheduler scheduler, long nowMs) {
    OffsetWaiters waiters = selectWaiters(request);
    long deadlineMs = nowMs + request.timeoutMs();
    waiters.add(
        endOffset,
        deadlineMs,
        request.expectedLeaderEpoch() == PartitionReplica.ANY_EPOCH,
        request.executor(),
        request.callback());
    timer.arm(scheduler, deadlineMs);
  }

  void cancelAppend(AppendRequest request) {
    selectWaiters(request).cancel(request.callback());
  }

  private OffsetWaiters selectWaiters(AppendRequest request) {
    if (request.waitsForReplicas()) {
      return commitWaiters;
    }
    return request.expectsResponse() ? durabilityWaiters : oneWayWaiters;
  }

  /** Runs {@code retry} once {@code endOffset} is durable, or at {@link #failAll}. */
  void addFetchRetry(long endOffset, Executor executor, Runnable retry) {
    durabilityWaiters.add(
        endOffset, Long.MAX_VALUE, /* isRedirectable= */ false, executor, _ -> retry.run());
  }

  /** Completes the appends with {@code acks=0} up to {@code offset}. */
  public void completeOneWay(long offset) {
    if (oneWayWaiters.completeUpTo(offset)) {
      oneWayEndOffset = offset;
    }
  }

  /**
   * Returns whether {@code durableOffset} has reached a further request, including one that {@link
   * #completeOneWay} has completed.
   */
  public boolean completeDurable(long durableOffset) {
    boolean coversOneWay = oneWayEndOffset <= durableOffset;
    if (coversOneWay) {
      oneWayEndOffset = Long.MAX_VALUE;
    }
    return durabilityWaiters.completeUpTo(durableOffset) || coversOneWay;
  }

  public void completeCommitted(long committedOffset) {
    commitWaiters.completeUpTo(committedOffset);
  }

  /** Makes the senders of the appends with {@code waitsForReplicas} look for another leader. */
  public void redirectAppends(boolean waitsForReplicas) {
    (waitsForReplicas ? commitWaiters : durabilityWaiters)
        .failRedirectable(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    if (!waitsForReplicas) {
      oneWayWaiters.failRedirectable(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  void failAll(ErrorCode error) {
    commitWaiters.failAll(error);
    durabilityWaiters.failAll(error);
    oneWayWaiters.failAll(error);
    oneWayEndOffset = Long.MAX_VALUE;
  }

  private void expireWaiters() {
    synchronized (lock) {
      Scheduler scheduler = broker.getScheduler();
      long nowMs = scheduler.getNowMs();
      timer.arm(scheduler, Math.min(commitWaiters.expire(nowMs), durabilityWaiters.expire(nowMs)));
    }
  }
}
