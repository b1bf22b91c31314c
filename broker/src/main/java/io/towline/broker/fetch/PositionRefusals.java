package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.ConfirmedLeaders;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.Replicas;
import io.towline.protocol.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Holds back OFFSET_OUT_OF_RANGE and diverging epochs, on which a consumer changes its position,
 * until the leadership is confirmed. A follower needs no such proof: it accepts them only from the
 * leader of the latest epoch that it knows.
 */
final class PositionRefusals {
  private PositionRefusals() {}

  /**
   * Passes {@code plans} on, at once unless one refuses a position, and then on {@code executor}.
   */
  static void confirmRefusals(
      Replicas replicas, List<ReadPlan> plans, Executor executor, Consumer<List<ReadPlan>> next) {
    Set<PartitionReplica> refusing = null;
    for (ReadPlan plan : plans) {
      if (plan.bounds().refusesPosition()) {
        refusing = refusing == null ? new LinkedHashSet<>() : refusing;
        refusing.add(requireNonNull(plan.replica()));
      }
    }
    if (refusing == null) {
      next.accept(plans);
      return;
    }
    replicas
        .getConfirmer()
        .confirm(
            refusing,
            executor,
            confirmed ->
                next.accept(
                    plans.stream().map(plan -> replaceUnconfirmed(plan, confirmed)).toList()));
  }

  private static ReadPlan replaceUnconfirmed(ReadPlan plan, ConfirmedLeaders confirmed) {
    return !plan.bounds().refusesPosition()
            || confirmed.contains(requireNonNull(plan.replica()), plan.bounds().leaderEpoch())
        ? plan
        : ReadPlan.ofRefusal(
            plan.key(), plan.position(), ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER));
  }
}
