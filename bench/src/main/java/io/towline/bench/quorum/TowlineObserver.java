package io.towline.bench.quorum;

import java.util.concurrent.atomic.LongAdder;

/** Times what a {@link TowlineBroker} has applied. */
final class TowlineObserver extends Observer {
  private final SharedLog log;
  private final LongAdder deliveredBytes;

  TowlineObserver(int replicaId, Simulation simulation, Runnable visibilityListener) {
    super(replicaId, visibilityListener);
    log = simulation.log;
    deliveredBytes = simulation.deliveredBytes;
  }

  void recordProgress(HostEvent.Applied event) {
    logBytes.add(event.logBytes());
    snapshotBytes.add(event.snapshotBytes());
    deliveredBytes.add(event.logBytes() + event.snapshotBytes());
    if (measured) {
      // A batch that this process still lacks gets a later time from one of its own brokers.
      log.markRangeVisible(visibleOffset, event.offset(), Batch.SHARED_SLOT_INDEX, event.nanos());
    }
    publishVisibleOffset(event.offset(), event.highWatermark(), event.nanos());
  }
}
