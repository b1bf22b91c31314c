package io.towline.controller.balance;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.plan.Move;
import io.towline.metadata.Partition;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the moves of each broker by their number, so no throttle config is left behind. A broker
 * whose producers suffer gets one move at a time, and its limit then recovers gradually.
 */
final class MovePacer {
  /** The weight of a large partition's move. The smallest has 1. */
  private static final int MAX_WEIGHT = 8;

  private static final long BYTES_PER_WEIGHT = 8 << 20;

  /** After a sign of distress, a broker's limit rises by 1 in this time. */
  private static final long RECOVERY_MS_PER_WEIGHT = 1_000;

  private final int maxLimit;
  private final BrokerSignals signals;
  private final Map<Integer, Integer> weights = new HashMap<>();
  private final Map<Integer, Long> overloadTimesMs = new HashMap<>();
  private Map<Integer, BrokerLoad> loads = Map.of();
  private long nowMs;

  MovePacer(int movesPerBroker, BrokerSignals signals) {
    maxLimit = Math.clamp((long) movesPerBroker * MAX_WEIGHT, 1, Integer.MAX_VALUE / 2);
    this.signals = signals;
  }

  /** Starts a step, in which every copying move is charged again. */
  void beginStep(Map<Integer, BrokerLoad> latestLoads, long stepMs) {
    loads = latestLoads;
    nowMs = stepMs;
    weights.clear();
    overloadTimesMs.values().removeIf(timeMs -> nowMs - timeMs > maxLimit * RECOVERY_MS_PER_WEIGHT);
  }

  boolean hasCapacity(Move move, Partition partition) {
    for (int brokerId : move.listAddedReplicas()) {
      if (!hasCapacity(brokerId, move)) {
        return false;
      }
    }
    return hasCapacity(partition.leader(), move);
  }

  /** Charges the leader, which sends the bytes, and each broker that receives them. */
  void chargeMove(Move move, Partition partition) {
    weights.merge(partition.leader(), getWeight(move), Integer::sum);
    for (int brokerId : move.listAddedReplicas()) {
      weights.merge(brokerId, getWeight(move), Integer::sum);
    }
  }

  private boolean hasCapacity(int brokerId, Move move) {
    boolean isSuspected = signals.isSuspected(brokerId);
    BrokerLoad load = loads.get(brokerId);
    // A follower outside the ISR of a live leader shows that replication cannot keep up.
    if (isSuspected
        || signals.isOverloaded(brokerId)
        || (load != null && load.totals().laggingCount() > 0)) {
      overloadTimesMs.put(brokerId, nowMs);
    }
    Long overloadMs = overloadTimesMs.get(brokerId);
    long limit =
        overloadMs == null
            ? maxLimit
            : Math.min(maxLimit, 1 + (nowMs - overloadMs) / RECOVERY_MS_PER_WEIGHT);
    return weights.getOrDefault(brokerId, 0) < limit
        && !(isSuspected && move.reason() == MoveReason.BALANCE);
  }

  private static int getWeight(Move move) {
    return move.sizeBytes() < 0
        ? MAX_WEIGHT
        : Math.clamp(move.getCopiedBytes() / BYTES_PER_WEIGHT, 1, MAX_WEIGHT);
  }
}
