package io.towline.bench.quorum;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A record batch, shared by all observers that received it. {@code endOffset} is exclusive. */
final class Batch {
  /** Longs per cache line. Padding keeps the observer loops from writing to the same line. */
  private static final int SLOT_STRIDE = 8;

  /** The loop index of observers that have threads of their own. */
  static final int SHARED_SLOT_INDEX = -1;

  final long baseOffset;
  final long endOffset;
  final int epoch;
  final int crc;
  volatile boolean committed;

  /** Whether {@link ClusterView} has applied it. The write publishes {@code changedLogCounts}. */
  volatile boolean isInView;

  /** The batch that last followed this one in a response. It saves a lookup and may be stale. */
  volatile @Nullable Batch successorHint;

  /** The encoded batch, or null after it has been decoded. */
  byte @Nullable [] bytes;

  /** One slot per observer loop. The later write of Observer.visibleOffset publishes a slot. */
  private final long[] visibleNanosByLoop;

  private final AtomicLong sharedVisibleNanos = new AtomicLong(Long.MIN_VALUE);

  private @Nullable Map<Integer, Integer> changedLogCounts;

  Batch(long baseOffset, long endOffset, int epoch, int crc, byte[] bytes, int observerLoopCount) {
    this.baseOffset = baseOffset;
    this.endOffset = endOffset;
    this.epoch = epoch;
    this.crc = crc;
    this.bytes = bytes;
    visibleNanosByLoop = new long[(observerLoopCount + 1) * SLOT_STRIDE];
    Arrays.fill(visibleNanosByLoop, Long.MIN_VALUE);
  }

  /** Notes a change of one replica, which opens or deletes {@code logCount} logs of its broker. */
  void recordReplicaChange(int brokerId, int logCount) {
    if (changedLogCounts == null) {
      changedLogCounts = new HashMap<>();
    }
    changedLogCounts.merge(brokerId, logCount, Integer::sum);
  }

  /** Returns the logs that a broker opens or deletes, or -1 if none of its replicas changes. */
  int getChangedLogCount(int brokerId) {
    return changedLogCounts == null ? -1 : changedLogCounts.getOrDefault(brokerId, -1);
  }

  void markVisible(int loopIndex, long nowNanos) {
    if (loopIndex == SHARED_SLOT_INDEX) {
      sharedVisibleNanos.accumulateAndGet(nowNanos, Math::max);
    } else {
      visibleNanosByLoop[(loopIndex + 1) * SLOT_STRIDE] = nowNanos;
    }
  }

  /** The value is final once every measured observer's visible offset has reached endOffset. */
  long getLastVisibleNanos() {
    return Arrays.stream(visibleNanosByLoop).reduce(sharedVisibleNanos.get(), Math::max);
  }

  @Override
  public String toString() {
    return "[offsets %d..%d epoch=%d crc=%08x]".formatted(baseOffset, endOffset - 1, epoch, crc);
  }
}
