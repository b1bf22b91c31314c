package io.towline.bench.quorum;

import java.util.concurrent.atomic.LongAdder;

/** A simulated broker's progress in the metadata log. Its fields are shared between threads. */
abstract sealed class Observer permits StockObserver, TowlineObserver {
  static final String METADATA_TOPIC = "__cluster_metadata";

  final int replicaId;

  /** Records below this offset are held and known to be committed. */
  volatile long visibleOffset;

  /** The broker has also acted on the records below this offset. */
  volatile long appliedOffset;

  /** Whether this observer counts toward "visible on the last broker". */
  volatile boolean measured;

  final LongAdder logBytes = new LongAdder();
  final LongAdder snapshotBytes = new LongAdder();
  final LongAdder uncommittedRecordCount = new LongAdder();

  /** The first time since the start at which visibleOffset reached the high watermark, or 0. */
  volatile long caughtUpNanos;

  /** When appliedOffset reaches this value, it is reset and the visibility listener runs. */
  volatile long notificationOffset = Long.MAX_VALUE;

  private final Runnable visibilityListener;

  Observer(int replicaId, Runnable visibilityListener) {
    this.replicaId = replicaId;
    this.visibilityListener = visibilityListener;
  }

  final void publishVisibleOffset(long offset, long highWatermark, long nowNanos) {
    publishImage(offset, highWatermark, nowNanos);
    publishAppliedOffset(offset);
  }

  /** Makes records visible before the broker has acted on them. */
  final void publishImage(long offset, long highWatermark, long nowNanos) {
    visibleOffset = offset;
    if (caughtUpNanos == 0 && highWatermark > 0 && offset >= highWatermark) {
      caughtUpNanos = nowNanos;
    }
  }

  final void publishAppliedOffset(long offset) {
    appliedOffset = offset;
    if (offset >= notificationOffset) {
      notificationOffset = Long.MAX_VALUE;
      visibilityListener.run();
    }
  }
}
