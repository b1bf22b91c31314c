package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.DeadlineTimer;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.leader.ConfirmedLeaders;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.MemoryLimitException;
import io.towline.network.RequestMemory;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the responses on which the consumer of one connection acts irreversibly, until the
 * leadership is confirmed. On OFFSET_OUT_OF_RANGE and a diverging epoch it changes its position. On
 * the first response at the end of a partition, librdkafka signals end of file. Records wait only
 * if the leader's last confirmation is too old to exclude their deletion by a successor.
 *
 * <p>A follower needs no such proof: it accepts answers only from the leader of the latest epoch
 * that it knows. Thread-safe.
 */
public final class ConsumerConfirmations {
  /** A request after a longer time without one may start another read of the same partitions. */
  public static final int MAX_IDLE_MS = 250;

  private static final long ID_BYTES = 48;

  /** The partitions that every response has listed since their end was confirmed. */
  @GuardedBy("this")
  private Set<PartitionId> confirmedIds = new HashSet<>();

  @GuardedBy("this")
  private long lastResponseMs;

  @GuardedBy("this")
  private boolean hasWaitingRequest;

  private final DeadlineTimer idleTimer = new DeadlineTimer(this::handleTimer);

  @GuardedBy("this")
  private @Nullable Scheduler timerScheduler;

  private final ConsumerRedirects redirects = new ConsumerRedirects();

  ConsumerRedirects getRedirects() {
    return redirects;
  }

  /** Counts the confirmed partitions in {@code memory} while the request waits. */
  synchronized void recordRequest(long nowMs, RequestMemory memory) {
    clearIfIdle(nowMs);
    hasWaitingRequest = true;
    try {
      memory.reserve(confirmedIds.size() * ID_BYTES);
    } catch (MemoryLimitException _) {
      confirmedIds = new HashSet<>();
    }
  }

  /** Call it when a request ends, with or without plans. */
  synchronized void recordResponse(Scheduler scheduler) {
    lastResponseMs = scheduler.getNowMs();
    hasWaitingRequest = false;
    timerScheduler = scheduler;
    armTimer(scheduler);
  }

  private synchronized void handleTimer() {
    Scheduler scheduler = requireNonNull(timerScheduler);
    if (!hasWaitingRequest) {
      clearIfIdle(scheduler.getNowMs());
      armTimer(scheduler);
    }
  }

  @GuardedBy("this")
  private void armTimer(Scheduler scheduler) {
    if (!confirmedIds.isEmpty()) {
      idleTimer.arm(scheduler, lastResponseMs + MAX_IDLE_MS + 1);
    }
  }

  @GuardedBy("this")
  private void clearIfIdle(long nowMs) {
    if (nowMs - lastResponseMs > MAX_IDLE_MS) {
      confirmedIds = new HashSet<>();
    }
  }

  /**
   * Calls {@code next} immediately or, if one of {@code plans} needs a proof, on {@code scheduler}.
   */
  void confirmPlans(
      Replicas replicas, List<ReadPlan> plans, Scheduler scheduler, Consumer<List<ReadPlan>> next) {
    Set<PartitionReplica> unconfirmed = startResponse(plans, scheduler);
    if (unconfirmed.isEmpty()) {
      next.accept(plans);
      return;
    }
    replicas
        .getConfirmer()
        .confirm(
            unconfirmed,
            scheduler,
            confirmed -> next.accept(replaceUnconfirmed(plans, unconfirmed, confirmed, scheduler)));
  }

  /** Returns the replicas whose plans need a proof. */
  private synchronized Set<PartitionReplica> startResponse(
      List<ReadPlan> plans, Scheduler scheduler) {
    var unconfirmed = new LinkedHashSet<PartitionReplica>();
    var listedIds = new HashSet<PartitionId>();
    for (ReadPlan plan : plans) {
      PartitionReplica replica = plan.replica();
      if (needsProof(plan)) {
        unconfirmed.add(requireNonNull(replica));
      } else if (replica != null && confirmedIds.contains(replica.getId())) {
        listedIds.add(replica.getId());
      }
    }
    confirmedIds = listedIds;
    recordResponse(scheduler);
    return unconfirmed;
  }

  private synchronized List<ReadPlan> replaceUnconfirmed(
      List<ReadPlan> plans,
      Set<PartitionReplica> requested,
      ConfirmedLeaders confirmed,
      Scheduler scheduler) {
    var checked = new ArrayList<ReadPlan>(plans.size());
    for (ReadPlan plan : plans) {
      // A lease that has ended during the wait still covers its plan.
      checked.add(
          requested.contains(plan.replica()) && needsProof(plan)
              ? applyProof(plan, confirmed)
              : plan);
    }
    recordResponse(scheduler);
    return checked;
  }

  @GuardedBy("this")
  private ReadPlan applyProof(ReadPlan plan, ConfirmedLeaders confirmed) {
    PartitionReplica replica = requireNonNull(plan.replica());
    if (!confirmed.contains(replica, plan.bounds().leaderEpoch())) {
      return ReadPlan.ofRefusal(
          plan.key(), plan.position(), ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER));
    }
    if (!plan.bounds().isRefusal()) {
      confirmedIds.add(replica.getId());
    }
    return plan;
  }

  @GuardedBy("this")
  private boolean needsProof(ReadPlan plan) {
    ReadBounds bounds = plan.bounds();
    if (bounds.isRefusal()) {
      return bounds.refusesPosition();
    }
    PartitionReplica replica = requireNonNull(plan.replica());
    boolean isCovered =
        plan.position().fetchOffset() >= bounds.maxOffset()
            ? confirmedIds.contains(replica.getId())
            : replica.getLeadership().hasReadLease(bounds.leaderEpoch());
    return !isCovered && !replica.isFollowing(bounds.leaderEpoch());
  }
}
