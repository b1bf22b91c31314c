package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.ConfirmedLeaders;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.Scheduler;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Delays the responses on which the consumer of one connection acts irreversibly, until the
 * leadership is confirmed. On OFFSET_OUT_OF_RANGE and a diverging epoch it changes its position. On
 * the first response at the end of a partition, librdkafka signals end of file.
 *
 * <p>A follower needs no such proof: it accepts answers only from the leader of the latest epoch
 * that it knows. Thread-safe.
 */
public final class ConsumerConfirmations {
  /** A request after a longer time without one may start another read of the same partitions. */
  public static final int MAX_IDLE_MS = 250;

  /** The partitions that every response has listed since their end was confirmed. */
  @GuardedBy("this")
  private Set<PartitionId> confirmedIds = new HashSet<>();

  @GuardedBy("this")
  private long lastResponseMs;

  synchronized void recordRequest(long nowMs) {
    if (nowMs - lastResponseMs > MAX_IDLE_MS) {
      confirmedIds.clear();
    }
  }

  /**
   * Calls {@code next} immediately or, if one of {@code plans} needs a proof, on {@code scheduler}.
   */
  void confirmPlans(
      Replicas replicas, List<ReadPlan> plans, Scheduler scheduler, Consumer<List<ReadPlan>> next) {
    Set<PartitionReplica> unconfirmed = startResponse(plans, scheduler.getNowMs());
    if (unconfirmed.isEmpty()) {
      next.accept(plans);
      return;
    }
    replicas
        .getConfirmer()
        .confirm(
            unconfirmed,
            scheduler,
            confirmed -> next.accept(replaceUnconfirmed(plans, confirmed, scheduler.getNowMs())));
  }

  /** Returns the replicas whose plans need a proof. */
  private synchronized Set<PartitionReplica> startResponse(List<ReadPlan> plans, long nowMs) {
    lastResponseMs = nowMs;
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
    return unconfirmed;
  }

  private synchronized List<ReadPlan> replaceUnconfirmed(
      List<ReadPlan> plans, ConfirmedLeaders confirmed, long nowMs) {
    lastResponseMs = nowMs;
    var checked = new ArrayList<ReadPlan>(plans.size());
    for (ReadPlan plan : plans) {
      checked.add(needsProof(plan) ? applyProof(plan, confirmed) : plan);
    }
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
    return plan.position().fetchOffset() >= bounds.maxOffset()
        && !confirmedIds.contains(replica.getId())
        && !replica.isFollowing(bounds.leaderEpoch());
  }
}
