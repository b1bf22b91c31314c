package io.towline.controller.balance;

import static java.util.Objects.requireNonNull;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.plan.Move;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Queues a plan's moves, starts them as {@link MovePacer} allows, and follows them to their end.
 */
final class MoveScheduler {
  private static final int MAX_RUNNING_COUNT = 2_000;

  /** Bounds a step's records, and with {@link #MAX_VISITS_PER_STEP} its time. */
  private static final int MAX_STARTS_PER_STEP = 100;

  private static final int MAX_VISITS_PER_STEP = 1_000;

  /**
   * Moves that are not ready for this long, while nothing else moves, are left to the next plan.
   */
  private static final long MAX_WAIT_MS = 30_000;

  private final MoveExecutor executor;
  private final MovePacer pacer;
  private final SpaceBudget space;
  private final Map<MoveReason, ArrayDeque<Move>> queues = new EnumMap<>(MoveReason.class);
  private final Map<PartitionKey, Move> running = new LinkedHashMap<>();
  private final Map<MoveReason, Integer> stalledCounts = new EnumMap<>(MoveReason.class);
  private int copyingCount;
  private long queuedBytes;
  private int completedCount;
  private long completedBytes;
  private long progressMs;
  private long lastChangeMs = Long.MIN_VALUE;

  /** Adopts the moves that an earlier controller has started. */
  MoveScheduler(MoveExecutor executor, MovePacer pacer, SpaceBudget space, MetadataView image) {
    this.executor = executor;
    this.pacer = pacer;
    this.space = space;
    for (BalanceStore.StoredMove stored : BalanceStore.listMoves(image)) {
      Partition partition =
          stored.index() < 0 ? null : image.getPartition(stored.topicId(), stored.index());
      int[] source = partition == null ? stored.target() : Move.listEstablishedReplicas(partition);
      MoveReason reason =
          Arrays.stream(MoveReason.values())
              .filter(candidate -> candidate.name().equals(stored.reason()))
              .findFirst()
              .orElse(MoveReason.BALANCE);
      running.put(
          new PartitionKey(stored.topicId(), stored.index()),
          new Move(
              stored.topicId(),
              stored.index(),
              source,
              stored.target(),
              BrokerLoad.UNKNOWN,
              reason));
    }
  }

  /** Replaces the queued moves with {@code moves}. */
  void setQueue(List<Move> moves, long copiedBytes, long nowMs) {
    queues.clear();
    queuedBytes = copiedBytes;
    progressMs = nowMs;
    moves.forEach(move -> queues.computeIfAbsent(move.reason(), _ -> new ArrayDeque<>()).add(move));
  }

  void clearQueue() {
    queues.clear();
    queuedBytes = 0;
  }

  int countQueuedMoves() {
    return queues.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  Collection<Move> getRunningMoves() {
    return running.values();
  }

  /** Returns whether a move is queued, or running and not stalled. */
  boolean isBusy() {
    return copyingCount > 0 || countQueuedMoves() > 0;
  }

  /** Returns how many running moves can neither progress nor be reverted, by their reason. */
  Map<MoveReason, Integer> getStalledCounts() {
    return stalledCounts;
  }

  int getCompletedCount() {
    return completedCount;
  }

  long getCompletedBytes() {
    return completedBytes;
  }

  void resetCounts() {
    completedCount = 0;
    completedBytes = 0;
  }

  /** Returns when a move last ended. An earlier sample does not show its result. */
  long getLastChangeMs() {
    return lastChangeMs;
  }

  /** Ends the moves that are over, and starts further ones. */
  void runStep(ChangeSet changes, Map<Integer, BrokerRole> roles, Map<Integer, BrokerLoad> loads) {
    pacer.beginStep(loads, changes.getMonotonicMs());
    space.beginStep(loads);
    stalledCounts.clear();
    copyingCount = 0;
    running.replaceAll(
        (_, move) -> move.sizeBytes() < 0 ? measureMove(changes.getImage(), move, loads) : move);
    running.values().removeIf(move -> checkMoveProgress(changes, move, roles));
    int remainingStartCount = MAX_STARTS_PER_STEP;
    for (ArrayDeque<Move> queue : queues.values()) {
      for (int visitCount = Math.min(queue.size(), MAX_VISITS_PER_STEP);
          visitCount > 0 && remainingStartCount > 0 && running.size() < MAX_RUNNING_COUNT;
          visitCount--) {
        Move move = queue.remove();
        PartitionEntry entry =
            MoveExecutor.findEntry(changes.getImage(), move.topicId(), move.index());
        if (entry == null
            || !executor.isValid(changes.getImage(), move, entry.partition(), roles)) {
          // The next plan replaces it.
          queuedBytes -= move.getCopiedBytes();
        } else if (MoveExecutor.isReady(changes.getImage(), move, entry.partition())
            && pacer.hasCapacity(move, entry.partition())
            && space.hasSpace(move)) {
          queuedBytes -= move.getCopiedBytes();
          remainingStartCount--;
          startMove(changes, move, entry);
        } else {
          queue.add(move);
        }
      }
    }
    if (copyingCount > 0 || remainingStartCount < MAX_STARTS_PER_STEP || countQueuedMoves() == 0) {
      progressMs = changes.getMonotonicMs();
    } else if (changes.getMonotonicMs() - progressMs > MAX_WAIT_MS) {
      clearQueue();
    }
  }

  /** Reverts the running moves, except those that can only complete safely. */
  void revertMoves(ChangeSet changes, Map<Integer, BrokerRole> roles) {
    running
        .values()
        .removeIf(move ->
            switch (executor.getState(changes.getImage(), move, roles)) {
              case COMPLETED, REPLACED -> false;
              case COPYING, STALLED, OBSOLETE -> tryRevert(changes, move);
            });
  }

  private void startMove(ChangeSet changes, Move move, PartitionEntry entry) {
    pacer.chargeMove(move, entry.partition());
    space.chargeRunningMove(changes.getImage(), move);
    Move started = executor.startMove(changes, move, entry);
    if (started != null) {
      running.put(new PartitionKey(move.topicId(), move.index()), started);
      copyingCount++;
    } else {
      completedCount++;
      lastChangeMs = changes.getMonotonicMs();
    }
  }

  /** Returns whether {@code move} has ended. */
  private boolean checkMoveProgress(ChangeSet changes, Move move, Map<Integer, BrokerRole> roles) {
    return switch (executor.getState(changes.getImage(), move, roles)) {
      case COPYING -> {
        if (space.willOverflow(changes.getImage(), move) && tryRevert(changes, move)) {
          yield true;
        }
        copyingCount++;
        space.chargeRunningMove(changes.getImage(), move);
        pacer.chargeMove(
            move, requireNonNull(changes.getImage().getPartition(move.topicId(), move.index())));
        yield false;
      }
      case STALLED ->
          space.willOverflow(changes.getImage(), move)
              ? revertOrCount(changes, move)
              : countStalledMove(move);
      case OBSOLETE -> revertOrCount(changes, move);
      case COMPLETED -> {
        space.chargeCompletedMove(changes.getImage(), move);
        completedCount++;
        completedBytes += move.getCopiedBytes();
        yield endMove(changes, move, /* isReplaced= */ false);
      }
      case REPLACED -> endMove(changes, move, /* isReplaced= */ true);
    };
  }

  private boolean revertOrCount(ChangeSet changes, Move move) {
    return tryRevert(changes, move) || countStalledMove(move);
  }

  /** Returns false, since {@code move} has not ended. */
  private boolean countStalledMove(Move move) {
    // The count of the reason DISK is one of brokers.
    stalledCounts.merge(
        move.reason() == MoveReason.DISK ? MoveReason.BALANCE : move.reason(), 1, Integer::sum);
    return false;
  }

  private boolean tryRevert(ChangeSet changes, Move move) {
    return executor.revertMove(changes, move) && endMove(changes, move, /* isReplaced= */ false);
  }

  private boolean endMove(ChangeSet changes, Move move, boolean isReplaced) {
    executor.endMove(changes, move, isReplaced);
    lastChangeMs = changes.getMonotonicMs();
    return true;
  }

  /** Gives an adopted move its size, once its leader has been sampled. */
  private static Move measureMove(MetadataView image, Move move, Map<Integer, BrokerLoad> loads) {
    PartitionEntry entry = MoveExecutor.findEntry(image, move.topicId(), move.index());
    BrokerLoad load = entry == null ? null : loads.get(entry.partition().leader());
    if (entry == null || load == null) {
      return move;
    }
    long sizeBytes = load.getSizeBytes(BrokerLoad.createKey(entry.topic(), move.index()));
    return new Move(
        move.topicId(), move.index(), move.source(), move.target(), sizeBytes, move.reason());
  }
}
