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
  private final DeadlineTimer timer = createTimer(new WeakReference<>(this));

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
    OffsetWaiters waiters = request.waitsForReplicas() ? commitWaiters : durabilityWaiters;
    long deadlineMs = nowMs + request.timeoutMs();
    waiters.add(
        endOffset,
        deadlineMs,
        request.expectedLeaderEpoch() == PartitionReplica.ANY_EPOCH,
        request.executor(),
        request.callback());
    timer.arm(scheduler, deadlineMs);
  }

  /** Runs {@code retry} once {@code endOffset} is durable, or at {@link #failAll}. */
  void addFetchRetry(long endOffset, Executor executor, Runnable retry) {
    durabilityWaiters.add(
        endOffset, Long.MAX_VALUE, /* isRedirectable= */ false, executor, _ -> retry.run());
  }

  /** Returns whether any request has completed. */
  public boolean completeDurable(long durableOffset) {
    return durabilityWaiters.completeUpTo(durableOffset);
  }

  public void completeCommitted(long committedOffset) {
    commitWaiters.completeUpTo(committedOffset);
  }

  /** Makes the senders of the appends with {@code waitsForReplicas} look for another leader. */
  public void redirectAppends(boolean waitsForReplicas) {
    (waitsForReplicas ? commitWaiters : durabilityWaiters)
        .failRedirectable(ErrorCode.NOT_LEADER_OR_FOLLOWER);
  }

  void failAll(ErrorCode error) {
    commitWaiters.failAll(error);
    durabilityWaiters.failAll(error);
  }

  private void expireWaiters() {
    synchronized (lock) {
      Scheduler scheduler = broker.getScheduler();
      long nowMs = scheduler.getNowMs();
      timer.arm(scheduler, Math.min(commitWaiters.expire(nowMs), durabilityWaiters.expire(nowMs)));
    }
  }
}
